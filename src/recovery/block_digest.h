#pragma once

#include <algorithm>
#include <bit>
#include <string>

#include "security/crypto.h"
#include "storage/engine/format.h"
#include "storage/store.h"

namespace bulkhead {

inline constexpr std::size_t kBlockDigestSize = 16;

inline std::string compute_block_digest(std::string_view block) {
  return compute_sha256(block).substr(0, kBlockDigestSize);
}

// Chunk `index` of a replica of `size` bytes. It is empty beyond the end.
inline ByteRange get_chunk_range(std::uint64_t index, std::uint64_t size) {
  const std::uint64_t offset = index * kChunkSize;
  return {offset, std::min(kChunkSize, size - std::min(size, offset))};
}

// One bit for each of `offsets`, which are blocks of one chunk.
inline std::uint64_t to_block_mask(const std::vector<std::uint64_t>& offsets) {
  std::uint64_t mask = 0;
  for (const std::uint64_t offset : offsets)
    mask |= std::uint64_t{1} << (offset % kChunkSize / kBlockSize);
  return mask;
}

}  // namespace bulkhead
