#pragma once

#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// Changes with each leader, each registration of a node and each of an operator's calls about the
// zone. So a delayed statement cannot apply to a later incident, nor a setting undo a later one.
// Never 0.
std::uint64_t compute_zone_revision(const ZoneState& zone);
// Does nothing unless `request` is such a call. Otherwise it checks and advances the revision.
Status advance_zone_revision(ZoneState& zone, const pb::ControllerRequest& request);

}  // namespace bulkhead
