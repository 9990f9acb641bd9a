#pragma once

#include <map>
#include <string>

#include "controller/state/zone_state.h"

namespace bulkhead {

// For each server that is down, the number of pairs whose restarted member needs it as a witness.
std::map<std::string, std::uint64_t> count_awaiting_pairs(const ZoneState& zone);
// The operator's notice of those servers, or empty if there are none.
std::string describe_awaited_servers(const ZoneState& zone);

}  // namespace bulkhead
