#include "placement/status_reporter.h"

#include <algorithm>
#include <map>
#include <set>

#include "placement/rates.h"
#include "placement/stall_forecast.h"

namespace bulkhead::placement {
namespace {

struct Explanation {
  const char* reason;
  const char* text;
};

Explanation explain_wait(const Scheduler& scheduler, const Task& task) {
  const WaitReason reason = scheduler.get_planner().get_wait_reason(task);
  if (scheduler.get_settings().is_paused) {
    return {"paused", "An operator has paused recovery. Resume it."};
  }
  if (scheduler.is_waiting_for_old_grants()) {
    return {"leader_change", "The previous placement leader's grants expire within 2 seconds."};
  }
  if (get_rate_within(scheduler.get_limits().zone_peak_rate) < kMinimumRate) {
    return {"zero_budget", "The recovery budget or its copy limit allows no copy. Raise it."};
  }
  if (task.cleared_target && !task.assignment) {
    return {"making_room", "Smaller volumes are moving off a server to make room."};
  }
  if (task.priority == Priority::kBackground && !task.is_standby() && is_blocking(reason)) {
    return {"not_useful",
            "No server can usefully take this optional move now, so it is cancelled."};
  }
  switch (reason) {
    case WaitReason::kBudget:
      break;
    case WaitReason::kCopyCount:
      return {"copy_count",
              "The zone runs as many copies and cutovers at once as it can. If the number of "
              "degraded volumes does not fall, check the controller."};
    case WaitReason::kSourceBusy:
      return {"source_busy", "The source server is at its bandwidth cap with earlier copies."};
    case WaitReason::kTargetBusy:
      return {"target_busy", "The servers that have space are at their bandwidth cap."};
    case WaitReason::kHoldDown:
      return {"hold_down",
              "Its copy is delayed, because the source has just started or the missing replica may "
              "return. Prioritize the volume to copy it now."};
    case WaitReason::kUnreachable:
    case WaitReason::kConnectionFailed:
      return {"unreachable", "The source server reaches no server with space. Repair the network."};
    case WaitReason::kCrashSuspect:
      return {"migration_limit",
              "Several servers that held the volume are down, and it may be what crashes them. "
              "Start them, or prioritize the volume."};
    case WaitReason::kNoSpace:
      return {"no_space", "No server in another rack has space. Add servers or delete volumes."};
    case WaitReason::kSpaceReserved:
      return {"space_reserved",
              "The remaining space is reserved for volumes with a waiting writer. Add servers or "
              "delete volumes."};
    case WaitReason::kNoTarget:
      return {"no_target",
              "No other server outside the source's rack is in service. Start, resume or add one."};
    case WaitReason::kKeptCopy:
      return {
          "kept_copy",
          "The only possible target keeps a copy of the volume, and cannot take another beside "
          "it. Start the failed member, add a server, free space on the target, or discard that "
          "copy. The target may need space for all that the volume has changed since it left. "
          "The forced removal of a member that is lost for good may also end the wait."};
    case WaitReason::kSpreadGroup:
      return {"spread_group",
              "Every server with space has another volume of its spread group. Start or add a "
              "server, or prioritize the volume."};
    case WaitReason::kRetryDelay:
      return {"retry_delay", "The last attempt has just ended. The next one starts in seconds."};
  }
  return {"budget", "Earlier copies use the whole budget. Raise it, or prioritize the volume."};
}

const char* get_purpose_name(const Task& task) {
  if (task.is_degraded()) return "remirror";
  switch (task.move->reason) {
    case MoveReason::kSlowServer:
      return "slow_server";
    case MoveReason::kMakeRoom:
    case MoveReason::kGatherSpare:
      return "make_room";
    case MoveReason::kNoController:
      return "no_controller";
    case MoveReason::kSharedRack:
      return "shared_rack";
    case MoveReason::kSharedDomain:
      return "shared_domain";
    case MoveReason::kSpreadGroup:
      return "spread_group";
    case MoveReason::kReboot:
      return "maintenance";
    case MoveReason::kRelayed:
      return "relayed";
    case MoveReason::kOvercommit:
      return "overcommit";
    case MoveReason::kSnapshotSpace:
      return "snapshot_space";
    case MoveReason::kResize:
      return "resize";
    case MoveReason::kRequested:
      return "move";
    case MoveReason::kReturn:
      return "return";
    case MoveReason::kRebalance:
      return "rebalance";
    case MoveReason::kStandby:
      return "standby";
    case MoveReason::kDrain:
      break;
  }
  return "drain";
}

// Whether a purge of deleted volumes may end the wait.
bool lacks_space(const Task& task) {
  return (task.cleared_target && !task.assignment) || task.wait_reason == WaitReason::kNoSpace ||
         task.wait_reason == WaitReason::kSpaceReserved ||
         task.wait_reason == WaitReason::kSpreadGroup;
}

NodeIndex get_source(const Task& task) {
  return task.assignment ? task.assignment->source : task.route.source;
}

void describe_standby(const Scheduler& scheduler, PairId pair_id, const Node& holder,
                      pb::RecoveryStatus& status) {
  const Task& task = *scheduler.get_queue().find_task(pair_id);
  const pb::CopyReport* copy =
      task.assignment ? scheduler.get_tracker().find_copy(task.assignment->source, pair_id)
                      : nullptr;
  const auto state = copy != nullptr ? copy->stream_state() : pb::CopyReport::NO_STREAM;
  status.set_standby_server(holder.get_server_name());
  status.set_standby_state(state == pb::CopyReport::CURRENT   ? "current"
                           : state == pb::CopyReport::LAGGING ? "lagging"
                                                              : "catching_up");
  status.set_standby_missing_bytes(task.get_remaining_bytes());
  status.set_is_standby_consistent(holder.find_candidate(pair_id)->has_consistent_prefix);
}

}  // namespace

pb::RecoveryStatus StatusReporter::get_status(const pb::GetRecoveryStatus& request, Time now) {
  const RecoveryQueue& queue = scheduler_.get_queue();
  if (!summary_expires_at_ || now >= *summary_expires_at_) {
    summary_.Clear();
    summarize_queue(now);
    summarize_servers(now);
    summarize_domains();
    summarize_settings();
    summary_expires_at_ = now + get_work_interval(queue.get_size_without_standbys() +
                                                  queue.get_blocked_tasks().size() +
                                                  scheduler_.get_zone().get_nodes().size());
  }
  pb::RecoveryStatus status = summary_;
  survey_.advance(now);
  add_findings(status);
  if (!scheduler_.is_waiting_for_old_grants()) {
    status.set_largest_pair_bytes(scheduler_.get_placer().compute_largest_size());
  }
  status.set_exposure_seconds_total(scheduler_.get_exposure_seconds());
  status.set_granted_bytes_per_second(scheduler_.get_ledger().get_granted_rate());
  status.set_copied_bytes_total(scheduler_.get_totals().copied_bytes);
  status.set_rejoin_bytes_total(scheduler_.get_totals().rejoin_bytes);
  if (request.includes_free_space()) {
    status.set_recovery_demand_bytes(queue.get_demand().space_bytes);
    for (const auto& [free_bytes, index] : scheduler_.get_zone().get_free_index()) {
      const Node& node = scheduler_.get_zone().get_node(index);
      status.add_target_node_ids(node.id);
      status.add_target_free_bytes(free_bytes);
      status.add_target_reported_free_bytes(node.space.get_reported_free_bytes());
    }
  }

  const PairId requested_id(request.volume_id());
  if (requested_id != 0) {
    if (const auto seconds = forecast_volume_stall(scheduler_, requested_id, now, forecast_cost_)) {
      status.set_expected_stall_seconds(*seconds);
    }
    status.set_violates_spread_group(
        survey_.get_findings().spread_violation_ids.contains(get_volume_id(requested_id)));
    if (const Node* node = find_standby_node(scheduler_, requested_id)) {
      describe_standby(scheduler_, requested_id, *node, status);
    }
  }
  for (const PairId pair_id : select_entries(request)) {
    if (const Task* task = queue.find_task(pair_id))
      describe_task(*task, *status.add_entries(), now);
  }
  return status;
}

std::vector<PairId> StatusReporter::select_entries(const pb::GetRecoveryStatus& request) {
  if (request.volume_id() != 0) return {PairId(request.volume_id())};
  const std::size_t limit = std::min<std::size_t>(request.entry_limit(), kMaxEntryCount);
  if (!request.includes_free_space()) {
    return {first_volume_ids_.begin(),
            first_volume_ids_.begin() + std::min<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(limit),
                                                                 std::ssize(first_volume_ids_))};
  }
  std::vector<PairId> pair_ids;
  const std::size_t other_count = std::min(others_without_space_.ids.size(), limit / 2);
  writers_without_space_.append_page(limit - other_count, pair_ids);
  others_without_space_.append_page(limit - pair_ids.size(), pair_ids);
  return pair_ids;
}

