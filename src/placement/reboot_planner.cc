#include "placement/reboot_planner.h"

namespace bulkhead::placement {

void RebootPlanner::plan_moves(Time now) {
  for (const Node& node : zone_.get_nodes()) {
    if (node.mode != pb::SetServerMode::MAINTENANCE ||
        !settings_.rebooting_servers.contains(node.get_server_name())) {
      started_at_.erase(node.index);
      continue;
    }
    started_at_.try_emplace(node.index, now);
    for (const ReportedReplica& replica : node.replicas) {
      if (zone_.is_recently_written(replica, now) &&
          moves_.move_replica(node, replica, {Priority::kMove, MoveReason::kReboot}, now)) {
        departures_[replica.pair_id] = {replica.peer, node.index};
      }
    }
  }
  cancel_moves(now);
  std::erase_if(departures_,
                [&](const auto& entry) { return !return_replica(entry.first, entry.second, now); });
}

void RebootPlanner::cancel_moves(Time now) {
  for (const PairId pair_id : moves_.list_moves(MoveReason::kReboot)) {
    if (!started_at_.contains(moves_.get_moves().at(pair_id).replaced)) {
      moves_.cancel_move(pair_id, now);
    }
  }
  for (const PairId pair_id : moves_.list_moves(MoveReason::kReturn)) {
    if (const Task& task = moves_.get_task(pair_id); task.blocked_until && !task.is_degraded()) {
      moves_.cancel_move(pair_id, now);
    }
  }
}

bool RebootPlanner::return_replica(PairId pair_id, const Route& route, Time now) {
  const Node& home = zone_.get_node(route.replaced);
  if (home.is_replaced()) return false;
  if (!home.is_in_service() || home.is_impaired) return true;
  const ReportedReplica* stayed = zone_.get_node(route.source).find_replica(pair_id);
  if (stayed == nullptr || !zone_.is_recently_written(*stayed, now)) return false;
  if (stayed->peer == home.index) return moves_.get_moves().contains(pair_id);
  const Node& substitute = zone_.get_node(stayed->peer);
  const ReportedReplica* replica = substitute.find_replica(pair_id);
  // Without its former copy, the server is a target like any other.
  if (replica != nullptr && home.find_copy(pair_id) != nullptr) {
    moves_.move_replica(
        substitute, *replica,
        {.priority = Priority::kMove, .reason = MoveReason::kReturn, .target = home.index}, now);
  }
  return true;
}

std::size_t RebootPlanner::count_written_replicas(const Node& node, Time now) const {
  return std::ranges::count_if(node.replicas, [&](const ReportedReplica& replica) {
    return zone_.is_recently_written(replica, now);
  });
}

// The writes just before the request show only in the next inventory.
bool RebootPlanner::is_prepared(const Node& node, Time now) const {
  const auto started_at = started_at_.find(node.index);
  return started_at != started_at_.end() &&
         now - started_at->second > kInventoryTimeout + kReportTimeout &&
         (!node.is_reporting || count_written_replicas(node, now) == 0);
}

}  // namespace bulkhead::placement
