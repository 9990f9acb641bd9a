#include "controller/snapshots/snapshot_reconciler.h"

#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr Duration kSnapshotPollInterval = std::chrono::milliseconds(10);
// Leaves time for the error to reach the caller before its own timeout.
constexpr Duration kSnapshotReplyMargin = std::chrono::milliseconds(100);

bool is_revert_request(const pb::ControllerRequest& request) {
  return request.change_snapshot().action() == pb::ChangeSnapshot::REVERT;
}

}  // namespace

SnapshotReconciler::SnapshotReconciler(Runtime& runtime, ZoneState& zone, NodeService& nodes,
                                       ConfigManager& configs, VolumePurger& purger,
                                       std::function<std::string()> draw_secret)
    : runtime_(runtime),
      zone_(zone),
      configs_(configs),
      reverts_(runtime, zone, configs, purger),
      decider_(runtime, zone, configs, reverts_, std::move(draw_secret)),
      clones_(runtime, zone, configs, purger) {
  zone.snapshots.load_pairs(zone.volumes);
  // A node's plan accompanies the volume's config.
  zone.snapshots.set_observer(scope_.wrap([this, &nodes](NodeId node_id, VolumeId id) {
    nodes.get_channel(node_id).push_config(id);
    schedule_reconciliation(id);
  }));
  configs.add_observer(scope_.wrap([this, &nodes](const pb::VolumeRecord& record) {
    const VolumeId id(record.volume_id());
    zone_.snapshots.update_pair(id);
    zone_.snapshot_usages.update_pair(id);
    for (const auto& [node_id, report] : zone_.snapshots.get_reports(id)) {
      nodes.get_channel(node_id).push_config(id);
      schedule_reconciliation(id);
    }
  }));
}

void SnapshotReconciler::schedule_reconciliation(VolumeId id) {
  if (!scheduled_ids_.insert(id).second) return;
  runtime_.schedule(Duration::zero(), scope_.wrap([this, id] {
    configs_.run_when_idle(id, scope_.wrap([this, id] { reconcile_volume(id); }));
  }));
}

void SnapshotReconciler::reconcile_volume(VolumeId id) {
  scheduled_ids_.erase(id);
  const pb::VolumeRecord* current = zone_.volumes.find(id);
  if (current == nullptr || current->is_deleted() || current->is_unconfirmed()) return;
  // The scan finishes a clone with segments, because each check reads all of them.
  if (!current->has_layout()) clones_.check_volume(id);
  if (configs_.is_changing(id)) return schedule_reconciliation(id);
  if (!current->has_layout()) return decider_.decide_volume(id);
  decider_.schedule_volume(get_owner_id(*current));
  pb::VolumeRecord segment = *current;
  if (apply_pair_reports(segment, zone_.snapshots))
    configs_.commit_record(std::move(segment), RecordWriter::Priority::kRequest, {});
}

void SnapshotReconciler::permit_refusal(const pb::ControllerRequest& request, VolumeId id) {
  const pb::VolumeRecord& record = *zone_.volumes.find(id);
  if (is_revert_request(request) && !check_no_revert(record).ok() && !is_revert_refused(record))
    reverts_.set_policy(id, RefusalPolicy::kFail);
}

void SnapshotReconciler::wait_for_outcome(const AdminCallPointer& call, VolumeId id,
                                          const Completion& completion) {
  const pb::ControllerRequest& request = call->get_request();
  if (request.has_create_volume() && !request.create_volume().has_source_volume())
    return completion({});
  const pb::VolumeRecord* record = zone_.volumes.find(id);
  const bool is_failed_clone = request.has_create_volume() && record != nullptr &&
                               record->clone_state() == pb::VolumeRecord::CLONE_FAILED;
  if (record == nullptr || (record->is_deleted() && !is_failed_clone))
    return completion(absl::AbortedError("the volume was deleted"));
  if (const std::optional<Status> outcome = find_outcome(request, *record))
    return completion(*outcome);
  // A blocked call fails at once, so that it does not occupy one of the API's slots for the zone.
  const auto is_blocked = [this](const pb::VolumeRecord* pair) {
    return pair->is_unconfirmed() ||
           zone_.nodes.get_node(NodeId(pair->primary_node_id())).liveness == Liveness::kDown ||
           zone_.nodes.get_node(NodeId(pair->mirror_node_id())).liveness == Liveness::kDown;
  };
  if (is_revert_request(request) && is_revert_refused(*record) && !reverts_.is_awaiting_purges(id))
    return completion(add_reason(check_no_revert(*record), pb::Error::OPERATION_PENDING));
  if (call->get_remaining_time() < kSnapshotReplyMargin ||
      std::ranges::any_of(list_pairs(zone_.volumes, *record), is_blocked)) {
    // The reply promises the revert, so no commit that lets it fail may be in flight or follow.
    if (is_revert_request(request)) {
      reverts_.set_policy(id, RefusalPolicy::kRetry);
      if (configs_.is_changing(id)) {
        return configs_.run_when_idle(id, scope_.wrap([this, call, id, completion] {
          wait_for_outcome(call, id, completion);
        }));
      }
    }
    return completion(add_reason(make_error(StatusCode::kUnavailable,
                                            "the change of volume {} is recorded, and completes "
                                            "when both of its replicas have confirmed it",
                                            record->name()),
                                 pb::Error::OPERATION_PENDING));
  }
  runtime_.schedule(kSnapshotPollInterval, scope_.wrap([this, call, id, completion] {
    wait_for_outcome(call, id, completion);
  }));
}

