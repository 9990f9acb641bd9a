#pragma once

#include "controller/state/zone_state.h"
#include "protocol/admin.pb.h"

// The steps of a revert in a volume's record. See "Reverts" in docs/internals/snapshot-protocol.md.
namespace bulkhead {

// What the members have reported of one attempt, in one pair or in all pairs of a volume.
struct RevertOutcome {
  pb::SnapshotRefusal refusal = pb::SNAPSHOT_NOT_REFUSED;
  bool may_have_changed_data = false;
};

// Whether a refusal ends the revert. It does only while the caller still waits for its first reply.
enum class RefusalPolicy { kRetry, kFail };

Status start_revert(pb::VolumeRecord& volume, const pb::ControllerRequest& request);
// For the record that a request has planned. Refuses a revert that some of the volume's segments
// could not follow, and otherwise lets the members check it before any of them reverts.
Status prepare_segmented_revert(const ZoneState& zone, pb::VolumeRecord& volume,
                                const pb::ChangeSnapshot& change);

// Empty until both members have reported the pair's present attempt.
std::optional<pb::SnapshotRefusal> find_revert_refusal(const pb::VolumeRecord& pair,
                                                       const SnapshotTable& table);
// Ends the pending revert, starts its next step, or leaves it refused. Returns whether the record
// has changed.
bool apply_revert_outcome(pb::VolumeRecord& volume, RevertOutcome outcome, RefusalPolicy policy);

// Whether the pending revert waits for retry_revert().
bool is_revert_refused(const pb::VolumeRecord& volume);
// Starts the next attempt of a refused revert, unless a member still lacks the snapshot.
bool retry_revert(const ZoneState& zone, pb::VolumeRecord& volume);

// Of the pending revert's snapshot. Empty if no revert is pending.
std::string get_revert_snapshot_name(const pb::VolumeRecord& volume);
// Fails while a revert is pending, and says what it waits for.
Status check_no_revert(const pb::VolumeRecord& volume);

}  // namespace bulkhead
