#include "placement/standby_planner.h"

#include <algorithm>

#include "placement/saturating.h"

namespace bulkhead::placement {
namespace {

// The rest of the free space absorbs creates and recoveries without an eviction.
constexpr double kFreeSpaceShare = 0.8;

}  // namespace

void StandbyPlanner::plan_standbys(double server_cap, Time now) {
  struct Option {
    double benefit;  // Stalled writes avoided per byte of space.
    const ReportedReplica* primary;
  };
  std::vector<Option> options;
  for (const Node& node : zone_.get_nodes()) {
    // A node that is not written sends no inventory, and its last one shows past writes.
    if (!node.is_reporting || !is_recent(node.inventory_at, 2 * kInventoryTimeout, now)) {
      continue;
    }
    const double minimum_bytes = std::max(static_cast<double>(policy_.standby_minimum_bytes),
                                          server_cap * static_cast<double>(node.server_bandwidth) *
                                              to_seconds(policy_.standby_minimum_copy_time));
    for (const ReportedReplica& replica : node.replicas) {
      const auto stored_bytes = static_cast<double>(replica.stored_bytes);
      if (!replica.is_primary || replica.writes_per_second <= 0 || stored_bytes < minimum_bytes) {
        continue;
      }
      if (queue_.find_task(replica.pair_id) != nullptr) continue;
      options.push_back(
          {replica.writes_per_second * stored_bytes / static_cast<double>(replica.size_bytes),
           &replica});
    }
  }

  auto allowance =
      static_cast<std::uint64_t>(kFreeSpaceShare * static_cast<double>(zone_.get_free_bytes()));
  for (const PairId pair_id : moves_.list_moves(MoveReason::kStandby)) {
    const Task& task = moves_.get_task(pair_id);
    const ReportedReplica* replica = zone_.get_node(task.route.source).find_replica(pair_id);
    if (task.is_standby() &&
        (task.blocked_until || replica == nullptr || !zone_.is_recently_written(*replica, now))) {
      moves_.cancel_move(pair_id, now);
    } else {
      allowance = subtract_saturating(allowance, task.size_bytes);
    }
  }
  if (zone_.get_free_index().empty()) return;
  std::uint64_t largest_space = 0;
  for (const auto& [free_bytes, index] : zone_.get_free_index()) {
    largest_space =
        std::max(largest_space,
                 subtract_saturating(free_bytes, zone_.get_node(index).space.get_standby_bytes()));
  }

  // Standbys that an earlier leader made come first.
  for (Option& option : options) {
    if (!zone_.find_candidate_holders(option.primary->pair_id).empty()) option.benefit = HUGE_VAL;
  }
  std::ranges::stable_sort(options, std::greater(), &Option::benefit);
  for (const auto& [benefit, primary] : options) {
    const Node& mirror_node = zone_.get_node(primary->peer);
    const ReportedReplica* mirror = mirror_node.find_replica(primary->pair_id);
    if (primary->size_bytes <= allowance &&
        (primary->size_bytes <= largest_space || benefit == HUGE_VAL) && mirror != nullptr &&
        moves_.move_replica(mirror_node, *mirror, {Priority::kBackground, MoveReason::kStandby},
                            now)) {
      allowance -= primary->size_bytes;
    }
  }
}

void StandbyPlanner::cancel_standbys(Time now) {
  for (const PairId pair_id : moves_.list_moves(MoveReason::kStandby)) {
    moves_.cancel_move(pair_id, now);
  }
}

void StandbyPlanner::evict_standbys(const Node& node, Time now) {
  std::uint64_t excess_bytes = node.space.get_standby_bytes();
  if (node.mode != pb::SetServerMode::DRAINING) {
    excess_bytes = subtract_saturating(excess_bytes, node.space.get_free_bytes());
  }
  for (const Candidate& candidate : node.candidates) {
    if (excess_bytes == 0) return;
    const Task* task = queue_.find_task(candidate.pair_id);
    // The standby of a degraded volume is about to become a member.
    if (!candidate.is_standby || (task != nullptr && !task->is_standby())) continue;
    if (task != nullptr) {
      moves_.cancel_move(candidate.pair_id, now);
    } else {
      outbox_[node.index].evicted_volume_ids.insert(candidate.pair_id);
    }
    excess_bytes = subtract_saturating(excess_bytes, candidate.size_bytes);
  }
}

}  // namespace bulkhead::placement
