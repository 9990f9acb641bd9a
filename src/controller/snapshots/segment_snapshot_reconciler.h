#pragma once

#include <map>

#include "controller/nodes/config_manager.h"
#include "controller/snapshots/revert_retrier.h"

namespace bulkhead {

// Commits the decisions about the snapshots and reverts of segmented volumes, and times out a
// client that does not cut. The records are its only durable state.
class SegmentSnapshotReconciler {
 public:
  SegmentSnapshotReconciler(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                            RevertRetrier& reverts);

  // Call when a report or the record of one of the volume's segments has changed.
  void schedule_volume(VolumeId id);

 private:
  // The wait for the client of one pending snapshot.
  struct ClientWait {
    explicit ClientWait(Runtime& runtime) : timer(runtime) {}

    std::uint64_t snapshot_id = 0;
    std::size_t outcome_count = 0;
    int timeout_count = 0;
    bool is_overdue = false;
    Timer timer;
  };

  void reconcile_volume(VolumeId id);
  // Returns whether the client is overdue.
  bool update_client_wait(const pb::VolumeRecord& volume);

  Runtime& runtime_;
  ZoneState& zone_;
  ConfigManager& configs_;
  RevertRetrier& reverts_;
  absl::btree_set<VolumeId> scheduled_ids_;
  std::map<VolumeId, ClientWait> client_waits_;
  CallbackScope scope_;
};

}  // namespace bulkhead
