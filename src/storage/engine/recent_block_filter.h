#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "storage/engine/format.h"

namespace bulkhead::storage {

// Remembers roughly the last `capacity` blocks that were written, in two bytes each.
class RecentBlockFilter {
 public:
  // A change by more than a factor of two forgets all blocks. 0 releases the memory.
  void set_capacity(std::uint64_t capacity) {
    capacity = std::min(capacity, kMaxCapacity);
    if (tags_.size() > 2 * capacity || 2 * tags_.size() < capacity)
      tags_ = std::vector<std::uint16_t>(capacity);
  }

  // Returns whether the block was present already.
  bool add_block(RowIndex row, std::uint32_t block) {
    if (tags_.empty()) return false;
    std::uint64_t hash = (row * kBlocksPerChunk + block + 1) * kMultiplier;
    hash = (hash ^ hash >> 32U) * kMultiplier;
    const auto tag = static_cast<std::uint16_t>(hash >> 16U | 1U);
    return std::exchange(tags_[(hash >> 32U) * tags_.size() >> 32U], tag) == tag;
  }

 private:
  static constexpr std::uint64_t kMaxCapacity = 1U << 20U;
  static constexpr std::uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;  // 2^64 / the golden ratio.

  std::vector<std::uint16_t> tags_;
};

}  // namespace bulkhead::storage
