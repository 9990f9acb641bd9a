// How ReplicaTable lets a copy begin on a replica that it may not delete: a former member, or a
// stale member ("Retained images" in docs/operating/former-members.md).

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "protocol/volume_operation.h"
#include "replication/copy_progress.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

using Cause = DisposalFacts::Cause;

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
      .is_usable = true,
      .has_missing_blocks = begin.remirror().has_bad_blocks(),
      .cut_ids = {begin.remirror().cut_ids().begin(), begin.remirror().cut_ids().end()}};
}

DisposalFacts collect_copy_facts(const Replica& held, const CopySourceFacts& source) {
  DisposalFacts facts = held.collect_disposal_facts(
      held.get_config().primary().node_id() == source.node_id ? Cause::kCopyFromPrimary
                                                              : Cause::kCopyFromMirror);
  facts.source = source;
  return facts;
}

}  // namespace

Status ReplicaTable::prepare_former_member(Replica& replica, NodeId source_id,
                                           const pb::BeginCopy& begin) {
  DisposalFacts facts = collect_copy_facts(replica, describe_copy_source(source_id, begin));
  if (try_delete_replica(replica, facts)) return {};
  const std::optional<Disposal> reason = decide_retention(facts, begin.has_remirror());
  if (!reason) return {};
  pb::CopyProgress progress;
  if (*reason < Disposal::kKeepLaterWrites) progress = derive_former_progress(replica);
  if (is_bug_injected("copy_without_image")) {
    convert_to_candidate(replica, std::move(progress), ReplicaState::kCandidate);
    return {};
  }
  // Without a watermark, the copy replaces every chunk.
  const Result<Replica*> image = images_.retain_replica(
      replica, progress.watermarks().empty() ? store_.get_stored_bytes(replica.get_id()) : 0);
  if (!image.ok()) {
    facts.is_short_of_space = !space_.is_awaiting_space();
    return try_delete_replica(replica, facts) ? Status() : image.status();
  }
  convert_to_candidate(replica, std::move(progress), ReplicaState::kCandidate);
  images_.set_continued(**image, true);
  return {};
}

bool ReplicaTable::release_image_for_space(PairId id, const CopySourceFacts& source) {
  return std::ranges::any_of(images_.list_images(id), [&](Replica* image) {
    DisposalFacts facts = collect_copy_facts(*image, source);
    facts.is_short_of_space = true;
    return image->get_record().is_continued() && try_delete_replica(*image, facts);
  });
}

Result<Replica*> ReplicaTable::prepare_stale_member(NodeId source_id, const pb::BeginCopy& begin) {
  const PairId id(begin.config().volume_id());
  Replica* replica = find_replica(id);
  if (!begin.has_remirror() || replica == nullptr || !replica->has_peer(source_id) ||
      replica->get_epoch() != begin.config().epoch() || replica->is_intact() ||
      !replica->is_checked() || replica->is_sealed() || replica->is_complete_copy()) {
    return make_error(StatusCode::kFailedPrecondition, "this node is a member of volume {}",
                      format_volume_id(id));
  }
  DisposalFacts facts = replica->collect_disposal_facts(Cause::kCopyFromPrimary);
  facts.kind = DisposalFacts::Kind::kFormerMember;
  facts.is_commit_exact = facts.is_retained = false;
  facts.primary = facts.mirror = derive_source_report(*replica, begin);
  // The source has the only other copy of the snapshots, and a copy does not read them.
  if (!facts.is_partial) facts.mirror->cut_ids.clear();
  // An earlier attempt's image holds the snapshots already.
  if (!replica->holds_image_snapshots() && decide_disposal(facts) != Disposal::kDelete &&
      !is_bug_injected("overwrite_stale_member")) {
    BULKHEAD_RETURN_IF_ERROR(
        images_.retain_replica(*replica, store_.get_stored_bytes(id)).status());
  }
  if (!facts.is_partial) {
    spdlog::warn("volume {}: rebuilding this stale replica in place", format_volume_id(id));
    clear_stale_member(*replica);
  }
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
  replica.record_ = std::move(record);
  replica.set_state(ReplicaState::kPartialMember);
  replica.has_paired_ = replica.has_every_write_ = replica.has_last_paired_as_primary_ = false;
  replica.is_witness_waived_ = false;
  save_record(replica);
  clear_sequence(replica.get_id());
}

void ReplicaTable::discard_kept_copy(Replica& replica) {
  const std::string volume_id = format_volume_id(replica.get_id());
  if (try_delete_replica(replica, Cause::kOperatorDiscard))
    return spdlog::warn("volume {}: an operator has discarded a kept copy", volume_id);
  if (replica.is_member() && !replica.is_intact() && !replica.is_partial()) {
    spdlog::warn("volume {}: an operator has discarded this stale replica", volume_id);
    clear_stale_member(replica);
  }
}

}  // namespace bulkhead
