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
constexpr double kLaggingSeconds = 0.1;  // As in StandbyStream.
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
  for (const PairId id : expired_ids) {
    // As on a real server, a complete copy that nobody continues becomes a cached copy.
    const Candidate& candidate = servers_[server].candidates.at(id);
    if (candidate.stored_bytes >= static_cast<double>(get_volume(id).stored_bytes)) {
      servers_[server].cached_copies[id] = *candidate.abandoned_at;
      servers_[server].is_inventory_outdated = true;
    }
    remove_candidate(server, id);
  }
  if (!servers_[server].is_up || !is_placement_up_) return;
  // A copy may have fallen behind without an event.
  for (const auto& [id, copy] : servers_[server].copies) {
    if (!copy.is_caught_up) servers_[server].encoder.mark_recovery_changed(id);
  }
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
  state.report_times.push_back(now_);
  while (now_ - state.report_times.front() > kReportHistory) state.report_times.pop_front();
  mark_changed_pairs(server);
  state.report.set_number(state.report.number() + 1);
  pb::NodeReport report = state.report;
  report.set_provisioned_bytes(state.provisioned_bytes);
  report.set_is_snapshot_space_low(options_.has_snapshots &&
                                   state.provisioned_bytes >
                                       descriptions_[server].capacity_bytes() / 100 * 96);
  report.set_committed_bytes(state.stored_bytes);
  if (options_.is_thin) {
    report.set_thin_room_bytes(get_thin_room(server));
  } else {
    report.set_unwritten_bytes(subtract_saturating(
        std::min(state.provisioned_bytes, descriptions_[server].capacity_bytes()),
        state.stored_bytes));
  }
  const auto list_pair_ids = [&] {
    std::vector<PairId> ids(state.pair_ids.begin(), state.pair_ids.end());
    for (const auto& [id, removed_at] : state.cached_copies) ids.push_back(id);
    return ids;
  };
  state.encoder.encode_report(
      {std::bind_front(&FluidZone::describe_pair, this, server), list_pair_ids}, report, now_);
  report.set_copy_wire_bytes_total(static_cast<std::uint64_t>(state.wire_bytes));

  const Duration started_at = read_processor_time();
  scheduler_->handle_report(state.index, report, now_);
  scheduler_time_ += read_processor_time() - started_at;
  scheduler_due_at_ = now_;
}

// The model notes only that a server's inventory has changed, and the encoder finds the entries.
void FluidZone::mark_changed_pairs(std::size_t server) {
  Server& state = servers_[server];
  if (std::exchange(state.are_peers_outdated, false)) describe_peers(server);
  if (!state.is_inventory_outdated || now_ - state.inventory_at < kChangedInventoryInterval) return;
  state.is_inventory_outdated = false;
  state.inventory_at = now_;
  std::vector<PairId> ids(state.pair_ids.begin(), state.pair_ids.end());
  for (const auto& [id, removed_at] : state.cached_copies) ids.push_back(id);
  for (const PairId id : state.marked_inventory_ids) state.encoder.mark_changed(id);
  for (const PairId id : ids) state.encoder.mark_changed(id);
  state.marked_inventory_ids = std::move(ids);
}

