#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "controller/nodes/failure_detector.h"
#include "controller/state/record_writer.h"
#include "protocol/controller_record.pb.h"
#include "protocol/node_health.h"
#include "protocol/node_record.pb.h"

namespace bulkhead {

bool is_lower_mark(const pb::DiskMark& left, const pb::DiskMark& right);
bool has_same_addresses(const pb::Member& left, const pb::Member& right);

// What the leader knows of a node. Only `record` outlives the term.
struct NodeState {
  pb::NodeRecord record;  // May be ahead of etcd.
  pb::DiskMark stored_mark;
  Liveness liveness = Liveness::kUnknown;
  bool has_registered = false;  // In this term, and with nothing that etcd lacks.
  NodeHealth reported_health = NodeHealth::kHealthy;
  // The node's replicas that are not paired.
  absl::btree_map<VolumeId, pb::ReplicaCondition::State> conditions;
  absl::btree_map<VolumeId, std::uint64_t> bad_block_counts;  // None is 0.
  absl::btree_map<VolumeId, std::uint64_t> conflict_counts;   // Likewise.
  absl::btree_set<VolumeId> relayed_ids;
  absl::btree_set<VolumeId> undersized_ids;  // See Heartbeat.undersized_volume_ids.
  bool is_awaiting_space = false;
  absl::btree_map<VolumeId, pb::KeptCopy> kept_copies;
  // The replicas of its last registration whose volumes had no record.
  absl::btree_set<VolumeId> unknown_ids;
  // The peers, former ones too, that have been told that it is down.
  absl::btree_set<NodeId> notified_ids;

  [[nodiscard]] const pb::Member& get_member() const { return record.description().member(); }
  [[nodiscard]] NodeId get_id() const { return NodeId(get_member().node_id()); }
  [[nodiscard]] bool is_up() const { return liveness == Liveness::kUp; }
  [[nodiscard]] bool is_resigning() const { return reported_health != NodeHealth::kHealthy; }
  [[nodiscard]] bool is_presumed_down() const {
    return liveness == Liveness::kSuspected || liveness == Liveness::kDown;
  }
  [[nodiscard]] pb::ReplicaCondition::State get_condition(VolumeId id) const;
  // A kept copy of a volume of which the node is no member, or null.
  [[nodiscard]] const pb::KeptCopy* find_former_replica() const;
  void raise_mark(const pb::DiskMark& mark) {
    if (is_lower_mark(record.mark(), mark)) *record.mutable_mark() = mark;
  }
};

// The zone's nodes. An entry is never erased, so references last as long as the table.
class NodeTable {
 public:
  explicit NodeTable(RecordWriter& writer) : writer_(writer) {}

  void load_record(pb::NodeRecord record);
  // Adds an entry, in memory only, if there is none.
  NodeState& get_node(NodeId id);
  [[nodiscard]] const NodeState* find(NodeId id) const;
  // Empty for an unknown node.
  [[nodiscard]] std::string get_server_name(NodeId id) const {
    const NodeState* node = find(id);
    return node != nullptr ? node->get_member().server_name() : "";
  }
  // Whether the node has registered, and has been neither replaced nor removed.
  [[nodiscard]] bool is_in_service(NodeId id) const;
  [[nodiscard]] const std::map<NodeId, NodeState>& get_nodes() const { return nodes_; }

  // One of the nodes that were unreported when this term began, or null.
  [[nodiscard]] const NodeState* find_unreported_node() const { return unreported_node_; }
  [[nodiscard]] std::vector<NodeId> list_server_nodes(const std::string& server_name) const;

  // Puts the node in service. Returns the nodes that it replaces: its server's earlier disks.
  std::vector<NodeId> update_description(const pb::NodeDescription& description);
  // Writes the node's record as it is now or later. Concurrent calls share writes.
  void store_record(NodeId id, Callback on_stored = {});

  // The record with its members' current addresses.
  void fill_config(const pb::VolumeRecord& record, pb::VolumeConfig& config) const;

 private:
  void write_record(NodeId id, std::vector<Callback> callbacks);

  RecordWriter& writer_;
  std::map<NodeId, NodeState> nodes_;
  absl::flat_hash_map<NodeId, NodeState*> index_;
  // How many nodes in service this term has loaded for each server name and shard index. There are
  // two if the previous leader stored only half of a disk's replacement.
  absl::flat_hash_map<std::pair<std::string, std::uint32_t>, int> loaded_counts_;
  const NodeState* unreported_node_ = nullptr;
  // For each node with a write in flight, the callbacks of the next one.
  std::map<NodeId, std::vector<Callback>> next_writes_;
};

}  // namespace bulkhead
