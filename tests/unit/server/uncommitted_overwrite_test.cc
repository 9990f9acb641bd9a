// A re-mirror brings an uncommitted write to the last intact copy of a block.

#include <gtest/gtest.h>

#include "tests/unit/server/last_resort_target_fixture.h"

namespace bulkhead {
namespace {

// Node 1 is a former member with the only intact 'a'. Node 0 then stores a write or a trim of that
// block, which node 2 never receives, and is lost while it copies to node 1.
class UncommittedOverwriteTest : public LastResortTargetTest {
 protected:
  // Node 2 has an error marker for 'a'.
  void lose_block_before_cutover() {
    kill_server(1);
    corrupt_blocks(0, 'a');
    remirror(0, 2);
    write_other_chunks();
  }
  // Both members have the checksum of 'a', and a mark from their own pair.
  void lose_block_after_cutover() {
    kill_server(1);
    remirror(0, 2);
    write_other_chunks();
    world.run_for(10s);
    for (const std::size_t index : {0, 2}) corrupt_blocks(index, 'a');
    ASSERT_EQ(read_value(writer_, kFirstBlock), std::nullopt);
  }
  void write_other_chunks() {
    ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'c'));
    world.run_for(1s);
  }
  void strand_on_primary(absl::FunctionRef<void()> start, ByteRange range = kFirstBlock) {
    strand_write(start, 0, 2);
    world.run_for(100ms);
    ASSERT_NE(find_replica(0)->find_uncommitted_write(range), 0);
    kill_server(2);
    world.get_fabric().reset_connections(get_host(0));
    world.get_fabric().heal();
    start_server(1);
  }
  void strand_overwrite() {
    strand_on_primary([&] { start_write(writer_, kFirstBlock, 'd'); });
  }
  void strand_write_to_second_block() {
    strand_on_primary([&] { start_write(writer_, kSecondBlock, 'd'); }, kSecondBlock);
  }
  void begin_copy_of_uncommitted_write() {
    begin_slow_copy(0, 1);
    ASSERT_TRUE(world.run_until([&] { return has_received_write(); }, 60s));
    world.run_for(100ms);
  }
  void fail_over_to_survivor() {
    get_client_process(0).crash();
    kill_server(0);
    start_server(2);
    commit_epoch(2, 0, {});
    force_new_attachment({});
    world.run_for(1s);
    publish_config({1, 2});
    remove_peer(2);
    proposals.clear();
  }
  std::optional<char> read_after_loss_of_source() {
    fail_over_to_survivor();
    world.run_for(30s);
    proposals.clear();
    remirror(2, 3);
    return read_value(open_client(), kFirstBlock);
  }
  // Leaves space on node 1 for an image, and for `chunk_count` chunks that it pins.
  void fill_target(std::uint64_t chunk_count = 0) {
    world.run_for(1s);
    Store& store = *servers[1].shard->get_store();
    const std::uint64_t image_bytes =
        list_images(1).empty() ? get_provisioned_size(kVolumeSize, false) : 0;
    ASSERT_TRUE(store
                    .create_replica(kFillerId,
                                    store.get_free_bytes() - image_bytes - chunk_count * kChunkSize,
                                    "")
                    .ok());
  }
  // Only the source's peer has lost 'a', and it does not know.
  void overwrite_block_that_the_peer_has_lost() {
    kill_server(1);
    remirror(0, 2);
    write_other_chunks();
    world.run_for(10s);
    corrupt_blocks(2, 'a');
    strand_overwrite();
  }
  // Whether the stranded write has replaced the first block of node 1.
  bool has_received_write() {
    const Store& store = *servers[1].shard->get_store();
    return find_replica(1)->is_copy_target() &&
           (store.get_chunk_version(kVolumeId, 0) >
                find_replica(0)->get_stored().committed_sequence ||
            store.get_written_blocks(kVolumeId, 0) == 0);
  }
};

TEST_F(UncommittedOverwriteTest, KeptBlockOutlivesAWriteOfALostSource) {
  lose_block_before_cutover();
  strand_overwrite();
  begin_copy_of_uncommitted_write();
  kill_server(1);
  start_server(1);
  EXPECT_EQ(read_after_loss_of_source(), 'a');
  EXPECT_TRUE(wait_until_image_is_deleted(1));
}

