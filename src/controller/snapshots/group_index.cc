#include "controller/snapshots/group_index.h"

#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

std::vector<std::uint64_t> list_group_ids(const pb::VolumeRecord& record) {
  if (record.is_deleted() || is_soft_deleted(record) || get_segment_index(record) != 0) return {};
  const pb::SnapshotCatalog& catalog = record.snapshots();
  std::set<std::uint64_t> ids{catalog.pending_label().group_id(), catalog.deleted_group_id()};
  for (const pb::SnapshotPlan::Entry& entry : catalog.entries())
    ids.insert(entry.label().group_id());
  return {ids.upper_bound(0), ids.end()};
}

}  // namespace

// A volume that has no snapshot left is in neither list, so a new leader may answer the repeated
// deletion of its last group with NOT_FOUND.
GroupIndex::GroupIndex(const VolumeTable& volumes) {
  for (const VolumeId id : volumes.get_snapshotted_ids()) update_volume(*volumes.find(id));
  for (const VolumeId id : volumes.get_operation_ids()) update_volume(*volumes.find(id));
}

std::vector<std::uint64_t> GroupIndex::update_volume(const pb::VolumeRecord& record) {
  const VolumeId id(record.volume_id());
  if (!record.has_snapshots() && !group_ids_.contains(id)) return {};
  const std::vector<std::uint64_t> group_ids = list_group_ids(record);
  std::vector<std::uint64_t> changed_ids;
  std::ranges::set_symmetric_difference(std::exchange(group_ids_[id], group_ids), group_ids,
                                        std::back_inserter(changed_ids));
  if (group_ids.empty()) group_ids_.erase(id);
  for (const std::uint64_t group_id : changed_ids) {
    absl::btree_set<VolumeId>& volume_ids = volume_ids_[group_id];
    if (volume_ids.insert(id).second) {
      tenants_and_groups_.emplace(record.tenant(), group_id);
    } else if (volume_ids.erase(id); volume_ids.empty()) {
      volume_ids_.erase(group_id);
      tenants_and_groups_.erase({record.tenant(), group_id});
    }
  }
  return changed_ids;
}

std::vector<VolumeId> GroupIndex::list_volume_ids(std::uint64_t group_id) const {
  const auto found = volume_ids_.find(group_id);
  if (found == volume_ids_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

std::uint64_t GroupIndex::find_next_group(const std::string& tenant, std::uint64_t group_id) const {
  const auto next = tenants_and_groups_.upper_bound({tenant, group_id});
  return next != tenants_and_groups_.end() && next->first == tenant ? next->second : 0;
}

}  // namespace bulkhead
