#include "controller/snapshots/snapshot_operations.h"

#include "common/injected_bug.h"
#include "controller/snapshots/snapshot_recovery.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

using Outcomes = std::vector<const pb::PairOutcome*>;

// Six rounds of a client's timeout and two cuts by the servers, which take 16 s. A client of 0.4.0
// never cuts a group, nor do two processes of one host.
constexpr std::uint32_t kMaxGroupAttemptCount = 18;

enum class AttemptKind { kClientCut, kFirstServerCut, kSecondServerCut };

bool is_volume_attached(const pb::VolumeRecord& volume) {
  return !volume.attachment_secret().empty();
}

const pb::VolumeOperation::Snapshot& get_pending_snapshot(const pb::VolumeRecord& volume) {
  const pb::VolumeOperation* operation = find_operation(volume, pb::VolumeOperation::kSnapshot);
  return (operation != nullptr ? *operation : pb::VolumeOperation::default_instance()).snapshot();
}

void start_attempt(std::span<pb::VolumeRecord> volumes, AttemptKind kind, std::uint64_t random) {
  const bool needs_client = kind == AttemptKind::kClientCut && count_pairs(volumes) > 1;
  const auto attached_count = std::ranges::count_if(volumes, is_volume_attached);
  for (pb::VolumeRecord& volume : volumes) {
    pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
    catalog.set_probe_snapshot_id(
        kind == AttemptKind::kSecondServerCut ? get_pending_snapshot_id(volume) : 0);
    catalog.mutable_pending_label()->set_volume_size_bytes(get_volume_size(volume));
    mark_catalog_changed(volume);
    pb::VolumeOperation::Snapshot& snapshot = start_snapshot(volume);
    snapshot.set_is_cut_by_client(needs_client && is_volume_attached(volume));
    if (!catalog.has_pending_group()) continue;
    snapshot.set_group_attempt_id(random);
    snapshot.set_attached_volume_count(attached_count);
    pb::PendingGroup& group = *catalog.mutable_pending_group();
    group.set_attempt_count(group.attempt_count() + 1);
    group.set_attachment_number(volume.attachment_number());
  }
}

bool is_in_snapshot(const pb::VolumeRecord& segment, const pb::SnapshotLabel& label) {
  return get_segment_offset(segment) < label.volume_size_bytes();
}

// 0 if it is unknown.
std::uint64_t find_own_cut_id(const pb::VolumeRecord& pair, std::uint64_t snapshot_id) {
  if (const auto* entry = find_snapshot(pair, snapshot_id)) return entry->cut_id();
  const pb::PairOutcome& outcome = pair.snapshots().outcome();
  return outcome.operation_id() == snapshot_id ? outcome.cut_id() : 0;
}

Outcomes list_outcomes(const VolumeTable& table, const pb::VolumeRecord& volume,
                       std::uint64_t operation_id) {
  Outcomes outcomes;
  for (const pb::VolumeRecord* pair : list_pairs(table, volume)) {
    if (pair->snapshots().outcome().operation_id() == operation_id)
      outcomes.push_back(&pair->snapshots().outcome());
  }
  return outcomes;
}

pb::SnapshotRefusal find_refusal(const Outcomes& outcomes) {
  pb::SnapshotRefusal refusal = pb::SNAPSHOT_NOT_REFUSED;
  for (const auto* outcome : outcomes) refusal = std::max(refusal, outcome->refusal());
  return refusal;
}

