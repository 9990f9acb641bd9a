// Disks that have gone back in time, before the controller has said so or without its knowledge.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kRolledBackBlock{0, kBlockSize};

class OldDiskTest : public testing::Test, public ScriptedZone {
 protected:
  sim::Medium::Image take_image() {
    world.run_for(1s);
    return servers[0].medium->get_image();
  }
  void restart_with_image(const sim::Medium::Image& image) {
    kill_server(0);
    servers[0].medium->restore(image);
    start_server(0);
  }
  // Node 1 crashes before it learns that the write is committed, and the writer goes away.
  void write_and_crash_mirror(AttachedVolume& writer, int client_index, char value) {
    const PendingWrite write = start_write(writer, kRolledBackBlock, value);
    ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
    get_client_process(client_index).pause();
    kill_server(1);
  }
  void replace_mirror() {
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    commit_epoch(0, 2, {0, 2});
    world.run_for(1s);
  }
  // `second_` has a write acknowledged that only node 1 keeps, and `first_` opens node 0.
  void expect_mirror_to_outlast_rollback() {
    const sim::Medium::Image image = take_image();
    write_and_crash_mirror(second_, 1, 'b');
    restart_with_image(image);
    remove_peer(0);
    ASSERT_EQ(read_value(first_, {kBlockSize, kBlockSize}), 0);
    replace_mirror();
    start_server(1);
    world.run_for(20s);
    ASSERT_FALSE(is_released(1));
    EXPECT_EQ(find_replica(1)->decide_release(), Disposal::kKeepLaterWrites);
  }
  // Node 0 has stored two writer numbers that never reached its peer.
  sim::Medium::Image take_image_with_incomplete_claims() {
    world.get_fabric().block_link(get_host(0), get_host(1));
    for (int index = 2; index < 4; ++index) {
      start_write(open_client(), kRolledBackBlock, 'x');
      world.run_for(20ms);
      get_client_process(index).pause();
    }
    EXPECT_EQ(find_replica(0)->get_record().writer_number(), 2);
    kill_server(0);
    world.get_fabric().reset_connections(get_host(1));
    world.get_fabric().heal();
    return servers[0].medium->get_image();
  }

  AttachedVolume& first_ = open_client();
  AttachedVolume& second_ = open_client();
};

TEST_F(OldDiskTest, ReaderDoesNotVouchForIt) {
  ASSERT_TRUE(write_value(second_, kRolledBackBlock, 'a'));
  ASSERT_EQ(read_value(first_, kRolledBackBlock), 'a');
  expect_mirror_to_outlast_rollback();
}

TEST_F(OldDiskTest, WriterDoesNotVouchForTheWritesOfItsSuccessor) {
  ASSERT_TRUE(write_value(first_, kRolledBackBlock, 'a'));
  expect_mirror_to_outlast_rollback();
}

TEST_F(OldDiskTest, ReaderDoesNotLetAReplicaWithADamagedBatchServe) {
  ASSERT_TRUE(write_value(first_, kRolledBackBlock, 'a'));
  ASSERT_EQ(read_value(second_, kRolledBackBlock), 'a');
  const sim::Medium::Image image = take_image();
  commit_epoch(0, 1, {0});
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->get_epoch() == config.epoch(); }));
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_epoch_durable(); }));
  kill_server(0);
  kill_server(1);
  sim::Medium::Image damaged_image = servers[0].medium->get_image();
  for (auto& [offset, block] : damaged_image) {
    if (image.contains(offset) && image.at(offset) == block) continue;
    auto damaged_block = std::make_shared<sim::Medium::Block>(*block);
    damaged_block->at(100) ^= 0x11;  // One bit would leave the records identifiable.
    block = damaged_block;
  }
  servers[0].medium->restore(damaged_image);
  start_server(0);
  world.run_for(2s);
  ASSERT_EQ(find_replica(0)->get_integrity(), Integrity::kUnverified);
  EXPECT_EQ(read_value(second_, kRolledBackBlock), std::nullopt);
  start_server(1);
  EXPECT_EQ(read_value(second_, kRolledBackBlock), 'a');
}

