#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

// What a schedule has to do next, from the volumes' records alone. See docs/using/schedules.md.
namespace bulkhead {

using ScheduleName = std::pair<std::string, std::string>;  // The tenant, and the name.
using ScheduleMap = std::map<ScheduleName, pb::Schedule>;

// Of the fields that a caller chooses.
Status check_schedule(const pb::Schedule& schedule);
bool is_scheduled_volume(const pb::Schedule& schedule, const pb::VolumeRecord& volume);
// How long a snapshot may be overdue before the schedule counts as late.
std::int64_t compute_grace_seconds(const pb::Schedule& schedule);

// The snapshots that a schedule has taken of one volume, or of its group. It refers to the records,
// so it must not outlive the turn.
class ScheduledSnapshots {
 public:
  using Entry = pb::SnapshotPlan::Entry;

  // `volumes` is not empty. `salt` is the value of kScheduleSaltKey.
  ScheduledSnapshots(const ZoneState& zone, const pb::Schedule& schedule, std::uint64_t salt,
                     std::vector<const pb::VolumeRecord*> volumes);

  // Until then the schedule may be an outdated one from a restored etcd, and deletes nothing.
  [[nodiscard]] bool have_members_reported() const;
  // By at least one of its members.
  [[nodiscard]] bool has_each_volume_reported() const;
  // The periods of different volumes and groups begin at different times.
  [[nodiscard]] std::int64_t compute_period(std::int64_t unix_seconds) const;
  [[nodiscard]] bool has_snapshot_in(std::int64_t period) const;
  // The mark on its snapshots and backups. That of a group changes with the group's volumes.
  [[nodiscard]] std::uint64_t get_owner_id() const { return owner_id_; }
  // Those of the first volume, in the order of the catalog.
  [[nodiscard]] std::vector<const Entry*> list_entries() const;
  // Null unless every volume has it, and some server that is up has each part intact.
  [[nodiscard]] const Entry* find_readable(const std::string& name) const;
  // The newest that every volume has. Null if there is none.
  [[nodiscard]] const Entry* find_newest() const;

  [[nodiscard]] Result<pb::ControllerRequest> plan_create(WallTime now) const;
  // Empty if retention keeps all. It also keeps `pinned_names`.
  [[nodiscard]] std::optional<pb::ControllerRequest> plan_deletion(
      const std::vector<std::string>& pinned_names) const;
  // Every volume must have `snapshot`.
  [[nodiscard]] pb::BackupClaim describe_backup(const Entry& snapshot) const;

 private:
  [[nodiscard]] bool is_owned(const Entry& entry) const {
    return entry.label().schedule_id() == owner_id_;
  }
  [[nodiscard]] pb::ControllerRequest make_request() const;

  const ZoneState& zone_;
  const pb::Schedule& schedule_;
  std::uint64_t owner_id_;
  std::vector<const pb::VolumeRecord*> volumes_;
};

}  // namespace bulkhead
