#pragma once

#include <map>

#include "protocol/membership.pb.h"
#include "replication/credit_manager.h"
#include "replication/replica_table.h"
#include "replication/snapshot_space.h"

namespace bulkhead {

// Tells the controller, in heartbeats, which snapshots and origins the node holds, and which
// writes wait for space.
class SnapshotReporter {
 public:
  SnapshotReporter(Runtime& runtime, Store& store, ReplicaTable& replicas,
                   const SnapshotSpace& space, const CreditManager& credits,
                   Callback request_heartbeat)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        space_(space),
        credits_(credits),
        request_heartbeat_(std::move(request_heartbeat)) {}

  void update_replica(PairId id);
  void restart_session();
  void fill_heartbeat(pb::Heartbeat& heartbeat);

 private:
  [[nodiscard]] std::optional<pb::SnapshotReport> describe_pair(PairId id) const;
  void queue_report(pb::SnapshotReport report);
  void add_usages(pb::Heartbeat& heartbeat);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  const SnapshotSpace& space_;
  const CreditManager& credits_;
  Callback request_heartbeat_;
  std::map<PairId, pb::SnapshotReport> reports_;
  std::map<PairId, pb::SnapshotReport> unsent_reports_;  // They are durable.
  std::map<PairId, pb::SnapshotUsage> sent_usages_;
  Time next_usage_at_ = Time::min();
};

}  // namespace bulkhead
