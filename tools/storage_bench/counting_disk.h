#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "io/disk.h"

namespace bulkhead {

struct DiskCounters {
  std::uint64_t write_count = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;

  void add_counters(const DiskCounters& other) {
    write_count += other.write_count;
    written_bytes += other.written_bytes;
    read_count += other.read_count;
    read_bytes += other.read_bytes;
  }
};

// Counts a disk's requests. Unlike timings, the counts do not depend on the machine's other load.
class CountingDisk final : public Disk {
 public:
  explicit CountingDisk(std::unique_ptr<Disk> disk) : disk_(std::move(disk)) {}

  DiskCounters take_counters() { return std::exchange(counters_, {}); }

  [[nodiscard]] std::uint64_t get_size() const override { return disk_->get_size(); }
  [[nodiscard]] bool is_in_memory() const override { return disk_->is_in_memory(); }

  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    ++counters_.read_count;
    counters_.read_bytes += buffer.size();
    disk_->read(offset, std::move(buffer), std::move(completion));
  }

  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    ++counters_.write_count;
    for (const Buffer& buffer : buffers) counters_.written_bytes += buffer.size();
    disk_->write(offset, std::move(buffers), durability, std::move(completion));
  }

  void flush(Completion completion) override { disk_->flush(std::move(completion)); }

 private:
  std::unique_ptr<Disk> disk_;
  DiskCounters counters_;
};

}  // namespace bulkhead
