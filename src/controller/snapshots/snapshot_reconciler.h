#pragma once

#include "controller/admin_server.h"
#include "controller/nodes/config_manager.h"
#include "controller/snapshots/clone_finisher.h"
#include "controller/snapshots/snapshot_decider.h"

namespace bulkhead {

// Commits what the nodes report of snapshots, sends them their plans, and holds each call until
// its outcome is known. The records are its only durable state.
class SnapshotReconciler {
 public:
  using Completion = std::function<void(const Status&)>;

  SnapshotReconciler(Runtime& runtime, ZoneState& zone, NodeService& nodes, ConfigManager& configs,
                     VolumePurger& purger, std::function<std::string()> draw_secret);

  // Call when `request` itself has committed its change. Until wait_for_outcome() reports a revert
  // as pending, the members' refusal then fails the call.
  void permit_refusal(const pb::ControllerRequest& request, VolumeId id);
  // For a committed ChangeSnapshot, or the create of a clone. Any other create completes at once.
  void wait_for_outcome(const AdminCallPointer& call, VolumeId id, const Completion& completion);

  [[nodiscard]] const GroupIndex& get_groups() const { return decider_.get_groups(); }

 private:
  void schedule_reconciliation(VolumeId id);
  void reconcile_volume(VolumeId id);
  // Empty while it is pending.
  [[nodiscard]] std::optional<Status> find_outcome(const pb::ControllerRequest& request,
                                                   const pb::VolumeRecord& record) const;

  Runtime& runtime_;
  ZoneState& zone_;
  ConfigManager& configs_;
  RevertRetrier reverts_;
  SnapshotDecider decider_;
  CloneFinisher clones_;
  absl::btree_set<VolumeId> scheduled_ids_;
  CallbackScope scope_;
};

}  // namespace bulkhead
