#pragma once

#include <algorithm>
#include <cstddef>

#include "common/types.h"

namespace bulkhead {

struct ConcurrencyLimitOptions {
  std::size_t minimum = 8;
  std::size_t initial = 128;
  std::size_t maximum = 512;
  // A slower reply means that calls queue inside the zone.
  Duration latency_target = std::chrono::milliseconds(500);
};

// How many calls a zone may have in flight: additive increase, multiplicative decrease.
class ConcurrencyLimit {
 public:
  explicit ConcurrencyLimit(const ConcurrencyLimitOptions& options)
      : options_(options), limit_(options.initial) {}

  // Records a call that was in flight from `started_at` to `now`, one of `in_flight_count`.
  void record_call(Time started_at, Time now, bool is_answered, std::size_t in_flight_count) {
    if (now - started_at > options_.latency_target) {
      // Calls that were in flight at the last decrease say nothing about the new limit.
      if (started_at < decreased_at_) return;
      limit_ = std::max(options_.minimum, limit_ * 2 / 3);
      decreased_at_ = now;
    } else if (is_answered && (2 * in_flight_count >= limit_ || limit_ < options_.initial)) {
      limit_ = std::min(options_.maximum, limit_ + 1);
    }
  }

  [[nodiscard]] std::size_t get_limit() const { return limit_; }

 private:
  ConcurrencyLimitOptions options_;
  std::size_t limit_;
  Time decreased_at_ = Time::min();
};

}  // namespace bulkhead
