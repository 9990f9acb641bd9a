#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "common/buffer.h"
#include "common/types.h"

namespace bulkhead::storage {

// Packs blocks that are freed together into large allocations. An aligned block from malloc takes
// twice its size, and a log write of scattered blocks is slower (journal/io-performance.md).
class BlockArena {
 public:
  Buffer copy_block(std::span<const std::uint8_t> content) {
    if (free_space_.empty()) {
      free_space_ = Buffer::allocate(allocated_size_ < kLargeSize ? kSmallSize : kLargeSize);
      allocated_size_ += free_space_.size();
    }
    Buffer block = free_space_.slice(0, kBlockSize);
    free_space_.remove_prefix(kBlockSize);
    std::copy_n(content.data(), kBlockSize, block.data());
    return block;
  }

 private:
  // A large allocation is on a huge page, all of which is resident. A light load needs none.
  static constexpr std::size_t kSmallSize = 64 * kKiB;
  static constexpr std::size_t kLargeSize = kMiB;

  Buffer free_space_;
  std::size_t allocated_size_ = 0;
};

}  // namespace bulkhead::storage
