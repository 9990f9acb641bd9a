#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "storage/engine/disk_costs.h"
#include "storage/engine/fail_stop_disk.h"

namespace bulkhead::storage {

// The cached writes and the reads of a checkpoint, which start in order when there is room.
class BackgroundQueue {
 public:
  using ReadCompletion = absl::AnyInvocable<void(const Status&, const Buffer&)>;

  // `on_completed` runs after each operation.
  BackgroundQueue(FailStopDisk& disk, Callback on_completed)
      : disk_(disk), on_completed_(std::move(on_completed)) {}

  // Extends the last queued write if that ends at `offset`. Completing an operation adds its
  // `progress` to get_progress().
  void add_write(std::uint64_t offset, Buffer data, Cost progress);
  void add_read(std::uint64_t offset, std::uint64_t size, Cost progress, ReadCompletion completion);
  // Lets the writes that `function` adds start before the queued operations.
  void add_urgently(absl::FunctionRef<void()> function);
  // Starts requests of up to `max_size` bytes until `depth` are in flight. A large one counts as
  // several.
  void start_operations(std::uint64_t depth, std::uint64_t max_size);

  [[nodiscard]] bool has_queued_operations() const { return !operations_.empty(); }
  [[nodiscard]] bool is_idle() const { return operations_.empty() && depth_ == 0; }
  [[nodiscard]] Cost get_progress() const { return progress_; }
  void add_progress(Cost progress) { progress_ += progress; }
  void reset_progress() { progress_ = 0; }

 private:
  // What the requests of one read share.
  struct Read {
    ReadCompletion completion;
    Buffer data;  // Allocated when the first request starts.
    std::uint64_t finished_size = 0;
    Status status;
  };
  struct Operation {
    std::uint64_t offset = 0;  // These describe the part that has not started.
    std::uint64_t size = 0;
    Cost progress = 0;
    std::vector<Buffer> buffers;
    std::shared_ptr<Read> read;  // Null for a write.
  };

  // Removes up to `size` bytes from the start of the queue.
  Operation take_request(std::uint64_t size);
  void start_request(Operation request);

  FailStopDisk& disk_;
  Callback on_completed_;
  std::deque<Operation> operations_;
  std::uint64_t depth_ = 0;
  Cost progress_ = 0;
};

}  // namespace bulkhead::storage
