// Links that answer pings, or reconnect, while a client makes no progress.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kWrittenRange{0, kBlockSize};
constexpr std::size_t kMtu = 1400;

class ClientProgressTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override { ASSERT_TRUE(write_value(volume_, kWrittenRange, 'a')); }

  bool is_takeover_proposed_within(Duration timeout) {
    write_ = start_write(volume_, kWrittenRange, 'b');
    return world.run_until([&] { return has_proposal(pb::Proposal::TAKE_OVER); }, timeout);
  }

  AttachedVolume& volume_ = open_client();
  PendingWrite write_;
};

TEST_F(ClientProgressTest, MirrorTakesOverForClientThatCannotReachThePrimary) {
  world.get_fabric().block_link("client-0", get_host(0));
  ASSERT_TRUE(is_takeover_proposed_within(1200ms));
  commit_epoch(1, 0, {0, 1});
  EXPECT_TRUE(world.run_until([&] { return write_->has_value(); }, 100ms));
  world.run_for(10s);
  EXPECT_FALSE(has_proposal(pb::Proposal::TAKE_OVER));
}

TEST_F(ClientProgressTest, MirrorTakesOverWhenOnlyLargeFramesToThePrimaryAreLost) {
  world.get_fabric().block_link("client-0", get_host(0), kMtu);
  EXPECT_TRUE(is_takeover_proposed_within(1400ms));
}

TEST_F(ClientProgressTest, MirrorRepeatsItsProposalUntilThePrimaryAnswersTheClient) {
  world.get_fabric().block_link("client-0", get_host(0));
  ASSERT_TRUE(is_takeover_proposed_within(1200ms));
  proposals.clear();
  EXPECT_TRUE(wait_for_proposal(pb::Proposal::TAKE_OVER));
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write_->has_value(); }, 2s));
  world.run_for(1s);
  proposals.clear();
  EXPECT_FALSE(wait_for_proposal(pb::Proposal::TAKE_OVER));
}

TEST_F(ClientProgressTest, NoTakeoverByMirrorThatWouldLoseTheWritesToo) {
  for (const std::size_t index : {0, 1}) {
    world.get_fabric().block_link("client-0", get_host(index), kMtu);
  }
  EXPECT_FALSE(is_takeover_proposed_within(20s));
}

TEST_F(ClientProgressTest, NoTakeoverWhileThePrimaryWaitsForItsMirror) {
  world.get_fabric().block_link(get_host(0), get_host(1));
  EXPECT_FALSE(is_takeover_proposed_within(20s));
}

TEST_F(ClientProgressTest, ReconnectionsDoNotResetTheAgeOfAnOutage) {
  world.get_fabric().block_link(get_host(0), get_host(1), kMtu);
  write_ = start_write(volume_, kWrittenRange, 'b');
  world.run_for(4s);
  for (std::uint64_t seconds = 5; seconds < 20; ++seconds) {
    world.get_fabric().reset_connections(get_host(1));
    world.run_for(1s);
    ASSERT_EQ(servers[0].report.degraded_replicas_size(), 1) << seconds;
    EXPECT_GT(servers[0].report.degraded_replicas(0).degraded_ms(), 1000 * (seconds - 1));
  }
}

TEST_F(ClientProgressTest, NewPrimaryLearnsHowLongTheWriterHasWaited) {
  world.get_fabric().set_isolated(get_host(0), true);
  write_ = start_write(volume_, kWrittenRange, 'b');
  world.run_for(10s);
  commit_epoch(1, 0, {1});
  world.run_for(1s);
  ASSERT_EQ(servers[1].report.degraded_replicas_size(), 1);
  EXPECT_GT(servers[1].report.degraded_replicas(0).writer_wait_ms(), 9000);
}

}  // namespace
}  // namespace bulkhead