std::optional<pb::PairOutcome> find_reported_outcome(const pb::VolumeRecord& pair,
                                                     const SnapshotTable& table) {
  const auto [primary, mirror] = get_member_reports(table, pair);
  if (primary->member_epoch() != pair.epoch() || mirror->member_epoch() != pair.epoch())
    return std::nullopt;
  pb::PairOutcome outcome;
  if (const auto* revert = find_operation(pair, pb::VolumeOperation::kRevert)) {
    const std::optional<pb::SnapshotRefusal> refusal = find_revert_refusal(pair, table);
    if (!refusal) return std::nullopt;
    outcome.set_operation_id(revert->number());
    outcome.set_refusal(*refusal);
    return outcome;
  }
  const std::uint64_t id = get_pending_snapshot_id(pair);
  if (id == 0 || primary->progress().last_snapshot_id() < id ||
      mirror->progress().last_snapshot_id() < id)
    return std::nullopt;
  outcome.set_operation_id(id);
  const std::uint64_t cut_id = get_held_snapshot(*primary, id).cut_id();
  if (cut_id == 0 || cut_id != get_held_snapshot(*mirror, id).cut_id()) {
    outcome.set_refusal(std::max(primary->snapshot_refusal(), mirror->snapshot_refusal()));
  } else if (primary->progress().last_snapshot_id() == id) {
    outcome.set_cut_id(cut_id);
    *outcome.mutable_evidence() = primary->progress().last_snapshot_evidence();
  }
  return outcome;
}

Outcomes list_snapshot_outcomes(const VolumeTable& table,
                                std::span<const pb::VolumeRecord> volumes) {
  Outcomes outcomes;
  for (const pb::VolumeRecord& volume : volumes) {
    std::ranges::copy(list_outcomes(table, volume, get_pending_snapshot_id(volume)),
                      std::back_inserter(outcomes));
  }
  return outcomes;
}

// A change of leader may have interrupted the commits that began the attempt.
bool is_attempt_current(std::span<const pb::VolumeRecord> volumes) {
  const std::uint64_t attempt_id = get_pending_snapshot(volumes.front()).group_attempt_id();
  return std::ranges::all_of(volumes, [&](const pb::VolumeRecord& volume) {
    const pb::SnapshotCatalog& catalog = volume.snapshots();
    return catalog.pending_label().volume_size_bytes() == get_volume_size(volume) &&
           get_pending_snapshot(volume).group_attempt_id() == attempt_id &&
           (!catalog.has_pending_group() ||
            catalog.pending_group().attachment_number() == volume.attachment_number() ||
            is_bug_injected("ignore_group_attachments"));
  });
}

// Either one client has cut every pair of the attached volumes before its later writes, or no pair
// has changed between two cuts that did not overlap in time.
bool are_cuts_consistent(const VolumeTable& table, std::span<const pb::VolumeRecord> volumes) {
  if (count_pairs(volumes) == 1 || is_bug_injected("accept_any_cuts")) return true;
  const bool has_client = is_cut_by_client(volumes);
  std::set<std::uint64_t> client_ids;
  for (const pb::VolumeRecord& volume : volumes) {
    // It has been detached and fenced since the attempt began.
    if (has_client && !get_pending_snapshot(volume).is_cut_by_client()) continue;
    const std::uint64_t probe_id = volume.snapshots().probe_snapshot_id();
    for (const auto* outcome : list_outcomes(table, volume, get_pending_snapshot_id(volume))) {
      client_ids.insert(outcome->evidence().client_id());
      if (!has_client && (probe_id == 0 || outcome->evidence().unchanged_since_id() != probe_id))
        return false;
    }
  }
  return !has_client || (client_ids.size() == 1 && !client_ids.contains(0));
}

bool has_pending_fence(const VolumeTable& table, std::span<const pb::VolumeRecord> volumes) {
  return std::ranges::any_of(volumes, [&](const pb::VolumeRecord& volume) {
    return has_pending_operation(table, volume, pb::VolumeOperation::kFence);
  });
}

}  // namespace

void start_snapshot_attempt(std::span<pb::VolumeRecord> volumes, std::uint64_t random) {
  start_attempt(volumes, AttemptKind::kClientCut, random);
}

