#include "controller/snapshots/snapshot_decider.h"

#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_recovery.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/volumes/segment_rules.h"

namespace bulkhead {
namespace {

// Collects the changes of many pairs into one pass over them.
constexpr Duration kSnapshotDecisionDelay = std::chrono::milliseconds(2);
// Since the last pair's outcome. It doubles with each timeout, so that a slow client succeeds.
constexpr Duration kClientCutTimeout = std::chrono::milliseconds(250);
constexpr int kMaxClientCutDoublingCount = 6;

}  // namespace

SnapshotDecider::SnapshotDecider(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                                 RevertRetrier& reverts, std::function<std::string()> draw_secret)
    : runtime_(runtime),
      zone_(zone),
      configs_(configs),
      reverts_(reverts),
      draw_secret_(std::move(draw_secret)) {
  configs.add_observer(
      scope_.wrap([this](const pb::VolumeRecord& record) { handle_published(record); }));
  for (const VolumeId id : zone.volumes.get_operation_ids())
    handle_published(*zone.volumes.find(id));
}

void SnapshotDecider::handle_published(const pb::VolumeRecord& record) {
  for (const std::uint64_t group_id : groups_.update_volume(record)) schedule_group(group_id);
  if (record.has_layout() && record.has_snapshots()) schedule_volume(get_owner_id(record));
  if (record.snapshots().has_pending_group())
    schedule_group(record.snapshots().pending_label().group_id());
}

void SnapshotDecider::schedule_volume(VolumeId id) {
  if (!scheduled_ids_.insert(id).second) return;
  runtime_.schedule(kSnapshotDecisionDelay, scope_.wrap([this, id] {
    configs_.run_when_idle(id, scope_.wrap([this, id] {
      scheduled_ids_.erase(id);
      decide_volume(id);
    }));
  }));
}

// A volume of one pair records its outcome and decides in one commit. A group decides only on
// committed outcomes, which a new leader needs to complete the decision.
void SnapshotDecider::decide_volume(VolumeId id) {
  const pb::VolumeRecord* current = zone_.volumes.find(id);
  if (current == nullptr || !current->snapshots().has_pending_label() || current->is_deleted())
    client_waits_.erase(id);
  if (current == nullptr || current->is_deleted() || current->is_unconfirmed()) return;
  if (!is_propagated(zone_.volumes, *current)) return schedule_volume(id);
  pb::VolumeRecord record = *current;
  const auto decide_policy = [&](pb::SnapshotRefusal refusal) {
    return reverts_.decide_policy(*current, refusal);
  };
  const bool has_new_outcome = apply_pair_reports(record, zone_.snapshots);
  if (recover_snapshots(record, zone_.volumes, zone_.snapshots, draw_secret_) ||
      decide_revert(record, zone_.volumes, decide_policy) ||
      (!record.snapshots().has_pending_group() && decide_pending_snapshot(id, {&record, 1})) ||
      has_new_outcome) {
    configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest, {});
  }
}

void SnapshotDecider::schedule_group(std::uint64_t group_id) {
  if (!scheduled_group_ids_.insert(group_id).second) return;
  runtime_.schedule(kSnapshotDecisionDelay,
                    scope_.wrap([this, group_id] { decide_group(group_id); }));
}

// The records change in one turn, but perhaps in several transactions. So a new leader may find
// that some volumes have accepted the snapshot, or that some never had it or have dropped it.
void SnapshotDecider::decide_group(std::uint64_t group_id) {
  scheduled_group_ids_.erase(group_id);
  std::vector<const pb::VolumeRecord*> pending;
  const pb::SnapshotLabel* accepted_label = nullptr;
  for (const VolumeId id : groups_.list_volume_ids(group_id)) {
    const pb::VolumeRecord& record = *zone_.volumes.find(id);
    const pb::SnapshotLabel* label = find_group_label(record, group_id);
    if (label == &record.snapshots().pending_label()) {
      pending.push_back(&record);
    } else if (label != nullptr) {
      accepted_label = label;
    }
  }
  if (pending.empty()) {
    client_waits_.erase(group_id);
    return;
  }
  const auto& member_ids = pending.front()->snapshots().pending_group().volume_ids();
  for (const std::uint64_t id : member_ids) {
    if (!configs_.is_changing(VolumeId(id))) continue;
    scheduled_group_ids_.insert(group_id);
    return configs_.run_when_idle(VolumeId(id),
                                  scope_.wrap([this, group_id] { decide_group(group_id); }));
  }
  std::vector<pb::VolumeRecord> volumes;
  for (const pb::VolumeRecord* record : pending) {
    if (!is_propagated(zone_.volumes, *record)) return;  // A segment's publication follows.
    volumes.push_back(*record);
  }
  if (accepted_label != nullptr) {
    for (pb::VolumeRecord& volume : volumes) {
      volume.mutable_snapshots()->mutable_pending_label()->set_created_unix_seconds(
          accepted_label->created_unix_seconds());
      accept_snapshot(volume);
    }
  } else if (std::ssize(volumes) < member_ids.size()) {
    for (pb::VolumeRecord& volume : volumes) refuse_snapshot(volume, pb::SNAPSHOT_NOT_REFUSED);
  } else if (!decide_pending_snapshot(group_id, volumes)) {
    return;
  }
  for (pb::VolumeRecord& volume : volumes)
    configs_.commit_record(std::move(volume), RecordWriter::Priority::kRequest, {});
}

bool SnapshotDecider::decide_pending_snapshot(std::uint64_t key,
                                              std::span<pb::VolumeRecord> volumes) {
  if (get_pending_snapshot_id(volumes.front()) == 0) return false;
  // A rebuild by a release before 0.4.0 kept the operation without its label.
  if (!volumes.front().snapshots().has_pending_label()) {
    refuse_snapshot(volumes.front(), pb::SNAPSHOT_NOT_REFUSED);
    return true;
  }
  for (pb::VolumeRecord& volume : volumes) {
    volume.mutable_snapshots()->mutable_pending_label()->set_created_unix_seconds(
        std::chrono::system_clock::to_time_t(runtime_.get_wall_time()));
  }
  const bool is_group = volumes.front().snapshots().has_pending_group();
  return decide_snapshot(volumes, zone_.volumes, update_client_wait(key, volumes),
                         is_group ? runtime_.get_random() | 1U : 0);
}

bool SnapshotDecider::update_client_wait(std::uint64_t key,
                                         std::span<const pb::VolumeRecord> volumes) {
  if (!is_cut_by_client(volumes)) return false;
  ClientWait& wait = client_waits_.try_emplace(key, runtime_).first->second;
  const std::pair progress(get_pending_snapshot_id(volumes.front()),
                           count_snapshot_outcomes(zone_.volumes, volumes));
  if (progress == std::pair(wait.snapshot_id, wait.outcome_count)) return wait.is_overdue;
  std::tie(wait.snapshot_id, wait.outcome_count) = progress;
  wait.is_overdue = false;
  const bool is_group = volumes.front().snapshots().has_pending_group();
  wait.timer.start(kClientCutTimeout * (1 << wait.timeout_count), [this, key, is_group, &wait] {
    wait.is_overdue = true;
    wait.timeout_count = std::min(wait.timeout_count + 1, kMaxClientCutDoublingCount);
    is_group ? schedule_group(key) : schedule_volume(VolumeId(key));
  });
  return false;
}

}  // namespace bulkhead
