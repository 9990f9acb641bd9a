#include "controller/schedules/schedule_rules.h"

#include <fmt/chrono.h>

#include "common/injected_bug.h"
#include "common/names.h"
#include "common/retention.h"
#include "controller/snapshots/revert_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/state/fingerprint.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/label_matching.h"
#include "controller/volumes/volume_rules.h"

namespace bulkhead {
namespace {

constexpr std::size_t kRunSuffixSize = std::string_view("-20270110T120000Z").size();
constexpr std::size_t kMaxScheduleNameSize = kMaxNameSize - kRunSuffixSize;
constexpr std::uint64_t kMaxIntervalSeconds = std::uint64_t{366} * 24 * 3600;
constexpr std::uint64_t kMaxKeepCount = 100;
constexpr std::int64_t kMaxGeneration = std::int64_t{1} << 33;  // Above every Unix time in seconds.

// The volume's newest snapshot from a schedule of this name, with any mark, or null.
const pb::SnapshotLabel* find_last_run(const pb::Schedule& schedule,
                                       const pb::VolumeRecord& volume) {
  const pb::SnapshotPlan::Entry* last = nullptr;
  for (const pb::SnapshotPlan::Entry& entry : volume.snapshots().entries()) {
    const std::string& name = entry.label().name();
    if (entry.label().schedule_id() != 0 && name.starts_with(schedule.name()) &&
        name.size() == schedule.name().size() + kRunSuffixSize &&
        (last == nullptr || entry.snapshot_id() > last->snapshot_id())) {
      last = &entry;
    }
  }
  return last != nullptr ? &last->label() : nullptr;
}

// Tells apart the periods in which the same volumes have formed the group. Its mark is `base_id`
// plus twice the generation. After a run of other volumes, that run's time is the next generation.
std::uint64_t compute_generation(const pb::Schedule& schedule, std::uint64_t base_id,
                                 const std::vector<const pb::VolumeRecord*>& volumes) {
  std::uint64_t generation = 0;
  for (const pb::VolumeRecord* volume : volumes) {
    const pb::SnapshotLabel* run = find_last_run(schedule, *volume);
    if (run == nullptr) continue;
    std::uint64_t value = (run->schedule_id() - base_id) / 2;
    if (value > kMaxGeneration)
      value = std::clamp<std::int64_t>(run->created_unix_seconds(), 1, kMaxGeneration);
    generation = std::max(generation, value);
  }
  return generation;
}

// A group's mark depends on its volumes, because runs that lack a volume must not displace the last
// ones that have it. Nor must those after its undelete, in which it lags behind the others. The
// result is never 0, which marks the tenant's own snapshots.
std::uint64_t compute_owner_id(const ZoneState& zone, const pb::Schedule& schedule,
                               std::uint64_t salt,
                               const std::vector<const pb::VolumeRecord*>& volumes) {
  std::uint64_t id = schedule.schedule_id() ^ salt;
  if (schedule.is_group() && !is_bug_injected("retain_across_group_changes")) {
    for (const pb::VolumeRecord* volume : volumes) {
      const std::uint64_t undelete_count =
          is_bug_injected("retain_across_undelete") ? 0 : volume->snapshots().undelete_count();
      // Without an undelete, the mark must equal the one that release 0.5.0 has stored.
      const std::string suffix = undelete_count == 0 ? "" : fmt::format("/{}", undelete_count);
      id += compute_fingerprint(std::to_string(volume->volume_id()) + suffix);
    }
    // A leader of release 0.5.0 knows only generation 0.
    if (zone.feature_level >= FeatureLevel::kLevel5 && !is_bug_injected("retain_across_undelete"))
      id += 2 * compute_generation(schedule, id | 1, volumes);
  }
  return id | 1;
}

// Deleting its snapshot cancels a revert. One that has ended may be part of a group's, which must
// be repeated if another volume has refused it.
bool is_needed_by_revert(const pb::VolumeRecord& volume, const std::string& snapshot_name) {
  return snapshot_name == get_revert_snapshot_name(volume) ||
         snapshot_name == volume.attributes().partly_reverted_snapshot() ||
         snapshot_name == volume.snapshots().last_revert_snapshot_name();
}

}  // namespace

Status check_schedule(const pb::Schedule& schedule) {
  BULKHEAD_RETURN_IF_ERROR(check_name("schedule name", schedule.name()));
  BULKHEAD_RETURN_IF_ERROR(check_printable("schedule name", schedule.name(), kMaxScheduleNameSize));
  if (schedule.interval_seconds() < 1 || schedule.interval_seconds() > kMaxIntervalSeconds) {
    return make_error(StatusCode::kInvalidArgument, "interval_seconds is {}, not from 1 to {}",
                      schedule.interval_seconds(), kMaxIntervalSeconds);
  }
  if (schedule.keep_count() < 1 || schedule.keep_count() > kMaxKeepCount) {
    return make_error(StatusCode::kInvalidArgument, "keep_count is {}, not from 1 to {}",
                      schedule.keep_count(), kMaxKeepCount);
  }
  return {};
}

bool is_scheduled_volume(const pb::Schedule& schedule, const pb::VolumeRecord& volume) {
  return !volume.is_deleted() && !is_soft_deleted(volume) && volume.tenant() == schedule.tenant() &&
         has_label(volume, schedule.label().key(), schedule.label().value());
}

std::int64_t compute_grace_seconds(const pb::Schedule& schedule) {
  return static_cast<std::int64_t>(
      std::clamp<std::uint64_t>(schedule.interval_seconds() / 2, 10, 3600));
}

ScheduledSnapshots::ScheduledSnapshots(const ZoneState& zone, const pb::Schedule& schedule,
                                       std::uint64_t salt,
                                       std::vector<const pb::VolumeRecord*> volumes)
    : zone_(zone),
      schedule_(schedule),
      owner_id_(compute_owner_id(zone, schedule, salt, volumes)),
      volumes_(std::move(volumes)) {}

bool ScheduledSnapshots::has_each_volume_reported() const {
  return std::ranges::all_of(volumes_, [this](const pb::VolumeRecord* volume) {
    return zone_.has_reported(volume->primary_node_id()) ||
           zone_.has_reported(volume->mirror_node_id());
  });
}

bool ScheduledSnapshots::have_members_reported() const {
  return std::ranges::all_of(volumes_, [this](const pb::VolumeRecord* volume) {
    return zone_.have_members_reported(*volume);
  });
}

std::int64_t ScheduledSnapshots::compute_period(std::int64_t unix_seconds) const {
  const std::uint64_t phase =
      schedule_.schedule_id() ^ (schedule_.is_group() ? 0 : volumes_.front()->volume_id() >> 16);
  const auto interval = static_cast<std::int64_t>(schedule_.interval_seconds());
  return (unix_seconds + static_cast<std::int64_t>(phase % schedule_.interval_seconds())) /
         interval;
}

// Not "in or after", so that a snapshot from a clock that ran ahead suppresses no later one.
bool ScheduledSnapshots::has_snapshot_in(std::int64_t period) const {
  return std::ranges::any_of(volumes_, [&](const pb::VolumeRecord* volume) {
    return std::ranges::any_of(volume->snapshots().entries(), [&](const Entry& entry) {
      return is_owned(entry) && compute_period(entry.label().created_unix_seconds()) == period;
    });
  });
}

std::vector<const ScheduledSnapshots::Entry*> ScheduledSnapshots::list_entries() const {
  std::vector<const Entry*> entries;
  for (const Entry& entry : volumes_.front()->snapshots().entries()) {
    if (is_owned(entry)) entries.push_back(&entry);
  }
  return entries;
}

const ScheduledSnapshots::Entry* ScheduledSnapshots::find_readable(const std::string& name) const {
  const auto has_readable_part = [&](const pb::VolumeRecord* volume) {
    const Entry* part = find_snapshot(*volume, name);
    return part != nullptr && is_owned(*part) && count_snapshot_copies(zone_, *volume, *part) > 0;
  };
  return std::ranges::all_of(volumes_, has_readable_part) ? find_snapshot(*volumes_.front(), name)
                                                          : nullptr;
}

const ScheduledSnapshots::Entry* ScheduledSnapshots::find_newest() const {
  const Entry* newest = nullptr;
  const auto& entries = volumes_.front()->snapshots().entries();
  // The entries are usually in the order of their ids, so only the last one is looked up.
  for (int index = entries.size() - 1; index >= 0; --index) {
    const Entry& entry = entries[index];
    const auto has_part = [&](const pb::VolumeRecord* volume) {
      const Entry* part = find_snapshot(*volume, entry.label().name());
      return part != nullptr && is_owned(*part);
    };
    if (is_owned(entry) && (newest == nullptr || entry.snapshot_id() > newest->snapshot_id()) &&
        std::ranges::all_of(volumes_, has_part)) {
      newest = &entry;
    }
  }
  return newest;
}

pb::ControllerRequest ScheduledSnapshots::make_request() const {
  pb::ControllerRequest request;
  request.set_tenant(schedule_.tenant());
  *request.mutable_quota() = schedule_.quota();
  request.set_supports_encryption(true);
  return request;
}

Result<pb::ControllerRequest> ScheduledSnapshots::plan_create(WallTime now) const {
  if (schedule_.is_group() && zone_.may_lack_volumes())
    return absl::UnavailableError("a server that has not reported may hold a volume of the group");
  for (const pb::VolumeRecord* volume : volumes_) {
    if (get_pending_snapshot_id(*volume) != 0) {
      return make_error(StatusCode::kUnavailable, "snapshot {} of volume {} is pending",
                        volume->snapshots().pending_label().name(), volume->name());
    }
    // The snapshot would stay pending, and keep the tenant from taking one.
    if (describe_volume(zone_, *volume, ClientRole::kNone).health() != pb::Volume::HEALTHY)
      return make_error(StatusCode::kUnavailable, "volume {} is not healthy", volume->name());
  }
  const std::string name = fmt::format("{}-{:%Y%m%dT%H%M%SZ}", schedule_.name(),
                                       fmt::gmtime(std::chrono::system_clock::to_time_t(now)));
  pb::ControllerRequest request = make_request();
  request.set_schedule_id(owner_id_);
  if (schedule_.is_group()) {
    pb::SnapshotGroupRequest& group = *request.mutable_snapshot_group();
    group.set_action(pb::SnapshotGroupRequest::CREATE);
    group.set_name(name);
    for (const pb::VolumeRecord* volume : volumes_) group.add_volume_ids(volume->volume_id());
  } else {
    request.mutable_volume()->set_volume_id(volumes_.front()->volume_id());
    request.mutable_change_snapshot()->set_name(name);
  }
  return request;
}

std::optional<pb::ControllerRequest> ScheduledSnapshots::plan_deletion(
    const std::vector<std::string>& pinned_names) const {
  const std::size_t keep_count = schedule_.keep_count();
  const auto has_excess = [&](const pb::VolumeRecord* volume) {
    return std::cmp_greater(
        std::ranges::count_if(volume->snapshots().entries(),
                              [this](const Entry& entry) { return is_owned(entry); }),
        keep_count);
  };
  if (std::ranges::none_of(volumes_, has_excess) || !have_members_reported()) return std::nullopt;
  std::vector<std::vector<RetainedItem>> items_by_volume;
  for (const pb::VolumeRecord* volume : volumes_) {
    std::vector<RetainedItem>& items = items_by_volume.emplace_back();
    const pb::SnapshotList list = list_snapshots(zone_, *volume, WallTime());
    for (const pb::SnapshotList::Snapshot& snapshot : list.snapshots()) {
      if (snapshot.label().schedule_id() != owner_id_) continue;
      items.push_back({snapshot.label().name(), snapshot.snapshot_id(),
                       snapshot.copy_count() == 2 || is_bug_injected("retain_damaged_snapshots")});
    }
  }
  const std::vector<std::uint64_t> floors = compute_retention_floors(items_by_volume, keep_count);
  for (std::size_t index = 0; index < volumes_.size(); ++index) {
    const pb::VolumeRecord& volume = *volumes_[index];
    for (const RetainedItem& item : items_by_volume[index]) {
      if (item.snapshot_id >= floors[index] ||
          std::ranges::count(pinned_names, item.snapshot_name) > 0 ||
          std::ranges::any_of(volumes_, [&](const pb::VolumeRecord* other) {
            return is_needed_by_revert(*other, item.snapshot_name);
          })) {
        continue;
      }
      pb::ControllerRequest request = make_request();
      request.mutable_volume()->set_volume_id(volume.volume_id());
      // Any call in between voids this decision, such as one that gives the name to another cut.
      request.set_revision(compute_revision(volume));
      request.mutable_change_snapshot()->set_action(pb::ChangeSnapshot::DELETE);
      request.mutable_change_snapshot()->set_name(item.snapshot_name);
      return request;
    }
  }
  return std::nullopt;
}

pb::BackupClaim ScheduledSnapshots::describe_backup(const Entry& snapshot) const {
  pb::BackupClaim claim;
  claim.set_tenant(schedule_.tenant());
  claim.set_store_name(schedule_.backup_store());
  claim.set_owner_id(owner_id_);
  claim.set_schedule_name(schedule_.name());
  claim.set_revision(schedule_.revision());
  // The job ends by deleting older backups, unless this is 0.
  claim.set_keep_count(have_members_reported() ? schedule_.keep_count() : 0);
  claim.set_snapshot_name(snapshot.label().name());
  claim.set_volume_id(volumes_.front()->volume_id());
  claim.set_cut_id(snapshot.cut_id());
  claim.set_is_group(schedule_.is_group());
  return claim;
}

}  // namespace bulkhead
