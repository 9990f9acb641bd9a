// The part of SyntheticServer that faces placement: its copies, and what its reports say.
#include <absl/hash/hash.h>

#include "protocol/segment_layout.h"
#include "tools/controller_scale/seeding.h"
#include "tools/controller_scale/synthetic_server.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// A zone's mean: 400,000 writes a second to 140,000 volumes.
constexpr double kWritesPerSecond = 3;
constexpr std::uint64_t kWriteBytes = 13 * kKiB;
// What a current standby lacks: the chunk of the last write.
constexpr std::uint64_t kStandbyLagBytes = 256 * kKiB;
// The flushes of the seal and of the candidate's completion, and their round trips.
constexpr Duration kSealTime = 5ms;
constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kProposalInterval = 500ms;

std::uint64_t get_stored_bytes(std::uint64_t size_bytes) { return size_bytes / 2; }

std::uint64_t count_writes(Time time) {
  return static_cast<std::uint64_t>(kWritesPerSecond * to_seconds(time.time_since_epoch()));
}

// The write rate of one second, as a source samples it. It varies, and a standby's grant with it.
std::uint64_t sample_written_bytes(PairId id, Time time) {
  const auto second = static_cast<std::uint64_t>(to_seconds(time.time_since_epoch()));
  const auto max_write_count = static_cast<std::uint64_t>(2 * kWritesPerSecond);
  return kWriteBytes * (absl::HashOf(id, second) % (max_write_count + 1));
}

}  // namespace

void SyntheticServer::add_standby(PairId id, std::uint64_t size_bytes) {
  candidates_[id] = {
      .size_bytes = size_bytes, .has_data = true, .has_consistent_prefix = true, .is_seeded = true};
}

// Starts, changes or ends the pair's copy, as its grant says.
void SyntheticServer::update_copy(PairId id) {
  const pb::CopyGrant* grant = reporter_.find_grant(id);
  const auto replica = replicas_.find(id);
  auto copy = copies_.find(id);
  if (copy != copies_.end() && copy->second.step == Copy::Step::kSealed) return;
  if (!is_running_ || grant == nullptr || replica == replicas_.end() ||
      grant->replaced_node_id() != replica->second.peer_id ||
      (grant->purpose() == pb::CopyGrant::REMIRROR && !replica->second.degraded_at)) {
    return end_copy(id);
  }
  const bool is_standby = grant->purpose() == pb::CopyGrant::STANDBY;
  if (!is_standby) record_phase(Phase::kGrant, replica->second);
  if (copy != copies_.end() && copy->second.target_id == grant->target().node_id() &&
      copy->second.is_standby == is_standby) {
    if (copy->second.rate == grant->bytes_per_second()) return;
    copy->second.remaining_bytes = compute_remaining_bytes(copy->second);
    copy->second.updated_at = loop_.get_time();
    copy->second.rate = grant->bytes_per_second();
    if (copy->second.step == Copy::Step::kCopying) continue_copy(id);
    return;
  }
  end_copy(id);
  copies_[id] = {
      .target_id = NodeId(grant->target().node_id()),
      .rate = grant->bytes_per_second(),
      .remaining_bytes = static_cast<double>(get_stored_bytes(replica->second.size_bytes)),
      .is_standby = is_standby};
  reporter_.mark_changed(id, /*is_urgent=*/false);
  list_chunks(id);
}

void SyntheticServer::end_copy(PairId id) {
  const auto copy = copies_.extract(id);
  if (!copy) return;
  if (copy.mapped().step == Copy::Step::kCaughtUp) --counters_.standby_count;
  reporter_.mark_changed(id, /*is_urgent=*/true);
}

void SyntheticServer::set_copy_step(PairId id, Copy& copy, Copy::Step step) {
  counters_.standby_count +=
      (step == Copy::Step::kCaughtUp ? 1 : 0) - (copy.step == Copy::Step::kCaughtUp ? 1 : 0);
  copy.step = step;
  copy.event_number = 0;
  reporter_.mark_changed(id, /*is_urgent=*/true);
}

void SyntheticServer::schedule_copy_event(PairId id, Duration delay,
                                          void (SyntheticServer::*handler)(PairId)) {
  const std::uint64_t number = copies_.at(id).event_number = ++last_event_number_;
  const auto run_handler = [=, this] {
    const auto copy = copies_.find(id);
    if (copy != copies_.end() && copy->second.event_number == number) (this->*handler)(id);
  };
  loop_.schedule(delay, [=, this] {
    handler == &SyntheticServer::finish_pass ? reporter_.run_with_valid_grants(run_handler)
                                             : run_handler();
  });
}

