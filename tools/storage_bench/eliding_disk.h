#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "io/disk.h"
#include "io/runtime.h"

namespace bulkhead {

// Keeps one bit, instead of the data, for each block of a write that only repeats `pattern`. A
// store of terabytes then takes only its log and its metadata from the disk.
class ElidingDisk final : public Disk {
 public:
  ElidingDisk(Runtime& runtime, std::unique_ptr<Disk> disk, Buffer pattern)
      : runtime_(runtime),
        disk_(std::move(disk)),
        pattern_(std::move(pattern)),
        is_elided_(disk_->get_size() / kBlockSize) {}

  [[nodiscard]] std::uint64_t get_size() const override { return disk_->get_size(); }

  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    disk_->read(offset, buffer,
                [=, this, completion = std::move(completion)](const Status& status) mutable {
                  for (std::size_t index = 0; index < buffer.size(); index += kBlockSize) {
                    if (!is_elided_[(offset + index) / kBlockSize]) continue;
                    std::ranges::copy(pattern_.as_span(), buffer.data() + index);
                  }
                  completion(status);
                });
  }

  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    const bool is_elided = std::ranges::all_of(buffers, [this](const Buffer& buffer) {
      return buffer.as_string_view() == pattern_.as_string_view();
    });
    std::uint64_t block = offset / kBlockSize;
    for (const Buffer& buffer : buffers) {
      for (std::size_t count = buffer.size() / kBlockSize; count > 0; --count) {
        is_elided_[block++] = is_elided;
      }
    }
    if (!is_elided) {
      return disk_->write(offset, std::move(buffers), durability, std::move(completion));
    }
    // With a zero delay, a whole checkpoint would run in a few turns of the event loop.
    runtime_.schedule(Duration(1),
                      [completion = std::move(completion)]() mutable { completion({}); });
  }

  void flush(Completion completion) override { disk_->flush(std::move(completion)); }

 private:
  Runtime& runtime_;
  std::unique_ptr<Disk> disk_;
  Buffer pattern_;
  std::vector<bool> is_elided_;
};

}  // namespace bulkhead