bool decide_snapshot(std::span<pb::VolumeRecord> volumes, const VolumeTable& table,
                     bool is_client_overdue, std::uint64_t random) {
  if (get_pending_snapshot_id(volumes.front()) == 0) return false;
  const auto refuse = [&](pb::SnapshotRefusal refusal) {
    for (pb::VolumeRecord& volume : volumes) refuse_snapshot(volume, refusal);
    return true;
  };
  const pb::SnapshotCatalog& catalog = volumes.front().snapshots();
  const bool is_group = catalog.has_pending_group();
  if (is_group && !check_group_host(volumes).ok()) return refuse(pb::SNAPSHOT_GROUP_SPLIT);
  const Outcomes outcomes = list_snapshot_outcomes(table, volumes);
  if (const auto refusal = find_refusal(outcomes); refusal != pb::SNAPSHOT_NOT_REFUSED)
    return refuse(refusal);
  const bool is_valid =
      is_attempt_current(volumes) && std::ranges::all_of(outcomes, &pb::PairOutcome::cut_id);
  AttemptKind next_kind = AttemptKind::kClientCut;
  if (is_valid && outcomes.size() < count_pairs(volumes)) {
    if (!is_cut_by_client(volumes) || !is_client_overdue) return false;
    next_kind = AttemptKind::kFirstServerCut;
  } else if (is_valid && are_cuts_consistent(table, volumes)) {
    for (pb::VolumeRecord& volume : volumes) accept_snapshot(volume);
    return true;
  } else if (is_valid && !is_cut_by_client(volumes) && catalog.probe_snapshot_id() == 0) {
    next_kind = AttemptKind::kSecondServerCut;
  }
  if (catalog.pending_group().attempt_count() >= kMaxGroupAttemptCount)
    return refuse(pb::SNAPSHOT_GROUP_NOT_CUT);
  // Until its fence holds, a detached volume may still be written.
  if (is_group && has_pending_fence(table, volumes)) return false;
  // The caller still waits, so a later cut is as good.
  start_attempt(volumes, next_kind, random);
  return true;
}

void accept_snapshot(pb::VolumeRecord& volume) {
  const std::uint64_t id = get_pending_snapshot_id(volume);
  const pb::SnapshotLabel label = volume.snapshots().pending_label();
  cancel_snapshot(volume);
  add_snapshot_entry(volume, id, find_own_cut_id(volume, id), label);
  mark_catalog_changed(volume);
}

void refuse_snapshot(pb::VolumeRecord& volume, pb::SnapshotRefusal refusal) {
  cancel_snapshot(volume);
  volume.mutable_snapshots()->set_last_snapshot_refusal(refusal);
  mark_catalog_changed(volume);
}

bool decide_revert(pb::VolumeRecord& volume, const VolumeTable& table,
                   absl::FunctionRef<RefusalPolicy(pb::SnapshotRefusal)> decide_policy) {
  const pb::VolumeOperation* revert = find_operation(volume, pb::VolumeOperation::kRevert);
  if (revert == nullptr) return false;
  const Outcomes outcomes = list_outcomes(table, volume, revert->number());
  if (outcomes.size() < count_pairs({&volume, 1})) return false;
  const auto has_outcome = [&](pb::SnapshotRefusal refusal) {
    return std::ranges::count(outcomes, refusal, &pb::PairOutcome::refusal) > 0;
  };
  RevertOutcome outcome{.may_have_changed_data = has_outcome(pb::SNAPSHOT_NOT_REFUSED)};
  // The last one that occurs counts.
  for (const auto refusal :
       {pb::SNAPSHOT_CHECK_PASSED, pb::SNAPSHOT_NO_SPACE, pb::SNAPSHOT_NOT_HELD}) {
    if (has_outcome(refusal)) outcome.refusal = refusal;
  }
  if (!apply_revert_outcome(volume, outcome, decide_policy(outcome.refusal))) return false;
  mark_catalog_changed(volume);
  return true;
}

