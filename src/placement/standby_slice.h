#pragma once

#include <cstdint>

#include "placement/policy.h"

namespace bulkhead::placement {

// The sources whose standbys one planning pass covers. A zone with many standbys has several
// slices, which take turns, so that no pass grows with the zone.
struct StandbySlice {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  // `link` stands for all nodes of a server. See BandwidthLimits::links.
  [[nodiscard]] bool contains(NodeIndex link) const { return link % count == index; }
};

}  // namespace bulkhead::placement