void StatusReporter::Rotation::append_page(std::size_t limit, std::vector<PairId>& pair_ids) {
  auto next = std::ranges::upper_bound(ids, last_id);
  for (std::size_t count = std::min(limit, ids.size()); count > 0; --count) {
    if (next == ids.end()) next = ids.begin();
    pair_ids.push_back(last_id = *next++);
  }
}

// A task finishes when the zone has copied everything up to it, or its source has, whichever is
// later. Blocked tasks get no estimate.
void StatusReporter::summarize_queue(Time now) {
  first_volume_ids_.clear();
  waiting_volume_ids_.clear();
  writers_without_space_.ids.clear();
  others_without_space_.ids.clear();
  estimated_seconds_.clear();
  const BandwidthLimits& limits = scheduler_.get_limits();
  const auto zone_rate = static_cast<double>(get_rate_within(limits.zone_peak_rate));
  double zone_bytes = 0;
  std::vector<double> source_bytes(limits.node_caps.size());
  const RecoveryQueue& queue = scheduler_.get_queue();
  for (const Task* task : queue.list_ready_tasks()) {
    if (task->is_standby()) continue;
    summarize_task(*task, now);
    const NodeIndex source = get_source(*task);
    if (zone_rate == 0 || source >= source_bytes.size() || limits.node_caps[source] == 0) continue;
    const auto bytes = static_cast<double>(task->get_remaining_bytes());
    zone_bytes += bytes;
    source_bytes[source] += bytes;
    const double seconds =
        std::max(zone_bytes / zone_rate,
                 source_bytes[source] / static_cast<double>(limits.node_caps[source]));
    estimated_seconds_[task->pair_id] = seconds;
    summary_.set_estimated_seconds(std::max(summary_.estimated_seconds(), seconds));
  }
  for (const auto& [key, task] : queue.get_blocked_tasks()) {
    if (!task->is_standby()) summarize_task(*task, now);
  }
  std::ranges::sort(writers_without_space_.ids);
  std::ranges::sort(others_without_space_.ids);
  summary_.set_standby_count(queue.get_size() - summary_.active_count() - summary_.queued_count());
  summary_.set_current_standby_count(queue.get_demand().current_standby_count);
}

