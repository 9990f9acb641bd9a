#pragma once

#include "controller/state/zone_state.h"

namespace bulkhead {

// Whether the node's id is in service under another server's name or at other addresses.
bool is_registered_elsewhere(const ZoneState& zone, const pb::Register& registration);

// Whether the node may join the zone, or report to its rebuild. A refusal becomes a notice, and
// changes no record.
Status admit_node(ZoneState& zone, const pb::Register& registration);

}  // namespace bulkhead
