#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "io/disk.h"
#include "sim/world.h"

namespace bulkhead::storage {

// A disk that serves one request at a time, in a time that depends on its size.
class QueuedDisk final : public Disk {
 public:
  struct Timing {
    Duration write_request_time = std::chrono::microseconds(8);
    Duration read_request_time = std::chrono::microseconds(8);
    Duration block_time = std::chrono::microseconds(2);
  };

  // Both `disk` and this object must outlive the operations.
  QueuedDisk(sim::World& world, Disk& disk, const Timing& timing)
      : world_(world), disk_(disk), timing_(timing) {}

  [[nodiscard]] std::uint64_t get_size() const override { return disk_.get_size(); }

  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    const Duration delay = add_work(timing_.read_request_time, buffer.size());
    world_.schedule(delay, [this, offset, buffer, completion = std::move(completion)]() mutable {
      disk_.read(offset, buffer, std::move(completion));
    });
  }

  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    std::uint64_t size = 0;
    for (const Buffer& buffer : buffers) size += buffer.size();
    world_.schedule(add_work(timing_.write_request_time, size),
                    [this, offset, buffers = std::move(buffers), durability,
                     completion = std::move(completion)]() mutable {
                      disk_.write(offset, std::move(buffers), durability, std::move(completion));
                    });
  }

  void flush(Completion completion) override {
    world_.schedule(add_work(timing_.write_request_time, 0),
                    [this, completion = std::move(completion)]() mutable {
                      disk_.flush(std::move(completion));
                    });
  }

 private:
  // Returns the time until the work is done.
  Duration add_work(Duration request_time, std::uint64_t size) {
    idle_at_ = std::max(idle_at_, world_.get_time()) + request_time +
               timing_.block_time * static_cast<std::int64_t>(size / kBlockSize);
    return idle_at_ - world_.get_time();
  }

  sim::World& world_;
  Disk& disk_;
  const Timing& timing_;
  Duration idle_at_{};
};

}  // namespace bulkhead::storage
