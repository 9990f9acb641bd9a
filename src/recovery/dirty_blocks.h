#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <limits>
#include <optional>

#include "common/work_counter.h"
#include "storage/store.h"

namespace bulkhead {

// The most chunks that one CopyData clears.
inline constexpr std::uint64_t kMaxEmptyRunLength = 256;

// The blocks of the chunk `index` that are within the first `size` bytes of a replica.
inline std::uint64_t compute_prefix_mask(std::uint64_t index, std::uint64_t size) {
  return index * kChunkSize < size ? compute_block_mask(index, {0, size}) : 0;
}

// The blocks that a copy has yet to send, as one bit mask for each chunk.
class DirtyBlocks {
 public:
  using Mask = std::uint64_t;
  static_assert(kChunkSize / kBlockSize == std::numeric_limits<Mask>::digits);
  // About what a message without data costs on the wire.
  static constexpr std::uint64_t kZeroChunkCost = 512;

  struct Chunk {
    Mask mask = 0;
    Sequence version;  // The latest of the changes.
    bool is_zero = false;

    [[nodiscard]] std::uint64_t get_cost() const {
      return is_zero ? kZeroChunkCost : std::popcount(mask) * kBlockSize;
    }
  };

  void add_blocks(std::uint64_t index, Chunk added) {
    ++work_unit_count;
    const auto [entry, is_new] = chunks_.try_emplace(index, added);
    Chunk& chunk = entry->second;
    if (!is_new) {
      byte_count_ -= chunk.get_cost();
      chunk = {chunk.mask | added.mask, std::max(chunk.version, added.version),
               chunk.is_zero && added.is_zero};
    }
    byte_count_ += chunk.get_cost();
  }

  void add_change(const Change& change) {
    for (std::uint64_t index = change.range.offset / kChunkSize;
         index * kChunkSize < change.range.get_end(); ++index) {
      add_blocks(index, {compute_block_mask(index, change.range), change.version, change.is_zero});
    }
  }

  // The first dirty chunk from `first_index` on and before `end_index`.
  [[nodiscard]] std::optional<std::uint64_t> find_chunk(std::uint64_t first_index,
                                                        std::uint64_t end_index) const {
    const auto found = chunks_.lower_bound(first_index);
    if (found == chunks_.end() || found->first >= end_index) return std::nullopt;
    return found->first;
  }

  // Both require that the chunk is dirty.
  [[nodiscard]] Sequence get_version(std::uint64_t index) const {
    return chunks_.at(index).version;
  }
  Chunk take_chunk(std::uint64_t index) {
    const Chunk chunk = chunks_.extract(index).mapped();
    byte_count_ -= chunk.get_cost();
    return chunk;
  }

  [[nodiscard]] std::size_t get_chunk_count() const { return chunks_.size(); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  absl::btree_map<std::uint64_t, Chunk> chunks_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace bulkhead
