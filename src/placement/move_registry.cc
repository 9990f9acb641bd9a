#include "placement/move_registry.h"

namespace bulkhead::placement {

const Node* MoveRegistry::find_paired_peer(const Node& node, const ReportedReplica& replica) const {
  const Node& peer = zone_.get_node(replica.peer);
  const ReportedReplica* peer_replica = peer.find_replica(replica.pair_id);
  const Task* task = queue_.find_task(replica.pair_id);
  const bool is_paired = node.is_reporting && peer.is_reporting && peer_replica != nullptr &&
                         peer_replica->peer == node.index &&
                         (task == nullptr || !task->is_degraded());
  return is_paired ? &peer : nullptr;
}

bool MoveRegistry::is_under_way(PairId pair_id) const {
  const Task* task = queue_.find_task(pair_id);
  return task != nullptr && task->move && task->move->reason != MoveReason::kStandby;
}

bool MoveRegistry::can_move(const Node& node, const ReportedReplica& replica) const {
  // A move that has ended since refresh_moves() starts its cooldown there.
  return !moved_at_.contains(replica.pair_id) && find_paired_peer(node, replica) != nullptr &&
         (!moves_.contains(replica.pair_id) || is_under_way(replica.pair_id));
}

bool MoveRegistry::move_replica(const Node& node, const ReportedReplica& replica, Move move,
                                Time now) {
  if (!can_move(node, replica)) return false;
  move.source = replica.peer;
  move.replaced = node.index;
  if (!tracker_.add_move(replica, move, now)) return false;
  moves_[replica.pair_id] = move;
  return true;
}

bool MoveRegistry::swap_roles(const Node& node, const ReportedReplica& replica, Time now) {
  if (!replica.is_primary || handed_over_at_.contains(replica.pair_id)) return false;
  const Node* peer = find_paired_peer(node, replica);
  if (peer == nullptr || !peer->is_in_service() || peer->get_health() != NodeHealth::kHealthy)
    return false;
  outbox_[node.index].role_swap_volume_ids.insert(replica.pair_id);
  handed_over_at_[replica.pair_id] = now;
  return true;
}

void MoveRegistry::cancel_move(PairId pair_id, Time now) {
  Task* task = queue_.find_task(pair_id);
  if (!is_under_way(pair_id) || task->is_cutting_over()) return;
  if (!task->is_degraded()) {
    for (const NodeIndex holder : zone_.find_candidate_holders(pair_id)) {
      const Candidate& candidate = *zone_.get_node(holder).find_candidate(pair_id);
      if (candidate.is_standby || candidate.is_reserved_standby) continue;
      outbox_[holder].evicted_volume_ids.insert(pair_id);
    }
  }
  tracker_.cancel_move(*task, now);
  moves_.erase(pair_id);
  moved_at_[pair_id] = now;
}

void MoveRegistry::cancel_background_moves(bool keeps_ready_moves, Time now) {
  std::vector<PairId> pair_ids;
  for (const auto& [pair_id, move] : moves_) {
    if (move.priority == Priority::kBackground && is_under_way(pair_id) &&
        (!keeps_ready_moves || get_task(pair_id).blocked_until)) {
      pair_ids.push_back(pair_id);
    }
  }
  for (const PairId pair_id : pair_ids) cancel_move(pair_id, now);
}

void MoveRegistry::refresh_moves(Time now) {
  const auto is_expired = [&](const auto& entry) {
    return now - entry.second >= kInventoryTimeout;
  };
  absl::erase_if(moved_at_, is_expired);
  absl::erase_if(handed_over_at_, is_expired);
  absl::erase_if(moves_, [&](const auto& entry) {
    const auto& [pair_id, move] = entry;
    Task* task = queue_.find_task(pair_id);
    if (is_under_way(pair_id)) {
      if (const Node& source = zone_.get_node(move.source); source.is_reporting) {
        const ReportedReplica* replica = source.find_replica(pair_id);
        if (replica != nullptr && !task->is_degraded()) task->follow_replica(*replica);
        return false;
      }
      // The candidate stays: the other member may resume it.
      tracker_.cancel_move(*task, now);
    }
    moved_at_[pair_id] = now;
    return true;
  });
}

std::vector<PairId> MoveRegistry::list_moves(MoveReason reason) const {
  std::vector<PairId> pair_ids;
  for (const auto& [pair_id, move] : moves_) {
    if (move.reason == reason && is_under_way(pair_id)) pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

}  // namespace bulkhead::placement
