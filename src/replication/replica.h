#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/callback_scope.h"
#include "protocol/node_state.pb.h"
#include "replication/credit_account.h"
#include "replication/disposal.h"
#include "replication/replica_state.h"
#include "replication/trust.h"
#include "replication/watermarks.h"
#include "replication/write_limit.h"
#include "scheduling/io_scheduler.h"
#include "storage/store.h"
#include "transport/peer_link.h"

namespace bulkhead {

// Follows from the ReplicaState and the config.
enum class ReplicaRole { kPrimary, kMirror, kCandidate, kFormerMember };
// kUnpaired -> kSyncing -> kPaired, and from each back to kUnpaired. Only a member leaves the
// first.
enum class PairState { kUnpaired, kSyncing, kPaired };

// Whether `range` is one or more whole blocks below `size`.
inline bool is_block_range(ByteRange range, std::uint64_t size) {
  return range.offset % kBlockSize == 0 && range.length % kBlockSize == 0 && range.length > 0 &&
         range.offset <= size && range.length <= size - range.offset;
}

// Told of each write to a replica, just before the store applies it.
class WriteObserver {
 public:
  // Whether it has yet to list changes from the store, which must then forget no trim.
  [[nodiscard]] virtual bool is_listing() const { return false; }
  virtual void observe_write(ByteRange range) = 0;
  // Instead, for the write with the next sequence number. Without `data`, it is a trim.
  virtual void observe_append(ByteRange range, const Buffer& /*data*/) { observe_write(range); }

 protected:
  ~WriteObserver() = default;
};

// A write that the primary has sent to the mirror, and logs on the next confirmation.
struct ForwardedWrite {
  ByteRange range;
  Buffer data;
};

// The primary's view of the write stream of one pairing.
struct StreamProgress {
  Sequence local_durable_sequence;
  Sequence mirror_durable_sequence;
  Sequence announced_sequence;  // The committed sequence that the mirror has been sent.
  std::uint64_t announced_version = 0;
  // The record's writer_id and this number are on the mirror's disk with `writer_confirmation`.
  std::uint64_t writer_number = 0;
  std::uint64_t writer_confirmation = 0;
  bool is_writer_durable = false;
  // One write that the mirror has not acknowledged, sampled to measure its speed.
  Sequence sampled_sequence;
  Time sampled_at;
  // Since when the mirror has answered nothing beyond this write or confirmation, if it owes more.
  std::optional<Time> mirror_awaited_since;
  std::pair<Sequence, std::uint64_t> mirror_position;
  bool is_mirror_stalled = false;  // That has lasted long, and the mirror's disk is the cause.
  PairCredits credits;
  std::vector<ForwardedWrite> forwarded_writes;  // They follow the last sequence number.
};

// The last sync request that the mirror has accepted, as far as this member knows.
struct LastSync {
  std::uint64_t pairing_id = 0;
  std::uint64_t channel_id = PeerChannel::kDirectId;  // Known only to the mirror.
};

// Scheduling and statistics, on which safety does not depend. They outlast a session, so that a
// client gains nothing by opening another.
struct ReplicaLoad {
  std::uint64_t reading_bytes = 0;  // Of the sessions' reads that the store has not completed.
  std::uint64_t write_count = 0;
  std::shared_ptr<IoFlow> flow;  // Null until Replicator::get_flow().
  bool is_in_flush_batch = false;
  bool is_replicating = false;
  WriteLimit write_limit;
};

// One pair's copy on one node, or a retained image of one. Transitions that must be saved or
// announced are private, and ReplicaTable makes them. Every transition aborts unless its
// precondition holds.
class Replica {
 public:
  Replica(NodeId node_id, std::uint64_t instance, pb::ReplicaRecord record,
          const StoredReplica& stored, Time now);

  [[nodiscard]] PairId get_id() const { return id_; }
  // The same, except for a retained image.
  [[nodiscard]] PairId get_store_id() const { return store_id_; }
  // Distinguishes this replica from an earlier or later one of the same pair.
  [[nodiscard]] std::uint64_t get_instance() const { return instance_; }
  // Ends when the replica is deleted.
  [[nodiscard]] const CallbackScope& get_scope() const { return scope_; }
  [[nodiscard]] const pb::ReplicaRecord& get_record() const { return record_; }
  [[nodiscard]] const StoredReplica& get_stored() const { return stored_; }
  [[nodiscard]] ReplicaLoad& get_load() { return load_; }
  [[nodiscard]] const ReplicaLoad& get_load() const { return load_; }

