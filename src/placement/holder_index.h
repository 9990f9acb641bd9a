#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "placement/policy.h"

namespace bulkhead::placement {

// The nodes that hold one kind of copy of each pair. A storm looks up every pair several times, and
// a hash table takes a third of the cache misses of a tree.
class HolderIndex {
 public:
  void add_holder(PairId pair_id, NodeIndex node) {
    auto& nodes = nodes_[pair_id];
    nodes.insert(std::ranges::lower_bound(nodes, node), node);
  }
  // The node must be a holder.
  void remove_holder(PairId pair_id, NodeIndex node) {
    const auto entry = nodes_.find(pair_id);
    entry->second.erase(std::ranges::find(entry->second, node));
    if (entry->second.empty()) nodes_.erase(entry);
  }
  void prefetch_holders(PairId pair_id) const { nodes_.prefetch(pair_id); }
  // In ascending order.
  void append_holders(PairId pair_id, std::vector<NodeIndex>& holders) const {
    const auto entry = nodes_.find(pair_id);
    if (entry != nodes_.end())
      holders.insert(holders.end(), entry->second.begin(), entry->second.end());
  }

 private:
  absl::flat_hash_map<PairId, absl::InlinedVector<NodeIndex, 2>> nodes_;
};

}  // namespace bulkhead::placement
