#pragma once

#include <algorithm>
#include <deque>

#include "storage/store.h"

namespace bulkhead {

// Starts the disk operations of a node's copies in order, with a limit on the bytes in progress.
// That bounds what a tenant's request finds ahead of it, however many copies there are.
class DiskQueue {
 public:
  explicit DiskQueue(std::uint64_t chunk_limit) : byte_limit_(chunk_limit * kChunkSize) {}

  // `start` may run inside the call. If it returns true, finish_operation(size) must follow.
  void submit_operation(std::uint64_t size, absl::AnyInvocable<bool()> start) {
    waiting_.push_back({size, std::move(start)});
    start_operations();
  }

  void finish_operation(std::uint64_t size) {
    running_bytes_ -= get_cost(size);
    start_operations();
  }

 private:
  struct Operation {
    std::uint64_t size = 0;
    absl::AnyInvocable<bool()> start;
  };

  static std::uint64_t get_cost(std::uint64_t size) { return std::max(size, kChunkSize / 4); }

  void start_operations() {
    while (!waiting_.empty() && running_bytes_ < byte_limit_) {
      Operation operation = std::move(waiting_.front());
      waiting_.pop_front();
      if (operation.start()) running_bytes_ += get_cost(operation.size);
    }
  }

  std::uint64_t byte_limit_;
  std::uint64_t running_bytes_ = 0;
  std::deque<Operation> waiting_;
};

// A deep queue gains a third in copy rate and doubles the tenants' latency, so only the copies of
// degraded or sealed volumes get one (journal/write-stall.md).
struct DiskQueues {
  DiskQueue urgent;
  DiskQueue background{2};

  DiskQueue& select_queue(bool is_background) { return is_background ? background : urgent; }
};

}  // namespace bulkhead
