#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "common/types.h"
#include "protocol/volume.pb.h"

namespace bulkhead::placement {

// Names the pairs of a spread group, or the segments of a volume. 0 is no group.
using GroupId = std::uint64_t;

// pb::PlacementRules without its strings.
struct PairRules {
  // A hash of the tenant and the name. A collision would only keep more volumes apart.
  GroupId spread_group = 0;
  GroupId segment_group = 0;  // The volume's id.
  pb::PlacementRules::Standby standby = pb::PlacementRules::AUTO;

  static PairRules decode(const std::string& tenant, const pb::PlacementRules& rules) {
    return {rules.spread_group().empty()
                ? 0
                : std::hash<std::string>()(tenant + '\0' + rules.spread_group()) | 1U,
            rules.segmented_volume_id(), rules.standby()};
  }
  [[nodiscard]] bool has_reserved_standby() const {
    return standby == pb::PlacementRules::RESERVED;
  }
  [[nodiscard]] VolumeId get_volume_id(PairId pair_id) const {
    return VolumeId(segment_group != 0 ? segment_group : std::uint64_t{pair_id});
  }
};

}  // namespace bulkhead::placement