void copy_snapshot_state(const pb::VolumeRecord& source, const pb::VolumeRecord& segment,
                         pb::VolumeRecord& record) {
  remove_operation(record, pb::VolumeOperation::kSnapshot);
  if (const auto* snapshot = find_operation(source, pb::VolumeOperation::kSnapshot);
      snapshot != nullptr && is_in_snapshot(record, source.snapshots().pending_label())) {
    *record.add_operations() = *snapshot;
  }
  const auto* revert = find_operation(source, pb::VolumeOperation::kRevert);
  const auto* own_revert = find_operation(segment, pb::VolumeOperation::kRevert);
  if (revert == nullptr || get_segment_offset(record) >= get_volume_size(record)) {
    remove_operation(record, pb::VolumeOperation::kRevert);
  } else if (own_revert == nullptr || own_revert->number() != revert->number()) {
    const std::uint64_t id = revert->revert().snapshot_id();
    const pb::SnapshotPlan::Entry* entry = find_snapshot(source, id);
    pb::VolumeOperation& operation = start_operation(record, pb::VolumeOperation::kRevert) =
        *revert;
    operation.mutable_revert()->set_cut_id(find_own_cut_id(segment, id));
    operation.mutable_revert()->set_is_empty(entry != nullptr &&
                                             !is_in_snapshot(record, entry->label()));
  }
  if (!source.has_snapshots()) return;
  pb::SnapshotCatalog& catalog = *record.mutable_snapshots();
  *catalog.mutable_outcome() = segment.snapshots().outcome();
  catalog.clear_entries();
  for (const pb::SnapshotPlan::Entry& entry : source.snapshots().entries()) {
    if (!is_in_snapshot(record, entry.label())) continue;
    (*catalog.add_entries() = entry).set_cut_id(find_own_cut_id(segment, entry.snapshot_id()));
  }
}

bool apply_pair_reports(pb::VolumeRecord& pair, const SnapshotTable& table) {
  bool is_changed = false;
  if (const auto outcome = find_reported_outcome(pair, table);
      outcome && outcome->operation_id() != pair.snapshots().outcome().operation_id()) {
    *pair.mutable_snapshots()->mutable_outcome() = *outcome;
    is_changed = true;
  }
  if (!pair.has_snapshots()) return false;
  for (pb::SnapshotPlan::Entry& entry : *pair.mutable_snapshots()->mutable_entries()) {
    if (entry.cut_id() != 0) continue;
    entry.set_cut_id(find_reported_cut_id(pair, table, entry.snapshot_id()));
    is_changed |= entry.cut_id() != 0;
  }
  return is_changed;
}

bool is_cut_by_client(std::span<const pb::VolumeRecord> volumes) {
  return std::ranges::any_of(volumes, &pb::VolumeOperation::Snapshot::is_cut_by_client,
                             get_pending_snapshot);
}

std::size_t count_snapshot_outcomes(const VolumeTable& table,
                                    std::span<const pb::VolumeRecord> volumes) {
  return list_snapshot_outcomes(table, volumes).size();
}

std::size_t count_pairs(std::span<const pb::VolumeRecord> volumes) {
  std::size_t count = 0;
  for (const pb::VolumeRecord& volume : volumes)
    count += volume.has_layout() ? count_segments(volume.layout()) : 1;
  return count;
}

Status check_group_host(std::span<const pb::VolumeRecord> volumes) {
  const pb::VolumeRecord* first = nullptr;
  for (const pb::VolumeRecord& volume : volumes) {
    if (!is_volume_attached(volume)) continue;
    if (volume.attachment().has_peer()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "volume {} is in a live migration: finish it before the group snapshot",
                        volume.name());
    }
    if (first == nullptr) first = &volume;
    const std::string agent_id = get_agent_id(volume);
    if (agent_id != get_agent_id(*first) ||
        (agent_id.empty() && volume.attached_host() != first->attached_host())) {
      return make_error(StatusCode::kFailedPrecondition,
                        "volume {} is attached to host {}, and volume {} through another agent to "
                        "host {}: a group snapshot needs its volumes on one agent, or detached",
                        first->name(), first->attached_host(), volume.name(),
                        volume.attached_host());
    }
  }
  return {};
}

Status check_not_partly_reverted(const pb::VolumeRecord& volume) {
  const std::string& name = volume.attributes().partly_reverted_snapshot();
  if (name.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "only some {} of volume {} may have reverted to snapshot {}: repeat the "
                    "revert, or delete that snapshot to accept the mixed content",
                    volume.has_layout() ? "segments" : "volumes in the group", volume.name(), name);
}

}  // namespace bulkhead
