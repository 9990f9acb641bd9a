#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/types.h"

namespace bulkhead {

// Estimates the rate that a copy can use, from how much of its grants it has used. Placement gives
// the rest of the budget to other copies (journal/unused-grants.md).
class UsableRateEstimator {
 public:
  void add_sent_bytes(double wire_bytes) { sent_bytes_ += wire_bytes; }

  // Call for each grant that the copy receives, also if its rate is unchanged.
  void set_granted_rate(std::uint64_t rate, Time now) {
    if (granted_rate_ > 0) {
      granted_time_ += now - updated_at_;
      granted_bytes_ += granted_rate_ * to_seconds(now - updated_at_);
    }
    granted_rate_ = static_cast<double>(rate);
    updated_at_ = now;
    if (granted_time_ >= kSampleTime && granted_bytes_ >= kMinSampleBytes) finish_sample();
  }

  // In bytes per second on the wire. 0 if the copy uses whatever it is granted.
  [[nodiscard]] std::uint64_t get_usable_rate() const {
    return static_cast<std::uint64_t>(usable_rate_.value_or(0));
  }

 private:
  static constexpr Duration kSampleTime = std::chrono::milliseconds(400);
  static constexpr double kMinSampleBytes = 16 * kBlockSize;
  static constexpr double kFullUse = 0.93;
  static constexpr double kFirstIncrease = 1.0 / 32;

  // A sample at most halves the estimate, so that one slow flush costs little. Each full sample in
  // succession doubles the increase, and the sixth removes the limit.
  void finish_sample() {
    const double seconds = to_seconds(std::exchange(granted_time_, {}));
    const double granted_rate = std::exchange(granted_bytes_, 0) / seconds;
    const double sent_rate = std::exchange(sent_bytes_, 0) / seconds;
    if (sent_rate < kFullUse * granted_rate) {
      usable_rate_ = std::max(sent_rate, granted_rate / 2);
      increase_ = kFirstIncrease;
    } else if (usable_rate_ && increase_ < 1) {
      usable_rate_ = std::max(*usable_rate_, sent_rate) * (1 + increase_);
      increase_ *= 2;
    } else {
      usable_rate_.reset();
    }
  }

  double granted_rate_ = 0;
  Time updated_at_;
  // Of the current sample.
  Duration granted_time_{};
  double granted_bytes_ = 0;
  double sent_bytes_ = 0;

  std::optional<double> usable_rate_;
  double increase_ = kFirstIncrease;
};

}  // namespace bulkhead
