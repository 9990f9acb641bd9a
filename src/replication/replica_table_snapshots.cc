// ReplicaTable's transitions for snapshots, reverts and clones.
#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "protocol/segment_layout.h"
#include "replication/replica_record.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

void advance_snapshot_progress(pb::ReplicaRecord& record) {
  const pb::SnapshotRecord& last = record.last_snapshot_record();
  pb::SnapshotProgress& progress = *record.mutable_snapshot_progress();
  if (last.revert_number() == 0) {
    progress.set_last_snapshot_id(last.snapshot_id());
    progress.set_last_cut_id(last.cut_id());
    progress.set_last_snapshot_sequence(last.sequence());
    *progress.mutable_last_snapshot_evidence() = last.evidence();
    return;
  }
  progress.set_last_revert_number(last.revert_number());
  progress.set_revert_refusal(last.refusal());
}

// The replicas whose space `record` needs. The segments of a volume revert together, so the check
// of the first one on this node covers all of them.
std::vector<const Replica*> list_reverting_members(const std::map<PairId, Replica>& replicas,
                                                   const Replica& replica,
                                                   const pb::SnapshotRecord& record) {
  if (record.refusal() != pb::SNAPSHOT_CHECK_PASSED || !replica.get_config().has_layout())
    return {&replica};
  const VolumeId volume_id = get_owner_id(replica.get_config());
  std::vector<const Replica*> members;
  for (auto entry = replicas.lower_bound(PairId(std::uint64_t{volume_id}));
       entry != replicas.end() && get_segmented_volume_id(entry->first) == volume_id; ++entry) {
    const Replica& segment = entry->second;
    if (!segment.is_member() || get_owner_id(segment.get_config()) != volume_id) continue;
    if (segment.get_id() < replica.get_id()) return {&replica};
    members.push_back(&segment);
  }
  return members;
}

}  // namespace

bool ReplicaTable::append_snapshot_record(Replica& replica, const pb::SnapshotRecord& record) {
  const PairId id = replica.get_id();
  BULKHEAD_CHECK(replica.can_pair() && record.sequence() == replica.get_stored().last_sequence + 1,
                 "pair {:016x}: sequence={}", id, record.sequence());
  const bool is_reverting =
      record.revert_number() != 0 && record.refusal() == pb::SNAPSHOT_NOT_REFUSED;
  // The peer has reverted, so no rejoin can make the two equal.
  if (is_reverting && check_revert(replica, record) != pb::SNAPSHOT_NOT_REFUSED) {
    mark_stale(replica);
    return false;
  }
  commit_writes(replica, replica.get_stored().last_sequence);
  // The description goes first, so that no crash leaves a sequence number without one.
  replica.update_write_origin(/*has_blocks=*/false);
  *replica.record_.mutable_last_snapshot_record() = record;
  save_record(replica);
  if (is_reverting) replica.announce_write({0, replica.get_stored().size});
  if (is_reverting && record.snapshot_id() == 0) {
    store_.write_zeros(id, {0, replica.get_stored().size});
  } else if (is_reverting && !is_bug_injected("revert_keeps_head")) {
    const Status status = store_.revert_replica({id, SnapshotId(record.snapshot_id())});
    BULKHEAD_CHECK(status.ok(), "pair {:016x}: {}", id, get_message(status));
  } else if (record.revert_number() == 0) {
    // A snapshot has its replica's size, which must not include the reservation of a resize.
    const std::uint64_t reserved_size = replica.get_stored().size;
    store_.shrink_replica(id, replica.get_config().size_bytes());
    replica.snapshot_refusal_ = cut_snapshot(replica, record);
    if (replica.get_stored().size < reserved_size && !store_.grow_replica(id, reserved_size).ok())
      space_.resize_replica(replica, Eviction::kAllCandidates);
  }
  // A refusal takes its sequence number too.
  if (replica.get_stored().last_sequence < record.sequence()) store_.write_zeros(id, {});
  advance_snapshot_progress(replica.record_);
  save_record(replica);
  return true;
}

