#include "replication/replica_state.h"

#include <algorithm>
#include <array>
#include <vector>

namespace bulkhead {
namespace {

using enum ReplicaState;

struct StateEntry {
  ReplicaState state;
  std::string_view name;
  std::vector<ReplicaState> successors;
};

// A candidate becomes partial if a config names or retains its node before it is complete.
const StateEntry& find_entry(ReplicaState state) {
  static const std::array<StateEntry, 13> kEntries{{
      {kMember, "member", {kFormerMember, kPartialMember}},
      {kPartialMember, "partial_member", {kRebuildTarget, kPartialFormerMember}},
      {kRebuildTarget, "rebuild_target", {kRebuiltMember, kPartialMember, kPartialFormerMember}},
      {kRebuiltMember,
       "rebuilt_member",
       {kMember, kRebuildTarget, kPartialMember, kPartialFormerMember}},
      {kUnusedCopyMember, "unused_copy_member", {kMember, kPartialMember, kUnusedCopy}},
      {kFormerMember, "former_member", {kMember, kCandidate, kCachedCopy}},
      {kPartialFormerMember, "partial_former_member", {kPartialMember, kCandidate, kCachedCopy}},
      {kUnusedCopy, "unused_copy", {kMember, kUnusedCopyMember, kCandidate, kCachedCopy}},
      {kCandidate,
       "candidate",
       {kCompleteCandidate, kStandby, kCachedCopy, kPartialMember, kPartialFormerMember}},
      {kStandby, "standby", {kCandidate, kCachedCopy, kPartialMember, kPartialFormerMember}},
      {kCachedCopy, "cached_copy", {kCandidate, kStandby, kPartialMember, kPartialFormerMember}},
      {kCompleteCandidate,
       "complete_candidate",
       {kMember, kFormerMember, kUnusedCandidate, kPartialMember}},
      {kUnusedCandidate,
       "unused_candidate",
       {kCandidate, kStandby, kUnusedCopy, kPartialMember, kPartialFormerMember}},
  }};
  return *std::ranges::find(kEntries, state, &StateEntry::state);
}

}  // namespace

bool is_permitted_transition(ReplicaState from, ReplicaState to) {
  return from == to || std::ranges::count(find_entry(from).successors, to) != 0;
}

std::string_view get_state_name(ReplicaState state) { return find_entry(state).name; }

ReplicaState decode_state(const pb::ReplicaRecord& record, NodeId node_id) {
  const bool is_complete = record.completed_epoch() != 0;
  if (record.is_candidate()) {
    if (is_complete) return kCompleteCandidate;
    if (record.is_unused_copy()) return kUnusedCandidate;
    if (record.is_cached()) return kCachedCopy;
    return record.is_standby() ? kStandby : kCandidate;
  }
  if (record.is_retained_image() || !names_member(record.config(), node_id)) {
    if (record.is_partial()) return kPartialFormerMember;
    return record.is_unused_copy() ? kUnusedCopy : kFormerMember;
  }
  if (!record.is_partial()) return record.is_unused_copy() ? kUnusedCopyMember : kMember;
  if (!record.has_copy_progress()) return kPartialMember;
  return is_complete ? kRebuiltMember : kRebuildTarget;
}

void encode_state(ReplicaState state, pb::ReplicaRecord& record) {
  record.set_is_candidate(is_candidate_state(state));
  record.set_is_standby(state == kStandby);
  record.set_is_cached(state == kCachedCopy);
  record.set_is_unused_copy(is_unused_state(state));
  record.set_is_partial(is_partial_state(state));
  if (record.is_partial()) record.set_is_stale(true);
}

bool names_member(const pb::VolumeConfig& config, NodeId node_id) {
  return !config.is_deleted() &&
         (config.primary().node_id() == node_id || config.mirror().node_id() == node_id);
}

}  // namespace bulkhead
