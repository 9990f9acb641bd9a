#pragma once

#include "recovery/repairer.h"

namespace bulkhead {

// Reads every stored chunk of the node's members once in a while, and has bad blocks repaired.
// The reads are local; only repairs use the network.
class Scrubber {
 public:
  struct Options {
    Duration interval = std::chrono::hours(24);  // The pause between two passes.
    std::uint64_t bytes_per_second = 10 * kMiB;
  };

  Scrubber(Runtime& runtime, Store& store, ReplicaTable& replicas, Repairer& repairer,
           Options options);

 private:
  void schedule_read(Duration delay);
  void read_next_chunk();

  Store& store_;
  ReplicaTable& replicas_;
  Repairer& repairer_;
  Options options_;
  PairId next_volume_id_;
  std::uint64_t next_index_ = 0;
  Timer timer_;
};

}  // namespace bulkhead
