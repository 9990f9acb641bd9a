#pragma once

#include "controller/state/zone_state.h"

// The queries over many volumes. Each call does a bounded amount of work, or visits only the pairs
// that have I/O.
namespace bulkhead {

// A page of a filtered listing may be short or empty although more follow.
pb::VolumePage list_volumes(const ZoneState& zone, const pb::ControllerRequest& request);
pb::VolumePage list_top_volumes(const ZoneState& zone, const pb::ListTopVolumes& request);
pb::UsagePage list_usage(const ZoneState& zone, const pb::ControllerRequest& request);
// A `volume_id` of 0 selects all.
Result<pb::EventPage> list_events(const ZoneState& zone, VolumeId volume_id,
                                  const pb::ListEvents& request);

}  // namespace bulkhead
