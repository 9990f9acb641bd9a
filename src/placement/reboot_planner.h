#pragma once

#include <map>

#include "placement/move_registry.h"

namespace bulkhead::placement {

// Moves the recently written volumes off a server before its reboot, so that no writer waits for
// it, and back afterwards, which costs only what was written meanwhile.
class RebootPlanner {
 public:
  RebootPlanner(const ZoneMap& zone, MoveRegistry& moves, const Settings& settings)
      : zone_(zone), moves_(moves), settings_(settings) {}

  void plan_moves(Time now);
  // The replicas that have yet to move off the node.
  [[nodiscard]] std::size_t count_written_replicas(const Node& node, Time now) const;
  // Whether the node's server is to reboot, and no writer will wait for the node.
  [[nodiscard]] bool is_prepared(const Node& node, Time now) const;

 private:
  void cancel_moves(Time now);
  // Returns false once there is nothing more to do for the pair.
  bool return_replica(PairId pair_id, const Route& route, Time now);

  const ZoneMap& zone_;
  MoveRegistry& moves_;
  const Settings& settings_;
  absl::flat_hash_map<NodeIndex, Time> started_at_;  // Of the nodes that are to reboot.
  // The moves that are to be undone. A later leader does not know them, and leaves it to
  // rebalancing.
  std::map<PairId, Route> departures_;
};

}  // namespace bulkhead::placement
