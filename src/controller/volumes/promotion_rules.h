#pragma once

#include <vector>

#include "controller/state/zone_state.h"

// A promotion replaces a pair that may only be cut off. Such a pair serves without a controller, so
// the new history waits until one of its members has stored the promotion, or has stopped.
namespace bulkhead {

// Whether a promotion is pending, and the primary is still the promoted copy's node.
bool is_in_promotion_epoch(const pb::VolumeRecord& pair);
// The members that the pair's pending promotion replaces. Empty if it has none.
std::vector<NodeId> list_former_member_ids(const pb::VolumeRecord& pair);
// The members that a further promotion would replace.
std::vector<NodeId> list_replaced_member_ids(const pb::VolumeRecord& pair);
// Fails if there are `member_ids`, and each is down without having been seen to stop.
Status check_former_members(const ZoneState& zone, const pb::VolumeRecord& pair,
                            const std::vector<NodeId>& member_ids);

}  // namespace bulkhead
