#pragma once

#include <map>
#include <vector>

#include "protocol/membership.pb.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Tells the controller of the copies on this node that serve nobody, so that an operator can
// promote one, and cannot remove the node by mistake.
class KeptCopyReporter {
 public:
  explicit KeptCopyReporter(ReplicaTable& replicas) : replicas_(replicas) {}

  // From feature level 5. A controller of 0.5.0 would promote the standby of a segment.
  void enable_segment_standbys() { lists_segment_standbys_ = true; }
  // Returns whether the controller has not heard of the replica's present state.
  bool update_replica(PairId id);
  // Does nothing unless this node still lists `copy`, so a repeated order deletes no other one.
  void discard_listed_copy(const pb::KeptCopy& copy);
  // The first heartbeat of a session lists every copy.
  void restart_session();
  void fill_heartbeat(pb::Heartbeat& heartbeat);

 private:
  [[nodiscard]] std::vector<Replica*> list_kept_copies(PairId id) const;

  ReplicaTable& replicas_;
  bool lists_segment_standbys_ = false;
  std::map<PairId, pb::KeptCopy> copies_;
  absl::btree_set<PairId> unreported_ids_;
};

}  // namespace bulkhead
