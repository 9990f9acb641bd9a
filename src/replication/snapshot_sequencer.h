#pragma once

#include "replication/replicator.h"

namespace bulkhead {

// Sequences the snapshots and reverts that the replica's config or its client asks for. Returns
// false while one is due: it waits for the commit of all earlier writes, and so must later writes.
bool sequence_snapshot_records(Runtime& runtime, Replicator& replicator, Replica& replica,
                               SnapshotId client_snapshot_id = {});

}  // namespace bulkhead
