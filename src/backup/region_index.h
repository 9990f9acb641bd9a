#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead::backup {

inline constexpr std::uint64_t kMaxPackSize = 4 * kMiB;

struct PackExtent {
  ByteRange range;  // Of the volume.
  std::uint64_t pack_offset = 0;

  bool operator==(const PackExtent&) const = default;
};

// An object with blocks of one region, and the parts of it that one backup uses.
struct Pack {
  std::string owner;  // The suffix of the backup that wrote it.
  std::uint32_t number = 0;
  std::uint64_t size = 0;
  std::vector<PackExtent> extents;  // In ascending order of both offsets.

  [[nodiscard]] std::vector<ByteRange> list_ranges() const;
  [[nodiscard]] std::uint64_t count_used_bytes() const;
  bool operator==(const Pack&) const = default;
};

// No two extents overlap, and the rest of the region reads as zeros.
using RegionIndex = std::vector<Pack>;

std::string encode_index(const RegionIndex& index, ByteRange region);
// Fails with DATA_LOSS unless every extent lies within `region` and within its pack.
Result<RegionIndex> decode_index(const std::string& content, ByteRange region);

// How a snapshot differs from its base.
struct RangeChanges {
  std::vector<ByteRange> data_ranges;
  std::vector<ByteRange> zero_ranges;
};

// The index of `region` after `changes`. It assigns their data to new packs of `owner`, along with
// the rest of each pack of `base` of which less than half stays in use. A backup therefore keeps at
// most twice its data in the store. The region of `base` may be longer.
RegionIndex plan_index(const RegionIndex& base, const RangeChanges& changes, ByteRange region,
                       const std::string& owner, std::uint64_t pack_size);

}  // namespace bulkhead::backup
