#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <string>

#include "controller/space/node_space_table.h"
#include "controller/state/volume_table.h"

namespace bulkhead {

// The space that snapshots hold, as the members have reported it in this term.
class SnapshotUsageTable {
 public:
  explicit SnapshotUsageTable(const VolumeTable& volumes) : volumes_(volumes) {}

  void apply_heartbeat(NodeId node_id, const pb::Heartbeat& heartbeat, bool is_first);
  // Call when the pair's record has changed.
  void update_pair(VolumeId id);

  // The higher values of the two members, and whether the primary waits for space.
  [[nodiscard]] pb::SnapshotUsage get_pair_usage(const pb::VolumeRecord& pair) const;
  // See SnapshotUsage.pinned_bytes.
  [[nodiscard]] std::uint64_t get_pinned_bytes(VolumeId id, NodeId node_id) const;
  // The sum of `held_bytes` over the tenant's pairs that are not deleted.
  [[nodiscard]] std::uint64_t get_tenant_bytes(const std::string& tenant) const;
  [[nodiscard]] const NodeSpaceTable& get_node_spaces() const { return node_spaces_; }

 private:
  struct Charge {
    std::string tenant;
    std::uint64_t held_bytes = 0;
  };

  const VolumeTable& volumes_;
  NodeSpaceTable node_spaces_{volumes_};
  absl::btree_map<std::pair<NodeId, VolumeId>, pb::SnapshotUsage> usages_;
  absl::flat_hash_map<VolumeId, Charge> charges_;
  absl::flat_hash_map<std::string, std::uint64_t> tenant_bytes_;
};

}  // namespace bulkhead