pb::SnapshotRefusal ReplicaTable::cut_snapshot(const Replica& replica,
                                               const pb::SnapshotRecord& record) {
  if (record.refusal() != pb::SNAPSHOT_NOT_REFUSED) return record.refusal();
  // The members may hold different contents of such a block.
  if (replica.has_inherited_marks() || replica.get_conflict_count() > 0)
    return pb::SNAPSHOT_BAD_BLOCKS;
  // An earlier pair has cut this id, and its successor lost the record. The members' cuts then
  // differ, so the controller deletes both and starts again.
  if (snapshots_.find_snapshot({replica.get_id(), SnapshotId(record.snapshot_id())}) != nullptr)
    return pb::SNAPSHOT_NOT_REFUSED;
  pb::HeldSnapshot snapshot;
  snapshot.set_snapshot_id(record.snapshot_id());
  snapshot.set_cut_id(record.cut_id());
  // It shares the bad blocks, and retention must not take it for intact. A repair clears this.
  snapshot.set_is_damaged(replica.get_bad_block_count() > 0);
  snapshot.set_is_compared(replica.is_pair_compared());
  const Status status = snapshots_.create_snapshot(replica.get_id(), snapshot);
  if (status.ok()) return pb::SNAPSHOT_NOT_REFUSED;
  return absl::IsOutOfRange(status) ? pb::SNAPSHOT_NO_SLOT : pb::SNAPSHOT_NO_SPACE;
}

pb::SnapshotRefusal ReplicaTable::check_revert(const Replica& replica,
                                               const pb::SnapshotRecord& record) {
  const SnapshotId snapshot_id(record.snapshot_id());
  if (snapshot_id != 0 && !snapshots_.holds_cut({replica.get_id(), snapshot_id}, record.cut_id()))
    return pb::SNAPSHOT_NOT_HELD;
  return space_.make_room(compute_revert_bytes(replica, record)) ? pb::SNAPSHOT_NOT_REFUSED
                                                                 : pb::SNAPSHOT_NO_SPACE;
}

std::uint64_t ReplicaTable::compute_revert_bytes(const Replica& replica,
                                                 const pb::SnapshotRecord& record) const {
  const SnapshotId snapshot_id(record.snapshot_id());
  std::uint64_t byte_count = 0;
  for (const Replica* member : list_reverting_members(replicas_, replica, record)) {
    const ImageId image(member->get_id(), snapshot_id);
    const ByteRange range{0, member->get_stored().size};
    byte_count += snapshots_.find_snapshot(image) != nullptr
                      ? store_.compute_revert_pinned_bytes(image)
                      : store_.compute_newly_pinned_bytes(image.pair_id, range) +
                            store_.compute_uncredited_bytes(image.pair_id, range, /*is_trim=*/true);
  }
  return byte_count;
}

void ReplicaTable::recover_snapshot_record(Replica& replica) {
  pb::ReplicaRecord& record = replica.record_;
  if (!record.has_last_snapshot_record()) return;
  if (record.last_snapshot_record().sequence() <= replica.get_stored().last_sequence) {
    return advance_snapshot_progress(record);
  }
  record.clear_last_snapshot_record();
  save_record(replica);
}

Status ReplicaTable::create_stored_replica(pb::ReplicaRecord& record) {
  const pb::VolumeConfig& config = record.config();
  const PairId id(config.volume_id());
  if (config.has_origin() && !record.is_candidate()) {
    if (const std::optional<ImageId> origin = snapshots_.find_cut(config.origin().cut_id())) {
      // A cut during a resize includes the reservation.
      const std::uint64_t size = std::max(config.size_bytes(), store_.find_snapshot(*origin)->size);
      Status status = store_.clone_replica(*origin, id, size, encode_record(record, size),
                                           space_.get_first_head_limit(size));
      if (status.ok() || !space_.has_free_space(space_.get_member_demand(size))) return status;
    }
    spdlog::warn("volume {}: this node cannot clone cut {:016x}, so its replica starts as stale",
                 format_volume_id(id), config.origin().cut_id());
    encode_state(ReplicaState::kPartialMember, record);
  }
  return store_.create_replica(id, config.size_bytes(), encode_record(record, config.size_bytes()),
                               space_.get_first_head_limit(config.size_bytes()));
}

void ReplicaTable::handle_snapshot_change(PairId id) {
  if (Replica* replica = find_replica(id))
    replica->cut_ids_ = snapshots_.list_cut_ids(id, /*includes_damaged=*/true);
  images_.update_snapshots(id);
  notify_change(id);
  if (store_.get_pinned_bytes() > 0) space_.schedule_allocations();
}

}  // namespace bulkhead
