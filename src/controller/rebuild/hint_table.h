#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/types.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

// The hints that nodes have reported or have been sent in this term. See HintManager.
class HintTable {
 public:
  using Sizes = std::map<NodeId, std::size_t>;  // Of one volume's hints, by holder.

  // Half of the store's limit on a node's metadata.
  static constexpr std::size_t kMaxBytesPerNode = 128 * kKiB;

  [[nodiscard]] bool has_room(NodeId node_id, const pb::VolumeConfig& hint) const;
  // Replaces the node's previous hint of the volume.
  void add_hint(NodeId node_id, const pb::VolumeConfig& hint);
  void erase_hint(NodeId node_id, VolumeId id);  // The hint must exist.
  Sizes extract_hints(VolumeId id);
  [[nodiscard]] const absl::btree_map<VolumeId, Sizes>& get_hints() const { return hints_; }

 private:
  absl::btree_map<VolumeId, Sizes> hints_;
  absl::flat_hash_map<NodeId, std::size_t> bytes_by_node_;
};

}  // namespace bulkhead
