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
  bool is_only_auditing = false;       // It has no mark from an earlier pair.
  bool is_whole = false;               // It is paired, and has no mark at all.
  std::vector<std::uint64_t> cut_ids;  // Of its whole snapshots that need no block, sorted.
};

// What the source of a copy has stated at its start.
struct CopySourceFacts {
  NodeId node_id;
  Sequence committed_sequence;
  bool has_uncommitted_writes = false;  // They may replace blocks that its peer has lost.
  bool is_peer_lost = false;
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
  bool has_kept_blocks = false;      // See KeptBlocks.
  bool has_replaced_blocks = false;  // See ReplicaRecord.
  // It is a retained image, and its node is a member.
  bool is_beside_member = false;
  bool can_supply_blocks = false;
  std::uint64_t logged_writer_number = 0;
  // It knows that no write after its committed sequence was acknowledged.
  bool is_commit_exact = false;
  // The config names it as the retained node.
  bool is_retained = false;
  // The pair has had bad blocks, so a silent member, which may yet return, may still lack them.
  bool may_hold_missing_blocks = false;
  bool holds_image_snapshots = false;  // See Replica.
  std::vector<std::uint64_t> cut_ids;  // Of its whole snapshots, sorted.
  std::optional<MemberReport> primary;
  std::optional<MemberReport> mirror;
  // The rest is for the two causes that are copies.
  CopySourceFacts source;
  bool is_short_of_space = false;  // The copy would have to wait if the data were kept.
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

// The only code that permits deleting a replica or a retained image
// (docs/operating/former-members.md).
Disposal decide_disposal(const DisposalFacts& facts);
// Whether the members would release a former member if their audits found nothing.
bool awaits_only_audits(DisposalFacts facts);
// Whether a copy may begin on a former member that decide_disposal() keeps, once an image of it is
// retained. If so, returns how the source's data alone compares with it.
std::optional<Disposal> decide_retention(DisposalFacts facts, bool is_remirror);

}  // namespace bulkhead
