// Detaches and resizes, which succeed only once the members have confirmed them.

#include "common/injected_bug.h"
#include "protocol/volume_operation.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr char kForcedDetach[] =
    "volume {name: 'v'} idempotency_key: 'f' detach_volume {is_forced: true}";
constexpr char kResize[] =
    "volume {name: 'v'} idempotency_key: 'r' update_volume {size_bytes: 8192}";

class OperationTest : public ZoneTest {
 protected:
  OperationTest() { call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}"); }

  bool is_pending(const std::string& text) {
    return get_reason(call(text).status()) == pb::Error::OPERATION_PENDING;
  }

  const VolumeId id_ = create_volume("v");
  FakeNode& primary_ = get_node(NodeId(1));
  FakeNode& mirror_ = get_node(NodeId(2));
};

TEST_F(OperationTest, DetachIsPendingUntilAMemberHasStoredIt) {
  primary_.process.pause();
  mirror_.process.pause();
  EXPECT_TRUE(is_pending(kForcedDetach));
  world_.run_for(5s);
  EXPECT_TRUE(is_pending(kForcedDetach));
  EXPECT_TRUE(is_pending("volume {name: 'v'} attach_volume {host: 'g'}"));
  EXPECT_EQ(get_volume("v").attached_host(), "h");

  replace_leader();
  mirror_.process.resume();
  world_.run_for(5s);
  EXPECT_FALSE(get_volume("v").is_attached());
  EXPECT_EQ(mirror_.configs.at(id_).attachment_secret(), "");
  EXPECT_FALSE(call_for_volume(kForcedDetach).is_attached());
}

TEST_F(OperationTest, RemovalOfAMigrationPeerIsPendingUntilAPrimaryHasStoredIt) {
  call_for_volume("volume {name: 'v'} attach_volume {host: 'g' agent_id: 'g' is_migration: true}");
  primary_.process.pause();
  constexpr char kDetachPeer[] =
      "volume {name: 'v'} idempotency_key: 'p' detach_volume {host: 'g' is_forced: true}";
  const PendingReply reply = start_call(kDetachPeer);
  world_.run_for(400ms);
  ASSERT_FALSE(mirror_.configs.at(id_).attachment().has_peer());
  // The mirror hears of no failover, so it goes on proving the primary's reads.
  mirror_.process.pause();
  EXPECT_EQ(get_reason(wait_for_reply(reply).status()), pb::Error::OPERATION_PENDING);

  mirror_.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(get_code(kDetachPeer), StatusCode::kOk);
  EXPECT_TRUE(mirror_.is_primary(id_));
}

TEST_F(OperationTest, RepeatedDetachOfAMigrationsSourceIsRefusedOnlyAfterItsFence) {
  call_for_volume("volume {name: 'v'} attach_volume {host: 'd' agent_id: 'b' is_migration: true}");
  primary_.process.pause();
  mirror_.process.pause();
  const std::string detach = "volume {name: 'v'} detach_volume {host: 'h' is_forced: true}";
  EXPECT_TRUE(is_pending(detach));
  EXPECT_TRUE(is_pending(detach));
  primary_.process.resume();
  mirror_.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(get_reason(call(detach).status()), pb::Error::OTHER_HOLDER);
}

TEST_F(OperationTest, ControlThatFencesByLeaseExpiryReportsAnUnstoredDetach) {
  set_injected_bugs("fence_by_lease_expiry");
  world_.run_for(100ms);  // The attachment reaches both members.
  primary_.process.pause();
  mirror_.process.pause();
  call_for_volume(kForcedDetach);
  EXPECT_NE(primary_.configs.at(id_).attachment_secret(), "");
  EXPECT_NE(mirror_.configs.at(id_).attachment_secret(), "");
}

TEST_F(OperationTest, MemberWithoutAReplicaDoesNotConfirmADetach) {
  mirror_.set_condition(id_, pb::ReplicaCondition::UNUSABLE);
  primary_.process.pause();
  EXPECT_TRUE(is_pending(kForcedDetach));
}

TEST_F(OperationTest, VolumeThatHasLostBothMembersCanBeDeleted) {
  primary_.process.crash();
  mirror_.process.crash();
  EXPECT_TRUE(is_pending(kForcedDetach));
  call_for_volume("volume {name: 'v'} delete_volume {}");
}

TEST_F(OperationTest, SizeGrowsOnlyAfterBothMembersHaveReservedIt) {
  mirror_.process.pause();
  EXPECT_TRUE(is_pending(kResize));
  EXPECT_EQ(primary_.configs.at(id_).size_bytes(), 4096);
  EXPECT_EQ(get_reserved_size(primary_.configs.at(id_)), 8192);
  EXPECT_EQ(get_code("quota {size_bytes: 8192} create_volume {name: 'w' size_bytes: 4096}"),
            StatusCode::kOutOfRange);
  EXPECT_FALSE(call_for_volume(kForcedDetach).is_attached());

  replace_leader();
  mirror_.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(mirror_.configs.at(id_).size_bytes(), 8192);
  EXPECT_EQ(call_for_volume(kResize).config().operations_size(), 0);
}