  // Config and role.
  [[nodiscard]] const pb::VolumeConfig& get_config() const { return record_.config(); }
  [[nodiscard]] Epoch get_epoch() const { return Epoch(get_config().epoch()); }
  [[nodiscard]] bool is_epoch_durable() const { return durable_epoch_ == get_epoch(); }
  [[nodiscard]] std::uint64_t get_durable_version() const { return durable_version_; }
  // Whether the controller has sent a config since the replica was created or loaded.
  [[nodiscard]] bool has_controller_config() const { return has_controller_config_; }
  [[nodiscard]] ReplicaState get_state() const { return state_; }
  [[nodiscard]] ReplicaRole get_role() const;
  [[nodiscard]] bool is_primary() const {
    return is_member() && get_config().primary().node_id() == node_id_;
  }
  [[nodiscard]] bool is_member() const { return is_member_state(state_); }
  [[nodiscard]] bool is_candidate() const { return is_candidate_state(state_); }
  [[nodiscard]] bool is_former_member() const { return !is_member() && !is_candidate(); }
  [[nodiscard]] bool is_partial() const { return is_partial_state(state_); }
  [[nodiscard]] bool is_unused_copy() const { return is_unused_state(state_); }
  // A retained image is a former member too.
  [[nodiscard]] bool is_image() const { return record_.is_retained_image(); }
  [[nodiscard]] bool is_sealed() const { return record_.sealed_epoch() == get_epoch(); }
  [[nodiscard]] bool is_intact() const { return is_member() && !record_.is_stale(); }

  // History and integrity.
  [[nodiscard]] PairHistory get_history() const;
  [[nodiscard]] ReplicaPosition get_position() const;
  [[nodiscard]] Integrity get_integrity() const {
    if (record_.is_stale()) return Integrity::kStale;
    if (record_.is_suspect()) return Integrity::kSuspect;
    if (record_.is_unverified()) return Integrity::kUnverified;
    return has_proof_ ? Integrity::kProven : Integrity::kPresumed;
  }
  // Whether it is a presumed member, and its peer may yet show that it lacks a write.
  [[nodiscard]] bool needs_witness() const {
    return is_member() && get_integrity() == Integrity::kPresumed && !is_witness_waived_;
  }
  // Whether that has outlasted the ordinary rejoin after a restart.
  [[nodiscard]] bool is_awaiting_witness() const { return needs_witness() && is_in_outage(); }
  // Whether a client or a peer knows of an acknowledged write that has not arrived yet.
  [[nodiscard]] bool lacks_required_writes() const {
    return stored_.last_sequence < record_.required_sequence();
  }

  // Former members.
  // On a member: the nodes that have asked in this epoch what it holds. Its own node and its peer
  // do so if they have a retained image.
  [[nodiscard]] const std::vector<pb::Member>& get_former_members() const {
    return former_members_;
  }
  // On a former member: why it is kept.
  [[nodiscard]] Disposal decide_release() const;
  [[nodiscard]] DisposalFacts collect_disposal_facts(DisposalFacts::Cause cause) const;
  // Whether its blocks are those of its history, so that a member may take one from it.
  [[nodiscard]] bool can_supply_blocks() const {
    return !record_.is_suspect() && (record_.has_kept_blocks() || !record_.is_stale());
  }
  // Whether it may have applied a revert with a later sequence number.
  [[nodiscard]] bool may_have_reverted_after(Sequence sequence) const;
  // Whether a member may lack a block that only a snapshot of this former member has, as after a
  // revert that it has missed. It then keeps its deleted snapshots.
  [[nodiscard]] bool may_hold_reverted_block() const;
  // Whether the controller is to list it for an operator. See KeptCopy.
  [[nodiscard]] bool is_kept_copy() const;

