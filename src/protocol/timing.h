#pragma once

#include <algorithm>

#include "common/types.h"

namespace bulkhead {

// Safety depends on all processes of a zone agreeing on the terms, so they are not configurable.

// The bound on how much two monotonic clocks disagree about the length of an interval.
inline constexpr double kMaxClockDrift = 0.01;

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
// A read lease lasts this long from the sending of the heartbeat that it answers.
inline constexpr Duration kLeaseTerm = std::chrono::milliseconds(1000);

// Between a node's reports of its primaries' sizes, rates and stalls.
inline constexpr Duration kActivityInterval = std::chrono::seconds(2);

inline constexpr Duration kReportInterval = std::chrono::milliseconds(500);
// A bandwidth grant lasts this long from the sending of the report that it names.
inline constexpr Duration kGrantTerm = std::chrono::milliseconds(1500);

// The fraction of its bandwidth that a server may use for rejoin and repair.
inline constexpr double kRejoinShare = 0.005;

// Converts a reported age or timeout, capped so that arithmetic on it cannot overflow.
constexpr Duration to_duration(std::uint64_t milliseconds) {
  constexpr std::uint64_t kMaxMilliseconds = 365ULL * 24 * 3600 * 1000;
  return std::chrono::milliseconds(std::min(milliseconds, kMaxMilliseconds));
}

// How long the issuer waits to be sure that a term has ended on the holder's clock.
constexpr Duration add_clock_drift(Duration term) {
  return from_seconds(to_seconds(term) * (1 + kMaxClockDrift));
}

}  // namespace bulkhead
