#pragma once

#include <cstdint>

#include "common/types.h"

namespace bulkhead::placement {

// The most that a sender paced at `rate` puts on the wire in any second, bursts and clock drift
// included.
std::uint64_t get_peak_rate(std::uint64_t rate);
// The highest rate whose peak rate is at most `peak_rate`.
std::uint64_t get_rate_within(std::uint64_t peak_rate);

// No copy is granted less: it would take longer than a grant's term to send one block.
inline constexpr std::uint64_t kMinimumRate = 4 * kKiB;
inline constexpr std::uint64_t kMinStandbyRate = 64 * kKiB;  // What an idle standby asks for.

// A power of two that covers `needed_rate`. It stays at `previous_rate` if that is only one step
// higher, because a sampled write rate varies, and each change costs a message and a confirmation.
std::uint64_t choose_standby_rate(std::uint64_t needed_rate, std::uint64_t previous_rate);

constexpr std::uint64_t scale_rate(std::uint64_t rate, double factor) {
  return static_cast<std::uint64_t>(static_cast<double>(rate) * factor);
}

}  // namespace bulkhead::placement