  // Copies.
  // Whether it is a candidate, or a stale member on which its peer has begun a copy.
  [[nodiscard]] bool is_copy_target() const {
    return is_candidate() || state_ == ReplicaState::kRebuildTarget || is_complete_copy();
  }
  [[nodiscard]] bool is_complete_copy() const {
    return state_ == ReplicaState::kCompleteCandidate || state_ == ReplicaState::kRebuiltMember;
  }
  [[nodiscard]] bool is_incomplete_copy() const { return is_copy_target() && !is_complete_copy(); }
  [[nodiscard]] bool is_incomplete_candidate() const {
    return is_candidate() && !is_complete_copy();
  }
  // Such a candidate is never evicted.
  [[nodiscard]] bool is_needed_candidate() const {
    return is_candidate() && (is_unused_copy() || holds_image_snapshots());
  }
  [[nodiscard]] bool is_standby() const { return state_ == ReplicaState::kStandby; }
  [[nodiscard]] bool is_reserved_standby() const {
    return is_standby() && get_config().placement_rules().standby() == pb::PlacementRules::RESERVED;
  }
  [[nodiscard]] bool is_evictable_standby() const { return is_standby() && !is_reserved_standby(); }
  [[nodiscard]] bool is_cached() const { return state_ == ReplicaState::kCachedCopy; }
  // A copy does not change snapshots, so they stay with the replica. Until that is a member, they
  // belong to its images, and are kept until both members hold them.
  [[nodiscard]] bool holds_image_snapshots() const {
    return are_snapshots_unreleased_ && (is_copy_target() || is_partial()) && !is_cached() &&
           !is_standby();
  }
  [[nodiscard]] Watermarks get_watermarks() const {
    return Watermarks(record_.copy_progress().watermarks());
  }
  // Empty unless it is an incomplete candidate that holds the volume as a crash could have left it.
  [[nodiscard]] std::optional<pb::ConsistentPrefix> get_consistent_prefix() const;
  // Whether it has such a prefix, and the volume has no segments, whose prefixes would differ.
  [[nodiscard]] bool is_promotable_standby() const;
  // Whether `config` is an operator's promotion of this copy.
  [[nodiscard]] bool is_promoted_by(const pb::VolumeConfig& config) const;

  // A member without space for the config's size serves the range that it has.
  [[nodiscard]] bool is_undersized() const { return stored_.size < get_config().size_bytes(); }
  // The end of the range that both members can store.
  [[nodiscard]] std::uint64_t get_writable_size() const {
    return std::min(stored_.size, peer_size_limit_.value_or(stored_.size));
  }

  // The peer.
  [[nodiscard]] const pb::Member& get_peer() const {
    return is_primary() ? get_config().mirror() : get_config().primary();
  }
  [[nodiscard]] bool has_peer(NodeId node_id) const {
    return is_member() && get_peer().node_id() == node_id;
  }
  // Null unless this is a member.
  [[nodiscard]] PeerLink* get_direct_link() const { return link_.get(); }
  // The channel that the pair uses: the relay if there is one, and otherwise the direct link.
  [[nodiscard]] PeerChannel* get_link() const { return relay_ ? relay_.get() : link_.get(); }
  [[nodiscard]] const std::shared_ptr<PeerChannel>& get_relay() const { return relay_; }
  [[nodiscard]] bool is_relayed() const { return relay_ != nullptr; }
  [[nodiscard]] bool is_peer_unusable() const { return is_peer_unusable_; }
  // An outage lasts until the pair is in sync on a working link, whatever reconnects meanwhile.
  [[nodiscard]] bool is_in_outage() const { return outage_.has_value(); }
  // Whether recovery should treat the pair as broken: in an outage, except for one grace period.
  [[nodiscard]] bool is_degraded() const { return outage_ && outage_->is_degraded; }
  // The start of the outage, if the replica is degraded.
  [[nodiscard]] std::optional<Time> get_degraded_at() const {
    return is_degraded() ? std::optional(outage_->started_at) : std::nullopt;
  }
  void set_link(std::shared_ptr<PeerLink> link, Time now);
  // A pairing belongs to one channel, so the replica must be unpaired.
  void set_relay(std::shared_ptr<PeerChannel> relay);
  void set_peer_unusable(bool is_unusable) { is_peer_unusable_ = is_unusable; }
  void set_peer_size_limit(std::optional<std::uint64_t> size) { peer_size_limit_ = size; }
  // The link works again. The first time in an outage, a rejoin gets a head start on copies.
  void record_reconnection(Time now);
  // Either member's part of a sync waits for a disk that works, which prolongs the grace period.
  void record_sync_progress(Time now) { sync_progressed_at_ = now; }
  void update_degradation(Time now);

