#pragma once

#include <deque>

#include "placement/node.h"

// Judges how well each node is connected, from link failures, outages and the outcome of copies.
namespace bulkhead::placement {

// Updates is_impaired, is_flapping, needs_probe and connectivity_penalty. Call it after a change to
// their inputs, and periodically, because past trouble decays.
void derive_health(Node& node, Time now);
void record_copy_failure(Node& node, Time now);
void record_copy_progress(Node& node, Time now);
// Sets each node's is_blamed. `nodes` is ordered by NodeIndex.
void blame_link_failures(std::deque<Node>& nodes);

}  // namespace bulkhead::placement
