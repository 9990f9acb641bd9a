#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "common/types.h"

namespace bulkhead {

struct RetryLimits {
  Duration timeout = std::chrono::seconds(30);  // For all attempts together.
  int retry_count = 5;
};

// Decides whether and when one API call is repeated.
class RetryPolicy {
 public:
  static constexpr Duration kMaxAttemptTimeout = std::chrono::seconds(5);

  RetryPolicy(const RetryLimits& limits, std::size_t address_count, Time now)
      : deadline_(now + limits.timeout),
        remaining_retry_count_(limits.retry_count),
        untried_address_count_(address_count - 1) {}

  [[nodiscard]] Duration get_attempt_timeout(Time now) const {
    return std::clamp<Duration>(deadline_ - now, std::chrono::milliseconds(1), kMaxAttemptTimeout);
  }

  // For an instance that did not answer. Trying each other address once adds no load to the one
  // that failed, so it is immediate and outside the retry budget.
  std::optional<Duration> handle_connection_failure(double jitter_fraction, Time now) {
    if (untried_address_count_ == 0 || now >= deadline_) {
      return handle_rejection(Duration::zero(), jitter_fraction, now);
    }
    --untried_address_count_;
    return Duration::zero();
  }

  // Returns the delay before the next attempt, or nothing if the call has failed.
  // `jitter_fraction` is uniform in [0, 1].
  std::optional<Duration> handle_rejection(Duration retry_after, double jitter_fraction, Time now) {
    const Duration delay = retry_after + from_seconds(to_seconds(jitter_limit_) * jitter_fraction);
    if (remaining_retry_count_ == 0 || now + delay >= deadline_) return std::nullopt;
    --remaining_retry_count_;
    jitter_limit_ = std::min<Duration>(2 * jitter_limit_, std::chrono::seconds(2));
    return delay;
  }

 private:
  Time deadline_;
  int remaining_retry_count_;
  std::size_t untried_address_count_;
  Duration jitter_limit_ = std::chrono::milliseconds(200);
};

}  // namespace bulkhead
