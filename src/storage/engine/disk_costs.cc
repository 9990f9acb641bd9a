#include "storage/engine/disk_costs.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "storage/engine/format.h"

namespace bulkhead::storage {
namespace {

constexpr double kReadBlockCost = 0.75;
// A run also costs processor time, and slows reads.
constexpr double kRunPenalty = 1.25;
constexpr int kMinDenseBlockCount = kBlocksPerChunk / 4;

// For each block that a run has received, if writes of `length` blocks are uniform.
double compute_merge_cost(Cost request_cost, double density, int length) {
  const double changed_share = 1 - std::exp(-density);
  const double span_count = kBlocksPerChunk * changed_share / length;
  const double first_request_count = 1 - std::exp(-density * kBlocksPerChunk / length);
  const double neighbor_request_count =
      std::max(span_count * (1 - changed_share) - first_request_count, 0.0);
  const double patch_cost =
      kBlocksPerChunk * changed_share +
      neighbor_request_count * static_cast<double>(std::min(request_cost, kNeighborRequestCost));
  const double chunk_cost = first_request_count * static_cast<double>(request_cost) +
                            std::min(patch_cost, kBlocksPerChunk * (1 + kReadBlockCost));
  return kReadBlockCost + chunk_cost / (kBlocksPerChunk * density);
}

}  // namespace

int compute_min_in_place_count(Cost request_cost, double density) {
  int length = 1;
  while (density > 0 && kRunPenalty * compute_merge_cost(request_cost, density, length) <
                            static_cast<double>(request_cost) / length) {
    ++length;
  }
  return length;
}

bool should_rewrite_span(std::uint64_t mask, Cost request_cost) {
  // A high price for requests must not make a few blocks cost a whole chunk.
  const Cost cost =
      std::min(request_cost, std::popcount(mask) >= kMinDenseBlockCount ? kDefaultRequestCost
                                                                        : kNeighborRequestCost);
  const Cost request_count = std::popcount(mask & ~(mask << 1U));
  const Cost span_size = std::bit_width(mask) - std::countr_zero(mask);
  const Cost read_cost = (cost + span_size) * 2 / 5;
  return read_cost + span_size - std::popcount(mask) < (request_count - 1) * cost;
}

}  // namespace bulkhead::storage
