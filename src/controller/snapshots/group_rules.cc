#include "controller/snapshots/group_rules.h"

#include "common/names.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/volumes/description_limit.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/group_limits.h"

namespace bulkhead {
namespace {

// These bound what one turn of the event loop reads.
constexpr std::size_t kMaxGroupPairCount = 4096;
constexpr std::size_t kGroupPagePairCount = 1024;

constexpr std::uint64_t kUnmatchedRevision = 1;

Status make_missing_group_error(const ZoneState& zone) {
  if (zone.may_lack_volumes()) return make_unconfirmed_error(zone);
  return absl::NotFoundError("there is no group snapshot with this id in this zone");
}

Status check_group_revert(const ZoneState& zone, const pb::SnapshotGroup& group) {
  if (std::cmp_less(group.members_size(), group.volume_count())) {
    return make_error(StatusCode::kFailedPrecondition,
                      "only {} of the group's {} volumes still have their snapshot, so a revert "
                      "would not be consistent",
                      group.members_size(), group.volume_count());
  }
  for (const pb::SnapshotGroup::Member& member : group.members()) {
    const pb::VolumeRecord& volume = *zone.volumes.find(VolumeId(member.volume_id()));
    if (!volume.attachment_secret().empty()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "volume {} is attached to host {}: detach all of the group's volumes first",
                        volume.name(), volume.attached_host());
    }
    if (member.snapshot().copy_count() < 2) {
      return make_error(StatusCode::kUnavailable,
                        "snapshot {} of volume {} is pending or degraded: retry once it has two "
                        "copies",
                        member.snapshot().label().name(), volume.name());
    }
  }
  return {};
}

}  // namespace

Status check_group_request(const ZoneState& zone, const pb::SnapshotGroupRequest& request) {
  if (zone.feature_level < FeatureLevel::kLevel4) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "group snapshots need feature level 4, and zone {} has {}: finish its upgrade", zone.name,
        to_number(zone.feature_level));
  }
  BULKHEAD_RETURN_IF_ERROR(check_name("snapshot name", request.name()));
  return check_group_volume_count(request.volume_ids_size() + request.volume_names_size());
}

Status start_group_snapshot(const VolumeTable& table, std::span<pb::VolumeRecord> volumes,
                            std::uint64_t group_id, std::uint64_t attempt_id, WallTime now) {
  if (count_pairs(volumes) > kMaxGroupPairCount) {
    return make_error(StatusCode::kOutOfRange,
                      "the volumes have {} segments, and a group at most {}", count_pairs(volumes),
                      kMaxGroupPairCount);
  }
  BULKHEAD_RETURN_IF_ERROR(check_group_host(volumes));
  pb::PendingGroup group;
  for (const pb::VolumeRecord& volume : volumes) {
    if (volume.tenant() != volumes.front().tenant()) {
      return make_error(StatusCode::kInvalidArgument,
                        "volumes {} and {} belong to different tenants", volumes.front().name(),
                        volume.name());
    }
    if (has_pending_operation(table, volume, pb::VolumeOperation::kFence)) {
      return make_error(StatusCode::kUnavailable,
                        "the last attachment of volume {} is being fenced: retry", volume.name());
    }
    group.add_volume_ids(volume.volume_id());
  }
  for (pb::VolumeRecord& volume : volumes) {
    pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
    *catalog.mutable_pending_group() = group;
    catalog.mutable_pending_label()->set_group_id(group_id);
    catalog.mutable_pending_label()->set_group_volume_count(volumes.size());
    catalog.mutable_pending_label()->set_created_unix_seconds(
        std::chrono::system_clock::to_time_t(now));
  }
  start_snapshot_attempt(volumes, attempt_id);
  return {};
}

pb::ControllerRequest make_group_part(pb::ControllerRequest request, VolumeId volume_id,
                                      std::uint64_t group_id, const std::string& snapshot_name) {
  const pb::SnapshotGroupRequest::Action action = request.snapshot_group().action();
  request.mutable_volume()->set_volume_id(volume_id);
  pb::ChangeSnapshot& change = *request.mutable_change_snapshot();
  if (action == pb::SnapshotGroupRequest::DELETE) change.set_action(pb::ChangeSnapshot::DELETE);
  if (action == pb::SnapshotGroupRequest::REVERT) change.set_action(pb::ChangeSnapshot::REVERT);
  change.set_name(snapshot_name);
  change.set_group_id(group_id);
  return request;
}

Result<std::vector<VolumeId>> find_group_volumes(const ZoneState& zone, const GroupIndex& index,
                                                 const pb::ControllerRequest& request) {
  std::vector<VolumeId> ids = index.list_volume_ids(request.snapshot_group().group_id());
  // Another tenant's group gets the same answer as one that does not exist.
  if (ids.empty() ||
      (zone.volumes.find(ids.front())->tenant() != request.tenant() && !request.is_operator())) {
    return make_missing_group_error(zone);
  }
  return ids;
}