TEST_F(UncommittedOverwriteTest, KeptBlockOutlivesATrimOfALostSource) {
  lose_block_before_cutover();
  strand_on_primary([&] { writer_.write_zeros({0, kChunkSize}, [](const Status&) {}); });
  begin_copy_of_uncommitted_write();
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, KeptBlockOutlivesTheRemirrorOfTheSurvivorOntoTheSameTarget) {
  lose_block_before_cutover();
  strand_on_primary([&] { writer_.write_zeros({0, kChunkSize}, [](const Status&) {}); });
  begin_copy_of_uncommitted_write();
  fail_over_to_survivor();
  remirror(2, 1);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
  EXPECT_TRUE(wait_until_image_is_deleted(1));
}

TEST_F(UncommittedOverwriteTest, UnidentifiedBlockStaysInTheImage) {
  kill_server(1);
  remirror(0, 2);
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'n'));
  write_other_chunks();
  servers[2].shard->get_store()->repair_blocks(kVolumeId, 0,
                                               {Buffer::allocate_zeroed(kBlockSize), {0}});
  world.run_for(10s);
  strand_on_primary([&] { writer_.write_zeros({0, kChunkSize}, [](const Status&) {}); });
  begin_copy_of_uncommitted_write();
  fail_over_to_survivor();
  remirror(2, 1);
  EXPECT_EQ(read_image_block(1), 'a');
}

TEST_F(UncommittedOverwriteTest, KeptBlockOutlivesACompleteCopyWhoseCutoverIsNotCommitted) {
  lose_block_before_cutover();
  strand_overwrite();
  world.run_for(2s);
  proposals.clear();
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, KeptBlockIsFoundByItsChecksum) {
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'b'));
  lose_block_after_cutover();
  strand_overwrite();
  begin_copy_of_uncommitted_write();
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, ImageIsDeletedAfterTheCutover) {
  lose_block_before_cutover();
  strand_overwrite();
  begin_copy_of_uncommitted_write();
  ASSERT_EQ(read_image_block(1), 'a');
  remirror(0, 1);
  EXPECT_TRUE(list_images(1).empty());
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'd');
}

TEST_F(UncommittedOverwriteTest, FullTargetKeepsTheBlockIfThePairIsKnownToHaveHadBadBlocks) {
  lose_block_before_cutover();
  strand_overwrite();
  fill_target();
  config.set_retained_node_id(servers[1].member.node_id());
  commit_epoch(0, 2, {0, 1});
  config.clear_retained_node_id();
  commit_epoch(0, 2, {0, 1});
  world.run_for(2s);
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  proposals.clear();
  world.run_for(5s);
  // The source reports each of its retries as a running copy.
  ASSERT_TRUE(world.run_until(
      [&] { return servers[0].report.copies(0).state() == pb::CopyReport::TARGET_FULL; }, 1s));
  ASSERT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_image_block(1), 'a');
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, FullTargetTakesTheCopyAfterThePeersRemoval) {
  lose_block_before_cutover();
  strand_overwrite();
  fill_target();
  config.set_retained_node_id(servers[1].member.node_id());
  commit_epoch(0, 2, {0, 1});
  config.clear_retained_node_id();
  commit_epoch(0, 2, {0, 1});
  remove_peer(0);
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'e'));
}

TEST_F(UncommittedOverwriteTest, FullTargetTakesTheCopyOfASourceWithABadBlockAndNoPeer) {
  lose_block_before_cutover();
  corrupt_blocks(1, 'a');
  strand_write_to_second_block();
  fill_target();
  ASSERT_TRUE(is_refused_for_space(1));
  remove_peer(0);
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'e'));
}

TEST_F(UncommittedOverwriteTest, FullTargetTakesTheCopyOfASourceWithoutUncommittedWrites) {
  kill_server(1);
  remirror(0, 2);
  write_other_chunks();
  kill_server(2);
  start_server(1);
  fill_target();
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'e'));
}

