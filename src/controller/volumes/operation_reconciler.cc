#include "controller/volumes/operation_reconciler.h"

#include "common/injected_bug.h"
#include "common/units.h"
#include "controller/state/completion_counter.h"
#include "controller/volumes/promotion_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_policy.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/error.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

using Operation = pb::VolumeOperation;

constexpr Duration kOperationScanInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxScannedOperationCount = 500;

std::array<NodeId, 2> list_member_ids(const pb::VolumeRecord& record) {
  return {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())};
}

// One member that has stored a fence refuses the ended attachment for ever, and its peer cannot
// serve without it or a lease, which follows the config. Growth needs space on both.
int get_required_member_count(OperationReconciler::Kind kind) {
  if (kind == Operation::kFence) return is_bug_injected("fence_by_lease_expiry") ? 0 : 1;
  return is_bug_injected("unconfirmed_resize") ? 0 : 2;
}

}  // namespace

OperationReconciler::OperationReconciler(Runtime& runtime, ZoneState& zone, NodeService& nodes,
                                         ConfigManager& configs, HintManager& hints,
                                         const VolumePurger& purger)
    : runtime_(runtime),
      zone_(zone),
      nodes_(nodes),
      configs_(configs),
      hints_(hints),
      purger_(purger),
      scan_timer_(runtime) {
  scan_timer_.start(kOperationScanInterval, [this] { scan_operations(); });
}

void OperationReconciler::wait_for_operation(VolumeId id, Kind kind, Duration timeout,
                                             Completion completion) {
  std::list<Waiter>& waiters = waiters_[id];
  const auto waiter = waiters.emplace(waiters.end(), runtime_);
  waiter->kind = kind;
  waiter->completion = std::move(completion);
  waiter->timer.start(timeout, [this, id, kind, waiter] {
    complete_waiter(id, waiter, make_pending_error(*zone_.volumes.find(id), kind));
  });
  reconcile_volume(id);
}

void OperationReconciler::wait_for_fences(Duration timeout, Completion completion) {
  const auto outcome = std::make_shared<Status>();
  CompletionCounter counter(
      [outcome, completion = std::move(completion)]() mutable { completion(*outcome); });
  const auto is_unreported = [this](NodeId id) {
    return zone_.nodes.get_node(id).liveness == Liveness::kUnknown;
  };
  // A copy, because a wait may complete an operation.
  for (const VolumeId id : absl::btree_set<VolumeId>(zone_.volumes.get_operation_ids())) {
    const pb::VolumeRecord& record = *zone_.volumes.find(id);
    if (record.is_unconfirmed() || find_operation(record, Operation::kFence) == nullptr) continue;
    wait_for_operation(
        id, Operation::kFence, timeout,
        [=, member_ids = list_member_ids(record),
         count_down = counter.add_callback()](const Status& status) mutable {
          if (!status.ok() && std::ranges::any_of(member_ids, is_unreported))
            *outcome = absl::UnavailableError("the zone's servers are registering again: retry");
          count_down();
        });
  }
  counter.finish();
}

// Retries the operations that a member's absence or a change of leader has interrupted.
void OperationReconciler::scan_operations() {
  scan_timer_.start(kOperationScanInterval, [this] { scan_operations(); });
  const auto& ids = zone_.volumes.get_operation_ids();
  std::erase_if(resize_refusals_, [&](const auto& entry) { return !ids.contains(entry.first); });
  for (std::size_t count = std::min(ids.size(), kMaxScannedOperationCount);
       count > 0 && !ids.empty(); --count) {
    const auto next = ids.upper_bound(last_scanned_id_);
    last_scanned_id_ = next != ids.end() ? *next : *ids.begin();
    reconcile_volume(last_scanned_id_);
  }
}

void OperationReconciler::reconcile_volume(VolumeId id) {
  const pb::VolumeRecord& record = *zone_.volumes.find(id);
  const bool can_progress = std::ranges::any_of(record.operations(), [&](const Operation& entry) {
    return !is_blocked(record, entry.kind_case()) &&
           !(entry.has_resize() && is_growth_reserved(record));
  });
  // The segments copy their operations from the volume's record, so those must stay until then.
  const bool is_needed_by_segments =
      can_progress && get_owner_id(record) == id && !is_propagated(zone_.volumes, record);
  if (can_progress && !is_needed_by_segments && active_ids_.insert(id).second)
    request_confirmation(record);
  notify_waiters(id);
}

