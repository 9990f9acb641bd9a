#pragma once

#include "common/status.h"
#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

// What requests and the nodes' reports do to a volume's SnapshotCatalog.
namespace bulkhead {

// Null if the volume has no created snapshot of this name.
const pb::SnapshotPlan::Entry* find_snapshot(const pb::VolumeRecord& record,
                                             const std::string& name);
const pb::SnapshotPlan::Entry* find_snapshot(const pb::VolumeRecord& record, std::uint64_t id);
// Of the pending or created snapshot of this group. Null if there is none.
const pb::SnapshotLabel* find_group_label(const pb::VolumeRecord& record, std::uint64_t group_id);
Status make_missing_snapshot_error(const pb::VolumeRecord& record, const std::string& name);
// 0 if there is none.
std::uint64_t get_pending_snapshot_id(const pb::VolumeRecord& record);
// Whether it is listed or pending.
bool is_snapshot_live(const pb::VolumeRecord& record, std::uint64_t id);
// Whether the snapshot is deleted unless it is live.
bool is_snapshot_id_known(const pb::SnapshotCatalog& catalog, std::uint64_t id);
// The primary's first.
std::array<const pb::SnapshotReport*, 2> get_member_reports(const SnapshotTable& table,
                                                            const pb::VolumeRecord& record);
// Empty if the node lacks it.
const pb::HeldSnapshot& get_held_snapshot(const pb::SnapshotReport& report, std::uint64_t id);
// Of the pair that has the fewest.
std::uint32_t count_snapshot_copies(const ZoneState& zone, const pb::VolumeRecord& volume,
                                    const pb::SnapshotPlan::Entry& entry,
                                    bool includes_damaged = false);

// Makes the segments take the catalog of `volume` once that is committed.
void mark_catalog_changed(pb::VolumeRecord& volume);
pb::VolumeOperation::Snapshot& start_snapshot(pb::VolumeRecord& record);
// For a snapshot whose own name is unknown or taken, after a loss of etcd.
std::string format_recovered_name(std::uint64_t snapshot_id);
void add_snapshot_entry(pb::VolumeRecord& record, std::uint64_t id, std::uint64_t cut_id,
                        pb::SnapshotLabel label);
// Withdraws the pending snapshot, if there is one.
void cancel_snapshot(pb::VolumeRecord& record);

Status apply_snapshot_change(pb::VolumeRecord& record, const pb::ControllerRequest& request,
                             const std::string& new_secret);

pb::SnapshotPlan plan_snapshots(const pb::VolumeRecord& record, NodeId node_id,
                                const pb::SnapshotReport& report);
// Only the snapshot of `group_id`, unless that is 0.
pb::SnapshotList list_snapshots(const ZoneState& zone, const pb::VolumeRecord& record, WallTime now,
                                std::uint64_t group_id = 0);
// Only the pair's id, epoch and members.
pb::VolumeConfig describe_members(const ZoneState& zone, const pb::VolumeRecord& pair);
// Tells a snapshot's reader the members, and nothing else of the volume.
Result<pb::ControllerReply> locate_snapshot(const ZoneState& zone, const pb::VolumeRecord& record,
                                            const pb::LocateVolume& request);
// The cut from which one pair of a clone starts.
struct CloneSource {
  VolumeId pair_id;
  pb::CloneOrigin origin;
  std::uint64_t size_bytes = 0;
};
// Gives the new volume `clone` the layout of `source`, and returns the sources of its first pairs.
// ClonePlanner chooses their members.
Result<std::vector<CloneSource>> plan_clone(const VolumeTable& table,
                                            const pb::VolumeRecord& source,
                                            const pb::CreateVolume& create,
                                            pb::VolumeRecord& clone);
// Success once, in every pair, both first members have started from the origin, or a copy has
// replaced one. Empty while it is pending.
std::optional<Status> find_clone_outcome(const ZoneState& zone, const pb::VolumeRecord& record);
// What a new snapshot of the volume would add to its tenant's charge, as of the last reports.
std::uint64_t estimate_snapshot_charge(const ZoneState& zone, const pb::VolumeRecord& volume);

}  // namespace bulkhead
