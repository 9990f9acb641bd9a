#include "io/file_disk.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <optional>
#include <thread>

#include "common/check.h"
#include "io/discard.h"
#include "io/ring.h"
#include "io/slot_table.h"

namespace bulkhead {
namespace {

// On tmpfs, io_uring hands every operation to a kernel thread, and the two wakeups take longer than
// copying this much on the loop's thread (journal/event-loop.md). A copy's whole chunks are larger,
// because they would take half of that thread (journal/copy-rate.md).
constexpr std::size_t kMaxInlineSize = 252 * kKiB;
constexpr Duration kSpaceRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kSpaceWarningInterval = std::chrono::seconds(10);

// What a disk shares with its operations in flight.
struct DiskState {
  EventLoop& loop;
  std::shared_ptr<const DiskFile> file;
  bool is_destroyed = false;
  bool waits_for_space = false;
  std::optional<Time> full_at = {};  // When a write last found no space.
  Time next_warning_at = {};
  int large_write_count = 0;  // Those that kernel threads are running.
  // Of durable writes and flushes that wait for the results of the operations that overlapped them.
  SlotTable<Disk::Completion> unconfirmed_completions = {};

  [[nodiscard]] bool may_lack_space() const {
    return waits_for_space || (file->discards && !file->is_device);
  }
};

struct Operation {
  enum class Kind { kRead, kWrite, kFlush };

  std::shared_ptr<DiskState> disk;
  Kind kind = Kind::kFlush;
  int flags = 0;
  bool needs_flush =
      false;  // A durable write without RWF_DSYNC becomes a flush once it is written.
  std::uint64_t offset = 0;  // Of the remaining bytes, in the file.
  std::size_t remaining_size = 0;
  std::vector<Buffer> buffers;
  std::vector<iovec> vectors;  // The remaining bytes.
  Disk::Completion completion;
  WriteTracker::OperationId tracker_id = 0;  // Of the present attempt of a write or flush.

  [[nodiscard]] WriteTracker& get_tracker() const { return disk->file->write_tracker; }

  [[nodiscard]] int get_vector_count() const {
    return static_cast<int>(std::min<std::size_t>(vectors.size(), IOV_MAX));
  }

  void advance(std::size_t size) {
    offset += size;
    remaining_size -= size;
    auto first = vectors.begin();
    for (; size > 0 && size >= first->iov_len; ++first) size -= first->iov_len;
    if (size > 0)
      *first = {static_cast<std::uint8_t*>(first->iov_base) + size, first->iov_len - size};
    vectors.erase(vectors.begin(), first);
  }