// Ends when each member has stored the config or has lost every lease that preceded it.
void OperationReconciler::request_confirmation(const pb::VolumeRecord& record) {
  const VolumeId id(record.volume_id());
  const auto confirmation = std::make_shared<Confirmation>(Confirmation{.record = record});
  CompletionCounter members([this, confirmation] { store_fence_hint(confirmation); });
  for (const NodeId node_id : list_former_member_ids(record)) {
    auto on_fenced = [confirmation,
                      count_down = members.add_callback()](bool is_acknowledged) mutable {
      confirmation->has_former_member_answered |= is_acknowledged;
      count_down();
    };
    nodes_.get_channel(node_id).confirm_version(id, record.version(),
                                                scope_.wrap(std::move(on_fenced)));
  }
  for (const NodeId node_id : list_member_ids(record)) {
    auto on_fenced = [this, id, node_id, confirmation,
                      count_down = members.add_callback()](bool is_acknowledged) mutable {
      const NodeState& member = zone_.nodes.get_node(node_id);
      // A node without the replica acknowledges a config that it has not stored.
      if (is_acknowledged && member.get_condition(id) != pb::ReplicaCondition::UNUSABLE) {
        confirmation->stored_ids.insert(node_id);
        const auto copy = member.kept_copies.find(id);
        confirmation->is_primary_trusted |=
            node_id == NodeId(confirmation->record.primary_node_id()) &&
            (copy == member.kept_copies.end() || copy->second.is_set_aside());
        if (member.undersized_ids.contains(id) && !is_bug_injected("unconfirmed_resize")) {
          confirmation->undersized_server_name = member.get_member().server_name();
          confirmation->undersized_node_ids.push_back(node_id);
          confirmation->is_awaiting_space |= member.is_awaiting_space;
        }
      }
      count_down();
    };
    if (is_bug_injected("skip_detach_fencing")) {
      on_fenced(true);
    } else {
      nodes_.get_channel(node_id).confirm_version(id, record.version(),
                                                  scope_.wrap(std::move(on_fenced)));
    }
  }
  members.finish();
}

// A rebuild gives the other segments the attachment of the first.
void OperationReconciler::store_fence_hint(const std::shared_ptr<Confirmation>& confirmation) {
  const pb::VolumeRecord& record = confirmation->record;
  const VolumeId id(record.volume_id());
  auto on_stored = [this, id, confirmation](bool has_hint) {
    confirmation->has_hint = has_hint;
    configs_.run_when_idle(id,
                           scope_.wrap([this, confirmation] { commit_outcomes(*confirmation); }));
  };
  if (find_operation(record, Operation::kFence) == nullptr || get_segment_index(record) != 0 ||
      confirmation->stored_ids.size() != 1 || !zone_.volumes.get_operation_ids().contains(id)) {
    return on_stored(false);
  }
  hints_.store_second_copy(id, *confirmation->stored_ids.begin(),
                           scope_.wrap(std::move(on_stored)));
}

// A single copy could go back with its disk, and a rebuild could not tell. It is enough only if the
// peer is lost, because a rebuild then ends the attachment; see ZoneRebuilder::may_lack_fence().
bool OperationReconciler::is_fence_durable(const Confirmation& confirmation) const {
  const pb::VolumeRecord& record = confirmation.record;
  return confirmation.stored_ids.size() != 1 || confirmation.has_hint ||
         get_segment_index(record) != 0 ||
         !zone_.nodes.is_in_service(get_peer_id(record, *confirmation.stored_ids.begin()));
}

// A mirror vouches for its primary's reads by the attachment number, which the removal of a
// migration's peer keeps. A failover ends the wait for a primary that is away.
bool OperationReconciler::are_reads_fenced(const Confirmation& confirmation) const {
  const NodeId primary_id(confirmation.record.primary_node_id());
  return confirmation.record.attachment_secret().empty() ||
         confirmation.stored_ids.contains(primary_id) || zone_.has_stopped(primary_id);
}

