#pragma once

#include <chrono>
#include <thread>

#include "common/types.h"

namespace bulkhead {

// Returns false if `is_done` stays false for `timeout`.
template <typename Predicate>
bool wait_until(Duration timeout, Predicate is_done,
                Duration poll_interval = std::chrono::milliseconds(10)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(poll_interval);
  }
  return true;
}

}  // namespace bulkhead
