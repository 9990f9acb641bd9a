#pragma once

#include "controller/state/zone_state.h"

namespace bulkhead {

// A disk that only programs of feature level 1 have used has no zone identity. It is unidentified
// if it holds replicas, and the records name neither its node nor any of its volumes.
enum class UnidentifiedDiskPolicy { kRefuse, kAdmit };

// Unidentified disks can be the zone's own only if the records may be older than their disks' last
// use.
UnidentifiedDiskPolicy choose_unidentified_disk_policy(const ZoneState& zone);

// Whether the node's id is in service under another server's name or at other addresses.
bool is_registered_elsewhere(const ZoneState& zone, const pb::Register& registration);

// Whether the node may join the zone, or report to its rebuild. A refusal becomes a notice, and
// changes no record.
Status admit_node(ZoneState& zone, UnidentifiedDiskPolicy policy, const pb::Register& registration);

}  // namespace bulkhead
