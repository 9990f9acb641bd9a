#include "replication/error_markers.h"

#include <algorithm>
#include <bit>

namespace bulkhead {

void import_marker_list(Store& store, PairId id, const pb::ErrorMarkers& markers) {
  const StoredReplica& stored = *store.find_replica(id);
  // A crash may have kept a later write and lost the list's update.
  const auto is_overwritten = [&](std::uint64_t offset) {
    return std::ranges::any_of(stored.uncommitted_writes, [&](const UncommittedWrite& write) {
      return write.sequence > markers.last_sequence() && write.range.overlaps({offset, kBlockSize});
    });
  };
  for (const pb::MarkedChunk& chunk : markers.chunks()) {
    std::vector<std::uint64_t> offsets;
    for (std::uint64_t mask = chunk.block_mask(); mask != 0; mask &= mask - 1) {
      const std::uint64_t offset = chunk.index() * kChunkSize + std::countr_zero(mask) * kBlockSize;
      if (offset < stored.size && !is_overwritten(offset)) offsets.push_back(offset);
    }
    store.mark_bad_blocks(id, offsets,
                          {.cutover_epoch = Epoch(markers.cutover_epoch()),
                           .sequence = Sequence(markers.committed_sequence()),
                           .has_uncommitted_write = true});
  }
}

}  // namespace bulkhead
