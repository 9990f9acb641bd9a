#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "common/types.h"
#include "protocol/node_state.pb.h"

namespace bulkhead {

// Operations on the list of blocks in pb::ErrorMarkers. It has one bit mask for each chunk, because
// a bad checksum page takes whole chunks with it, and so that removing blocks never enlarges it.

// Keeps the replica's record within the store's limit on metadata.
inline constexpr int kMaxMarkedChunkCount = 256;

// Whether add_marker() would list all blocks at `offsets`.
bool can_list_markers(const absl::btree_set<std::uint64_t>& offsets);
// Offsets must be added in increasing order. Sets `is_incomplete` if the list is full.
void add_marker(pb::ErrorMarkers& markers, std::uint64_t offset);
// Returns whether `range` had any.
bool erase_markers(pb::ErrorMarkers& markers, ByteRange range);
bool has_marker(const pb::ErrorMarkers& markers, std::uint64_t offset);
// The first `max_count` offsets.
std::vector<std::uint64_t> list_markers(const pb::ErrorMarkers& markers, std::size_t max_count);

}  // namespace bulkhead
