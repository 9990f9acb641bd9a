#pragma once

#include <algorithm>
#include <cstdint>

namespace bulkhead {

// Enables the messages and records that an older program would drop or misread. A zone's level
// rises once all its servers, controllers and placement services support the next one, and never
// falls. Programs that do not support it are then refused. It says nothing about clients or `api`.
enum class FeatureLevel : std::uint32_t {
  kLevel1 = 1,  // Of 0.2.0, which does not state it.
  kLevel2 = 2,  // Of 0.3.0.
  kLevel3 = 3,  // Of 0.4.0.
  kLevel4 = 4,  // Of 0.5.0.
  kLevel5 = 5,
};

// The level that this program supports, and at which a new zone starts.
inline constexpr FeatureLevel kNewestFeatureLevel = FeatureLevel::kLevel5;
// The lowest level at which this program serves, and of a program that may run beside it. Lower
// levels occur only in stored data and in refusals.
inline constexpr FeatureLevel kOldestFeatureLevel = FeatureLevel::kLevel3;
// Ends every refusal of an older program or zone.
inline constexpr char kUpgradeAdvice[] =
    "a release before 0.4.0 cannot run beside this one. Upgrade through 0.4.0, or stop the zone, "
    "upgrade all programs and run `bulkhead etcd migrate`";

constexpr std::uint32_t to_number(FeatureLevel level) { return static_cast<std::uint32_t>(level); }

// An absent field means level 1. The result may be above kNewestFeatureLevel.
constexpr FeatureLevel to_feature_level(std::uint32_t number) {
  return std::max(static_cast<FeatureLevel>(number), FeatureLevel::kLevel1);
}

}  // namespace bulkhead
