#pragma once

// I/O on a disk outside any event loop. Offsets and sizes are multiples of kBlockSize.

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"
#include "io/file_disk.h"

namespace bulkhead {

Result<Buffer> read_disk_range(const DiskFile& file, ByteRange range);
Status write_disk_range(const DiskFile& file, std::uint64_t offset, const Buffer& data);
Status flush_disk(const DiskFile& file);

}  // namespace bulkhead
