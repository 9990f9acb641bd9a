#include "server/kept_copy_reporter.h"

#include <optional>

#include "protocol/kept_copy.h"

namespace bulkhead {
namespace {

pb::KeptCopy::Reason convert_to_reason(Disposal disposal) {
  switch (disposal) {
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

pb::KeptCopy::Reason derive_reason(const Replica& replica) {
  if (replica.is_member()) return pb::KeptCopy::UNTRUSTED_MEMBER;
  if (!replica.is_former_member() || replica.get_record().is_partial())
    return pb::KeptCopy::SNAPSHOTS_ONLY;
  return convert_to_reason(replica.decide_release());
}

pb::KeptCopy describe_copy(const pb::ReplicaRecord& record, bool is_member, Sequence last_sequence,
                           pb::KeptCopy::Reason reason) {
  const PairHistory history(record.history(), Epoch(record.cutover_epoch()));
  pb::KeptCopy copy;
  copy.set_volume_id(record.config().volume_id());
  copy.set_reason(reason);
  copy.set_history_id(record.history().history_id());
  copy.set_cutover_epoch(history.find_cutover_epoch_before(last_sequence));
  copy.set_last_sequence(last_sequence);
  copy.set_member_epoch(get_member_epoch(record, is_member));
  return copy;
}

pb::KeptCopy describe_set_aside_copy(const SetAsideCopies::Copy& set_aside) {
  pb::KeptCopy copy = describe_copy(set_aside.record, /*is_member=*/false, set_aside.last_sequence,
                                    convert_to_reason(set_aside.get_disposal()));
  copy.set_size_bytes(set_aside.record.config().size_bytes());
  copy.set_is_set_aside(true);
  return copy;
}

// The controller lists one copy for each node. The replica goes first, since it can be promoted.
std::optional<pb::KeptCopy> find_kept_copy(ReplicaTable& replicas, PairId id) {
  pb::KeptCopy copy;
  const SetAsideCopies::Copy* listed_set_aside = nullptr;
  if (const Replica* replica = replicas.find_replica(id);
      replica != nullptr && replica->is_kept_copy()) {
    copy = describe_copy(replica->get_record(), replica->is_member(),
                         replica->get_stored().last_sequence, derive_reason(*replica));
    copy.set_size_bytes(replica->get_stored().size);
  } else {
    listed_set_aside = replicas.get_set_aside_copies().find_copy(id);
    if (listed_set_aside == nullptr) return std::nullopt;
    copy = describe_set_aside_copy(*listed_set_aside);
  }
  const auto [first, last] = replicas.get_set_aside_copies().get_copies().equal_range(id);
  for (auto entry = first; entry != last; ++entry) {
    if (&entry->second != listed_set_aside)
      *copy.add_hidden_copies() = describe_set_aside_copy(entry->second);
  }
  return copy;
}

}  // namespace

bool KeptCopyReporter::update_replica(PairId id) {
  if (const std::optional<pb::KeptCopy> found = find_kept_copy(replicas_, id)) {
    const pb::KeptCopy& copy = *found;
    if (std::exchange(copies_[id], copy).SerializeAsString() == copy.SerializeAsString()) {
      return false;
    }
  } else if (copies_.erase(id) == 0) {
    return false;
  }
  unreported_ids_.insert(id);
  return true;
}

void KeptCopyReporter::discard_listed_copy(const pb::KeptCopy& copy) {
  const PairId id(copy.volume_id());
  const std::optional<pb::KeptCopy> listed = find_kept_copy(replicas_, id);
  if (!listed || listed->is_set_aside() != copy.is_set_aside() ||
      !have_same_position(*listed, copy)) {
    return;
  }
  copy.is_set_aside() ? replicas_.discard_set_aside_copy(id) : replicas_.discard_kept_copy(id);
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
