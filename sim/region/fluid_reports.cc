#include <algorithm>

#include "protocol/timing.h"
#include "sim/region/fluid_zone.h"

namespace bulkhead::region {
namespace {

using std::chrono::seconds;

// As in PeriodicSender, the gap between reports grows with the number of recent ones.
constexpr Duration kGapPerRecentReport = std::chrono::microseconds(500);
constexpr Duration kReportHistory = seconds(2);
constexpr Duration kChangedInventoryInterval = seconds(1);
constexpr Duration kWrittenInventoryInterval = seconds(5);
constexpr Duration kCandidateLifetime = seconds(15);

}  // namespace

void FluidZone::report_periodically(std::size_t server) {
  schedule_event(kReportInterval, [this, server] { report_periodically(server); });
  std::vector<PairId> expired_ids;
  for (const auto& [id, candidate] : servers_[server].candidates) {
    if (candidate.is_standby && candidate.is_reserved) continue;
    if (candidate.abandoned_at && now_ - *candidate.abandoned_at > kCandidateLifetime) {
      expired_ids.push_back(id);
    }
  }
  for (const PairId id : expired_ids) remove_candidate(server, id);
  if (!servers_[server].is_up || !is_placement_up_) return;
  send_report(server);
  servers_[server].confirmed_report_at = now_;
  send_grants(server);
}

void FluidZone::request_report(std::size_t server) {
  if (std::exchange(servers_[server].is_report_scheduled, true)) return;
  const std::deque<Time>& times = servers_[server].report_times;
  const Time due_at = times.empty() ? now_ : times.back() + kGapPerRecentReport * std::ssize(times);
  const Duration delay = std::max(kMessageLatency, due_at - now_);
  schedule_event(delay, [this, server] {
    servers_[server].is_report_scheduled = false;
    if (servers_[server].is_up && is_placement_up_) send_report(server);
  });
}

void FluidZone::send_report(std::size_t server) {
  Server& state = servers_[server];
  pb::NodeReport& report = state.report;
  state.report_times.push_back(now_);
  while (now_ - state.report_times.front() > kReportHistory) state.report_times.pop_front();
  report.set_provisioned_bytes(state.provisioned_bytes);
  report.set_is_snapshot_space_low(options_.has_snapshots &&
                                   state.provisioned_bytes >
                                       descriptions_[server].capacity_bytes() / 100 * 96);
  report.set_is_degraded_list_omitted(!std::exchange(state.is_degraded_list_outdated, false) &&
                                      state.has_leader_degraded_list);
  if (!report.is_degraded_list_omitted()) {
    report.clear_degraded_replicas();
    for (const PairId id : state.degraded_volume_ids) {
      describe_replica(server, id, *report.add_degraded_replicas());
    }
    describe_peers(server);
  }
  report.clear_copies();
  for (auto& [id, copy] : state.copies) {
    progress_copy(id, copy);
    const auto& candidates = servers_[copy.target].candidates;
    pb::CopyReport& entry = *report.add_copies();
    entry.set_volume_id(id);
    entry.set_target_node_id(copy.target + 1);
    entry.set_state(copy.state);
    entry.set_is_listed(copy.has_begun);
    entry.set_written_bytes_per_second(static_cast<std::uint64_t>(get_dirty_rate(id)));
    entry.set_remaining_bytes(copy.has_begun && candidates.contains(id)
                                  ? static_cast<std::uint64_t>(candidates.at(id).missing_bytes)
                                  : get_volume(id).stored_bytes);
  }
  report.clear_candidates();
  for (const auto& [id, candidate] : state.candidates) {
    pb::CandidateReport& entry = *report.add_candidates();
    entry.set_volume_id(id);
    entry.set_size_bytes(get_volume(id).size_bytes);
    entry.set_stored_bytes(static_cast<std::uint64_t>(candidate.stored_bytes));
    entry.set_is_standby(!candidate.is_reserved);
    entry.set_is_reserved_standby(candidate.is_standby && candidate.is_reserved);
    if (entry.is_standby()) {
      report.set_provisioned_bytes(report.provisioned_bytes() + entry.size_bytes());
    }
  }
  const Duration inventory_age = now_ - state.inventory_at;
  if (inventory_age >=
      (state.is_inventory_outdated ? kChangedInventoryInterval : kWrittenInventoryInterval)) {
    pb::Inventory& inventory = *report.mutable_inventory();
    state.unwritten_bytes = 0;
    for (const PairId id : state.pair_ids) {
      state.unwritten_bytes +=
          placement::subtract_saturating(get_volume(id).size_bytes, get_volume(id).stored_bytes);
      pb::ReplicaReport& entry = *inventory.add_replicas();
      describe_replica(server, id, entry);
      entry.set_write_count(static_cast<std::uint64_t>(
          std::ceil(get_volume(id).writes_per_second * to_seconds(inventory_age))));
    }
    for (const auto& [id, removed_at] : state.cached_copies) {
      pb::CachedCopyReport& entry = *inventory.add_cached_copies();
      entry.set_volume_id(id);
      entry.set_size_bytes(get_volume(id).size_bytes);
      entry.set_stored_bytes(get_volume(id).stored_bytes);
      entry.set_watermark(get_sequence(id, removed_at));
    }
    state.is_inventory_outdated = false;
    state.inventory_at = now_;
  }
  report.set_unwritten_bytes(state.unwritten_bytes);

  const auto started_at = std::chrono::steady_clock::now();
  scheduler_->handle_report(state.index, report, now_);
  scheduler_time_ += std::chrono::steady_clock::now() - started_at;
  scheduler_due_at_ = now_;
  report.clear_inventory();
}

void FluidZone::describe_replica(std::size_t server, PairId id, pb::ReplicaReport& report) const {
  const FluidVolume& volume = get_volume(id);
  const bool is_primary = volume.members[0] == server;
  report.set_volume_id(id);
  report.set_epoch(volume.epoch);
  report.set_tenant(std::to_string(volume.tenant));
  report.set_size_bytes(volume.size_bytes);
  report.set_stored_bytes(volume.stored_bytes);
  report.set_is_primary(is_primary);
  report.set_shares_origin(volume.is_clone);
  report.set_pinned_bytes(volume.pinned_bytes);
  if (volume.rules.ByteSizeLong() != 0) *report.mutable_placement_rules() = volume.rules;
  report.set_last_sequence(get_sequence(id, now_));
  report.set_peer_node_id(volume.members[is_primary ? 1 : 0] + 1);
  if (volume.degraded_at) {
    const Time restarted_at = servers_[server].restarted_at.value_or(Time::min());
    report.set_degraded_ms(to_milliseconds(now_ - std::max(*volume.degraded_at, restarted_at)));
    report.set_is_unpaired_since_start(*volume.degraded_at <= restarted_at);
  }
  if (is_primary && volume.writer_at && *volume.writer_at <= now_) {
    report.set_has_waiting_writer(true);
    report.set_is_relay_possible(options_.is_relay_possible);
    report.set_writer_wait_ms(to_milliseconds(now_ - *volume.writer_at));
  }
}

void FluidZone::describe_peers(std::size_t server) {
  pb::NodeReport& report = servers_[server].report;
  absl::btree_set<NodeId> unreachable_ids;
  for (const pb::ReplicaReport& replica : report.degraded_replicas()) {
    unreachable_ids.insert(NodeId(replica.peer_node_id()));
  }
  report.mutable_unreachable_node_ids()->Assign(unreachable_ids.begin(), unreachable_ids.end());
  report.clear_slow_node_ids();
  for (const placement::NodeIndex peer :
       scheduler_->get_zone().get_node(servers_[server].index).peers) {
    const NodeId id = scheduler_->get_zone().get_node(peer).id;
    if (servers_[server].is_slow || servers_[id - 1].is_slow) report.add_slow_node_ids(id);
  }
}

void FluidZone::send_grants(std::size_t server) {
  const std::optional<Time> report_at = servers_[server].confirmed_report_at;
  if (!report_at) return;
  schedule_event(kMessageLatency,
                 [this, server, report_at,
                  grants = scheduler_->issue_grants(servers_[server].index, 0, *report_at)] {
                   if (!servers_[server].is_up) return;
                   servers_[server].report.set_standing_rejoin_rate(grants.standing_rejoin_rate());
                   apply_grants(server, grants, *report_at + kGrantTerm);
                 });
}

}  // namespace bulkhead::region
