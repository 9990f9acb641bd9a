#pragma once

#include <string_view>

#include "common/types.h"
#include "protocol/node_state.pb.h"

namespace bulkhead {

// What a replica is to its pair ("States of a replica" in docs/operating/former-members.md).
// Integrity says whether it has lost writes. A partial one has no whole copy of any one time, and
// is also stale.
enum class ReplicaState {
  // The config names its node.
  kMember,
  kPartialMember,
  kRebuildTarget,     // A partial member on which its peer has begun a copy.
  kRebuiltMember,     // That copy is complete, and the next epoch makes it a member.
  kUnusedCopyMember,  // An old disk has brought back an unused copy, which is stale.
  // It is kept until the members release it. A retained image has one of these states for good.
  kFormerMember,
  kPartialFormerMember,
  kUnusedCopy,  // It was complete, and its cutover did not commit.
  // A copy may begin or continue on it, unless it is complete.
  kCandidate,
  kStandby,
  kCachedCopy,
  kCompleteCandidate,
  kUnusedCandidate,  // An unused copy that the next attempt may continue.
};

[[nodiscard]] bool is_permitted_transition(ReplicaState from, ReplicaState to);
[[nodiscard]] std::string_view get_state_name(ReplicaState state);

// Every release stores the state as flags, which count together with the record's config,
// `copy_progress` and `completed_epoch`.
[[nodiscard]] ReplicaState decode_state(const pb::ReplicaRecord& record, NodeId node_id);
void encode_state(ReplicaState state, pb::ReplicaRecord& record);

// Whether `config` is no tombstone and has the node as its primary or mirror.
bool names_member(const pb::VolumeConfig& config, NodeId node_id);

constexpr bool is_member_state(ReplicaState state) { return state < ReplicaState::kFormerMember; }
constexpr bool is_candidate_state(ReplicaState state) { return state >= ReplicaState::kCandidate; }
constexpr bool is_partial_state(ReplicaState state) {
  using enum ReplicaState;
  return state == kPartialMember || state == kRebuildTarget || state == kRebuiltMember ||
         state == kPartialFormerMember;
}
constexpr bool is_unused_state(ReplicaState state) {
  using enum ReplicaState;
  return state == kUnusedCopyMember || state == kUnusedCopy || state == kUnusedCandidate;
}

}  // namespace bulkhead
