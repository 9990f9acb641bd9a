#pragma once

#include <optional>

#include "sim/system/durability_checker.h"

namespace bulkhead::sim {

// Finds a block of a live volume that is bad or undecided on one member and that the other member
// cannot supply. The faults leave every acknowledged write an intact copy, so once they have ended,
// the product has either overlooked that copy or destroyed it. The violation says which, and the
// debug log has every image's content of the block.
std::optional<Violation> find_lost_block(World& world, const Zone& zone,
                                         DurabilityChecker& durability);

// Finds a running member that has marked a block. Unlike find_lost_block(), it reads no disk.
std::optional<Violation> find_marked_block(const Zone& zone);

}  // namespace bulkhead::sim
