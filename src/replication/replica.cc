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

}  // namespace

bool names_member(const pb::VolumeConfig& config, NodeId node_id) {
  return !config.is_deleted() &&
         (config.primary().node_id() == node_id || config.mirror().node_id() == node_id);
}

Replica::Replica(NodeId node_id, std::uint64_t instance, pb::ReplicaRecord record,
                 const StoredReplica& stored, Time now)
    : node_id_(node_id),
      id_(record.config().volume_id()),
      instance_(instance),
      record_(std::move(record)),
      stored_(stored),
      role_(derive_role()),
      unpaired_at_(now) {}

ReplicaRole Replica::derive_role() const {
  if (record_.is_candidate()) return ReplicaRole::kCandidate;
  if (get_config().primary().node_id() == node_id_) return ReplicaRole::kPrimary;
  if (get_config().mirror().node_id() == node_id_) return ReplicaRole::kMirror;
  return ReplicaRole::kRetained;
}

void Replica::adopt_config(const pb::VolumeConfig& config) {
  BULKHEAD_CHECK(config.volume_id() == id_ && !config.is_deleted() &&
                     config.epoch() >= get_epoch() && config.version() >= get_config().version(),
                 "pair {:016x}: epoch={} version={} cannot follow epoch={} version={}", id_,
                 config.epoch(), config.version(), get_epoch(), get_config().version());
  const bool is_named = names_member(config, node_id_);
  // Both members of a new pair took part in its cutover. One that has no record of that has lost
  // it.
  if ((is_named || config.retained_node_id() == node_id_) && record_.is_candidate()) {
    // An old disk may hold a copy from the member that lost the race in the same epoch. It counts
    // that member's uncommitted writes, whose sequence numbers the new pair reuses.
    if (is_named && !names_member(config, NodeId(record_.source_node_id()))) {
      record_.clear_completed_epoch();
    }
    record_.set_is_stale(record_.completed_epoch() == 0 &&
                         !is_bug_injected("promote_incomplete_copy"));
    record_.set_cutover_epoch(record_.completed_epoch());
    record_.set_is_candidate(false);
    record_.set_is_standby(false);
  } else if (is_named && !have_same_members(config, get_config())) {
    if (!is_sealed() && !is_bug_injected("skip_seal")) record_.set_is_stale(true);
    record_.set_cutover_epoch(get_epoch());
  }
  // A candidate that lost its race keeps its chunks for the next attempt.
  if (config.epoch() > get_epoch()) {
    record_.clear_completed_epoch();
    record_.clear_source_node_id();
    if (config.retained_node_id() == 0) record_.clear_markers();
    is_peer_unusable_ = false;
  }
  has_every_write_ &= config.primary().node_id() == node_id_ && config.epoch() <= get_epoch() + 1;
  if (has_every_write_) record_.set_settled_attachment_number(config.attachment_number());
  *record_.mutable_config() = config;
  role_ = derive_role();
}

void Replica::set_link(std::shared_ptr<PeerLink> link, Time now) {
  BULKHEAD_CHECK(link ? has_peer(link->get_node_id()) : !is_member(), "pair {:016x}", id_);
  if (link && (!link_ || link_->get_node_id() != link->get_node_id())) restart_grace_period(now);
  link_ = std::move(link);
}

void Replica::update_degradation(Time now) {
  const bool is_rejoin_failing =
      !is_paired() && (is_peer_unusable_ || now - unpaired_at_ >= kRejoinGracePeriod);
  if (!link_->is_failing() && !is_rejoin_failing) {
    degraded_at_.reset();
  } else if (!degraded_at_) {
    degraded_at_ = now;
  }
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
  pairing_ = {.state = PairState::kSyncing, .id = pairing_id};
}

void Replica::abandon_sync() {
  BULKHEAD_CHECK(!is_paired(), "pair {:016x}", id_);
  pairing_ = {};
}

bool Replica::pair(std::uint64_t peer_attachment_number) {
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
  if (!record_.is_suspect() && !may_lack_fenced_writes()) return false;
  record_.set_is_suspect(false);
  record_.set_settled_attachment_number(is_primary() ? get_config().attachment_number()
                                                     : peer_attachment_number);
  return true;
}

void Replica::unpair(Time now) {
  if (is_paired()) restart_grace_period(now);
  pairing_ = {};
  needs_sync_ = true;
}

void Replica::seal() {
  BULKHEAD_CHECK(is_intact() && !is_sealed(), "pair {:016x}", id_);
  record_.set_sealed_epoch(get_epoch());
}

void Replica::complete_copy(NodeId source_id, const pb::FinishCopy& finish) {
  BULKHEAD_CHECK(role_ == ReplicaRole::kCandidate && finish.config().epoch() == get_epoch(),
                 "pair {:016x}", id_);
  record_.clear_markers();
  if (finish.has_markers()) *record_.mutable_markers() = finish.markers();
  record_.set_completed_epoch(get_epoch());
  record_.set_source_node_id(source_id);
  record_.set_is_suspect(false);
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

Sequence Replica::find_uncommitted_write(ByteRange range) const {
  const auto& writes = stored_.uncommitted_writes;
  for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
    if (write->range.overlaps(range)) return write->sequence;
  }
  return {};
}

void Replica::announce_write(ByteRange range) const {
  for (WriteObserver* observer : write_observers_) observer->observe_write(range);
}

}  // namespace bulkhead
