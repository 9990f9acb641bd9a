#include "server/kept_copy_reporter.h"

#include <optional>

namespace bulkhead {
namespace {

std::optional<pb::KeptCopy::Reason> derive_reason(const Replica& replica) {
  if (replica.has_needed_snapshots()) return pb::KeptCopy::SNAPSHOTS_ONLY;
  if (replica.get_record().is_partial()) {
    const bool has_snapshots =
        !replica.collect_disposal_facts(DisposalFacts::Cause::kRelease).cut_ids.empty();
    if (replica.is_former_member() && has_snapshots) return pb::KeptCopy::SNAPSHOTS_ONLY;
    return std::nullopt;
  }
  if (replica.is_awaiting_witness() ||
      (replica.is_member() && replica.get_integrity() > Integrity::kPresumed)) {
    return pb::KeptCopy::UNTRUSTED_MEMBER;
  }
  if (!replica.is_former_member()) return std::nullopt;
  switch (replica.decide_release()) {
    case Disposal::kKeepMissingBlocks:
      return pb::KeptCopy::MISSING_BLOCKS;
    case Disposal::kKeepLaterWrites:
      return pb::KeptCopy::LATER_WRITES;
    case Disposal::kKeepOtherHistory:
      return pb::KeptCopy::OTHER_HISTORY;
    default:
      return pb::KeptCopy::UNCONFIRMED;
  }
}

pb::KeptCopy describe_copy(const Replica& replica, pb::KeptCopy::Reason reason) {
  const pb::ReplicaRecord& record = replica.get_record();
  pb::KeptCopy copy;
  copy.set_volume_id(replica.get_id());
  copy.set_reason(reason);
  copy.set_history_id(record.history().history_id());
  copy.set_cutover_epoch(
      replica.get_history().find_cutover_epoch_before(replica.get_stored().last_sequence));
  copy.set_last_sequence(replica.get_stored().last_sequence);
  copy.set_member_epoch(get_member_epoch(record, replica.is_member()));
  copy.set_size_bytes(replica.get_stored().size);
  return copy;
}

}  // namespace

bool KeptCopyReporter::update_replica(PairId id) {
  const Replica* replica = replicas_.find_replica(id);
  if (const auto reason = replica != nullptr ? derive_reason(*replica) : std::nullopt) {
    const pb::KeptCopy copy = describe_copy(*replica, *reason);
    if (std::exchange(copies_[id], copy).SerializeAsString() == copy.SerializeAsString()) {
      return false;
    }
  } else if (copies_.erase(id) == 0) {
    return false;
  }
  unreported_ids_.insert(id);
  return true;
}

void KeptCopyReporter::restart_session() {
  unreported_ids_.clear();
  for (const auto& [id, copy] : copies_) unreported_ids_.insert(id);
}

void KeptCopyReporter::fill_heartbeat(pb::Heartbeat& heartbeat) {
  for (const PairId id : std::exchange(unreported_ids_, {})) {
    if (const auto found = copies_.find(id); found != copies_.end()) {
      *heartbeat.add_kept_copies() = found->second;
    } else {
      heartbeat.add_unkept_volume_ids(id);
    }
  }
}

}  // namespace bulkhead
