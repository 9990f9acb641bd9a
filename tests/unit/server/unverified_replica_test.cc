#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kDamagedBlock{0, kBlockSize};

class UnverifiedReplicaTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'a'));
    world.run_for(1s);
  }

  void crash_members(std::initializer_list<std::size_t> damaged_indexes) {
    kill_server(0);
    kill_server(1);
    for (const std::size_t index : damaged_indexes) corrupt_blocks(index, 'b');
  }
  // The last batch of node `index` holds a write that its peer never got.
  void damage_unacknowledged_write(std::size_t index) {
    strand_write(volume_, kDamagedBlock, 'b');
    world.run_for(20ms);
    crash_members({index});
    world.get_fabric().reset_connections(get_host(1));
    world.get_fabric().heal();
  }
  void damage_changed_blocks(std::size_t index, const sim::Medium::Image& earlier_image) {
    sim::Medium::Image damaged_image = servers[index].medium->get_image();
    for (auto& [offset, block] : damaged_image) {
      if (earlier_image.contains(offset) && earlier_image.at(offset) == block) continue;
      auto damaged_block = std::make_shared<sim::Medium::Block>(*block);
      damaged_block->at(100) ^= 0x11;  // One bit would leave the records identifiable.
      damaged_block->back() ^= 0x11;   // So would the batch's trailer.
      block = damaged_block;
    }
    servers[index].medium->restore(damaged_image);
  }
  // The last batch of node `index` follows an acknowledged write, and holds no write itself.
  void damage_batch_without_write(std::size_t index) {
    ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'c'));
    const auto earlier_image = servers[index].medium->get_image();
    ASSERT_TRUE(
        world.run_until([&] { return servers[index].medium->get_image() != earlier_image; }));
    world.run_for(5ms);
    crash_members({});
    damage_changed_blocks(index, earlier_image);
  }
  Integrity start_alone(std::size_t index) {
    start_server(index);
    world.run_for(2s);
    return find_replica(index)->get_integrity();
  }

  AttachedVolume& volume_ = open_client();
};

TEST_F(UnverifiedReplicaTest, NeitherServesNorIsCopiedUntilItsPeerReturns) {
  ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'b'));
  crash_members({0});
  force_new_attachment({});
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
  kill_server(0);
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  AttachedVolume& successor = open_client();
  EXPECT_EQ(read_value(successor, kDamagedBlock), std::nullopt);
  EXPECT_EQ(find_replica(2), nullptr);
  start_server(1);
  EXPECT_EQ(read_value(successor, kDamagedBlock), 'b');
}

TEST_F(UnverifiedReplicaTest, TwoOfThemPair) {
  const PendingWrite write = strand_write(volume_, kDamagedBlock, 'b');
  world.get_fabric().unblock_link(get_host(0), get_host(1));
  world.run_for(10ms);
  ASSERT_FALSE(write->has_value());
  crash_members({0, 1});
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  force_new_attachment({});
  EXPECT_EQ(start_alone(1), Integrity::kUnverified);
  kill_server(1);
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
  start_server(1);
  EXPECT_TRUE(write_value(open_client(), kDamagedBlock, 'c'));
}

TEST_F(UnverifiedReplicaTest, TwoOfThemDoNotPairWithoutAWriteThatTheClientKnows) {
  ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'b'));
  crash_members({0, 1});
  start_server(0);
  EXPECT_EQ(read_value(volume_, kDamagedBlock), std::nullopt);
  force_new_attachment({0});
  EXPECT_EQ(start_alone(1), Integrity::kSuspect);
  EXPECT_EQ(read_value(open_client(), kDamagedBlock), std::nullopt);
}

// The pair may have committed that write, and returned it to another reader.
TEST_F(UnverifiedReplicaTest, ClientWithAnUnansweredWriteIsNoWitness) {
  damage_unacknowledged_write(0);
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
  start_server(1);
  world.run_for(5s);
  EXPECT_EQ(read_value(volume_, kDamagedBlock), 'b');
}

