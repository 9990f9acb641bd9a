#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <limits>

#include "storage/store.h"

namespace bulkhead {

// The blocks that a copy has yet to send, as one bit mask for each chunk.
class DirtyBlocks {
 public:
  using Mask = std::uint64_t;
  static_assert(kChunkSize / kBlockSize == std::numeric_limits<Mask>::digits);
  static constexpr Mask kWholeChunk = ~Mask{0};

  struct Chunk {
    std::uint64_t index = 0;
    Mask mask = 0;
  };

  void add_blocks(std::uint64_t index, Mask mask) {
    Mask& current = masks_[index];
    block_count_ += std::popcount(mask & ~current);
    current |= mask;
  }

  // Goes round the volume, so that a hot chunk cannot starve the others. Requires !is_empty().
  Chunk take_next_chunk() {
    auto next = masks_.lower_bound(cursor_);
    if (next == masks_.end()) next = masks_.begin();
    const Chunk chunk{next->first, next->second};
    masks_.erase(next);
    block_count_ -= std::popcount(chunk.mask);
    cursor_ = chunk.index + 1;
    return chunk;
  }

  [[nodiscard]] bool is_empty() const { return masks_.empty(); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return block_count_ * kBlockSize; }

 private:
  absl::btree_map<std::uint64_t, Mask> masks_;
  std::uint64_t block_count_ = 0;
  std::uint64_t cursor_ = 0;
};

}  // namespace bulkhead
