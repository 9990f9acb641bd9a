#pragma once

#include <algorithm>
#include <cstdint>

#include "common/types.h"

namespace bulkhead {

// The credit that an idle member keeps, so that most first writes wait for no request.
constexpr std::uint64_t get_credit_floor(std::uint64_t size_bytes) {
  return std::clamp(round_down(size_bytes / 64, kMiB), kMiB, 16 * kMiB);
}

}  // namespace bulkhead