// The damaged batch may have held another client's writer number.
TEST_F(UnverifiedReplicaTest, ClientWithoutAnUnansweredWriteIsNoWitness) {
  damage_batch_without_write(0);
  start_read(volume_, kDamagedBlock);
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
  EXPECT_EQ(read_value(volume_, kDamagedBlock), std::nullopt);
  start_server(1);
  EXPECT_EQ(read_value(volume_, kDamagedBlock), 'c');
}

TEST_F(UnverifiedReplicaTest, ClientDoesNotVerifyAMirrorAfterTheFailoverEither) {
  damage_batch_without_write(1);
  start_read(volume_, kDamagedBlock);
  EXPECT_EQ(start_alone(1), Integrity::kUnverified);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(volume_, kDamagedBlock), std::nullopt);
  EXPECT_EQ(find_replica(1)->get_integrity(), Integrity::kUnverified);
  start_server(0);
  EXPECT_EQ(read_value(volume_, kDamagedBlock), 'c');
}

TEST_F(UnverifiedReplicaTest, ClientThatHasOnlyReadIsAWitness) {
  const auto old_disk = servers[0].medium->get_image();
  ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'b'));
  AttachedVolume& reader = open_client();
  ASSERT_EQ(read_value(reader, kDamagedBlock), 'b');
  crash_members({});
  servers[0].medium->restore(old_disk);
  start_server(0);
  EXPECT_EQ(read_value(reader, kDamagedBlock), std::nullopt);
}

// The damaged batch may have held a seal.
TEST_F(UnverifiedReplicaTest, DoesNotRejoinWithoutTheController) {
  damage_unacknowledged_write(0);
  for (const std::size_t index : {0, 1}) {
    world.get_fabric().block_link("controller", get_host(index));
    start_server(index);
  }
  world.run_for(60s);
  EXPECT_FALSE(find_replica(0)->is_paired());
  world.get_fabric().heal();
  EXPECT_TRUE(write_value(volume_, {kBlockSize, kBlockSize}, 'c'));
}

TEST_F(UnverifiedReplicaTest, ImageWithALostWriteDoesNotPairAtItsReusedSequence) {
  const auto earlier_image = servers[0].medium->get_image();
  strand_write(volume_, kDamagedBlock, 'b');
  world.run_for(20ms);
  kill_server(0);
  const auto later_image = servers[0].medium->get_image();
  force_new_attachment({1});
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  servers[0].medium->restore(earlier_image);
  start_server(0);
  AttachedVolume& successor = open_client();
  ASSERT_TRUE(write_value(successor, kDamagedBlock, 'c'));

  kill_server(0);
  servers[0].medium->restore(later_image);
  world.get_fabric().block_link("controller", get_host(0));
  start_server(0);
  world.run_for(20s);
  ASSERT_EQ(find_replica(0)->get_stored().last_sequence,
            find_replica(1)->get_stored().last_sequence);
  EXPECT_EQ(read_value(successor, kDamagedBlock), std::nullopt);
  // The controller does not notice the old disk.
  world.get_fabric().heal();
  EXPECT_EQ(read_value(successor, kDamagedBlock), std::nullopt);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  EXPECT_EQ(find_replica(1)->get_integrity(), Integrity::kProven);
}

