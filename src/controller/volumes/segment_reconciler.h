#pragma once

#include <list>
#include <map>

#include "controller/volumes/operation_reconciler.h"

namespace bulkhead {

// Makes the segments' records follow their volume's record, and commits or rolls back the volume's
// resize once its segments have answered. The records are its only durable state, so a new leader
// completes whatever the volume's record has committed.
class SegmentReconciler {
 public:
  using Kind = OperationReconciler::Kind;
  using Completion = OperationReconciler::Completion;

  SegmentReconciler(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                    OperationReconciler& operations);

  // Calls back, possibly at once, when is_propagated() holds. That waits for etcd, not for members.
  void run_when_propagated(VolumeId id, Callback callback);
  // OperationReconciler::wait_for_operation() for all pairs of a volume of any layout.
  void wait_for_operation(VolumeId id, Kind kind, Duration timeout, Completion completion);

 private:
  struct Waiter {
    Kind kind = Kind::KIND_NOT_SET;  // Not set if it only waits for the propagation.
    Time deadline;
    Completion completion;
  };
  struct ActiveVolume {
    std::list<Waiter> waiters;
    Status resize_outcome;  // Of the last resize that has ended.
  };

  void handle_published(const pb::VolumeRecord& record);
  void schedule_volume(VolumeId id);
  void scan_volumes();
  void reconcile_volume(VolumeId id);
  void propagate_record(const pb::VolumeRecord& volume);
  void commit_record(pb::VolumeRecord record);
  // Empty while a segment's members have not answered.
  [[nodiscard]] std::optional<Status> decide_resize(const pb::VolumeRecord& volume) const;
  // Empty while the waiter has to wait.
  [[nodiscard]] std::optional<Status> get_outcome(const pb::VolumeRecord& volume,
                                                  const Waiter& waiter) const;
  void notify_waiters(VolumeId id);

  Runtime& runtime_;
  ZoneState& zone_;
  ConfigManager& configs_;
  OperationReconciler& operations_;
  // The volumes that may have unfinished work or waiters.
  std::map<VolumeId, ActiveVolume> active_volumes_;
  absl::btree_set<VolumeId> scheduled_ids_;
  Timer work_timer_;
  Timer scan_timer_;
};

}  // namespace bulkhead
