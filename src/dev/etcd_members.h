#pragma once

#include "dev/supervisor.h"

namespace bulkhead {

// Launches stopped etcd members. A member whose data directory was wiped or replaced by an older
// copy has forgotten its votes and acknowledgements, so while the other two are intact it is
// removed from its cluster and added again with a new identity. Without such a quorum, the zone's
// state is what the directories hold, as after a restore from a backup.
Status launch_etcd_members(const Supervisor& supervisor, const ProcessList& members);
// Runs `bulkhead etcd migrate` for every zone that needs it. Its etcd members must be running.
Status migrate_zones(const Supervisor& supervisor);

}  // namespace bulkhead
