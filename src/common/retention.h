#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace bulkhead {

// Begins the error of a schedule's job whose backup needs no repetition.
inline constexpr char kRetentionErrorPrefix[] =
    "the backup is complete, but an expired one was not deleted: ";

// A snapshot or a backup that a schedule has made of one volume.
struct RetainedItem {
  std::string snapshot_name;  // Equal for the volumes of one run.
  std::uint64_t snapshot_id = 0;
  bool is_intact = false;
};

// For each of the volumes that a schedule cuts together, the snapshot id below which its items may
// be deleted. Only a run that is intact in every volume counts towards `keep_count`, so failed and
// damaged runs never displace a good one.
std::vector<std::uint64_t> compute_retention_floors(
    const std::vector<std::vector<RetainedItem>>& items_by_volume, std::size_t keep_count);

}  // namespace bulkhead
