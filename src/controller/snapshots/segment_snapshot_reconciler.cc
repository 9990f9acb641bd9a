#include "controller/snapshots/segment_snapshot_reconciler.h"

#include "controller/snapshots/segment_snapshot_rules.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

// Collects the changes of many segments into one pass over them.
constexpr Duration kSnapshotDecisionDelay = std::chrono::milliseconds(2);
// Since the last segment's outcome. It doubles with each timeout, so that a slow client succeeds.
constexpr Duration kClientCutTimeout = std::chrono::milliseconds(250);
constexpr int kMaxClientCutDoublingCount = 6;

}  // namespace

SegmentSnapshotReconciler::SegmentSnapshotReconciler(Runtime& runtime, ZoneState& zone,
                                                     ConfigManager& configs, RevertRetrier& reverts)
    : runtime_(runtime), zone_(zone), configs_(configs), reverts_(reverts) {
  configs.add_observer(scope_.wrap([this](const pb::VolumeRecord& record) {
    if (record.has_layout() && record.has_snapshots()) schedule_volume(get_owner_id(record));
  }));
  for (const VolumeId id : zone.volumes.get_operation_ids()) {
    const pb::VolumeRecord& record = *zone.volumes.find(id);
    if (record.has_layout()) schedule_volume(get_owner_id(record));
  }
}

void SegmentSnapshotReconciler::schedule_volume(VolumeId id) {
  if (!scheduled_ids_.insert(id).second) return;
  runtime_.schedule(kSnapshotDecisionDelay, scope_.wrap([this, id] {
    configs_.run_when_idle(id, scope_.wrap([this, id] { reconcile_volume(id); }));
  }));
}

void SegmentSnapshotReconciler::reconcile_volume(VolumeId id) {
  scheduled_ids_.erase(id);
  const pb::VolumeRecord* current = zone_.volumes.find(id);
  if (current == nullptr || !current->snapshots().has_pending_label() || current->is_deleted())
    client_waits_.erase(id);
  if (current == nullptr || current->is_deleted() || current->is_unconfirmed()) return;
  if (!is_propagated(zone_.volumes, *current)) return schedule_volume(id);
  pb::VolumeRecord record = *current;
  if (record.snapshots().has_pending_label()) {
    record.mutable_snapshots()->mutable_pending_label()->set_created_unix_seconds(
        std::chrono::system_clock::to_time_t(runtime_.get_wall_time()));
  }
  const auto decide_policy = [&](pb::SnapshotRefusal refusal) {
    return reverts_.decide_policy(*current, refusal);
  };
  if (decide_snapshot_operations(record, zone_, update_client_wait(*current), decide_policy))
    configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest, {});
}

bool SegmentSnapshotReconciler::update_client_wait(const pb::VolumeRecord& volume) {
  const pb::VolumeOperation* operation = find_operation(volume, pb::VolumeOperation::kSnapshot);
  if (operation == nullptr || !operation->snapshot().is_cut_by_client()) return false;
  const VolumeId id(volume.volume_id());
  ClientWait& wait = client_waits_.try_emplace(id, runtime_).first->second;
  const std::pair progress(operation->snapshot().snapshot_id(),
                           count_snapshot_outcomes(zone_.volumes, volume));
  if (progress == std::pair(wait.snapshot_id, wait.outcome_count)) return wait.is_overdue;
  std::tie(wait.snapshot_id, wait.outcome_count) = progress;
  wait.is_overdue = false;
  wait.timer.start(kClientCutTimeout * (1 << wait.timeout_count), [this, id, &wait] {
    wait.is_overdue = true;
    wait.timeout_count = std::min(wait.timeout_count + 1, kMaxClientCutDoublingCount);
    schedule_volume(id);
  });
  return false;
}

}  // namespace bulkhead
