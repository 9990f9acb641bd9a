#pragma once

#include <map>
#include <optional>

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
  // See SpaceReport.Member.
  struct MemberSpace {
    std::int64_t extra_bytes = 0;
    std::optional<std::uint64_t> physical_bytes;

    bool operator==(const MemberSpace&) const = default;
  };
  using MemberSpaces = std::map<PairId, MemberSpace>;  // None has the default value.

  void add_changed_members(MemberSpaces spaces, pb::SpaceReport& report);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  const SnapshotSpace& space_;
  MemberSpaces sent_spaces_;
  Time next_report_at_ = Time::min();
};

}  // namespace bulkhead