  // Pairing.
  [[nodiscard]] PairState get_pair_state() const { return pairing_.state; }
  [[nodiscard]] bool is_paired() const { return pairing_.state == PairState::kPaired; }
  // Messages and callbacks of any other pairing are ignored.
  [[nodiscard]] std::uint64_t get_pairing_id() const { return pairing_.id; }
  [[nodiscard]] StreamProgress& get_progress() { return pairing_.progress; }
  [[nodiscard]] const StreamProgress& get_progress() const { return pairing_.progress; }
  // Whether the controller has checked its disk and its config since it was loaded. Until then it
  // may have forgotten a seal or a detach of which its peer never heard, so no timeout ends the
  // wait.
  [[nodiscard]] bool is_checked() const { return is_checked_; }
  [[nodiscard]] bool can_pair() const {
    return is_intact() && !is_sealed() && is_checked() && !is_volatile_;
  }
  // Its disk would not survive a restart, so it takes no more writes. It can still be copied.
  void mark_volatile() { is_volatile_ = true; }
  [[nodiscard]] bool has_paired_since_start() const { return has_paired_; }
  // Whether it has been the primary ever since it last paired. It may still lack forwarded writes.
  [[nodiscard]] bool has_every_write() const { return has_every_write_; }
  [[nodiscard]] bool is_sync_due(Time now) const;
  // Postpones the next sync until there is news or the retry interval has passed.
  void record_sync_attempt(Time now);
  void cancel_prompt_sync() { needs_sync_ = false; }
  [[nodiscard]] LastSync& get_last_sync() { return last_sync_; }
  // A sync begins with a flush of this member's store.
  void begin_sync(std::uint64_t pairing_id);
  void finish_sync_flush() { pairing_.is_flushing = false; }
  [[nodiscard]] bool is_sync_flushing() const { return pairing_.is_flushing; }
  void abandon_sync();

  // The held snapshots that a plan has listed since the replica was loaded. The value is whether
  // one has since the last registration, whose configs and lease say nothing of deleted snapshots.
  std::map<SnapshotId, bool>& get_planned_snapshots() { return planned_snapshots_; }

  // Confirmations of the primary's role by the mirror are numbered in the order of their requests.
  [[nodiscard]] std::uint64_t get_next_confirmation() const { return requested_confirmation_ + 1; }
  [[nodiscard]] std::uint64_t get_received_confirmation() const { return received_confirmation_; }
  [[nodiscard]] bool is_confirmation_pending() const { return pairing_.is_confirmation_pending; }
  // Returns the request's number.
  std::uint64_t begin_confirmation();
  void finish_confirmation(std::uint64_t number);

  // The number of the last write that is logged, or forwarded in this pairing.
  [[nodiscard]] Sequence get_last_assigned_sequence() const {
    return stored_.last_sequence + pairing_.progress.forwarded_writes.size();
  }
  // Whether the mirror may hold a forwarded write that this replica lacks. That outlasts a pairing.
  [[nodiscard]] bool may_lack_forwarded_writes() const { return !forwarded_ranges_.empty(); }
  [[nodiscard]] bool may_lack_forwarded_write(ByteRange range) const {
    return std::ranges::any_of(forwarded_ranges_,
                               [&](ByteRange forwarded) { return forwarded.overlaps(range); });
  }
  void add_forwarded_write(ForwardedWrite write);
  // Call once the caller has logged them all.
  void clear_forwarded_writes();

  // A session ends when this grows, so that the client sends its unacknowledged writes again.
  [[nodiscard]] std::uint64_t get_session_generation() const { return session_generation_; }
  // Whether a rejoin may yet bring a write of any other writer, and change what this one has read.
  [[nodiscard]] bool may_lack_writes_of_others(std::uint64_t writer_id) const {
    return !has_every_write_ && !(record_.has_writer_id() &&
                                  (record_.writer_id() == 0 || record_.writer_id() == writer_id));
  }

  // Data.
  [[nodiscard]] bool contains(ByteRange range) const { return is_block_range(range, stored_.size); }
  // The last write to `range` that may be on this replica only, or 0.
  [[nodiscard]] Sequence find_uncommitted_write(ByteRange range) const;
  void add_write_observer(WriteObserver* observer) { write_observers_.push_back(observer); }
  void remove_write_observer(WriteObserver* observer) { std::erase(write_observers_, observer); }
  [[nodiscard]] bool is_being_listed() const {
    return std::ranges::any_of(write_observers_, &WriteObserver::is_listing);
  }

