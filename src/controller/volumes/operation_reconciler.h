#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>
#include <map>

#include "controller/rebuild/hint_manager.h"
#include "controller/space/volume_purger.h"

namespace bulkhead {

// Completes the VolumeOperations in the zone's records. It has the members store the config that
// carries an operation, and then commits the outcome. The records are its only durable state, so a
// new leader resumes every operation. It knows only pairs; see SegmentReconciler.
class OperationReconciler {
 public:
  using Kind = pb::VolumeOperation::KindCase;
  using Completion = absl::AnyInvocable<void(Status)>;

  OperationReconciler(Runtime& runtime, ZoneState& zone, NodeService& nodes, ConfigManager& configs,
                      HintManager& hints, const VolumePurger& purger);

  // Calls back, possibly at once, when the volume's record has no operation of `kind`. The status
  // is an error if the operation was rolled back. Its reason is OPERATION_PENDING if `timeout` has
  // passed or a needed member is down; the operation then stays in the record.
  void wait_for_operation(VolumeId id, Kind kind, Duration timeout, Completion completion);
  // Calls back once each fence that is pending now has completed, is blocked, or has had `timeout`.
  // The status is an error if one still waits for a member that has not reported in this term.
  void wait_for_fences(Duration timeout, Completion completion);
  // Call after committing a record that starts, replaces or cancels an operation.
  void reconcile_volume(VolumeId id);

  // Whether a member that the operation needs is known to be unable to confirm it.
  [[nodiscard]] bool is_blocked(const pb::VolumeRecord& record, Kind kind) const;
  [[nodiscard]] Status make_pending_error(const pb::VolumeRecord& record, Kind kind) const;

 private:
  // What the members answered to one push of a volume's config.
  struct Confirmation {
    pb::VolumeRecord record;      // As it was pushed.
    std::set<NodeId> stored_ids;  // The members that have a usable replica.
    bool has_hint = false;
    bool has_former_member_answered = false;  // Of a promotion.
    bool is_primary_trusted = false;
    bool is_awaiting_space = false;  // A later confirmation decides on a resize.
    std::string undersized_server_name;
    std::vector<NodeId> undersized_node_ids;
  };
  struct ResizeRefusal {
    std::optional<std::uint64_t> operation_number;
    VolumePurger::Refusal refusal;
  };
  struct Waiter {
    explicit Waiter(Runtime& runtime) : timer(runtime) {}
    Kind kind = Kind::KIND_NOT_SET;
    Completion completion;
    Timer timer;
  };

  void scan_operations();
  void request_confirmation(const pb::VolumeRecord& record);
  void store_fence_hint(const std::shared_ptr<Confirmation>& confirmation);
  [[nodiscard]] bool is_fence_durable(const Confirmation& confirmation) const;
  [[nodiscard]] bool are_reads_fenced(const Confirmation& confirmation) const;
  [[nodiscard]] bool is_promotion_confirmed(const Confirmation& confirmation) const;
  bool is_refusal_final(const Confirmation& confirmation, const pb::VolumeOperation& resize);
  void commit_outcomes(const Confirmation& confirmation);
  // Completes the waiters whose operation has ended or is blocked.
  void notify_waiters(VolumeId id, const Status& resize_outcome = {});
  void complete_waiter(VolumeId id, std::list<Waiter>::iterator waiter, const Status& status);

  Runtime& runtime_;
  ZoneState& zone_;
  NodeService& nodes_;
  ConfigManager& configs_;
  HintManager& hints_;
  const VolumePurger& purger_;
  // The volumes for which a confirmation or its commit is under way.
  absl::flat_hash_set<VolumeId> active_ids_;
  std::map<VolumeId, std::list<Waiter>> waiters_;
  std::map<VolumeId, ResizeRefusal> resize_refusals_;
  VolumeId last_scanned_id_;
  Timer scan_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
