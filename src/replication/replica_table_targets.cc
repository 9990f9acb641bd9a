// How ReplicaTable lets a re-mirror begin on a replica that it may not delete: a kept copy, or a
// stale member ("Targets of last resort" in docs/former-members.md).

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "protocol/volume_operation.h"
#include "replication/copy_progress.h"
#include "replication/replica_record.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

// What `stale_member` would learn from its peer if a cutover had just removed it.
MemberReport derive_source_report(const Replica& stale_member, const pb::BeginCopy& begin) {
  pb::Cutover cutover;
  cutover.set_epoch(stale_member.get_epoch());
  cutover.set_source_node_id(stale_member.get_peer().node_id());
  cutover.set_last_sequence(begin.last_sequence());
  cutover.set_has_proof(begin.has_proof());
  cutover.set_writer_number(begin.remirror().writer_number());
  PairHistory history(begin.history());
  if (history.get_cutover_epoch() <= cutover.epoch()) history.append_cutover(cutover);
  return {
      .position = {history, Sequence(begin.last_sequence()), Sequence(begin.committed_sequence())},
      .is_usable = true};
}

bool has_snapshots_beyond(const DisposalFacts& facts, const pb::BeginCopy& begin) {
  return !std::ranges::includes(begin.remirror().cut_ids(), facts.cut_ids);
}

}  // namespace

bool ReplicaTable::accepts_remirror(const pb::BeginCopy& begin) const {
  return begin.has_remirror() && reuses_kept_copies_;
}

Status ReplicaTable::prepare_former_member(Replica& replica, NodeId source_id,
                                           const pb::BeginCopy& begin) {
  using Cause = DisposalFacts::Cause;
  const PairId id = replica.get_id();
  const std::uint64_t instance = replica.get_instance();
  const bool is_primary = replica.get_config().primary().node_id() == source_id;
  const Cause cause = is_primary ? Cause::kCopyFromPrimary : Cause::kCopyFromMirror;
  // An uncommitted write removes the source's mark, so its release says nothing of that block on
  // its peer.
  if (accepts_remirror(begin) && begin.last_sequence() > begin.committed_sequence() &&
      replica.can_supply_blocks()) {
    reuse_former_member(replica, source_id, begin, cause).IgnoreError();
    const Replica* current = find_replica(id);
    if (current == nullptr || current->get_instance() != instance) return {};
  }
  if (try_release_head(replica, cause) || try_delete_replica(replica, cause) ||
      !accepts_remirror(begin)) {
    return {};
  }
  return reuse_former_member(replica, source_id, begin, cause);
}

Status ReplicaTable::reuse_former_member(Replica& replica, NodeId source_id,
                                         const pb::BeginCopy& begin, DisposalFacts::Cause cause) {
  const DisposalFacts facts = replica.collect_disposal_facts(cause);
  const Reuse reuse = decide_reuse(facts, begin.remirror().has_bad_blocks());
  if (reuse == Reuse::kRefuse) return {};
  const PairId id = replica.get_id();
  if (reuse == Reuse::kSetAside) {
    BULKHEAD_RETURN_IF_ERROR(set_replica_aside(replica));
    if (has_snapshots_beyond(facts, begin)) {
      convert_to_candidate(replica, {}, /*has_needed_snapshots=*/true);
    } else {
      erase_replica(id);
      store_.delete_replica(id);
    }
    return {};
  }
  pb::CopyProgress progress = derive_former_progress(replica);
  const bool has_needed_snapshots = !do_members_hold_snapshots(facts);
  if (has_needed_snapshots && !has_room_beside_snapshots(id, progress))
    return absl::ResourceExhaustedError("no space for a copy beside the kept snapshots");
  const bool may_hold_missing_blocks =
      facts.may_hold_missing_blocks || begin.remirror().has_bad_blocks();
  if (store_.find_snapshot({id, kPreservedHeadId}) != nullptr &&
      needs_preserved_head(replica, source_id, begin) && !space_.make_room(kChunkSize, id)) {
    return absl::ResourceExhaustedError("no space for a copy beside the kept blocks");
  }
  spdlog::warn("volume {}: a re-mirror begins on this former member, which keeps its blocks",
               format_volume_id(id));
  const std::optional<pb::KeptBlocks> blocks = describe_kept_blocks(replica, source_id, begin);
  convert_to_candidate(replica, std::move(progress), has_needed_snapshots, blocks);
  if (blocks && may_hold_missing_blocks) {
    Replica& candidate = *find_replica(id);
    candidate.record_.set_may_hold_missing_blocks(true);
    save_record(candidate);
  }
  return {};
}

