#include "replication/kept_copy_import.h"

#include "replication/replica_record.h"
#include "replication/snapshot_index.h"

namespace bulkhead {
namespace {

// The origin of a clone that was being set aside at a crash.
constexpr SnapshotId kClonedHeadId(std::uint64_t{kOriginSnapshotId} - 1);
constexpr Duration kImportRetryInterval = std::chrono::seconds(1);

pb::ReplicaRecord describe_preserved_head(const pb::ReplicaRecord& owner) {
  pb::ReplicaRecord record = make_partial_record(owner);
  record.set_may_hold_missing_blocks(true);
  record.set_is_suspect(owner.is_suspect());
  if (owner.has_kept_blocks()) {
    *record.mutable_kept_blocks() = owner.kept_blocks();
    record.mutable_kept_blocks()->clear_source_node_id();
  } else {
    record.set_has_replaced_blocks(true);
  }
  return record;
}

// The next copy then decides whether it needs an image.
void convert_to_former_member(pb::ReplicaRecord& record) {
  if (record.is_unused_copy()) return encode_state(ReplicaState::kUnusedCopy, record);
  encode_state(ReplicaState::kPartialFormerMember, record);
  if (record.has_kept_blocks()) return;
  record.clear_history();
  record.clear_cutover_epoch();
  record.clear_copy_progress();
}

}  // namespace

void KeptCopyImporter::import_record(PairId store_id, pb::ReplicaRecord& record) {
  if (store_.find_snapshot({store_id, kClonedHeadId}) != nullptr)
    store_.delete_snapshot({store_id, kClonedHeadId});
  if (store_.find_snapshot({store_id, kPreservedHeadId}) != nullptr)
    preserved_heads_[store_id] = describe_preserved_head(record);
  const StoredReplica& stored = *store_.find_replica(store_id);
  if (!record.has_kept_blocks() && !record.has_needed_snapshots()) return;
  if (record.is_retained_image()) {
    if (stored.is_retained) return;
    // It is an ordinary clone, whose own sequence number is 1.
    const Sequence sequence(record.kept_blocks().last_sequence());
    store_.reset_sequence(store_id, sequence, sequence);
    if (sequence != 0) return;
    record.clear_kept_blocks();
    encode_state(ReplicaState::kPartialFormerMember, record);
    record.set_has_replaced_blocks(true);
  } else {
    if (record.is_candidate() && record.completed_epoch() == 0) convert_to_former_member(record);
    // A complete copy has its kept blocks under the source's marks.
    if (!record.is_partial()) record.clear_kept_blocks();
    record.clear_has_needed_snapshots();
  }
  store_.set_replica_metadata(store_id, encode_record(record, stored.size));
}

void KeptCopyImporter::import_preserved_heads() {
  std::erase_if(preserved_heads_, [this](const auto& entry) {
    const ImageId head(entry.first, kPreservedHeadId);
    if (store_.find_snapshot(head) == nullptr) return true;
    if (!images_.create_image(head, entry.second).ok()) return false;
    store_.delete_snapshot(head);
    return true;
  });
  if (!preserved_heads_.empty())
    retry_timer_.start(kImportRetryInterval, [this] { import_preserved_heads(); });
}

}  // namespace bulkhead
