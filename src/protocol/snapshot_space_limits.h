#pragma once

#include <cstdint>

namespace bulkhead {

// Percentages of a disk that are unreserved. As they are passed, a node asks for a move, refuses
// new snapshots, and delays the writes that would pin. The rest is left to re-mirrors.
inline constexpr std::uint64_t kLowSpacePercent = 4;
inline constexpr std::uint64_t kSnapshotRefusalPercent = 3;
inline constexpr std::uint64_t kPinningFloorPercent = 2;

}  // namespace bulkhead
