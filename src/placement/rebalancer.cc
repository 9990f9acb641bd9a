#include "placement/rebalancer.h"

#include <algorithm>
#include <set>

namespace bulkhead::placement {
namespace {

// In one run, and likewise for role swaps.
constexpr std::size_t kMovesPerNode = 8;
// A role swap changes this difference by 4, so at a lower threshold it would only reverse it.
constexpr std::int64_t kPrimaryExcessGap = 6;

}  // namespace

void Rebalancer::balance_space(Time now) {
  std::set<NodeIndex> busy_nodes;
  std::size_t move_count = 0;
  for (const PairId pair_id : moves_.list_moves(MoveReason::kRebalance)) {
    const Task& task = moves_.get_task(pair_id);
    if (task.blocked_until) {
      moves_.cancel_move(pair_id, now);
    } else {
      busy_nodes.insert(task.move->replaced);
      ++move_count;
    }
  }

  std::vector<const Node*> nodes;
  for (const Node& node : zone_.get_nodes()) {
    if (node.is_in_service() && node.is_healthy() && node.kept_free_bytes == 0)
      nodes.push_back(&node);
  }
  std::ranges::stable_sort(nodes, std::greater(),
                           [](const Node* node) { return node->space.get_utilization(); });
  if (nodes.size() < 3) return;
  const double lowest_utilization = nodes.back()->space.get_utilization();
  const auto target_count =
      static_cast<std::size_t>(std::ranges::count_if(nodes, [&](const Node* node) {
        return node->space.get_utilization() <
               nodes[0]->space.get_utilization() - policy_.rebalance_gap;
      }));

  for (const Node* node : nodes) {
    const double gap = node->space.get_utilization() - lowest_utilization;
    if (gap <= policy_.rebalance_gap || move_count >= 4 * kMovesPerNode * target_count) break;
    if (busy_nodes.contains(node->index)) continue;
    // Moving a third of the gap cannot make the target the fuller of the two.
    auto excess_bytes =
        static_cast<std::uint64_t>(gap / 3 * static_cast<double>(node->space.get_capacity()));
    std::vector<const ReportedReplica*> replicas;
    for (const ReportedReplica& replica : node->replicas) {
      // A move would copy all that a clone shares, and new volumes level the nodes without that.
      if (zone_.get_node(replica.peer).rack != nodes.back()->rack && !replica.shares_origin)
        replicas.push_back(&replica);
    }
    // A cutover pauses writes, and an idle mirror has none to pause.
    std::ranges::sort(replicas, {}, [](const ReportedReplica* replica) {
      return std::tuple(replica->writes_per_second > 0, replica->is_primary, ~replica->size_bytes,
                        replica->pair_id);
    });
    const std::size_t move_limit = move_count + kMovesPerNode;
    for (const ReportedReplica* replica : replicas) {
      if (move_count == move_limit) break;
      if (replica->get_occupied_bytes() <= excess_bytes &&
          moves_.move_replica(*node, *replica, {Priority::kBackground, MoveReason::kRebalance},
                              now)) {
        excess_bytes -= replica->get_occupied_bytes();
        ++move_count;
      }
    }
  }
}

void Rebalancer::balance_primaries(Node& node, Time now) {
  std::size_t role_swap_count = 0;
  for (const ReportedReplica& replica : node.replicas) {
    if (node.primary_excess <= 0 || role_swap_count == kMovesPerNode) break;
    Node& peer = zone_.get_node(replica.peer);
    if (node.primary_excess - peer.primary_excess >= kPrimaryExcessGap && peer.is_healthy() &&
        moves_.swap_roles(node, replica, now)) {
      node.primary_excess -= 2;
      peer.primary_excess += 2;
      ++role_swap_count;
    }
  }
}

}  // namespace bulkhead::placement
