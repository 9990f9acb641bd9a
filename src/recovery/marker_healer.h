#pragma once

#include <map>

#include "protocol/membership.pb.h"
#include "recovery/repairer.h"

namespace bulkhead {

// Has a member's error markers repaired from the replica that their cutover retained, and then has
// that replica released.
class MarkerHealer {
 public:
  MarkerHealer(Runtime& runtime, Store& store, ReplicaTable& replicas, Repairer& repairer,
               absl::AnyInvocable<void(const pb::Proposal&)> send_proposal);

  void update_replica(PairId id);

 private:
  struct Healing {
    bool has_had_markers = false;
  };

  // Null unless the replica is an intact member of a config that has a retained replica.
  Replica* find_retaining_replica(PairId id);
  void run_round();
  void propose_release(const Replica& replica);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  Repairer& repairer_;
  absl::AnyInvocable<void(const pb::Proposal&)> send_proposal_;
  std::map<PairId, Healing> healings_;
  Timer timer_;
};

}  // namespace bulkhead
