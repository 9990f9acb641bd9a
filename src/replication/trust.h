#pragma once

#include <optional>

#include "common/types.h"

namespace bulkhead {

// What is known of a replica's acknowledged writes ("Restarts and old disks" in
// docs/internals/replication.md). See TrustTracker::is_trusted() for those that may serve or be
// copied alone.
enum class Integrity {
  kProven,      // It has all of them.
  kPresumed,    // It has restarted, and nothing says that its disk has lost any.
  kUnverified,  // Its store has dropped a damaged log batch, which may have held some.
  kSuspect,     // Its disk is known to have gone back in time.
  kStale,       // It lacks some that no rejoin can bring back.
};

// What a member has just learned. The default is nothing.
struct TrustEvidence {
  // Both members have stored this write, according to the client, the peer or a copy.
  Sequence required_sequence;
  // The number of a client that takes the replica for its primary, and has stated the last write of
  // its own and of all earlier writers as `required_sequence`. 0 for one that has only read.
  std::optional<std::uint64_t> writer_number;
  // The peer has shown a history that is no longer than the replica's.
  bool is_peer_covered = false;
  // The log has a detach, a clean stop or a stop of the peer, and the controller shows that no
  // write can have been acknowledged since.
  bool has_stored_witness = false;
  // The peer is stale, has no replica or was removed, so no better replica can return.
  bool is_peer_lost = false;
  // The peer stays down, and an operator has stated that no disk was restored from an image.
  bool is_peer_overdue = false;
};

// All that decides whether a member has every acknowledged write.
struct TrustFacts {
  Integrity integrity = Integrity::kPresumed;
  // The controller has checked its disk's mark and its config since the node started.
  bool is_checked = false;
  Sequence last_sequence;
  std::uint64_t writer_number = 0;
  std::uint64_t min_witness_number = 0;
  TrustEvidence evidence;
};

enum class Trust {
  kUnchanged,
  kSuspect,   // It lacks the required write.
  kWaived,    // It serves without proof.
  kVerified,  // It has every acknowledged write.
};

// The only code that lets a restarted replica serve without pairing.
Trust decide_trust(const TrustFacts& facts);

}  // namespace bulkhead