TEST_F(UnverifiedReplicaTest, SuspectImageWithALostWriteDoesNotMakeItsRestartedPeerStale) {
  const auto earlier_image = servers[0].medium->get_image();
  strand_write(volume_, kDamagedBlock, 'b');
  world.run_for(20ms);
  kill_server(0);
  const auto later_image = servers[0].medium->get_image();
  force_new_attachment({1});
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  servers[0].medium->restore(earlier_image);
  start_server(0);
  AttachedVolume& successor = open_client();
  const PendingWrite write = start_write(successor, kDamagedBlock, 'c');
  for (int count = 0; count < 100'000 && !write->has_value(); ++count) world.run_for(100us);
  ASSERT_TRUE(write->has_value());

  // The mirror restarts before it learns that the write is committed.
  get_client_process(1).pause();
  kill_server(0);
  kill_server(1);
  servers[0].medium->restore(later_image);
  servers[0].is_rolled_back = true;
  start_server(0);
  world.run_for(1s);
  start_server(1);
  world.run_for(20s);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  ASSERT_NE(find_replica(1)->get_integrity(), Integrity::kStale);
  get_client_process(1).resume();
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(successor, kDamagedBlock), 'c');
}

TEST_F(UnverifiedReplicaTest, AssumesThatTheDamagedBatchNamedAWriter) {
  AttachedVolume& writer = open_client();
  ASSERT_EQ(read_value(writer, kDamagedBlock), 'a');
  world.run_for(1s);
  ASSERT_EQ(find_replica(1)->get_record().writer_id(), 0);
  start_write(writer, kDamagedBlock, 'b');
  ASSERT_TRUE(world.run_until([&] { return find_replica(1)->get_record().writer_id() != 0; }));
  world.get_fabric().block_link(get_host(0), get_host(1));
  const auto earlier_image = servers[1].medium->get_image();
  world.run_for(20ms);

  ASSERT_FALSE(find_replica(0)->get_stored().uncommitted_writes.empty());
  crash_members({});
  // The mirror's last batch has only the record of the writer.
  damage_changed_blocks(1, earlier_image);
  ASSERT_EQ(start_alone(1), Integrity::kUnverified);

  EXPECT_TRUE(find_replica(1)->may_lack_writes_of_others(/*writer_id=*/1));
}

// Its sequence number would claim that every later write is its own.
TEST_F(UnverifiedReplicaTest, ReaderIsNoWitnessWhileAnEarlierWritersWriteIsUncommitted) {
  ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'c'));
  strand_write(volume_, kDamagedBlock, 'b');
  world.run_for(10ms);
  force_new_attachment({0, 1});
  world.run_for(10ms);
  AttachedVolume& reader = open_client();
  ASSERT_EQ(read_value(reader, {kBlockSize, kBlockSize}), 0);
  ASSERT_TRUE(find_replica(0)->is_paired());
  crash_members({});
  commit_epoch(1, 0, {});
  start_read(reader, kDamagedBlock);
  EXPECT_EQ(start_alone(1), Integrity::kPresumed);
}

TEST_F(UnverifiedReplicaTest, RestartedClientDoesNotVerifyIt) {
  damage_unacknowledged_write(0);
  force_new_attachment({});
  start_read(open_client(), kDamagedBlock);
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
}

TEST_F(UnverifiedReplicaTest, StalePeerVerifiesIt) {
  const auto old_disk = servers[1].medium->get_image();
  ASSERT_TRUE(write_value(volume_, kDamagedBlock, 'c'));
  world.run_for(1s);
  damage_unacknowledged_write(0);
  servers[1].medium->restore(old_disk);
  force_new_attachment({});
  EXPECT_EQ(start_alone(0), Integrity::kUnverified);
  EXPECT_EQ(start_alone(1), Integrity::kStale);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kProven);
}

TEST_F(UnverifiedReplicaTest, StoredDetachProvesARestartedReplicaUntilTheNextAttach) {
  config.set_attachment_number(config.attachment_number() + 1);
  config.clear_attachment_secret();
  commit_epoch(0, 1, {0, 1});
  world.run_for(1s);
  crash_members({});
  EXPECT_EQ(start_alone(0), Integrity::kProven);
  kill_server(0);
  force_new_attachment({});
  EXPECT_EQ(start_alone(0), Integrity::kPresumed);
  kill_server(0);
  EXPECT_EQ(start_alone(0), Integrity::kPresumed);
}

}  // namespace
}  // namespace bulkhead
