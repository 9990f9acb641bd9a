// Tenant's actions on snapshots and clones.
#include "protocol/segment_layout.h"
#include "sim/system/tenant.h"

namespace bulkhead::sim {
namespace {

constexpr int kMaxTenantSnapshotCount = 3;
constexpr std::uint64_t kMaxTenantCloneCount = 3;

pb::ControllerRequest make_snapshot_request(pb::ChangeSnapshot::Action action,
                                            const std::string& name) {
  pb::ControllerRequest request;
  request.mutable_change_snapshot()->set_action(action);
  request.mutable_change_snapshot()->set_name(name);
  return request;
}

}  // namespace

void Tenant::change_snapshots(const std::function<void()>& on_done) {
  const pb::VolumeRecord& record = get_history().back();
  const auto& entries = record.snapshots().entries();
  if (entries.size() >= kMaxTenantSnapshotCount || (!entries.empty() && random_.draw_chance(0.2))) {
    const auto& entry = entries[static_cast<int>(random_.draw_between(0, entries.size() - 1))];
    snapshots_.expect_deletion(entry.cut_id());
    return call_controller(make_snapshot_request(pb::ChangeSnapshot::DELETE, entry.label().name()),
                           [this, id = entry.snapshot_id(), on_done](const auto& reply) {
                             if (reply.ok()) deleted_snapshot_ids_.emplace(volume_id_, id);
                             on_done();
                           });
  }
  const std::string name = fmt::format("snapshot-{}", request_count_);
  snapshots_.begin_snapshot(volume_id_, contexts_.back().model);
  call_controller(
      make_snapshot_request(pb::ChangeSnapshot::CREATE, name),
      [this, name, on_done](const Result<pb::ControllerReply>& reply) {
        if (!reply.ok()) return on_done();
        for (const pb::SnapshotList::Snapshot& snapshot : reply->snapshot_list().snapshots()) {
          if (snapshot.label().name() != name) continue;
          spdlog::debug("SNAPSHOT volume {} id {} cut {:016x}", volume_id_, snapshot.snapshot_id(),
                        snapshot.cut_id());
          snapshots_.complete_snapshot(snapshot);
        }
        on_done();
      });
}

bool Tenant::can_join_group_call() const {
  return !has_rebuild_ended_attachment_ &&
         (pending_action_.empty() || pending_action_ == "wait after detach" ||
          pending_action_ == "live migration");
}

void Tenant::begin_group_call() {
  is_in_group_call_ = true;
  snapshots_.begin_snapshot(volume_id_, contexts_.back().model);
}

bool Tenant::can_join_group_revert(const pb::SnapshotGroup::Member& member) const {
  return pending_action_.empty() && !has_rebuild_ended_attachment_ &&
         volume_id_ == member.volume_id() &&
         snapshots_.find_content(member.snapshot().cut_id()) != nullptr;
}

void Tenant::begin_group_revert(std::function<void()> on_detached) {
  is_in_group_call_ = true;
  on_detached_for_group_ = std::move(on_detached);
  ++action_number_;
  run_action();
}

void Tenant::finish_group_revert(const pb::SnapshotList::Snapshot& snapshot, bool is_reverted) {
  if (is_reverted) return finish_revert(snapshot.cut_id());
  pb::SnapshotPlan::Entry entry;
  entry.set_cut_id(snapshot.cut_id());
  *entry.mutable_label() = snapshot.label();
  send_revert(entry, std::nullopt);
}

void Tenant::follow_restarted_agent() {
  if (pending_action_.empty() && guest_->get_agent() != draw_agent()) guest_->reopen(draw_agent());
}

std::optional<pb::SnapshotPlan::Entry> Tenant::draw_snapshot() {
  std::vector<pb::SnapshotPlan::Entry> entries;
  for (const pb::SnapshotPlan::Entry& entry : get_history().back().snapshots().entries()) {
    if (snapshots_.find_content(entry.cut_id()) != nullptr) entries.push_back(entry);
  }
  if (entries.empty()) return std::nullopt;
  return random_.draw_element(entries);
}

void Tenant::use_snapshot() {
  const std::optional<pb::SnapshotPlan::Entry> snapshot = draw_snapshot();
  if (!snapshot) return attach_volume();
  if (!random_.draw_chance(workload_.tenant_profile.clone_probability))
    return revert_volume(*snapshot);
  create_clones(*snapshot, random_.draw_between(1, kMaxTenantCloneCount), {});
}

void Tenant::revert_volume(const pb::SnapshotPlan::Entry& snapshot) {
  spdlog::debug("REVERT volume {} to cut {:016x}", volume_id_, snapshot.cut_id());
  contexts_.back().model.begin_revert();
  send_revert(snapshot, workload_.zone.get_etcd().get_erase_count());
}

// A refusal must leave the content unchanged, unless the volume refuses an attach, or etcd has lost
// the outcome of an earlier attempt. The revert is then repeated.
void Tenant::send_revert(const pb::SnapshotPlan::Entry& snapshot,
                         std::optional<std::uint64_t> erase_count) {
  auto on_reply = [this, snapshot, erase_count](const Result<pb::ControllerReply>& reply) {
    spdlog::debug("REVERTED volume {}: {}", volume_id_, reply.status().ToString());
    if (!reply.ok() && (erase_count != workload_.zone.get_etcd().get_erase_count() ||
                        !get_history().back().attributes().partly_reverted_snapshot().empty())) {
      workload_.world.schedule(std::chrono::milliseconds(500), [this, snapshot, erase_count] {
        send_revert(snapshot, erase_count);
      });
      return;
    }
    finish_revert(reply.ok() ? std::optional(snapshot.cut_id()) : std::nullopt);
  };
  call_controller(make_snapshot_request(pb::ChangeSnapshot::REVERT, snapshot.label().name()),
                  on_reply);
}

void Tenant::finish_revert(std::optional<std::uint64_t> cut_id) {
  workload_.counters.revert_count += cut_id ? 1 : 0;
  contexts_.back().model.finish_revert(cut_id ? snapshots_.find_content(*cut_id) : nullptr);
  attach_volume();
}

void Tenant::create_clones(const pb::SnapshotPlan::Entry& snapshot, std::uint64_t remaining_count,
                           std::vector<VolumeId> clone_ids) {
  if (remaining_count == 0) return replace_by_clone(std::move(clone_ids));
  pb::ControllerRequest request;
  pb::CreateVolume& create = *request.mutable_create_volume();
  create.set_name(fmt::format("{}-clone-{}", name_, request_count_));
  create.set_size_bytes(
      std::max(get_volume_size(get_history().back()), snapshot.label().volume_size_bytes()));
  create.mutable_source_volume()->set_volume_id(volume_id_);
  create.set_source_snapshot_name(snapshot.label().name());
  call_controller(request, [this, snapshot, remaining_count,
                            clone_ids](const Result<pb::ControllerReply>& reply) mutable {
    if (!reply.ok()) return replace_by_clone(std::move(clone_ids));
    const VolumeId id = clone_ids.emplace_back(reply->volume().config().volume_id());
    spdlog::debug("CLONE volume {} of cut {:016x}", id, snapshot.cut_id());
    ++workload_.counters.clone_count;
    workload_.durability.add_clone(id, *snapshots_.find_content(snapshot.cut_id()));
    create_clones(snapshot, remaining_count - 1, std::move(clone_ids));
  });
}

// The last clone becomes the tenant's volume. Its guest runs while the others are deleted.
void Tenant::replace_by_clone(std::vector<VolumeId> clone_ids) {
  if (clone_ids.empty()) return attach_volume();
  std::swap(volume_id_, clone_ids.back());
  const std::uint64_t writer_count = contexts_.back().writer_count;
  contexts_.push_back({workload_.world, workload_.verdict, workload_.durability,
                       workload_.read_proofs, workload_.io_profile, workload_.counters,
                       workload_.durability.get_model(volume_id_), 0, writer_count});
  obsolete_volume_ids_ = std::move(clone_ids);
  attach_volume();
}

void Tenant::delete_obsolete_volume() {
  pb::ControllerRequest request;
  request.mutable_delete_volume();
  request.mutable_volume()->set_volume_id(obsolete_volume_ids_.back());
  obsolete_volume_ids_.pop_back();
  call_controller(request, [this](const auto&) { schedule_action(); });
}

}  // namespace bulkhead::sim
