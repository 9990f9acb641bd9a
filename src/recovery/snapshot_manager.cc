#include "recovery/snapshot_manager.h"

#include <spdlog/spdlog.h>

#include "common/injected_bug.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxFetchCount = 4;
constexpr std::size_t kMaxSnapshotLabelSize = 160;  // As snapshot.proto states.
constexpr Duration kStagedOriginLifetime = std::chrono::minutes(1);
constexpr Duration kStagingRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kMinFetchRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxFetchRetryDelay = std::chrono::seconds(10);
// Each attempt at a repair reads the whole snapshot, and a block may be bad on every holder.
constexpr Duration kMaxSnapshotRepairDelay = std::chrono::hours(1);
// Writes change what a snapshot needs, so it may fit later without more space.
constexpr Duration kMaxFetchSpaceWait = std::chrono::minutes(30);
constexpr Duration kFetchSpacePollInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxFetchRetryDoublings = 20;

// A member keeps no deleted snapshot for an absent peer, because its own writes need the space.
bool may_hold_reverted_block(ReplicaTable& replicas, const Replica& replica) {
  return (!replica.is_member() || replica.has_inherited_marks()) &&
         std::ranges::any_of(replicas.list_former_replicas(replica.get_id()),
                             &Replica::may_hold_reverted_block);
}

}  // namespace

SnapshotManager::SnapshotManager(Runtime& runtime, Store& store, ReplicaTable& replicas,
                                 SnapshotSpace& space, PeerLinks& links, IoScheduler& scheduler,
                                 absl::AnyInvocable<bool()> has_lease)
    : context_{runtime, store, replicas.get_snapshots(), space,
               CopyQueue(scheduler, IoClass::kBackgroundCopy, IoKind::kRead)},
      replicas_(replicas),
      links_(links),
      has_lease_(std::move(has_lease)) {}

void SnapshotManager::apply_update(const pb::ConfigUpdate& update) {
  for (const pb::SnapshotPlan& plan : update.snapshot_plans()) apply_plan(plan);
  for (const pb::OriginRequest& request : update.origin_requests()) stage_origin(request);
}

void SnapshotManager::apply_plan(const pb::SnapshotPlan& plan) {
  const PairId id(plan.volume_id());
  Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr) return;
  std::map<SnapshotId, bool>& planned_snapshots = replica->get_planned_snapshots();
  const auto delete_snapshot = [&](SnapshotId snapshot_id) {
    planned_snapshots.erase(snapshot_id);
    const auto fetch = fetches_.find(id);
    if (fetch != fetches_.end() && fetch->second.get_snapshot_id() == snapshot_id)
      fetches_.erase(fetch);
    context_.index.delete_snapshot({id, snapshot_id});
  };
  std::set<SnapshotId> deferred_ids;
  for (const std::uint64_t snapshot_id : plan.deleted_snapshot_ids()) {
    if (may_hold_reverted_block(replicas_, *replica)) {
      planned_snapshots.erase(SnapshotId(snapshot_id));  // No client may read it any more.
      deferred_ids.emplace(snapshot_id);
    } else {
      delete_snapshot(SnapshotId(snapshot_id));
    }
  }

  Goal& goal = goals_.try_emplace(id, context_.runtime).first->second;
  goal.deferred_deletion_ids.merge(deferred_ids);
  const std::vector<pb::HeldSnapshot> previous = std::exchange(goal.snapshots, {});
  for (const pb::SnapshotPlan::Entry& entry : plan.snapshots()) {
    if (entry.label().ByteSizeLong() > kMaxSnapshotLabelSize) {
      spdlog::error("volume {}: ignoring snapshot {}, whose label has {} bytes; the limit is {}",
                    format_volume_id(id), entry.snapshot_id(), entry.label().ByteSizeLong(),
                    kMaxSnapshotLabelSize);
      continue;
    }
    pb::HeldSnapshot& planned = goal.snapshots.emplace_back();
    planned.set_snapshot_id(entry.snapshot_id());
    planned.set_cut_id(entry.cut_id());
    *planned.mutable_label() = entry.label();
    const SnapshotId snapshot_id(entry.snapshot_id());
    const pb::HeldSnapshot* held = context_.index.find_snapshot({id, snapshot_id});
    if (held == nullptr) continue;
    planned_snapshots[snapshot_id] = true;
    if (entry.label().is_provisional() && held->has_label() && !held->label().is_provisional()) {
      goal.snapshots.pop_back();  // This node's report corrects the plan.
    } else if (held->cut_id() != entry.cut_id()) {
      delete_snapshot(snapshot_id);
    } else if (held->label().SerializeAsString() != entry.label().SerializeAsString()) {
      pb::HeldSnapshot labeled = *held;
      *labeled.mutable_label() = entry.label();
      context_.index.update_snapshot(id, labeled);
    }
  }
  std::ranges::sort(goal.snapshots, std::greater(), &pb::HeldSnapshot::snapshot_id);
  // The backoff was for other snapshots.
  if (!std::ranges::equal(previous, goal.snapshots, {}, &pb::HeldSnapshot::cut_id,
                          &pb::HeldSnapshot::cut_id)) {
    goal.failure_count = 0;
    goal.retry_timer.stop();
  }
  update_replica(id);
}

