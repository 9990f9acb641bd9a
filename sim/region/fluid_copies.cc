#include <algorithm>

#include "sim/region/fluid_zone.h"

namespace bulkhead::region {
namespace {

using std::chrono::milliseconds;

// A copy sends nothing from its seal to the commit.
constexpr Duration kCutoverTime = milliseconds(10);
// A running copy sends the blocks that are written. One that resumes sends their 256 KiB chunks, of
// which, with skewed addresses, three of four writes find theirs dirty already.
constexpr double kResumedBytesPerWrite = 64 * kKiB;

}  // namespace

void FluidZone::apply_grants(std::size_t server, const pb::Grants& grants, Time expires_at) {
  Server& state = servers_[server];
  state.grants_expire_at = expires_at;
  state.report.set_applied_grants_number(grants.number());
  for (const PairId id : convert_integers<PairId>(grants.evicted_volume_ids()))
    remove_candidate(server, id);
  for (const PairId id : convert_integers<PairId>(grants.role_swap_volume_ids())) {
    FluidVolume& volume = volumes_[id - 1];
    if (volume.members[0] != server || volume.degraded_at) continue;
    std::swap(volume.members[0], volume.members[1]);
    ++volume.epoch;
    for (const std::size_t member : volume.members) mark_inventory_changed(member);
  }

  absl::flat_hash_set<std::pair<PairId, std::size_t>> granted_targets(grants.copies_size());
  for (const pb::CopyGrant& grant : grants.copies())
    granted_targets.emplace(PairId(grant.volume_id()), grant.target().node_id() - 1);
  std::vector<PairId> revoked_ids;
  for (const auto& [id, copy] : state.copies) {
    const bool is_granted = granted_targets.contains({id, copy.target});
    if (!is_granted && copy.state != pb::CopyReport::CUTTING_OVER) revoked_ids.push_back(id);
  }
  for (const PairId id : revoked_ids) end_copy(server, id);
  // Also confirms the removal of grants whose copies have already ended.
  if (std::exchange(state.granted_count, grants.copies_size()) > grants.copies_size()) {
    request_report(server);
  }
  for (const pb::CopyGrant& grant : grants.copies()) {
    const PairId id(grant.volume_id());
    const auto [entry, is_new] = state.copies.try_emplace(
        id, Copy{.target = grant.target().node_id() - 1, .replaced = grant.replaced_node_id() - 1});
    Copy& copy = entry->second;
    if (grant.bytes_per_second() < copy.granted_rate) request_report(server);
    const bool is_changed = copy.granted_rate != grant.bytes_per_second() ||
                            copy.purpose != grant.purpose() || copy.wire_rate == 0;
    // A standby begins again as a candidate, so that it reserves its space before the seal.
    const bool restarts =
        (copy.purpose == pb::CopyGrant::STANDBY) != (grant.purpose() == pb::CopyGrant::STANDBY) &&
        copy.state != pb::CopyReport::CUTTING_OVER;
    if (restarts && copy.has_begun) {
      progress_copy(server, id, copy);
      meter_.add_rate(-std::exchange(copy.wire_rate, 0), now_);
      copy.has_begun = copy.is_streaming = false;
    }
    if (grant.purpose() == pb::CopyGrant::STANDBY) {
      copy.usable_rate = {};
    } else {
      progress_copy(server, id, copy);
      copy.usable_rate.set_granted_rate(grant.bytes_per_second(), now_);
    }
    copy.granted_rate = grant.bytes_per_second();
    copy.purpose = grant.purpose();
    copy.may_overcommit = grant.may_overcommit();
    if (is_new || restarts)
      schedule_copy_event(server, id, options_.copy_setup_time, &FluidZone::begin_copy);
    if (is_new || restarts) state.encoder.mark_recovery_changed(id);
    if (is_new || is_changed) update_copy(server, id);
  }
  if (state.copies.empty()) return;
  share_hardware(server);
  share_stream_grants(server);
  schedule_event(std::max(expires_at - now_, Duration()), [this, server] {
    if (now_ < servers_[server].grants_expire_at) return;
    std::vector<PairId> ids;
    for (const auto& [id, copy] : servers_[server].copies) ids.push_back(id);
    for (const PairId id : ids) update_copy(server, id);
  });
}

void FluidZone::share_hardware(std::size_t source) {
  Server& state = servers_[source];
  if (std::isinf(state.hardware_rate)) return;
  std::vector<PairId> ids;
  double rate = 0;
  for (const auto& [id, copy] : state.copies) {
    if (copy.state == pb::CopyReport::CUTTING_OVER) continue;
    ids.push_back(id);
    rate += static_cast<double>(copy.granted_rate);
  }
  const double use = state.hardware_rate / std::max(rate, state.hardware_rate);
  if (std::exchange(state.outbound_use, use) == use) return;
  for (const PairId id : ids) update_copy(source, id);
}

// In proportion to their writes, and equally for the idle ones.
void FluidZone::share_stream_grants(std::size_t source) {
  const auto get_weight = [this](PairId id) { return get_dirty_rate(id) + 1; };
  double pool_rate = 0;
  double total_weight = 0;
  for (const auto& [id, copy] : servers_[source].copies) {
    if (!copy.is_streaming) continue;
    pool_rate += static_cast<double>(copy.granted_rate);
    total_weight += get_weight(id);
  }
  std::vector<PairId> changed_ids;
  for (auto& [id, copy] : servers_[source].copies) {
    if (!copy.is_streaming) continue;
    const double rate = pool_rate * get_weight(id) / total_weight;
    const bool is_unchanged = std::exchange(copy.stream_rate, rate) == rate;
    const bool keeps_up = copy.is_caught_up && rate * kWireEfficiency > get_dirty_rate(id);
    if (!is_unchanged && !keeps_up) changed_ids.push_back(id);
  }
  for (const PairId id : changed_ids) update_copy(source, id);
}

void FluidZone::begin_copy(std::size_t source, PairId id) {
  Copy& copy = servers_[source].copies.at(id);
  Server& target = servers_[copy.target];
  if (!are_connected(source, copy.target)) {
    return schedule_copy_event(source, id, kDetectionTime, &FluidZone::fail_copy);
  }
  if (target.pair_ids.contains(id)) {
    copy.state = pb::CopyReport::TARGET_REFUSED;
  } else if (!prepare_candidate(copy.target, id, copy.purpose == pb::CopyGrant::STANDBY,
                                copy.may_overcommit)) {
    copy.state = pb::CopyReport::TARGET_FULL;
  } else {
    const auto candidate = target.candidates.find(id);
    if (const auto cached = target.cached_copies.extract(id)) {
      const double dirty_bytes =
          static_cast<double>(get_sequence(id, now_) - get_sequence(id, cached.mapped())) *
          kResumedBytesPerWrite;
      candidate->second.stored_bytes = candidate->second.missing_bytes;
      candidate->second.missing_bytes = std::min(candidate->second.missing_bytes, dirty_bytes);
      mark_inventory_changed(copy.target);
    } else if (Candidate& resumed = candidate->second;
               resumed.stored_bytes >= static_cast<double>(get_volume(id).stored_bytes)) {
      resumed.missing_bytes = std::min(
          resumed.stored_bytes, count_writes_after_watermark(id, resumed) * kResumedBytesPerWrite);
    }
    if (are_copies_instant_) {
      candidate->second.stored_bytes = static_cast<double>(get_volume(id).stored_bytes);
      candidate->second.missing_bytes = 0;
    }
    candidate->second.missing_chunk_bytes = candidate->second.missing_bytes;
    candidate->second.abandoned_at.reset();
    copy.has_begun = true;
    copy.updated_at = now_;
    update_copy(source, id);
  }
  report_pair(source, id);
}

bool FluidZone::prepare_candidate(std::size_t server, PairId id, bool is_standby,
                                  bool may_overcommit) {
  Server& state = servers_[server];
  const FluidVolume& volume = get_volume(id);
  const auto existing = state.candidates.find(id);
  const bool is_new = existing == state.candidates.end();
  const bool was_reserved = !is_new && existing->second.is_reserved;
  const bool is_reserved = !is_standby || volume.rules.standby() == pb::PlacementRules::RESERVED;
  const bool has_room =
      was_reserved ||
      state.provisioned_bytes + volume.size_bytes <= descriptions_[server].capacity_bytes() ||
      (options_.is_thin &&
       (!is_reserved || (may_overcommit && volume.stored_bytes <= get_thin_room(server))));
  if (!has_room) return false;
  Candidate& candidate =
      state.candidates.try_emplace(id, Candidate{static_cast<double>(volume.stored_bytes)})
          .first->second;
  state.encoder.mark_recovery_changed(id);
  candidate.is_standby = is_standby;
  candidate.is_reserved = is_reserved;
  if (was_reserved) refund_space(server, id);
  if (is_reserved) charge_space(server, id);
  if (is_reserved && is_new && options_.is_thin) evict_standbys(server);
  return true;
}

// As on a real server, those of degraded volumes go last. Without credits, placement evicts them.
void FluidZone::evict_standbys(std::size_t server) {
  std::vector<PairId> ids;
  std::uint64_t standby_bytes = 0;
  for (const auto& [id, candidate] : servers_[server].candidates) {
    if (candidate.is_reserved) continue;
    ids.push_back(id);
    standby_bytes += get_volume(id).stored_bytes;
  }
  std::stable_partition(ids.begin(), ids.end(),
                        [this](PairId id) { return !get_volume(id).degraded_at; });
  for (const PairId id : ids) {
    if (standby_bytes <= get_thin_room(server)) return;
    standby_bytes -= get_volume(id).stored_bytes;
    remove_candidate(server, id);
  }
}

void FluidZone::charge_space(std::size_t server, PairId id) {
  servers_[server].provisioned_bytes += get_volume(id).size_bytes;
  servers_[server].stored_bytes += get_volume(id).stored_bytes;
}

void FluidZone::refund_space(std::size_t server, PairId id) {
  servers_[server].provisioned_bytes -= get_volume(id).size_bytes;
  servers_[server].stored_bytes -= get_volume(id).stored_bytes;
}

// A real server with snapshots keeps 2% for them. Credits take about 0.5% of a real disk.
std::uint64_t FluidZone::get_thin_room(std::size_t server) const {
  return subtract_saturating(
      descriptions_[server].capacity_bytes() / 1000 * (options_.has_snapshots ? 975 : 995),
      servers_[server].stored_bytes);
}

void FluidZone::complete_standbys() {
  for (PairId id(1); id <= volumes_.size(); id = PairId(id + 1)) {
    const placement::Task* task = scheduler_->get_queue().find_task(id);
    if (task == nullptr || !task->is_standby()) continue;
    const std::size_t target = scheduler_->get_zone().get_node(*task->move->target).id - 1;
    if (servers_[target].candidates.contains(id) || !prepare_candidate(target, id, true)) continue;
    Candidate& candidate = servers_[target].candidates.at(id);
    candidate.stored_bytes = std::exchange(candidate.missing_bytes, 0);
  }
}

void FluidZone::fail_copy(std::size_t source, PairId id) {
  servers_[source].copies.at(id).state = pb::CopyReport::TARGET_UNREACHABLE;
  report_pair(source, id);
}

bool FluidZone::is_grant_void(std::size_t source, PairId id, const Copy& copy) const {
  const FluidVolume& volume = get_volume(id);
  return std::minmax(volume.members[0], volume.members[1]) != std::minmax(source, copy.replaced) ||
         (copy.purpose == pb::CopyGrant::REMIRROR && !volume.degraded_at);
}

std::uint64_t FluidZone::get_sequence(PairId id, Time time) const {
  return 1 + static_cast<std::uint64_t>(get_volume(id).writes_per_second *
                                        to_seconds(time.time_since_epoch()));
}

double FluidZone::count_writes_after_watermark(PairId id, const Candidate& candidate) const {
  // A copy's watermark is about this much older than its data.
  constexpr double kWatermarkLagSeconds = 0.2;
  return (candidate.missing_bytes - candidate.missing_chunk_bytes) / kMeanWriteBytes +
         candidate.missing_chunk_bytes / kResumedBytesPerWrite +
         kWatermarkLagSeconds * get_volume(id).writes_per_second;
}

double FluidZone::get_dirty_rate(PairId id) const {
  const FluidVolume& volume = get_volume(id);
  return volume.degraded_at ? 0 : volume.writes_per_second * kMeanWriteBytes;
}

void FluidZone::progress_copy(std::size_t source, PairId id, Copy& copy) {
  const double elapsed_seconds = to_seconds(now_ - std::exchange(copy.updated_at, now_));
  if (!copy.has_begun || copy.state == pb::CopyReport::CUTTING_OVER || elapsed_seconds == 0) return;
  const auto found = servers_[copy.target].candidates.find(id);
  if (found == servers_[copy.target].candidates.end()) return;
  Candidate& candidate = found->second;
  const auto stored_bytes = static_cast<double>(get_volume(id).stored_bytes);
  const double wire_bytes = copy.wire_rate * elapsed_seconds;
  servers_[source].wire_bytes += wire_bytes;
  copy.usable_rate.add_sent_bytes(wire_bytes);
  const double sent_bytes = wire_bytes * kWireEfficiency;
  candidate.stored_bytes = std::min(stored_bytes, candidate.stored_bytes + sent_bytes);
  candidate.missing_bytes =
      std::clamp(candidate.missing_bytes + get_dirty_rate(id) * elapsed_seconds - sent_bytes, 0.0,
                 stored_bytes);
  candidate.missing_chunk_bytes =
      std::clamp(candidate.missing_chunk_bytes - sent_bytes, 0.0, candidate.missing_bytes);
}

void FluidZone::update_copy(std::size_t source, PairId id) {
  Copy& copy = servers_[source].copies.at(id);
  if (copy.state == pb::CopyReport::CUTTING_OVER) return;
  if (is_grant_void(source, id, copy)) return end_copy(source, id);
  if (!copy.has_begun) return;
  progress_copy(source, id, copy);
  meter_.add_rate(-std::exchange(copy.wire_rate, 0), now_);
  copy.event_id = 0;
  const auto found = servers_[copy.target].candidates.find(id);
  if (!are_connected(source, copy.target) || found == servers_[copy.target].candidates.end()) {
    copy.has_begun = copy.is_streaming = false;
    servers_[source].encoder.mark_recovery_changed(id);
    return schedule_copy_event(source, id, options_.copy_setup_time, &FluidZone::begin_copy);
  }
  const double granted_rate =
      copy.is_streaming ? copy.stream_rate : static_cast<double>(copy.granted_rate);
  copy.is_caught_up = false;
  if (now_ >= servers_[source].grants_expire_at || granted_rate == 0) return;

  Candidate& candidate = found->second;
  const double rate =
      std::min(granted_rate * servers_[source].outbound_use, servers_[copy.target].hardware_rate);
  const double net_rate = rate * kWireEfficiency - get_dirty_rate(id);
  if (candidate.missing_bytes >= 1) {
    copy.wire_rate = rate;
    if (net_rate > 0) {
      const double seconds = std::min(candidate.missing_bytes / net_rate, 1e6);
      schedule_copy_event(source, id, from_seconds(seconds) + Duration(100),
                          &FluidZone::update_copy);
    }
  } else if (copy.purpose == pb::CopyGrant::STANDBY) {
    copy.wire_rate = std::min(rate, get_dirty_rate(id) / kWireEfficiency);
    servers_[source].encoder.mark_recovery_changed(id);
    copy.is_caught_up = net_rate >= 0;
    copy.is_streaming = options_.is_thin;
    copy.stream_rate = granted_rate;
  } else {
    copy.state = pb::CopyReport::CUTTING_OVER;
    report_pair(source, id);
    schedule_copy_event(source, id, kCutoverTime + queue_commit(), &FluidZone::commit_cutover);
  }
  meter_.add_rate(copy.wire_rate, now_);
}

void FluidZone::commit_cutover(std::size_t source, PairId id) {
  const Copy copy = servers_[source].copies.at(id);
  const bool is_winner = !is_grant_void(source, id, copy);
  end_copy(source, id);
  const auto candidate = servers_[copy.target].candidates.find(id);
  if (!is_winner || candidate == servers_[copy.target].candidates.end() ||
      !candidate->second.is_reserved) {
    return update_pair(id);
  }

  FluidVolume& volume = volumes_[id - 1];
  servers_[copy.replaced].cached_copies[id] = now_;
  end_degradation(id);
  volume.members = {source, copy.target};
  ++volume.epoch;
  ++volume.cutover_count;
  servers_[copy.target].candidates.erase(id);
  servers_[copy.target].encoder.mark_recovery_changed(id);
  servers_[copy.target].pair_ids.insert(id);
  servers_[copy.replaced].pair_ids.erase(id);
  refund_space(copy.replaced, id);
  servers_[copy.replaced].provisioned_bytes -= volume.pinned_bytes;
  servers_[copy.target].provisioned_bytes += volume.pinned_bytes;
  if (servers_[copy.replaced].copies.contains(id)) end_copy(copy.replaced, id);
  for (const std::size_t server : {source, copy.target, copy.replaced})
    mark_inventory_changed(server);
  if (!are_connected(source, copy.target)) handle_fault(copy.target, kDetectionTime);
}

void FluidZone::end_copy(std::size_t source, PairId id) {
  auto entry = servers_[source].copies.extract(id);
  Copy& copy = entry.mapped();
  progress_copy(source, id, copy);
  meter_.add_rate(-copy.wire_rate, now_);
  auto& candidates = servers_[copy.target].candidates;
  const bool is_shared = std::ranges::any_of(get_volume(id).members, [&](std::size_t member) {
    const auto other = servers_[member].copies.find(id);
    return other != servers_[member].copies.end() && other->second.target == copy.target;
  });
  if (candidates.contains(id) && !is_shared) candidates.at(id).abandoned_at = now_;
  report_pair(source, id);
}

void FluidZone::remove_candidate(std::size_t server, PairId id) {
  const auto entry = servers_[server].candidates.extract(id);
  if (!entry) return;
  servers_[server].encoder.mark_recovery_changed(id);
  if (entry.mapped().is_reserved) refund_space(server, id);
  for (const std::size_t member : get_volume(id).members) {
    if (servers_[member].copies.contains(id)) update_copy(member, id);
  }
}

void FluidZone::schedule_copy_event(std::size_t source, PairId id, Duration delay,
                                    void (FluidZone::*handler)(std::size_t, PairId)) {
  const std::uint64_t event_id = last_event_id_ + 1;
  servers_[source].copies.at(id).event_id = schedule_event(delay, [=, this] {
    const auto copy = servers_[source].copies.find(id);
    if (copy != servers_[source].copies.end() && copy->second.event_id == event_id) {
      (this->*handler)(source, id);
    }
  });
}

}  // namespace bulkhead::region
