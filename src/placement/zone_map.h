#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "common/status.h"
#include "placement/domain_index.h"
#include "placement/group_index.h"
#include "placement/holder_index.h"
#include "placement/node.h"
#include "placement/slow_node_detector.h"

namespace bulkhead::placement {

// Gives each distinct name a small number, counting from 0.
class NameTable {
 public:
  std::uint32_t intern_name(const std::string& name) {
    const auto [found, is_new] = numbers_.try_emplace(name, names_.size());
    if (is_new) names_.push_back(name);
    return found->second;
  }
  [[nodiscard]] const std::string& get_name(std::uint32_t number) const { return names_[number]; }
  [[nodiscard]] std::size_t get_size() const { return names_.size(); }

 private:
  absl::flat_hash_map<std::string, std::uint32_t> numbers_;
  std::vector<std::string> names_;
};

// The zone's nodes, their space and their health, rebuilt from reports by each leader.
class ZoneMap {
 public:
  using FreeIndex = placement::FreeIndex;

  // Adds the node if it is unknown. References to nodes stay valid.
  Node& intern_node(NodeId id) { return nodes_[intern_index(id)]; }
  Node& describe_node(const pb::NodeDescription& description);
  // Nodes that are missing from `descriptions` were replaced or removed.
  void set_registered_nodes(std::span<const pb::NodeDescription> descriptions);
  // Sets each node's server_bandwidth. Call after the two functions above.
  void sum_server_bandwidths();
  // Returns whether it has changed.
  bool set_overcommit_ratio(double ratio);
  void set_server_modes(const std::map<std::string, ServerMode>& modes);

  // The changes of `report`, if it has any, must be to the lists that the node has here.
  void apply_report(Node& node, const pb::NodeReport& report, Time now);
  void mark_silent(Node& node, Time now);
  // Call a few times a second. Reports may be `receive_delay` late through no fault of the nodes.
  void refresh_health(Time now, Duration receive_delay = {});
  // Steers the next copies away from a node that has not answered one.
  static void record_connection_failure(Node& node, Time now) { node.impaired_at = now; }
  // The nodes whose state or set of replicas has changed since the previous call.
  std::vector<NodeIndex> take_changed_nodes();
  // The replicas of the last report's inventory that are new, or have a new peer or size.
  [[nodiscard]] std::span<const PairId> get_changed_pairs() const { return changed_pair_ids_; }
  // When the next report of a reporting node is overdue.
  [[nodiscard]] Time get_report_deadline(const Node& node) const {
    return *node.reported_at + kReportTimeout + receive_delay_;
  }

  void reserve_space(Node& node, PairId pair_id, std::uint64_t size_bytes, Time now,
                     SpaceAccount::Purpose purpose = SpaceAccount::Purpose::kMember);
  void reserve_growth(Node& node, const SpaceAccount::Growth& growth, Time now);
  void release_space(Node& node, PairId pair_id);
  void set_cleared_volume(const Node& node, PairId pair_id);  // For its whole pool.
  static void add_peer(Node& node, NodeIndex peer);
  static void set_candidate_lag(Node& node, PairId pair_id, std::optional<std::uint64_t> bytes);

  [[nodiscard]] Node& get_node(NodeIndex index) { return nodes_[index]; }
  [[nodiscard]] const Node& get_node(NodeIndex index) const { return nodes_[index]; }
  [[nodiscard]] Node* find_node(NodeId id);
  // These change with the name or an address of any node, and of that node.
  [[nodiscard]] std::uint32_t get_member_version() const { return member_version_; }
  [[nodiscard]] std::uint32_t get_member_version(NodeIndex index) const {
    return member_versions_[index];
  }
  // The nodes that share the node's space, and that node itself, sorted.
  [[nodiscard]] std::vector<NodeIndex> list_pool_nodes(const Node& node);
  [[nodiscard]] const std::deque<Node>& get_nodes() const { return nodes_; }
  [[nodiscard]] std::size_t get_server_count() const { return server_nodes_.size(); }
  [[nodiscard]] std::span<const NodeIndex> get_server_nodes(std::uint32_t server) const {
    return server_nodes_[server];
  }
  [[nodiscard]] GroupIndex& get_groups() { return groups_; }
  [[nodiscard]] const GroupIndex& get_groups() const { return groups_; }
  [[nodiscard]] NameTable& get_tenants() { return tenants_; }
  [[nodiscard]] const NameTable& get_tenants() const { return tenants_; }
  // The servers of `domain`, or else of `rack`, or else the one named, as Node::server by name.
  // Fails if there is none.
  [[nodiscard]] Result<std::map<std::string, std::uint32_t>> find_servers(
      const std::string& server_name, const std::string& rack, const std::string& domain) const;
  // The replicas of a reporting `node` whose peer is in the same rack.
  [[nodiscard]] std::vector<const ReportedReplica*> list_replicas_in_shared_rack(
      const Node& node) const;
  // The nodes that hold a candidate of the volume.
  [[nodiscard]] std::vector<NodeIndex> find_candidate_holders(PairId pair_id) const;
  // Those, and the nodes that hold a cached copy of it.
  [[nodiscard]] std::vector<NodeIndex> find_copy_holders(PairId pair_id) const;
  // Those, and the former members that only wait for audits.
  [[nodiscard]] std::vector<NodeIndex> find_delta_targets(PairId pair_id) const;
  void prefetch_copy_holders(PairId pair_id) const {
    candidate_holders_.prefetch_holders(pair_id);
    cache_holders_.prefetch_holders(pair_id);
  }
  [[nodiscard]] std::vector<NodeIndex> find_kept_copy_holders(PairId pair_id) const;
  // Whether the volume is in use, and so will probably be written again soon.
  [[nodiscard]] bool is_recently_written(const ReportedReplica& replica, Time now) const;

