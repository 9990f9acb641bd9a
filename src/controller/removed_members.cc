#include "controller/removed_members.h"

#include <set>
#include <string>

namespace bulkhead {
namespace {

// A member of an older pair is of no use, because no history reaches back to it.
constexpr std::size_t kMaxRemovedNodeCount = 24;

}  // namespace

std::vector<NodeId> list_possible_holder_ids(const ZoneState& zone, const pb::VolumeRecord& pair) {
  std::vector<NodeId> ids;
  for (const NodeId id : convert_integers<NodeId>(pair.removed_node_ids())) {
    const NodeState* node = zone.nodes.find(id);
    if (node == nullptr || node->record.is_replaced() || is_member(pair, id)) continue;
    if (!node->is_up() || node->kept_copies.contains(VolumeId(pair.volume_id()))) ids.push_back(id);
  }
  return ids;
}

void record_removed_member(const ZoneState& zone, NodeId removed_id, pb::VolumeRecord& pair) {
  std::vector<NodeId> ids = list_possible_holder_ids(zone, pair);
  std::erase(ids, removed_id);
  if (ids.size() == kMaxRemovedNodeCount) ids.erase(ids.begin());
  ids.push_back(removed_id);
  pair.mutable_removed_node_ids()->Assign(ids.begin(), ids.end());
}

void add_absent_former_members(const ZoneState& zone, VolumeId first_id, VolumeId end_id,
                               pb::Volume& volume) {
  std::set<std::string> names;
  for (const auto& [node_id, node] : zone.nodes.get_nodes()) {
    for (auto count = node.bad_block_counts.lower_bound(first_id);
         count != node.bad_block_counts.end() && count->first < end_id; ++count) {
      const pb::VolumeRecord* pair = zone.volumes.find(count->first);
      if (pair == nullptr || !is_member(*pair, node_id)) continue;
      for (const NodeId id : list_possible_holder_ids(zone, *pair)) {
        if (!zone.nodes.find(id)->is_up()) names.insert(zone.nodes.get_server_name(id));
      }
    }
  }
  for (const std::string& name : names) volume.add_absent_former_members(name);
}

}  // namespace bulkhead
