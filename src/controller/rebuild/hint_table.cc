#include "controller/rebuild/hint_table.h"

namespace bulkhead {

bool HintTable::has_room(NodeId node_id, const pb::VolumeConfig& hint) const {
  const auto total = bytes_by_node_.find(node_id);
  std::size_t bytes = total != bytes_by_node_.end() ? total->second : 0;
  if (const auto sizes = hints_.find(VolumeId(hint.volume_id()));
      sizes != hints_.end() && sizes->second.contains(node_id)) {
    bytes -= sizes->second.at(node_id);
  }
  return bytes + hint.ByteSizeLong() <= kMaxBytesPerNode;
}

void HintTable::add_hint(NodeId node_id, const pb::VolumeConfig& hint) {
  std::size_t& size = hints_[VolumeId(hint.volume_id())][node_id];
  bytes_by_node_[node_id] -= size;
  size = hint.ByteSizeLong();
  bytes_by_node_[node_id] += size;
}

void HintTable::erase_hint(NodeId node_id, VolumeId id) {
  Sizes& sizes = hints_.at(id);
  bytes_by_node_[node_id] -= sizes.extract(node_id).mapped();
  if (sizes.empty()) hints_.erase(id);
}

HintTable::Sizes HintTable::extract_hints(VolumeId id) {
  auto entry = hints_.extract(id);
  if (!entry) return {};
  for (const auto& [node_id, size] : entry.mapped()) bytes_by_node_[node_id] -= size;
  return std::move(entry.mapped());
}

}  // namespace bulkhead
