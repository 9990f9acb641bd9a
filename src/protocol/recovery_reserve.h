#pragma once

namespace bulkhead {

// The share of a zone's capacity that creates and resizes leave free for re-mirrors.
inline constexpr double kRecoveryReserve = 0.06;
// The share that is left to the copies for which a writer waits.
inline constexpr double kWriterReserve = 0.02;

}  // namespace bulkhead
