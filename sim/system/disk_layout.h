#pragma once

#include <memory>
#include <vector>

#include "sim/sim_disk.h"
#include "storage/engine/format.h"

namespace bulkhead::sim {

// Small, so that large servers also start quickly and make checkpoints.
inline constexpr std::uint64_t kLogSizeLimit = 3 * kMiB;

// Where the shards of a server are on its medium: all logs, then all other metadata, and then the
// data area that they share. A fault can thus select an area by one offset.
class DiskLayout {
 public:
  DiskLayout(std::uint64_t capacity, std::size_t shard_count);

  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::size_t get_shard_count() const { return shard_count_; }
  [[nodiscard]] std::uint64_t get_size() const;
  // It starts with the shard's superblock.
  [[nodiscard]] ByteRange get_log_range(std::size_t shard_index) const;
  [[nodiscard]] std::uint64_t get_log_end_offset() const;
  [[nodiscard]] std::uint64_t get_data_offset() const;

  std::unique_ptr<Disk> open_shard_disk(Process& process, Medium& medium,
                                        std::size_t shard_index) const;
  [[nodiscard]] Result<storage::Superblock> read_superblock(const Medium& medium,
                                                            std::size_t shard_index) const;
  // Like `bulkhead disk format`. It takes no simulated time, and meets no faults.
  void format_pool(Medium& medium, std::uint64_t seed) const;

 private:
  std::uint64_t capacity_;
  std::size_t shard_count_;
  storage::Geometry geometry_;
};

}  // namespace bulkhead::sim
