#pragma once

#include "io/disk.h"
#include "io/write_tracker.h"
#include "sim/process.h"

namespace bulkhead::sim {

// One shard's handle to a shared device. Like the product's file disk, it passes each write and
// flush through the device's WriteTracker.
class TrackedDisk final : public Disk {
 public:
  TrackedDisk(Process& process, std::unique_ptr<Disk> disk, WriteTracker& tracker)
      : process_(process), disk_(std::move(disk)), tracker_(tracker) {}

  [[nodiscard]] std::uint64_t get_size() const override { return disk_->get_size(); }
  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    disk_->read(offset, std::move(buffer), std::move(completion));
  }
  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    if (Completion tracked = begin_operation(durability, std::move(completion)))
      disk_->write(offset, std::move(buffers), durability, std::move(tracked));
  }
  void flush(Completion completion) override {
    if (Completion tracked = begin_operation(Durability::kDurable, std::move(completion)))
      disk_->flush(std::move(tracked));
  }

 private:
  // Returns null if the device has failed, and then fails `completion`.
  Completion begin_operation(Durability durability, Completion completion) {
    Callback post_result = [this, completion = std::move(completion)]() mutable {
      process_.post({}, [this, completion = std::move(completion)]() mutable {
        completion(tracker_.get_status());
      });
    };
    const Result<WriteTracker::OperationId> id = tracker_.begin_operation();
    if (!id.ok()) {
      post_result();
      return nullptr;
    }
    const auto finish = std::make_shared<Callback>(std::move(post_result));
    return [this, durability, id = *id, finish](const Status& status) {
      tracker_.end_operation(id, status);
      if (durability == Durability::kCached ||
          !tracker_.wait_for_operations([finish] { (*finish)(); })) {
        (*finish)();
      }
    };
  }

  Process& process_;
  std::unique_ptr<Disk> disk_;
  WriteTracker& tracker_;
};

}  // namespace bulkhead::sim
