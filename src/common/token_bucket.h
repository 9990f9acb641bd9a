#pragma once

#include <algorithm>

#include "common/types.h"

namespace bulkhead {

// Admits at most rate * t + burst + (the size of one request) in any interval t. A request may
// overdraw the bucket, so one that is larger than the burst still passes.
class TokenBucket {
 public:
  void set_rate(double rate_per_second, double burst, Time now) {
    tokens_ = std::min(get_tokens(now), burst);
    updated_at_ = now;
    rate_per_second_ = rate_per_second;
    burst_ = burst;
  }

  // The time until consume() may be called: zero if now, Duration::max() if the rate is zero.
  [[nodiscard]] Duration get_delay(Time now) const {
    if (rate_per_second_ <= 0) return Duration::max();
    const double tokens = get_tokens(now);
    return tokens >= 0 ? Duration::zero() : from_seconds(-tokens / rate_per_second_) + Duration(1);
  }

  void consume(double amount, Time now) {
    tokens_ = get_tokens(now) - amount;
    updated_at_ = now;
  }

  [[nodiscard]] double get_rate() const { return rate_per_second_; }

 private:
  [[nodiscard]] double get_tokens(Time now) const {
    return std::min(burst_, tokens_ + rate_per_second_ * to_seconds(now - updated_at_));
  }

  double rate_per_second_ = 0;
  double burst_ = 0;
  double tokens_ = 0;
  Time updated_at_;
};

}  // namespace bulkhead
