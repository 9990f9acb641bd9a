#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "sim/system/guest.h"
#include "sim/system/snapshot_checker.h"

namespace bulkhead::sim {

// The sizes of a tenant's volumes, and the relative frequencies of its actions on an attached one.
struct TenantProfile {
  std::uint64_t min_created_size = kBlockSize;
  std::uint64_t max_created_size = 0;
  std::uint64_t max_size = 0;
  std::uint64_t segment_size = 0;  // 0 for one pair.
  Duration max_action_interval = std::chrono::seconds(5);
  std::uint64_t detach_weight = 1;
  std::uint64_t force_detach_weight = 1;
  std::uint64_t reopen_weight = 1;
  std::uint64_t resize_weight = 1;
  std::uint64_t delete_weight = 1;
  std::uint64_t second_attach_weight = 1;
  std::uint64_t late_evacuation_weight = 1;
  std::uint64_t client_exit_weight = 1;
  std::uint64_t migration_weight = 1;
  std::uint64_t idle_weight = 1;
  double snapshot_probability = 0;  // Before each action, and after each detach.
  double clone_probability = 0;     // After that second one: a clone instead of a revert.
  // All volumes then have one owner and one agent, so that they can form a group.
  bool has_groups = false;
};

// What the tenants of one run share.
struct Workload {
  World& world;
  Verdict& verdict;
  Zone& zone;
  DurabilityChecker& durability;
  IoProfile io_profile;
  TenantProfile tenant_profile;
  // The current process of each compute host.
  std::vector<std::shared_ptr<Agent>> agents;
  // Each restarts the agent of one tenant's guest.
  std::vector<std::function<void()>> agent_restarters;
  IoCounters counters;
  double duplicate_call_probability = 0;
  // Late duplicates rely on their idempotency keys. They and the operator's decisions postpone a
  // loss of etcd.
  std::size_t pending_call_count = 0;
  std::set<VolumeId> created_volume_ids;  // Their create has returned success.
  std::set<VolumeId> purged_volume_ids;   // Their purge has returned success.
  ReadProofChecker read_proofs{world, verdict, zone};
};

inline constexpr const char* kGroupTenantName = "group-tenant";

// Owns one volume at a time, and takes it through its life cycle, one action after another.
class Tenant {
 public:
  Tenant(Workload& workload, std::string name);

  // Starts no more actions or I/O. The volume ends up attached.
  void begin_drain();
  void write_every_chunk() {
    if (guest_) guest_->write_every_chunk();
  }
  [[nodiscard]] VolumeId get_volume_id() const { return volume_id_; }
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] std::string describe_state() const;
  // Valid once drained.
  Guest& get_guest() { return *guest_; }
  SnapshotChecker& get_snapshots() { return snapshots_; }

  // For GroupSnapshotter. During its call, the tenant does not take, delete or use snapshots.
  [[nodiscard]] bool can_join_group_call() const;
  void begin_group_call();
  void finish_group_call() { is_in_group_call_ = false; }
  [[nodiscard]] bool can_join_group_revert(const pb::SnapshotGroup::Member& member) const;
  // Detaches the volume, and leaves it so until finish_group_revert().
  void begin_group_revert(std::function<void()> on_detached);
  // After an error, the volume reverts by itself, because its content is then unknown.
  void finish_group_revert(const pb::SnapshotList::Snapshot& snapshot, bool is_reverted);
  [[nodiscard]] int count_snapshots() const {
    return get_history().back().snapshots().entries_size();
  }
  void follow_restarted_agent();
  void start_write_chain(Duration duration) {
    if (guest_) guest_->start_write_chain(duration);
  }
  void record_snapshot_deletion(VolumeId volume_id, std::uint64_t snapshot_id) {
    deleted_snapshot_ids_.emplace(volume_id, snapshot_id);
  }

 private:
  using Continuation = std::function<void(const Result<pb::ControllerReply>&)>;

  void handle_record(const Zone::RecordHistory& history);
  // Follows a rebuild that has ended the attachment.
  void replace_attachment();
  void create_volume();
  void attach_volume();
  void attach_on_second_agent();
  void repeat_evacuation();
  void begin_migration();
  void finish_migration(const std::string& destination_host);
  Duration draw_action_delay();
  void schedule_action();
  void run_action();
  void begin_detach(bool is_deleting);
  void drain_and_detach(bool is_deleting);
  void detach_volume(bool is_forced, bool is_deleting);
  void resize_volume();
  void check_member_sizes(VolumeId pair_id, std::uint64_t size);
  void delete_volume();
  void undelete_volume();
  std::shared_ptr<Agent>& draw_agent();
  void reopen_volume();
  void change_snapshots(const std::function<void()>& on_done);
  // Of those whose content is known.
  std::optional<pb::SnapshotPlan::Entry> draw_snapshot();
  // Each of these ends by attaching the volume, or the clone that replaces it.
  void use_snapshot();
  void revert_volume(const pb::SnapshotPlan::Entry& snapshot);
  // `erase_count` is etcd's at the first attempt. Without it, every refusal is repeated.
  void send_revert(const pb::SnapshotPlan::Entry& snapshot,
                   std::optional<std::uint64_t> erase_count);
  // `cut_id` is empty after a refusal.
  void finish_revert(std::optional<std::uint64_t> cut_id);
  void create_clones(const pb::SnapshotPlan::Entry& snapshot, std::uint64_t remaining_count,
                     std::vector<VolumeId> clone_ids);
  void replace_by_clone(std::vector<VolumeId> clone_ids);
  void delete_obsolete_volume();

  // Repeats the request, with one idempotency key, until it has a definite result.
  void call_controller(pb::ControllerRequest request, const Continuation& continuation);
  [[nodiscard]] bool is_refusal_allowed(const pb::ControllerRequest& request,
                                        const Status& status) const;
  void send_duplicate(const pb::ControllerRequest& request);
  // `erase_count` is etcd's at the first attempt.
  void send_request(const pb::ControllerRequest& request, std::uint64_t erase_count,
                    const Continuation& continuation);
  [[nodiscard]] const Zone::RecordHistory& get_history() const;

  Workload& workload_;
  Random random_;
  SnapshotChecker snapshots_{workload_.verdict, workload_.zone};
  std::string name_;
  VolumeId volume_id_;
  std::vector<VolumeId> obsolete_volume_ids_;  // A clone's source and siblings.
  std::string attached_host_;
  std::string previous_host_;
  std::uint64_t request_count_ = 0;
  std::deque<GuestContext> contexts_;  // The last is the current volume's.
  std::unique_ptr<Guest> guest_;
  std::unique_ptr<Guest> destination_guest_;
  // Force-detached guests, which keep issuing I/O until they learn of it.
  std::vector<std::unique_ptr<Guest>> former_guests_;
  std::string pending_action_;
  std::uint64_t action_number_ = 0;  // Raising it cancels the scheduled action.
  std::function<void()> on_detached_for_group_;
  std::set<std::pair<VolumeId, std::uint64_t>> deleted_snapshot_ids_;
  std::map<VolumeId, std::uint64_t> resized_sizes_;  // Of the last resize that returned success.
  bool has_rebuild_ended_attachment_ = false;
  bool is_draining_ = false;
  bool is_in_group_call_ = false;
  bool has_zone_been_full_ = false;
};

}  // namespace bulkhead::sim
