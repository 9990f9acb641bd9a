// Tenant's actions on snapshots.
#include "sim/system/tenant.h"

namespace bulkhead::sim {
namespace {

constexpr int kMaxTenantSnapshotCount = 3;

pb::ControllerRequest make_snapshot_request(pb::ChangeSnapshot::Action action,
                                            const std::string& name) {
  pb::ControllerRequest request;
  request.mutable_change_snapshot()->set_action(action);
  request.mutable_change_snapshot()->set_name(name);
  return request;
}

}  // namespace

// The model has no reverts, so one goes only to a snapshot of the volume's present content.
void Tenant::change_snapshots(bool reverts, const std::function<void()>& on_done) {
  const pb::VolumeRecord& record = get_history().back();
  const auto& entries = record.snapshots().entries();
  if (entries.size() >= kMaxTenantSnapshotCount || (!entries.empty() && random_.draw_chance(0.2))) {
    const auto& entry = entries[static_cast<int>(random_.draw_between(0, entries.size() - 1))];
    snapshots_.expect_deletion(entry.cut_id());
    return call_controller(make_snapshot_request(pb::ChangeSnapshot::DELETE, entry.label().name()),
                           [on_done](const auto&) { on_done(); });
  }
  const std::string name = fmt::format("snapshot-{}", request_count_);
  snapshots_.begin_snapshot(volume_id_, contexts_.back().model, record.size_bytes());
  call_controller(
      make_snapshot_request(pb::ChangeSnapshot::CREATE, name),
      [this, name, reverts, on_done](const Result<pb::ControllerReply>& reply) {
        if (!reply.ok()) return on_done();
        for (const pb::SnapshotList::Snapshot& snapshot : reply->snapshot_list().snapshots()) {
          if (snapshot.label().name() != name) continue;
          spdlog::debug("SNAPSHOT volume {} id {} cut {:016x}", volume_id_, snapshot.snapshot_id(),
                        snapshot.cut_id());
          snapshots_.complete_snapshot(snapshot.cut_id());
        }
        if (!reverts) return on_done();
        spdlog::debug("REVERT volume {}", volume_id_);
        call_controller(make_snapshot_request(pb::ChangeSnapshot::REVERT, name),
                        [on_done](const auto&) { on_done(); });
      });
}

}  // namespace bulkhead::sim
