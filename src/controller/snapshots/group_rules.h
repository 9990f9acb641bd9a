#pragma once

#include <optional>
#include <span>

#include "controller/snapshots/group_index.h"
#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

// The checks and the views of the calls about group snapshots.
namespace bulkhead {

// For a create, before its volumes are looked up.
Status check_group_request(const ZoneState& zone, const pb::SnapshotGroupRequest& request);
// Makes the pending snapshot of each volume a part of one new group. Both ids are random, and not
// 0.
Status start_group_snapshot(const VolumeTable& table, std::span<pb::VolumeRecord> volumes,
                            std::uint64_t group_id, std::uint64_t attempt_id, WallTime now);
// One volume's part of the request about a group.
pb::ControllerRequest make_group_part(pb::ControllerRequest request, VolumeId volume_id,
                                      std::uint64_t group_id, const std::string& snapshot_name);

// The volumes of the request's group, as GroupIndex lists them, if the caller may use them.
Result<std::vector<VolumeId>> find_group_volumes(const ZoneState& zone, const GroupIndex& index,
                                                 const pb::ControllerRequest& request);
// Fails if no volume has a snapshot of the group.
Result<pb::SnapshotGroup> describe_group(const ZoneState& zone, const GroupIndex& index,
                                         std::uint64_t group_id, WallTime now);
pb::SnapshotGroupPage list_groups(const ZoneState& zone, const GroupIndex& index,
                                  const pb::ControllerRequest& request, WallTime now);
// Since the start of the oldest attempt at a pending group. 0 if there is none.
Duration find_longest_group_wait(const VolumeTable& table, WallTime now);
std::vector<pb::ControllerRequest> make_revert_parts(const pb::ControllerRequest& request,
                                                     const pb::SnapshotGroup& group);
// Fails if a volume is known to refuse its part. Returns the records to commit before any volume
// reverts: they refuse an attach until their own revert has completed.
Result<std::vector<pb::VolumeRecord>> plan_group_revert(
    const ZoneState& zone, const pb::SnapshotGroup& group,
    const std::vector<pb::ControllerRequest>& parts);

}  // namespace bulkhead
