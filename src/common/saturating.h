#pragma once

#include <cstdint>

namespace bulkhead {

constexpr std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}

}  // namespace bulkhead
