#pragma once

#include <cstdint>
#include <vector>

#include "io/disk.h"
#include "io/runtime.h"

namespace bulkhead::storage {

// Like Disk::read(), but fills each unreadable block with random bytes, which fail every checksum
// and are never taken for a blank disk. Completes with the offsets of those blocks in `buffer`, or
// with the disk's error if there are many.
void read_and_salvage(Runtime& runtime, Disk& disk, std::uint64_t offset, Buffer buffer,
                      absl::AnyInvocable<void(Result<std::vector<std::uint64_t>>)> completion);

}  // namespace bulkhead::storage