Result<pb::SnapshotGroup> describe_group(const ZoneState& zone, const GroupIndex& index,
                                         std::uint64_t group_id, WallTime now) {
  pb::SnapshotGroup group;
  group.set_group_id(group_id);
  for (const VolumeId id : index.list_volume_ids(group_id)) {
    const pb::VolumeRecord& volume = *zone.volumes.find(id);
    const pb::SnapshotList list = list_snapshots(zone, volume, now, group_id);
    if (list.snapshots().empty()) continue;
    pb::SnapshotGroup::Member& member = *group.add_members();
    member.set_volume_id(id);
    member.set_volume_name(volume.name());
    member.set_volume_revision(compute_revision(volume));
    *member.mutable_snapshot() = list.snapshots(0);
    member.mutable_snapshot()->mutable_label()->clear_secret();
    group.set_tenant(volume.tenant());
    group.set_volume_count(member.snapshot().label().group_volume_count());
  }
  if (group.members().empty()) return make_missing_group_error(zone);
  std::ranges::sort(*group.mutable_members(), {}, &pb::SnapshotGroup::Member::volume_name);
  return group;
}

pb::SnapshotGroupPage list_groups(const ZoneState& zone, const GroupIndex& index,
                                  const pb::ControllerRequest& request, WallTime now) {
  pb::SnapshotGroupPage page;
  std::uint64_t group_id = request.snapshot_group().group_id();
  for (std::size_t pair_count = 0; pair_count < kGroupPagePairCount;) {
    group_id = index.find_next_group(request.tenant(), group_id);
    if (group_id == 0) break;
    for (const VolumeId id : index.list_volume_ids(group_id))
      pair_count += count_pairs({zone.volumes.find(id), 1});
    if (Result<pb::SnapshotGroup> group = describe_group(zone, index, group_id, now); group.ok())
      *page.add_groups() = *std::move(group);
  }
  page.set_last_group_id(group_id);
  return page;
}

Duration find_longest_group_wait(const VolumeTable& table, WallTime now) {
  Duration longest_wait{};
  for (const VolumeId id : table.get_operation_ids()) {
    const pb::SnapshotCatalog& catalog = table.find(id)->snapshots();
    if (!catalog.has_pending_group()) continue;
    const WallTime started_at(std::chrono::seconds(catalog.pending_label().created_unix_seconds()));
    longest_wait = std::max<Duration>(longest_wait, now - started_at);
  }
  return longest_wait;
}

std::vector<pb::ControllerRequest> make_revert_parts(const pb::ControllerRequest& request,
                                                     const pb::SnapshotGroup& group) {
  const auto& revisions = request.snapshot_group().revisions();
  std::vector<pb::ControllerRequest> parts;
  for (const pb::SnapshotGroup::Member& member : group.members()) {
    pb::ControllerRequest& part = parts.emplace_back(make_group_part(
        request, VolumeId(member.volume_id()), group.group_id(), member.snapshot().label().name()));
    if (revisions.empty()) continue;
    // A revision covers its volume's id, so it can match no other volume.
    const bool is_current = std::ranges::count(revisions, member.volume_revision()) > 0;
    part.set_revision(is_current ? member.volume_revision() : kUnmatchedRevision);
  }
  return parts;
}

Result<std::vector<pb::VolumeRecord>> plan_group_revert(
    const ZoneState& zone, const pb::SnapshotGroup& group,
    const std::vector<pb::ControllerRequest>& parts) {
  std::vector<pb::VolumeRecord> marked_volumes;
  bool is_repeated = true;
  Status status;
  for (const pb::ControllerRequest& part : parts) {
    const pb::VolumeRecord& volume = *zone.volumes.find(VolumeId(part.volume().volume_id()));
    const auto planned = plan_change(volume, part, "");
    status.Update(planned.status());
    if (has_applied_request(volume, compute_request_fingerprint(part))) continue;
    is_repeated = false;
    const std::string& name = part.change_snapshot().name();
    // Release 0.5.0 would never clear the mark of a volume without segments.
    if (volume.attributes().partly_reverted_snapshot() == name || parts.size() == 1 ||
        zone.feature_level < FeatureLevel::kLevel5) {
      continue;
    }
    pb::VolumeRecord& marked = marked_volumes.emplace_back(volume);
    marked.mutable_attributes()->set_partly_reverted_snapshot(name);
    status.Update(check_description_limit(volume, marked));
  }
  if (!is_repeated) BULKHEAD_RETURN_IF_ERROR(check_group_revert(zone, group));
  BULKHEAD_RETURN_IF_ERROR(status);
  return marked_volumes;
}

}  // namespace bulkhead
