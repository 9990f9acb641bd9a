#include "replication/error_markers.h"

#include <algorithm>
#include <bit>

#include "storage/store.h"

namespace bulkhead {
namespace {

std::uint64_t get_block_bit(std::uint64_t offset) {
  return std::uint64_t{1} << (offset % kChunkSize / kBlockSize);
}

// Calls `visit` with the offset of each of the chunk's marked blocks.
void visit_markers(const pb::MarkedChunk& chunk, const auto& visit) {
  for (std::uint64_t mask = chunk.block_mask(); mask != 0; mask &= mask - 1) {
    visit(chunk.index() * kChunkSize + std::countr_zero(mask) * kBlockSize);
  }
}

}  // namespace

bool can_list_markers(const absl::btree_set<std::uint64_t>& offsets) {
  auto next = offsets.begin();
  for (int count = 0; count < kMaxMarkedChunkCount && next != offsets.end(); ++count) {
    next = offsets.lower_bound(round_down(*next, kChunkSize) + kChunkSize);
  }
  return next == offsets.end();
}

void add_marker(pb::ErrorMarkers& markers, std::uint64_t offset) {
  auto& chunks = *markers.mutable_chunks();
  if (chunks.empty() || chunks.rbegin()->index() != offset / kChunkSize) {
    if (chunks.size() == kMaxMarkedChunkCount) return markers.set_is_incomplete(true);
    chunks.Add()->set_index(offset / kChunkSize);
  }
  chunks.rbegin()->set_block_mask(chunks.rbegin()->block_mask() | get_block_bit(offset));
}

bool erase_markers(pb::ErrorMarkers& markers, ByteRange range) {
  auto& chunks = *markers.mutable_chunks();
  bool has_erased = false;
  for (pb::MarkedChunk& chunk : chunks) {
    if (!range.overlaps({chunk.index() * kChunkSize, kChunkSize})) continue;
    visit_markers(chunk, [&](std::uint64_t offset) {
      if (!range.overlaps({offset, kBlockSize})) return;
      chunk.set_block_mask(chunk.block_mask() & ~get_block_bit(offset));
      has_erased = true;
    });
  }
  const auto is_empty = [](const pb::MarkedChunk& chunk) { return chunk.block_mask() == 0; };
  chunks.erase(std::remove_if(chunks.begin(), chunks.end(), is_empty), chunks.end());
  return has_erased;
}

bool has_marker(const pb::ErrorMarkers& markers, std::uint64_t offset) {
  return std::ranges::any_of(markers.chunks(), [offset](const pb::MarkedChunk& chunk) {
    return chunk.index() == offset / kChunkSize &&
           (chunk.block_mask() & get_block_bit(offset)) != 0;
  });
}

std::vector<std::uint64_t> list_markers(const pb::ErrorMarkers& markers, std::size_t max_count) {
  std::vector<std::uint64_t> offsets;
  for (const pb::MarkedChunk& chunk : markers.chunks()) {
    visit_markers(chunk, [&](std::uint64_t offset) {
      if (offsets.size() < max_count) offsets.push_back(offset);
    });
  }
  return offsets;
}

}  // namespace bulkhead
