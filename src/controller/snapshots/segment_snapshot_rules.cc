#include "controller/snapshots/segment_snapshot_rules.h"

#include "common/injected_bug.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

using Outcomes = std::vector<const pb::SegmentOutcome*>;

// A `probe_id` is for a cut by the servers.
void start_snapshot_attempt(pb::VolumeRecord& volume, bool is_cut_by_client,
                            std::uint64_t probe_id) {
  start_snapshot(volume).set_is_cut_by_client(is_cut_by_client);
  pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
  catalog.set_probe_snapshot_id(probe_id);
  catalog.mutable_pending_label()->set_volume_size_bytes(get_volume_size(volume));
  catalog.set_volume_version(volume.version() + 1);
}

bool is_in_snapshot(const pb::VolumeRecord& segment, const pb::SnapshotLabel& label) {
  return get_segment_offset(segment) < label.volume_size_bytes();
}

// 0 if it is unknown.
std::uint64_t find_own_cut_id(const pb::VolumeRecord& segment, std::uint64_t snapshot_id) {
  if (const auto* entry = find_snapshot(segment, snapshot_id)) return entry->cut_id();
  const pb::SegmentOutcome& outcome = segment.snapshots().outcome();
  return outcome.operation_id() == snapshot_id ? outcome.cut_id() : 0;
}

Outcomes list_outcomes(const VolumeTable& table, const pb::VolumeRecord& volume,
                       std::uint64_t operation_id) {
  Outcomes outcomes;
  for (const pb::VolumeRecord* segment : list_pairs(table, volume)) {
    if (segment->snapshots().outcome().operation_id() == operation_id)
      outcomes.push_back(&segment->snapshots().outcome());
  }
  return outcomes;
}

pb::SnapshotRefusal find_refusal(const Outcomes& outcomes) {
  pb::SnapshotRefusal refusal = pb::SNAPSHOT_NOT_REFUSED;
  for (const auto* outcome : outcomes) refusal = std::max(refusal, outcome->refusal());
  return refusal;
}

std::optional<pb::SegmentOutcome> find_reported_outcome(const pb::VolumeRecord& segment,
                                                        const SnapshotTable& table) {
  const auto [primary, mirror] = get_member_reports(table, segment);
  if (primary->member_epoch() != segment.epoch() || mirror->member_epoch() != segment.epoch())
    return std::nullopt;
  pb::SegmentOutcome outcome;
  if (const auto* revert = find_operation(segment, pb::VolumeOperation::kRevert)) {
    const std::optional<pb::SnapshotRefusal> refusal = find_revert_refusal(segment, table);
    if (!refusal) return std::nullopt;
    outcome.set_operation_id(revert->number());
    outcome.set_refusal(*refusal);
    return outcome;
  }
  const std::uint64_t id = get_pending_snapshot_id(segment);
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

// For a committed snapshot. A node stores a label only with the committed cut, and another cut of
// that id is neither in a member's history nor in both members.
std::uint64_t find_reported_cut_id(const pb::VolumeRecord& segment, const SnapshotTable& table,
                                   std::uint64_t snapshot_id) {
  for (const auto& [node_id, report] : table.get_reports(VolumeId(segment.volume_id()))) {
    const pb::HeldSnapshot& held = get_held_snapshot(report, snapshot_id);
    if (held.has_label()) return held.cut_id();
    if (report.member_epoch() == segment.epoch() &&
        report.progress().last_snapshot_id() == snapshot_id)
      return report.progress().last_cut_id();
  }
  const auto [primary, mirror] = get_member_reports(table, segment);
  const std::uint64_t cut_id = get_held_snapshot(*primary, snapshot_id).cut_id();
  return cut_id == get_held_snapshot(*mirror, snapshot_id).cut_id() ? cut_id : 0;
}

// Either one client has cut every segment before its later writes, or no segment has changed
// between two cuts that did not overlap in time.
bool are_cuts_consistent(const Outcomes& outcomes, std::uint64_t probe_id) {
  if (is_bug_injected("accept_any_cuts")) return true;
  const std::uint64_t client_id = outcomes.front()->evidence().client_id();
  return std::ranges::all_of(outcomes, [&](const pb::SegmentOutcome* outcome) {
    if (probe_id != 0) return outcome->evidence().unchanged_since_id() == probe_id;
    return client_id != 0 && outcome->evidence().client_id() == client_id;
  });
}

bool decide_snapshot(pb::VolumeRecord& volume, const VolumeTable& table, bool is_client_overdue) {
  const std::uint64_t id = get_pending_snapshot_id(volume);
  if (id == 0) return false;
  const bool is_cut_by_client =
      find_operation(volume, pb::VolumeOperation::kSnapshot)->snapshot().is_cut_by_client();
  pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
  const Outcomes outcomes = list_outcomes(table, volume, id);
  const bool is_valid = catalog.pending_label().volume_size_bytes() == get_volume_size(volume) &&
                        std::ranges::all_of(outcomes, &pb::SegmentOutcome::cut_id);
  if (const auto refusal = find_refusal(outcomes); refusal != pb::SNAPSHOT_NOT_REFUSED) {
    cancel_snapshot(volume);
    catalog.set_last_snapshot_refusal(refusal);
  } else if (is_valid && outcomes.size() < count_segments(volume.layout())) {
    if (!is_cut_by_client || !is_client_overdue) return false;
    start_snapshot_attempt(volume, /*is_cut_by_client=*/false, 0);
  } else if (is_valid && are_cuts_consistent(outcomes, catalog.probe_snapshot_id())) {
    const pb::SnapshotLabel label = catalog.pending_label();
    cancel_snapshot(volume);
    add_snapshot_entry(volume, id, outcomes.front()->cut_id(), label);
  } else if (is_valid && !is_cut_by_client && catalog.probe_snapshot_id() == 0) {
    start_snapshot_attempt(volume, /*is_cut_by_client=*/false, id);
  } else {
    start_segmented_snapshot(volume);
  }
  return true;
}

bool decide_revert(pb::VolumeRecord& volume, const VolumeTable& table,
                   absl::FunctionRef<RefusalPolicy(pb::SnapshotRefusal)> decide_policy) {
  const pb::VolumeOperation* revert = find_operation(volume, pb::VolumeOperation::kRevert);
  if (revert == nullptr) return false;
  const Outcomes outcomes = list_outcomes(table, volume, revert->number());
  if (outcomes.size() < count_segments(volume.layout())) return false;
  const auto has_outcome = [&](pb::SnapshotRefusal refusal) {
    return std::ranges::count(outcomes, refusal, &pb::SegmentOutcome::refusal) > 0;
  };
  RevertOutcome outcome{.may_have_changed_data = has_outcome(pb::SNAPSHOT_NOT_REFUSED)};
  // The last one that occurs counts.
  for (const auto refusal :
       {pb::SNAPSHOT_CHECK_PASSED, pb::SNAPSHOT_NO_SPACE, pb::SNAPSHOT_NOT_HELD}) {
    if (has_outcome(refusal)) outcome.refusal = refusal;
  }
  return apply_revert_outcome(volume, outcome, decide_policy(outcome.refusal));
}

// After a loss of etcd. A label proves that the snapshot was committed, and so is consistent. A
// create succeeds only once all members have it, so a member with an unlabeled cut proves a
// failure.
bool recover_snapshots(pb::VolumeRecord& volume, const ZoneState& zone) {
  std::map<std::uint64_t, const pb::SnapshotLabel*> labels;
  std::set<std::uint64_t> failed_ids;
  bool is_catalog_outdated = false;  // plan_snapshots() then cannot delete a former member's cut.
  for (const pb::VolumeRecord* segment : list_pairs(zone.volumes, volume)) {
    const bool have_members_reported = std::ranges::all_of(
        get_member_reports(zone.snapshots, *segment),
        [&](const auto* report) { return report->member_epoch() == segment->epoch(); });
    for (const auto& [node_id, report] :
         zone.snapshots.get_reports(VolumeId(segment->volume_id()))) {
      for (const pb::HeldSnapshot& held : report.snapshots()) {
        const std::uint64_t id = held.snapshot_id();
        // An id above the version shows that this record is outdated.
        if (id > volume.version() || is_snapshot_id_known(volume.snapshots(), id) ||
            is_snapshot_live(volume, id))
          continue;
        is_catalog_outdated |= id > volume.snapshots().volume_version();
        if (held.has_label()) {
          labels.emplace(id, &held.label());
        } else if (!held.is_partial() && have_members_reported && is_member(*segment, node_id)) {
          failed_ids.insert(id);
        }
      }
    }
  }
  for (const auto& [id, label] : labels)
    add_snapshot_entry(volume, id, find_reported_cut_id(volume, zone.snapshots, id), *label);
  for (const std::uint64_t id : failed_ids) {
    if (!labels.contains(id)) volume.mutable_snapshots()->add_deleted_ids(id);
  }
  return update_unreported_snapshots(volume, zone.snapshots) || is_catalog_outdated ||
         !labels.empty() || !failed_ids.empty();
}

}  // namespace

