#pragma once

#include <absl/container/btree_set.h>

#include "common/callback_scope.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Reads a block in each of a pair's snapshots, one read at a time. Where it is bad, it takes the
// content with its checksum from another image on this node, or else marks the snapshot. A block
// that was bad in the volume may be shared with them, and the next scrub may be weeks away.
class SnapshotProber {
 public:
  SnapshotProber(Store& store, ReplicaTable& replicas)
      : store_(store), replicas_(replicas), index_(replicas.get_snapshots()) {}

  void probe_block(PairId id, std::uint64_t offset);

 private:
  void read_next_block();
  void repair_block(ImageId image, std::uint64_t cut_id, const ReadResult& content);

  Store& store_;
  const ReplicaTable& replicas_;
  SnapshotIndex& index_;
  absl::btree_set<std::pair<PairId, std::uint64_t>> queued_blocks_;
  std::optional<std::pair<ImageId, std::uint64_t>> current_block_;  // Of the read in flight.
  CallbackScope scope_;
};

}  // namespace bulkhead
