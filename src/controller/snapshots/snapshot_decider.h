#pragma once

#include <map>
#include <span>

#include "controller/nodes/config_manager.h"
#include "controller/snapshots/group_index.h"
#include "controller/snapshots/revert_retrier.h"

namespace bulkhead {

// Commits the decisions about snapshots and reverts, and times out a client that does not cut. The
// volumes' records are its only durable state.
class SnapshotDecider {
 public:
  SnapshotDecider(Runtime& runtime, ZoneState& zone, ConfigManager& configs, RevertRetrier& reverts,
                  std::function<std::string()> draw_secret);

  // Call either when a report or the record of one of the volume's pairs has changed. The second
  // requires that the volume is not changing.
  void schedule_volume(VolumeId id);
  void decide_volume(VolumeId id);

  [[nodiscard]] const GroupIndex& get_groups() const { return groups_; }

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

  void handle_published(const pb::VolumeRecord& record);
  void schedule_group(std::uint64_t group_id);
  void decide_group(std::uint64_t group_id);
  // `key` is the id of the volume or the group. Returns whether the records have changed.
  bool decide_pending_snapshot(std::uint64_t key, std::span<pb::VolumeRecord> volumes);
  // Returns whether the client is overdue.
  bool update_client_wait(std::uint64_t key, std::span<const pb::VolumeRecord> volumes);

  Runtime& runtime_;
  ZoneState& zone_;
  ConfigManager& configs_;
  RevertRetrier& reverts_;
  std::function<std::string()> draw_secret_;
  GroupIndex groups_{zone_.volumes};
  absl::btree_set<VolumeId> scheduled_ids_;
  absl::btree_set<std::uint64_t> scheduled_group_ids_;
  std::map<std::uint64_t, ClientWait> client_waits_;
  CallbackScope scope_;
};

}  // namespace bulkhead