  [[nodiscard]] Status describe_failure(int error_number) const {
    const std::string path = disk->file->path.string();
    if (kind == Kind::kFlush) return make_system_error(error_number, "cannot flush {}", path);
    return make_system_error(error_number, "cannot {} {} bytes at offset {} of {}",
                             kind == Kind::kRead ? "read" : "write", remaining_size, offset, path);
  }
};

void start_operation(std::unique_ptr<Operation> operation);

void wait_for_space(std::unique_ptr<Operation> operation, int error_number) {
  DiskState& disk = *operation->disk;
  disk.full_at = disk.loop.get_time();
  if (*disk.full_at >= disk.next_warning_at) {
    disk.next_warning_at = *disk.full_at + kSpaceWarningInterval;
    spdlog::error("{}; waiting until space is freed or a volume is deleted",
                  get_message(operation->describe_failure(error_number)));
  }
  disk.loop.schedule(kSpaceRetryInterval, [operation = std::move(operation)]() mutable {
    if (!operation->disk->is_destroyed) start_operation(std::move(operation));
  });
}

// None of these is an I/O error, so a repeated flush cannot hide one.
bool is_interruption(int result) {
  return result == -EINTR || result == -EAGAIN || result == -ECANCELED;
}

// The file system's refusal of a write that does not flush. It has dropped nothing.
bool is_lack_of_space(const Operation& operation, int result) {
  return (result == -ENOSPC || result == -EDQUOT) && operation.kind == Operation::Kind::kWrite &&
         operation.disk->may_lack_space();
}

Status begin_attempt(Operation& operation) {
  if (operation.kind == Operation::Kind::kRead) return {};
  BULKHEAD_ASSIGN_OR_RETURN(id, operation.get_tracker().begin_operation());
  operation.tracker_id = id;
  return {};
}

// Returns OK also if the operation is to be repeated.
Status end_attempt(const Operation& operation, int result) {
  if (result == 0 && operation.remaining_size > 0) result = -ENODATA;  // The file was truncated.
  Status status;
  const bool lacks_space = is_lack_of_space(operation, result);
  if (result < 0 && !is_interruption(result) && !(lacks_space && operation.disk->waits_for_space))
    status = operation.describe_failure(-result);
  if (operation.kind != Operation::Kind::kRead)
    operation.get_tracker().end_operation(operation.tracker_id, lacks_space ? Status() : status);
  return status;
}

// For a write or flush that has succeeded or was not started.
void complete_with_device_status(Operation& operation) {
  if (!operation.disk->is_destroyed) operation.completion(operation.get_tracker().get_status());
}

// Another operation may already have received the error for the data that this one was to make
// durable. tmpfs has no cache to lose.
void complete_write(std::unique_ptr<Operation> finished) {
  const bool is_durable = finished->kind == Operation::Kind::kFlush || finished->flags == RWF_DSYNC;
  if (!is_durable || finished->disk->file->is_in_memory)
    return complete_with_device_status(*finished);
  // The disk owns it meanwhile, so that no other thread destroys its completion.
  const std::shared_ptr<DiskState> disk = finished->disk;
  const std::uint64_t id = disk->unconfirmed_completions.insert(std::move(finished->completion));
  const auto complete = [weak_disk = std::weak_ptr(disk), id] {
    const std::shared_ptr<DiskState> state = weak_disk.lock();
    if (!state || state->is_destroyed) return;
    (*state->unconfirmed_completions.take(id))(state->file->write_tracker.get_status());
  };
  if (!finished->get_tracker().wait_for_operations(
          [post = disk->loop.create_poster(), complete]() mutable { post(complete); })) {
    complete();
  }
}

void handle_result(std::unique_ptr<Operation> operation, int result) {
  const Status status = end_attempt(*operation, result);
  if (operation->disk->is_destroyed) return;
  if (!status.ok()) return operation->completion(status);
  if (is_interruption(result)) return start_operation(std::move(operation));
  if (result < 0) return wait_for_space(std::move(operation), -result);
  operation->advance(result);
  if (operation->remaining_size > 0) return start_operation(std::move(operation));
  operation->buffers.clear();
  if (operation->kind == Operation::Kind::kRead) return operation->completion({});
  if (std::exchange(operation->needs_flush, false)) {
    operation->kind = Operation::Kind::kFlush;
    return start_operation(std::move(operation));
  }
  complete_write(std::move(operation));
}

int transfer_inline(const Operation& operation) {
  if (operation.kind == Operation::Kind::kFlush) return 0;
  const auto transfer = operation.kind == Operation::Kind::kRead ? ::preadv : ::pwritev;
  const ssize_t size = transfer(operation.disk->file->descriptor.get(), operation.vectors.data(),
                                operation.get_vector_count(), static_cast<off_t>(operation.offset));
  return size < 0 ? -errno : static_cast<int>(size);
}

void prepare_entry(const Operation& operation, io_uring_sqe* entry) {
  const int descriptor = operation.disk->file->descriptor.get();
  switch (operation.kind) {
    case Operation::Kind::kRead:
      return io_uring_prep_readv(entry, descriptor, operation.vectors.data(),
                                 operation.get_vector_count(), operation.offset);
    case Operation::Kind::kWrite:
      return io_uring_prep_writev2(entry, descriptor, operation.vectors.data(),
                                   operation.get_vector_count(), operation.offset, operation.flags);
    case Operation::Kind::kFlush:
      return io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  }
}

void submit_operation(std::unique_ptr<Operation> operation) {
  const Operation& request = *operation;
  EventLoop& loop = request.disk->loop;
  if (!begin_attempt(*operation).ok()) {
    loop.schedule(Duration::zero(),
                  [operation = std::move(operation)] { complete_with_device_status(*operation); });
    return;
  }
  const int large_write_count =
      request.kind == Operation::Kind::kWrite && request.remaining_size > kMaxInlineSize ? 1 : 0;
  request.disk->large_write_count += large_write_count;
  loop.add_disk_operations(1);
  loop.get_ring().start_operation([&](io_uring_sqe* entry) { prepare_entry(request, entry); },
                                  [&loop, large_write_count, operation = std::move(operation)](
                                      int result, std::uint32_t flags) mutable {
                                    // The device's other shards need the result even if this one
                                    // has stopped.
                                    if (flags == Ring::kAbandonedFlag)
                                      return end_attempt(*operation, result).IgnoreError();
                                    operation->disk->large_write_count -= large_write_count;
                                    loop.add_disk_operations(-1);
                                    handle_result(std::move(operation), result);
                                  },
                                  Ring::OnAbandon::kComplete);
}

// A write to tmpfs locks the whole file, so an inline one would spin behind a large one.
bool can_transfer_inline(const Operation& operation) {
  return operation.disk->file->is_in_memory && operation.remaining_size <= kMaxInlineSize &&
         (operation.kind != Operation::Kind::kWrite || operation.disk->large_write_count == 0);
}

void start_operation(std::unique_ptr<Operation> operation) {
  if (!can_transfer_inline(*operation)) return submit_operation(std::move(operation));
  // The no-op completes when this iteration's sends are submitted, so that their round trips
  // overlap with the transfer, as they do on a disk (journal/confirmation-latency.md).
  Ring& ring = operation->disk->loop.get_ring();
  ring.start_operation(io_uring_prep_nop,
                       [operation = std::move(operation)](int, std::uint32_t) mutable {
                         if (operation->disk->is_destroyed) return;
                         if (!can_transfer_inline(*operation))
                           return submit_operation(std::move(operation));
                         if (!begin_attempt(*operation).ok())
                           return complete_with_device_status(*operation);
                         const int result = transfer_inline(*operation);
                         handle_result(std::move(operation), result);
                       });
}

class FileDisk final : public Disk {
 public:
  FileDisk(EventLoop& loop, std::shared_ptr<const DiskFile> file, ByteRange range)
      : state_(std::make_shared<DiskState>(DiskState{loop, std::move(file)})), range_(range) {}
  ~FileDisk() override { state_->is_destroyed = true; }

