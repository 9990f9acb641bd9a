#pragma once

#include <map>
#include <set>

#include "placement/policy.h"

namespace bulkhead::placement {

// Commands that go to a node once, with its next grants. Each is derived from reports again if it
// is lost.
struct NodeCommands {
  std::set<PairId> evicted_volume_ids;
  std::set<PairId> role_swap_volume_ids;
  std::set<NodeId> suspected_node_ids;
  bool is_announced = false;  // By Scheduler::take_changed_nodes().
};
using Outbox = std::map<NodeIndex, NodeCommands>;

}  // namespace bulkhead::placement