TEST_F(OperationTest, ResizeIsRolledBackIfAMemberHasNoSpace) {
  mirror_.undersized_ids.insert(id_);
  EXPECT_EQ(get_code(kResize), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_code(kResize), StatusCode::kAborted);
  EXPECT_EQ(get_reserved_size(get_volume("v").config()), 4096);
  EXPECT_EQ(get_reserved_size(primary_.configs.at(id_)), 4096);
}

TEST_F(OperationTest, ResizeWaitsUntilAnotherShardOfTheDiskHasAppliedItsPurges) {
  FakeNode& shard = get_node(NodeId(3));
  for (FakeNode* node : {&mirror_, &shard}) {
    for (const std::uint64_t node_id : {2, 3}) node->description.add_pool_node_ids(node_id);
    node->reconnect();
  }
  world_.run_for(1s);
  call_for_volume("create_volume {name: 'old' size_bytes: 2097152 segment_size_bytes: 1048576}");
  shard.flush_time = 6s;
  start_call("volume {name: 'old'} delete_volume {}");
  world_.run_for(100ms);
  mirror_.undersized_ids.insert(id_);
  const PendingReply resize = start_call(kResize, 20s);
  world_.run_for(6500ms);
  mirror_.undersized_ids.clear();
  EXPECT_TRUE(wait_for_reply(resize).ok());
  EXPECT_EQ(get_volume("v").config().size_bytes(), 8192);
}

TEST_F(OperationTest, ControlWithoutConfirmationGrowsBeyondAMembersSpace) {
  set_injected_bugs("unconfirmed_resize");
  mirror_.undersized_ids.insert(id_);
  EXPECT_EQ(call_for_volume(kResize).config().size_bytes(), 8192);
}

TEST_F(OperationTest, ResizeToThePresentSizeCancelsAPendingOne) {
  mirror_.process.pause();
  const PendingReply resize = start_call(kResize);
  world_.run_for(100ms);
  call_for_volume("volume {name: 'v'} update_volume {size_bytes: 4096}");
  EXPECT_EQ(wait_for_reply(resize).status().code(), StatusCode::kAborted);
  mirror_.process.resume();
  world_.run_for(5s);
  EXPECT_EQ(get_reserved_size(mirror_.configs.at(id_)), 4096);
}

TEST_F(OperationTest, ResizeWaitsForTheMemberThatACutoverAdds) {
  mirror_.process.crash();
  EXPECT_TRUE(is_pending(kResize));
  get_node(NodeId(3)).undersized_ids.insert(id_);
  primary_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(2s);
  EXPECT_EQ(get_reserved_size(get_volume("v").config()), 4096);
}

// The leader receives the proposal and the later acknowledgement in one turn of its event loop.
TEST_F(OperationTest, ConfirmationOfAResizeDoesNotOvertakeAnEarlierCutoverProposal) {
  get_node(NodeId(3)).undersized_ids.insert(id_);
  primary_.flush_time = 50ms;
  const PendingReply reply = start_call(kResize);
  wait_until([&] { return get_reserved_size(primary_.configs.at(id_)) == 8192; });
  world_.run_for(20ms);
  sim::Process& leader = get_leader().process;
  leader.pause();
  primary_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(50ms);
  primary_.send_heartbeat();
  world_.run_for(10ms);
  leader.resume();
  EXPECT_EQ(wait_for_reply(reply).status().code(), StatusCode::kResourceExhausted);
  const pb::VolumeConfig config = get_volume("v").config();
  EXPECT_EQ(config.mirror().node_id(), 3);
  EXPECT_EQ(config.size_bytes(), 4096);
}

TEST_F(OperationTest, OperationsFinishAlthoughEachFlushOutlastsALease) {
  primary_.flush_time = 4s;
  mirror_.flush_time = 10s;
  EXPECT_TRUE(is_pending(kForcedDetach));
  world_.run_for(30s);
  EXPECT_FALSE(get_volume("v").is_attached());
  EXPECT_TRUE(is_pending(kResize));
  world_.run_for(30s);
  EXPECT_EQ(call_for_volume(kResize).config().size_bytes(), 8192);
}

TEST_F(OperationTest, SlowFlushAfterARegistrationCausesNoFailover) {
  primary_.flush_time = 5s;
  replace_leader();
  world_.run_for(10s);
  EXPECT_TRUE(primary_.is_primary(id_));
  EXPECT_FALSE(mirror_.is_primary(id_));
}

}  // namespace
}  // namespace bulkhead
