#pragma once

#include <cstdint>
#include <vector>

#include "common/status.h"
#include "io/file_disk.h"

namespace bulkhead {

// A server's file or device starts with a label that fixes the shards' regions, so that a changed
// shard_count cannot format one shard over another. These functions block.

inline constexpr std::uint64_t kDiskLabelSize = kMiB;

// Labels a blank disk, or checks that its label has `shard_count` shards. Returns their regions.
Result<std::vector<ByteRange>> prepare_shard_regions(const DiskFile& file,
                                                     std::uint32_t shard_count);
// Fails if the disk has no label.
Result<std::vector<ByteRange>> read_shard_regions(const DiskFile& file);

}  // namespace bulkhead
