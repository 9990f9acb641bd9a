#pragma once

#include <vector>

#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// The members that cutovers have removed. A read of a bad block waits while one of them may return
// ("Bad blocks" in docs/internals/replication.md).

// Stands for the nodes that an unaccepted rebuild may lack. It never answers a member.
inline constexpr NodeId kUnknownNodeId{};

// In the pair's volume or in one of its snapshots.
bool has_reported_bad_blocks(const ZoneState& zone, NodeId node_id, VolumeId id);
// Those that keep a copy of `pair`, or are away and may return with one.
std::vector<NodeId> list_possible_holder_ids(const ZoneState& zone, const pb::VolumeRecord& pair);
// For a cutover. `pair` has its new members.
void record_removed_member(const ZoneState& zone, NodeId removed_id, pb::VolumeRecord& pair);
// For a member that may hold writes which its successors lack.
void record_unproven_member(NodeId id, pb::VolumeRecord& pair);
// Whether such a member of `pair` is away, and so cannot report a kept copy.
bool has_absent_unproven_member(const ZoneState& zone, const pb::VolumeRecord& pair);
// Names the servers of the possible holders that are away, for the pairs in [first_id, end_id) with
// bad blocks. The name for kUnknownNodeId is empty.
void add_absent_former_members(const ZoneState& zone, VolumeId first_id, VolumeId end_id,
                               pb::Volume& volume);

}  // namespace bulkhead
