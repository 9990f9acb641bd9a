#pragma once

#include <algorithm>

#include "common/injected_bug.h"
#include "io/runtime.h"

namespace bulkhead {

// Capped exponential backoff with full jitter.
class Backoff {
 public:
  Backoff(Duration initial_limit, Duration maximum_limit)
      : initial_limit_(initial_limit), maximum_limit_(maximum_limit), limit_(initial_limit) {}

  Duration draw_delay(Runtime& runtime) {
    if (is_bug_injected("naive_recovery")) return initial_limit_;
    return draw_jitter(runtime, std::exchange(limit_, std::min(2 * limit_, maximum_limit_)));
  }

  void reset() { limit_ = initial_limit_; }

 private:
  Duration initial_limit_;
  Duration maximum_limit_;
  Duration limit_;
};

}  // namespace bulkhead