void StatusReporter::summarize_task(const Task& task, Time now) {
  if (first_volume_ids_.size() < kMaxEntryCount) first_volume_ids_.push_back(task.pair_id);
  summary_.set_remaining_bytes(summary_.remaining_bytes() + task.get_remaining_bytes());
  if (task.is_degraded()) summary_.set_degraded_count(summary_.degraded_count() + 1);
  if (const std::optional<Time> waiting_since = task.get_writer_waiting_since()) {
    waiting_volume_ids_.insert(task.rules.get_volume_id(task.pair_id));
    summary_.set_waiting_writer_count(waiting_volume_ids_.size());
    summary_.set_longest_writer_wait_seconds(
        std::max(summary_.longest_writer_wait_seconds(), to_seconds(now - *waiting_since)));
  }
  if (get_rate(task) > 0) {
    summary_.set_active_count(summary_.active_count() + 1);
  } else {
    summary_.set_queued_count(summary_.queued_count() + 1);
    ++(*summary_.mutable_queued_count_by_reason())[explain_wait(scheduler_, task).reason];
    if (lacks_space(task)) {
      (task.get_writer_waiting_since() ? writers_without_space_ : others_without_space_)
          .ids.push_back(task.pair_id);
    }
  }
}

void StatusReporter::summarize_servers(Time now) {
  const ZoneMap& zone = scheduler_.get_zone();
  std::map<std::string, pb::ServerCondition> servers;
  for (const Node& node : zone.get_nodes()) {
    if (!node.is_registered) continue;
    if (node.is_reporting) {
      summary_.set_reporting_node_count(summary_.reporting_node_count() + 1);
      summary_.set_capacity_bytes(summary_.capacity_bytes() + node.space.get_physical_capacity());
      summary_.set_stored_bytes(summary_.stored_bytes() + node.space.get_committed_bytes());
      summarize_filling_disk(node);
      summary_.set_provisioned_bytes(summary_.provisioned_bytes() + node.space.get_used_bytes());
      summary_.set_shared_rack_count(summary_.shared_rack_count() +
                                     std::ranges::count(zone.list_replicas_in_shared_rack(node),
                                                        true, &ReportedReplica::is_primary));
    }
    if (node.is_in_service() && node.is_healthy()) continue;
    const auto [entry, is_new] = servers.try_emplace(node.get_server_name());
    pb::ServerCondition& server = entry->second;
    server.set_server_name(node.get_server_name());
    server.set_mode(node.mode);
    server.set_is_reporting(node.is_reporting && (is_new || server.is_reporting()));
    const RebootPlanner& reboots = scheduler_.get_reboots();
    server.set_is_prepared(reboots.is_prepared(node, now) && (is_new || server.is_prepared()));
    server.set_written_replica_count(server.written_replica_count() +
                                     reboots.count_written_replicas(node, now));
    server.set_is_slow(server.is_slow() || node.is_slow);
    server.set_is_flapping(server.is_flapping() || node.is_flapping);
    if (!node.is_reporting) {
      // Its inventory is out of date, but its peers report what they still miss.
      server.set_replica_count(server.replica_count() + node.missed_pair_ids.size());
      continue;
    }
    server.set_replica_count(server.replica_count() + node.replicas.size());
    for (const ReportedReplica& replica : node.replicas) {
      server.set_primary_count(server.primary_count() + (replica.is_primary ? 1 : 0));
      server.set_stored_bytes(server.stored_bytes() + replica.stored_bytes);
    }
  }
  for (auto& [name, server] : servers) *summary_.add_servers() = std::move(server);
  summary_.set_are_standbys_held_down(scheduler_.get_standby_hold_down().is_active());
  summary_.set_is_failure_correlated(zone.is_failure_correlated());
}

