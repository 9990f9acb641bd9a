#pragma once

#include <map>

#include "protocol/membership.pb.h"
#include "replication/replica_table.h"
#include "replication/snapshot_space.h"

namespace bulkhead {

// Tells the controller, in heartbeats, what it needs to select the deleted volumes to purge.
class SpaceReporter {
 public:
  SpaceReporter(Runtime& runtime, Store& store, ReplicaTable& replicas, const SnapshotSpace& space)
      : runtime_(runtime), store_(store), replicas_(replicas), space_(space) {}

  void restart_session();
  void fill_heartbeat(pb::Heartbeat& heartbeat);

 private:
  using ExtraBytes = std::map<PairId, std::int64_t>;  // See SpaceReport.Member. None is 0.

  void add_changed_members(ExtraBytes extra_bytes, pb::SpaceReport& report);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  const SnapshotSpace& space_;
  ExtraBytes sent_extra_bytes_;
  Time next_report_at_ = Time::min();
};

}  // namespace bulkhead
