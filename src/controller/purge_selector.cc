#include "controller/purge_selector.h"

#include "controller/segment_rules.h"
#include "protocol/recovery_reserve.h"

namespace bulkhead {

PurgeSelector::PurgeSelector(const ZoneState& zone, const std::set<std::string>& excluded_servers,
                             std::string tenant)
    : zone_(zone), tenant_(std::move(tenant)) {
  for (const auto& [id, node] : zone.nodes.get_nodes()) {
    if (!node.is_up() || !zone.nodes.is_in_service(id)) continue;
    const VolumeTable::NodeUsage& usage = zone.volumes.get_node_usage(id);
    const std::uint64_t capacity = node.record.description().capacity_bytes();
    const NodeSpace space{
        .rack = node.record.description().rack(),
        .takes_replicas = !excluded_servers.contains(node.get_member().server_name()),
        .free_bytes = capacity - std::min(capacity, usage.allocated_bytes),
        .purgeable_bytes = usage.soft_deleted_bytes};
    nodes_.emplace(id, space);
    capacity_bytes_ += capacity;
    free_bytes_ += space.free_bytes;
    purgeable_bytes_ += space.purgeable_bytes;
  }
}

void PurgeSelector::limit_free_space(const pb::RecoveryStatus& status, bool counts_reservations) {
  const auto& limits =
      counts_reservations ? status.target_free_bytes() : status.target_reported_free_bytes();
  for (int index = 0; index < std::min(status.target_node_ids_size(), limits.size()); ++index) {
    const auto node = nodes_.find(NodeId(status.target_node_ids(index)));
    if (node == nodes_.end() || node->second.free_bytes <= limits[index]) continue;
    free_bytes_ -= node->second.free_bytes - limits[index];
    node->second.free_bytes = limits[index];
  }
}

bool PurgeSelector::add_replicas(int count, std::uint64_t size_bytes,
                                 std::set<std::string_view> used_racks) {
  for (; count > 0; --count) {
    if (!add_replica(size_bytes, used_racks, [](NodeId) { return true; })) return false;
  }
  return true;
}

bool PurgeSelector::add_pair_among(const std::set<NodeId>& node_ids, std::uint64_t size_bytes) {
  std::set<std::string_view> used_racks;
  const auto is_allowed = [&](NodeId id) { return node_ids.contains(id); };
  if (!add_replica(size_bytes, used_racks, is_allowed)) return false;
  return add_replica(size_bytes, used_racks, is_allowed);
}

// Placement moves the mirror first.
bool PurgeSelector::grow_pair(std::array<NodeId, 2> node_ids, std::uint64_t added_bytes,
                              std::uint64_t size_bytes) {
  if (!nodes_.contains(node_ids[0]) || !nodes_.contains(node_ids[1])) return false;
  std::set<std::string_view> used_racks{nodes_.at(node_ids[0]).rack, nodes_.at(node_ids[1]).rack};
  for (const NodeId id : {node_ids[1], node_ids[0]}) {
    const NodeSpace& space = nodes_.at(id);
    if (space.free_bytes + space.purgeable_bytes >= added_bytes) {
      if (!grow_replica(id, added_bytes)) return false;
      continue;
    }
    used_racks.erase(space.rack);
    if (!add_replica(size_bytes, used_racks, [](NodeId) { return true; })) return false;
  }
  return true;
}

bool PurgeSelector::add_replica(std::uint64_t size_bytes, std::set<std::string_view>& used_racks,
                                absl::FunctionRef<bool(NodeId)> is_allowed) {
  auto best = nodes_.end();
  for (auto node = nodes_.begin(); node != nodes_.end(); ++node) {
    const NodeSpace& space = node->second;
    if (space.takes_replicas && space.free_bytes + space.purgeable_bytes >= size_bytes &&
        (best == nodes_.end() || space.free_bytes > best->second.free_bytes) &&
        !used_racks.contains(space.rack) && is_allowed(node->first)) {
      best = node;
    }
  }
  if (best == nodes_.end() || !grow_replica(best->first, size_bytes)) return false;
  used_racks.insert(best->second.rack);
  return true;
}

bool PurgeSelector::grow_replica(NodeId node_id, std::uint64_t added_bytes) {
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return false;
  NodeSpace& space = node->second;
  const auto has_space = [&] { return space.free_bytes >= added_bytes; };
  select_until(zone_.volumes.get_node_usage(node_id).soft_deleted_pairs, has_space);
  if (!has_space()) return false;
  space.free_bytes -= added_bytes;
  free_bytes_ -= added_bytes;
  return true;
}

bool PurgeSelector::keep_recovery_reserve() {
  const auto reserve =
      static_cast<std::uint64_t>(kRecoveryReserve * static_cast<double>(capacity_bytes_));
  if (free_bytes_ + purgeable_bytes_ < reserve) return false;
  select_until(zone_.volumes.get_soft_deleted_volumes(), [&] { return free_bytes_ >= reserve; });
  return free_bytes_ >= reserve;
}

void PurgeSelector::select_until(const VolumeTable::DeletionOrder& pairs,
                                 absl::FunctionRef<bool()> is_done) {
  for (const bool is_own_only : {true, false}) {
    for (auto entry = pairs.begin(); entry != pairs.end() && !is_done(); ++entry) {
      const pb::VolumeRecord& pair = *zone_.volumes.find(entry->second);
      if (!is_own_only || pair.tenant() == tenant_) select_volume(get_owner_id(pair));
    }
  }
}

void PurgeSelector::select_volume(VolumeId id) {
  const pb::VolumeRecord* volume = zone_.volumes.find(id);
  if (volume == nullptr || !is_purgeable(*volume) || !selected_ids_.insert(id).second) return;
  for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, *volume)) {
    for (const std::uint64_t node_id : {pair->primary_node_id(), pair->mirror_node_id()}) {
      const auto node = nodes_.find(NodeId(node_id));
      if (node == nodes_.end()) continue;
      const std::uint64_t size =
          std::min(get_allocated_size(pair->size_bytes()), node->second.purgeable_bytes);
      node->second.purgeable_bytes -= size;
      node->second.free_bytes += size;
      purgeable_bytes_ -= size;
      free_bytes_ += size;
    }
  }
}

}  // namespace bulkhead
