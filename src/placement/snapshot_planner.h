#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "placement/grant_ledger.h"

namespace bulkhead::placement {

// Gives a part of the copies' budget to the nodes that are asked for snapshots.
class SnapshotPlanner {
 public:
  // Both return whether the change affects the plan.
  bool set_needed_rate(NodeIndex node, std::uint64_t rate);
  bool set_writers_waiting(bool are_waiting);

  // Divides it equally, and subtracts it from `limits`.
  [[nodiscard]] std::vector<Grant> plan_grants(BandwidthLimits& limits) const;

 private:
  absl::btree_map<NodeIndex, std::uint64_t> needed_rates_;
  bool are_writers_waiting_ = false;
};

}  // namespace bulkhead::placement
