#pragma once

#include <memory>
#include <vector>

#include "io/disk.h"
#include "storage/device/disk_label.h"
#include "storage/engine/format.h"

namespace bulkhead {

// Blocks. One readable copy is enough.
Result<storage::Superblock> read_superblock(const DiskFile& file, std::uint64_t region_offset);

// The size of each region of a disk whose shards share their data area. A region holds the metadata
// of its shard, and then one part of the data area.
std::uint64_t compute_pooled_region_size(const storage::Geometry& geometry,
                                         std::uint64_t shard_count);
// The ranges that form the disk of the shard `index`: its metadata, and all parts of the data area.
std::vector<ByteRange> list_pooled_ranges(const storage::Geometry& geometry,
                                          const std::vector<ByteRange>& regions, std::size_t index);
// The same by the shard's superblock, or only its region if that names no pool. Blocks.
std::vector<ByteRange> read_shard_ranges(const DiskFile& file,
                                         const std::vector<ByteRange>& regions, std::size_t index);

// A Disk over the concatenation of `ranges` of `disk`.
std::unique_ptr<Disk> concatenate_ranges(std::unique_ptr<Disk> disk, std::vector<ByteRange> ranges);
std::unique_ptr<Disk> create_shard_disk(EventLoop& loop, std::shared_ptr<const DiskFile> file,
                                        std::vector<ByteRange> ranges);

}  // namespace bulkhead
