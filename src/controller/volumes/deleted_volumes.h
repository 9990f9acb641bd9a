#pragma once

#include "controller/state/zone_state.h"

// A soft-deleted volume has given up its name and its quota, and keeps its replicas.
namespace bulkhead {

// The tenant's most recently deleted volume of this name, or null.
const pb::VolumeRecord* find_soft_deleted_volume(const VolumeTable& table,
                                                 const std::string& tenant,
                                                 const std::string& name);
// The most recently deleted first.
pb::VolumePage list_soft_deleted_volumes(const ZoneState& zone,
                                         const pb::ControllerRequest& request);

}  // namespace bulkhead
