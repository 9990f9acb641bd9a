// What a lone member may answer after a writer has gone ("Writers" in
// docs/internals/replication.md).

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kBlock{0, kBlockSize};

class DepartedWriterTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    open_writer();
    ASSERT_TRUE(write_value(*writer_, kBlock, 'a'));
    world.run_for(100ms);
  }

  void open_writer() { writer_ = client_.open_volume({.zone = "a", .config = config}); }

  // Afterwards `writer_` waits for a write that only node 0 holds, and node 1 is a lone primary.
  void strand_write_on_primary() {
    strand_write(*writer_, kBlock, 'b');
    world.get_fabric().set_isolated(get_host(1), true);
    world.run_for(20ms);
    kill_server(0);
    kill_server(1);
    world.get_fabric().heal();
    start_server(1);
    world.run_for(1s);
    commit_epoch(1, 0, {1});
    world.run_for(1s);
  }

  void fail_over() {
    kill_server(0);
    commit_epoch(1, 0, {1});
    world.run_for(2s);
  }

  void expect_read_after_rejoin(std::size_t absent_index, char value) {
    const PendingRead read = start_read(open_client(), kBlock);
    world.run_for(5s);
    ASSERT_FALSE(read->has_value());
    start_server(absent_index);
    ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 10s));
    EXPECT_EQ((**read)->as_string_view(), std::string(kBlockSize, value));
  }

  sim::Process host_{world, {Role::kAgent, "", "host"}};
  BlockClient client_{host_, host_};
  std::unique_ptr<AttachedVolume> writer_;
};

TEST_F(DepartedWriterTest, RestartedClientWaitsForItsPredecessorsWrite) {
  strand_write_on_primary();
  EXPECT_EQ(read_value(*writer_, kBlock), 'a') << "this client still waits for the write";
  writer_.reset();
  expect_read_after_rejoin(0, 'b');
}

TEST_F(DepartedWriterTest, NextAttachmentWaitsAfterADetachThatWasNotForced) {
  strand_write_on_primary();
  writer_.reset();
  config.set_attachment_number(config.attachment_number() + 2);
  commit_epoch(1, 0, {1});
  world.run_for(100ms);
  expect_read_after_rejoin(0, 'b');
}

TEST_F(DepartedWriterTest, RestartedPrimaryWaitsForAWriteThatOnlyTheMirrorHolds) {
  servers[0].medium->get_options().is_hung = true;
  // These occupy the log, so that no part of the last write reaches the disk.
  for (std::uint64_t index = 1; index < 16; ++index) {
    start_write(*writer_, {index * kBlockSize, kBlockSize}, 'c');
    world.run_for(1ms);
  }
  start_write(*writer_, kBlock, 'b');
  world.run_for(20ms);
  kill_server(0);
  kill_server(1);
  writer_.reset();
  servers[0].medium->get_options().is_hung = false;
  start_server(0);
  world.run_for(2s);
  ASSERT_EQ(find_replica(0)->find_uncommitted_write(kBlock), 0);
  expect_read_after_rejoin(1, 'b');
}

TEST_F(DepartedWriterTest, ReaderDoesNotVouchForItsPredecessorsUncommittedWrite) {
  strand_write(*writer_, kBlock, 'b');
  world.get_fabric().unblock_link(get_host(0), get_host(1));
  world.run_for(20ms);
  world.get_fabric().block_link(get_host(0), get_host(1));
  open_writer();
  ASSERT_EQ(read_value(*writer_, {kBlockSize, kBlockSize}), 0);
  ASSERT_TRUE(find_replica(0)->is_paired());
  kill_server(0);
  kill_server(1);
  corrupt_blocks(1, 'b');
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  start_server(1);
  world.run_for(1s);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(*writer_, kBlock), std::nullopt);
  start_server(0);
  EXPECT_EQ(read_value(*writer_, kBlock), 'b');
}

TEST_F(DepartedWriterTest, FirstWriteIsNotLoggedBeforeTheMirrorHasItsWriterOnDisk) {
  open_writer();
  world.run_for(100ms);
  const Sequence sequence = find_replica(0)->get_stored().last_sequence;
  servers[1].medium->get_options().is_hung = true;
  const PendingWrite write = start_write(*writer_, kBlock, 'b');
  world.run_for(100ms);
  EXPECT_EQ(find_replica(0)->get_stored().last_sequence, sequence);
  servers[1].medium->get_options().is_hung = false;
  EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
}

TEST_F(DepartedWriterTest, NobodyWaitsForAWriterThatLeftAHealthyPair) {
  servers[1].medium->get_options().is_hung = true;
  start_write(*writer_, kBlock, 'b');
  world.run_for(20ms);
  writer_.reset();
  servers[1].medium->get_options().is_hung = false;
  world.run_for(100ms);
  fail_over();
  EXPECT_EQ(read_value(open_client(), kBlock), 'b');
}

TEST_F(DepartedWriterTest, NobodyWaitsForAWriterThatSettledOnTheLoneMember) {
  fail_over();
  bool is_settled = false;
  writer_->settle_requests([&] { is_settled = true; });
  ASSERT_TRUE(world.run_until([&] { return is_settled; }, 5s));
  writer_.reset();
  EXPECT_EQ(read_value(open_client(), kBlock), 'a');
}

TEST_F(DepartedWriterTest, NobodyWaitsOnAPrimaryThatHasEveryWrite) {
  kill_server(1);
  world.run_for(2s);
  start_write(*writer_, kBlock, 'b');
  world.run_for(100ms);
  writer_.reset();
  world.run_for(100ms);
  kill_server(0);
  start_server(0);
  remove_peer(0);
  world.run_for(2s);
  EXPECT_EQ(read_value(open_client(), kBlock), 'a');
}

TEST_F(DepartedWriterTest, SessionDoesNotOutliveAnEpochOfAnotherPrimary) {
  kill_server(1);
  world.run_for(2s);
  const std::uint64_t generation = find_replica(0)->get_session_generation();
  commit_epoch(1, 0, {});
  commit_epoch(0, 1, {0});
  world.run_for(100ms);
  EXPECT_GT(find_replica(0)->get_session_generation(), generation);
}

}  // namespace
}  // namespace bulkhead
