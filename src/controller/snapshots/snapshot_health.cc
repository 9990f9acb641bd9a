#include "controller/snapshots/snapshot_health.h"

#include "controller/status/zone_views.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxLastSnapshotVolumeCount = 1000;

bool is_node_up(const ZoneState& zone, NodeId id) {
  const NodeState* node = zone.nodes.find(id);
  return node != nullptr && node->is_up();
}

bool has_unavailable_pair(const ZoneState& zone, VolumeId id) {
  const pb::VolumeRecord& volume = *zone.volumes.find(id);
  const std::uint64_t pair_count = volume.has_layout() ? count_segments(volume.layout()) : 1;
  for (std::uint64_t index = 0; index < pair_count; ++index) {
    const pb::VolumeRecord* pair = zone.volumes.find(id + index);
    if (pair == nullptr || is_volume_unavailable(zone, *pair)) return true;
  }
  return false;
}

}  // namespace

SnapshotHealth summarize_snapshot_health(const ZoneState& zone) {
  SnapshotHealth health;
  for (const auto& [id, pair] : zone.snapshots.get_degraded_pairs()) {
    const VolumeId volume_id = zone.volumes.get_owner_id(id);
    const bool is_available =
        !pair.has_snapshot_without_holder &&
        std::ranges::all_of(pair.sole_holder_ids, std::bind_front(is_node_up, std::cref(zone)));
    (is_available ? health.degraded_volume_ids : health.unavailable_volume_ids).insert(volume_id);
    for (const NodeId node_id : pair.supplier_ids) {
      health.supplied_volume_ids.try_emplace(node_id, volume_id);
      if (!is_available && is_node_up(zone, node_id))
        health.recoverable_volume_ids.insert(volume_id);
    }
  }
  const bool has_down_node = std::ranges::any_of(zone.nodes.get_nodes(), [&](const auto& entry) {
    return !entry.second.is_up() && zone.nodes.is_in_service(entry.first);
  });
  for (const auto& [time, id] : zone.volumes.get_soft_deleted_volumes()) {
    health.degraded_volume_ids.erase(id);
    if (health.unavailable_volume_ids.erase(id) > 0 ||
        (has_down_node && has_unavailable_pair(zone, id))) {
      health.unavailable_deleted_volume_ids.insert(id);
    }
  }
  for (const VolumeId id : health.unavailable_volume_ids) health.degraded_volume_ids.erase(id);
  return health;
}

const pb::SnapshotPlan::Entry* find_last_snapshot_copy(const ZoneState& zone,
                                                       const pb::VolumeRecord& pair,
                                                       const absl::btree_set<NodeId>& node_ids) {
  const VolumeId id(pair.volume_id());
  for (const pb::SnapshotPlan::Entry& entry : pair.snapshots().entries()) {
    CutQuality selected_quality = CutQuality::kMissing;
    CutQuality other_quality = CutQuality::kMissing;
    for (const auto& [node_id, report] : zone.snapshots.get_reports(id)) {
      // No member fetches from a cached copy or a standby.
      if (!is_node_up(zone, node_id) ||
          !(is_member(pair, node_id) || zone.nodes.find(node_id)->kept_copies.contains(id)))
        continue;
      CutQuality& quality = node_ids.contains(node_id) ? selected_quality : other_quality;
      quality = std::max(quality, get_cut_quality(report, entry));
    }
    if (selected_quality > other_quality) return &entry;
  }
  return nullptr;
}

void add_last_snapshot_volumes(const ZoneState& zone, const pb::ListNodes& request,
                               pb::ZoneStatus& status) {
  absl::btree_set<NodeId> node_ids;
  for (const std::string& name : request.stopping_server_names()) {
    for (const NodeId id : zone.nodes.list_server_nodes(name)) node_ids.insert(id);
  }
  if (node_ids.empty()) return;
  absl::btree_set<VolumeId> volume_ids;
  const auto is_selected = [&](NodeId id) { return node_ids.contains(id); };
  for (const auto& [id, pair] : zone.snapshots.get_degraded_pairs()) {
    // A new leader may not have heard yet what the member holds.
    const auto is_unreported_member = [&, id = id](NodeId node_id) {
      return !zone.nodes.find(node_id)->is_presumed_down() &&
             zone.volumes.get_node_usage(node_id).volume_ids.contains(id) &&
             !zone.snapshots.get_reports(id).contains(node_id);
    };
    const bool has_selected_holder = std::ranges::any_of(pair.sole_holder_ids, is_selected) ||
                                     std::ranges::any_of(pair.supplier_ids, is_selected);
    if ((pair.has_snapshot_without_holder && std::ranges::any_of(node_ids, is_unreported_member)) ||
        (has_selected_holder &&
         find_last_snapshot_copy(zone, *zone.volumes.find(id), node_ids) != nullptr)) {
      volume_ids.insert(zone.volumes.get_owner_id(id));
    }
    if (volume_ids.size() == kMaxLastSnapshotVolumeCount) break;
  }
  for (const VolumeId id : volume_ids) status.add_last_snapshot_volume_ids(id);
}

}  // namespace bulkhead
