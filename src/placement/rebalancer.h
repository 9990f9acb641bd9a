#pragma once

#include <absl/container/flat_hash_set.h>

#include "placement/move_registry.h"

namespace bulkhead::placement {

// Evens out space and primaries while the zone is quiet.
//
// A replica moves only between disks whose utilization differs by more than the policy's gap, and
// only if both disks then end below the source's former utilization and closer to each other. Each
// move thus lowers the sorted list of utilizations, so rebalancing ends whatever the sizes are.
class Rebalancer {
 public:
  Rebalancer(ZoneMap& zone, const RecoveryQueue& queue, MoveRegistry& moves, const Policy& policy)
      : zone_(zone), queue_(queue), moves_(moves), policy_(policy) {}

  // Call no more often than inventories arrive.
  void balance_space(Time now);
  void balance_primaries(Node& node, Time now);

 private:
  ZoneMap& zone_;
  const RecoveryQueue& queue_;
  MoveRegistry& moves_;
  const Policy& policy_;
  // The disks, by their first node, that have had their turn. A large zone takes several calls.
  absl::flat_hash_set<NodeIndex> visited_disks_;
};

// Whether `target` can take the replica and keep the space that other rules would clear again.
bool has_room_to_rebalance(const Node& target, const ReportedReplica& replica,
                           std::uint64_t planned_bytes = 0);

}  // namespace bulkhead::placement