  // The emptiest node of each of `rack_count` racks, the emptiest first. Empty if the zone has too
  // few racks. The members are in two at most, so by default any pair has a target among them.
  // With Distance::kSeparate, they are in different domains as far as the zone has any.
  [[nodiscard]] std::vector<NodeIndex> list_spare_nodes(
      std::size_t rack_count = 3, Distance distance = Distance::kSameDomain) const;

  // These four cover the nodes that accept new replicas.
  [[nodiscard]] const DomainIndex& get_domains() const { return domain_index_; }
  [[nodiscard]] const FreeIndex& get_free_index() const { return free_index_; }
  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }
  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_bytes_; }
  [[nodiscard]] std::uint64_t get_overcommitted_bytes() const { return overcommitted_bytes_; }
  // Whether `size_bytes` more would leave `reserve`, a fraction of the capacity, free.
  [[nodiscard]] bool has_room(std::uint64_t size_bytes, double reserve) const {
    return static_cast<double>(free_bytes_) >=
           static_cast<double>(size_bytes) + reserve * static_cast<double>(capacity_bytes_);
  }
  // The part of the free space that is on slow nodes, and grows as they are evacuated.
  [[nodiscard]] std::uint64_t get_slow_free_bytes() const { return slow_free_bytes_; }
  // What gathering spare room leaves free on its targets. Otherwise a target with snapshots would
  // move a volume back into that room. Only a report of low space shows that a zone has snapshots.
  [[nodiscard]] std::uint64_t get_gathering_margin(const Node& target) const {
    return was_snapshot_space_low_ ? target.space.get_snapshot_margin() : 0;
  }

  // Of all registered nodes, up or not.
  [[nodiscard]] std::uint64_t get_bandwidth() const { return bandwidth_; }
  [[nodiscard]] bool are_all_nodes_reporting() const;
  // Whether every node that reports has sent an inventory.
  [[nodiscard]] bool has_all_inventories() const;
  // Whether volumes miss replicas on so many servers that the cause is probably shared.
  [[nodiscard]] bool is_failure_correlated() const { return is_failure_correlated_; }
  // Likewise for the servers that report, but have lost most of their peers or the controller.
  [[nodiscard]] bool are_many_servers_cut_off() const { return are_many_servers_cut_off_; }

 private:
  // What a node contributes to free_index_ and the totals.
  struct IndexedSpace {
    bool is_indexed = false;
    std::uint64_t free_bytes = 0;
    std::uint64_t free_share = 0;
    std::uint64_t capacity_bytes = 0;
    std::uint64_t overcommitted_share = 0;
  };

  // What tasks depend on: reporting, registered, reported and derived health, mode.
  using NodeState = std::tuple<bool, bool, NodeHealth, NodeHealth, ServerMode>;

  NodeIndex intern_index(NodeId id);
  void apply_candidates(Node& node, const pb::NodeReport& report);
  ReportedReplica to_replica(const pb::ReplicaReport& report, double default_write_seconds,
                             Time now);
  void apply_inventory(Node& node, const pb::NodeReport& report, Time now);
  void count_peers(Node& node) const;
  void set_unreachable_nodes(Node& node, const std::vector<NodeIndex>& indexes, Time now);
  std::vector<NodeIndex> intern_nodes(const google::protobuf::RepeatedField<std::uint64_t>& ids);
  void derive_health(Node& node, Time now);
  // Also for the other nodes of its pool.
  void index_space(const Node& node);
  void index_node_space(const Node& node);

  std::deque<Node> nodes_;
  absl::flat_hash_map<NodeId, NodeIndex> indexes_;
  std::uint32_t member_version_ = 0;
  std::vector<std::uint32_t> member_versions_;  // By NodeIndex.
  NameTable racks_;
  NameTable domains_;
  NameTable servers_;
  std::vector<std::vector<NodeIndex>> server_nodes_;
  NameTable tenants_;
  GroupIndex groups_;
  std::vector<PairId> changed_pair_ids_;
  std::map<std::string, ServerMode> server_modes_;
  HolderIndex candidate_holders_;
  HolderIndex cache_holders_;
  HolderIndex kept_copy_holders_;
  SlowNodeDetector slow_node_detector_;

  std::vector<IndexedSpace> indexed_spaces_;
  FreeIndex free_index_;
  DomainIndex domain_index_;
  std::uint64_t free_bytes_ = 0;
  std::uint64_t slow_free_bytes_ = 0;
  bool was_snapshot_space_low_ = false;  // On any node, during this leader's term.
  std::uint64_t capacity_bytes_ = 0;
  std::uint64_t overcommitted_bytes_ = 0;
  double overcommit_ratio_ = 1;
  std::uint64_t bandwidth_ = 0;
  bool is_failure_correlated_ = false;
  bool are_many_servers_cut_off_ = false;
  Duration receive_delay_{};
  std::vector<NodeState> node_states_;
  absl::btree_set<NodeIndex> changed_nodes_;
};

}  // namespace bulkhead::placement
