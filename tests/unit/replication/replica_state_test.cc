#include "replication/replica_state.h"

#include <gtest/gtest.h>

#include <vector>

namespace bulkhead {
namespace {

using enum ReplicaState;

constexpr NodeId kNodeId(5);

std::vector<ReplicaState> list_states() {
  std::vector<ReplicaState> states;
  for (int value = 0; value <= static_cast<int>(kUnusedCandidate); ++value)
    states.push_back(static_cast<ReplicaState>(value));
  return states;
}

TEST(ReplicaStateTest, EveryStateSurvivesItsEncodingOverAnyOther) {
  for (const ReplicaState previous : list_states()) {
    for (const ReplicaState state : list_states()) {
      pb::ReplicaRecord record;
      encode_state(previous, record);
      encode_state(state, record);
      if (is_member_state(state)) record.mutable_config()->mutable_mirror()->set_node_id(kNodeId);
      if (state == kRebuildTarget || state == kRebuiltMember) record.mutable_copy_progress();
      if (state == kRebuiltMember || state == kCompleteCandidate) record.set_completed_epoch(3);
      EXPECT_EQ(decode_state(record, kNodeId), state) << get_state_name(state);
    }
  }
}

TEST(ReplicaStateTest, ImageIsAFormerMemberEvenIfItsNodeIsAMember) {
  pb::ReplicaRecord record;
  record.mutable_config()->mutable_primary()->set_node_id(kNodeId);
  record.set_is_retained_image(true);
  EXPECT_EQ(decode_state(record, kNodeId), kFormerMember);
}

TEST(ReplicaStateTest, IncompleteDataBecomesWholeOnlyByCompletingACopy) {
  for (const ReplicaState state :
       {kPartialMember, kRebuildTarget, kPartialFormerMember, kCandidate, kStandby, kCachedCopy}) {
    for (const ReplicaState whole : {kMember, kFormerMember, kUnusedCopy, kUnusedCandidate})
      EXPECT_FALSE(is_permitted_transition(state, whole)) << get_state_name(state);
  }
}

TEST(ReplicaStateTest, PossibleMemberNeverBecomesEvictableInOneStep) {
  for (const ReplicaState state : list_states()) {
    if (!is_member_state(state) && state != kCompleteCandidate) continue;
    for (const ReplicaState evictable : {kCandidate, kStandby, kCachedCopy})
      EXPECT_FALSE(is_permitted_transition(state, evictable)) << get_state_name(state);
  }
}

}  // namespace
}  // namespace bulkhead