TEST_F(UncommittedOverwriteTest, TargetNeedsSpaceOnlyForTheChangedChunks) {
  ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'b'));
  overwrite_block_that_the_peer_has_lost();
  fill_target(3);
  world.run_for(2s);
  proposals.clear();
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, RetryAfterARefusalNeedsSpaceOnlyForTheChangedChunks) {
  ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'b'));
  overwrite_block_that_the_peer_has_lost();
  fill_target();
  ASSERT_TRUE(is_refused_for_space(1));
  servers[1].shard->get_store()->delete_replica(kFillerId);
  fill_target(3);
  proposals.clear();
  ASSERT_FALSE(is_refused_for_space(1));
  ASSERT_TRUE(has_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, RetryKeepsAnImageWithATrimmedBlock) {
  lose_block_before_cutover();
  strand_on_primary([&] { writer_.write_zeros({0, 2 * kChunkSize}, [](const Status&) {}); });
  begin_copy_of_uncommitted_write();
  kill_server(1);
  start_server(1);
  begin_slow_copy(0, 1);
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, CopyThatRunsOutOfSpaceResumesWithTheRestOfTheChangedChunks) {
  ASSERT_TRUE(write_value(writer_, {kChunkSize, 7 * kChunkSize}, 'b'));
  world.run_for(1s);
  kill_server(1);
  remirror(0, 2);
  ASSERT_TRUE(write_value(writer_, {4 * kChunkSize, 4 * kChunkSize}, 'c'));
  world.run_for(10s);
  corrupt_blocks(2, 'a');
  strand_on_primary([&] { start_write(writer_, {0, 2 * kChunkSize}, 'd'); });
  fill_target(1);
  ASSERT_TRUE(is_refused_for_space(1));
  servers[1].shard->get_store()->delete_replica(kFillerId);
  fill_target(2);
  ASSERT_TRUE(is_refused_for_space(1));
  servers[1].shard->get_store()->delete_replica(kFillerId);
  fill_target(3);
  EXPECT_FALSE(is_refused_for_space(1));
  EXPECT_EQ(list_images(1).size(), 1);
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, UncommittedTrimReachesTheTarget) {
  ASSERT_TRUE(write_value(writer_, {kChunkSize, 3 * kChunkSize}, 'b'));
  kill_server(1);
  remirror(0, 2);
  writer_.write_zeros({2 * kChunkSize, kChunkSize}, [](const Status&) {});
  world.run_for(1s);
  strand_on_primary([&] { writer_.write_zeros({0, kChunkSize}, [](const Status&) {}); });
  remirror(0, 1);
  commit_epoch(1, 0, {0, 1});
  for (const std::uint64_t index : {0, 1, 2, 3}) {
    EXPECT_EQ(read_value(writer_, {index * kChunkSize, kChunkSize}), index % 2 == 0 ? '\0' : 'b')
        << index;
  }
}

TEST_F(UncommittedOverwriteTest, InterruptedCopyStillSendsTheChunkOfItsUncommittedWrite) {
  kill_server(1);
  remirror(0, 2);
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'n'));
  write_other_chunks();
  strand_on_primary([&] { start_write(writer_, kFirstBlock, 'd'); });
  proposals.clear();
  begin_slow_copy(0, 1);
  world.run_for(3s);
  ASSERT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  world.get_fabric().reset_connections(get_host(1));
  remirror(0, 1);
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'd');
  EXPECT_EQ(read_value(writer_, kSecondBlock), 'n');
}

TEST_F(UncommittedOverwriteTest, FullTargetTakesTheCopyOnceTheSourceIsRepairedAndHasNoPeer) {
  lose_block_before_cutover();
  strand_write_to_second_block();
  ASSERT_EQ(read_value(writer_, kFirstBlock), 'a');
  fill_target();
  remove_peer(0);
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'e'));
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'a');
}

