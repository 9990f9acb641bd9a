#pragma once

#include <cerrno>
#include <chrono>
#include <thread>

namespace bulkhead {

// The kernel tears down a killed process's io_uring after the process is gone, so its ports and
// locks stay taken for a moment. This repeats `system_call`, for about a second, while it fails
// with `busy_error`. Returns 0 or the last errno value.
template <typename SystemCall>
int retry_until_released(int busy_error, SystemCall system_call) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 1; system_call() != 0; ++attempt_count) {
    if (errno != busy_error || attempt_count == kMaxAttemptCount) return errno;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return 0;
}

}  // namespace bulkhead
