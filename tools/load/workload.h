#pragma once

#include <cstdint>
#include <random>

#include "common/types.h"

namespace bulkhead::load {

using RandomEngine = std::mt19937_64;

struct Workload {
  double write_fraction = 0.75;
  // 0 selects the tenant mix: mostly 4 to 16 KiB, with a tail to 1 MiB.
  std::uint64_t request_size = 0;
  // The Zipf exponent over a volume's blocks, in [0, 1). 0 is uniform.
  double block_skew = 0.9;
  bool is_sequential = false;

  // Returns whole blocks within the first `working_set_size` bytes. `previous` is the volume's
  // previous range.
  ByteRange draw_range(RandomEngine& random, std::uint64_t working_set_size,
                       ByteRange previous) const;
};

// Returns a value in [0, 1).
inline double draw_fraction(RandomEngine& random) {
  return std::uniform_real_distribution<double>()(random);
}

}  // namespace bulkhead::load
