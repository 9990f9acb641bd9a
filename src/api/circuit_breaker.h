#pragma once

#include <cstddef>

#include "common/types.h"

namespace bulkhead {

struct CircuitBreakerOptions {
  std::size_t failure_threshold = 5;
  Duration probe_interval = std::chrono::milliseconds(500);
};

// Opens after consecutive failures. While it is open one call at a time passes as a probe, and
// any success closes it.
class CircuitBreaker {
 public:
  explicit CircuitBreaker(const CircuitBreakerOptions& options) : options_(options) {}

  void record_success() { failure_count_ = 0; }
  void record_failure(Time now) {
    ++failure_count_;
    next_probe_at_ = now + options_.probe_interval;
  }

  [[nodiscard]] bool is_open() const { return failure_count_ >= options_.failure_threshold; }
  [[nodiscard]] bool is_probe_due(Time now) const { return now >= next_probe_at_; }

 private:
  CircuitBreakerOptions options_;
  std::size_t failure_count_ = 0;
  Time next_probe_at_;
};

}  // namespace bulkhead
