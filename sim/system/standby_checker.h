#pragma once

#include <optional>

#include "sim/system/zone.h"

namespace bulkhead::sim {

// Compares the consistent prefix that each standby would have after a power loss with a paired
// member's disk (docs/internals/copies.md). Returns the number of chunks that it has compared.
std::uint64_t check_standby_prefixes(World& world, Verdict& verdict, const Zone& zone);
// A copy with a consistent prefix has an earlier config than a member, and so perhaps an old key.
std::optional<Violation> find_outdated_standby(const Zone& zone);

}  // namespace bulkhead::sim
