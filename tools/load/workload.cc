#include "tools/load/workload.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace bulkhead::load {
namespace {

std::uint64_t draw_tenant_request_size(RandomEngine& random) {
  struct Step {
    double cumulative_probability;
    std::uint64_t size;
  };
  constexpr std::array<Step, 5> kSteps{{{0.55, 4 * kKiB},
                                        {0.75, 8 * kKiB},
                                        {0.95, 16 * kKiB},
                                        {0.99, 64 * kKiB},
                                        {0.999, 256 * kKiB}}};
  const double fraction = draw_fraction(random);
  for (const Step& step : kSteps) {
    if (fraction < step.cumulative_probability) return step.size;
  }
  return kMiB;
}

// Inverts the distribution function of the continuous approximation, so it needs no table.
std::uint64_t draw_zipf_rank(RandomEngine& random, std::uint64_t count, double skew) {
  const double power = 1 - skew;
  const double total = std::pow(static_cast<double>(count + 1), power) - 1;
  const double rank = std::pow(1 + draw_fraction(random) * total, 1 / power) - 1;
  return std::min(static_cast<std::uint64_t>(rank), count - 1);
}

}  // namespace

ByteRange Workload::draw_range(RandomEngine& random, std::uint64_t working_set_size,
                               ByteRange previous) const {
  const std::uint64_t length = std::min(
      working_set_size, request_size != 0 ? request_size : draw_tenant_request_size(random));
  if (is_sequential) {
    return {previous.get_end() + length <= working_set_size ? previous.get_end() : 0, length};
  }
  // Multiplying by a prime scatters the busy blocks over the working set.
  constexpr std::uint64_t kPrime = 2654435761;
  const std::uint64_t block_count = working_set_size / kBlockSize;
  const std::uint64_t rank =
      block_skew == 0 ? random() % block_count : draw_zipf_rank(random, block_count, block_skew);
  return {std::min(rank * kPrime % block_count * kBlockSize, working_set_size - length), length};
}

}  // namespace bulkhead::load
