#pragma once

#include "controller/state/zone_state.h"

// Turns what the controller decides and hears into events.
namespace bulkhead {

pb::Event make_pair_event(pb::Event::Kind kind, const pb::VolumeRecord& pair, NodeId node_id);
// For a change that takes the role or the membership of `replaced_id`, which is still as in `pair`.
pb::Event make_replacement_event(const ZoneState& zone, pb::Event::Kind kind,
                                 const pb::VolumeRecord& pair, NodeId new_id, NodeId replaced_id);
// Also logs it.
void record_pair_event(ZoneState& zone, pb::Event event, Duration age = Duration::zero());
void record_server_event(ZoneState& zone, const NodeState& node);
void record_client_wait(ZoneState& zone, const pb::VolumeRecord& pair,
                        const pb::LocateVolume& report);
void record_activity(ZoneState& zone, NodeId sender_id, const pb::PairActivity& report);

}  // namespace bulkhead
