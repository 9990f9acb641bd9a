#pragma once

#include <span>

#include "controller/snapshots/revert_rules.h"
#include "controller/state/zone_state.h"

// Snapshots and reverts as a two-phase commit over a list of pairs: each pair records what its
// members report, and the volumes' records then decide. One volume, the segments of a volume and a
// group of volumes differ only in the list. See "Several pairs" in
// docs/internals/snapshot-protocol.md.
namespace bulkhead {

// Gives the pending snapshot of each volume a new id, to be cut by the client if there is one and
// there are several pairs. `random` is not 0, and only a group needs it.
void start_snapshot_attempt(std::span<pb::VolumeRecord> volumes, std::uint64_t random);
// Gives `record`, the next version of `segment`, the catalog and the operations of `source`.
void copy_snapshot_state(const pb::VolumeRecord& source, const pb::VolumeRecord& segment,
                         pb::VolumeRecord& record);

// Each of these returns whether it has changed the records. The volumes must have been propagated.
bool apply_pair_reports(pb::VolumeRecord& pair, const SnapshotTable& table);
bool decide_revert(pb::VolumeRecord& volume, const VolumeTable& table,
                   absl::FunctionRef<RefusalPolicy(pb::SnapshotRefusal)> decide_policy);
// `volumes` have the same pending snapshot, and are all of a group that have it.
bool decide_snapshot(std::span<pb::VolumeRecord> volumes, const VolumeTable& table,
                     bool is_client_overdue, std::uint64_t random);
// Lists the pending snapshot, whose cuts are known to be consistent.
void accept_snapshot(pb::VolumeRecord& volume);
void refuse_snapshot(pb::VolumeRecord& volume, pb::SnapshotRefusal refusal);

// Of any of the volumes' pending snapshots.
bool is_cut_by_client(std::span<const pb::VolumeRecord> volumes);
// The number of pairs that have recorded an outcome of their pending snapshot.
std::size_t count_snapshot_outcomes(const VolumeTable& table,
                                    std::span<const pb::VolumeRecord> volumes);
std::size_t count_pairs(std::span<const pb::VolumeRecord> volumes);
// Fails unless one client process can cut all of the attached volumes.
Status check_group_host(std::span<const pb::VolumeRecord> volumes);
// Fails if the volume's segments may hold contents of different times.
Status check_not_partly_reverted(const pb::VolumeRecord& volume);

}  // namespace bulkhead
