#pragma once

#include <liburing.h>

#include <cstdint>
#include <memory>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"
#include "io/receive_buffers.h"
#include "io/slot_table.h"

namespace bulkhead {

// An io_uring instance, and the receive buffers that all its sockets share.
class Ring {
 public:
  using OperationId = std::uint64_t;
  // Lives until the kernel is done with the operation, so it captures the operation's memory and
  // descriptor. A negative `result` is an errno value.
  using Completion = absl::AnyInvocable<void(int result, std::uint32_t flags)>;
  // Whether abandon_operations() runs an operation's completion, with kAbandonedFlag as its flags.
  enum class OnAbandon { kDrop, kComplete };
  static constexpr std::uint32_t kAbandonedFlag = ~std::uint32_t{0};

  static Result<std::unique_ptr<Ring>> create();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  // Queues the operation that `prepare(io_uring_sqe*)` describes, for the next submission.
  template <typename Prepare>
  OperationId start_operation(Prepare prepare, Completion completion,
                              OnAbandon on_abandon = OnAbandon::kDrop) {
    io_uring_sqe* entry = get_entry();
    prepare(entry);
    entry->user_data = operations_.insert({std::move(completion), on_abandon});
    return entry->user_data;
  }
  OperationId start_poll(int descriptor, unsigned events, Completion completion);
  // The kernel picks a buffer only once data arrives. If none is free, the result is -ENOBUFS.
  OperationId start_receive(int descriptor, bool expects_data, Completion completion);
  // The bytes of a completed start_receive(). Its completion must always call this.
  Buffer take_received_bytes(int result, std::uint32_t flags, Time now);
  // The completion still runs, usually with -ECANCELED. Does nothing for 0 or a finished operation.
  void cancel_operation(OperationId id);

  // Submits, and waits up to `timeout` for a completion. A signal may end the wait early.
  void submit_and_wait(Duration timeout);
  // Makes no system call.
  [[nodiscard]] bool has_pending_completions() const;
  void dispatch_completions();
  // Cancels all operations and waits for them. See OnAbandon.
  void abandon_operations();

 private:
  struct PendingOperation {
    Completion completion;
    OnAbandon on_abandon;
  };

  Ring() = default;
  io_uring_sqe* get_entry();

  io_uring ring_{};
  bool is_initialized_ = false;
  SlotTable<PendingOperation> operations_;
  ReceiveBuffers receive_buffers_;
};

}  // namespace bulkhead