void SyntheticServer::list_chunks(PairId id) {
  // The target's answer cancels this.
  schedule_copy_event(id, can_reach(copies_.at(id).target_id) ? 10s : kConnectTimeout,
                      &SyntheticServer::report_unreachable_target);
  const Copy& copy = copies_.at(id);
  if (!can_reach(copy.target_id)) return;
  fleet_.post_to_server(
      copy.target_id, [id, copy, source_id = get_node_id(),
                       size_bytes = replicas_.at(id).size_bytes](SyntheticServer& target) {
        if (!target.is_running_) return;
        const std::uint64_t missing_bytes = target.begin_candidate(id, size_bytes, copy.is_standby);
        target.fleet_.post_to_server(source_id, [=](SyntheticServer& source) {
          const auto found = source.copies_.find(id);
          if (found == source.copies_.end() || found->second.event_number != copy.event_number)
            return;
          found->second.remaining_bytes = static_cast<double>(missing_bytes);
          found->second.updated_at = source.loop_.get_time();
          source.set_copy_step(id, found->second, Copy::Step::kCopying);
          source.continue_copy(id);
        });
      });
}

void SyntheticServer::report_unreachable_target(PairId id) {
  set_copy_step(id, copies_.at(id), Copy::Step::kUnreachable);
  schedule_copy_event(id, kConnectTimeout, &SyntheticServer::list_chunks);
}

void SyntheticServer::continue_copy(PairId id) {
  Copy& copy = copies_.at(id);
  copy.event_number = 0;
  if (copy.rate == 0) return;
  schedule_copy_event(id, from_seconds(copy.remaining_bytes / static_cast<double>(copy.rate)),
                      &SyntheticServer::finish_pass);
}

void SyntheticServer::finish_pass(PairId id) {
  Copy& copy = copies_.at(id);
  fleet_.post_to_server(copy.target_id,
                        [id](SyntheticServer& target) { target.finish_candidate(id); });
  copy.remaining_bytes = 0;
  if (copy.is_standby) return set_copy_step(id, copy, Copy::Step::kCaughtUp);
  set_copy_step(id, copy, Copy::Step::kSealed);
  update_degradation(id, replicas_.at(id));
  schedule_copy_event(id, kSealTime, &SyntheticServer::propose_cutover);
}

void SyntheticServer::propose_cutover(PairId id) {
  schedule_copy_event(id, kProposalInterval, &SyntheticServer::propose_cutover);
  record_phase(Phase::kProposal, replicas_.at(id));
  if (!is_registered_) return;
  pb::NodeToController message;
  pb::Proposal& proposal = *message.mutable_proposal();
  proposal.set_kind(pb::Proposal::CUTOVER);
  proposal.set_volume_id(id);
  proposal.set_epoch(replicas_.at(id).epoch);
  proposal.set_candidate_node_id(copies_.at(id).target_id);
  controller_.send(message);
}

std::uint64_t SyntheticServer::begin_candidate(PairId id, std::uint64_t size_bytes,
                                               bool is_standby) {
  Candidate& candidate = candidates_[id];
  if (!candidate.is_standby) provisioned_bytes_ -= candidate.size_bytes;
  if (!is_standby) provisioned_bytes_ += size_bytes;
  candidate.size_bytes = size_bytes;
  candidate.is_standby = is_standby;
  candidate.has_consistent_prefix = candidate.is_complete = candidate.is_seeded = false;
  reporter_.mark_changed(id, /*is_urgent=*/false);
  return candidate.has_data ? kStandbyLagBytes : get_stored_bytes(size_bytes);
}

void SyntheticServer::finish_candidate(PairId id) {
  const auto found = candidates_.find(id);
  if (found == candidates_.end()) return;
  Candidate& candidate = found->second;
  candidate.has_data = true;
  candidate.has_consistent_prefix = candidate.is_standby;
  candidate.is_complete = !candidate.is_standby;
  reporter_.mark_changed(id, /*is_urgent=*/false);
}

void SyntheticServer::remove_candidate(PairId id) {
  const auto entry = candidates_.extract(id);
  if (!entry) return;
  if (!entry.mapped().is_standby) provisioned_bytes_ -= entry.mapped().size_bytes;
  reporter_.mark_changed(id, /*is_urgent=*/false);
}

double SyntheticServer::compute_remaining_bytes(const Copy& copy) const {
  if (copy.step != Copy::Step::kCopying) return copy.remaining_bytes;
  return std::max(0.0, copy.remaining_bytes - static_cast<double>(copy.rate) *
                                                  to_seconds(loop_.get_time() - copy.updated_at));
}

