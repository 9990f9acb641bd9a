#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "common/status.h"

namespace bulkhead::csi {

// Blocks the calling thread. Returns false after `timeout`.
inline bool poll_until(std::chrono::seconds timeout, const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

// Repeats `action` while it fails with FAILED_PRECONDITION. The kernel and udev keep a device open
// for a moment after its last user.
inline Status retry_while_busy(const std::function<Status()>& action) {
  Status status;
  poll_until(std::chrono::seconds(3), [&] {
    status = action();
    return !absl::IsFailedPrecondition(status);
  });
  return status;
}

}  // namespace bulkhead::csi