TEST_F(OldDiskTest, DisputeWaitsForTheControllersCheck) {
  ASSERT_TRUE(write_value(first_, {kBlockSize, kBlockSize}, 'a'));
  const sim::Medium::Image common_image = take_image();
  strand_write(first_, kRolledBackBlock, 'b');
  world.run_for(20ms);
  get_client_process(0).pause();
  kill_server(0);
  const sim::Medium::Image later_image = servers[0].medium->get_image();
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  servers[0].medium->restore(common_image);
  start_server(0);
  write_and_crash_mirror(second_, 1, 'c');

  for (const std::size_t index : {0, 1})
    world.get_fabric().block_link("controller", get_host(index));
  restart_with_image(later_image);
  start_server(1);
  world.run_for(20s);
  for (const std::size_t index : {0, 1}) {
    EXPECT_FALSE(find_replica(index)->is_paired());
    EXPECT_EQ(find_replica(index)->get_integrity(), Integrity::kPresumed);
  }
  servers[0].is_rolled_back = true;
  kill_server(0);
  world.get_fabric().heal();
  start_server(0);
  world.run_for(20s);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  get_client_process(1).resume();
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(second_, kRolledBackBlock), 'c');
}

TEST_F(OldDiskTest, IncompleteClaimOnAStaleDiskDoesNotEndTheWriter) {
  const sim::Medium::Image earlier_image = take_image();
  const sim::Medium::Image later_image = take_image_with_incomplete_claims();
  servers[0].medium->restore(earlier_image);
  start_server(0);
  commit_epoch(1, 0, {1});
  ASSERT_TRUE(write_value(first_, kRolledBackBlock, 'a'));
  world.run_for(1s);

  restart_with_image(later_image);
  const PendingWrite write = start_write(first_, kRolledBackBlock, 'b');
  world.run_for(10s);
  ASSERT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  EXPECT_EQ(find_replica(1)->get_record().writer_number(), 1);
  EXPECT_FALSE(write->has_value());
}

TEST_F(OldDiskTest, WriterKeepsANumberThatOnlyThePrimaryHasLost) {
  const sim::Medium::Image image = take_image();
  const PendingWrite write = start_write(first_, kRolledBackBlock, 'a');
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->get_stored().last_sequence > 0; }));
  kill_server(1);
  restart_with_image(image);
  world.get_fabric().block_link(get_host(0), get_host(1));
  world.get_fabric().block_link(get_host(1), get_host(0));
  start_server(1);
  // The client states writer number 1 in a session on node 0, and in a watch on node 1.
  world.run_for(10s);
  ASSERT_EQ(find_replica(0)->get_record().writer_number(), 0);
  ASSERT_EQ(find_replica(1)->get_record().writer_number(), 1);
  ASSERT_FALSE(write->has_value());

  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  EXPECT_TRUE((*write)->ok()) << **write;
  EXPECT_EQ(find_replica(1)->get_record().writer_number(), 1);
}

TEST_F(OldDiskTest, RejoinDropsAClaimThatWasNeverOffered) {
  servers[0].medium->restore(take_image_with_incomplete_claims());
  start_server(0);
  ASSERT_TRUE(
      world.run_until([&] { return find_replica(0) && find_replica(0)->is_paired(); }, 10s));
  EXPECT_EQ(find_replica(0)->get_record().writer_number(), 0);
  EXPECT_EQ(find_replica(1)->get_record().writer_number(), 0);
}

// After a loss of etcd, the controller answers without saying whether the config is the latest.
TEST_F(OldDiskTest, DoesNotRejoinItsFormerPeerWhileTheVolumeIsUnconfirmed) {
  ASSERT_TRUE(write_value(first_, kRolledBackBlock, 'a'));
  const sim::Medium::Image image = take_image();
  kill_server(1);
  replace_mirror();
  for (Server& server : servers) server.is_volume_unconfirmed = true;
  servers[0].is_rolled_back = true;
  restart_with_image(image);
  start_server(1);
  EXPECT_FALSE(write_value(first_, kRolledBackBlock, 'b'));
  EXPECT_FALSE(find_replica(0)->has_paired_since_start());
}

TEST_F(OldDiskTest, RestartedPairRejoinsOnceTheVolumeIsConfirmed) {
  servers[0].is_volume_unconfirmed = true;
  restart_with_image(take_image());
  world.run_for(20s);
  EXPECT_FALSE(find_replica(0)->is_paired());
  servers[0].is_volume_unconfirmed = false;
  world.get_fabric().reset_connections("controller");
  EXPECT_TRUE(write_value(first_, kRolledBackBlock, 'a'));
}

}  // namespace
}  // namespace bulkhead
