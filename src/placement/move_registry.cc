#include "placement/move_registry.h"

namespace bulkhead::placement {
namespace {

constexpr Duration kCooldown = std::chrono::seconds(5);

}  // namespace

const Node* MoveRegistry::find_paired_peer(const Node& node, const Replica& replica) const {
  const Node& peer = zone_.get_node(replica.peer);
  const Replica* peer_replica = peer.find_replica(replica.volume_id);
  const Task* task = queue_.find_task(replica.volume_id);
  const bool is_paired = node.is_reporting && peer.is_reporting && peer_replica != nullptr &&
                         peer_replica->peer == node.index &&
                         (task == nullptr || !task->is_degraded());
  return is_paired ? &peer : nullptr;
}

bool MoveRegistry::move_replica(const Node& node, const Replica& replica, Priority priority,
                                Time now) {
  if (moved_at_.contains(replica.volume_id) || find_paired_peer(node, replica) == nullptr) {
    return false;
  }
  // A move that has ended since refresh_moves() starts its cooldown there.
  const Task* task = queue_.find_task(replica.volume_id);
  if (moves_.contains(replica.volume_id) && (task == nullptr || !task->move)) return false;
  const Move move{.priority = priority, .source = replica.peer, .replaced = node.index};
  if (!tracker_.add_move(replica, move, now)) return false;
  moves_[replica.volume_id] = move;
  return true;
}

bool MoveRegistry::hand_over(const Node& node, const Replica& replica, Time now) {
  if (!replica.is_primary || handed_over_at_.contains(replica.volume_id)) return false;
  const Node* peer = find_paired_peer(node, replica);
  if (peer == nullptr || !peer->is_in_service() || peer->is_impaired || peer->is_slow) return false;
  outbox_[node.index].handover_volume_ids.insert(replica.volume_id);
  handed_over_at_[replica.volume_id] = now;
  return true;
}

void MoveRegistry::cancel_move(VolumeId volume_id, Time now) {
  Task* task = queue_.find_task(volume_id);
  if (task == nullptr || !task->move || task->is_cutting_over()) return;
  if (!task->is_degraded()) {
    for (const NodeIndex holder : zone_.find_candidate_holders(volume_id)) {
      outbox_[holder].evicted_volume_ids.insert(volume_id);
    }
  }
  tracker_.cancel_move(*task, now);
  moves_.erase(volume_id);
  moved_at_[volume_id] = now;
}

void MoveRegistry::refresh_moves(Time now) {
  const auto is_expired = [&](const auto& entry) { return now - entry.second >= kCooldown; };
  absl::erase_if(moved_at_, is_expired);
  absl::erase_if(handed_over_at_, is_expired);
  absl::erase_if(moves_, [&](const auto& entry) {
    const auto& [volume_id, move] = entry;
    Task* task = queue_.find_task(volume_id);
    if (task != nullptr && task->move) {
      if (zone_.get_node(move.source).is_reporting) return false;
      // The candidate stays: the other member may resume it.
      tracker_.cancel_move(*task, now);
    }
    moved_at_[volume_id] = now;
    return true;
  });
}

std::vector<VolumeId> MoveRegistry::list_moves(Priority priority) const {
  std::vector<VolumeId> volume_ids;
  for (const auto& [volume_id, move] : moves_) {
    if (move.priority == priority) volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

}  // namespace bulkhead::placement