  [[nodiscard]] std::uint64_t get_size() const override { return range_.length; }
  [[nodiscard]] bool is_in_memory() const override { return state_->file->is_in_memory; }

  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    start_transfer(Operation::Kind::kRead, 0, offset, {std::move(buffer)}, std::move(completion));
  }

  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    start_transfer(Operation::Kind::kWrite, durability == Durability::kDurable ? RWF_DSYNC : 0,
                   offset, std::move(buffers), std::move(completion));
  }

  void flush(Completion completion) override {
    start_transfer(Operation::Kind::kFlush, 0, 0, {}, std::move(completion));
  }

  [[nodiscard]] bool can_discard() const override { return state_->file->discards; }

  // io_uring can neither discard on a device nor find a file's holes, so this takes a thread.
  void discard(std::vector<ByteRange> ranges, DiscardCompletion completion) override {
    for (ByteRange& range : ranges) {
      BULKHEAD_CHECK(range.get_end() <= get_size(), "end={} disk size={}", range.get_end(),
                     get_size());
      range.offset += range_.offset;
    }
    discard_completion_ = std::move(completion);
    discard_thread_ = std::jthread([this, ranges = std::move(ranges)] {
      state_->loop.post(
          [this, state = state_, offset = discard_ranges(*state_->file, ranges)]() mutable {
            if (state->is_destroyed) return;
            if (offset.ok()) *offset -= range_.offset;
            std::exchange(discard_completion_, nullptr)(std::move(offset));
          });
    });
  }