// The former pair cannot serve without both of its members.
bool OperationReconciler::is_promotion_confirmed(const Confirmation& confirmation) const {
  const std::vector<NodeId> former_ids = list_former_member_ids(confirmation.record);
  return confirmation.is_primary_trusted &&
         (confirmation.has_former_member_answered || former_ids.empty() ||
          std::ranges::any_of(former_ids, [this](NodeId id) { return zone_.has_stopped(id); }));
}

bool OperationReconciler::is_refusal_final(const Confirmation& confirmation,
                                           const Operation& resize) {
  ResizeRefusal& entry = resize_refusals_[VolumeId(confirmation.record.volume_id())];
  if (entry.operation_number != resize.number()) entry = {resize.number(), {}};
  return purger_.is_refusal_final(entry.refusal, confirmation.undersized_node_ids);
}

void OperationReconciler::commit_outcomes(const Confirmation& confirmation) {
  const VolumeId id(confirmation.record.volume_id());
  if (!zone_.volumes.get_operation_ids().contains(id)) {
    active_ids_.erase(id);
    return;
  }
  const pb::VolumeRecord& current = *zone_.volumes.find(id);
  pb::VolumeRecord record = current;
  Status resize_outcome;
  for (const Operation& operation : confirmation.record.operations()) {
    const Kind kind = operation.kind_case();
    const Operation* pending = find_operation(current, kind);
    if (pending == nullptr || pending->number() != operation.number()) continue;
    const bool is_confirmed =
        std::ssize(confirmation.stored_ids) >= get_required_member_count(kind);
    if (kind == Operation::kFence && is_confirmed && is_fence_durable(confirmation) &&
        are_reads_fenced(confirmation) &&
        (find_operation(current, Operation::kPromotion) == nullptr ||
         is_promotion_confirmed(confirmation))) {
      remove_operation(record, kind);
    }
    if (kind == Operation::kPromotion && is_promotion_confirmed(confirmation)) {
      remove_operation(record, kind);
    }
    // A later epoch may have a member that has not reserved the space.
    if (kind != Operation::kResize || current.epoch() != confirmation.record.epoch()) continue;
    if (confirmation.is_awaiting_space) continue;
    if (!confirmation.undersized_server_name.empty()) {
      if (!is_refusal_final(confirmation, operation)) continue;
      resize_outcome = make_error(
          StatusCode::kResourceExhausted,
          "server {} has no space to grow volume {} to {}, so it keeps {}: choose a smaller size "
          "or delete volumes",
          confirmation.undersized_server_name, current.name(),
          format_size(operation.resize().size_bytes()), format_size(current.size_bytes()));
      remove_operation(record, kind);
    } else if (is_confirmed && current.has_layout()) {
      start_operation(record, kind) = *pending;
      record.mutable_operations()->rbegin()->mutable_resize()->set_reserved_epoch(current.epoch());
    } else if (is_confirmed) {
      record.set_size_bytes(get_reserved_size(current));
      remove_operation(record, kind);
    }
  }
  if (record.operations_size() == current.operations_size() &&
      is_growth_reserved(record) == is_growth_reserved(current)) {
    active_ids_.erase(id);
    return;
  }
  const bool has_grown = record.size_bytes() > current.size_bytes();
  configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest,
                         scope_.wrap([this, id, resize_outcome, has_grown] {
                           active_ids_.erase(id);
                           // A caller that has timed out then need not wait for another flush.
                           if (has_grown)
                             hints_.store_record(id, "resize", Time::min(), [](const Status&) {});
                           notify_waiters(id, resize_outcome);
                         }));
}

