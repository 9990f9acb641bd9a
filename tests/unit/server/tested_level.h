#pragma once

#include <cstdlib>

#include "protocol/feature_level.h"

namespace bulkhead {

// For the tests that run a second time as during an upgrade; see tests/unit/CMakeLists.txt.
inline FeatureLevel get_tested_feature_level() {
  return std::getenv("BULKHEAD_TEST_PREVIOUS_LEVEL") != nullptr ? FeatureLevel::kLevel3
                                                                : kNewestFeatureLevel;
}

}  // namespace bulkhead
