#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "common/types.h"

namespace bulkhead {

struct CircuitBreakerOptions {
  std::size_t failure_threshold = 5;
  Duration probe_interval = std::chrono::milliseconds(500);
};

// Opens after consecutive failures. While it is open one call at a time passes as a probe, and
// any success closes it. The failures of one tenant open it only for that tenant, because its own
// volumes may be their cause.
class CircuitBreaker {
 public:
  explicit CircuitBreaker(const CircuitBreakerOptions& options) : options_(options) {}

  void record_success() { failure_count_ = 0; }
  void record_failure(const std::string& tenant, Time now) {
    if (failure_count_++ == 0) only_tenant_ = tenant;
    if (only_tenant_ != tenant) only_tenant_.reset();
    next_probe_at_ = now + options_.probe_interval;
  }

  [[nodiscard]] bool is_open() const { return failure_count_ >= options_.failure_threshold; }
  [[nodiscard]] bool is_open_for(const std::string& tenant) const {
    return is_open() && (!only_tenant_ || only_tenant_ == tenant);
  }
  [[nodiscard]] bool is_probe_due(Time now) const { return now >= next_probe_at_; }

 private:
  CircuitBreakerOptions options_;
  std::size_t failure_count_ = 0;
  std::optional<std::string> only_tenant_;
  Time next_probe_at_;
};

}  // namespace bulkhead
