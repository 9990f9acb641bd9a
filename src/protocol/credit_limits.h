#pragma once

#include <algorithm>
#include <cstdint>

#include "common/saturating.h"
#include "common/types.h"

namespace bulkhead {

// The credit that an idle member keeps, so that most first writes wait for no request.
constexpr std::uint64_t get_credit_floor(std::uint64_t size_bytes) {
  return std::clamp(round_down(size_bytes / 64, kMiB), kMiB, 16 * kMiB);
}

inline constexpr double kMaxOvercommitRatio = 20;

// A ratio is 0 in a message from a process that has none.
constexpr double to_overcommit_ratio(double ratio) {
  return ratio >= 1 ? std::min(ratio, kMaxOvercommitRatio) : 1;
}

// What may be provisioned of `capacity_bytes`.
constexpr std::uint64_t get_provisioning_limit(std::uint64_t capacity_bytes, double ratio) {
  return static_cast<std::uint64_t>(static_cast<double>(capacity_bytes) * ratio);
}

// Percentages of an overcommitted disk's capacity that members may still take. As they are passed,
// the disk frees trimmed rows, takes no volume that can wait, and purges volumes and moves them
// away.
inline constexpr std::uint64_t kReclaimRoomPercent = 25;
inline constexpr std::uint64_t kSafeRoomPercent = 10;
inline constexpr std::uint64_t kLowRoomPercent = 5;

struct DiskUsage {
  std::uint64_t capacity_bytes = 0;
  double overcommit_ratio = 1;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t room_bytes = 0;

  // The sizes that the disk admits besides `promised_bytes`. Beyond its capacity, that is in
  // proportion to its physical room.
  [[nodiscard]] constexpr std::uint64_t compute_free_bytes(std::uint64_t promised_bytes = 0) const {
    const std::uint64_t limit =
        std::min(get_provisioning_limit(capacity_bytes, overcommit_ratio),
                 provisioned_bytes +
                     get_provisioning_limit(
                         subtract_saturating(room_bytes, capacity_bytes / 100 * kSafeRoomPercent),
                         overcommit_ratio));
    return subtract_saturating(std::max(capacity_bytes, limit), provisioned_bytes + promised_bytes);
  }
};

}  // namespace bulkhead
