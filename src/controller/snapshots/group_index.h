#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "controller/state/volume_table.h"

namespace bulkhead {

// The volumes of each group snapshot. A group has no record of its own: it is the snapshots whose
// labels have its id, so it outlives a loss of etcd as they do.
class GroupIndex {
 public:
  explicit GroupIndex(const VolumeTable& volumes);

  // Call with each published record. Returns the groups that the volume has joined or left.
  std::vector<std::uint64_t> update_volume(const pb::VolumeRecord& record);

  // Those with a pending or created snapshot of the group, and those whose last deleted group it
  // is.
  [[nodiscard]] std::vector<VolumeId> list_volume_ids(std::uint64_t group_id) const;
  // The lowest id above `group_id` among the tenant's groups, or 0.
  [[nodiscard]] std::uint64_t find_next_group(const std::string& tenant,
                                              std::uint64_t group_id) const;

 private:
  absl::btree_map<VolumeId, std::vector<std::uint64_t>> group_ids_;  // Each list is sorted.
  absl::btree_map<std::uint64_t, absl::btree_set<VolumeId>> volume_ids_;
  absl::btree_set<std::pair<std::string, std::uint64_t>> tenants_and_groups_;
};

}  // namespace bulkhead