  // The blocks that are known to be bad.
  [[nodiscard]] std::uint64_t get_bad_block_count() const;
  // Whether it may lack a block that only a former member holds.
  [[nodiscard]] bool needs_former_members() const;
  // Whether a cutover has carried a bad block into its pair.
  [[nodiscard]] bool has_inherited_marks() const;
  // The bad blocks in which it differs from its peer.
  [[nodiscard]] std::uint64_t get_conflict_count() const;
  // Whether it has been compared with its peer since the last cutover or revert.
  [[nodiscard]] bool is_pair_compared() const;
  // Of a copy. See CopyProgress.compared_end_index.
  [[nodiscard]] bool is_copy_compared() const {
    return record_.copy_progress().compared_end_index() >= kMaxChunkCount;
  }
  // Why this process did not cut the last snapshot.
  [[nodiscard]] pb::SnapshotRefusal get_snapshot_refusal() const { return snapshot_refusal_; }

 private:
  friend class ReplicaTable;
  friend class RetainedImages;
  friend class TrustTracker;

  // What lasts from one sync until the pair breaks.
  struct Pairing {
    PairState state = PairState::kUnpaired;
    std::uint64_t id = 0;
    bool is_flushing = false;
    bool is_confirmation_pending = false;
    StreamProgress progress;
  };

  struct Outage {
    Time started_at;
    bool is_degraded = true;
    bool has_reconnected = false;
  };

  void check_transition(ReplicaState state) const;
  // Call once the rest of the record fits `state`.
  void set_state(ReplicaState state);
  void set_history(const PairHistory& history);
  void adopt_config(const pb::VolumeConfig& config);
  void adopt_cutover(Epoch sealed_epoch);
  // Returns whether its data is whole.
  bool promote_candidate(const pb::VolumeConfig& config);
  void finish_rebuild();
  void promote_kept_copy(const pb::VolumeConfig& config);
  // Records that the replica has every acknowledged write. Returns whether the record has changed.
  bool verify();
  void mark_suspect();
  // Returns whether the record has changed.
  bool pair();
  void unpair(Time now);
  void seal(bool is_for_peer);
  void complete_copy(NodeId source_id, const pb::FinishCopy& finish);
  // Call before each write. Returns whether the record has changed.
  bool update_write_origin(bool has_blocks);
  void announce_write(ByteRange range) const;
  void announce_append(ByteRange range, const Buffer& data) const;

  NodeId node_id_;
  PairId id_;
  PairId store_id_ = id_;
  std::uint64_t instance_;
  pb::ReplicaRecord record_;
  const StoredReplica& stored_;
  ReplicaState state_;
  // Of the last config that is known to be on disk.
  Epoch durable_epoch_;
  std::uint64_t durable_version_ = 0;
  bool has_controller_config_ = false;
  bool has_proof_ = true;
  bool is_witness_waived_ = false;
  bool are_snapshots_unreleased_ = false;  // For one of its images.
  bool has_unmatched_writes_ = false;      // By the last report, even if that is forgotten.
  std::vector<pb::Member> former_members_;
  std::map<NodeId, MemberReport> member_reports_;
  std::vector<std::uint64_t> cut_ids_;  // See DisposalFacts.
  std::map<SnapshotId, bool> planned_snapshots_;
  pb::SnapshotRefusal snapshot_refusal_ = pb::SNAPSHOT_NOT_REFUSED;

  std::shared_ptr<PeerLink> link_;
  std::shared_ptr<PeerChannel> relay_;
  Pairing pairing_;
  LastSync last_sync_;
  bool needs_sync_ = true;
  bool is_checked_ = true;
  bool is_volatile_ = false;
  Epoch unstored_seal_epoch_;  // 0 once the seal is flushed.
  bool has_paired_ = false;
  bool has_every_write_ = false;
  bool has_last_paired_as_primary_ = false;
  bool is_peer_unusable_ = false;
  std::optional<std::uint64_t> peer_size_limit_;
  Time unpaired_at_;
  Time sync_attempted_at_;
  Time sync_progressed_at_ = Time::min();
  std::optional<Outage> outage_;

  std::uint64_t requested_confirmation_ = 0;
  std::uint64_t received_confirmation_ = 0;
  std::vector<ByteRange> forwarded_ranges_;
  std::uint64_t session_generation_ = 0;
  ReplicaLoad load_;
  std::vector<WriteObserver*> write_observers_;
  CallbackScope scope_;
};

// The last epoch in which the replica knows that it was a member with every write. Its config may
// be a later one.
Epoch get_member_epoch(const pb::ReplicaRecord& record, bool is_member);
// See Replica::get_consistent_prefix(). Null if it has none.
const pb::ConsistentPrefix* find_consistent_prefix(const pb::ReplicaRecord& record);

}  // namespace bulkhead
