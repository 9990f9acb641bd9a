#include "controller/state/node_table.h"

#include "controller/state/etcd_keys.h"
#include "controller/state/shared_fields.h"

namespace bulkhead {

bool is_lower_mark(const pb::DiskMark& left, const pb::DiskMark& right) {
  return std::pair(left.incarnation(), left.position()) <
         std::pair(right.incarnation(), right.position());
}

bool has_same_addresses(const pb::Member& left, const pb::Member& right) {
  return left.address() == right.address() && left.recovery_address() == right.recovery_address();
}

pb::ReplicaCondition::State NodeState::get_condition(VolumeId id) const {
  const auto iterator = conditions.find(id);
  return iterator == conditions.end() ? pb::ReplicaCondition::PAIRED : iterator->second;
}

const pb::KeptCopy* NodeState::find_former_replica() const {
  for (const auto& [id, copy] : kept_copies) {
    if (copy.reason() != pb::KeptCopy::UNTRUSTED_MEMBER) return &copy;
  }
  return nullptr;
}

void NodeTable::load_record(pb::NodeRecord record) {
  NodeState& node = get_node(NodeId(record.description().member().node_id()));
  node.stored_mark = record.mark();
  node.liveness = record.is_replaced() ? Liveness::kDown : Liveness::kUnknown;
  if (record.is_unreported()) unreported_node_ = &node;
  if (!record.is_replaced()) {
    ++loaded_counts_[{record.description().member().server_name(),
                      record.description().shard_index()}];
  }
  node.record = std::move(record);
}

NodeState& NodeTable::get_node(NodeId id) {
  NodeState*& node = index_[id];
  if (node == nullptr) {
    node = &nodes_[id];
    node->record.mutable_description()->mutable_member()->set_node_id(id);
  }
  return *node;
}

const NodeState* NodeTable::find(NodeId id) const {
  const auto iterator = index_.find(id);
  return iterator == index_.end() ? nullptr : iterator->second;
}

bool NodeTable::is_in_service(NodeId id) const {
  const NodeState* node = find(id);
  return node != nullptr && node->record.issued_incarnation() != 0 && !node->record.is_replaced();
}

std::vector<NodeId> NodeTable::list_server_nodes(const std::string& server_name) const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (node.get_member().server_name() == server_name && !node.record.is_replaced()) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<NodeId> NodeTable::update_description(const pb::NodeDescription& description) {
  const pb::Member& member = description.member();
  NodeState& node = get_node(NodeId(member.node_id()));
  const bool is_known = is_in_service(NodeId(member.node_id())) &&
                        node.get_member().server_name() == member.server_name() &&
                        std::ranges::equal(node.record.description().server_node_ids(),
                                           description.server_node_ids());
  if (!node.get_member().address().empty() && !has_same_addresses(node.get_member(), member)) {
    node.record.set_has_moved(true);
  }
  *node.record.mutable_description() = description;
  node.record.set_is_replaced(false);
  node.record.set_is_removed(false);
  const int loaded_count =
      std::exchange(loaded_counts_[{member.server_name(), description.shard_index()}], 0);
  if (is_known && loaded_count < 2) return {};
  // The id 0 stands for a disk that the server could not open, which may hold any of its nodes.
  if (std::ranges::count(description.server_node_ids(), 0U) != 0) return {};
  std::vector<NodeId> replaced_ids = list_server_nodes(member.server_name());
  std::erase_if(replaced_ids, [&](NodeId id) {
    if (const auto& ids = description.server_node_ids(); !ids.empty()) {
      return id == member.node_id() || std::ranges::count(ids, std::uint64_t{id}) != 0;
    }
    // A node that is known only from a rebuilt config has no shard index or capacity.
    const pb::NodeDescription& other = find(id)->record.description();
    const bool is_same_shard = other.capacity_bytes() == 0
                                   ? has_same_addresses(other.member(), member)
                                   : other.shard_index() == description.shard_index();
    return id == member.node_id() || !is_same_shard;
  });
  return replaced_ids;
}

void NodeTable::store_record(NodeId id, Callback on_stored) {
  const auto [iterator, is_idle] = next_writes_.try_emplace(id);
  iterator->second.push_back(std::move(on_stored));
  if (is_idle) write_record(id, std::exchange(iterator->second, {}));
}

void NodeTable::write_record(NodeId id, std::vector<Callback> callbacks) {
  NodeState& node = get_node(id);
  auto on_committed = [this, id, &node, mark = node.record.mark(),
                       callbacks = std::move(callbacks)]() mutable {
    node.stored_mark = std::move(mark);
    if (std::vector<Callback> next = std::exchange(next_writes_.at(id), {}); next.empty()) {
      next_writes_.erase(id);
    } else {
      write_record(id, std::move(next));
    }
    for (Callback& callback : callbacks) {
      if (callback) callback();
    }
  };
  writer_.write(RecordWriter::Priority::kReconfiguration,
                {get_node_key(id), node.record.SerializeAsString()}, std::move(on_committed));
}

void NodeTable::fill_config(const pb::VolumeRecord& record, pb::VolumeConfig& config) const {
  const auto fill_member = [this](NodeId id, pb::Member& member) {
    if (const NodeState* node = find(id)) member = node->get_member();
    member.set_node_id(id);
  };
  fill_member(NodeId(record.primary_node_id()), *config.mutable_primary());
  fill_member(NodeId(record.mirror_node_id()), *config.mutable_mirror());
  copy_shared_fields(record, config);
  config.set_were_replicas_created(record.were_replicas_created());
  if (record.iops_limit() != 0 || record.bytes_per_second_limit() != 0) {
    config.mutable_limits()->set_iops(record.iops_limit());
    config.mutable_limits()->set_bytes_per_second(record.bytes_per_second_limit());
  }
}

}  // namespace bulkhead
