#include "placement/rates.h"

#include <algorithm>
#include <bit>

#include "common/saturating.h"

namespace bulkhead::placement {
namespace {

// A node's bucket holds 10 ms of its rate, and its clock may be 1% fast: 1/50 in all. It also
// holds the price of one message, which is 20 ms of the rate or one block with its framing.
constexpr std::uint64_t kAllowanceDivisor = 50;
constexpr std::uint64_t kSmallestMessageSize = kBlockSize + 512;

}  // namespace

std::uint64_t get_peak_rate(std::uint64_t rate) {
  if (rate == 0) return 0;
  const std::uint64_t allowance = rate / kAllowanceDivisor;
  return rate + allowance + std::max(allowance, kSmallestMessageSize);
}

std::uint64_t get_rate_within(std::uint64_t peak_rate) {
  // Inverts rate + allowance_count * (rate / kAllowanceDivisor).
  const auto remove_allowances = [](std::uint64_t total, std::uint64_t allowance_count) {
    const std::uint64_t step = kAllowanceDivisor + allowance_count;
    return total / step * kAllowanceDivisor + std::min(total % step, kAllowanceDivisor - 1);
  };
  return std::min(remove_allowances(subtract_saturating(peak_rate, kSmallestMessageSize), 1),
                  remove_allowances(peak_rate, 2));
}

// Most standbys are nearly idle, and the rate that they hold unused is missing for those that have
// yet to start.
std::uint64_t choose_standby_rate(std::uint64_t needed_rate, std::uint64_t previous_rate) {
  const std::uint64_t rate = std::bit_ceil(std::clamp(needed_rate, kMinStandbyRate, kTiB));
  return 2 * rate == previous_rate ? previous_rate : rate;
}

}  // namespace bulkhead::placement