std::optional<Status> SnapshotReconciler::find_outcome(const pb::ControllerRequest& request,
                                                       const pb::VolumeRecord& record) const {
  if (request.has_create_volume()) return clones_.find_outcome(record);
  const pb::ChangeSnapshot& change = request.change_snapshot();
  const pb::SnapshotCatalog& catalog = record.snapshots();
  if (change.action() == pb::ChangeSnapshot::DELETE) return Status();
  pb::SnapshotRefusal refusal = pb::SNAPSHOT_NOT_REFUSED;
  if (change.action() == pb::ChangeSnapshot::CREATE) {
    // A block that is bad on every holder must not keep the caller waiting for ever.
    if (const pb::SnapshotPlan::Entry* entry = find_snapshot(record, change.name())) {
      if (count_snapshot_copies(zone_, record, *entry, /*includes_damaged=*/true) < 2)
        return std::nullopt;
      return Status();
    }
    if (catalog.pending_label().name() == change.name()) return std::nullopt;
    refusal = catalog.last_snapshot_refusal();
  } else if (!check_no_revert(record).ok()) {
    return std::nullopt;
  } else if (catalog.reverted_fingerprint() == compute_request_fingerprint(request)) {
    refusal = catalog.last_revert_refusal();
    if (refusal == pb::SNAPSHOT_NOT_REFUSED) return Status();
    // An earlier revert has left the mixture.
    if (const Status status = check_not_partly_reverted(record); !status.ok()) {
      return make_error(status.code(), "a server lacks {}, so {}",
                        refusal == pb::SNAPSHOT_NO_SPACE ? "the space" : "the snapshot",
                        get_message(status));
    }
  }
  switch (refusal) {
    case pb::SNAPSHOT_NO_SPACE:
      return make_error(
          StatusCode::kFailedPrecondition,
          "a server of volume {} has too little unreserved space: delete snapshots or volumes",
          record.name());
    case pb::SNAPSHOT_NO_SLOT:
      return make_error(StatusCode::kFailedPrecondition,
                        "a server of volume {} keeps its limit of 255 snapshots of it, which "
                        "includes failed ones and those that it has yet to delete: repeat the "
                        "request with a new idempotency key, or delete a snapshot",
                        record.name());
    case pb::SNAPSHOT_BAD_BLOCKS:
      return make_error(StatusCode::kAborted,
                        "volume {} has bad blocks that are being repaired, or in which its "
                        "replicas differ (see `bulkhead volume explain`): repeat the request with "
                        "a new idempotency key",
                        record.name());
    case pb::SNAPSHOT_GROUP_SPLIT:
      return absl::FailedPreconditionError(
          "a volume of the group was attached to another host, or began a live migration, before "
          "the snapshot was taken: attach all of them to one host");
    case pb::SNAPSHOT_GROUP_NOT_CUT:
      return absl::FailedPreconditionError(
          "the group's volumes are being written, and no client has cut them together: upgrade the "
          "host's agent, and use the volumes through one process");
    case pb::SNAPSHOT_NOT_HELD:
      return make_error(StatusCode::kAborted,
                        "snapshot {} is degraded: repeat the request with a new idempotency key "
                        "once it has two copies",
                        change.name());
    default:
      return absl::AbortedError(
          "a later change has replaced the request's outcome: repeat it with a new idempotency "
          "key");
  }
}

}  // namespace bulkhead
