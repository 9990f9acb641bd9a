#pragma once

#include "controller/snapshots/snapshot_health.h"
#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"
#include "protocol/client_config.h"

namespace bulkhead {

// What callers see of the published state.

// Whether the members report nothing wrong. The volume's client may still be stalled.
bool are_members_healthy(const ZoneState& zone, const pb::VolumeRecord& record);
bool is_volume_unavailable(const ZoneState& zone, const pb::VolumeRecord& record);
pb::Volume describe_pair(const ZoneState& zone, const pb::VolumeRecord& record,
                         ClientRole caller_role);
// A volume is as healthy as its worst segment.
pb::Volume describe_volume(const ZoneState& zone, const pb::VolumeRecord& record,
                           ClientRole caller_role);
// Visits only the volumes that have a member in trouble.
pb::ZoneStatus describe_zone(const ZoneState& zone);
// Why the node's disk may hold data that the zone needs, apart from its member replicas, as a
// phrase that follows the server's name. Empty if it holds none.
std::string explain_retention(const ZoneState& zone, const NodeState& node,
                              std::uint64_t unavailable_count, const SnapshotHealth& snapshots);

}  // namespace bulkhead
