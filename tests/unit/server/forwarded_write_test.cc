// Writes that reach the mirror before the primary's log ("Writes" in
// docs/internals/replication.md).

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ForwardedWriteTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kWrittenBlock{0, kBlockSize};
  static constexpr ByteRange kOtherBlock{kBlockSize, kBlockSize};

  explicit ForwardedWriteTest(FeatureLevel level = kNewestFeatureLevel)
      : ScriptedZone({.feature_level = level}) {
    EXPECT_TRUE(write_value(*writer_, kWrittenBlock, 'a'));
    world.run_for(100ms);
  }

  Sequence get_last_sequence(std::size_t index) {
    return find_replica(index)->get_stored().last_sequence;
  }
  // The primary hears no answer of the mirror afterwards.
  PendingWrite start_unanswered_write() {
    world.get_fabric().block_link(get_host(1), get_host(0));
    PendingWrite write = start_write(*writer_, kWrittenBlock, 'b');
    world.run_for(20ms);
    return write;
  }
  void lose_mirror_and_writer() {
    start_unanswered_write();
    ASSERT_EQ(get_last_sequence(1), get_last_sequence(0) + 1);
    world.get_fabric().reset_connections(get_host(1));
    kill_server(1);
    world.get_fabric().heal();
    world.run_for(2s);
    writer_.reset();
    world.run_for(1s);
    ASSERT_TRUE(find_replica(0)->may_lack_forwarded_writes());
  }
  void expect_value(const PendingRead& read, char value) {
    ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 10s));
    EXPECT_EQ((**read)->as_string_view(), std::string(kBlockSize, value));
  }

  sim::Process host_{world, {Role::kAgent, "", "host"}};
  BlockClient client_{host_, host_};
  std::unique_ptr<AttachedVolume> writer_ = client_.open_volume({.zone = "a", .config = config});
};

class Level3ForwardedWriteTest : public ForwardedWriteTest {
 protected:
  Level3ForwardedWriteTest() : ForwardedWriteTest(FeatureLevel::kLevel3) {}
};

TEST_F(ForwardedWriteTest, CutoverSettlesItAlthoughTheNewMirrorNeverPairs) {
  lose_mirror_and_writer();
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  kill_server(2);
  commit_epoch(0, 2, {0});
  world.run_for(2s);
  expect_value(start_read(open_client(), kWrittenBlock), 'a');
}

TEST_F(ForwardedWriteTest, PromotionOfTheFormerPrimarySettlesIt) {
  lose_mirror_and_writer();
  commit_epoch(1, 2, {0});
  world.run_for(2s);
  ASSERT_TRUE(find_replica(0)->is_former_member());
  config.set_history_id(config.epoch() + 1);
  force_new_attachment({});
  commit_epoch(0, 1, {0});
  world.run_for(2s);
  expect_value(start_read(open_client(), kWrittenBlock), 'a');
}

TEST_F(ForwardedWriteTest, WriteTakesOneRoundTripToTheMirror) {
  world.get_fabric().get_options().latency = {10ms, 10ms};
  const Duration started_at = world.get_time();
  const PendingWrite writes[] = {start_write(*writer_, kWrittenBlock, 'b'),
                                 start_write(*writer_, kOtherBlock, 'b')};
  ASSERT_TRUE(world.run_until([&] { return writes[0]->has_value(); }, 1s));
  EXPECT_LT(world.get_time() - started_at, 50ms);
  ASSERT_TRUE(world.run_until([&] { return writes[1]->has_value(); }, 1s));
  EXPECT_EQ(read_value(*writer_, {0, 2 * kBlockSize}), 'b');
}

