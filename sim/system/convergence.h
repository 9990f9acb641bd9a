#pragma once

#include <optional>

#include "sim/system/durability_checker.h"

namespace bulkhead::sim {

// What still keeps the zone from its steady state: every volume is paired on the members that etcd
// names, and no running server holds space for anything else.
std::optional<Violation> find_unconverged_state(const Zone& zone,
                                                const DurabilityChecker& durability);

}  // namespace bulkhead::sim
