#pragma once

#include "common/status.h"
#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"
#include "protocol/repair.pb.h"

namespace bulkhead {

// What both members of a pair of `volume` must be told for `request.resolve_conflicts()`.
Result<pb::ConflictChoice> plan_conflict_choice(const ZoneState& zone,
                                                const pb::VolumeRecord& volume,
                                                const pb::ControllerRequest& request);

}  // namespace bulkhead
