#include "server/kept_copy_reporter.h"

#include <span>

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
  if (replica.is_candidate()) return pb::KeptCopy::STANDBY;
  if (replica.is_partial() && !replica.is_image()) return pb::KeptCopy::SNAPSHOTS_ONLY;
  return convert_to_reason(replica.decide_release());
}

pb::KeptCopy describe_copy(const Replica& replica) {
  const std::optional<pb::ConsistentPrefix> prefix = replica.get_consistent_prefix();
  const Sequence last_sequence =
      prefix ? Sequence(prefix->sequence()) : replica.get_stored().last_sequence;
  pb::KeptCopy copy;
  if (prefix) copy.set_unix_time_ms(prefix->unix_time_ms());
  copy.set_is_compared(replica.is_copy_compared());
  copy.set_volume_id(replica.get_id());
  copy.set_reason(derive_reason(replica));
  copy.set_history_id(replica.get_history().get_id());
  copy.set_cutover_epoch(replica.get_history().find_cutover_epoch_before(last_sequence));
  copy.set_last_sequence(last_sequence);
  copy.set_member_epoch(get_member_epoch(replica.get_record(), replica.is_member()));
  copy.set_size_bytes(replica.get_stored().size);
  copy.set_is_set_aside(replica.is_image());
  return copy;
}

}  // namespace

// The controller lists one copy for each node. The replica goes first, since it can be promoted.
std::vector<Replica*> KeptCopyReporter::list_kept_copies(PairId id) const {
  std::vector<Replica*> copies = replicas_.get_images().list_images(id);
  Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr) return copies;
  const bool is_listed_standby = replicas_.get_space().is_last_standby(*replica) &&
                                 (replica->is_promotable_standby() || lists_segment_standbys_);
  if (replica->is_kept_copy() || is_listed_standby) copies.insert(copies.begin(), replica);
  return copies;
}

bool KeptCopyReporter::update_replica(PairId id) {
  if (const std::vector<Replica*> kept = list_kept_copies(id); !kept.empty()) {
    pb::KeptCopy copy = describe_copy(*kept.front());
    for (const Replica* hidden : std::span(kept).subspan(1))
      *copy.add_hidden_copies() = describe_copy(*hidden);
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
  const std::vector<Replica*> kept = list_kept_copies(PairId(copy.volume_id()));
  if (!kept.empty() && !kept.front()->is_candidate() &&
      kept.front()->is_image() == copy.is_set_aside() &&
      have_same_position(describe_copy(*kept.front()), copy)) {
    replicas_.discard_kept_copy(*kept.front());
  }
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
