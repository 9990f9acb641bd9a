#pragma once

#include <algorithm>

#include "common/types.h"
#include "protocol/segment_layout.h"

namespace bulkhead {

// Covers the bookkeeping of a request or of one of its pieces, and a reply without data.
inline constexpr std::uint64_t kRequestOverhead = kKiB;

// A prefix of `range` that the volume reads with one request. It lies within one segment, whose
// size is a multiple of kMaxIoSize, so the volume keeps no data of it while it waits.
inline ByteRange get_first_io_piece(ByteRange range) {
  return {range.offset, std::min(range.length, kMaxIoSize - range.offset % kMaxIoSize)};
}

// For a write, the most segments that it can touch.
inline std::size_t count_io_pieces(ByteRange range) {
  const std::uint64_t end = range.offset % kMaxIoSize + range.length;
  return std::clamp<std::uint64_t>(round_up(end, kMaxIoSize) / kMaxIoSize, 1, kMaxSegmentCount);
}

// The volume zeroes a part of a block by writing zeros, at either end of the range.
inline std::uint64_t get_zeroing_memory_size(ByteRange range) {
  const bool has_zero_buffers = (range.offset | range.length) % kBlockSize != 0;
  return count_io_pieces(range) * kRequestOverhead + (has_zero_buffers ? 2 * kBlockSize : 0);
}

}  // namespace bulkhead
