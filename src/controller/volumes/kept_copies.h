#pragma once

#include <set>

#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// The operator's view of the copies that servers keep, and the rules for promoting or discarding
// one. See KeptCopy.

// Applies the heartbeat's changes. Returns whether the node's record has changed.
bool update_kept_copies(NodeState& node, const pb::Heartbeat& heartbeat, bool is_first);

// Call before update_kept_copies(). Records an event for each copy with writes that the members
// lacked, if a purge has deleted it.
void record_purged_copies(ZoneState& zone, const NodeState& node, const pb::Heartbeat& heartbeat);
// The volumes that have such a copy, also on a node that is down. Only their owner may purge them.
std::set<VolumeId> list_volumes_with_kept_writes(const ZoneState& zone);
// Likewise, if a node that is down may have such a copy, and has not reported it.
bool may_have_unreported_writes(const ZoneState& zone, const pb::VolumeRecord& volume);

// Adds the copies of the volume's pairs that the nodes have reported in this term, the newest
// first.
void add_kept_copies(const ZoneState& zone, VolumeId id, pb::Volume& volume);

// Makes the selected copy the primary of a new history, in the volume's `record` or in its plan for
// a later segment. Fails while a member may still serve.
Status apply_promotion(const ZoneState& zone, const pb::CopySelector& selector,
                       pb::VolumeRecord& record);

// The node that holds the selected copy, if the copy may be deleted. `record` is null for a volume
// that has none.
Result<NodeId> plan_discard(const ZoneState& zone, VolumeId id, const pb::VolumeRecord* record,
                            const pb::CopySelector& selector);
// The node's reported copies that may be `copy`, also if it has since been hidden, set aside or
// written. A discard has succeeded once this count has fallen.
std::size_t count_matching_copies(const NodeState& node, const pb::KeptCopy& copy);

}  // namespace bulkhead
