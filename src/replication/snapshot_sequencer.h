#pragma once

#include "replication/replicator.h"

namespace bulkhead {

// See IoRequest.snapshot_id.
struct ClientCut {
  SnapshotId snapshot_id;
  std::uint64_t client_id = 0;
};

// Sequences the snapshots and reverts that the replica's config or its client asks for. Returns
// false while one is due: it waits for the commit of all earlier writes, and so must later writes.
bool sequence_snapshot_records(Runtime& runtime, Replicator& replicator, Replica& replica,
                               ClientCut client_cut = {});

}  // namespace bulkhead
