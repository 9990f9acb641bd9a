#pragma once

#include <cstdint>
#include <iterator>
#include <numeric>
#include <span>

#include "common/mix_bits.h"
#include "common/types.h"

namespace bulkhead::sim {

// SplitMix64. The standard library's distributions differ between implementations, and a seed
// must replay everywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  std::uint64_t draw_below(std::uint64_t limit) { return draw() % limit; }
  // Both bounds are included.
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }

  // At least one weight is positive.
  std::size_t draw_weighted_index(std::span<const std::uint64_t> weights) {
    std::uint64_t rest = draw_below(std::reduce(weights.begin(), weights.end()));
    std::size_t index = 0;
    for (; rest >= weights[index]; ++index) rest -= weights[index];
    return index;
  }

  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(std::begin(container), draw_below(std::size(container)));
  }

 private:
  std::uint64_t state_;
};

// Uniform between the bounds, except for a rare spike of up to `max_spike`.
struct Latency {
  Duration minimum{};
  Duration maximum{};
  double spike_probability = 0;
  Duration max_spike{};

  Duration draw(Random& random) const {
    const bool is_spike = random.draw_chance(spike_probability);
    return random.draw_duration(minimum, is_spike ? maximum + max_spike : maximum);
  }
};

}  // namespace bulkhead::sim
