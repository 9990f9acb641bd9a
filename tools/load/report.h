#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "tools/load/load_driver.h"

namespace bulkhead::load {

struct RunRecord {
  DriverOptions options;
  std::vector<std::string> groups;
  Time start;
  Time stop;
  std::vector<Time> marks;
  // Added to a Time to get a reading of CLOCK_MONOTONIC.
  Duration clock_offset{};

  [[nodiscard]] double to_monotonic_seconds(Time time) const {
    return to_seconds(time.time_since_epoch() + clock_offset);
  }
};

// The format is in docs/internals/load-generator.md.
nlohmann::json build_report(const RunRecord& run, const std::vector<const LoadDriver*>& drivers);

}  // namespace bulkhead::load
