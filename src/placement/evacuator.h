#pragma once

#include <map>

#include "placement/move_registry.h"
#include "placement/node_selector.h"

namespace bulkhead::placement {

// Takes work off nodes: primaries off servers in maintenance, everything off slow and draining
// servers, a replica that shares a rack with its peer or a server with its spread group, and small
// volumes off a node that a large degraded volume needs.
class Evacuator {
 public:
  Evacuator(ZoneMap& zone, RecoveryQueue& queue, MoveRegistry& moves, NodeSelector& selector,
            const Policy& policy)
      : zone_(zone), queue_(queue), moves_(moves), selector_(selector), policy_(policy) {}

  void evacuate_nodes(Time now);
  void separate_racks(Time now);
  // Returns the number of items that it examined.
  std::size_t separate_spread_groups(const Node& node, Time now);
  // Gives a direct link to the pairs that have been relayed for the long hold-down.
  void move_relayed_pairs(Time now);
  // Moves one volume at a time off each node whose snapshots are running out of space.
  void free_snapshot_space(Time now);
  // Moves volumes off each disk on which a re-mirror has exceeded the capacity.
  void end_overcommitments(Time now);
  void make_room(Time now);
  // Keeps enough free space together on a few nodes that the largest volumes have a target before
  // they need one. Call survey_sizes() for every node first.
  void gather_spare(Time now);
  void survey_sizes(const Node& node);

 private:
  struct Clearing {
    NodeIndex node = 0;
    Time progressed_at;
  };

  // Returns the number of replicas that it examined.
  std::size_t start_clearing(Task& task, std::uint64_t& cleared_bytes, Time now);
  // What the sizes on the disk exceed its capacity by, once its former members are released.
  [[nodiscard]] std::uint64_t compute_excess_bytes(const Node& node) const;
  // Returns false once the clearing has served its purpose or cannot.
  bool continue_clearing(PairId pair_id, Clearing& clearing, std::uint64_t leaving_bytes, Time now);
  // The replicas that can move off the node's pool to free `size_bytes`, or none if they do not
  // suffice.
  [[nodiscard]] std::vector<const ReportedReplica*> select_replicas(const Node& node,
                                                                    std::uint64_t size_bytes,
                                                                    MoveReason reason) const;
  void free_space(const Node& node, std::uint64_t size_bytes, Priority priority, MoveReason reason,
                  Time now);
  [[nodiscard]] NodeIndex get_first_pool_node(NodeIndex index) const {
    return zone_.list_pool_nodes(zone_.get_node(index)).front();
  }

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  MoveRegistry& moves_;
  NodeSelector& selector_;
  const Policy& policy_;
  std::map<PairId, Clearing> clearings_;
  // By node: its largest replica for which gather_spare() may keep room.
  absl::flat_hash_map<NodeIndex, std::uint64_t> largest_sizes_;
};

}  // namespace bulkhead::placement
