#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <mutex>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// The writes and flushes that all threads have in flight on one device. The device may drop its
// whole write cache and report that to only one of them, so the first error is final for all, and
// an operation is durable only once those that overlapped it have succeeded too. Thread-safe.
class WriteTracker {
 public:
  using OperationId = std::uint64_t;

  // Call before the submission. Fails with the first error, and the operation must then not start.
  Result<OperationId> begin_operation();
  // `status` is OK also for a result that leaves the cache intact, such as a cancellation.
  void end_operation(OperationId id, const Status& status);
  // The first error, or OK.
  [[nodiscard]] Status get_status() const;

  // Runs `on_ended` once all operations that have begun have ended, or one has failed. It runs with
  // the lock held, on any thread. Returns false, and never runs it, if that is so already.
  bool wait_for_operations(Callback on_ended);

 private:
  struct Waiter {
    OperationId last_id;
    Callback on_ended;
  };

  mutable std::mutex mutex_;
  Status status_;
  OperationId last_id_ = 0;
  absl::btree_set<OperationId> running_ids_;
  std::deque<Waiter> waiters_;
};

}  // namespace bulkhead
