#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/status.h"
#include "placement/move_registry.h"
#include "placement/node_selector.h"
#include "placement/standby_hold_down.h"

namespace bulkhead::placement {

// Keeps a third copy of each pair that stores data, so that after a failure only the delta moves. A
// standby never counts toward an acknowledgement, and gets only the bandwidth that nothing else
// uses. A reserved one holds its space like a member. The others share what no data occupies, by
// their benefit, and give it up on demand.
//
// It reviews one node at a time. Each sweep over the nodes finds the lowest benefit that the zone
// has room for, and the next one applies it.
class StandbyPlanner {
 public:
  StandbyPlanner(ZoneMap& zone, RecoveryQueue& queue, TaskTracker& tracker, MoveRegistry& moves,
                 NodeSelector& selector, Outbox& outbox, const StandbyHoldDown& hold_down,
                 const Policy& policy, const Settings& settings)
      : zone_(zone),
        queue_(queue),
        tracker_(tracker),
        moves_(moves),
        selector_(selector),
        outbox_(outbox),
        hold_down_(hold_down),
        policy_(policy),
        settings_(settings) {}

  // Holds the space of a new pair's reserved standby until the members have reported the pair.
  Result<NodeIndex> reserve_standby(PairId pair_id, std::uint64_t size_bytes, const Node& primary,
                                    const Node& mirror, const Affinity& affinity,
                                    absl::FunctionRef<bool(const Node&)> is_allowed, Time now);
  // Reviews the pairs whose primary is on the node. With `may_spread`, it also replaces standbys
  // that share a member's domain. Returns the number of items that it examined.
  std::size_t review_node(const Node& node, bool may_spread, Time now);
  // Starts, keeps, moves or ends the standby of the pair that `node` has a replica of.
  void review_pair(const Node& node, const ReportedReplica& replica, Time now);
  // Returns whether this was the first sweep, which has started no unreserved standby.
  bool finish_sweep();

  // Evicts the least useful standbys until the node's data and reservations fit.
  void evict_standbys(const Node& node, Time now);
  // A drained disk must end empty, so that it can be erased.
  void evict_copies_of_draining_nodes(Time now);

 private:
  // Each has a task with a move of the reason kStandby, unless that has just ended.
  struct Standby {
    NodeIndex source = 0;
    NodeIndex target = 0;
    std::uint64_t bytes = 0;  // Of the target's allowance.
    double benefit = 0;
    std::uint64_t size_bytes = 0;  // What its promotion would add to the provisioned space.

    bool operator==(const Standby&) const = default;
  };
  // A pair under review.
  struct Option {
    const ReportedReplica& replica;
    const Node& node;
    const Node& peer;
    double benefit = 0;  // Infinite for a reserved standby, and 0 if the pair needs none.

    [[nodiscard]] int count_shared_domains(const Node& target) const {
      return CopyHolders{&node, &peer}.count_in_domain(target.domain);
    }
  };

  [[nodiscard]] double compute_benefit(const Node& node, const ReportedReplica& replica) const;
  [[nodiscard]] static std::uint64_t get_cost(const Option& option, const Node& target);
  void review_option(const Option& option, Time now);
  // The node in the best domain whose copy of the pair lacks the least, among those that can keep
  // it.
  [[nodiscard]] const Node* find_holder(const Option& option, Time now) const;
  [[nodiscard]] bool has_better_holder(const Option& option, const Node& target, Time now) const;
  [[nodiscard]] bool can_stay_on_slow_node(PairId pair_id, const Node& node, Time now) const;
  // Whether a standby may begin on a node that has no copy of its pair.
  [[nodiscard]] bool may_start_standby() const {
    return !hold_down_.is_active() && !policy_.is_stand_in;
  }
  [[nodiscard]] bool can_keep(const Option& option, const Node& target, Time now) const;
  // The less useful standbys that have to leave `target`, or nothing if that would not suffice.
  [[nodiscard]] std::optional<std::vector<PairId>> list_displaced(const Option& option,
                                                                  const Node& target) const;
  const Node* select_target(const Option& option);
  // A target in fewer of the members' domains than `holder`, or null.
  const Node* select_spread_target(const Option& option, const Node& holder, Time now);
  void spread_standbys(const Node& node, Time now);
  void start_standby(const Option& option, const Node& target, Time now);
  // Also updates Task::unreachable_since.
  bool is_unreachable_for_long(Task& task, Time now) const;
  // Returns whether it has found another node.
  bool replace_standby(const Option& option, const Node& holder, Time now);
  void evict_surplus_standbys(PairId pair_id, const Node& target);
  void index_standby(const Option& option, NodeIndex source, const Node& target);
  void unindex_standby(PairId pair_id);
  // The copy stays, and may be continued.
  void stop_standby(PairId pair_id, Time now);
  void evict_standby(PairId pair_id, NodeIndex holder, Time now);

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  TaskTracker& tracker_;
  MoveRegistry& moves_;
  NodeSelector& selector_;
  Outbox& outbox_;
  const StandbyHoldDown& hold_down_;
  const Policy& policy_;
  const Settings& settings_;

  absl::flat_hash_map<PairId, Standby> standbys_;
  absl::btree_set<std::pair<NodeIndex, PairId>> by_source_;
  absl::btree_set<std::tuple<NodeIndex, double, PairId>> by_target_;  // The least useful first.
  absl::flat_hash_map<NodeIndex, std::uint64_t> planned_bytes_;
  absl::flat_hash_map<NodeIndex, std::uint64_t> planned_size_bytes_;
  absl::flat_hash_map<PairId, NodeIndex> reserved_nodes_;  // See reserve_standby().

  // Of the current sweep: what all options would cost, by their rounded benefit, and the room.
  std::map<double, std::uint64_t, std::greater<>> costs_by_benefit_;
  std::uint64_t allowance_ = 0;
  std::optional<double> minimum_benefit_;
  std::size_t examined_count_ = 0;
};

}  // namespace bulkhead::placement