void OperationReconciler::notify_waiters(VolumeId id, const Status& resize_outcome) {
  // A completion may add or complete other waiters, so each pass starts from the map.
  for (auto entry = waiters_.find(id); entry != waiters_.end(); entry = waiters_.find(id)) {
    const pb::VolumeRecord& record = *zone_.volumes.find(id);
    const auto waiter = std::ranges::find_if(entry->second, [&](const Waiter& candidate) {
      return find_operation(record, candidate.kind) == nullptr ||
             is_blocked(record, candidate.kind);
    });
    if (waiter == entry->second.end()) return;
    if (find_operation(record, waiter->kind) != nullptr) {
      complete_waiter(id, waiter, make_pending_error(record, waiter->kind));
    } else {
      complete_waiter(id, waiter, waiter->kind == Operation::kResize ? resize_outcome : Status());
    }
  }
}

void OperationReconciler::complete_waiter(VolumeId id, std::list<Waiter>::iterator waiter,
                                          const Status& status) {
  Completion completion = std::move(waiter->completion);
  std::list<Waiter>& waiters = waiters_.at(id);
  waiters.erase(waiter);
  if (waiters.empty()) waiters_.erase(id);
  completion(status);
}

// A blocked call fails at once, so that it does not occupy one of the API's slots for the zone.
bool OperationReconciler::is_blocked(const pb::VolumeRecord& record, Kind kind) const {
  // A later release may have written a kind that this one does not know.
  if (kind == Kind::KIND_NOT_SET || record.is_unconfirmed()) return true;
  // SnapshotReconciler completes these.
  if (kind == Operation::kSnapshot || kind == Operation::kRevert) return true;
  if (!check_former_members(zone_, record, list_former_member_ids(record)).ok()) return true;
  if (kind == Operation::kPromotion) {
    return zone_.nodes.get_node(NodeId(record.primary_node_id())).liveness == Liveness::kDown;
  }
  const auto serving_count = std::ranges::count_if(list_member_ids(record), [&](NodeId node_id) {
    return may_serve(VolumeId(record.volume_id()), zone_.nodes.get_node(node_id));
  });
  return serving_count < get_required_member_count(kind);
}

Status OperationReconciler::make_pending_error(const pb::VolumeRecord& record, Kind kind) const {
  const auto [primary_id, mirror_id] = list_member_ids(record);
  const std::string& primary = zone_.nodes.get_node(primary_id).get_member().server_name();
  const std::string& mirror = zone_.nodes.get_node(mirror_id).get_member().server_name();
  std::string message;
  if (const Status status = check_former_members(zone_, record, list_former_member_ids(record));
      !status.ok()) {
    message = fmt::format("the promotion is recorded, but {}", get_message(status));
  } else if (find_operation(record, Operation::kPromotion) != nullptr &&
             zone_.nodes.get_node(primary_id).get_condition(VolumeId(record.volume_id())) ==
                 pb::ReplicaCondition::UNUSABLE) {
    message = fmt::format(
        "a promotion of volume {} is recorded, but {} has not applied it, as happens if its copy "
        "has changed or lacks space: if that lasts, run the promotion that `bulkhead volume "
        "explain` prints",
        record.name(), primary);
  } else if (kind == Operation::kFence && is_blocked(record, kind)) {
    message = fmt::format(
        "the detach of volume {} is recorded, but its host is not fenced until {} or {} has stored "
        "it: start one of them",
        record.name(), primary, mirror);
  } else if (kind == Operation::kFence && !record.attachment_secret().empty()) {
    message = fmt::format(
        "the change of the migration of volume {} is recorded, and completes when its primary {} "
        "and a second server have stored it: wait for them or for a failover to {}, start a "
        "server, or force the removal of a lost one",
        record.name(), primary, mirror);
  } else if (kind == Operation::kFence) {
    message = fmt::format(
        "the detach of volume {} is recorded, and completes when {} and {} have stored it, or one "
        "of them and another server: wait, start a server, or force the removal of a lost one",
        record.name(), primary, mirror);
  } else if (kind == Operation::kResize) {
    message = fmt::format(
        "the resize of volume {} is recorded, and completes when {} and {} have reserved the "
        "space: "
        "wait, or cancel it with a resize to {} bytes",
        record.name(), primary, mirror, get_volume_size(record));
  } else {
    message = fmt::format("the promotion of volume {} is recorded, and {} has not confirmed it yet",
                          record.name(), primary);
  }
  return add_reason(absl::UnavailableError(message), pb::Error::OPERATION_PENDING);
}

}  // namespace bulkhead