Status ReplicaTable::preserve_head(Replica& replica) {
  // The release by one member no longer suffices: it may not have read its own blocks yet.
  if (!replica.get_record().may_hold_missing_blocks()) {
    replica.record_.set_may_hold_missing_blocks(true);
    save_record(replica);
  }
  return store_.add_snapshot(replica.get_id(),
                             {.id = kPreservedHeadId, .size = replica.get_stored().size});
}

// No member knows all of its bad blocks, so every block that an uncommitted write replaces counts
// as one that a member without that write has lost.
bool ReplicaTable::needs_preserved_head(const Replica& replica, NodeId source_id,
                                        const pb::BeginCopy& begin) const {
  const PairId id = replica.get_id();
  if (!replica.get_record().has_kept_blocks()) return false;
  // The source itself may be that member.
  if (replica.get_record().kept_blocks().source_node_id() != source_id &&
      store_.find_snapshot({id, kPreservedHeadId}) != nullptr &&
      store_.count_unshared_rows(id, kPreservedHeadId) > 0) {
    return true;
  }
  return !begin.remirror().is_peer_lost() &&
         (begin.remirror().has_bad_blocks() || begin.last_sequence() > begin.committed_sequence());
}

// KeptBlocks end once the copy is a member, or both members have released it.
void ReplicaTable::delete_unneeded_preserved_head(const Replica& replica) {
  const ImageId image(replica.get_id(), kPreservedHeadId);
  if (!replica.get_record().has_kept_blocks() && store_.find_snapshot(image) != nullptr)
    store_.delete_snapshot(image);
}

// A candidate has no list of uncommitted writes, so marks take its place.
std::optional<pb::KeptBlocks> ReplicaTable::describe_kept_blocks(const Replica& former_member,
                                                                 NodeId source_id,
                                                                 const pb::BeginCopy& begin) {
  const pb::ReplicaRecord& record = former_member.get_record();
  if (record.has_kept_blocks()) return record.kept_blocks();
  const auto descent = PairHistory(begin.history()).find_descent(former_member.get_history());
  if (!former_member.can_supply_blocks() || !descent) return std::nullopt;
  const StoredReplica& stored = former_member.get_stored();
  const Sequence shared_sequence = descent->shared_sequence.value_or(stored.committed_sequence);
  pb::KeptBlocks blocks;
  blocks.set_cutover_epoch(record.cutover_epoch());
  blocks.set_last_sequence(stored.last_sequence);
  if (stored.committed_sequence <= shared_sequence) blocks.set_shared_sequence(shared_sequence);
  blocks.set_source_node_id(source_id);
  blocks.set_has_own_revert(former_member.may_have_reverted_after(shared_sequence));
  for (const UncommittedWrite& write : stored.uncommitted_writes) {
    if (write.sequence <= shared_sequence) continue;
    std::vector<std::uint64_t> offsets;
    for (std::uint64_t offset = write.range.offset; offset < write.range.get_end();
         offset += kBlockSize) {
      offsets.push_back(offset);
      // A long trim has freed all chunks but its first and its last, and those get no marks.
      if (write.range.length > kMaxIoSize && offset == write.range.offset + kChunkSize)
        offset = write.range.get_end() - kChunkSize;
    }
    store_.mark_bad_blocks(former_member.get_id(), offsets, {.sequence = kUnknownVersion});
  }
  return blocks;
}

Status ReplicaTable::set_replica_aside(const Replica& replica, SnapshotId snapshot_id) {
  // A crash or an interrupted copy has kept both the clone and the replica.
  if (set_aside_copies_.has_copy(replica)) return {};
  const std::uint64_t byte_count = set_aside_copies_.compute_needed_bytes(replica);
  // The store cannot clone a standby that has no reservation.
  if (space_.compute_unreserved_bytes() < byte_count ||
      !space_.try_reserve_replica(replica.get_id(), Eviction::kStandbys) ||
      !space_.make_room(byte_count, replica.get_id()) ||
      !set_aside_copies_.add_copy(replica, snapshot_id).ok()) {
    return make_error(StatusCode::kResourceExhausted, "no space to set aside a copy of volume {}",
                      format_volume_id(replica.get_id()));
  }
  notify_change(replica.get_id());
  return {};
}

void ReplicaTable::record_set_aside_release(PairId id, NodeId member_id, bool is_released) {
  set_aside_copies_.record_release(id, member_id, is_released);
  if (is_released) release_set_aside_blocks(id);
}

