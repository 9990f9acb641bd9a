#pragma once

#include <optional>
#include <vector>

#include "replication/pair_history.h"

namespace bulkhead {

// What a member has told a former member in the present epoch.
struct MemberReport {
  ReplicaPosition position;
  bool is_usable = false;
  bool has_missing_blocks = false;
  std::vector<std::uint64_t> cut_ids;  // Of its whole snapshots that need no block, sorted.
};

// All that decides whether one replica may be deleted.
struct DisposalFacts {
  enum class Kind { kMember, kFormerMember, kCompleteCandidate, kIncompleteCandidate };
  enum class Cause {
    kTombstone,
    kEviction,         // Its space is needed, or its copy has ended or must start over.
    kRelease,          // It is a former member, and the members may have its data.
    kCopyFromPrimary,  // That member asks to overwrite it with a new copy.
    kCopyFromMirror,
    kOperatorDiscard,
  };

  Kind kind = Kind::kMember;
  Cause cause = Cause::kRelease;
  ReplicaPosition position;
  // It never held a whole copy, so none of its data can be served.
  bool is_partial = false;
  // It was completed for a cutover that did not commit, so it has no write of its own.
  bool is_unused_copy = false;
  // A re-mirror has begun on it, and has left the blocks that a member may lack. See KeptBlocks.
  bool has_kept_blocks = false;
  bool can_supply_blocks = false;
  std::uint64_t logged_writer_number = 0;
  // It knows that no write after its committed sequence was acknowledged.
  bool is_commit_exact = false;
  // The config names it as the retained node.
  bool is_retained = false;
  // The pair has had bad blocks, so a silent member, which may yet return, may still lack them.
  bool may_hold_missing_blocks = false;
  bool has_needed_snapshots = false;   // Of a candidate.
  std::vector<std::uint64_t> cut_ids;  // Of its whole snapshots, sorted.
  std::optional<MemberReport> primary;
  std::optional<MemberReport> mirror;
};

// Of two reasons to keep a former member, the later one in this list is reported.
enum class Disposal {
  kDelete,
  kKeepInUse,
  kKeepUnconfirmed,
  kKeepMissingBlocks,
  kKeepLaterWrites,
  kKeepOtherHistory,
};

// How a re-mirror may begin on a former member that decide_disposal() keeps.
enum class Reuse {
  kRefuse,
  kContinue,  // The source has its writes. It keeps the blocks that the source cannot read.
  kSetAside,  // Only after its data has been cloned.
};

// The only code that permits deleting a replica ("Former members" in docs/replication.md).
Disposal decide_disposal(const DisposalFacts& facts);
// `facts.cause` names the source.
Reuse decide_reuse(DisposalFacts facts, bool has_source_bad_blocks);
// Whether both members have reported each snapshot of the former member.
bool do_members_hold_snapshots(const DisposalFacts& facts);

}  // namespace bulkhead