TEST_F(Level3ForwardedWriteTest, NothingOverlapsUntilTheLevelRises) {
  const PendingWrite write = start_unanswered_write();
  EXPECT_EQ(get_last_sequence(1), get_last_sequence(0));
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
  const std::uint64_t first_number = find_replica(0)->get_received_confirmation();
  for (int index = 0; index < 20; ++index) ASSERT_EQ(read_value(*writer_, kWrittenBlock), 'b');
  EXPECT_EQ(find_replica(0)->get_received_confirmation() - first_number, 20);
  set_feature_level(FeatureLevel::kLevel4);
  world.run_for(1s);
  start_unanswered_write();
  EXPECT_EQ(get_last_sequence(1), get_last_sequence(0) + 1);
}

TEST_F(ForwardedWriteTest, NeitherMemberLogsTheWriteOfAClientThatOnlyTheMirrorHasFenced) {
  const Sequence sequence = get_last_sequence(0);
  world.get_fabric().block_link(get_host(1), get_host(0));
  force_new_attachment({1});
  world.run_for(10ms);
  start_unanswered_write();
  ASSERT_TRUE(find_replica(0)->may_lack_forwarded_writes());
  world.get_fabric().heal();
  world.run_for(3s);
  EXPECT_EQ(get_last_sequence(0), sequence);
  EXPECT_EQ(get_last_sequence(1), sequence);
  EXPECT_EQ(read_value(open_client(), kWrittenBlock), 'a');
}

TEST_F(ForwardedWriteTest, LonePrimaryAnswersTheWriterItself) {
  const PendingWrite write = start_unanswered_write();
  kill_server(1);
  world.run_for(2s);
  EXPECT_EQ(read_value(*writer_, kWrittenBlock), 'a');
  EXPECT_FALSE(write->has_value());
}

TEST_F(ForwardedWriteTest, NextClientWaitsOnlyForTheForwardedBlocks) {
  lose_mirror_and_writer();
  AttachedVolume& reader = open_client();
  const PendingRead read = start_read(reader, kWrittenBlock);
  EXPECT_EQ(read_value(reader, kOtherBlock), 0);
  world.run_for(5s);
  ASSERT_FALSE(read->has_value());
  start_server(1);
  expect_value(read, 'b');
}

TEST_F(ForwardedWriteTest, CutoverSettlesTheWriteAsNotApplied) {
  lose_mirror_and_writer();
  const PendingRead read = start_read(open_client(), kWrittenBlock);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  commit_epoch(0, 2, {0, 2});
  expect_value(read, 'a');
  start_server(1);
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
}

TEST_F(ForwardedWriteTest, RestartedPrimaryStillNamesTheWriter) {
  lose_mirror_and_writer();
  servers[0].shard->get_store()->flush([] {});
  world.run_for(1s);
  kill_server(0);
  start_server(0);
  world.run_for(1s);
  remove_peer(0);
  const PendingRead read = start_read(open_client(), kWrittenBlock);
  world.run_for(5s);
  EXPECT_FALSE(read->has_value());
}

TEST_F(ForwardedWriteTest, WriteThatTheMirrorNeverGotIsSequencedAgain) {
  world.get_fabric().block_link(get_host(0), get_host(1));
  const PendingWrite write = start_write(*writer_, kWrittenBlock, 'b');
  world.run_for(20ms);
  ASSERT_TRUE(find_replica(0)->may_lack_forwarded_writes());
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  world.run_for(3s);
  ASSERT_TRUE(write_value(*writer_, kOtherBlock, 'c'));
  EXPECT_EQ(*write, Status());
  EXPECT_EQ(read_value(*writer_, kWrittenBlock), 'b');
}

TEST_F(ForwardedWriteTest, NextWriterBeginsAfterAWriteThatWasNeverLogged) {
  world.get_fabric().block_link(get_host(0), get_host(1));
  start_write(*writer_, kWrittenBlock, 'b');
  world.run_for(20ms);
  writer_.reset();
  AttachedVolume& successor = open_client();
  const PendingRead read = start_read(successor, kWrittenBlock);
  world.run_for(20ms);
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  expect_value(read, 'a');
  config.set_min_witness_number(2);
  publish_config({0, 1});
  EXPECT_TRUE(write_value(successor, kOtherBlock, 'c'));
}

}  // namespace
}  // namespace bulkhead
