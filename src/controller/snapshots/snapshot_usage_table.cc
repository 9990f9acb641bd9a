#include "controller/snapshots/snapshot_usage_table.h"

namespace bulkhead {

void SnapshotUsageTable::apply_heartbeat(NodeId node_id, const pb::Heartbeat& heartbeat,
                                         bool is_first) {
  node_spaces_.apply_heartbeat(node_id, heartbeat, is_first);
  if (is_first) {
    for (auto entry = usages_.lower_bound({node_id, VolumeId()});
         entry != usages_.end() && entry->first.first == node_id;) {
      const VolumeId id = entry->first.second;
      entry = usages_.erase(entry);
      update_pair(id);
    }
  }
  for (const pb::SnapshotUsage& usage : heartbeat.snapshot_usages()) {
    const VolumeId id(usage.volume_id());
    if (usage.held_bytes() == 0 && usage.unshared_bytes() == 0 && usage.pinned_bytes() == 0 &&
        !usage.is_waiting_for_space() && !usage.is_waiting_for_credit()) {
      usages_.erase({node_id, id});
    } else {
      usages_[{node_id, id}] = usage;
    }
    update_pair(id);
  }
}

void SnapshotUsageTable::update_pair(VolumeId id) {
  node_spaces_.update_pair(id);
  if (const auto charge = charges_.extract(id)) {
    const auto total = tenant_bytes_.find(charge.mapped().tenant);
    total->second -= charge.mapped().held_bytes;
    if (total->second == 0) tenant_bytes_.erase(total);
  }
  const pb::VolumeRecord* pair = usages_.empty() ? nullptr : volumes_.find(id);
  const std::uint64_t held_bytes =
      pair != nullptr && !is_soft_deleted(*pair) ? get_pair_usage(*pair).held_bytes() : 0;
  if (held_bytes == 0) return;
  charges_[id] = {pair->tenant(), held_bytes};
  tenant_bytes_[pair->tenant()] += held_bytes;
}

pb::SnapshotUsage SnapshotUsageTable::get_pair_usage(const pb::VolumeRecord& pair) const {
  pb::SnapshotUsage total;
  for (const NodeId node_id : {NodeId(pair.primary_node_id()), NodeId(pair.mirror_node_id())}) {
    const auto entry = usages_.find({node_id, VolumeId(pair.volume_id())});
    if (entry == usages_.end() || !is_member(pair, node_id)) continue;
    const pb::SnapshotUsage& usage = entry->second;
    total.set_held_bytes(std::max(total.held_bytes(), usage.held_bytes()));
    // A member that has yet to fetch the snapshots shares nothing with them.
    if (usage.held_bytes() == total.held_bytes()) total.set_unshared_bytes(usage.unshared_bytes());
    if (node_id != pair.primary_node_id()) continue;
    total.set_is_waiting_for_space(usage.is_waiting_for_space());
    total.set_is_waiting_for_credit(usage.is_waiting_for_credit());
  }
  return total;
}

std::uint64_t SnapshotUsageTable::get_pinned_bytes(VolumeId id, NodeId node_id) const {
  const auto entry = usages_.find({node_id, id});
  return entry != usages_.end() ? entry->second.pinned_bytes() : 0;
}

std::uint64_t SnapshotUsageTable::get_tenant_bytes(const std::string& tenant) const {
  const auto total = tenant_bytes_.find(tenant);
  return total != tenant_bytes_.end() ? total->second : 0;
}

}  // namespace bulkhead