void FluidZone::describe_pair(std::size_t server, PairId id, ReportEncoder::Section section,
                              PairEntries& entries) {
  Server& state = servers_[server];
  const FluidVolume& volume = get_volume(id);
  if (section == ReportEncoder::Section::kInventory) {
    if (state.pair_ids.contains(id)) {
      describe_replica(server, id, entries.replica.emplace());
      entries.replica->set_write_count(static_cast<std::uint64_t>(
          std::ceil(volume.writes_per_second * to_seconds(now_.time_since_epoch()))));
    }
    if (const auto cached = state.cached_copies.find(id); cached != state.cached_copies.end()) {
      pb::CachedCopyReport& entry = entries.cached_copy.emplace();
      entry.set_volume_id(id);
      entry.set_size_bytes(volume.size_bytes);
      entry.set_stored_bytes(volume.stored_bytes);
      entry.set_watermark(get_sequence(id, cached->second));
    }
    return;
  }
  if (state.degraded_volume_ids.contains(id)) {
    describe_replica(server, id, entries.degraded_replica.emplace());
    describe_degradation(server, id, *entries.degraded_replica);
  }
  if (const auto found = state.copies.find(id); found != state.copies.end()) {
    Copy& copy = found->second;
    progress_copy(server, id, copy);
    const auto& candidates = servers_[copy.target].candidates;
    pb::CopyReport& entry = entries.copy.emplace();
    entry.set_volume_id(id);
    entry.set_target_node_id(copy.target + 1);
    entry.set_state(copy.state);
    entry.set_usable_bytes_per_second(copy.usable_rate.get_usable_rate());
    entry.set_is_listed(copy.has_begun);
    entry.set_written_bytes_per_second(static_cast<std::uint64_t>(get_dirty_rate(id)));
    entry.set_remaining_bytes(copy.has_begun && candidates.contains(id)
                                  ? static_cast<std::uint64_t>(candidates.at(id).missing_bytes)
                                  : get_volume(id).stored_bytes);
    if (copy.is_streaming) {
      const bool is_lagging =
          static_cast<double>(entry.remaining_bytes()) > kLaggingSeconds * get_dirty_rate(id);
      entry.set_stream_state(is_lagging ? pb::CopyReport::LAGGING : pb::CopyReport::CURRENT);
    }
  }
  if (const auto found = state.candidates.find(id); found != state.candidates.end()) {
    const Candidate& candidate = found->second;
    pb::CandidateReport& entry = entries.candidate.emplace();
    entry.set_volume_id(id);
    entry.set_size_bytes(get_volume(id).size_bytes);
    entry.set_stored_bytes(static_cast<std::uint64_t>(candidate.stored_bytes));
    if (candidate.stored_bytes >= static_cast<double>(get_volume(id).stored_bytes)) {
      const auto missing_count =
          static_cast<std::uint64_t>(std::ceil(count_writes_after_watermark(id, candidate)));
      entry.set_watermark(
          std::max(1UL, subtract_saturating(get_sequence(id, now_), missing_count)));
    }
    entry.set_is_standby(!candidate.is_reserved);
    entry.set_is_reserved_standby(candidate.is_standby && candidate.is_reserved);
  }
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
}

void FluidZone::describe_degradation(std::size_t server, PairId id,
                                     pb::ReplicaReport& report) const {
  const FluidVolume& volume = get_volume(id);
  if (volume.degraded_at) {
    const Time restarted_at = servers_[server].restarted_at.value_or(Time::min());
    report.set_degraded_ms(to_milliseconds(now_ - std::max(*volume.degraded_at, restarted_at)));
    report.set_is_unpaired_since_start(*volume.degraded_at <= restarted_at);
  }
  if (report.is_primary() && volume.writer_at && *volume.writer_at <= now_) {
    report.set_has_waiting_writer(true);
    report.set_is_relay_possible(options_.is_relay_possible);
    report.set_writer_wait_ms(to_milliseconds(now_ - *volume.writer_at));
  }
}

void FluidZone::describe_peers(std::size_t server) {
  pb::NodeReport& report = servers_[server].report;
  absl::btree_set<NodeId> unreachable_ids;
  for (const PairId id : servers_[server].degraded_volume_ids) {
    const auto [primary, mirror] = get_volume(id).members;
    unreachable_ids.insert(NodeId((primary == server ? mirror : primary) + 1));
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
                   if (servers_[server].is_up) receive_grants(server, grants, *report_at);
                 });
}

void FluidZone::receive_grants(std::size_t server, const pb::Grants& grants, Time report_at) {
  Server& state = servers_[server];
  if (!state.grants.apply_grants(grants)) {
    // It has missed a message while it was down, so it reconnects.
    scheduler_->add_node(descriptions_[server]);
    return state.encoder.begin_session(/*is_with_controller=*/false);
  }
  if (state.encoder.apply_grants(grants)) request_report(server);
  state.report.set_standing_rejoin_rate(grants.standing_rejoin_rate());
  apply_grants(server, state.grants.expand_grants(grants), report_at + kGrantTerm);
}

}  // namespace bulkhead::region
