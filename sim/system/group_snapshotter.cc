#include "sim/system/group_snapshotter.h"

namespace bulkhead::sim {
namespace {

constexpr std::size_t kMaxSimulatedGroupCount = 2;
constexpr int kMaxMemberSnapshotCount = 4;
constexpr double kGroupRevertProbability = 0.25;
constexpr Duration kWriteChainDuration = std::chrono::milliseconds(150);

// The volumes may be deleted, migrate or be served by two processes, and a loss of etcd may have
// lost the group or the request's idempotency key.
bool is_group_refusal_allowed(const Status& status) {
  return absl::IsAborted(status) || absl::IsNotFound(status) || absl::IsAlreadyExists(status) ||
         absl::IsFailedPrecondition(status);
}

}  // namespace

GroupSnapshotter::GroupSnapshotter(Workload& workload,
                                   const std::vector<std::unique_ptr<Tenant>>& tenants)
    : workload_(workload), tenants_(tenants), random_(workload.world.get_random().draw()) {
  schedule_call();
}

void GroupSnapshotter::schedule_call() {
  workload_.world.schedule(random_.draw_duration({}, std::chrono::milliseconds(1500)), [this] {
    if (is_draining_) return;
    if (!groups_.empty() && random_.draw_chance(kGroupRevertProbability) && begin_revert()) return;
    groups_.size() >= kMaxSimulatedGroupCount ? delete_group() : create_group();
  });
}

void GroupSnapshotter::create_group() {
  CreatedGroup created{.erase_count = workload_.zone.get_etcd().get_erase_count()};
  pb::ControllerRequest request;
  pb::SnapshotGroupRequest& create = *request.mutable_snapshot_group();
  create.set_action(pb::SnapshotGroupRequest::CREATE);
  create.set_name(fmt::format("group-{}", request_count_));
  const bool has_one_process = random_.draw_chance(0.9);
  for (const auto& tenant : tenants_) {
    if (!tenant->can_join_group_call() || tenant->count_snapshots() >= kMaxMemberSnapshotCount)
      continue;
    if (has_one_process) tenant->follow_restarted_agent();
    created.members.emplace(tenant->get_volume_id(), tenant.get());
    create.add_volume_ids(tenant->get_volume_id());
  }
  if (created.members.size() < 2) return groups_.empty() ? schedule_call() : delete_group();
  // A guest's usual writes are too far apart to fall between the cuts.
  if (random_.draw_chance(0.5)) {
    for (const auto& [id, tenant] : created.members) tenant->start_write_chain(kWriteChainDuration);
  }
  call_controller(request, created.members,
                  [this, created](const Result<pb::ControllerReply>& reply) mutable {
                    if (!reply.ok()) return;
                    created.group = reply->snapshot_group_page().groups(0);
                    complete_group(created);
                  });
}

void GroupSnapshotter::complete_group(const CreatedGroup& created) {
  spdlog::debug("GROUP {}", created.group.ShortDebugString());
  if (std::cmp_not_equal(created.group.members_size(), created.members.size())) {
    return workload_.verdict.report("wrong_snapshot", "group {:016x} has {} of {} volumes",
                                    created.group.group_id(), created.group.members_size(),
                                    created.members.size());
  }
  ++workload_.counters.group_count;
  const auto snapshots = std::make_shared<SnapshotChecker::Group>();
  for (const pb::SnapshotGroup::Member& member : created.group.members()) {
    Tenant& tenant = *created.members.at(VolumeId(member.volume_id()));
    tenant.get_snapshots().complete_snapshot(member.snapshot(), snapshots);
  }
  groups_.push_back(created);
}

bool GroupSnapshotter::begin_revert() {
  const CreatedGroup& created = groups_.back();
  for (const pb::SnapshotGroup::Member& member : created.group.members()) {
    if (!created.members.at(VolumeId(member.volume_id()))->can_join_group_revert(member))
      return false;
  }
  const auto attached_count = std::make_shared<std::size_t>(created.members.size());
  for (const auto& [id, tenant] : created.members) {
    tenant->begin_group_revert([this, created, attached_count] {
      if (--*attached_count == 0) revert_group(created);
    });
  }
  return true;
}

void GroupSnapshotter::revert_group(const CreatedGroup& created) {
  pb::ControllerRequest request;
  request.mutable_snapshot_group()->set_action(pb::SnapshotGroupRequest::REVERT);
  request.mutable_snapshot_group()->set_group_id(created.group.group_id());
  call_controller(request, created.members, [this, created](const auto& reply) {
    spdlog::debug("REVERTED group {:016x}", created.group.group_id());
    workload_.counters.group_revert_count += reply.ok() ? 1 : 0;
    for (const pb::SnapshotGroup::Member& member : created.group.members()) {
      created.members.at(VolumeId(member.volume_id()))
          ->finish_group_revert(member.snapshot(), reply.ok());
    }
  });
}

void GroupSnapshotter::delete_group() {
  const CreatedGroup created = groups_.front();
  for (const auto& [id, tenant] : created.members) {
    if (!tenant->can_join_group_call()) return schedule_call();
  }
  groups_.pop_front();
  for (const pb::SnapshotGroup::Member& member : created.group.members()) {
    Tenant& tenant = *created.members.at(VolumeId(member.volume_id()));
    tenant.get_snapshots().expect_deletion(member.snapshot().cut_id());
  }
  pb::ControllerRequest request;
  request.mutable_snapshot_group()->set_action(pb::SnapshotGroupRequest::DELETE);
  request.mutable_snapshot_group()->set_group_id(created.group.group_id());
  call_controller(request, created.members, [this, created](const auto& reply) {
    // A deletion misses the snapshots that have not been reported since a rebuild, and those of a
    // deleted volume.
    if (!reply.ok() || created.erase_count != workload_.zone.get_etcd().get_erase_count()) return;
    for (const pb::SnapshotGroup::Member& member : created.group.members()) {
      const VolumeId id(member.volume_id());
      if (std::ranges::none_of(workload_.zone.get_volumes().at(id),
                               is_soft_deleted<pb::VolumeRecord>))
        created.members.at(id)->record_snapshot_deletion(id, member.snapshot().snapshot_id());
    }
  });
}

void GroupSnapshotter::call_controller(pb::ControllerRequest request, const Members& members,
                                       const Continuation& continuation) {
  request.set_tenant(kGroupTenantName);
  request.set_idempotency_key(fmt::format("group-{}", ++request_count_));
  for (const auto& [id, tenant] : members) tenant->begin_group_call();
  send_request(request, [this, members, continuation](const Result<pb::ControllerReply>& reply) {
    spdlog::debug("GROUP CALL {}", reply.status().ToString());
    continuation(reply);
    for (const auto& [id, tenant] : members) tenant->finish_group_call();
    schedule_call();
  });
}

void GroupSnapshotter::send_request(const pb::ControllerRequest& request,
                                    const Continuation& continuation) {
  workload_.zone.get_controller_client().call(
      request, std::chrono::seconds(5),
      [this, request, continuation](const Result<pb::ControllerReply>& reply) {
        if (reply.ok() || is_group_refusal_allowed(reply.status())) return continuation(reply);
        if (!is_transient(reply.status()))
          return workload_.verdict.report("call_failed", "group: {}", reply.status().ToString());
        workload_.world.schedule(
            random_.draw_duration({}, std::chrono::milliseconds(500)),
            [this, request, continuation] { send_request(request, continuation); });
      });
}

}  // namespace bulkhead::sim
