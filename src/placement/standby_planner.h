#pragma once

#include <absl/container/flat_hash_map.h>

#include "placement/move_registry.h"

namespace bulkhead::placement {

// Keeps a lagging third copy of large busy volumes in spare space, so that after a failure only
// the delta moves. A standby never counts toward an acknowledgement, gets only the bandwidth that
// nothing else uses, and gives up its space on demand.
class StandbyPlanner {
 public:
  StandbyPlanner(ZoneMap& zone, RecoveryQueue& queue, MoveRegistry& moves, Outbox& outbox,
                 const Policy& policy)
      : zone_(zone), queue_(queue), moves_(moves), outbox_(outbox), policy_(policy) {}

  // Scans every inventory.
  void plan_standbys(double server_cap, Time now);
  void cancel_standbys(Time now);
  // Evicts standbys until the node's replicas and reservations fit.
  void evict_standbys(const Node& node, Time now);
  // A drained disk must end empty, so that it can be erased.
  void evict_caches_of_draining_nodes();

 private:
  struct Option {
    double benefit = 0;
    const ReportedReplica* replica = nullptr;  // The primary's.
    const Node* primary = nullptr;
    std::optional<NodeIndex> holder;  // Of the standby, if there is one.
  };

  // The most useful first.
  [[nodiscard]] std::vector<Option> list_options(double server_cap, Time now) const;
  [[nodiscard]] std::optional<NodeIndex> find_holder(PairId pair_id) const;

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  MoveRegistry& moves_;
  Outbox& outbox_;
  const Policy& policy_;
};

}  // namespace bulkhead::placement
