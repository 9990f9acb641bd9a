#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "placement/recovery_queue.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// What a pair's groups say about the server of its next replica. It keeps away from the other
// volumes of its spread group, and among the servers of its volume's other segments. Copies under
// way count as members. Building it takes time in proportion to the groups' sizes.
class Affinity {
 public:
  Affinity(const ZoneMap& zone, const RecoveryQueue& queue, const Policy& policy, PairId pair_id,
           const PairRules& rules);

  // Counts a replica of the pair that has just been chosen.
  void add_replica(const Node& node) { ++segment_counts_[node.server]; }

  // Whether another volume of the spread group uses the node's server.
  [[nodiscard]] bool shares_server(const Node& node) const {
    return spread_servers_.contains(node.server);
  }
  [[nodiscard]] bool exceeds_server_limit(const Node& node) const {
    return segment_counts_.size() >= server_limit_ && !segment_counts_.contains(node.server);
  }
  // The volume's replicas on the node's server, plus its pairs between that and `partner`'s. The
  // pairs weigh more, because after a failure they are copied in turn, over one link.
  [[nodiscard]] std::uint32_t count_segments(const Node& node, const Node* partner) const;
  // By server.
  [[nodiscard]] const auto& get_segment_counts() const { return segment_counts_; }
  [[nodiscard]] std::size_t get_cost() const { return cost_; }

 private:
  using ServerPair = std::pair<std::uint32_t, std::uint32_t>;

  std::size_t server_limit_;
  std::size_t cost_ = 0;
  absl::flat_hash_set<std::uint32_t> spread_servers_;
  absl::btree_map<std::uint32_t, std::uint32_t> segment_counts_;
  absl::flat_hash_map<ServerPair, std::uint32_t> pair_counts_;
};

// Whether another volume of the replica's spread group has a member on the node's server. Of two
// such replicas, this is true only for the one that is to move.
bool violates_spread_group(const ZoneMap& zone, const Node& node, const ReportedReplica& replica);

}  // namespace bulkhead::placement
