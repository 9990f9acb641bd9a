#pragma once

#include "placement/move_registry.h"

namespace bulkhead::placement {

// Evens out space and primaries while the zone is quiet.
class Rebalancer {
 public:
  Rebalancer(ZoneMap& zone, MoveRegistry& moves, const Policy& policy)
      : zone_(zone), moves_(moves), policy_(policy) {}

  // Call no more often than inventories arrive.
  void balance_space(Time now);
  void balance_primaries(Node& node, Time now);

 private:
  ZoneMap& zone_;
  MoveRegistry& moves_;
  const Policy& policy_;
};

}  // namespace bulkhead::placement
