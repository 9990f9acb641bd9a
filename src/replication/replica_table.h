#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "io/runtime.h"
#include "protocol/membership.pb.h"
#include "replication/kept_copy_import.h"
#include "replication/replica.h"
#include "replication/retained_images.h"
#include "replication/snapshot_index.h"
#include "replication/space_manager.h"
#include "replication/trust_tracker.h"
#include "storage/store.h"

namespace bulkhead {

// A node's replicas and the transitions of their durable records.
//
// A transition takes effect at once, and everything that bears on safety is checked against the
// replica at the time of use. The node's services follow afterwards: each derives its work from
// the replica's present state when `on_change` names the volume.
class ReplicaTable {
 public:
  // Only the controller's configs create replicas: a peer's may be from before a deletion.
  enum class ConfigSource { kController, kPeer };

  ReplicaTable(Runtime& runtime, Store& store, absl::AnyInvocable<void(PairId)> on_change);

  Status load_replicas();

  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  Replica* find_replica(PairId id);
  // Null unless the replica is still in the pairing `pairing_id`.
  Replica* find_pairing(PairId id, std::uint64_t pairing_id);
  std::map<PairId, Replica>& get_replicas() { return replicas_; }
  [[nodiscard]] SpaceManager& get_space() { return space_; }
  [[nodiscard]] const SpaceManager& get_space() const { return space_; }
  [[nodiscard]] TrustTracker& get_trust() { return trust_; }
  [[nodiscard]] const TrustTracker& get_trust() const { return trust_; }
  [[nodiscard]] RetainedImages& get_images() { return images_; }
  [[nodiscard]] const RetainedImages& get_images() const { return images_; }

  void apply_config(const pb::VolumeConfig& config, ConfigSource source);
  // Appends the next write. Empty `data` zeroes the range. See SpaceManager for its space.
  void append_write(Replica& replica, ByteRange range, Buffer data,
                    std::vector<std::uint64_t> bad_blocks = {});
  // `version` is that of the block's chunk afterwards.
  void replace_bad_block(Replica& replica, std::uint64_t offset, ReadResult content,
                         Sequence version);
  void adopt_write_origin(Replica& replica, const pb::WriteOrigin& origin);
  // Records a write that a catch-up sends with the receiver's own content in a bad block.
  void record_sent_substitute(Replica& replica, Sequence sequence);
  void record_received_substitute(Replica& replica, Sequence sequence);
  void commit_writes(Replica& replica, Sequence sequence);
  void pair_replica(Replica& replica);
  void log_pin_credit(Replica& replica, std::uint32_t chunk_count);  // For PinLedger.
  void unpair_replica(Replica& replica);
  void set_writer(Replica& replica, std::uint64_t writer_id);
  void raise_writer_number(Replica& replica, std::uint64_t writer_number);
  // May lower it, but only by numbers that no client was offered.
  void set_writer_number(Replica& replica, std::uint64_t writer_number);
  void seal_replica(Replica& replica, NodeId candidate_id);
  // Call on a sealed source. See Cutover.has_copied_all_marks.
  void record_copied_marks(Replica& replica);
  void set_audit(Replica& replica, pb::BlockAudit audit);
  // Call once every block in which the member differs from its peer is marked.
  void record_pair_comparison(Replica& replica);
  // The member's blocks and snapshots in which it differs from its peer.
  [[nodiscard]] std::uint64_t count_conflicts(const Replica& replica) const;
  // Call before a bad block gets content that may lack an uncommitted write to it. That write must
  // then not be acknowledged; the replica is unpaired.
  void invalidate_uncommitted_writes(Replica& replica, ByteRange block);
  void mark_stale(Replica& replica);

  [[nodiscard]] SnapshotIndex& get_snapshots() { return snapshots_; }
  // Appends the next record. Returns false, and marks the replica stale, if it cannot follow a
  // revert.
  bool append_snapshot_record(Replica& replica, const pb::SnapshotRecord& record);
  pb::SnapshotRefusal check_revert(const Replica& replica, const pb::SnapshotRecord& record);
  // The unreserved space that check_revert() requires.
  [[nodiscard]] std::uint64_t compute_revert_bytes(const Replica& replica,
                                                   const pb::SnapshotRecord& record) const;

  // See PairHistory::prove_cutovers().
  void prove_cutovers(Replica& replica, const PairHistory::WriterReport& report);

