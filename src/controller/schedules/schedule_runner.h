#pragma once

#include <map>

#include "common/callback_scope.h"
#include "controller/admin_service.h"
#include "controller/schedules/round_robin_queue.h"
#include "controller/schedules/schedule_rules.h"

namespace bulkhead {

// Takes and deletes the schedules' snapshots through the calls that a tenant would make, and hands
// the due backups to API instances. It stores nothing: a new leader reads from the volumes' records
// what is due, and repeats each last backup, which then only finds its result in the store.
class ScheduleRunner {
 public:
  // `salt` is the value of kScheduleSaltKey.
  ScheduleRunner(Runtime& runtime, const ZoneState& zone, const ScheduleMap& schedules,
                 std::uint64_t salt, AdminService& admin);

  [[nodiscard]] pb::ScheduleStatus get_status(const pb::Schedule& schedule) const;
  [[nodiscard]] std::size_t count_schedules(pb::ScheduleStatus::State state) const;
  pb::BackupClaimList poll_backups(const pb::PollBackups& poll);

 private:
  // The volume's id is 0 for a group, which is another target once its volumes have changed.
  using TargetKey = std::pair<std::uint64_t /* owner id */, VolumeId>;
  struct Step {
    bool is_started = false;  // Queued or running.
    Time retry_at;
    std::string error;
  };
  // One volume of a schedule, or its group.
  struct Target {
    ScheduleName schedule_name;
    std::vector<VolumeId> volume_ids;
    std::uint64_t pass_number = 0;  // Of the last visit.
    // The tenant may delete a period's snapshot without getting another.
    std::int64_t completed_period = 0;
    // Lateness counts from these. Each begins as the time of the first visit, or of its snapshot.
    std::int64_t snapshot_unix_seconds = 0;
    std::int64_t backup_unix_seconds = 0;
    std::string backed_up_name;  // The base of the next incremental.
    std::string claimed_name;  // It stays after a failure, so that the next job resumes the backup.
    // The snapshots at the first visit, until a backup completes. Any of them may be the base.
    std::vector<std::string> inherited_names;
    Step snapshot;
    Step backup;
  };
  struct Call {
    explicit Call(Runtime& runtime) : timer(runtime) {}
    Timer timer;
    CallbackScope scope;
  };
  struct Claim {
    TargetKey key;
    std::string tenant;
    std::int64_t snapshot_unix_seconds = 0;
    Time expires_at;
  };
  // The position within a pass over all schedules.
  struct Cursor {
    ScheduleName schedule_name;
    std::uint64_t schedule_id = 0;  // 0 between schedules.
    std::pair<std::string, VolumeId> volume;
    std::vector<VolumeId> group_ids;
    pb::ScheduleStatus status;
  };

  void continue_pass();
  // Returns whether it has reached the tenant's last volume.
  bool visit_volumes(const pb::Schedule& schedule, std::int64_t& budget);
  void visit_target(const pb::Schedule& schedule, std::vector<VolumeId> volume_ids);
  static void initialize_target(const pb::Schedule& schedule, const ScheduledSnapshots& snapshots,
                                Target& target);
  void add_to_status(const pb::Schedule& schedule, const Target& target,
                     const ScheduledSnapshots& snapshots);
  bool erase_unvisited_targets(std::int64_t& budget);
  // Empty if the schedule, or one of the volumes, no longer applies.
  [[nodiscard]] std::optional<ScheduledSnapshots> find_snapshots(const TargetKey& key) const;
  [[nodiscard]] std::optional<ScheduledSnapshots> find_snapshots(
      const pb::Schedule& schedule, const std::vector<VolumeId>& volume_ids) const;
  // Empty if the job may go on.
  [[nodiscard]] std::string find_claim_error(const Claim& claim) const;
  std::optional<pb::ControllerRequest> plan_call(const TargetKey& key);
  void start_calls();
  void finish_call(TargetKey key, const Status& status);
  void finish_step(const TargetKey& key, Step& step, std::string error);
  void end_claim(std::uint64_t claim_id, std::string error);
  [[nodiscard]] std::int64_t get_unix_seconds() const {
    return std::chrono::system_clock::to_time_t(runtime_.get_wall_time());
  }

  Runtime& runtime_;
  const ZoneState& zone_;
  const ScheduleMap& schedules_;
  const std::uint64_t salt_;
  AdminService& admin_;
  std::map<TargetKey, Target> targets_;
  // By schedule id. The first is of the last complete pass.
  std::map<std::uint64_t, pb::ScheduleStatus> statuses_;
  std::map<std::uint64_t, pb::ScheduleStatus> next_statuses_;
  std::uint64_t pass_number_ = 1;
  int slice_count_ = 0;  // Of this pass.
  Cursor cursor_;
  TargetKey erasure_cursor_;
  RoundRobinQueue<std::string, TargetKey> call_queue_;  // By tenant.
  std::map<TargetKey, Call> calls_;
  // By tenant and store.
  RoundRobinQueue<std::pair<std::string, std::string>, TargetKey> backup_queue_;
  std::map<std::uint64_t, Claim> claims_;
  Timer timer_{runtime_};
};

}  // namespace bulkhead
