// A server refuses the controllers, peers and clients of releases before 0.4.0.

#include <gmock/gmock.h>

#include "replication/sync_state.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr ByteRange kOldReleaseBlock{0, kBlockSize};

class OldReleaseTest : public testing::Test, public ScriptedZone {
 protected:
  explicit OldReleaseTest(FeatureLevel level = kNewestFeatureLevel)
      : ScriptedZone({.feature_level = level}) {}

  // Stands in for the primary, with the state of a release that states no supported level.
  bool does_mirror_pair_with_old_primary() {
    pb::PeerMessage request;
    request.set_volume_id(kVolumeId);
    request.set_exchange_id(1);
    *request.mutable_sync_request() = describe_replica(*find_replica(0));
    request.mutable_sync_request()->clear_supported_feature_level();
    kill_server(0);
    world.run_for(100ms);
    EXPECT_FALSE(find_replica(1)->is_paired());

    sim::Process primary(world, {Role::kServer, "a", get_host(0)});
    const auto connection = primary.connect({.address = servers[1].member.address(), .zone = "a"});
    connection->set_handlers({.on_frame = [](const Frame&) {}, .on_closed = [](const Status&) {}});
    pb::PeerMessage hello;
    hello.mutable_hello()->set_from_node_id(servers[0].member.node_id());
    hello.mutable_hello()->set_to_node_id(servers[1].member.node_id());
    connection->send(hello);
    connection->send(request);
    return world.run_until([&] { return find_replica(1)->is_paired(); }, 1s);
  }
};

class Level3OldReleaseTest : public OldReleaseTest {
 protected:
  Level3OldReleaseTest() : OldReleaseTest(FeatureLevel::kLevel3) {}
};

TEST_F(OldReleaseTest, PeerThatStatesNoLevelDoesNotPair) {
  EXPECT_FALSE(does_mirror_pair_with_old_primary());
}

// 0.4.0 states none either.
TEST_F(Level3OldReleaseTest, PeerThatStatesNoLevelPairs) {
  EXPECT_TRUE(does_mirror_pair_with_old_primary());
}

TEST_F(OldReleaseTest, ServerWithABlankDiskJoinsNoZoneBelowTheOldestLevel) {
  kill_server(2);
  servers[2].medium->restore(sim::Medium::Image());
  set_feature_level(FeatureLevel::kLevel2);
  start_server(2);
  commit_epoch(0, 2, {2});
  world.run_for(5s);
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(OldReleaseTest, ClientIsToldBothRoutesAndLeavesTheSessionOfAnotherOpen) {
  AttachedVolume& writer = open_client();
  ASSERT_TRUE(write_value(writer, kOldReleaseBlock, 'a'));
  sim::Process agent(world, {Role::kAgent, "", "old-agent"});
  const auto connection = agent.connect({.address = servers[0].member.address(), .zone = "a"});
  std::vector<pb::ServerMessage> replies;
  connection->set_handlers(
      {.on_frame =
           [&](const Frame& frame) { EXPECT_TRUE(frame.parse_into(replies.emplace_back())); },
       .on_closed = [](const Status&) { ADD_FAILURE(); }});
  pb::Open open;
  open.set_attachment_number(config.attachment_number());
  open.set_attachment_secret(config.attachment_secret());
  pb::ClientMessage request;
  request.set_volume_id(kVolumeId);
  *request.mutable_open() = open;
  connection->send(request);
  *request.mutable_watch()->mutable_open() = open;
  connection->send(request);
  world.run_for(1s);

  ASSERT_EQ(replies.size(), 2);
  for (const pb::ServerMessage& reply : replies) {
    EXPECT_EQ(reply.closed().reason(), pb::Closed::INVALID);
    EXPECT_THAT(reply.closed().message(),
                testing::AllOf(HasSubstr("0.4.0"), HasSubstr("etcd migrate")));
  }
  EXPECT_TRUE(write_value(writer, kOldReleaseBlock, 'b'));
}

}  // namespace
}  // namespace bulkhead
