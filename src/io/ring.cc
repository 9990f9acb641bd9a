#include "io/ring.h"

#include <algorithm>
#include <array>

#include "common/check.h"
#include "common/file_descriptor.h"

namespace bulkhead {
namespace {

// Ring memory counts against the user's RLIMIT_MEMLOCK, so the queues are small. A full submission
// queue is submitted early, and the kernel keeps completions that overflow.
constexpr unsigned kSubmissionCount = 128;
constexpr unsigned kCompletionCount = 512;
// Kernel threads for disk operations that would block.
constexpr unsigned kMaxWorkerCount = 8;
constexpr int kBufferGroup = 0;
// Enough for a completion on every descriptor, yet finite, so that timers cannot starve.
constexpr int kMaxOverflowRounds = 64;

void check_enter_result(int result) {
  BULKHEAD_CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN ||
                     result == -EBUSY || result == -ENOMEM,
                 "io_uring_enter returned {}", result);
}

Status describe_setup_failure(int result) {
  return make_system_error(-result,
                           "cannot set up io_uring, which needs Linux 6.1 or later, permission "
                           "(sysctl kernel.io_uring_disabled, seccomp) and 32 KiB of `ulimit -l`");
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create() {
  std::unique_ptr<Ring> ring(new Ring);
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG;
  parameters.cq_entries = kCompletionCount;
  int result = io_uring_queue_init_params(kSubmissionCount, &ring->ring_, &parameters);
  if (result < 0) return describe_setup_failure(result);
  ring->is_initialized_ = true;

  std::array<unsigned, 2> worker_limits = {kMaxWorkerCount, kMaxWorkerCount};
  result = io_uring_register_iowq_max_workers(&ring->ring_, worker_limits.data());
  if (result < 0) return describe_setup_failure(result);

  io_uring_buf_reg registration{};
  registration.ring_addr = reinterpret_cast<std::uintptr_t>(ring->receive_buffers_.get_entries());
  registration.ring_entries = ReceiveBuffers::kCount;
  registration.bgid = kBufferGroup;
  result = io_uring_register_buf_ring(&ring->ring_, &registration, 0);
  if (result < 0) return describe_setup_failure(result);
  return ring;
}

Ring::~Ring() {
  if (!is_initialized_) return;
  abandon_operations();
  io_uring_queue_exit(&ring_);
}

Ring::OperationId Ring::start_poll(int descriptor, unsigned events, Completion completion) {
  return start_operation(
      [&](io_uring_sqe* entry) { io_uring_prep_poll_add(entry, descriptor, events); },
      std::move(completion));
}

Ring::OperationId Ring::start_receive(int descriptor, bool expects_data, Completion completion) {
  return start_operation(
      [&](io_uring_sqe* entry) {
        io_uring_prep_recv(entry, descriptor, nullptr, ReceiveBuffers::kSize, 0);
        entry->flags |= IOSQE_BUFFER_SELECT;
        entry->buf_group = kBufferGroup;
        if (!expects_data) entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
      },
      std::move(completion));
}

Buffer Ring::take_received_bytes(int result, std::uint32_t flags, Time now) {
  if ((flags & IORING_CQE_F_BUFFER) == 0) return {};
  return receive_buffers_.take_bytes(flags >> IORING_CQE_BUFFER_SHIFT, std::max(result, 0), now);
}

void Ring::cancel_operation(OperationId id) {
  if (id == 0) return;
  io_uring_sqe* entry = get_entry();
  io_uring_prep_cancel64(entry, id, 0);
  entry->user_data = 0;
}

void Ring::submit_and_wait(Duration timeout) {
  if (timeout <= Duration::zero()) return check_enter_result(io_uring_submit(&ring_));
  constexpr std::chrono::seconds kSecond(1);
  __kernel_timespec limit{timeout / kSecond, (timeout % kSecond).count()};
  io_uring_cqe* first = nullptr;
  check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &first, 1, &limit, nullptr));
}

bool Ring::has_pending_completions() const {
  return io_uring_cq_ready(&ring_) > 0 || (__atomic_load_n(ring_.sq.kflags, __ATOMIC_RELAXED) &
                                           (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

void Ring::dispatch_completions() {
  for (int round = 0; round < kMaxOverflowRounds; ++round) {
    const bool has_overflow = io_uring_cq_has_overflow(&ring_);
    for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
      const io_uring_cqe& entry = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
      const int result = entry.res;
      const std::uint32_t flags = entry.flags;
      std::optional<PendingOperation> operation = operations_.take(entry.user_data);
      io_uring_cq_advance(&ring_, 1);
      if (operation) operation->completion(result, flags);
    }
    if (!has_overflow) return;
    check_enter_result(io_uring_get_events(&ring_));
  }
}

void Ring::abandon_operations() {
  while (!operations_.empty()) {
    io_uring_sqe* cancellation = get_entry();
    io_uring_prep_cancel64(cancellation, 0, IORING_ASYNC_CANCEL_ANY);
    cancellation->user_data = 0;
    // One completion is the cancellation's own, and a disk operation may take longer.
    check_enter_result(io_uring_submit_and_wait(&ring_, 2));
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0;) {
      const OperationId id = entry->user_data;
      const int result = entry->res;
      io_uring_cq_advance(&ring_, 1);
      std::optional<PendingOperation> operation = operations_.take(id);
      if (operation && operation->on_abandon == OnAbandon::kComplete)
        operation->completion(result, kAbandonedFlag);
    }
  }
}

io_uring_sqe* Ring::get_entry() {
  while (true) {
    if (io_uring_sqe* entry = io_uring_get_sqe(&ring_)) return entry;
    check_enter_result(io_uring_submit(&ring_));
  }
}

}  // namespace bulkhead
