#include "common/retention.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace bulkhead {

std::vector<std::uint64_t> compute_retention_floors(
    const std::vector<std::vector<RetainedItem>>& items_by_volume, std::size_t keep_count) {
  // By name, the snapshot id in each volume, up to the first volume that lacks an intact item.
  std::map<std::string_view, std::vector<std::uint64_t>> runs;
  for (std::size_t index = 0; index < items_by_volume.size(); ++index) {
    for (const RetainedItem& item : items_by_volume[index]) {
      std::vector<std::uint64_t>& ids = runs[item.snapshot_name];
      if (item.is_intact && ids.size() == index) ids.push_back(item.snapshot_id);
    }
  }
  std::vector<std::vector<std::uint64_t>> intact_runs;
  for (auto& [name, ids] : runs) {
    if (ids.size() == items_by_volume.size()) intact_runs.push_back(std::move(ids));
  }
  std::ranges::sort(intact_runs);
  if (keep_count == 0 || intact_runs.size() < keep_count)
    return std::vector<std::uint64_t>(items_by_volume.size());
  return intact_runs[intact_runs.size() - keep_count];
}

}  // namespace bulkhead
