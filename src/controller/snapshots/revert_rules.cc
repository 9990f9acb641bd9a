#include "controller/snapshots/revert_rules.h"

#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

// Members apply each number once. The next version is above every earlier one, as in
// start_snapshot().
void start_revert_attempt(pb::VolumeRecord& volume, const pb::VolumeOperation::Revert& revert) {
  pb::VolumeOperation attempt;
  attempt.set_number(volume.version() + 1);
  *attempt.mutable_revert() = revert;
  attempt.mutable_revert()->clear_is_refused();
  start_operation(volume, pb::VolumeOperation::kRevert) = std::move(attempt);
  mark_catalog_changed(volume);
}

pb::VolumeOperation::Revert& get_pending_revert(pb::VolumeRecord& volume) {
  return *std::ranges::find_if(*volume.mutable_operations(), &pb::VolumeOperation::has_revert)
              ->mutable_revert();
}

}  // namespace

Status start_revert(pb::VolumeRecord& volume, const pb::ControllerRequest& request) {
  const pb::SnapshotPlan::Entry* entry = find_snapshot(volume, request.change_snapshot().name());
  if (entry == nullptr)
    return make_missing_snapshot_error(volume, request.change_snapshot().name());
  if (!volume.attachment_secret().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} is attached to host {}: detach it first", volume.name(),
                      volume.attached_host());
  }
  if (!volume.operations().empty()) {
    return make_error(StatusCode::kUnavailable, "volume {} has a pending operation: retry",
                      volume.name());
  }
  pb::VolumeOperation::Revert revert;
  revert.set_snapshot_id(entry->snapshot_id());
  revert.set_cut_id(entry->cut_id());
  start_revert_attempt(volume, revert);
  pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
  catalog.set_pending_revert_fingerprint(compute_request_fingerprint(request));
  catalog.set_last_revert_refusal(pb::SNAPSHOT_NOT_HELD);
  catalog.clear_reverted_fingerprint();
  catalog.set_last_revert_snapshot_name(entry->label().name());
  if (!volume.has_layout()) return {};
  catalog.set_was_whole_before_revert(check_not_partly_reverted(volume).ok());
  volume.mutable_attributes()->set_partly_reverted_snapshot(entry->label().name());
  return {};
}

Status prepare_segmented_revert(const ZoneState& zone, pb::VolumeRecord& volume,
                                const pb::ChangeSnapshot& change) {
  if (!volume.has_layout() || change.action() != pb::ChangeSnapshot::REVERT) return {};
  if (count_snapshot_copies(zone, volume, *find_snapshot(volume, change.name())) < 2) {
    return make_error(StatusCode::kAborted,
                      "snapshot {} is degraded: repeat the request once it has two copies",
                      change.name());
  }
  get_pending_revert(volume).set_is_check(volume.has_layout());
  return {};
}

std::optional<pb::SnapshotRefusal> find_revert_refusal(const pb::VolumeRecord& pair,
                                                       const SnapshotTable& table) {
  const pb::VolumeOperation* revert = find_operation(pair, pb::VolumeOperation::kRevert);
  const auto reports = get_member_reports(table, pair);
  if (revert == nullptr || std::ranges::any_of(reports, [&](const pb::SnapshotReport* report) {
        return report->member_epoch() != pair.epoch() ||
               report->progress().last_revert_number() < revert->number();
      })) {
    return std::nullopt;
  }
  // A rebuild of etcd may have restored an earlier attempt than the members have seen.
  if (std::ranges::any_of(reports, [&](const pb::SnapshotReport* report) {
        return report->progress().last_revert_number() > revert->number();
      })) {
    return pb::SNAPSHOT_NOT_HELD;
  }
  return reports.front()->progress().revert_refusal();
}

bool apply_revert_outcome(pb::VolumeRecord& volume, RevertOutcome outcome, RefusalPolicy policy) {
  pb::VolumeOperation::Revert& revert = get_pending_revert(volume);
  if (revert.is_refused()) return false;
  if (outcome.refusal == pb::SNAPSHOT_CHECK_PASSED) {
    revert.clear_is_check();
    start_revert_attempt(volume, revert);
    return true;
  }
  pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
  catalog.set_last_revert_refusal(outcome.refusal);
  const bool is_reverted = outcome.refusal == pb::SNAPSHOT_NOT_REFUSED;
  if (!is_reverted && (policy == RefusalPolicy::kRetry || outcome.may_have_changed_data)) {
    revert.set_is_refused(true);
    catalog.clear_was_whole_before_revert();
    return true;
  }
  catalog.set_reverted_fingerprint(catalog.pending_revert_fingerprint());
  if (volume.has_attributes() && (is_reverted || catalog.was_whole_before_revert()))
    volume.mutable_attributes()->clear_partly_reverted_snapshot();
  catalog.clear_was_whole_before_revert();
  remove_operation(volume, pb::VolumeOperation::kRevert);
  return true;
}

bool is_revert_refused(const pb::VolumeRecord& volume) {
  const pb::VolumeOperation* operation = find_operation(volume, pb::VolumeOperation::kRevert);
  return operation != nullptr && operation->revert().is_refused();
}

bool retry_revert(const ZoneState& zone, pb::VolumeRecord& volume) {
  pb::VolumeOperation::Revert& revert = get_pending_revert(volume);
  const pb::SnapshotPlan::Entry* entry = find_snapshot(volume, revert.snapshot_id());
  if (entry == nullptr || count_snapshot_copies(zone, volume, *entry) < 2) return false;
  revert.set_cut_id(entry->cut_id());
  revert.set_is_check(volume.has_layout());
  start_revert_attempt(volume, revert);
  return true;
}

std::string get_revert_snapshot_name(const pb::VolumeRecord& volume) {
  const pb::VolumeOperation* operation = find_operation(volume, pb::VolumeOperation::kRevert);
  if (operation == nullptr) return "";
  const std::uint64_t id = operation->revert().snapshot_id();
  const pb::SnapshotPlan::Entry* entry = find_snapshot(volume, id);
  return entry != nullptr ? entry->label().name() : format_recovered_name(id);
}

Status check_no_revert(const pb::VolumeRecord& volume) {
  if (find_operation(volume, pb::VolumeOperation::kRevert) == nullptr) return {};
  if (!is_revert_refused(volume)) {
    return make_error(StatusCode::kUnavailable,
                      "volume {} is being reverted, which needs both of its replicas: retry",
                      volume.name());
  }
  return make_error(
      StatusCode::kUnavailable,
      "the revert of volume {} is recorded, and completes when {}. Deleting snapshot "
      "{} cancels it{}",
      volume.name(),
      volume.snapshots().last_revert_refusal() == pb::SNAPSHOT_NO_SPACE
          ? "its servers have the space: delete other snapshots or volumes"
          : "both members hold the snapshot: wait, and start the servers that are down",
      get_revert_snapshot_name(volume),
      volume.has_layout() ? ", and may leave only some segments reverted" : "");
}

}  // namespace bulkhead
