#include "placement/standby_planner.h"

#include <algorithm>

#include "placement/rates.h"
#include "placement/saturating.h"

namespace bulkhead::placement {
namespace {

// The rest of the free space absorbs creates and recoveries without an eviction.
constexpr double kFreeSpaceShare = 0.8;

// The space that each node has for further standbys.
class RoomTable {
 public:
  explicit RoomTable(const ZoneMap& zone) : zone_(zone), rooms_(zone.get_nodes().size()) {
    for (const auto& [free_bytes, index] : zone.get_free_index()) {
      if (zone.get_node(index).is_healthy()) index_.emplace(rooms_[index] = free_bytes, index);
    }
  }

  void take_room(NodeIndex node, std::uint64_t size_bytes) {
    if (index_.erase({rooms_[node], node}) == 0) return;
    index_.emplace(rooms_[node] = subtract_saturating(rooms_[node], size_bytes), node);
  }
  // A node that takes no new standby keeps those that it has.
  [[nodiscard]] bool can_keep(NodeIndex node, std::uint64_t size_bytes) const {
    return rooms_[node] >= size_bytes || !index_.contains({rooms_[node], node});
  }
  // The node with the most room, in another rack than either member.
  [[nodiscard]] std::optional<NodeIndex> find_node(const Node& primary,
                                                   const ReportedReplica& replica) const {
    for (const auto& [room, index] : index_) {
      if (room < replica.size_bytes) break;
      const Node& node = zone_.get_node(index);
      if (node.rack != primary.rack && node.rack != zone_.get_node(replica.peer).rack) return index;
    }
    return std::nullopt;
  }

 private:
  const ZoneMap& zone_;
  std::vector<std::uint64_t> rooms_;
  ZoneMap::FreeIndex index_;
};

}  // namespace

std::optional<NodeIndex> StandbyPlanner::find_holder(PairId pair_id) const {
  if (const Task* task = queue_.find_task(pair_id)) return task->move->target;
  // It may be an earlier leader's standby.
  for (const NodeIndex index : zone_.find_copy_holders(pair_id)) {
    if (zone_.get_node(index).is_in_service()) return index;
  }
  return std::nullopt;
}

// The stall without a standby is proportional to the stored bytes. A long one does more harm than
// several short ones, so the benefit is its square, for each byte that the standby reserves.
std::vector<StandbyPlanner::Option> StandbyPlanner::list_options(double server_cap,
                                                                 Time now) const {
  std::vector<Option> options;
  absl::flat_hash_set<PairId> listed_ids;
  for (const Node& node : zone_.get_nodes()) {
    if (!node.is_reporting) continue;
    const double minimum_bytes = std::max(static_cast<double>(policy_.standby_minimum_bytes),
                                          server_cap * static_cast<double>(node.server_bandwidth) *
                                              to_seconds(policy_.standby_minimum_copy_time));
    for (const ReportedReplica& replica : node.replicas) {
      const auto stored_bytes = static_cast<double>(replica.stored_bytes);
      if (!replica.is_primary || stored_bytes < minimum_bytes ||
          !zone_.is_recently_written(replica, now)) {
        continue;
      }
      const Task* task = queue_.find_task(replica.pair_id);
      if (task != nullptr && (!task->is_standby() || task->route.source != node.index)) continue;
      // Just after a change of roles, two inventories can each name a primary.
      if (!listed_ids.insert(replica.pair_id).second) continue;
      // An existing standby yields only to a clearly better one.
      options.push_back({(task != nullptr ? 2 : 1) * stored_bytes * stored_bytes /
                             static_cast<double>(replica.size_bytes),
                         &replica, &node, find_holder(replica.pair_id)});
    }
  }
  std::ranges::stable_sort(options, std::greater(), &Option::benefit);
  return options;
}

void StandbyPlanner::plan_standbys(double server_cap, Time now) {
  RoomTable unused_room(zone_);
  for (const PairId pair_id : moves_.list_moves(MoveReason::kStandby)) {
    const Task& task = moves_.get_task(pair_id);
    const ReportedReplica* replica = zone_.get_node(task.route.source).find_replica(pair_id);
    if (task.is_standby() &&
        (task.blocked_until || replica == nullptr || !zone_.is_recently_written(*replica, now))) {
      moves_.cancel_move(pair_id, now);
    } else {
      unused_room.take_room(*task.move->target, task.size_bytes);
    }
  }

  // What the more useful standbys leave.
  RoomTable remaining_room(zone_);
  std::uint64_t allowance = scale_rate(zone_.get_free_bytes(), kFreeSpaceShare);
  for (auto [benefit, replica, primary, target] : list_options(server_cap, now)) {
    const PairId pair_id = replica->pair_id;
    const Node& mirror = zone_.get_node(replica->peer);
    const bool is_affordable = replica->size_bytes <= allowance;
    if (const Task* task = queue_.find_task(pair_id)) {
      // The free bytes of a standby's node lack its reservation until the node reports it.
      const bool is_reserved =
          task->assignment && zone_.get_node(*target).find_candidate(pair_id) == nullptr;
      if (is_reserved) continue;
      if (!is_affordable || !remaining_room.can_keep(*target, replica->size_bytes)) {
        moves_.cancel_move(pair_id, now);
        continue;
      }
    } else {
      if (target && (!unused_room.can_keep(*target, replica->size_bytes) ||
                     zone_.get_node(*target).rack == primary->rack ||
                     zone_.get_node(*target).rack == mirror.rack)) {
        target.reset();
      }
      if (!target) target = unused_room.find_node(*primary, *replica);
      if (!target) target = remaining_room.find_node(*primary, *replica);
      const ReportedReplica* mirrored = mirror.find_replica(pair_id);
      if (!is_affordable || !target || mirrored == nullptr ||
          !moves_.move_replica(
              mirror, *mirrored,
              {.priority = Priority::kBackground, .reason = MoveReason::kStandby, .target = target},
              now)) {
        continue;
      }
      unused_room.take_room(*target, replica->size_bytes);
    }
    remaining_room.take_room(*target, replica->size_bytes);
    allowance -= replica->size_bytes;
  }
}

void StandbyPlanner::cancel_standbys(Time now) {
  for (const PairId pair_id : moves_.list_moves(MoveReason::kStandby)) {
    moves_.cancel_move(pair_id, now);
  }
}

void StandbyPlanner::evict_caches_of_draining_nodes() {
  for (const Node& node : zone_.get_nodes()) {
    if (node.mode != pb::SetServerMode::DRAINING) continue;
    for (const Candidate& copy : node.cached_copies) {
      outbox_[node.index].evicted_volume_ids.insert(copy.pair_id);
    }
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
