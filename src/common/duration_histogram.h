#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "common/types.h"

namespace bulkhead {

// Counts durations in buckets whose bounds double, by default from 25 us to 13 s. Only its owner's
// thread touches it, so recording needs no lock or atomic operation.
struct DurationHistogram {
  static constexpr std::size_t kBoundCount = 20;

  // Inclusive.
  [[nodiscard]] Duration get_upper_bound(std::size_t index) const {
    return first_bound * (std::int64_t{1} << index);
  }

  void record_duration(Duration duration) {
    const auto multiple = static_cast<std::uint64_t>((duration - Duration(1)) / first_bound);
    ++counts[std::min<std::size_t>(std::bit_width(multiple), kBoundCount)];
    total_seconds += to_seconds(duration);
  }

  Duration first_bound = std::chrono::microseconds(25);
  std::array<std::uint64_t, kBoundCount + 1> counts{};  // The last bucket has no bound.
  double total_seconds = 0;
};

}  // namespace bulkhead
