#pragma once

#include <absl/container/btree_set.h>

#include "common/callback_scope.h"
#include "replication/snapshot_index.h"

namespace bulkhead {

// Reads a block in each of a pair's snapshots, one read at a time, and marks those in which it is
// bad. A block that was bad in the volume may be shared with them, and the next scrub may be weeks
// away.
class SnapshotProber {
 public:
  SnapshotProber(Store& store, SnapshotIndex& index) : store_(store), index_(index) {}

  void probe_block(PairId id, std::uint64_t offset);

 private:
  void read_next_block();

  Store& store_;
  SnapshotIndex& index_;
  absl::btree_set<std::pair<PairId, std::uint64_t>> queued_blocks_;
  std::optional<std::pair<ImageId, std::uint64_t>> current_block_;  // Of the read in flight.
  CallbackScope scope_;
};

}  // namespace bulkhead
