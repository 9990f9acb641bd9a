#pragma once

#include <optional>

#include "sim/system/zone.h"

namespace bulkhead::sim {

// What still keeps the zone from its steady state: every volume is paired on the members that etcd
// names, and no running server holds space for anything else.
std::optional<Violation> find_unconverged_state(const Zone& zone);

}  // namespace bulkhead::sim
