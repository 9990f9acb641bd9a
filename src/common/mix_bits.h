#pragma once

#include <cstdint>

namespace bulkhead {

// The finalizer of SplitMix64: a bijection in which every input bit affects every output bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace bulkhead
