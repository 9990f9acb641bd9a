#pragma once

#include "placement/move_registry.h"
#include "placement/node_selector.h"

namespace bulkhead::placement {

// Moves the mirrors of pairs whose members share a failure domain, while the zone is quiet. No
// other background move brings two members into one domain, so none undoes these.
class DomainSpreader {
 public:
  DomainSpreader(ZoneMap& zone, RecoveryQueue& queue, MoveRegistry& moves, NodeSelector& selector,
                 const Policy& policy)
      : zone_(zone), queue_(queue), moves_(moves), selector_(selector), policy_(policy) {}

  // Starts moves off `node`. Returns the number of items that it examined.
  std::size_t spread_pairs(const Node& node, Time now);

 private:
  ZoneMap& zone_;
  RecoveryQueue& queue_;
  MoveRegistry& moves_;
  NodeSelector& selector_;
  const Policy& policy_;
};

// Whether `target` may take `replica` out of the domain that it shares with its peer.
bool is_spread_target(const ZoneMap& zone, const ReportedReplica& replica, const Node& target);

// Whether a move off the overcommitted disk of `replaced` may pair `target` with `peer`. It gives
// up the pair's spread only if that disk is about to fill up.
bool is_unloading_target(const Node& replaced, const Node& peer, const Node& target);

}  // namespace bulkhead::placement