TEST_F(UncommittedOverwriteTest, FullTargetKeepsABlockWhoseMarkTheWriteHasRemoved) {
  lose_block_after_cutover();
  strand_overwrite();
  kill_server(0);
  start_server(0);
  fill_target();
  world.run_for(2s);
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(5s);
  ASSERT_EQ(servers[0].report.copies(0).state(), pb::CopyReport::TARGET_FULL);
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, FullTargetKeepsABlockThatNobodyIsKnownToLack) {
  overwrite_block_that_the_peer_has_lost();
  fill_target();
  EXPECT_TRUE(is_refused_for_space(1));
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

// The rest of node 1 is provisioned to a member that has written nothing.
class FullyProvisionedTargetTest : public UncommittedOverwriteTest {
 protected:
  void SetUp() override {
    if (get_tested_feature_level() < FeatureLevel::kLevel4) GTEST_SKIP() << "needs credits";
    UncommittedOverwriteTest::SetUp();
  }
  void provision_target(std::uint64_t unprovisioned_bytes) {
    world.run_for(1s);
    Store& store = *servers[1].shard->get_store();
    ASSERT_TRUE(store
                    .create_replica(kFillerId, store.get_free_bytes() - unprovisioned_bytes, "",
                                    /*head_limit=*/kMiB)
                    .ok());
  }
  bool copy_for_waiting_writer() {
    proposals.clear();
    grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
    servers[0].grants.mutable_copies(0)->set_may_overcommit(true);
    return wait_for_proposal(pb::Proposal::CUTOVER);
  }
};

TEST_F(FullyProvisionedTargetTest, OvercommitsForTheImageOnlyIfAWriterWaits) {
  overwrite_block_that_the_peer_has_lost();
  provision_target(/*unprovisioned_bytes=*/0);
  ASSERT_TRUE(is_refused_for_space(1));
  ASSERT_TRUE(copy_for_waiting_writer());
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(FullyProvisionedTargetTest, OvercommitsForTheChangedChunksOnlyIfAWriterWaits) {
  overwrite_block_that_the_peer_has_lost();
  provision_target(get_provisioned_size(kVolumeSize, /*is_reserved=*/false));
  ASSERT_TRUE(is_refused_for_space(1));
  ASSERT_TRUE(copy_for_waiting_writer());
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(FullyProvisionedTargetTest, KeepsItsImageIfItAlsoLacksPhysicalSpace) {
  overwrite_block_that_the_peer_has_lost();
  fill_target();
  Store& store = *servers[1].shard->get_store();
  ASSERT_TRUE(store.set_credit(kVolumeId, kVolumeSize, /*is_overcommitted=*/false).ok());
  ASSERT_TRUE(is_refused_for_space(1));
  EXPECT_FALSE(copy_for_waiting_writer());
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, FullTargetTakesTheCopyAfterItIsDiscarded) {
  overwrite_block_that_the_peer_has_lost();
  fill_target();
  ASSERT_TRUE(is_refused_for_space(1));
  discard_image(1);
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'e'));
}

TEST_F(UncommittedOverwriteTest, FullTargetThatHasRefusedTheSourceTakesTheCopyOfTheSurvivor) {
  overwrite_block_that_the_peer_has_lost();
  fill_target();
  ASSERT_TRUE(is_refused_for_space(1));
  fail_over_to_survivor();
  remirror(2, 1);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
}

TEST_F(UncommittedOverwriteTest, ImageOutlivesTheReleaseByASurvivorThatHasNotReadIt) {
  overwrite_block_that_the_peer_has_lost();
  begin_copy_of_uncommitted_write();
  scrub_options.interval = 24h;
  fail_over_to_survivor();
  world.run_for(30s);
  ASSERT_EQ(find_replica(2)->get_bad_block_count(), 0);
  proposals.clear();
  remirror(2, 1);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
}

TEST_F(UncommittedOverwriteTest, TargetWithoutASnapshotSlotKeepsTheBlock) {
  overwrite_block_that_the_peer_has_lost();
  world.run_for(1s);
  Store& store = *servers[1].shard->get_store();
  for (std::uint64_t id = 1; id <= kMaxSnapshotCount; ++id) {
    pb::HeldSnapshot held;
    held.set_snapshot_id(id);
    const StoredSnapshot snapshot{
        .id = SnapshotId(id), .size = kVolumeSize, .metadata = held.SerializeAsString()};
    ASSERT_TRUE(store.add_snapshot(kVolumeId, snapshot).ok());
  }
  begin_copy_of_uncommitted_write();
  EXPECT_EQ(read_after_loss_of_source(), 'a');
}

TEST_F(UncommittedOverwriteTest, TargetWithoutSpaceForAnImageStaysAFormerMember) {
  overwrite_block_that_the_peer_has_lost();
  world.run_for(1s);
  Store& store = *servers[1].shard->get_store();
  ASSERT_TRUE(store.create_replica(kFillerId, store.get_free_bytes(), "").ok());
  ASSERT_TRUE(is_refused_for_space(1));
  EXPECT_TRUE(find_replica(1)->is_former_member());
  remove_peer(0);
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'e'));
}

