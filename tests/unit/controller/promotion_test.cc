#include <gmock/gmock.h>

#include "protocol/error.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Nodes 1 and 2 are the members of an attached volume, and node 3 keeps a copy.
class PromotionTest : public ZoneTest {
 protected:
  PromotionTest() {
    call_for_volume("volume {name: 'v'} attach_volume {host: 'old'}");
    pb::KeptCopy& copy = get_node(NodeId(3)).kept_copies[id_];
    copy.set_volume_id(id_);
    copy.set_last_sequence(7);
    world_.run_for(1s);
  }

  PendingReply start_promotion() {
    return start_call(
        "is_operator: true idempotency_key: 'p' volume {name: 'v'} "
        "promote_copy {server_name: 'server-3' last_sequence: 7}");
  }
  Status promote_copy() { return wait_for_reply(start_promotion()).status(); }
  Status attach_volume() { return call("volume {name: 'v'} attach_volume {host: 'new'}").status(); }

  const VolumeId id_ = create_volume("v");
};

TEST_F(PromotionTest, SilentMembersNeedAForcedRemoval) {
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.pause();
  world_.run_for(10s);
  const Status status = promote_copy();
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(get_message(status), testing::HasSubstr("may only be cut off"));
  EXPECT_EQ(get_volume("v").attached_host(), "old");

  force_removal(NodeId(2));
  EXPECT_EQ(promote_copy(), Status());
  EXPECT_EQ(attach_volume(), Status());
}

TEST_F(PromotionTest, SeenExitOfOneMemberSufficesAndOutlivesTheLeader) {
  get_node(NodeId(1)).process.pause();
  get_node(NodeId(2)).process.crash();
  world_.run_for(1s);
  replace_leader();
  world_.run_for(10s);
  EXPECT_EQ(promote_copy(), Status());
  EXPECT_EQ(attach_volume(), Status());
}

TEST_F(PromotionTest, CallsBehindAPromotionThatWasNotAppliedNameItsRepetition) {
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.crash();
  world_.run_for(10s);
  FakeNode& holder = get_node(NodeId(3));
  holder.process.pause();
  EXPECT_EQ(get_reason(promote_copy()), pb::Error::OPERATION_PENDING);
  holder.kept_copies.clear();  // It then does not apply the promotion.
  holder.process.resume();
  holder.set_condition(id_, pb::ReplicaCondition::UNUSABLE);
  world_.run_for(5s);
  EXPECT_THAT(get_message(call("volume {name: 'v'} detach_volume {is_forced: true}").status()),
              testing::HasSubstr("the promotion that `bulkhead volume explain` prints"));
}

TEST_F(PromotionTest, RebuildKeepsAPendingPromotionInItsOwnEpoch) {
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.crash();
  world_.run_for(10s);
  for (const NodeId id : {NodeId(1), NodeId(2)}) force_removal(id);
  FakeNode& holder = get_node(NodeId(3));
  holder.configs[id_] = get_node(NodeId(1)).configs.at(id_);
  holder.process.pause();
  EXPECT_EQ(get_reason(promote_copy()), pb::Error::OPERATION_PENDING);
  const std::uint64_t promotion_epoch = get_volume("v").config().epoch();
  // The update that waits in the paused node's connection must not apply the promotion.
  const auto kept_copies = std::exchange(holder.kept_copies, {});
  lose_etcd(read_all_keys());
  holder.process.resume();
  world_.run_for(15s);
  holder.kept_copies = kept_copies;
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  world_.run_for(5s);
  EXPECT_GT(holder.configs.at(id_).epoch(), promotion_epoch);
  EXPECT_TRUE(holder.kept_copies.empty());
  ASSERT_EQ(attach_volume(), Status());

  const std::uint64_t history_id = holder.configs.at(id_).history_id();
  lose_etcd(read_all_keys());
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  world_.run_for(5s);
  EXPECT_GT(holder.configs.at(id_).epoch(), history_id);
  EXPECT_EQ(holder.configs.at(id_).history_id(), history_id);
}

TEST_F(PromotionTest, SecondPromotionDoesNotMakeThePendingHolderAMember) {
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.crash();
  get_node(NodeId(4)).kept_copies = get_node(NodeId(3)).kept_copies;
  get_node(NodeId(4)).reconnect();
  world_.run_for(10s);
  get_node(NodeId(3)).process.pause();
  EXPECT_EQ(get_reason(promote_copy()), pb::Error::OPERATION_PENDING);
  // Its fence waits for a second server.
  EXPECT_EQ(get_reason(call("is_operator: true idempotency_key: 'q' volume {name: 'v'} "
                            "promote_copy {server_name: 'server-4' last_sequence: 7}")
                           .status()),
            pb::Error::OPERATION_PENDING);
  const pb::Volume volume = get_volume("v");
  EXPECT_EQ(volume.config().primary().node_id(), 4);
  EXPECT_EQ(volume.config().mirror().node_id(), 1);
}

TEST_F(PromotionTest, PairDoesNotFailOverBeforeItsPrimaryHasAppliedThePromotion) {
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.pause();
  world_.run_for(10s);
  force_removal(NodeId(2));
  get_node(NodeId(3)).process.pause();
  EXPECT_EQ(get_reason(promote_copy()), pb::Error::OPERATION_PENDING);
  get_node(NodeId(1)).process.resume();
  world_.run_for(10s);
  ASSERT_EQ(get_volume("v").config().mirror().node_id(), 1);
  get_node(NodeId(3)).process.resume();
  world_.run_for(5s);
  EXPECT_EQ(attach_volume(), Status());
}

TEST_F(PromotionTest, CopyThatThePrimaryHasSetAsideDoesNotDelayThePromotion) {
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.crash();
  world_.run_for(10s);
  FakeNode& holder = get_node(NodeId(3));
  holder.process.pause();
  EXPECT_EQ(get_reason(promote_copy()), pb::Error::OPERATION_PENDING);
  holder.keeps_set_aside_copy = true;
  holder.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(attach_volume(), Status());
}

TEST_F(PromotionTest, EndOfAProxiedConnectionIsNoExit) {
  get_node(NodeId(2)).is_behind_proxy = true;
  get_node(NodeId(2)).reconnect();
  world_.run_for(2s);
  get_node(NodeId(1)).process.pause();
  get_node(NodeId(2)).process.crash();
  world_.run_for(10s);
  EXPECT_EQ(promote_copy().code(), StatusCode::kFailedPrecondition);
}

TEST_F(PromotionTest, NewHistoryWaitsForAMemberThatIsCutOffDuringThePromotion) {
  FakeNode& mirror = get_node(NodeId(2));
  mirror.set_condition(id_, pb::ReplicaCondition::UNUSABLE);
  get_node(NodeId(1)).process.pause();
  world_.run_for(10s);
  mirror.process.pause();
  EXPECT_EQ(get_reason(promote_copy()), pb::Error::OPERATION_PENDING);
  replace_leader();
  world_.run_for(10s);
  EXPECT_THAT(get_message(attach_volume()), testing::HasSubstr("may only be cut off"));
  EXPECT_EQ(get_code("volume {name: 'v'} detach_volume {is_forced: true}"),
            StatusCode::kUnavailable);

  mirror.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(mirror.configs.at(id_).attachment_secret(), "");
  EXPECT_EQ(promote_copy(), Status());
  EXPECT_EQ(attach_volume(), Status());
}

}  // namespace
}  // namespace bulkhead
