#pragma once

#include <algorithm>
#include <optional>

#include "common/types.h"

namespace bulkhead {

// Derives the write rate at which a move converges from the rate that the move achieves
// ("Moves under a fast writer" in docs/internals/copies.md).
class WriteThrottle {
 public:
  // Totals since the copy began.
  struct Sample {
    Time time;
    std::uint64_t copied_bytes = 0;
    std::uint64_t written_bytes = 0;
  };

  // Call while the move has a backlog. Returns a limit a few times a second, or none if the copy is
  // too slow to be worth it.
  std::optional<std::uint64_t> update_limit(const Sample& sample) {
    if (!previous_) previous_ = sample;
    if (sample.time - previous_->time < kInterval) return std::nullopt;
    const double seconds = to_seconds(sample.time - previous_->time);
    const double copy_rate =
        static_cast<double>(sample.copied_bytes - previous_->copied_bytes) / seconds;
    const double write_rate =
        static_cast<double>(sample.written_bytes - previous_->written_bytes) / seconds;
    previous_ = sample;
    if (copy_rate < kMinCopyRate) return std::nullopt;
    return static_cast<std::uint64_t>(
        std::max(kCopyRateShare * copy_rate, kStepFactor * write_rate));
  }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(200);
  static constexpr double kCopyRateShare = 0.5;
  static constexpr double kStepFactor = 0.8;
  // A move gets so little only while more urgent copies take the rest, and can wait for them.
  static constexpr double kMinCopyRate = 2 * kMiB;

  std::optional<Sample> previous_;
};

}  // namespace bulkhead
