#include "placement/evacuator.h"

#include <algorithm>

#include "common/saturating.h"
#include "placement/domain_spreader.h"

namespace bulkhead::placement {
namespace {

// A node that is being cleared accepts no other replica, so few are cleared at a time.
constexpr std::size_t kNodesPerClearing = 8;
// In one run, of the volumes that need room, and of the nodes for each.
constexpr std::size_t kMaxInspectedCount = 32;
constexpr std::size_t kSpareNodeCount = 3;
// At a time, off one disk.
constexpr std::size_t kMaxOvercommitMoveCount = 16;

// The least copying per byte of space, and then the fewest moves.
auto rank_by_copy_cost(const ReportedReplica* replica) {
  return std::tuple(8 * (replica->stored_bytes + replica->pinned_bytes) /
                        std::max(replica->get_occupied_bytes(), 1UL),
                    ~replica->size_bytes, replica->pair_id);
}

// The first of `replicas` that `is_movable` accepts, if they free `size_bytes`.
std::vector<const ReportedReplica*> take_replicas(
    const std::vector<const ReportedReplica*>& replicas, std::uint64_t size_bytes,
    absl::FunctionRef<bool(const ReportedReplica&)> is_movable) {
  std::vector<const ReportedReplica*> taken;
  std::uint64_t freed_bytes = 0;
  for (const ReportedReplica* replica : replicas) {
    if (!is_movable(*replica)) continue;
    taken.push_back(replica);
    freed_bytes += replica->get_occupied_bytes();
    if (freed_bytes >= size_bytes) return taken;
  }
  return {};
}

}  // namespace

void Evacuator::evacuate_nodes(Time now) {
  for (const MoveReason reason : {MoveReason::kSlowServer, MoveReason::kDrain}) {
    for (const PairId pair_id : moves_.list_moves(reason)) {
      const Node& node = zone_.get_node(moves_.get_moves().at(pair_id).replaced);
      // A lossy node falls silent now and then, which does not show that it has recovered.
      if (node.is_reporting && !node.is_slow && node.mode != pb::SetServerMode::DRAINING) {
        moves_.cancel_move(pair_id, now);
      }
    }
  }
  for (const Node& node : zone_.get_nodes()) {
    if (!node.is_slow && node.mode == pb::SetServerMode::IN_SERVICE) continue;
    for (const ReportedReplica& replica : node.replicas) {
      moves_.swap_roles(node, replica, now);
      if (!is_operational(zone_.get_node(replica.peer).reported_health)) continue;
      if (node.is_slow) {
        // Only a primary is sure to count the volume's writes.
        const ReportedReplica* other = zone_.get_node(replica.peer).find_replica(replica.pair_id);
        const bool is_written =
            replica.writes_per_second > 0 || (other != nullptr && other->writes_per_second > 0);
        moves_.move_replica(
            node, replica,
            {is_written ? Priority::kWriter : Priority::kMove, MoveReason::kSlowServer}, now);
      } else if (node.mode == pb::SetServerMode::DRAINING) {
        moves_.move_replica(node, replica, {Priority::kMove, MoveReason::kDrain}, now);
      }
    }
  }
}

// Its pairs stay in sync, but complete no snapshot, revert or resize without its reports.
void Evacuator::evacuate_nodes_without_controller(Time now) {
  for (const PairId pair_id : moves_.list_moves(MoveReason::kNoController)) {
    if (!zone_.get_node(moves_.get_moves().at(pair_id).replaced).is_down_at_controller)
      moves_.cancel_move(pair_id, now);
  }
  const Duration hold_down =
      zone_.are_many_servers_cut_off() ? policy_.long_hold_down : policy_.controller_loss_hold_down;
  for (const Node& node : zone_.get_nodes()) {
    if (!node.is_down_at_controller || now - node.controller_reached_at < hold_down) continue;
    for (const ReportedReplica& replica : node.replicas) {
      // The source needs a lease for its seal.
      if (zone_.get_node(replica.peer).get_health() <= NodeHealth::kSlow)
        moves_.move_replica(node, replica, {Priority::kMove, MoveReason::kNoController}, now);
    }
  }
}

// A server that restarts in another rack can join its peer's.
void Evacuator::separate_racks(Time now) {
  for (const PairId pair_id : moves_.list_moves(MoveReason::kSharedRack)) {
    const Move& move = moves_.get_moves().at(pair_id);
    if (!zone_.get_node(move.source).shares_rack(zone_.get_node(move.replaced))) {
      moves_.cancel_move(pair_id, now);
    }
  }
  for (const Node& node : zone_.get_nodes()) {
    for (const ReportedReplica* replica : zone_.list_replicas_in_shared_rack(node)) {
      // The mirror moves, so that the client keeps its primary, unless the primary is leaving.
      const Node& peer = zone_.get_node(replica->peer);
      if (node.is_in_service() == peer.is_in_service() ? !replica->is_primary
                                                       : peer.is_in_service()) {
        moves_.move_replica(node, *replica, {Priority::kExposed, MoveReason::kSharedRack}, now);
      }
    }
  }
}

// A move without a target would only displace the pair's standby.
std::size_t Evacuator::separate_spread_groups(const Node& node, Time now) {
  std::size_t examined_count = 0;
  for (const ReportedReplica& replica : node.replicas) {
    if (replica.rules.spread_group == 0) continue;
    const Affinity affinity(zone_, queue_, policy_, replica.pair_id, replica.rules);
    examined_count += affinity.get_cost();
    const auto get_load = [&](const Node& target) {
      ++examined_count;
      return affinity.shares_server(target) ? std::nullopt : std::optional(0.0);
    };
    const bool is_violation = violates_spread_group(zone_, node, replica);
    const Task* task = queue_.find_task(replica.pair_id);
    if (task != nullptr && task->move && task->move->reason == MoveReason::kSpreadGroup) {
      if (task->move->replaced == node.index && (!is_violation || task->blocked_until)) {
        moves_.cancel_move(replica.pair_id, now);
      }
    } else if (is_violation &&
               selector_.select_node(replica.size_bytes, {&zone_.get_node(replica.peer)}, affinity,
                                     get_load)) {
      moves_.move_replica(node, replica, {Priority::kExposed, MoveReason::kSpreadGroup}, now);
    }
  }
  return examined_count;
}

bool Evacuator::is_relay_overdue(const ReportedReplica* replica, Time now) const {
  return replica != nullptr && replica->relayed_since &&
         now - *replica->relayed_since >= policy_.long_hold_down;
}

// Also while recovery is paused, or their candidates would keep their space.
void Evacuator::cancel_needless_moves(Time now) {
  const auto get_node = [&](PairId pair_id) -> const Node& {
    return zone_.get_node(moves_.get_moves().at(pair_id).replaced);
  };
  for (const PairId pair_id : moves_.list_moves(MoveReason::kRelayed)) {
    if (!is_relay_overdue(get_node(pair_id).find_replica(pair_id), now))
      moves_.cancel_move(pair_id, now);
  }
  for (const PairId pair_id : moves_.list_moves(MoveReason::kSnapshotSpace)) {
    if (!get_node(pair_id).is_snapshot_space_low) moves_.cancel_move(pair_id, now);
  }
  for (const PairId pair_id : moves_.list_moves(MoveReason::kOvercommit)) {
    const Node& node = get_node(pair_id);
    unloading_times_[get_first_pool_node(node.index)] = now;
    if (node.space.get_overcommitted_bytes() + node.space.get_room_shortage(kSafeRoomPercent) == 0)
      moves_.cancel_move(pair_id, now);
  }
}

void Evacuator::move_relayed_pairs(Time now) {
  for (const Node& node : zone_.get_nodes()) {
    if (node.failed_link_count == 0) continue;
    for (const ReportedReplica& replica : node.replicas) {
      const Node& peer = zone_.get_node(replica.peer);
      // The member with more failed links leaves, or else the mirror.
      if (is_relay_overdue(&replica, now) && !peer.is_impaired &&
          std::pair(node.failed_link_count, !replica.is_primary) >
              std::pair(peer.failed_link_count, false)) {
        moves_.move_replica(node, replica, {Priority::kMove, MoveReason::kRelayed}, now);
      }
    }
  }
}

void Evacuator::free_snapshot_space(Time now) {
  absl::flat_hash_set<NodeIndex> busy_nodes;
  for (const PairId pair_id : moves_.list_moves(MoveReason::kSnapshotSpace)) {
    const Task& task = moves_.get_task(pair_id);
    const NodeIndex index = task.move->replaced;
    if (task.blocked_until) {
      moves_.cancel_move(pair_id, now);
    } else {
      busy_nodes.insert(index);
    }
  }
  const std::vector<NodeIndex> spare_nodes = zone_.list_spare_nodes(2);
  for (const Node& node : zone_.get_nodes()) {
    if (!node.is_snapshot_space_low || busy_nodes.contains(node.index)) continue;
    std::vector<const ReportedReplica*> replicas;
    for (const ReportedReplica& replica : node.replicas) {
      const auto is_target = [&](NodeIndex index) {
        const Node& target = zone_.get_node(index);
        return index != node.index && !target.shares_rack(zone_.get_node(replica.peer)) &&
               target.is_snapshot_space_target(node, replica, zone_.get_node(replica.peer));
      };
      if (std::ranges::any_of(spare_nodes, is_target)) replicas.push_back(&replica);
    }
    std::ranges::sort(replicas, {}, rank_by_copy_cost);
    // One that has just found no target is refused here, so the next is tried.
    for (const ReportedReplica* replica : replicas) {
      if (moves_.move_replica(node, *replica, {Priority::kMove, MoveReason::kSnapshotSpace}, now))
        break;
    }
  }
}

Evacuator::Excess Evacuator::compute_excess(const Node& node) const {
  Excess excess{node.space.get_overcommitted_bytes()};
  if (node.space.is_thin_provisioned() && node.space.get_room_shortage(kLowRoomPercent) > 0)
    excess.stored_bytes = node.space.get_room_shortage(kSafeRoomPercent);
  if (!excess.is_empty()) subtract_leaving_copies(node, excess);
  return excess;
}

// Former members that only wait for the members leave by themselves.
void Evacuator::subtract_leaving_copies(const Node& node, Excess& excess) const {
  for (const NodeIndex index : zone_.list_pool_nodes(node)) {
    for (const KeptCopy& copy : zone_.get_node(index).kept_copies) {
      if (copy.content == pb::KeptCopyReport::RELEASABLE || copy.awaits_only_audits)
        excess.subtract(copy.size_bytes, copy.stored_bytes);
    }
  }
}

std::vector<const ReportedReplica*> Evacuator::list_leaving_replicas(
    const Node& node, const Excess& excess, const std::vector<NodeIndex>& spare_nodes) const {
  // A former member that has returned still holds its copy, and needs only a delta.
  std::vector<std::pair<bool, const ReportedReplica*>> options;
  for (const ReportedReplica& replica : node.replicas) {
    const auto is_target = [&](NodeIndex index) {
      const Node& target = zone_.get_node(index);
      return target.is_in_service() && index != node.index &&
             !target.shares_rack(zone_.get_node(replica.peer)) &&
             is_unloading_target(node, zone_.get_node(replica.peer), target) &&
             target.get_room_for(replica.pair_id) >= replica.get_occupied_bytes() &&
             target.space.can_store(replica.size_bytes, replica.stored_bytes + replica.pinned_bytes,
                                    /*can_wait=*/true);
    };
    if (excess.provisioned_bytes == 0 && replica.stored_bytes + replica.pinned_bytes == 0) continue;
    const bool has_copy = std::ranges::any_of(zone_.find_delta_targets(replica.pair_id), is_target);
    if (has_copy || std::ranges::any_of(spare_nodes, is_target))
      options.emplace_back(!has_copy, &replica);
  }
  std::ranges::sort(options, {}, [&](const auto& option) {
    const ReportedReplica* replica = option.second;
    return std::tuple(option.first, excess.stored_bytes > 0 ? ~replica->stored_bytes : 0,
                      rank_by_copy_cost(replica));
  });
  std::vector<const ReportedReplica*> replicas;
  replicas.reserve(options.size());
  for (const auto& [lacks_copy, replica] : options) replicas.push_back(replica);
  return replicas;
}

void Evacuator::end_overcommitments(Time now) {
  for (const PairId pair_id : moves_.list_moves(MoveReason::kOvercommit)) {
    if (moves_.get_task(pair_id).blocked_until) moves_.cancel_move(pair_id, now);
  }
  // Until its next inventory, a disk counts a replica that has left as a member.
  absl::erase_if(unloading_times_,
                 [&](const auto& entry) { return now - entry.second > kInventoryTimeout; });
  const std::vector<NodeIndex> spare_nodes = zone_.list_spare_nodes(2, Distance::kSeparate);
  std::optional<ThinTargets> thin_targets;
  for (const Node& node : zone_.get_nodes()) {
    Excess excess = compute_excess(node);
    if (excess.is_empty() || unloading_times_.contains(get_first_pool_node(node.index))) continue;
    std::size_t move_count = 0;
    for (const ReportedReplica* replica : list_leaving_replicas(node, excess, spare_nodes)) {
      if (excess.is_empty() || move_count == kMaxOvercommitMoveCount) break;
      if (!moves_.move_replica(node, *replica, {Priority::kMove, MoveReason::kOvercommit}, now))
        continue;
      excess.subtract(replica->get_occupied_bytes(), replica->stored_bytes + replica->pinned_bytes);
      ++move_count;
      unloading_times_[get_first_pool_node(node.index)] = now;
    }
    if (move_count > 0 || node.space.is_thin_provisioned() ||
        node.space.get_room_shortage(kLowRoomPercent) == 0) {
      continue;
    }
    if (!thin_targets) thin_targets = list_thin_targets();
    unload_beyond_limits(node, *thin_targets, now);
  }
}

Evacuator::ThinTargets Evacuator::list_thin_targets() const {
  ThinTargets targets;
  for (const Node& node : zone_.get_nodes()) {
    const std::uint64_t room_bytes =
        subtract_saturating(node.space.get_unreserved_thin_room_bytes(),
                            node.space.get_disk_capacity() / 100 * kSafeRoomPercent);
    if (room_bytes > 0 && node.is_in_service() && node.is_healthy() &&
        node.index == get_first_pool_node(node.index)) {
      targets.emplace_back(room_bytes, node.index);
    }
  }
  std::ranges::sort(targets, std::greater());
  targets.resize(std::min(targets.size(), kMaxInspectedCount));
  return targets;
}

// A target keeps kSafeRoomPercent, and only a disk below kLowRoomPercent is unloaded in this way,
// so these moves do not undo each other.
void Evacuator::unload_beyond_limits(const Node& node, ThinTargets& targets, Time now) {
  Excess excess{.stored_bytes = node.space.get_room_shortage(kSafeRoomPercent)};
  subtract_leaving_copies(node, excess);
  std::vector<const ReportedReplica*> replicas;
  for (const ReportedReplica& replica : node.replicas) {
    if (replica.stored_bytes > 0) replicas.push_back(&replica);
  }
  std::ranges::stable_sort(replicas, std::greater(), &ReportedReplica::stored_bytes);
  std::size_t move_count = 0;
  for (const ReportedReplica* replica : replicas) {
    if (excess.is_empty() || move_count == kMaxOvercommitMoveCount) break;
    const std::uint64_t byte_count =
        get_thin_bytes(replica->size_bytes, replica->stored_bytes) + replica->pinned_bytes;
    const auto target = std::ranges::find_if(targets, [&](const auto& entry) {
      const Node& other = zone_.get_node(entry.second);
      return entry.first >= byte_count && other.server != node.server &&
             !other.shares_rack(zone_.get_node(replica->peer)) &&
             other.find_kept_copy(replica->pair_id) == nullptr;
    });
    if (target == targets.end()) continue;
    Move move{Priority::kMove, MoveReason::kOvercommit};
    move.target = target->second;
    if (!moves_.move_replica(node, *replica, move, now)) continue;
    target->first -= byte_count;
    excess.subtract(0, replica->stored_bytes + replica->pinned_bytes);
    ++move_count;
    unloading_times_[get_first_pool_node(node.index)] = now;
  }
}

void Evacuator::make_room(Time now) {
  std::map<NodeIndex, std::uint64_t> leaving_bytes;
  for (const PairId pair_id : moves_.list_moves(MoveReason::kMakeRoom)) {
    const Task& task = moves_.get_task(pair_id);
    const bool is_stuck = task.blocked_until && task.wait_reason != WaitReason::kRetryDelay;
    if (is_stuck || zone_.get_node(task.move->replaced).cleared_for_volume_id == 0) {
      moves_.cancel_move(pair_id, now);
    } else {
      leaving_bytes[get_first_pool_node(task.move->replaced)] += task.size_bytes;
    }
  }

  std::uint64_t cleared_bytes = 0;
  for (auto entry = clearings_.begin(); entry != clearings_.end();) {
    auto& [pair_id, clearing] = *entry;
    Task* task = queue_.find_task(pair_id);
    if (continue_clearing(pair_id, clearing, leaving_bytes[get_first_pool_node(clearing.node)],
                          now)) {
      cleared_bytes += subtract_saturating(task->get_occupied_bytes(),
                                           zone_.get_node(clearing.node).space.get_free_bytes());
      ++entry;
      continue;
    }
    if (task != nullptr) task->cleared_target.reset();
    zone_.set_cleared_volume(zone_.get_node(clearing.node), PairId());
    entry = clearings_.erase(entry);
  }

  // Clearing adds tasks to the queue.
  std::vector<Task*> tasks;
  for (const auto& [key, task] : queue_.get_tasks_without_space()) {
    if (task->priority == Priority::kBackground || tasks.size() == kMaxInspectedCount) break;
    const bool is_optional = !task->is_degraded() && task->move->reason <= MoveReason::kMakeRoom;
    if (!is_optional && !task->cleared_target) tasks.push_back(task);
  }
  std::size_t examined_count = 0;
  for (Task* task : tasks) {
    if (clearings_.size() > zone_.get_free_index().size() / kNodesPerClearing ||
        examined_count >= kMaxItemsPerTurn)
      break;
    examined_count += start_clearing(*task, cleared_bytes, now);
  }
}

void Evacuator::survey_sizes(const Node& node) {
  // Half of the free space stays spread out, for all the other volumes of a failed server.
  const std::uint64_t size_limit = zone_.get_free_bytes() / 2 / kSpareNodeCount;
  std::uint64_t& size_bytes = largest_sizes_[node.index] = 0;
  for (const ReportedReplica& replica : node.replicas) {
    if (replica.size_bytes <= size_limit) size_bytes = std::max(size_bytes, replica.size_bytes);
  }
}

void Evacuator::gather_spare(Time now) {
  std::map<NodeIndex, std::uint64_t> leaving_bytes;
  for (const PairId pair_id : moves_.list_moves(MoveReason::kGatherSpare)) {
    const Task& task = moves_.get_task(pair_id);
    leaving_bytes[get_first_pool_node(task.move->replaced)] += task.size_bytes;
  }
  const std::vector<NodeIndex> spare_nodes =
      zone_.list_spare_nodes(kSpareNodeCount, Distance::kSeparate);
  std::uint64_t size_bytes = 0;
  for (NodeIndex index = 0; index < zone_.get_nodes().size(); ++index) {
    Node& node = zone_.get_node(index);
    node.kept_free_bytes = 0;
    if (node.is_reporting) size_bytes = std::max(size_bytes, largest_sizes_[index]);
  }
  if (spare_nodes.empty()) return;
  const std::size_t pool_size = zone_.list_pool_nodes(zone_.get_node(spare_nodes.front())).size();
  if (size_bytes <= zone_.get_free_bytes() / zone_.get_free_index().size() * pool_size) return;
  for (const NodeIndex spare_index : spare_nodes) {
    for (const NodeIndex index : zone_.list_pool_nodes(zone_.get_node(spare_index)))
      zone_.get_node(index).kept_free_bytes = size_bytes;
  }
  for (const NodeIndex index : spare_nodes) {
    const Node& node = zone_.get_node(index);
    const std::uint64_t missing_bytes = subtract_saturating(
        size_bytes, node.space.get_free_bytes() + leaving_bytes[get_first_pool_node(index)]);
    free_space(node, missing_bytes, Priority::kBackground, MoveReason::kGatherSpare, now);
  }
}

std::size_t Evacuator::start_clearing(Task& task, std::uint64_t& cleared_bytes, Time now) {
  // Moves only gather free space. If the zone as a whole lacks it, they would waste the budget.
  const double reserve = task.priority <= Priority::kWriter ? 0 : policy_.writer_reserve;
  if (!zone_.has_room(cleared_bytes + task.get_occupied_bytes(), reserve)) return 0;
  const Node& source = zone_.get_node(task.route.source);
  const Affinity affinity(zone_, queue_, policy_, task.pair_id, task.rules);
  std::vector<Node*> nodes;
  for (const auto& [free_bytes, index] : zone_.get_free_index()) {
    Node& node = zone_.get_node(index);
    if (node.shares_rack(source) || index == task.route.replaced || node.is_flapping ||
        node.get_health() > (task.is_degraded() ? NodeHealth::kSlow : NodeHealth::kHealthy)) {
      continue;
    }
    if (task.priority > Priority::kWriter && affinity.shares_server(node)) continue;
    if (free_bytes >= task.get_occupied_bytes()) return 0;
    nodes.push_back(&node);
    if (nodes.size() == kMaxInspectedCount) break;
  }
  std::ranges::stable_sort(nodes, std::greater(), [&](const Node* node) {
    return std::pair(node->is_healthy(), node->get_distance(source));
  });
  std::size_t examined_count = 0;
  for (Node* node : nodes) {
    examined_count += node->replicas.size();
    const std::uint64_t missing_bytes = task.get_occupied_bytes() - node->space.get_free_bytes();
    if (select_replicas(*node, missing_bytes, MoveReason::kMakeRoom).empty()) continue;
    cleared_bytes += missing_bytes;
    task.cleared_target = node->index;
    zone_.set_cleared_volume(*node, task.pair_id);
    Clearing& clearing = clearings_[task.pair_id] = {node->index, now};
    continue_clearing(task.pair_id, clearing, 0, now);
    break;
  }
  return examined_count;
}

bool Evacuator::continue_clearing(PairId pair_id, Clearing& clearing, std::uint64_t leaving_bytes,
                                  Time now) {
  const Task* task = queue_.find_task(pair_id);
  const Node& node = zone_.get_node(clearing.node);
  if (task == nullptr || task->assignment || task->cleared_target != clearing.node ||
      !node.is_in_service() || node.is_impaired) {
    return false;
  }
  const std::uint64_t missing_bytes =
      subtract_saturating(task->get_occupied_bytes(), node.space.get_free_bytes());
  if (leaving_bytes > 0 || (missing_bytes == 0 && !task->blocked_until)) {
    clearing.progressed_at = now;
  }
  free_space(node, subtract_saturating(missing_bytes, leaving_bytes),
             std::max(task->priority, Priority::kWriter), MoveReason::kMakeRoom, now);
  // Time for a cancelled move's cooldown, its next attempt and the inventory that shows it.
  return now - clearing.progressed_at < 3 * kInventoryTimeout;
}

void Evacuator::free_space(const Node& node, std::uint64_t size_bytes, Priority priority,
                           MoveReason reason, Time now) {
  for (const ReportedReplica* replica : select_replicas(node, size_bytes, reason)) {
    for (const NodeIndex index : zone_.list_pool_nodes(node)) {
      const Node& holder = zone_.get_node(index);
      if (holder.find_replica(replica->pair_id) == replica)
        moves_.move_replica(holder, *replica, {priority, reason}, now);
    }
  }
}

std::vector<const ReportedReplica*> Evacuator::select_replicas(const Node& node,
                                                               std::uint64_t size_bytes,
                                                               MoveReason reason) const {
  if (size_bytes == 0) return {};
  const std::vector<NodeIndex> pool = zone_.list_pool_nodes(node);
  const std::size_t other_count = subtract_saturating(
      zone_.get_free_index().size(), node.cleared_for_volume_id == 0 ? pool.size() : 0);
  const std::uint64_t other_free_bytes = subtract_saturating(
      zone_.get_free_bytes(), node.cleared_for_volume_id == 0 ? node.space.get_free_bytes() : 0);
  if (other_count == 0 || other_free_bytes < size_bytes) return {};
  std::vector<const ReportedReplica*> replicas;
  for (const NodeIndex index : pool) {
    for (const ReportedReplica& replica : zone_.get_node(index).replicas) {
      const Task* task = queue_.find_task(replica.pair_id);
      if ((task == nullptr || task->is_standby()) &&
          moves_.can_move(zone_.get_node(index), replica)) {
        replicas.push_back(&replica);
      }
    }
  }
  std::ranges::sort(replicas, {}, rank_by_copy_cost);
  std::vector<std::pair<std::uint64_t, const Node*>> targets;  // With their free bytes.
  for (const auto& [free_bytes, index] : zone_.get_free_index()) {
    const Node& target = zone_.get_node(index);
    if (index == get_first_pool_node(index) && index != pool.front() &&
        (reason == MoveReason::kMakeRoom || target.kept_free_bytes == 0)) {
      const std::uint64_t margin =
          reason == MoveReason::kMakeRoom ? 0 : zone_.get_gathering_margin(target);
      targets.emplace_back(subtract_saturating(free_bytes, margin), &target);
    }
    if (targets.size() == kMaxInspectedCount) break;
  }
  const auto find_target = [&](const ReportedReplica& replica) {
    return std::ranges::find_if(targets, [&](const auto& entry) {
      const Node& peer = zone_.get_node(replica.peer);
      return entry.first >= replica.get_occupied_bytes() && !entry.second->shares_rack(peer) &&
             (reason == MoveReason::kMakeRoom ||
              entry.second->get_distance(peer) >= node.get_distance(peer));
    });
  };
  // Replicas that fit on a typical node are preferred, because they leave the emptiest ones free.
  // All the free space may be in the rack of a replica's peer.
  auto taken = take_replicas(replicas, size_bytes, [&](const ReportedReplica& replica) {
    return replica.get_occupied_bytes() <= other_free_bytes / other_count * pool.size() &&
           find_target(replica) != targets.end();
  });
  if (!taken.empty()) return taken;
  return take_replicas(replicas, size_bytes, [&](const ReportedReplica& replica) {
    const auto target = find_target(replica);
    if (target == targets.end()) return false;
    target->first -= replica.get_occupied_bytes();
    return true;
  });
}

}  // namespace bulkhead::placement