  // The pair's former member, if this node has one, and then its retained images.
  std::vector<Replica*> list_former_replicas(PairId id);
  void add_former_member(Replica& replica, const pb::Member& former_member);
  // Releases the former member `replica` if both members have now shown that they hold its data.
  void record_member_report(Replica& replica, NodeId member_id, MemberReport report);
  void record_supplied_block(Replica& replica);
  void forget_member_report(PairId id, NodeId member_id);
  // On an operator's order. Deletes the data of a former member, an image or a stale member.
  void discard_kept_copy(Replica& replica);
  // Deletes an image that only a running copy's lack of space releases. Returns whether it has.
  bool release_image_for_space(PairId id, const CopySourceFacts& source);
  // The copies with writes that the members lacked, which tombstones have deleted in this process.
  [[nodiscard]] std::uint64_t get_purged_copy_count() const { return purged_copy_count_; }

  // Returns the existing candidate, a new one, or the stale member that the copy is to rebuild.
  // Fails with kResourceExhausted, with
  // kFailedPrecondition if the node holds another replica of the volume that it must keep, or with
  // kDataLoss if the candidate's watermark shows that the source has lost a committed write. Fails
  // with kUnavailable before the first registration.
  Result<Replica*> prepare_candidate(NodeId source_id, const pb::BeginCopy& begin);
  void complete_candidate(Replica& replica, NodeId source_id, const pb::FinishCopy& finish);
  // The candidate will not list from below `last_trim`. Saved with its watermarks or completion.
  void record_omitted_trims(Replica& replica, Sequence last_trim);
  // Call after the data is installed. It is saved a moment later.
  void raise_watermarks(Replica& replica, Watermarks::Span span);
  // Likewise. See CopyProgress.compared_end_index.
  void record_compared_chunks(Replica& replica, std::uint64_t end_index);
  // Logged at once, with the watermarks.
  void set_consistent_prefix(Replica& replica, const std::optional<pb::ConsistentPrefix>& prefix);
  // Both do nothing unless the volume's replica is an incomplete candidate. One that was complete
  // may be the last copy, and is kept like a former member.
  void evict_candidate(PairId id);
  void cache_candidate(PairId id);

  void notify_change(PairId id);

  // For SpaceManager, TrustTracker and RetainedImages.
  void create_member(const pb::VolumeConfig& config);
  void save_record(Replica& replica);
  // Returns whether decide_disposal() has permitted the deletion, which invalidates `replica`. The
  // data of a released former member stays, as a cached copy.
  bool try_delete_replica(Replica& replica, DisposalFacts::Cause cause);

 private:
  using Eviction = SpaceManager::Eviction;

  bool try_delete_replica(Replica& replica, const DisposalFacts& facts);
  Replica& index_replica(const pb::ReplicaRecord& record);
  // Marks the record stale if it is a clone's first member, and the node lacks the origin.
  Status create_stored_replica(pb::ReplicaRecord& record);
  pb::SnapshotRefusal cut_snapshot(const Replica& replica, const pb::SnapshotRecord& record);
  // Finishes or undoes an append_snapshot_record() that a crash has interrupted.
  void recover_snapshot_record(Replica& replica);
  void handle_snapshot_change(PairId id);
  void import_markers(Replica& replica);
  bool prepare_promotion(Replica& standby);
  void update_config(Replica& replica, const pb::VolumeConfig& config);
  // Turns a former member into a candidate or deletes it, unless it must be kept as it is.
  Status prepare_former_member(Replica& replica, NodeId source_id, const pb::BeginCopy& begin);
  Result<Replica*> prepare_stale_member(NodeId source_id, const pb::BeginCopy& begin);
  void clear_stale_member(Replica& replica);
  void erase_replica(PairId id);
  void convert_to_candidate(const Replica& replica, pb::CopyProgress progress, ReplicaState state);
  Status resume_candidate(Replica& replica, const pb::BeginCopy& begin);
  void clear_sequence(PairId id);
  void schedule_progress_save(PairId id);
  [[nodiscard]] bool is_named_by(const pb::VolumeConfig& config) const;

  Runtime& runtime_;
  Store& store_;
  NodeId node_id_;
  absl::AnyInvocable<void(PairId)> on_change_;
  std::map<PairId, Replica> replicas_;
  SnapshotIndex snapshots_{store_, [this](PairId id) { handle_snapshot_change(id); }};
  absl::flat_hash_map<PairId, Replica*> replica_index_;
  SpaceManager space_{runtime_, store_, *this};
  TrustTracker trust_{*this};
  RetainedImages images_{runtime_, store_, *this};
  KeptCopyImporter importer_{runtime_, store_, images_};
  absl::btree_set<PairId> changed_ids_;
  absl::btree_set<PairId> unsaved_progress_ids_;
  std::uint64_t last_instance_ = 0;
  std::uint64_t purged_copy_count_ = 0;
  const Time started_at_ = runtime_.get_time();
  Timer change_timer_{runtime_};
  Timer progress_timer_{runtime_};
};

}  // namespace bulkhead
