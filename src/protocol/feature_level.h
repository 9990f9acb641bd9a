#pragma once

#include <algorithm>
#include <cstdint>

namespace bulkhead {

// Enables the messages and records that an older program would drop or misread. A zone's level
// rises once all its servers, controllers and placement services support the next one, and never
// falls. Programs that do not support it are then refused. It says nothing about clients or `api`.
enum class FeatureLevel : std::uint32_t {
  kLevel1 = 1,  // Programs of this level do not state it.
  kLevel2 = 2,
  kLevel3 = 3,
  kLevel4 = 4,
};

// The level that this program supports, and at which a new zone starts.
inline constexpr FeatureLevel kNewestFeatureLevel = FeatureLevel::kLevel4;

constexpr std::uint32_t to_number(FeatureLevel level) { return static_cast<std::uint32_t>(level); }

// An absent field means level 1. The result may be above kNewestFeatureLevel.
constexpr FeatureLevel to_feature_level(std::uint32_t number) {
  return std::max(static_cast<FeatureLevel>(number), FeatureLevel::kLevel1);
}

}  // namespace bulkhead
