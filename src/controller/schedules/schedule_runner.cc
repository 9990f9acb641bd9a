#include "controller/schedules/schedule_runner.h"

#include <spdlog/spdlog.h>

#include "common/retention.h"

namespace bulkhead {
namespace {

constexpr Duration kPassInterval = std::chrono::milliseconds(500);
constexpr Duration kSliceInterval = std::chrono::milliseconds(10);
constexpr std::int64_t kSliceBudget = 2000;  // Of volumes and snapshots read in one turn.
constexpr std::size_t kMaxScheduledCallCount = 64;
constexpr Duration kScheduledCallTimeout = std::chrono::seconds(5);
constexpr Duration kClaimTerm = std::chrono::seconds(15);
constexpr std::size_t kMaxCollectedGroupSize = 64;  // Above the limit, so that the call is refused.

}  // namespace

ScheduleRunner::ScheduleRunner(Runtime& runtime, const ZoneState& zone,
                               const ScheduleMap& schedules, std::uint64_t salt,
                               AdminService& admin)
    : runtime_(runtime), zone_(zone), schedules_(schedules), salt_(salt), admin_(admin) {
  timer_.start(kSliceInterval, [this] { continue_pass(); });
}

pb::ScheduleStatus ScheduleRunner::get_status(const pb::Schedule& schedule) const {
  const auto status = statuses_.find(schedule.schedule_id());
  return status != statuses_.end() ? status->second : pb::ScheduleStatus();
}

std::size_t ScheduleRunner::count_schedules(pb::ScheduleStatus::State state) const {
  return std::ranges::count(statuses_, state,
                            [](const auto& entry) { return entry.second.state(); });
}

void ScheduleRunner::continue_pass() {
  if (zone_.needs_rebuild) return;  // The term is ending.
  std::int64_t budget = kSliceBudget;
  auto entry = schedules_.lower_bound(cursor_.schedule_name);
  for (; entry != schedules_.end(); ++entry) {
    const pb::Schedule& schedule = entry->second;
    if (cursor_.schedule_id != schedule.schedule_id()) {
      cursor_ = {.schedule_name = entry->first, .schedule_id = schedule.schedule_id()};
      cursor_.status.set_state(pb::ScheduleStatus::CURRENT);
    }
    if (--budget <= 0 || !visit_volumes(schedule, budget)) break;
    if (!cursor_.group_ids.empty()) visit_target(schedule, std::move(cursor_.group_ids));
    next_statuses_[schedule.schedule_id()] = std::move(cursor_.status);
    cursor_ = {.schedule_name = {entry->first.first, entry->first.second + '\0'}};
  }
  const bool has_ended = entry == schedules_.end() && erase_unvisited_targets(budget);
  if (has_ended) {
    statuses_ = std::exchange(next_statuses_, {});
    cursor_ = {};
    ++pass_number_;
    std::vector<std::uint64_t> expired_ids;
    for (const auto& [id, claim] : claims_) {
      if (claim.expires_at < runtime_.get_time()) expired_ids.push_back(id);
    }
    for (const std::uint64_t id : expired_ids) end_claim(id, "its API instance has gone silent");
  }
  start_calls();
  // The pause grows with the pass, so that a large zone does not spend its leader on scanning.
  slice_count_ += 1;
  const Duration delay =
      has_ended ? std::max(kPassInterval, 4 * std::exchange(slice_count_, 0) * kSliceInterval)
                : kSliceInterval;
  timer_.start(delay, [this] { continue_pass(); });
}

bool ScheduleRunner::visit_volumes(const pb::Schedule& schedule, std::int64_t& budget) {
  const auto& volumes = zone_.volumes.get_tenant_usage(schedule.tenant()).names_and_ids;
  for (auto entry = volumes.upper_bound(cursor_.volume); entry != volumes.end(); ++entry) {
    if (--budget <= 0) return false;
    cursor_.volume = *entry;
    const pb::VolumeRecord& volume = *zone_.volumes.find(entry->second);
    if (!is_scheduled_volume(schedule, volume)) continue;
    budget -= 4 + volume.snapshots().entries_size() +
              static_cast<std::int64_t>(zone_.volumes.count_segment_records(entry->second));
    if (!schedule.is_group()) {
      visit_target(schedule, {entry->second});
    } else if (cursor_.group_ids.size() < kMaxCollectedGroupSize &&
               std::ranges::count(cursor_.group_ids, entry->second) == 0) {
      cursor_.group_ids.push_back(entry->second);
    }
  }
  return true;
}

void ScheduleRunner::visit_target(const pb::Schedule& schedule, std::vector<VolumeId> volume_ids) {
  const std::optional<ScheduledSnapshots> snapshots = find_snapshots(schedule, volume_ids);
  if (!snapshots) {
    // A volume has left the group during this pass.
    cursor_.status.set_state(pb::ScheduleStatus::UNKNOWN);
    return;
  }
  const TargetKey key{snapshots->get_owner_id(), schedule.is_group() ? VolumeId() : volume_ids[0]};
  const auto [entry, is_new] = targets_.try_emplace(key);
  Target& target = entry->second;
  target.schedule_name = {schedule.tenant(), schedule.name()};
  target.volume_ids = std::move(volume_ids);
  target.pass_number = pass_number_;
  const ScheduledSnapshots::Entry* newest = snapshots->find_newest();
  if (newest != nullptr) {
    target.snapshot_unix_seconds = newest->label().created_unix_seconds();
  } else if (is_new) {
    target.snapshot_unix_seconds = get_unix_seconds();
  }
  if (is_new) initialize_target(schedule, *snapshots, target);

  const auto is_ready = [this](const Step& step) {
    return !step.is_started && runtime_.get_time() >= step.retry_at;
  };
  if (is_ready(target.snapshot) && plan_call(key)) {
    target.snapshot.is_started = true;
    call_queue_.push(schedule.tenant(), key);
  }
  if (!schedule.backup_store().empty() && is_ready(target.backup) && newest != nullptr &&
      newest->label().name() != target.backed_up_name) {
    target.backup.is_started = true;
    backup_queue_.push({schedule.tenant(), schedule.backup_store()}, key);
  }
  add_to_status(schedule, target, *snapshots);
}

void ScheduleRunner::initialize_target(const pb::Schedule& schedule,
                                       const ScheduledSnapshots& snapshots, Target& target) {
  target.backup_unix_seconds = target.snapshot_unix_seconds;
  if (schedule.backup_store().empty()) return;
  const std::vector<const ScheduledSnapshots::Entry*> entries = snapshots.list_entries();
  for (const ScheduledSnapshots::Entry* entry : entries)
    target.inherited_names.push_back(entry->label().name());
  // One that retention has spared is probably the base, so an election does not reset its age.
  if (entries.size() > schedule.keep_count())
    target.backup_unix_seconds = entries.front()->label().created_unix_seconds();
}

void ScheduleRunner::add_to_status(const pb::Schedule& schedule, const Target& target,
                                   const ScheduledSnapshots& snapshots) {
  pb::ScheduleStatus& status = cursor_.status;
  const ScheduledSnapshots::Entry* newest = snapshots.find_newest();
  const bool has_snapshot = newest != nullptr;
  const auto get_oldest = [&](std::int64_t previous, std::int64_t time) {
    return status.volume_count() == 0 ? time : std::min(previous, time);
  };
  status.set_last_snapshot_unix_seconds(get_oldest(
      status.last_snapshot_unix_seconds(), has_snapshot ? target.snapshot_unix_seconds : 0));
  status.set_last_backup_unix_seconds(
      get_oldest(status.last_backup_unix_seconds(),
                 target.backed_up_name.empty() ? 0 : target.backup_unix_seconds));
  status.set_volume_count(status.volume_count() + target.volume_ids.size());

  const auto interval = static_cast<std::int64_t>(schedule.interval_seconds());
  const std::int64_t limit = get_unix_seconds() - interval - compute_grace_seconds(schedule);
  // A backup may take one interval.
  const bool is_late =
      target.snapshot_unix_seconds < limit ||
      (!schedule.backup_store().empty() && target.backup_unix_seconds < limit - interval);
  const bool is_saved =
      has_snapshot && (schedule.backup_store().empty() || !target.backed_up_name.empty());
  if (!is_saved && status.state() == pb::ScheduleStatus::CURRENT)
    status.set_state(pb::ScheduleStatus::UNKNOWN);
  std::string error = target.snapshot.error.empty() ? target.backup.error : target.snapshot.error;
  if (error.empty() && has_snapshot && snapshots.find_readable(newest->label().name()) == nullptr)
    error = fmt::format("snapshot {} is unavailable", newest->label().name());
  if (!error.empty()) {
    status.set_error(error);
    status.set_state(std::max(status.state(), pb::ScheduleStatus::FAILING));
  }
  if (is_late) status.set_state(pb::ScheduleStatus::LATE);
}

bool ScheduleRunner::erase_unvisited_targets(std::int64_t& budget) {
  for (auto entry = targets_.lower_bound(erasure_cursor_); entry != targets_.end();) {
    if (--budget <= 0) {
      erasure_cursor_ = entry->first;
      return false;
    }
    const Target& target = entry->second;
    const bool is_needed = target.pass_number == pass_number_ || target.snapshot.is_started ||
                           target.backup.is_started;
    entry = is_needed ? std::next(entry) : targets_.erase(entry);
  }
  erasure_cursor_ = {};
  return true;
}

std::optional<ScheduledSnapshots> ScheduleRunner::find_snapshots(const TargetKey& key) const {
  const Target& target = targets_.at(key);
  const auto schedule = schedules_.find(target.schedule_name);
  if (schedule == schedules_.end()) return std::nullopt;
  std::optional<ScheduledSnapshots> snapshots = find_snapshots(schedule->second, target.volume_ids);
  if (snapshots && snapshots->get_owner_id() != key.first) return std::nullopt;
  return snapshots;
}

std::optional<ScheduledSnapshots> ScheduleRunner::find_snapshots(
    const pb::Schedule& schedule, const std::vector<VolumeId>& volume_ids) const {
  std::vector<const pb::VolumeRecord*> volumes;
  for (const VolumeId id : volume_ids) {
    const pb::VolumeRecord* volume = zone_.volumes.find(id);
    if (volume == nullptr || !is_scheduled_volume(schedule, *volume)) return std::nullopt;
    volumes.push_back(volume);
  }
  return ScheduledSnapshots(zone_, schedule, salt_, std::move(volumes));
}

// Deletions come first, because they may free the quota that the next snapshot needs.
std::optional<pb::ControllerRequest> ScheduleRunner::plan_call(const TargetKey& key) {
  const std::optional<ScheduledSnapshots> snapshots = find_snapshots(key);
  if (!snapshots || zone_.needs_rebuild) return std::nullopt;
  Target& target = targets_.at(key);
  std::vector<std::string> pinned_names = target.inherited_names;
  pinned_names.insert(pinned_names.end(), {target.backed_up_name, target.claimed_name});
  if (auto request = snapshots->plan_deletion(pinned_names)) return request;
  const std::int64_t period = snapshots->compute_period(get_unix_seconds());
  if (period == target.completed_period || snapshots->has_snapshot_in(period)) {
    target.completed_period = period;
    target.snapshot.error.clear();
    return std::nullopt;
  }
  Result<pb::ControllerRequest> request = snapshots->plan_create(runtime_.get_wall_time());
  if (request.ok()) return *std::move(request);
  target.snapshot.error = get_message(request.status());
  return std::nullopt;
}

void ScheduleRunner::start_calls() {
  for (std::int64_t budget = kSliceBudget; budget > 0 && calls_.size() < kMaxScheduledCallCount;
       --budget) {
    const std::optional<TargetKey> key = call_queue_.pop([](const std::string&) { return true; });
    if (!key) return;
    std::optional<pb::ControllerRequest> request = plan_call(*key);
    if (!request) {
      targets_.at(*key).snapshot.is_started = false;
      continue;
    }
    Call& call = calls_.try_emplace(*key, runtime_).first->second;
    const auto finish_after = [this, key = *key, &call](Duration delay, const Status& status) {
      call.timer.start(delay, [this, key, status] { finish_call(key, status); });
    };
    finish_after(kScheduledCallTimeout, absl::DeadlineExceededError("a call has timed out"));
    admin_.handle_call(std::make_shared<const AdminCall>(
        runtime_, *std::move(request), runtime_.get_time() + kScheduledCallTimeout,
        call.scope.wrap([finish_after](const Result<pb::ControllerReply>& reply) {
          finish_after(Duration::zero(), reply.status());
        })));
  }
}

void ScheduleRunner::finish_call(TargetKey key, const Status& status) {
  Target& target = targets_.at(key);
  if (status.ok()) {
    target.snapshot.error.clear();
    call_queue_.push(target.schedule_name.first, key);
  } else {
    finish_step(key, target.snapshot, get_message(status));
  }
  calls_.erase(key);
  start_calls();
}

void ScheduleRunner::finish_step(const TargetKey& key, Step& step, std::string error) {
  step.is_started = false;
  const auto schedule = schedules_.find(targets_.at(key).schedule_name);
  if (!error.empty() && schedule != schedules_.end()) {
    step.retry_at = runtime_.get_time() + std::chrono::seconds(std::clamp<std::uint64_t>(
                                              schedule->second.interval_seconds() / 10, 1, 60));
    if (error != step.error) {
      spdlog::warn("schedule {} of tenant {}: {:?}", schedule->first.second, schedule->first.first,
                   error);
    }
  }
  step.error = std::move(error);
}

void ScheduleRunner::end_claim(std::uint64_t claim_id, std::string error) {
  const auto claim = claims_.extract(claim_id);
  if (claim.empty()) return;
  Target& target = targets_.at(claim.mapped().key);
  if (error.empty() || error.find(kRetentionErrorPrefix) != std::string::npos) {
    target.backed_up_name = std::exchange(target.claimed_name, "");
    target.inherited_names.clear();
    target.backup_unix_seconds = claim.mapped().snapshot_unix_seconds;
  } else {
    error = fmt::format("the backup of snapshot {} has failed: {}", target.claimed_name, error);
  }
  finish_step(claim.mapped().key, target.backup, std::move(error));
}

// A job's reads wait without a timeout. A snapshot whose servers are only away has no successor.
std::string ScheduleRunner::find_claim_error(const Claim& claim) const {
  const std::optional<ScheduledSnapshots> snapshots = find_snapshots(claim.key);
  if (!snapshots) return "the schedule or its volumes have changed";
  const ScheduledSnapshots::Entry* newest = snapshots->find_newest();
  const bool is_lost = snapshots->find_readable(targets_.at(claim.key).claimed_name) == nullptr &&
                       newest != nullptr &&
                       snapshots->find_readable(newest->label().name()) != nullptr;
  return is_lost ? "no server has the snapshot" : "";
}

pb::BackupClaimList ScheduleRunner::poll_backups(const pb::PollBackups& poll) {
  for (const pb::PollBackups::Outcome& outcome : poll.outcomes())
    end_claim(outcome.claim_id(), outcome.error());
  pb::BackupClaimList list;
  const Time expires_at = runtime_.get_time() + kClaimTerm;
  std::multiset<std::string> tenants;  // Of the instance's claims.
  for (const std::uint64_t id : poll.running_claim_ids()) {
    const auto claim = claims_.find(id);
    std::string error = claim != claims_.end() ? find_claim_error(claim->second) : "";
    if (claim != claims_.end() && error.empty()) {
      claim->second.expires_at = expires_at;
      tenants.insert(claim->second.tenant);
    } else {
      end_claim(id, std::move(error));
      list.add_ended_claim_ids(id);
    }
  }
  for (std::int64_t budget = kSliceBudget; budget > 0 && tenants.size() < poll.max_claim_count();
       --budget) {
    const std::optional<TargetKey> key = backup_queue_.pop([&](const auto& owner) {
      return 4 * tenants.count(owner.first) < poll.max_claim_count() &&
             std::ranges::count(poll.store_names(), owner.second) > 0;
    });
    if (!key) break;
    Target& target = targets_.at(*key);
    const std::optional<ScheduledSnapshots> snapshots = find_snapshots(*key);
    const ScheduledSnapshots::Entry* snapshot =
        snapshots ? snapshots->find_readable(target.claimed_name) : nullptr;
    if (snapshots && snapshot == nullptr) snapshot = snapshots->find_newest();
    if (snapshot == nullptr || !snapshots->has_each_volume_reported()) {
      target.backup.is_started = false;
      continue;
    }
    pb::BackupClaim& claim = *list.add_new_claims() = snapshots->describe_backup(*snapshot);
    claim.set_claim_id(runtime_.get_random());
    target.claimed_name = claim.snapshot_name();
    claims_[claim.claim_id()] = {*key, claim.tenant(), snapshot->label().created_unix_seconds(),
                                 expires_at};
    tenants.insert(claim.tenant());
  }
  return list;
}

}  // namespace bulkhead
