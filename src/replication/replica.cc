#include "replication/replica.h"

#include <algorithm>

#include "common/check.h"
#include "common/injected_bug.h"

namespace bulkhead {
namespace {

constexpr Duration kSyncRetryInterval = std::chrono::milliseconds(500);
// Every config change unpairs a replica for a moment, which must not start a copy.
constexpr Duration kRejoinGracePeriod = std::chrono::milliseconds(1000);

bool have_same_members(const pb::VolumeConfig& left, const pb::VolumeConfig& right) {
  return names_member(left, NodeId(right.primary().node_id())) &&
         names_member(left, NodeId(right.mirror().node_id()));
}

bool has_pending_revert(const pb::VolumeConfig& config) {
  return std::ranges::any_of(config.operations(), &pb::VolumeOperation::has_revert);
}

}  // namespace

Epoch get_member_epoch(const pb::ReplicaRecord& record, bool is_member) {
  if (is_member && !record.is_stale() && !record.is_retained_image())
    return Epoch(record.config().epoch());
  return Epoch(std::max(record.member_epoch(), record.cutover_epoch() + 1));
}

const pb::ConsistentPrefix* find_consistent_prefix(const pb::ReplicaRecord& record) {
  const bool has_prefix = record.is_candidate() && record.completed_epoch() == 0 &&
                          record.copy_progress().has_prefix() && !record.is_suspect() &&
                          !record.is_unverified();
  return has_prefix ? &record.copy_progress().prefix() : nullptr;
}

Replica::Replica(NodeId node_id, std::uint64_t instance, pb::ReplicaRecord record,
                 const StoredReplica& stored, Time now)
    : node_id_(node_id),
      id_(record.config().volume_id()),
      instance_(instance),
      record_(std::move(record)),
      stored_(stored),
      state_(decode_state(record_, node_id)),
      unpaired_at_(now) {}

ReplicaRole Replica::get_role() const {
  if (is_member()) return is_primary() ? ReplicaRole::kPrimary : ReplicaRole::kMirror;
  return is_candidate() ? ReplicaRole::kCandidate : ReplicaRole::kFormerMember;
}

void Replica::check_transition(ReplicaState state) const {
  BULKHEAD_CHECK(!is_image() && is_permitted_transition(state_, state),
                 "pair {:016x}: a replica cannot go from {} to {}", id_, get_state_name(state_),
                 get_state_name(state));
}

void Replica::set_state(ReplicaState state) {
  check_transition(state);
  state_ = state;
  encode_state(state, record_);
  BULKHEAD_CHECK(decode_state(record_, node_id_) == state,
                 "pair {:016x}: the record contradicts the state {}", id_, get_state_name(state));
}

PairHistory Replica::get_history() const {
  return {record_.history(), Epoch(record_.cutover_epoch())};
}

ReplicaPosition Replica::get_position() const {
  return {get_history(), stored_.last_sequence, stored_.committed_sequence};
}

void Replica::set_history(const PairHistory& history) {
  *record_.mutable_history() = history.get_list();
  record_.set_cutover_epoch(history.get_cutover_epoch());
}

DisposalFacts Replica::collect_disposal_facts(DisposalFacts::Cause cause) const {
  using Kind = DisposalFacts::Kind;
  const auto find_report = [this](const pb::Member& member) {
    const auto found = member_reports_.find(NodeId(member.node_id()));
    return found != member_reports_.end() ? std::optional(found->second) : std::nullopt;
  };
  Kind kind = is_member() ? Kind::kMember : Kind::kFormerMember;
  if (is_candidate())
    kind = is_complete_copy() ? Kind::kCompleteCandidate : Kind::kIncompleteCandidate;
  return {.kind = kind,
          .cause = cause,
          .position = get_position(),
          .is_partial = is_partial(),
          .is_unused_copy = is_unused_copy(),
          .has_kept_blocks = record_.has_kept_blocks(),
          .has_replaced_blocks = record_.has_replaced_blocks(),
          .is_beside_member = is_image() && names_member(get_config(), node_id_),
          .can_supply_blocks = can_supply_blocks(),
          .logged_writer_number = record_.logged_writer_number(),
          .is_commit_exact = has_last_paired_as_primary_,
          .is_retained = get_config().retained_node_id() == node_id_,
          .may_hold_missing_blocks = record_.may_hold_missing_blocks(),
          .holds_image_snapshots = holds_image_snapshots(),
          .cut_ids = cut_ids_,
          .primary = find_report(get_config().primary()),
          .mirror = find_report(get_config().mirror())};
}

Disposal Replica::decide_release() const {
  return decide_disposal(collect_disposal_facts(DisposalFacts::Cause::kRelease));
}

bool Replica::may_have_reverted_after(Sequence sequence) const {
  // A copy has no record of its source's revert, but lists no change from before it.
  if (is_unused_copy()) return stored_.oldest_listable_sequence > sequence;
  // The store takes a revert to an empty segment for a trim.
  const pb::SnapshotRecord& last = record_.last_snapshot_record();
  return stored_.revert_sequence > sequence ||
         (last.revert_number() != 0 && last.refusal() == pb::SNAPSHOT_NOT_REFUSED &&
          last.sequence() > sequence);
}

bool Replica::may_hold_reverted_block() const {
  const DisposalFacts facts = collect_disposal_facts(DisposalFacts::Cause::kRelease);
  return !facts.primary || facts.primary->has_missing_blocks || !facts.mirror ||
         facts.mirror->has_missing_blocks;
}

bool Replica::is_kept_copy() const {
  if (is_candidate()) return false;
  if (is_partial()) return is_former_member() && (!cut_ids_.empty() || record_.has_kept_blocks());
  return is_former_member() || is_awaiting_witness() || get_integrity() > Integrity::kPresumed;
}

void Replica::adopt_config(const pb::VolumeConfig& config) {
  BULKHEAD_CHECK(config.volume_id() == id_ && !config.is_deleted() &&
                     config.epoch() >= get_epoch() && config.version() >= get_config().version(),
                 "pair {:016x}: epoch={} version={} cannot follow epoch={} version={}", id_,
                 config.epoch(), config.version(), get_epoch(), get_config().version());
  const bool is_named = names_member(config, node_id_);
  if (is_intact()) record_.set_member_epoch(get_epoch());
  ReplicaState state = state_;
  if (is_promoted_by(config)) {
    // Only an operator may declare a standby's prefix whole, so the table has no such transition.
    if (is_candidate()) state_ = ReplicaState::kFormerMember;
    promote_kept_copy(config);
    state = ReplicaState::kMember;
  } else if (is_candidate()) {
    // A former member is never evicted, so it needs a reservation.
    if (is_named || (config.retained_node_id() == node_id_ && stored_.is_reserved)) {
      state = promote_candidate(config) ? ReplicaState::kMember : ReplicaState::kPartialMember;
    } else if (is_complete_copy() && config.epoch() > get_epoch()) {
      // It has lost its race, and keeps its chunks for the next attempt.
      state = ReplicaState::kUnusedCandidate;
    }
  } else if (is_named && !have_same_members(config, get_config())) {
    // Both members of a new pair took part in its cutover. One that has no record of that has lost
    // it, or the config does not descend from its history.
    if ((is_sealed() && config.history_id() == get_config().history_id()) ||
        is_bug_injected("skip_seal")) {
      adopt_cutover(get_epoch());
    } else {
      record_.set_is_stale(true);
    }
  } else if (is_named && config.epoch() > get_epoch() &&
             config.history_id() == get_config().history_id()) {
    // A copy onto the source's own peer changes no member, so any later epoch ends its cutover.
    // The peer stays stale unless its copy is complete, which needs a stored seal. A crash could
    // undo a cutover without one after the peer had learned it, and this replica would seem old.
    if (is_sealed() && record_.is_sealed_for_peer() &&
        (unstored_seal_epoch_ != get_epoch() || is_bug_injected("adopt_unstored_seal"))) {
      adopt_cutover(get_epoch());
    }
    if (is_complete_copy()) {
      finish_rebuild();
      state = ReplicaState::kMember;
    }
  }
  if (is_named && config.history_id() != get_history().get_id()) record_.set_is_stale(true);

  if (config.epoch() > get_epoch()) {
    record_.clear_completed_epoch();
    record_.clear_source_node_id();
    record_.clear_pending_cutover();
    record_.clear_is_sealed_for_peer();
    is_peer_unusable_ = false;
    peer_size_limit_.reset();
    former_members_.clear();
    member_reports_.clear();
  }
  // Another primary may have served reads meanwhile, which the session's held writes would change.
  if (config.primary().node_id() != node_id_ || config.epoch() > get_epoch() + 1) {
    has_every_write_ = false;
    ++session_generation_;
  }
  // A revert changes a detached volume, and any call that this replica has missed may have been a
  // revert that has since completed. A proven replica stores the detach again below.
  if (has_pending_revert(config) || config.change_count() != get_config().change_count()) {
    record_.clear_detached_attachment_number();
  }
  // Only a copy that begins on a member may go on there.
  if (!is_candidate_state(state) && !have_same_members(config, get_config()) &&
      (is_member() || is_named)) {
    record_.clear_copy_progress();
    record_.clear_kept_blocks();
  }
  *record_.mutable_config() = config;
  // The config decides between the states of a member and those of a former member.
  encode_state(state, record_);
  set_state(decode_state(record_, node_id_));
  if (is_partial() && is_bug_injected("promote_incomplete_copy")) record_.clear_is_stale();
  if (is_member() && get_integrity() == Integrity::kProven) verify();
}

void Replica::adopt_cutover(Epoch sealed_epoch) {
  PairHistory history = get_history();
  const pb::Cutover& cutover = record_.pending_cutover();
  if (cutover.epoch() == sealed_epoch && sealed_epoch > history.get_cutover_epoch() &&
      cutover.source_node_id() != 0) {
    history.append_cutover(cutover);
  }
  set_history({history.get_list(), sealed_epoch});
  forwarded_ranges_.clear();  // The new pair begins with equal content.
  record_.set_writer_id(0);
}

bool Replica::promote_candidate(const pb::VolumeConfig& config) {
  // An old disk may hold a copy from the member that lost the race in the same epoch. It counts
  // that member's uncommitted writes, whose sequence numbers the new pair reuses.
  const bool is_from_loser =
      names_member(config, node_id_) && !names_member(config, NodeId(record_.source_node_id()));
  const bool is_whole = is_complete_copy() && !is_from_loser;
  is_whole ? adopt_cutover(Epoch(record_.completed_epoch())) : set_history({});
  record_.set_is_compared(is_copy_compared());
  record_.clear_copy_progress();
  return is_whole;
}

void Replica::finish_rebuild() {
  adopt_cutover(Epoch(record_.completed_epoch()));
  record_.clear_is_stale();
  record_.set_is_compared(is_copy_compared());
  record_.clear_copy_progress();
}

// An operator has declared that this replica's data is the volume's.
void Replica::promote_kept_copy(const pb::VolumeConfig& config) {
  set_history(PairHistory::create_promoted(config.history_id(), node_id_, stored_.last_sequence,
                                           get_history()));
  forwarded_ranges_.clear();
  record_.clear_copy_progress();
  record_.clear_is_stale();
  record_.clear_is_suspect();
  record_.clear_is_unverified();
  record_.clear_required_sequence();
  record_.set_writer_id(0);
  has_proof_ = true;
}

bool Replica::verify() {
  BULKHEAD_CHECK(is_intact() && !lacks_required_writes(), "pair {:016x}", id_);
  has_proof_ = true;
  const std::uint64_t number = get_config().attachment_number();
  const bool is_newly_detached =
      get_config().attachment_secret().empty() && !has_pending_revert(get_config()) &&
      (!record_.has_detached_attachment_number() || record_.detached_attachment_number() != number);
  if (!is_newly_detached && get_integrity() == Integrity::kProven) return false;
  if (is_newly_detached) record_.set_detached_attachment_number(number);
  record_.clear_is_suspect();
  record_.clear_is_unverified();
  record_.clear_required_sequence();
  return true;
}

void Replica::mark_suspect() {
  record_.set_is_suspect(true);
  has_proof_ = false;
}

void Replica::set_link(std::shared_ptr<PeerLink> link, Time now) {
  BULKHEAD_CHECK(link ? has_peer(link->get_node_id()) : !is_member(), "pair {:016x}", id_);
  if (link && (!link_ || link_->get_node_id() != link->get_node_id())) {
    unpaired_at_ = now;
    outage_.reset();
  }
  link_ = std::move(link);
  if (relay_ && !has_peer(relay_->get_node_id())) relay_.reset();
}

void Replica::set_relay(std::shared_ptr<PeerChannel> relay) {
  BULKHEAD_CHECK(
      pairing_.state == PairState::kUnpaired && (!relay || has_peer(relay->get_node_id())),
      "pair {:016x}", id_);
  relay_ = std::move(relay);
}

void Replica::update_degradation(Time now) {
  // A copy would end in a sync with the same flushes, so a sync that waits for them starts none.
  const Time grace_start =
      get_degraded_at() ? unpaired_at_ : std::max(unpaired_at_, sync_progressed_at_);
  const bool is_rejoin_failing =
      !is_paired() && (is_peer_unusable_ || now - grace_start >= kRejoinGracePeriod);
  // A peer without space for the volume, or with a hung disk, is replaced like a lost one while the
  // pair lasts.
  const bool is_degraded = get_link()->is_failing() || is_rejoin_failing || peer_size_limit_ ||
                           pairing_.progress.is_mirror_stalled;
  if (is_degraded && !outage_) outage_ = {.started_at = now};
  if (!is_degraded && is_paired()) outage_.reset();
  if (outage_) outage_->is_degraded = is_degraded;
}

void Replica::record_reconnection(Time now) {
  if (outage_ && !std::exchange(outage_->has_reconnected, true)) unpaired_at_ = now;
}

bool Replica::is_sync_due(Time now) const {
  return pairing_.state == PairState::kUnpaired &&
         (needs_sync_ || now - sync_attempted_at_ >= kSyncRetryInterval);
}

void Replica::record_sync_attempt(Time now) {
  needs_sync_ = false;
  sync_attempted_at_ = now;
}

void Replica::begin_sync(std::uint64_t pairing_id) {
  BULKHEAD_CHECK(is_member() && pairing_.state == PairState::kUnpaired, "pair {:016x}", id_);
  pairing_ = {.state = PairState::kSyncing, .id = pairing_id, .is_flushing = true};
}

void Replica::abandon_sync() {
  BULKHEAD_CHECK(!is_paired(), "pair {:016x}", id_);
  pairing_ = {};
  sync_progressed_at_ = Time::min();
}

bool Replica::pair() {
  const Sequence sequence = stored_.last_sequence;
  BULKHEAD_CHECK(
      pairing_.state == PairState::kSyncing && can_pair() && stored_.committed_sequence == sequence,
      "pair {:016x}", id_);
  pairing_.state = PairState::kPaired;
  pairing_.progress.local_durable_sequence = sequence;
  pairing_.progress.mirror_durable_sequence = sequence;
  pairing_.progress.announced_sequence = sequence;
  needs_sync_ = false;
  has_paired_ = true;
  has_every_write_ = is_primary();
  forwarded_ranges_.clear();
  has_last_paired_as_primary_ = is_primary();
  const bool is_changed = record_.writer_id() != 0 || !record_.has_writer_id();
  record_.set_writer_id(0);
  return verify() || is_changed;
}

void Replica::unpair(Time now) {
  // A stalled mirror gets no grace period, which would hide the seal of the copy that replaces it.
  if (is_paired() && !pairing_.progress.is_mirror_stalled) unpaired_at_ = now;
  pairing_ = {};
  needs_sync_ = true;
}

void Replica::seal(bool is_for_peer) {
  BULKHEAD_CHECK(is_intact() && !is_sealed(), "pair {:016x}", id_);
  record_.set_sealed_epoch(get_epoch());
  record_.set_is_sealed_for_peer(is_for_peer);
  unstored_seal_epoch_ = get_epoch();
  pb::Cutover& cutover = *record_.mutable_pending_cutover();
  cutover.set_epoch(get_epoch());
  cutover.set_source_node_id(node_id_);
  cutover.set_last_sequence(stored_.last_sequence);
  cutover.set_writer_number(record_.writer_number());
  cutover.set_has_proof(get_integrity() == Integrity::kProven);
}

void Replica::complete_copy(NodeId source_id, const pb::FinishCopy& finish) {
  BULKHEAD_CHECK(is_copy_target() && finish.config().epoch() == get_epoch(), "pair {:016x}", id_);
  record_.set_completed_epoch(get_epoch());
  if (record_.has_copy_progress()) record_.mutable_copy_progress()->clear_prefix();
  if (finish.is_compared()) record_.mutable_copy_progress()->set_compared_end_index(kMaxChunkCount);
  set_state(is_member() ? ReplicaState::kRebuiltMember : ReplicaState::kCompleteCandidate);
  record_.set_source_node_id(source_id);
  *record_.mutable_pending_cutover() = finish.cutover();
  record_.set_writer_number(finish.writer_number());
  record_.clear_is_suspect();
  record_.clear_is_unverified();
  has_proof_ = finish.cutover().has_proof();
}

std::uint64_t Replica::begin_confirmation() {
  BULKHEAD_CHECK(is_primary() && is_paired() && !is_confirmation_pending(), "pair {:016x}", id_);
  pairing_.is_confirmation_pending = true;
  return ++requested_confirmation_;
}

void Replica::finish_confirmation(std::uint64_t number) {
  BULKHEAD_CHECK(is_primary() && is_paired(), "pair {:016x}", id_);
  pairing_.is_confirmation_pending = false;
  received_confirmation_ = number;
}

void Replica::add_forwarded_write(ForwardedWrite write) {
  BULKHEAD_CHECK(is_primary() && is_paired() && !is_confirmation_pending(), "pair {:016x}", id_);
  forwarded_ranges_.push_back(write.range);
  pairing_.progress.forwarded_writes.push_back(std::move(write));
}

void Replica::clear_forwarded_writes() {
  forwarded_ranges_.clear();
  pairing_.progress.forwarded_writes.clear();
}

Sequence Replica::find_uncommitted_write(ByteRange range) const {
  const auto& writes = stored_.uncommitted_writes;
  for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
    if (write->range.overlaps(range)) return write->sequence;
  }
  return {};
}

