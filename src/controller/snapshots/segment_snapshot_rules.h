#pragma once

#include "controller/snapshots/revert_rules.h"
#include "controller/state/zone_state.h"

// Snapshots and reverts of a segmented volume, as a two-phase commit: each segment records what its
// members report, and the volume's record then decides. See "Snapshots" in docs/segments.md.
namespace bulkhead {

// Makes the pending snapshot begin again with a new id, cut by the client if there is one.
void start_segmented_snapshot(pb::VolumeRecord& volume);
// Gives `record`, the next version of `segment`, the catalog and the operations of `source`.
void copy_snapshot_state(const pb::VolumeRecord& source, const pb::VolumeRecord& segment,
                         pb::VolumeRecord& record);

// Each returns whether it has changed the record.
bool apply_segment_reports(pb::VolumeRecord& segment, const SnapshotTable& table);
// `volume` must have been propagated.
bool decide_snapshot_operations(
    pb::VolumeRecord& volume, const ZoneState& zone, bool is_client_overdue,
    absl::FunctionRef<RefusalPolicy(pb::SnapshotRefusal)> decide_policy);

// The number of segments that have recorded an outcome of the volume's pending snapshot.
std::size_t count_snapshot_outcomes(const VolumeTable& table, const pb::VolumeRecord& volume);
// Fails if the volume's segments may hold contents of different times.
Status check_not_partly_reverted(const pb::VolumeRecord& volume);

}  // namespace bulkhead
