#include "replication/disposal.h"

#include <algorithm>

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

using Cause = DisposalFacts::Cause;
using Kind = DisposalFacts::Kind;

// A proof may rest on a client's word, which says nothing of a successor that an old disk has
// forgotten.
bool has_proof(const DisposalFacts& facts, const PairHistory::Descent& descent) {
  return descent.has_proof &&
         descent.writer_number.value_or(UINT64_MAX) >= facts.logged_writer_number;
}

// Only the primary learns of a proof that follows the cutover.
bool has_later_proof(const DisposalFacts& facts, const std::optional<MemberReport>& member) {
  if (!member || !member->is_usable) return false;
  const auto descent = member->position.history.find_descent(facts.position.history);
  return descent && descent->cutover_count > 0 && descent->is_recorded &&
         has_proof(facts, *descent);
}

// Returns kDelete if the member holds every acknowledged write of the former member.
Disposal compare_writes(const DisposalFacts& facts, const ReplicaPosition& member) {
  const ReplicaPosition& former = facts.position;
  const auto descent = member.history.find_descent(former.history);
  if (!descent) return Disposal::kKeepOtherHistory;
  // The member has no record of a cutover that removed the former member.
  if (descent->cutover_count == 0) return Disposal::kKeepUnconfirmed;
  const Sequence shared_sequence =
      std::min(member.last_sequence, descent->shared_sequence.value_or(member.last_sequence));
  // A mirror's committed sequence trails the acknowledgements, and so does any after a crash.
  const Sequence needed_sequence = has_proof(facts, *descent) || facts.is_commit_exact ||
                                           has_later_proof(facts, facts.primary) ||
                                           has_later_proof(facts, facts.mirror)
                                       ? former.committed_sequence
                                       : former.last_sequence;
  return needed_sequence <= shared_sequence ? Disposal::kDelete : Disposal::kKeepLaterWrites;
}

// A copy has read all that it changed on its target, and has marked what it could not. So an audit
// can find no block that the target's image has and the target lacks.
bool may_lack_blocks(const DisposalFacts& facts, const MemberReport& member) {
  return (facts.has_replaced_blocks && !member.is_whole) ||
         (member.has_missing_blocks && !(facts.is_beside_member && member.is_only_auditing));
}

Disposal check_member(const DisposalFacts& facts, const std::optional<MemberReport>& member) {
  if (!member) return Disposal::kKeepUnconfirmed;
  if (facts.is_unused_copy) {
    if (member->position.history.get_id() != facts.position.history.get_id())
      return Disposal::kKeepOtherHistory;
    if (may_lack_blocks(facts, *member)) return Disposal::kKeepMissingBlocks;
  } else if (!facts.is_partial && facts.position.last_sequence > 0) {
    const Disposal disposal = compare_writes(facts, member->position);
    // An unusable member is about to be replaced, so its history is not the pair's.
    if (disposal != Disposal::kDelete && member->is_usable) return disposal;
    if (may_lack_blocks(facts, *member) || facts.is_retained) return Disposal::kKeepMissingBlocks;
  } else if ((!facts.is_partial || facts.has_kept_blocks || facts.has_replaced_blocks) &&
             may_lack_blocks(facts, *member)) {
    // Its zeros are the acknowledged content of a block whose first write was lost unacknowledged.
    return Disposal::kKeepMissingBlocks;
  }
  if (!std::ranges::includes(member->cut_ids, facts.cut_ids) &&
      !is_bug_injected("release_without_snapshots")) {
    return Disposal::kKeepMissingBlocks;
  }
  return member->is_usable ? Disposal::kDelete : Disposal::kKeepUnconfirmed;
}

// The source's peer may be gone, and this node the only one that can take its place. If that peer
// lacks blocks, however, the source would be left with their only copy. No member knows all of its
// bad blocks, so the peer may lack any block that an uncommitted write replaces.
bool is_needed_by_peer(const DisposalFacts& facts, const std::optional<MemberReport>& peer) {
  if (peer && peer->is_usable && check_member(facts, peer) == Disposal::kKeepMissingBlocks)
    return true;
  const bool may_lack_block = (!peer && facts.may_hold_missing_blocks) ||
                              (facts.source.has_uncommitted_writes && facts.can_supply_blocks);
  // A copy does not read the source's snapshots, so one of their blocks may be bad unnoticed.
  if (!std::ranges::includes(peer.value_or(MemberReport()).cut_ids, facts.cut_ids)) return true;
  return may_lack_block && !(facts.is_short_of_space && facts.source.is_peer_lost);
}

Disposal check_copy(const DisposalFacts& facts, const std::optional<MemberReport>& source,
                    const std::optional<MemberReport>& peer) {
  return std::max(check_member(facts, source), is_needed_by_peer(facts, peer)
                                                   ? Disposal::kKeepMissingBlocks
                                                   : Disposal::kDelete);
}

Disposal decide_former_member(const DisposalFacts& facts) {
  if (is_bug_injected("delete_on_removal") && !facts.is_retained) return Disposal::kDelete;
  switch (facts.cause) {
    case Cause::kTombstone:
    case Cause::kOperatorDiscard:
      return Disposal::kDelete;
    case Cause::kEviction:
    case Cause::kRelease:
      return std::max(check_member(facts, facts.primary), check_member(facts, facts.mirror));
    case Cause::kCopyFromPrimary:
      return check_copy(facts, facts.primary, facts.mirror);
    case Cause::kCopyFromMirror:
      return check_copy(facts, facts.mirror, facts.primary);
  }
  return Disposal::kKeepUnconfirmed;
}

}  // namespace

Disposal decide_disposal(const DisposalFacts& facts) {
  if (facts.kind == Kind::kFormerMember) return decide_former_member(facts);
  // A complete candidate may be a member already, without having heard of it.
  const bool is_evictable = facts.kind == Kind::kIncompleteCandidate && !facts.is_unused_copy &&
                            !facts.holds_image_snapshots && facts.cause == Cause::kEviction;
  return is_evictable || facts.cause == Cause::kTombstone ? Disposal::kDelete
                                                          : Disposal::kKeepInUse;
}

bool awaits_only_audits(DisposalFacts facts) {
  facts.is_beside_member = true;
  return decide_disposal(facts) == Disposal::kDelete;
}

// An image cannot be promoted, so a move retains one only to spare itself the wait for snapshots
// and for audits.
std::optional<Disposal> decide_retention(DisposalFacts facts, bool is_remirror) {
  std::optional<MemberReport>& source =
      facts.cause == Cause::kCopyFromPrimary ? facts.primary : facts.mirror;
  facts.cut_ids.clear();
  if (!source || !source->is_usable || facts.is_retained ||
      (!is_remirror && !awaits_only_audits(facts))) {
    return std::nullopt;
  }
  const Disposal disposal = check_member(facts, source);
  return disposal != Disposal::kKeepUnconfirmed ? std::optional(disposal) : std::nullopt;
}

}  // namespace bulkhead
