#include "sim/system/disk_layout.h"

#include "common/check.h"
#include "storage/device/shard_disk.h"
#include "storage/store.h"

namespace bulkhead::sim {

DiskLayout::DiskLayout(std::uint64_t capacity, std::size_t shard_count)
    : capacity_(capacity),
      shard_count_(shard_count),
      geometry_(storage::Geometry::compute(capacity, kLogSizeLimit, shard_count)) {}

std::uint64_t DiskLayout::get_size() const {
  if (shard_count_ == 1) return Store::compute_disk_size(capacity_);
  return get_data_offset() + geometry_.get_disk_size() - geometry_.get_extent_offset(0);
}

ByteRange DiskLayout::get_log_range(std::size_t shard_index) const {
  return {shard_index * geometry_.get_manifest_offset(0), geometry_.get_manifest_offset(0)};
}

std::uint64_t DiskLayout::get_log_end_offset() const {
  return get_log_range(shard_count_ - 1).get_end();
}

std::uint64_t DiskLayout::get_data_offset() const {
  return shard_count_ * geometry_.get_extent_offset(0);
}

std::unique_ptr<Disk> DiskLayout::open_shard_disk(Process& process, Medium& medium,
                                                  std::size_t shard_index) const {
  auto disk = std::make_unique<SimDisk>(process, medium);
  if (shard_count_ == 1) return disk;
  const std::uint64_t table_size = (get_data_offset() - get_log_end_offset()) / shard_count_;
  return concatenate_ranges(std::move(disk),
                            {get_log_range(shard_index),
                             {get_log_end_offset() + shard_index * table_size, table_size},
                             {get_data_offset(), get_size() - get_data_offset()}});
}

Result<storage::Superblock> DiskLayout::read_superblock(const Medium& medium,
                                                        std::size_t shard_index) const {
  Result<storage::Superblock> superblock = absl::DataLossError("the superblock is unreadable");
  const Buffer block = Buffer::allocate(kBlockSize);
  for (std::uint64_t offset = 0; !superblock.ok() && offset < storage::kSuperblockAreaSize;
       offset += kBlockSize) {
    if (medium.read(get_log_range(shard_index).offset + offset, {block.data(), block.size()}))
      superblock = storage::decode_superblock(block.as_string_view());
  }
  return superblock;
}

void DiskLayout::format_pool(Medium& medium, std::uint64_t seed) const {
  const Medium::Options options = std::exchange(medium.get_options(), {});
  World world(seed);
  for (std::size_t index = 0; index < shard_count_; ++index) {
    Process process(world, {Role::kServer, "", "format"});
    const std::unique_ptr<Disk> disk = open_shard_disk(process, medium, index);
    std::unique_ptr<Store> store;
    Store::open(
        process, *disk,
        {.capacity = capacity_, .log_size_limit = kLogSizeLimit, .pool_shard_count = shard_count_},
        [&](Result<std::unique_ptr<Store>> result) {
          BULKHEAD_CHECK(result.ok(), "{}", get_message(result.status()));
          store = *std::move(result);
        });
    BULKHEAD_CHECK(world.run_until([&] { return store != nullptr; }));
  }
  medium.get_options() = options;
}

}  // namespace bulkhead::sim