  // A device reports ENOSPC when it has shrunk, which is a failure.
  void enable_waiting_for_space() override { state_->waits_for_space = !state_->file->is_device; }
  [[nodiscard]] bool is_full() const override {
    return state_->full_at && state_->loop.get_time() < *state_->full_at + 3 * kSpaceRetryInterval;
  }

  void read_free_bytes(FreeBytesCompletion completion) override {
    if (state_->file->is_device || !can_discard()) return;
    free_bytes_completion_ = std::move(completion);
    free_bytes_thread_ = std::jthread([this] {
      struct statvfs file_system {};
      // A tmpfs without a limit has no blocks.
      if (::fstatvfs(state_->file->descriptor.get(), &file_system) != 0 ||
          file_system.f_blocks == 0)
        return;
      state_->loop.post(
          [this, state = state_, count = file_system.f_bavail * file_system.f_frsize] {
            if (!state->is_destroyed) std::exchange(free_bytes_completion_, nullptr)(count);
          });
    });
  }

 private:
  void start_transfer(Operation::Kind kind, int flags, std::uint64_t offset,
                      std::vector<Buffer> buffers, Completion completion) {
    std::size_t size = 0;
    std::vector<iovec> vectors;
    vectors.reserve(buffers.size());
    for (const Buffer& buffer : buffers) {
      if (buffer.empty()) continue;
      // tmpfs would accept a misaligned buffer, and hide the bug until it met a real disk.
      BULKHEAD_CHECK(reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize == 0 &&
                         buffer.size() % kBlockSize == 0,
                     "misaligned buffer: address={} size={}", fmt::ptr(buffer.data()),
                     buffer.size());
      vectors.push_back({buffer.data(), buffer.size()});
      size += buffer.size();
    }
    BULKHEAD_CHECK(offset % kBlockSize == 0 && offset <= get_size() && size <= get_size() - offset,
                   "offset={} size={} disk size={}", offset, size, get_size());
    // With RWF_DSYNC, ENOSPC may be the result of the flush, which can have dropped earlier writes
    // and must not be repeated (journal/no-space-from-a-durable-write.md).
    const bool needs_flush = flags == RWF_DSYNC && state_->may_lack_space() && !is_in_memory();
    start_operation(std::make_unique<Operation>(
        Operation{state_, kind, needs_flush ? 0 : flags, needs_flush, range_.offset + offset, size,
                  std::move(buffers), std::move(vectors), std::move(completion)}));
  }

  std::shared_ptr<DiskState> state_;
  ByteRange range_;
  DiscardCompletion discard_completion_;
  std::jthread discard_thread_;
  FreeBytesCompletion free_bytes_completion_;
  std::jthread free_bytes_thread_;
};

}  // namespace

std::unique_ptr<Disk> create_file_disk(EventLoop& loop, std::shared_ptr<const DiskFile> file,
                                       ByteRange range) {
  BULKHEAD_CHECK(range.offset % kBlockSize == 0 && range.length % kBlockSize == 0 &&
                     range.get_end() <= file->size,
                 "offset={} length={} file size={}", range.offset, range.length, file->size);
  return std::make_unique<FileDisk>(loop, std::move(file), range);
}

Result<std::unique_ptr<Disk>> open_file_disk(EventLoop& loop, const DiskFileOptions& options) {
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file(options));
  return create_file_disk(loop, file, {0, file->size});
}

}  // namespace bulkhead
