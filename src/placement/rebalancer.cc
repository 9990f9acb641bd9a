#include "placement/rebalancer.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "placement/affinity.h"

namespace bulkhead::placement {
namespace {

// Under way at a time, and likewise for the role swaps of one run.
constexpr std::size_t kMovesPerSource = 8;
constexpr std::size_t kMovesPerTarget = 32;
// A role swap changes this difference by 4, so at a lower threshold it would only reverse it.
constexpr std::int64_t kPrimaryExcessGap = 6;

// The nodes of a pool. While moves are under way, a disk counts as empty as it may become when it
// is a source, and as full as it may become when it is a target.
struct Disk {
  std::vector<NodeIndex> nodes;
  const Node* target_node = nullptr;  // The node that uses the least.
  double capacity = 0;
  double used_bytes = 0;
  double leaving_bytes = 0;
  std::uint64_t planned_bytes = 0;  // Arriving, and not reserved yet.
  std::size_t outbound_count = 0;
  std::size_t inbound_count = 0;

  [[nodiscard]] double get_source_utilization() const {
    return (used_bytes - leaving_bytes) / capacity;
  }
  [[nodiscard]] double get_target_utilization() const {
    return (used_bytes + static_cast<double>(planned_bytes)) / capacity;
  }
};

// One run's choice of moves.
class SpacePlan {
 public:
  SpacePlan(ZoneMap& zone, const RecoveryQueue& queue, MoveRegistry& moves, const Policy& policy)
      : zone_(zone), queue_(queue), moves_(moves), policy_(policy) {
    add_disks();
    add_moves();
    for (auto& [index, disk] : disks_) get_group(disk).emplace(get_key(disk), &disk);
  }

  // The fullest first.
  std::vector<Disk*> list_sources() {
    std::vector<Disk*> sources;
    for (auto& [index, disk] : disks_) sources.push_back(&disk);
    std::ranges::stable_sort(sources, std::greater(), &Disk::get_source_utilization);
    return sources;
  }

  void unload_disk(Disk& source, Time now) {
    const auto has_gap = [&](const auto& entry) {
      return source.get_source_utilization() - entry.second.begin()->first.first >
             policy_.rebalance_gap;
    };
    if (std::ranges::none_of(groups_, has_gap)) return;
    const std::vector<Member> members = list_movable_members(source);
    for (const Choice choice : {Choice::kDelta, Choice::kFullCopy, Choice::kReversal}) {
      if (choice == Choice::kReversal && source.outbound_count > 0) return;
      for (const auto& [node, replica] : members) {
        if (source.outbound_count >= kMovesPerSource) return;
        if (Disk* target = find_target(source, *node, *replica, choice)) {
          start_move(source, *node, *replica, *target, now);
        }
      }
    }
  }

  [[nodiscard]] std::size_t get_examined_count() const { return examined_count_; }

 private:
  // In order of preference. A move that makes its target the fuller of the two copies more than it
  // gains.
  enum class Choice : std::uint8_t { kDelta, kFullCopy, kReversal };
  using Member = std::pair<const Node*, const ReportedReplica*>;
  // The disks of one domain and capacity, the emptiest first. If a replica would overfill one of
  // them, it would overfill all later ones.
  using Group = std::map<std::pair<double, NodeIndex>, Disk*>;

  static Group::key_type get_key(const Disk& disk) {
    return {disk.get_target_utilization(), disk.nodes.front()};
  }
  Group& get_group(const Disk& disk) { return groups_[{disk.target_node->domain, disk.capacity}]; }
  Disk* find_disk(NodeIndex index) {
    const auto found = disks_.find(zone_.list_pool_nodes(zone_.get_node(index)).front());
    return found == disks_.end() ? nullptr : &found->second;
  }

  void add_disks() {
    for (const Node& node : zone_.get_nodes()) {
      if (!node.is_in_service() || !node.is_healthy() || node.cleared_for_volume_id != 0) continue;
      std::vector<NodeIndex> nodes = zone_.list_pool_nodes(node);
      Disk& disk = disks_[nodes.front()];
      disk.capacity = static_cast<double>(std::max(nodes.size() * node.space.get_capacity(), 1UL));
      disk.nodes = std::move(nodes);
      disk.used_bytes = node.space.get_utilization() * disk.capacity;
      if (disk.target_node == nullptr ||
          node.space.get_used_bytes() < disk.target_node->space.get_used_bytes()) {
        disk.target_node = &node;
      }
      for (const KeptCopy& copy : node.kept_copies) {
        disk.leaving_bytes += static_cast<double>(copy.size_bytes);
      }
    }
  }

  void add_moves() {
    for (const auto& [pair_id, move] : moves_.get_moves()) {
      const Task* task = queue_.find_task(pair_id);
      const ReportedReplica* replica = zone_.get_node(move.replaced).find_replica(pair_id);
      if (task == nullptr || task->is_standby() || replica == nullptr) continue;
      if (Disk* source = find_disk(move.replaced)) {
        source->leaving_bytes += static_cast<double>(replica->get_occupied_bytes());
        ++source->outbound_count;
      }
      const auto index = task->assignment ? task->assignment->target : move.target;
      if (Disk* target = index ? find_disk(*index) : nullptr) {
        // A reservation expires while its copy waits for bandwidth, and omits the snapshots.
        const Node& node = zone_.get_node(*index);
        target->planned_bytes +=
            subtract_saturating(replica->get_occupied_bytes() + node.space.get_free_bytes(),
                                node.get_room_for(pair_id));
        ++target->inbound_count;
      }
    }
  }

