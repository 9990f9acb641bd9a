#pragma once

#include <chrono>

#include "protocol/volume.pb.h"

namespace bulkhead {

inline constexpr std::chrono::hours kUndeletePeriod{24};

// `Pair` is a VolumeRecord or a VolumeConfig.
template <typename Pair>
bool is_soft_deleted(const Pair& pair) {
  return !pair.is_deleted() && pair.attributes().deleted_unix_microseconds() != 0;
}

}  // namespace bulkhead