void ReplicaTable::release_set_aside_blocks(PairId id) {
  const Replica* replica = find_replica(id);
  const bool is_unneeded =
      replica == nullptr || replica->is_cached() || replica->get_record().is_standby()
          ? set_aside_copies_.have_both_members_released(id)
          : replica->is_paired() && replica->get_bad_block_count() == 0 &&
                !replica->needs_former_members();
  if (!is_unneeded || !set_aside_copies_.delete_block_copies(id)) return;
  notify_change(id);
  space_.schedule_allocations();
}

Result<Replica*> ReplicaTable::prepare_stale_member(NodeId source_id, const pb::BeginCopy& begin) {
  const PairId id(begin.config().volume_id());
  Replica* replica = find_replica(id);
  if (!accepts_remirror(begin) || replica == nullptr || !replica->has_peer(source_id) ||
      replica->get_epoch() != begin.config().epoch() || replica->is_intact() ||
      !replica->is_checked() || replica->is_sealed() ||
      replica->get_record().completed_epoch() != 0) {
    return make_error(StatusCode::kFailedPrecondition, "this node is a member of volume {}",
                      format_volume_id(id));
  }
  DisposalFacts facts = replica->collect_disposal_facts(DisposalFacts::Cause::kCopyFromPrimary);
  facts.kind = DisposalFacts::Kind::kFormerMember;
  facts.is_commit_exact = false;
  facts.primary = derive_source_report(*replica, begin);
  const bool has_needed_snapshots = has_snapshots_beyond(facts, begin);
  if (!facts.is_partial) {
    const Reuse reuse = decide_reuse(facts, begin.remirror().has_bad_blocks());
    if (reuse == Reuse::kRefuse) {
      return make_error(StatusCode::kFailedPrecondition, "this node keeps its replica of volume {}",
                        format_volume_id(id));
    }
    if (reuse == Reuse::kSetAside && !is_bug_injected("overwrite_stale_member"))
      BULKHEAD_RETURN_IF_ERROR(set_replica_aside(*replica));
    spdlog::warn("volume {}: rebuilding this stale replica in place", format_volume_id(id));
    clear_stale_member(*replica);
  }
  replica->record_.set_has_needed_snapshots(has_needed_snapshots);
  BULKHEAD_RETURN_IF_ERROR(resume_candidate(*replica, begin));
  if (replica->get_stored().size < get_reserved_size(begin.config())) {
    return make_error(StatusCode::kResourceExhausted, "no space to grow volume {}",
                      format_volume_id(id));
  }
  return replica;
}

// It stays a stale member, which serves nobody, until the epoch after its copy's completion.
void ReplicaTable::clear_stale_member(Replica& replica) {
  BULKHEAD_CHECK(replica.is_member() && !replica.is_intact(), "pair {:016x}", replica.get_id());
  pb::ReplicaRecord record;
  *record.mutable_config() = replica.get_config();
  record.set_is_stale(true);
  record.set_is_partial(true);
  replica.record_ = std::move(record);
  replica.has_paired_ = replica.has_every_write_ = replica.has_last_paired_as_primary_ = false;
  replica.is_witness_waived_ = false;
  save_record(replica);
  clear_sequence(replica.get_id());
}

void ReplicaTable::discard_kept_copy(PairId id) {
  Replica* replica = find_replica(id);
  if (replica != nullptr && try_delete_replica(*replica, DisposalFacts::Cause::kOperatorDiscard)) {
    return spdlog::warn("volume {}: an operator has discarded this former member",
                        format_volume_id(id));
  }
  const bool is_stale_member = replica != nullptr && replica->is_member() &&
                               !replica->is_intact() && !replica->get_record().is_partial();
  if (is_stale_member && reuses_kept_copies_) {
    spdlog::warn("volume {}: an operator has discarded this stale replica", format_volume_id(id));
    clear_stale_member(*replica);
  }
}

void ReplicaTable::discard_set_aside_copy(PairId id) {
  spdlog::warn("volume {}: an operator has discarded the copy that was set aside",
               format_volume_id(id));
  set_aside_copies_.delete_copy(id);
  notify_change(id);
  space_.schedule_allocations();
}

void ReplicaTable::purge_set_aside_copies(PairId id) {
  while (const SetAsideCopies::Copy* copy = set_aside_copies_.find_copy(id)) {
    if (copy->has_own_writes()) record_purged_copy(id, copy->last_sequence);
    set_aside_copies_.delete_copy(id);
    notify_change(id);
    space_.schedule_allocations();
  }
}

void ReplicaTable::record_purged_copy(PairId id, Sequence last_sequence) {
  ++purged_copy_count_;
  spdlog::error(
      "volume {}: the purge deletes a kept copy with last_sequence={}, which may have writes that "
      "the members and the volume's clones lack",
      format_volume_id(id), last_sequence);
}

}  // namespace bulkhead