void StatusReporter::summarize_filling_disk(const Node& node) {
  const auto& pool_ids = node.description.pool_node_ids();
  if (!node.space.may_fill_up() || (!pool_ids.empty() && NodeId(pool_ids[0]) != node.id)) return;
  summary_.set_overcommitted_disk_count(summary_.overcommitted_disk_count() + 1);
  const std::optional<double> seconds = node.space.estimate_seconds_until_full();
  if (!seconds || (summary_.has_seconds_until_full() && summary_.seconds_until_full() <= *seconds))
    return;
  summary_.set_seconds_until_full(*seconds);
  summary_.set_first_full_server(node.get_server_name());
}

void StatusReporter::summarize_domains() {
  std::set<DomainId> domains;
  std::set<std::uint32_t> unlabeled_servers;
  for (const Node& node : scheduler_.get_zone().get_nodes()) {
    if (!node.is_registered) continue;
    node.domain == kNoDomain ? unlabeled_servers.insert(node.server) : domains.insert(node.domain);
  }
  summary_.set_domain_count(domains.size());
  summary_.set_unlabeled_server_count(domains.empty() ? 0 : unlabeled_servers.size());
}

void StatusReporter::add_findings(pb::RecoveryStatus& status) const {
  const RiskSurvey::Findings& findings = survey_.get_findings();
  status.set_no_target_count(findings.no_target_ids.size());
  status.set_long_stall_count(findings.long_stalls.size());
  status.set_spread_violation_count(findings.spread_violation_ids.size());
  status.set_missing_standby_count(findings.missing_standby_ids.size());
  // Sharing is no finding in a zone that has too few domains to avoid it.
  const std::uint64_t domain_count = status.domain_count() + status.unlabeled_server_count();
  if (domain_count >= 2) status.set_shared_domain_count(findings.shared_domain_count);
  if (domain_count >= 3)
    status.set_shared_domain_standby_count(findings.shared_domain_standby_count);
  for (const auto& [id, seconds] : findings.long_stalls) {
    if (std::cmp_equal(status.long_stall_seconds_size(), kMaxEntryCount)) break;
    status.add_long_stall_volume_ids(id);
    status.add_long_stall_seconds(seconds);
  }
}