// The writer's next write would pin a chunk, so the image must not wait for the audit.
TEST_F(UncommittedOverwriteTest, FullTargetTakesWritesDuringTheAuditAfterItsCutover) {
  const ByteRange unchanged_block{5 * kChunkSize, kBlockSize};
  ASSERT_TRUE(write_value(writer_, unchanged_block, 'b'));
  world.run_for(1s);
  overwrite_block_that_the_peer_has_lost();
  fill_target(1);
  world.run_for(2s);
  proposals.clear();
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  start_write(writer_, unchanged_block, 'e');
  commit_epoch(0, 1, {0, 1});
  const auto is_image_deleted = [&] {
    for (const std::size_t index : {0, 1})
      get_table(index).set_audit(*find_replica(index), pb::AUDIT_READING);
    return list_images(1).empty();
  };
  ASSERT_TRUE(world.run_until(is_image_deleted, 1s));
  EXPECT_TRUE(write_value(writer_, unchanged_block, 'f'));
}

// The source's mark lies on a block that the target shares with its image, and that only a write of
// the pair can repair.
TEST_F(UncommittedOverwriteTest, RepairAfterTheCutoverNeedsNoSpaceOnAFullTarget) {
  kill_server(1);
  remirror(0, 2);
  kill_server(2);
  corrupt_blocks(0, 'a');
  world.run_for(10s);
  remirror(0, 3);
  ASSERT_EQ(find_replica(0)->get_bad_block_count(), 1);
  kill_server(3);
  start_server(1);
  world.run_for(2s);
  proposals.clear();
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  fill_target();
  commit_epoch(0, 1, {0, 1});
  ASSERT_TRUE(wait_until_image_is_deleted(1));
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'a');
}

// Only node 2 has the lost block, so the image on node 1 stays until node 2 returns.
TEST_F(UncommittedOverwriteTest, FullMirrorStaysPairedForTheRepairThatReleasesItsImage) {
  const ByteRange lost_block{kChunkSize, kBlockSize};
  kill_server(1);
  remirror(0, 2);
  ASSERT_TRUE(write_value(writer_, lost_block, 'n'));
  world.run_for(10s);
  kill_server(2);
  corrupt_blocks(0, 'n');
  remirror(0, 3);
  kill_server(3);
  start_server(1);
  remirror(0, 1);
  ASSERT_EQ(list_images(1).size(), 1);
  fill_target();
  const auto write = start_write(writer_, kFirstBlock, 'e');
  world.run_for(5s);
  ASSERT_FALSE(write->has_value());
  EXPECT_TRUE(find_replica(0)->is_paired());
  EXPECT_TRUE(servers[0].snapshot_usage.is_waiting_for_space());
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 60s));
  EXPECT_EQ(read_value(writer_, lost_block), 'n');
}

// The survivor has not read its block, so its release says nothing of what the first source has
// replaced.
TEST_F(UncommittedOverwriteTest, FullTargetKeepsTheImageOfAnotherSourcesCopy) {
  overwrite_block_that_the_peer_has_lost();
  begin_copy_of_uncommitted_write();
  scrub_options.interval = 24h;
  fail_over_to_survivor();
  world.run_for(30s);
  begin_slow_copy(2, 1);
  EXPECT_FALSE(get_table(1).release_image_for_space(
      kVolumeId, {.node_id = NodeId(servers[2].member.node_id()), .is_peer_lost = true}));
  EXPECT_EQ(read_image_block(1), 'a');
}

}  // namespace
}  // namespace bulkhead
