#pragma once

#include <span>

#include "io/file_disk.h"

namespace bulkhead {

// Punches holes in a file, or discards on a device. Returns the next offset after the last range
// that may take space, or kUnimplemented if the medium has no such operation. Blocks.
Result<std::uint64_t> discard_ranges(const DiskFile& file, std::span<const ByteRange> ranges);

}  // namespace bulkhead
