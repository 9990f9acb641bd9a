#include "replication/copy_progress.h"

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

// Whether each sequence number up to the candidate's watermarks names the same write on the source.
bool is_history_continued(const Replica& candidate, const pb::BeginCopy& begin) {
  if (is_bug_injected("keep_watermark_without_proof")) return true;
  const auto descent = PairHistory(begin.history()).find_descent(candidate.get_history());
  const Sequence watermark = candidate.get_watermarks().get_highest();
  return descent && descent->is_recorded && descent->has_proof_throughout &&
         descent->shared_sequence.value_or(watermark) >= watermark;
}

}  // namespace

// The peer of any other copy's source is present, and about to commit its writes.
CopySourceFacts describe_copy_source(NodeId source_id, const pb::BeginCopy& begin) {
  return {.node_id = source_id,
          .committed_sequence = Sequence(begin.committed_sequence()),
          .has_uncommitted_writes =
              begin.has_remirror() && begin.last_sequence() > begin.committed_sequence(),
          .is_peer_lost = begin.remirror().is_peer_lost()};
}

pb::CopyProgress derive_former_progress(const Replica& former_member) {
  const pb::ReplicaRecord& record = former_member.get_record();
  if (former_member.is_partial() && record.has_kept_blocks() && !record.is_suspect() &&
      !record.is_unverified()) {
    return record.copy_progress();
  }
  if (former_member.is_partial() || former_member.get_integrity() > Integrity::kPresumed) return {};
  // Its completion has counted the source's uncommitted writes as committed.
  if (former_member.is_unused_copy()) return record.copy_progress();
  const StoredReplica& stored = former_member.get_stored();
  Watermarks watermarks({.sequence = stored.committed_sequence});
  watermarks.restrict_to(stored.oldest_listable_sequence, stored.last_sequence);
  pb::CopyProgress progress;
  *progress.mutable_watermarks() = watermarks.encode();
  progress.set_oldest_listable_sequence(stored.oldest_listable_sequence);
  if (record.is_compared()) progress.set_compared_end_index(kMaxChunkCount);
  return progress;
}

std::optional<pb::CopyProgress> derive_resumed_progress(const Replica& candidate,
                                                        const pb::BeginCopy& begin) {
  pb::CopyProgress progress;
  progress.set_oldest_listable_sequence(begin.oldest_listable_sequence());
  // Without a watermark, the source replaces everything.
  if (begin.can_compare()) progress.set_compared_end_index(kMaxChunkCount);
  const pb::ReplicaRecord& record = candidate.get_record();
  if (record.is_suspect() || record.is_unverified() || !is_history_continued(candidate, begin)) {
    return progress;
  }
  Watermarks watermarks = candidate.get_watermarks();
  if (watermarks.get_highest() > begin.last_sequence()) {
    // A committed write need not have been acknowledged.
    return begin.has_proof() ? std::optional(progress) : std::nullopt;
  }
  // An earlier source may have sent chunks of a revert that this source lacks.
  const Sequence oldest_sequence(std::max(begin.oldest_listable_sequence(),
                                          record.copy_progress().oldest_listable_sequence()));
  watermarks.restrict_to(oldest_sequence, Sequence(begin.committed_sequence()));
  if (watermarks.get_highest() == 0) return progress;
  *progress.mutable_watermarks() = watermarks.encode();
  progress.set_oldest_listable_sequence(oldest_sequence);
  if (begin.can_compare() && !is_bug_injected("trust_uncompared_copy"))
    progress.set_compared_end_index(record.copy_progress().compared_end_index());
  // It lasts until a pass changes the data. Its writes were committed, so the source has them too.
  if (const auto prefix = candidate.get_consistent_prefix();
      prefix && prefix->max_sequence() <= begin.last_sequence()) {
    *progress.mutable_prefix() = *prefix;
  }
  return progress;
}

}  // namespace bulkhead