void SyntheticServer::fill_report(pb::NodeReport& report) const {
  report.set_provisioned_bytes(provisioned_bytes_);
  report.set_committed_bytes(get_stored_bytes(provisioned_bytes_));
  report.set_thin_room_bytes(description_.capacity_bytes() - report.committed_bytes());
  report.mutable_unreachable_node_ids()->Add(unreachable_ids_.begin(), unreachable_ids_.end());
}

void SyntheticServer::describe_pair(PairId id, ReportEncoder::Section section,
                                    PairEntries& entries) const {
  const Time now = loop_.get_time();
  const auto replica = replicas_.find(id);
  if (section == ReportEncoder::Section::kInventory) {
    if (replica != replicas_.end()) entries.replica = describe_replica(id, replica->second);
    return;
  }
  if (replica != replicas_.end() && replica->second.degraded_at) {
    pb::ReplicaReport& entry =
        entries.degraded_replica.emplace(describe_replica(id, replica->second));
    entry.set_degraded_ms(to_milliseconds(now - *replica->second.degraded_at));
    // A client also tells the mirror when it cannot reach the primary.
    if (replica->second.is_primary || link_fault_.kind != LinkFault::Kind::kLinkCut) {
      entry.set_has_waiting_writer(true);
      entry.set_writer_wait_ms(entry.degraded_ms());
    }
  }
  if (const auto found = copies_.find(id); found != copies_.end()) {
    const Copy& copy = found->second;
    pb::CopyReport& entry = entries.copy.emplace();
    entry.set_volume_id(id);
    entry.set_target_node_id(copy.target_id);
    entry.set_bytes_per_second(copy.rate);
    entry.set_remaining_bytes(static_cast<std::uint64_t>(compute_remaining_bytes(copy)));
    entry.set_is_listed(copy.step >= Copy::Step::kCopying);
    if (copy.step == Copy::Step::kUnreachable) entry.set_state(pb::CopyReport::TARGET_UNREACHABLE);
    if (copy.step == Copy::Step::kSealed) entry.set_state(pb::CopyReport::CUTTING_OVER);
    if (copy.step == Copy::Step::kCaughtUp) {
      entry.set_state(pb::CopyReport::CAUGHT_UP);
      // A stream ends with its pairing.
      if (!entries.degraded_replica) {
        entry.set_stream_state(pb::CopyReport::CURRENT);
        entry.set_written_bytes_per_second(sample_written_bytes(id, now));
      }
    }
  }
  if (const auto found = candidates_.find(id); found != candidates_.end()) {
    pb::CandidateReport& entry = entries.candidate.emplace();
    entry.set_volume_id(id);
    entry.set_size_bytes(found->second.size_bytes);
    entry.set_is_standby(found->second.is_standby);
    entry.set_is_complete(found->second.is_complete);
    entry.set_has_consistent_prefix(found->second.has_consistent_prefix);
    if (!found->second.has_data) return;
    entry.set_stored_bytes(get_stored_bytes(found->second.size_bytes));
    // Placement adopts a standby that seems to lack nothing in its first pass, and thousands of
    // others only within minutes.
    entry.set_watermark(count_writes(found->second.is_seeded ? now + 1h : now) - 1);
  }
}

pb::ReplicaReport SyntheticServer::describe_replica(PairId id, const Replica& replica) const {
  pb::ReplicaReport report;
  report.set_volume_id(id);
  report.set_epoch(replica.epoch);
  report.set_tenant("tenant-" +
                    std::to_string(get_segmented_volume_id(id) / kMaxSegmentCount % kTenantCount));
  report.set_size_bytes(replica.size_bytes);
  report.set_stored_bytes(get_stored_bytes(replica.size_bytes));
  report.set_last_sequence(count_writes(replica.degraded_at.value_or(loop_.get_time())));
  report.set_write_count(report.last_sequence());
  report.set_is_primary(replica.is_primary);
  report.set_peer_node_id(replica.peer_id);
  if (replica.segmented_volume_id != 0)
    report.mutable_placement_rules()->set_segmented_volume_id(replica.segmented_volume_id);
  return report;
}

std::vector<PairId> SyntheticServer::list_pair_ids() const {
  std::vector<PairId> ids;
  for (const auto& [id, replica] : replicas_) ids.push_back(id);
  for (const auto& [id, candidate] : candidates_) ids.push_back(id);
  return ids;
}

}  // namespace bulkhead
