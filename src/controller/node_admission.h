#pragma once

#include "controller/zone_state.h"

namespace bulkhead {

// Whether the node may join the zone, or report to its rebuild. A refusal becomes a notice, and
// changes no record.
Status admit_node(ZoneState& zone, const pb::Register& registration);

}  // namespace bulkhead
