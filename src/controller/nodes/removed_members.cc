#include "controller/nodes/removed_members.h"

#include <algorithm>
#include <set>
#include <string>

namespace bulkhead {
namespace {

// A member of an older pair is of no use, because no history reaches back to it.
constexpr std::size_t kMaxRemovedNodeCount = 24;

std::vector<NodeId> list_recorded_holder_ids(const ZoneState& zone, const pb::VolumeRecord& pair) {
  std::vector<NodeId> ids;
  for (const NodeId id : convert_integers<NodeId>(pair.removed_node_ids())) {
    const NodeState* node = zone.nodes.find(id);
    if (node == nullptr || node->record.is_replaced() || is_member(pair, id)) continue;
    if (!node->is_up() || node->kept_copies.contains(VolumeId(pair.volume_id()))) ids.push_back(id);
  }
  return ids;
}

// A release before 0.4.0 records no removal, and a rebuild loses them. So a node that has been away
// since either may keep a copy of any pair. One that has been back has reported its copies, of
// which a later term knows only that there were some.
bool may_keep_unrecorded_copy(const NodeState& node, VolumeId id) {
  if (node.is_up() || node.record.is_replaced()) return false;
  return node.record.is_unreported() ||
         to_feature_level(node.record.description().supported_feature_level()) <
             FeatureLevel::kLevel3 ||
         node.kept_copies.contains(id) ||
         (node.record.has_nonmember_replicas() && node.kept_copies.empty());
}

}  // namespace

bool has_reported_bad_blocks(const ZoneState& zone, NodeId node_id, VolumeId id) {
  const NodeState* node = zone.nodes.find(node_id);
  return (node != nullptr && node->bad_block_counts.contains(id)) ||
         std::ranges::any_of(zone.snapshots.get_report(id, node_id).snapshots(),
                             &pb::HeldSnapshot::is_damaged);
}

std::vector<NodeId> list_possible_holder_ids(const ZoneState& zone, const pb::VolumeRecord& pair) {
  std::vector<NodeId> ids = list_recorded_holder_ids(zone, pair);
  // Nobody has been removed from a pair in its first epoch.
  if (pair.epoch() <= 1) return ids;
  for (const auto& [id, node] : zone.nodes.get_nodes()) {
    if (may_keep_unrecorded_copy(node, VolumeId(pair.volume_id())) && !is_member(pair, id) &&
        std::ranges::count(ids, id) == 0) {
      ids.push_back(id);
    }
  }
  if (zone.is_rebuild_unaccepted) ids.push_back(kUnknownNodeId);
  return ids;
}

void record_removed_member(const ZoneState& zone, NodeId removed_id, pb::VolumeRecord& pair) {
  std::vector<NodeId> ids = list_recorded_holder_ids(zone, pair);
  std::erase(ids, removed_id);
  if (ids.size() == kMaxRemovedNodeCount) ids.erase(ids.begin());
  ids.push_back(removed_id);
  pair.mutable_removed_node_ids()->Assign(ids.begin(), ids.end());
}

void record_unproven_member(NodeId id, pb::VolumeRecord& pair) {
  auto& ids = *pair.mutable_unproven_node_ids();
  if (std::ranges::count(ids, std::uint64_t{id}) > 0) return;
  if (std::ssize(ids) == static_cast<std::ptrdiff_t>(kMaxRemovedNodeCount)) ids.erase(ids.begin());
  ids.Add(id);
}

bool has_absent_unproven_member(const ZoneState& zone, const pb::VolumeRecord& pair) {
  return std::ranges::any_of(pair.unproven_node_ids(), [&](std::uint64_t id) {
    const NodeState* node = zone.nodes.find(NodeId(id));
    return node != nullptr && !node->is_up() && !node->record.is_replaced();
  });
}

void add_absent_former_members(const ZoneState& zone, VolumeId first_id, VolumeId end_id,
                               pb::Volume& volume) {
  std::set<std::string> names;
  for (VolumeId pair_id = first_id; pair_id < end_id; ++pair_id) {
    const pb::VolumeRecord* pair = zone.volumes.find(pair_id);
    if (pair == nullptr ||
        !(has_reported_bad_blocks(zone, NodeId(pair->primary_node_id()), pair_id) ||
          has_reported_bad_blocks(zone, NodeId(pair->mirror_node_id()), pair_id))) {
      continue;
    }
    for (const NodeId id : list_possible_holder_ids(zone, *pair)) {
      if (id == kUnknownNodeId) {
        names.emplace();
      } else if (!zone.nodes.find(id)->is_up()) {
        names.insert(zone.nodes.get_server_name(id));
      }
    }
  }
  for (const std::string& name : names) volume.add_absent_former_members(name);
}

}  // namespace bulkhead