  // Also counts the replicas that have left since the last inventory.
  std::vector<Member> list_movable_members(Disk& source) {
    std::vector<Member> members;
    for (const NodeIndex index : source.nodes) {
      const Node& node = zone_.get_node(index);
      examined_count_ += node.replicas.size();
      for (const ReportedReplica& replica : node.replicas) {
        const Task* task = queue_.find_task(replica.pair_id);
        if (task != nullptr && !task->is_standby()) continue;
        if (moves_.can_move(node, replica)) {
          members.emplace_back(&node, &replica);
        } else if (moves_.find_paired_peer(node, replica) == nullptr) {
          source.leaving_bytes += static_cast<double>(replica.get_occupied_bytes());
        }
      }
    }
    // A move copies all that a clone shares. A cutover pauses writes, and an idle mirror has none
    // to pause.
    std::ranges::sort(members, {}, [](const Member& member) {
      const ReportedReplica& replica = *member.second;
      return std::tuple(replica.shares_origin, replica.writes_per_second > 0, replica.is_primary,
                        ~replica.size_bytes, replica.pair_id);
    });
    return members;
  }

  [[nodiscard]] bool narrows_gap(const Disk& source, const Disk& target,
                                 const ReportedReplica& replica, bool may_reverse_gap) const {
    const double gap = source.get_source_utilization() - target.get_target_utilization();
    const auto bytes = static_cast<double>(replica.get_occupied_bytes());
    const double new_gap = gap - bytes / source.capacity - bytes / target.capacity;
    return gap > policy_.rebalance_gap && bytes / target.capacity < gap &&
           (may_reverse_gap ? new_gap > -gap : new_gap >= 0);
  }

  // A disk that holds a copy of the volume if one will do, or else the emptiest that will.
  Disk* find_target(const Disk& source, const Node& node, const ReportedReplica& replica,
                    Choice choice) {
    const bool may_reverse_gap = choice == Choice::kReversal;
    const Node& peer = zone_.get_node(replica.peer);
    const Distance distance = std::max(node.get_distance(peer), Distance::kSameDomain);
    std::optional<Affinity> affinity;
    const auto is_allowed = [&](const Disk& disk) {
      const Node& target = *disk.target_node;
      if (disk.inbound_count >= kMovesPerTarget || target.get_distance(peer) < distance ||
          !peer.can_reach(target) || !has_room_to_rebalance(target, replica, disk.planned_bytes)) {
        return false;
      }
      if (!affinity) {
        examined_count_ +=
            affinity.emplace(zone_, queue_, policy_, replica.pair_id, replica.rules).get_cost();
      }
      return !affinity->shares_server(target) && !affinity->exceeds_server_limit(target);
    };
    for (const NodeIndex holder : zone_.find_copy_holders(replica.pair_id)) {
      Disk* disk = find_disk(holder);
      if (disk != nullptr && disk->target_node->index == holder &&
          narrows_gap(source, *disk, replica, may_reverse_gap) && is_allowed(*disk)) {
        return disk;
      }
    }
    if (choice == Choice::kDelta) return nullptr;
    Disk* best = nullptr;
    for (const auto& [key, group] : groups_) {
      if (distance == Distance::kSeparate && CopyHolders{&peer}.count_in_domain(key.first) > 0)
        continue;
      for (const auto& [rank, disk] : group) {
        ++examined_count_;
        if ((best != nullptr && get_key(*best) < rank) ||
            !narrows_gap(source, *disk, replica, may_reverse_gap)) {
          break;
        }
        if (is_allowed(*disk)) best = disk;
      }
    }
    return best;
  }

  void start_move(Disk& source, const Node& node, const ReportedReplica& replica, Disk& target,
                  Time now) {
    const Move move{.priority = Priority::kBackground,
                    .reason = MoveReason::kRebalance,
                    .target = target.target_node->index};
    if (!moves_.move_replica(node, replica, move, now)) return;
    source.leaving_bytes += static_cast<double>(replica.get_occupied_bytes());
    ++source.outbound_count;
    Group& group = get_group(target);
    group.erase(get_key(target));
    target.planned_bytes += replica.get_occupied_bytes();
    ++target.inbound_count;
    group.emplace(get_key(target), &target);
  }

  ZoneMap& zone_;
  const RecoveryQueue& queue_;
  MoveRegistry& moves_;
  const Policy& policy_;
  std::map<NodeIndex, Disk> disks_;  // By their first node.
  std::map<std::pair<DomainId, double>, Group> groups_;
  std::size_t examined_count_ = 0;
};

}  // namespace

bool has_room_to_rebalance(const Node& target, const ReportedReplica& replica,
                           std::uint64_t planned_bytes) {
  return target.get_room_for(replica.pair_id) >=
             replica.get_occupied_bytes() + planned_bytes +
                 std::max(target.space.get_snapshot_margin(), target.kept_free_bytes) &&
         target.space.can_store(replica.size_bytes, replica.stored_bytes + replica.pinned_bytes,
                                /*can_wait=*/true);
}

void Rebalancer::balance_space(Time now) {
  SpacePlan plan(zone_, queue_, moves_, policy_);
  for (Disk* source : plan.list_sources()) {
    if (plan.get_examined_count() >= kMaxItemsPerTurn) return;
    if (source->outbound_count < kMovesPerSource &&
        visited_disks_.insert(source->nodes.front()).second) {
      plan.unload_disk(*source, now);
    }
  }
  visited_disks_.clear();
}

void Rebalancer::balance_primaries(Node& node, Time now) {
  std::size_t role_swap_count = 0;
  for (const ReportedReplica& replica : node.replicas) {
    if (node.primary_excess <= 0 || role_swap_count == kMovesPerSource) break;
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
