#pragma once

#include <span>
#include <string>
#include <string_view>

#include "backup/region_index.h"

namespace bulkhead::backup {

// A snapshot or a volume. Calls block, may come from many threads, and take whole blocks.
class BlockDevice {
 public:
  struct Write {
    std::uint64_t offset = 0;
    std::string_view data;
  };

  virtual ~BlockDevice() = default;

  // Returns the contents of `ranges`, concatenated.
  virtual Result<std::string> read_ranges(std::span<const ByteRange> ranges) = 0;
  virtual Status write_ranges(std::span<const Write> writes) = 0;
  // The rest of `range` equals the snapshot `base_snapshot_id`, or reads as zeros if that is 0.
  // Fails with UNAVAILABLE if the base cannot be used now.
  virtual Result<RangeChanges> list_changes(std::uint64_t base_snapshot_id, ByteRange range) = 0;
};

}  // namespace bulkhead::backup
