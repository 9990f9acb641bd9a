#pragma once

namespace bulkhead {

// The share of a zone's capacity that creates and resizes leave free for re-mirrors.
inline constexpr double kRecoveryReserve = 0.06;

}  // namespace bulkhead
