#pragma once

// What a checkpoint's choices cost on a disk (journal/measured-disk-costs.md).

#include <cstdint>

namespace bulkhead::storage {

// The estimated time of a disk operation, in the time that writing one more block takes.
using Cost = std::int64_t;
// Of a request to a chunk that an earlier request has just written.
inline constexpr Cost kNeighborRequestCost = 6;
// Of a scattered write request, until it is measured.
inline constexpr Cost kDefaultRequestCost = 16;
inline constexpr Cost kMaxRequestCost = 32;

// In these, `request_cost` is that of a scattered write request.

// The fewest consecutive blocks that cost less in place than in a run and a later merge.
// `density` is the number of blocks that the runs receive for each stored one between two merges of
// a page.
int compute_min_in_place_count(Cost request_cost, double density);
// Whether reading the blocks between those of `mask` and writing all in one request is cheaper.
bool should_rewrite_span(std::uint64_t mask, Cost request_cost);

}  // namespace bulkhead::storage
