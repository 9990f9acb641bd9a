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
  void evacuate_nodes_without_controller(Time now);
  void separate_racks(Time now);
  // Returns the number of items that it examined.
  std::size_t separate_spread_groups(const Node& node, Time now);
  // Those of the next three kinds whose reason has gone.
  void cancel_needless_moves(Time now);
  // Gives a direct link to the pairs that have been relayed for the long hold-down.
  void move_relayed_pairs(Time now);
  // Moves one volume at a time off each node whose snapshots are running out of space.
  void free_snapshot_space(Time now);
  // Moves volumes off each disk that exceeds its limit, or that thin provisioning lets fill up.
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
  // What should leave a disk.
  struct Excess {
    std::uint64_t provisioned_bytes = 0;
    std::uint64_t stored_bytes = 0;

    [[nodiscard]] bool is_empty() const { return provisioned_bytes + stored_bytes == 0; }
    void subtract(std::uint64_t provisioned, std::uint64_t stored) {
      provisioned_bytes = subtract_saturating(provisioned_bytes, provisioned);
      stored_bytes = subtract_saturating(stored_bytes, stored);
    }
  };

  // Disks, each by its first node, with the physical room that they can spare.
  using ThinTargets = std::vector<std::pair<std::uint64_t, NodeIndex>>;

  // Returns the number of replicas that it examined.
  std::size_t start_clearing(Task& task, std::uint64_t& cleared_bytes, Time now);
  [[nodiscard]] bool is_relay_overdue(const ReportedReplica* replica, Time now) const;
  [[nodiscard]] Excess compute_excess(const Node& node) const;
  void subtract_leaving_copies(const Node& node, Excess& excess) const;
  [[nodiscard]] ThinTargets list_thin_targets() const;
  // For a disk that is about to fill up, if no other has provisioned room for its volumes.
  void unload_beyond_limits(const Node& node, ThinTargets& targets, Time now);
  // Those that have a target, the best first.
  [[nodiscard]] std::vector<const ReportedReplica*> list_leaving_replicas(
      const Node& node, const Excess& excess, const std::vector<NodeIndex>& spare_nodes) const;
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
  // By the first node of an overcommitted disk: when a move off it was last under way.
  absl::flat_hash_map<NodeIndex, Time> unloading_times_;
  // By node: its largest replica for which gather_spare() may keep room.
  absl::flat_hash_map<NodeIndex, std::uint64_t> largest_sizes_;
};

}  // namespace bulkhead::placement