// The cut lies in a replica of its own, which no service but this one and the reporter knows.
void SnapshotManager::stage_origin(const pb::OriginRequest& request) {
  const PairId id(request.cut_id());
  staging_timers_.erase(id);
  if (id == 0 || replicas_.find_replica(id) != nullptr || request.size_bytes() > kMaxVolumeSize)
    return;
  if (request.is_withdrawn()) {
    if (context_.store.find_replica(id) != nullptr) drop_origin(id);
    return;
  }
  if (context_.store.find_replica(id) == nullptr) {
    pb::ReplicaRecord record;
    record.mutable_config()->set_volume_id(id);
    record.set_is_candidate(true);
    record.set_is_staged_origin(true);
    SpaceManager& space = replicas_.get_space();
    const std::uint64_t size = request.size_bytes();
    const auto create_replica = [&] {
      return context_.store.create_replica(id, size, record.SerializeAsString(),
                                           space.get_first_head_limit(size));
    };
    if (!space
             .allocate(space.get_member_demand(size), SpaceManager::Eviction::kStandbys,
                       create_replica)
             .ok()) {
      // The controller's next request would come after the pool has taken the space back.
      if (space.is_awaiting_space()) {
        staging_timers_.try_emplace(id, context_.runtime)
            .first->second.start(kStagingRetryInterval, [this, request] { stage_origin(request); });
      }
      return;
    }
    // A snapshot with the sequence number 0 lets the replica be unreserved without being evictable.
    pb::HeldSnapshot snapshot;
    snapshot.set_snapshot_id(1);
    snapshot.set_cut_id(request.cut_id());
    snapshot.set_is_partial(!is_bug_injected("clone_partial_origin"));
    if (request.is_unreserved() &&
        context_.index.add_snapshot(id, snapshot, Sequence(), request.size_bytes()).ok()) {
      context_.store.set_replica_reserved(id, false).IgnoreError();
    }
  }
  Goal& goal = goals_.try_emplace(id, context_.runtime).first->second;
  goal.origin = request;
  goal.snapshots.resize(1);
  goal.snapshots[0].set_snapshot_id(1);
  goal.snapshots[0].set_cut_id(request.cut_id());
  restart_origin_expiry(id);
  update_replica(id);
}

// Without a lease, the node may not have heard of a committed clone that needs the origin.
void SnapshotManager::restart_origin_expiry(PairId id) {
  Goal& goal = goals_.try_emplace(id, context_.runtime).first->second;
  goal.expiry_timer.start(kStagedOriginLifetime, [this, id] {
    has_lease_() ? drop_origin(id) : restart_origin_expiry(id);
  });
}

void SnapshotManager::drop_origin(PairId id) {
  fetches_.erase(id);
  context_.index.forget_pair(id);
  context_.store.delete_replica(id);
  replicas_.notify_change(id);
}

void SnapshotManager::update_replica(PairId id) {
  // An earlier process has staged this origin.
  if (replicas_.find_replica(id) == nullptr && context_.store.find_replica(id) != nullptr &&
      !goals_.contains(id))
    restart_origin_expiry(id);
  const auto found = goals_.find(id);
  if (found == goals_.end()) return;
  Goal& goal = found->second;
  std::vector<NodeId> holder_ids;
  for (const pb::Member& holder : list_holders(id, goal)) holder_ids.emplace_back(holder.node_id());
  Replica* replica = replicas_.find_replica(id);
  if (!goal.deferred_deletion_ids.empty() && replica != nullptr &&
      !may_hold_reverted_block(replicas_, *replica)) {
    for (const SnapshotId snapshot_id : std::exchange(goal.deferred_deletion_ids, {})) {
      replica->get_planned_snapshots().erase(snapshot_id);
      context_.index.delete_snapshot({id, snapshot_id});
    }
  }
  if (holder_ids.empty() || (replica != nullptr && replica->get_instance() != goal.instance))
    fetches_.erase(id);
  if (context_.store.find_replica(id) == nullptr) {
    context_.space.set_fetch_blocked(id, false);
    goals_.erase(found);
    return start_fetches();
  }
  if (std::exchange(goal.holder_ids, holder_ids) != holder_ids) {
    goal.failure_count = 0;
    goal.retry_timer.stop();
  }
  if (!goal.retry_timer.is_pending()) queue_goal(id, goal);
}

void SnapshotManager::retry_fetches(PairId id) {
  if (const auto goal = goals_.find(id); goal != goals_.end()) goal->second.holder_ids.clear();
  update_replica(id);
}

void SnapshotManager::handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const auto fetch = fetches_.find(PairId(message.volume_id()));
  if (fetch != fetches_.end()) fetch->second.handle_reply(sender, message, std::move(payload));
}

