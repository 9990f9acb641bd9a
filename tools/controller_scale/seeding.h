#pragma once

#include "tools/controller_scale/fleet.h"

namespace bulkhead {

inline constexpr std::int64_t kTenantCount = 1000;
inline constexpr std::uint64_t kVolumeSize = 5 * kGiB;
inline constexpr std::int64_t kSegmentedVolumeInterval = 100;

// Each pair has kVolumeSize.
inline std::int64_t count_pairs(std::int64_t volume_index, std::int64_t segment_count) {
  return volume_index % kSegmentedVolumeInterval == 0 ? segment_count : 1;
}

// Writes the records of the fleet's servers and of `volume_count` attached volumes straight to
// etcd, and gives the servers the same configs and a standby of each pair, in three domains. The
// controllers must be stopped.
Status seed_zone(const Supervisor& cluster, Fleet& fleet, std::size_t server_count,
                 std::int64_t volume_count, std::int64_t segment_count);

}  // namespace bulkhead
