#include "replication/snapshot_sequencer.h"

namespace bulkhead {
namespace {

std::optional<pb::SnapshotRecord> find_due_record(const Replica& replica, ClientCut client_cut) {
  std::uint64_t snapshot_id = client_cut.snapshot_id;
  const pb::SnapshotProgress& progress = replica.get_record().snapshot_progress();
  for (const pb::VolumeOperation& operation : replica.get_config().operations()) {
    if (operation.has_revert() && operation.number() > progress.last_revert_number()) {
      pb::SnapshotRecord record;
      if (!operation.revert().is_empty()) record.set_snapshot_id(operation.revert().snapshot_id());
      record.set_cut_id(operation.revert().cut_id());
      record.set_revert_number(operation.number());
      if (operation.revert().is_check()) record.set_refusal(pb::SNAPSHOT_CHECK_PASSED);
      return record;
    }
    if (!operation.snapshot().is_cut_by_client())
      snapshot_id = std::max(snapshot_id, operation.snapshot().snapshot_id());
  }
  if (snapshot_id <= progress.last_snapshot_id()) return std::nullopt;
  pb::SnapshotRecord record;
  record.set_snapshot_id(snapshot_id);
  pb::CutEvidence& evidence = *record.mutable_evidence();
  if (snapshot_id == client_cut.snapshot_id) evidence.set_client_id(client_cut.client_id);
  if (replica.get_stored().last_sequence == progress.last_snapshot_sequence())
    evidence.set_unchanged_since_id(progress.last_snapshot_id());
  return record;
}

}  // namespace

bool sequence_snapshot_records(Runtime& runtime, Replicator& replicator, Replica& replica,
                               ClientCut client_cut) {
  while (std::optional<pb::SnapshotRecord> record = find_due_record(replica, client_cut)) {
    // A catch-up sends a range's present content, so an uncommitted write could carry a later one
    // into the peer's snapshot.
    if (!replica.is_primary() || !Replicator::can_submit_write(replica) ||
        !replica.get_stored().uncommitted_writes.empty()) {
      return false;
    }
    if (record->revert_number() == 0) {
      record->set_cut_id(runtime.get_random() | 1U);
      if (!replicator.get_space().admits_snapshot()) record->set_refusal(pb::SNAPSHOT_NO_SPACE);
    } else {
      const auto refusal = replicator.get_space().check_revert(replica, *record);
      if (!refusal || replica.get_durable_version() != replica.get_config().version()) return false;
      if (*refusal != pb::SNAPSHOT_NOT_REFUSED) record->set_refusal(*refusal);
    }
    replicator.submit_snapshot_record(replica, *std::move(record));
  }
  return true;
}

}  // namespace bulkhead