void StatusReporter::summarize_settings() {
  summary_.set_budget_bytes_per_second(scheduler_.get_budget());
  summary_.set_rejoin_bytes_per_second(scheduler_.get_rejoin_share());
  if (const auto limit = scheduler_.get_copy_limit())
    summary_.set_copy_limit_bytes_per_second(*limit);
  const Settings& settings = scheduler_.get_settings();
  pb::UpdateRecoverySettings& message = *summary_.mutable_settings();
  message.set_is_paused(settings.is_paused);
  message.set_is_rebalancing_enabled(settings.is_rebalancing_enabled);
  message.set_is_standby_enabled(settings.is_standby_enabled);
  message.set_standby_threshold_bytes(settings.standby_threshold_bytes);
  message.set_server_cap(settings.server_cap);
  message.set_overcommit_ratio(settings.overcommit_ratio);
  summary_.mutable_prioritized_volume_ids()->Add(settings.prioritized_volume_ids.begin(),
                                                 settings.prioritized_volume_ids.end());
}

void StatusReporter::describe_task(const Task& task, pb::RecoveryEntry& entry, Time now) const {
  const ZoneMap& zone = scheduler_.get_zone();
  entry.set_volume_id(task.pair_id);
  entry.set_tenant(zone.get_tenants().get_name(task.tenant));
  entry.set_purpose(get_purpose_name(task));
  entry.set_has_waiting_writer(task.get_writer_waiting_since().has_value());
  if (entry.has_waiting_writer() && zone.get_node(get_source(task)).space.can_overcommit())
    entry.set_thin_bytes(get_thin_bytes(task.size_bytes, task.stored_bytes));
  entry.set_remaining_bytes(task.get_remaining_bytes());
  entry.set_bytes_per_second(get_rate(task));
  entry.set_is_active(entry.bytes_per_second() > 0);
  if (task.is_degraded()) entry.set_degraded_seconds(to_seconds(now - task.degraded_at));
  entry.set_source_server(zone.get_node(get_source(task)).get_server_name());
  if (task.assignment) {
    entry.set_target_server(zone.get_node(task.assignment->target).get_server_name());
  }
  if (entry.is_active() && task.assignment->is_comparing) {
    entry.set_explanation(
        "Its target has a copy that was never compared with a member, so their checksums are "
        "compared first.");
  }
  if (entry.is_active()) {
    entry.set_estimated_seconds(static_cast<double>(entry.remaining_bytes()) /
                                static_cast<double>(entry.bytes_per_second()));
  } else {
    const Explanation explanation = explain_wait(scheduler_, task);
    entry.set_reason(explanation.reason);
    entry.set_explanation(explanation.text);
  }
  // A copy that runs on leftover bandwidth speeds up when those ahead of it finish.
  if (const auto found = estimated_seconds_.find(task.pair_id);
      found != estimated_seconds_.end() &&
      (!entry.is_active() || found->second < entry.estimated_seconds())) {
    entry.set_estimated_seconds(found->second);
  }
}

std::uint64_t StatusReporter::get_rate(const Task& task) const {
  if (!task.assignment) return 0;
  return scheduler_.get_ledger().get_rate(task.assignment->source, task.pair_id);
}

}  // namespace bulkhead::placement
