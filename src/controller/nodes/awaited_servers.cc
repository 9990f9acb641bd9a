#include "controller/nodes/awaited_servers.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "common/units.h"

namespace bulkhead {

// It reads no record, like count_volumes_by_health().
std::map<std::string, std::uint64_t> count_awaiting_pairs(const ZoneState& zone) {
  absl::flat_hash_set<VolumeId> unproven_ids;
  for (const auto& [node_id, node] : zone.nodes.get_nodes()) {
    if (!node.is_up()) continue;
    for (const auto& [id, state] : node.conditions) {
      if (state == pb::ReplicaCondition::UNPROVEN) unproven_ids.insert(id);
    }
  }
  std::map<std::string, std::uint64_t> counts;
  if (unproven_ids.empty()) return counts;
  for (const auto& [node_id, node] : zone.nodes.get_nodes()) {
    if (node.liveness != Liveness::kDown || node.record.is_replaced()) continue;
    const auto count =
        std::ranges::count_if(zone.volumes.get_node_usage(node_id).volume_ids,
                              [&](VolumeId id) { return unproven_ids.contains(id); });
    if (count > 0) counts[node.get_member().server_name()] += count;
  }
  return counts;
}

std::string describe_awaited_servers(const ZoneState& zone) {
  std::vector<std::string> names;
  for (const auto& [name, count] : count_awaiting_pairs(zone)) names.push_back(name);
  if (names.empty()) return "";
  std::string release = fmt::format(
      "if no disk was restored from an image, `bulkhead recovery release-awaited --force --zone "
      "{}` "
      "releases all their volumes",
      zone.name);
  if (zone.witness_timeout != Duration::zero()) {
    release += fmt::format(", as the witness timeout will {} after most servers have returned",
                           format_duration(zone.witness_timeout));
  }
  return fmt::format(
      "restarted servers cannot show that they have every acknowledged write without {}: start "
      "these first, and run `bulkhead server remove NAME --force --zone {}` only for one that is "
      "lost for good; {}",
      fmt::join(names, ", "), zone.name, release);
}

}  // namespace bulkhead