void SnapshotManager::handle_link_change(const PeerLink& link) {
  for (auto& [id, fetch] : fetches_) fetch.handle_link_change(link);
}

std::vector<pb::Member> SnapshotManager::list_holders(PairId id, const Goal& goal) const {
  if (goal.origin && context_.store.find_replica(id) != nullptr)
    return {goal.origin->holders().begin(), goal.origin->holders().end()};
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replicas_.get_trust().is_trusted(*replica) || replica->is_undersized())
    return {};
  std::vector<pb::Member> holders{replica->get_peer()};
  // The images on a member's node have no snapshots of their own.
  std::ranges::copy_if(replica->get_former_members(), std::back_inserter(holders),
                       [&](const pb::Member& holder) {
                         return !names_member(replica->get_config(), NodeId(holder.node_id()));
                       });
  return holders;
}

std::vector<const pb::HeldSnapshot*> SnapshotManager::list_missing(PairId id,
                                                                   const Goal& goal) const {
  std::vector<const pb::HeldSnapshot*> missing;
  for (const pb::HeldSnapshot& planned : goal.snapshots) {
    const auto* held = context_.index.find_snapshot({id, SnapshotId(planned.snapshot_id())});
    if (held == nullptr || held->is_partial() || held->is_damaged()) missing.push_back(&planned);
  }
  return missing;
}

void SnapshotManager::queue_goal(PairId id, Goal& goal) {
  context_.space.set_fetch_blocked(id, false);
  if (!fetches_.contains(id) && !std::exchange(goal.is_queued, true)) queued_ids_.push_back(id);
  start_fetches();
}

void SnapshotManager::start_fetches() {
  for (; !queued_ids_.empty() && fetches_.size() < kMaxFetchCount; queued_ids_.pop_front()) {
    const PairId id = queued_ids_.front();
    const auto found = goals_.find(id);
    if (found == goals_.end() || !std::exchange(found->second.is_queued, false)) continue;
    Goal& goal = found->second;
    const std::vector<const pb::HeldSnapshot*> missing = list_missing(id, goal);
    const std::vector<pb::Member> holders = list_holders(id, goal);
    if (holders.empty()) continue;
    if (missing.empty()) {
      replicas_.get_space().get_pins().expect_snapshots(id, 0);
      continue;
    }
    const pb::Member& holder = holders[goal.attempt_number % holders.size()];
    std::optional<Epoch> former_member_epoch;
    if (const Replica* replica = replicas_.find_replica(id)) {
      goal.instance = replica->get_instance();
      if (!replica->has_peer(NodeId(holder.node_id()))) former_member_epoch = replica->get_epoch();
    }
    goal.fetch_space_bytes = replicas_.get_space().compute_unreserved_bytes();
    fetches_.try_emplace(id, context_, id,
                         *missing[goal.attempt_number / holders.size() % missing.size()],
                         links_.acquire_link(holder), former_member_epoch,
                         std::bind_front(&SnapshotManager::finish_fetch, this, id));
  }
}

void SnapshotManager::wait_for_space(PairId id, Time deadline) {
  Goal& goal = goals_.at(id);
  goal.retry_timer.start(kFetchSpacePollInterval, [this, id, deadline, &goal] {
    if (replicas_.get_space().compute_unreserved_bytes() <= goal.fetch_space_bytes &&
        context_.runtime.get_time() < deadline && !list_missing(id, goal).empty()) {
      return wait_for_space(id, deadline);
    }
    queue_goal(id, goal);
  });
}

void SnapshotManager::finish_fetch(PairId id, SnapshotFetch::Outcome outcome) {
  fetches_.erase(id);
  Goal& goal = goals_.at(id);
  if (outcome == SnapshotFetch::Outcome::kComplete) {
    goal.failure_count = 0;
    return queue_goal(id, goal);
  }
  ++goal.attempt_number;
  if (outcome == SnapshotFetch::Outcome::kNoSpace && !goal.origin) {
    spdlog::warn("volume {}: no space to fetch a snapshot; it stays degraded",
                 format_volume_id(id));
    context_.index.delete_partial_snapshots(id);
    context_.space.set_fetch_blocked(id, true);
    wait_for_space(id, context_.runtime.get_time() + kMaxFetchSpaceWait);
    return start_fetches();
  }
  const bool are_all_whole = std::ranges::all_of(goal.snapshots, [&](const auto& planned) {
    return context_.index.holds_cut({id, SnapshotId(planned.snapshot_id())}, planned.cut_id());
  });
  // A round asks each holder for each snapshot.
  const std::size_t round =
      goal.failure_count++ /
      std::max<std::size_t>(goal.holder_ids.size() * list_missing(id, goal).size(), 1);
  const Duration delay =
      std::min<Duration>(kMinFetchRetryDelay * (1U << std::min(round, kMaxFetchRetryDoublings)),
                         are_all_whole ? kMaxSnapshotRepairDelay : kMaxFetchRetryDelay);
  goal.retry_timer.start(delay, [this, id, &goal] { queue_goal(id, goal); });
  start_fetches();
}

}  // namespace bulkhead