void start_segmented_snapshot(pb::VolumeRecord& volume) {
  start_snapshot_attempt(volume, /*is_cut_by_client=*/!volume.attachment_secret().empty(), 0);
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

bool apply_segment_reports(pb::VolumeRecord& segment, const SnapshotTable& table) {
  bool is_changed = false;
  if (const auto outcome = find_reported_outcome(segment, table);
      outcome && outcome->operation_id() != segment.snapshots().outcome().operation_id()) {
    *segment.mutable_snapshots()->mutable_outcome() = *outcome;
    is_changed = true;
  }
  if (!segment.has_snapshots()) return false;
  for (pb::SnapshotPlan::Entry& entry : *segment.mutable_snapshots()->mutable_entries()) {
    if (entry.cut_id() != 0) continue;
    entry.set_cut_id(find_reported_cut_id(segment, table, entry.snapshot_id()));
    is_changed |= entry.cut_id() != 0;
  }
  return is_changed;
}

bool decide_snapshot_operations(
    pb::VolumeRecord& volume, const ZoneState& zone, bool is_client_overdue,
    absl::FunctionRef<RefusalPolicy(pb::SnapshotRefusal)> decide_policy) {
  const bool is_changed = recover_snapshots(volume, zone) ||
                          decide_revert(volume, zone.volumes, decide_policy) ||
                          decide_snapshot(volume, zone.volumes, is_client_overdue);
  if (is_changed) volume.mutable_snapshots()->set_volume_version(volume.version() + 1);
  return is_changed;
}

std::size_t count_snapshot_outcomes(const VolumeTable& table, const pb::VolumeRecord& volume) {
  return list_outcomes(table, volume, get_pending_snapshot_id(volume)).size();
}

Status check_not_partly_reverted(const pb::VolumeRecord& volume) {
  const std::string& name = volume.attributes().partly_reverted_snapshot();
  if (name.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "only some segments of volume {} may have reverted to snapshot {}: repeat the "
                    "revert, or delete that snapshot to accept the mixed content",
                    volume.name(), name);
}

}  // namespace bulkhead