std::uint64_t Replica::get_bad_block_count() const {
  std::uint64_t sum = 0;
  for (const auto& [cutover_epoch, count] : stored_.bad_block_counts) sum += count;
  return sum;
}

bool Replica::needs_former_members() const {
  return record_.audit() != pb::AUDIT_DONE || has_inherited_marks() || get_conflict_count() > 0;
}

std::uint64_t Replica::get_conflict_count() const {
  const auto found = stored_.bad_block_counts.find(kConflictOrigin.cutover_epoch);
  return found != stored_.bad_block_counts.end() ? found->second : 0;
}

bool Replica::is_pair_compared() const {
  const pb::ComparedPair& pair = record_.compared_pair();
  return record_.has_compared_pair() && pair.cutover_epoch() == record_.cutover_epoch() &&
         pair.revert_sequence() == stored_.revert_sequence;
}

bool Replica::has_inherited_marks() const {
  const auto& counts = stored_.bad_block_counts;
  return !counts.empty() && counts.begin()->first < record_.cutover_epoch();
}

bool Replica::update_write_origin(bool has_blocks) {
  if (!is_paired()) {
    const bool had_origin = record_.has_write_origin();
    record_.clear_write_origin();
    return had_origin;
  }
  // A snapshot record belongs to no writer, and may follow a number that the mirror never stores.
  const bool is_new_writer =
      has_blocks && record_.logged_writer_number() != record_.writer_number();
  if (is_new_writer) record_.set_logged_writer_number(record_.writer_number());
  if (record_.write_origin().pairing_id() == pairing_.id) return is_new_writer;
  record_.mutable_write_origin()->set_pairing_id(pairing_.id);
  record_.mutable_write_origin()->set_first_sequence(stored_.last_sequence + 1);
  return true;
}

void Replica::announce_write(ByteRange range) const {
  for (WriteObserver* observer : write_observers_) observer->observe_write(range);
}

void Replica::announce_append(ByteRange range, const Buffer& data) const {
  for (WriteObserver* observer : write_observers_) observer->observe_append(range, data);
}

std::optional<pb::ConsistentPrefix> Replica::get_consistent_prefix() const {
  const pb::ConsistentPrefix* prefix = find_consistent_prefix(record_);
  return prefix != nullptr ? std::optional(*prefix) : std::nullopt;
}

bool Replica::is_promotable_standby() const {
  return get_consistent_prefix() && !get_config().has_layout();
}

bool Replica::is_promoted_by(const pb::VolumeConfig& config) const {
  return config.primary().node_id() == node_id_ && config.epoch() == config.history_id() &&
         config.epoch() > get_epoch() && (is_candidate() ? is_promotable_standby() : !is_partial());
}

}  // namespace bulkhead
