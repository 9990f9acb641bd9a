#pragma once

#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

// What the zone's status and its guards against losing a last copy know of snapshots.
namespace bulkhead {

struct SnapshotHealth {
  // By each volume's worst snapshot. Both leave out deleted volumes.
  absl::btree_set<VolumeId> degraded_volume_ids;
  absl::btree_set<VolumeId> unavailable_volume_ids;
  // The unavailable volumes for which a running node holds a snapshot that a member lacks.
  absl::btree_set<VolumeId> recoverable_volume_ids;
  // The restorable volumes that are unavailable, or have an unavailable snapshot. It may be
  // incomplete while no node is down.
  absl::btree_set<VolumeId> unavailable_deleted_volume_ids;
  // For each node that is no member of a volume and holds a snapshot that a member lacks: one such
  // volume.
  absl::flat_hash_map<NodeId, VolumeId> supplied_volume_ids;
};

// Visits only the pairs of which a member lacks a snapshot, and those of restorable volumes.
SnapshotHealth summarize_snapshot_health(const ZoneState& zone);

// A snapshot of the pair of which one of `node_ids` has a better copy than any other node that can
// supply it now, or null.
const pb::SnapshotPlan::Entry* find_last_snapshot_copy(const ZoneState& zone,
                                                       const pb::VolumeRecord& pair,
                                                       const absl::btree_set<NodeId>& node_ids);

// Fills in ZoneStatus.last_snapshot_volume_ids.
void add_last_snapshot_volumes(const ZoneState& zone, const pb::ListNodes& request,
                               pb::ZoneStatus& status);

}  // namespace bulkhead
