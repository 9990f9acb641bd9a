// Re-mirrors onto a kept copy or a stale member ("Retained images" in
// docs/operating/former-members.md).

#include <gtest/gtest.h>

#include "tests/unit/server/last_resort_target_fixture.h"

namespace bulkhead {
namespace {

TEST_F(LastResortTargetTest, FormerMemberThatHasSuppliedABlockTakesTheCopy) {
  leave_last_block_on_former_member();
  start_server(1);
  ASSERT_EQ(read_value(writer_, kFirstBlock), 'a');
  remirror(0, 1);
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'd'));
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'a');
}

TEST_F(LastResortTargetTest, NodeThatReachesNoControllerLetsPlacementChooseAnotherTarget) {
  kill_server(1);
  kill_server(2);
  world.get_fabric().block_link("controller", get_host(2));
  start_server(2);
  world.run_for(1s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  const auto is_refused = [&] {
    const auto& copies = servers[0].report.copies();
    return !copies.empty() && copies[0].state() == pb::CopyReport::TARGET_REFUSED;
  };
  EXPECT_FALSE(world.run_until(is_refused, 2s));
  EXPECT_TRUE(world.run_until(is_refused, 5s));
}

TEST_F(LastResortTargetTest, FormerMemberTakesTheCopyDuringTheAudit) {
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  commit_epoch(0, 2, {0, 1, 2});
  kill_server(2);
  world.run_for(2s);
  const auto continue_audit = [&] {
    get_table(0).set_audit(*find_replica(0), pb::AUDIT_READING);
    return !list_images(1).empty();
  };
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, 0);
  ASSERT_FALSE(world.run_until(continue_audit, 15s));
  ASSERT_EQ(find_replica(1)->decide_release(), Disposal::kKeepMissingBlocks);
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(world.run_until(continue_audit, 5s));
  remirror(0, 1);
  EXPECT_TRUE(write_value(writer_, kSecondBlock, 'b'));
}

// Only a pair can take a block that may differ by an unacknowledged write.
TEST_F(LastResortTargetTest, ErrorMarkerDoesNotReplaceAnUndecidedBlock) {
  strand_write(writer_, kFirstBlock, 'b');
  world.run_for(1s);
  kill_server(0);
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  commit_epoch(1, 0, {1});
  force_new_attachment({1});
  world.run_for(10s);
  corrupt_blocks(1, 'a');
  remirror(1, 2);
  kill_server(2);
  start_server(0);
  world.run_for(5s);
  ASSERT_EQ(find_replica(0)->decide_release(), Disposal::kKeepMissingBlocks);
  remirror(1, 0);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'b');
}

TEST_F(LastResortTargetTest, InterruptedCopySuppliesItsBlockToTheOtherMember) {
  leave_last_block_on_former_member();
  start_server(1);
  begin_slow_copy(0, 1);
  kill_server(0);
  kill_server(1);
  start_server(1);
  start_server(2);
  commit_epoch(2, 0, {});
  world.run_for(1s);
  publish_config({1, 2});
  remove_peer(2);
  world.run_for(30s);
  ASSERT_EQ(list_images(1).size(), 1);
  remirror(2, 3);
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'a');
  EXPECT_EQ(read_value(writer_, kSecondBlock), 'b');
  EXPECT_TRUE(wait_until_image_is_deleted(1));
}

// Node 2 is a cached copy with 'a'. The source has lost that block, written its neighbor and
// restarted, so no version shows that the copy's block is current.
class UnidentifiedBlockTest : public LastResortTargetTest {
 protected:
  using LastResortTargetTest::LastResortTargetTest;

  void SetUp() override {
    LastResortTargetTest::SetUp();
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(5s);
    servers[0].grants.clear_copies();
    world.run_for(2s);
  }
  void restart_source_after_write(ByteRange range) {
    ASSERT_TRUE(write_value(writer_, range, 'n'));
    world.run_for(10s);
    kill_server(0);
    start_server(0);
    world.run_for(2s);
    kill_server(1);
  }
  // An error marker stands for a block whose checksum identifies nothing.
  void lose_block_and_checksum() {
    restart_source_after_write(kSecondBlock);
    servers[0].shard->get_store()->repair_blocks(kVolumeId, 0,
                                                 {Buffer::allocate_zeroed(kBlockSize), {0}});
  }
  void lose_block_and_checksum_on_both_members() {
    lose_block_and_checksum();
    start_server(1);
    ASSERT_TRUE(world.run_until([&] { return find_replica(1) != nullptr; }, 30s));
    servers[1].shard->get_store()->repair_blocks(kVolumeId, 0,
                                                 {Buffer::allocate_zeroed(kBlockSize), {0}});
    ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_paired(); }, 30s));
  }
};

TEST_F(UnidentifiedBlockTest, IsRetainedBeforeAnErrorMarkerReplacesIt) {
  lose_block_and_checksum();
  remirror(0, 2);
  EXPECT_EQ(read_value(writer_, kSecondBlock), 'n');
  world.run_for(60s);
  EXPECT_EQ(read_image_block(2), 'a');
  ASSERT_TRUE(write_value(writer_, kFirstBlock, 'r'));
  world.run_for(10s);
  EXPECT_EQ(read_image_block(2), std::nullopt);
}

TEST_F(UnidentifiedBlockTest, WriteThatWaitsForTheSpaceOfAnImageIsReported) {
  const ByteRange shared_block{3 * kChunkSize, kBlockSize};
  ASSERT_TRUE(write_value(writer_, shared_block, 's'));
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(5s);
  servers[0].grants.clear_copies();
  world.run_for(2s);
  lose_block_and_checksum();
  remirror(0, 2);
  commit_epoch(2, 0, {0, 2});
  world.run_for(1s);
  Store& store = *servers[2].shard->get_store();
  ASSERT_TRUE(store.create_replica(kFillerId, store.get_free_bytes(), "").ok());
  const auto write = start_write(writer_, shared_block, 't');
  world.run_for(3s);
  ASSERT_FALSE(write->has_value());
  EXPECT_TRUE(servers[2].snapshot_usage.is_waiting_for_space());
  discard_image(2);
  EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 5s));
  world.run_for(1s);
  EXPECT_FALSE(servers[2].snapshot_usage.is_waiting_for_space());
}

TEST_F(UnidentifiedBlockTest, StaysRetainedIfThePairRejoinsWithTheBadBlock) {
  lose_block_and_checksum();
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, 64 * kKiB);
  ASSERT_TRUE(world.run_until([&] { return !list_images(2).empty(); }, 30s));
  servers[0].grants.clear_copies();
  start_server(1);
  ASSERT_TRUE(world.run_until([&] { return find_replica(1) != nullptr; }, 30s));
  servers[1].shard->get_store()->repair_blocks(kVolumeId, 0,
                                               {Buffer::allocate_zeroed(kBlockSize), {0}});
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_paired(); }, 30s));
  world.run_for(60s);
  ASSERT_EQ(find_replica(0)->get_bad_block_count(), 1);
  EXPECT_EQ(read_image_block(2), 'a');
  // As from a mirror that has not read its own block yet.
  get_table(2).record_member_report(*list_images(2).at(0), NodeId(servers[1].member.node_id()),
                                    {.is_usable = true, .is_whole = true});
  EXPECT_EQ(read_image_block(2), 'a');
  ASSERT_TRUE(write_value(writer_, kFirstBlock, 'r'));
  world.run_for(60s);
  EXPECT_EQ(read_image_block(2), std::nullopt);
}

TEST_F(UnidentifiedBlockTest, IsNotRetainedIfTheChecksumShowsThatItIsOutdated) {
  restart_source_after_write(kFirstBlock);
  corrupt_blocks(0, 'n');
  remirror(0, 2);
  ASSERT_EQ(find_replica(2)->get_bad_block_count(), 1);
  EXPECT_EQ(read_image_block(2), std::nullopt);
}

TEST_F(UnidentifiedBlockTest, CopyWaitsForTheSpaceForAnImage) {
  lose_block_and_checksum();
  Store& store = *servers[2].shard->get_store();
  ASSERT_TRUE(store.create_replica(kFillerId, store.get_free_bytes() - kVolumeSize, "").ok());
  EXPECT_TRUE(is_refused_for_space(2, /*peer=*/1));
  EXPECT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  store.delete_replica(kFillerId);
  remirror(0, 2);
  EXPECT_EQ(read_image_block(2), 'a');
}

TEST_F(UnidentifiedBlockTest, ExistingImageNeedsNoMoreSpace) {
  lose_block_and_checksum();
  begin_slow_copy(0, 2);
  ASSERT_EQ(read_image_block(2), 'a');
  Store& store = *servers[2].shard->get_store();
  ASSERT_TRUE(store.create_replica(kFillerId, store.get_free_bytes() - kChunkSize, "").ok());
  world.get_fabric().reset_connections(get_host(2));
  remirror(0, 2);
  EXPECT_EQ(read_image_block(2), 'a');
}

TEST_F(UnidentifiedBlockTest, StandbyIsRetainedUntilBothMembersHaveNoBadBlock) {
  lose_block_and_checksum_on_both_members();
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(60s);
  ASSERT_TRUE(find_replica(2)->get_record().is_standby());
  EXPECT_EQ(read_image_block(2), 'a');
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'r'));
  kill_server(2);
  start_server(2);
  world.run_for(60s);
  EXPECT_EQ(read_image_block(2), 'a');
  EXPECT_EQ(list_images(2).size(), 1);
  ASSERT_TRUE(write_value(writer_, kFirstBlock, 'r'));
  world.run_for(60s);
  ASSERT_TRUE(find_replica(2)->get_record().is_standby());
  EXPECT_EQ(read_image_block(2), std::nullopt);
}

TEST_F(UnidentifiedBlockTest, ImageOutlivesTheEvictionOfItsStandby) {
  lose_block_and_checksum_on_both_members();
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(60s);
  servers[0].grants.clear_copies();
  world.run_for(1s);
  get_table(2).evict_candidate(kVolumeId);
  ASSERT_EQ(find_replica(2), nullptr);
  EXPECT_EQ(read_image_block(2), 'a');
  ASSERT_TRUE(write_value(writer_, kFirstBlock, 'r'));
  world.run_for(60s);
  EXPECT_EQ(get_table(2).get_space().compute_reserved_bytes(), 0);
}

TEST_F(UnidentifiedBlockTest, DiscardedCopyOfAStandbyIsNotRetainedAgain) {
  lose_block_and_checksum_on_both_members();
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(60s);
  ASSERT_EQ(read_image_block(2), 'a');
  discard_image(2);
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'r'));
  kill_server(0);
  start_server(0);
  world.run_for(60s);
  EXPECT_EQ(read_image_block(2), std::nullopt);
}

TEST_F(UnidentifiedBlockTest, StandbyWithoutTheSpaceForAnImageRefusesTheMarker) {
  lose_block_and_checksum_on_both_members();
  Store& store = *servers[2].shard->get_store();
  ASSERT_TRUE(store.create_replica(kFillerId, store.get_free_bytes() - kMiB / 2, "").ok());
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  const auto is_full = [&] {
    const auto& copies = servers[0].report.copies();
    return !copies.empty() && copies[0].state() == pb::CopyReport::TARGET_FULL;
  };
  ASSERT_TRUE(world.run_until(is_full, 30s));
  servers[0].grants.clear_copies();
  world.run_for(1s);
  store.delete_replica(kFillerId);
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(30s);
  EXPECT_EQ(read_image_block(2), 'a');
}

// Node 1 keeps an outdated block. Its last copy is on node 2, which does not return.
class LostForGoodTest : public LastResortTargetTest {
 protected:
  LostForGoodTest() : LastResortTargetTest(FeatureLevel::kLevel4) {}

  void SetUp() override {
    LastResortTargetTest::SetUp();
    kill_server(1);
    remirror(0, 2);
    ASSERT_TRUE(write_value(writer_, kFirstBlock, 'b'));
    world.run_for(10s);
    kill_server(2);
    corrupt_blocks(0, 'b');
    start_read(writer_, kFirstBlock);
    start_server(1);
    world.run_for(2s);
    config.set_retained_node_id(servers[1].member.node_id());
    commit_epoch(0, 2, {0, 1});
    config.clear_retained_node_id();
    commit_epoch(0, 2, {0, 1});
    absent_former_indexes = {2};
    remirror(0, 1);
    ASSERT_EQ(list_images(1).size(), 1);
  }
};

TEST_F(LostForGoodTest, ImageIsReleasedOnceTheServerWithTheBlockIsRemoved) {
  world.run_for(15min);
  ASSERT_EQ(list_images(1).size(), 1);
  absent_former_indexes.clear();
  world.run_for(2min);
  EXPECT_TRUE(list_images(1).empty());
  EXPECT_EQ(find_replica(0)->get_bad_block_count(), 1);
}

// The restart of the source makes it send the whole chunk, in pieces.
TEST_F(LastResortTargetTest, CopyThatStopsInsideAChunkLeavesItsLastBlock) {
  constexpr ByteRange kLastBlock{kChunkSize - kBlockSize, kBlockSize};
  ASSERT_TRUE(write_value(writer_, kLastBlock, 'z'));
  world.run_for(10s);
  kill_server(1);
  corrupt_blocks(0, 'z');
  remirror(0, 2);
  ASSERT_TRUE(write_value(writer_, {0, kLastBlock.offset}, 'b'));
  kill_server(2);
  start_server(1);
  ASSERT_EQ(read_value(writer_, kLastBlock), 'z');
  world.run_for(10s);
  kill_server(0);
  start_server(0);
  remove_peer(0);
  begin_slow_copy(0, 1);
  EXPECT_EQ(read_image_block(1, kLastBlock), 'z');
}

TEST_F(LastResortTargetTest, CopyWithLaterWritesIsRetainedUntilItIsDiscarded) {
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  remirror(0, 1);
  AttachedVolume& successor = open_client();
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(successor, kFirstBlock), 'a');
  ASSERT_TRUE(write_value(successor, kFirstBlock, 'c'));
  kill_server(1);
  start_server(1);
  world.run_for(2s);
  EXPECT_EQ(read_image_block(1), 'b');

  discard_image(1);
  world.run_for(1s);
  EXPECT_EQ(get_table(1).get_space().compute_reserved_bytes(), kVolumeSize);
  EXPECT_EQ(read_value(successor, kFirstBlock), 'c');
}

TEST_F(LastResortTargetTest, RepeatedDiscardOfAFormerMemberLeavesTheImage) {
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  remirror(0, 1);
  kill_server(1);
  remirror(0, 3);
  kill_server(3);
  start_server(1);
  world.run_for(5s);
  KeptCopyReporter reporter(get_table(1));
  const auto get_listed_copy = [&reporter] {
    reporter.update_replica(kVolumeId);
    pb::Heartbeat heartbeat;
    reporter.fill_heartbeat(heartbeat);
    return heartbeat.kept_copies().at(0);
  };
  const pb::KeptCopy former_member = get_listed_copy();
  ASSERT_FALSE(former_member.is_set_aside());
  ASSERT_EQ(former_member.hidden_copies_size(), 1);
  EXPECT_EQ(former_member.hidden_copies(0).reason(), pb::KeptCopy::LATER_WRITES);

  reporter.discard_listed_copy(former_member);
  EXPECT_EQ(find_replica(1), nullptr);
  reporter.discard_listed_copy(former_member);
  ASSERT_EQ(read_image_block(1), 'b');
  reporter.discard_listed_copy(get_listed_copy());
  EXPECT_EQ(read_image_block(1), std::nullopt);
}

TEST_F(LastResortTargetTest, ImageOutlivesTheReplicaButNotTheVolume) {
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  remirror(0, 1);
  kill_server(1);
  remirror(0, 3);
  start_server(1);
  world.run_for(5s);
  get_table(1).evict_candidate(kVolumeId);
  ASSERT_EQ(find_replica(1), nullptr);
  EXPECT_EQ(read_image_block(1), 'b');
  config.set_is_deleted(true);
  commit_epoch(0, 3, {0, 3});
  EXPECT_TRUE(
      world.run_until([&] { return get_table(1).get_space().compute_reserved_bytes() == 0; }, 60s));
  EXPECT_EQ(get_table(1).get_purged_copy_count(), 1);
}

TEST_F(LastResortTargetTest, StaleMemberIsRebuiltInPlace) {
  make_mirror_stale();
  remirror(0, 1);
  EXPECT_EQ(read_image_block(1), std::nullopt);
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'd'));
  kill_server(0);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'b');
}

TEST_F(LastResortTargetTest, PartlyRebuiltMemberStaysStaleInLaterEpochs) {
  make_mirror_stale();
  begin_slow_copy(0, 1);
  commit_epoch(0, 1, {0, 1});
  kill_server(1);
  start_server(1);
  world.run_for(2s);
  EXPECT_EQ(find_replica(1)->get_integrity(), Integrity::kStale);
  EXPECT_FALSE(find_replica(0)->is_paired());
  remirror(0, 1);
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(writer_, {kChunkSize, 2 * kChunkSize}), 'c');
}

// A failover ends the epoch, and the next copy shows the source's history to the stale member.
TEST_F(LastResortTargetTest, SourceThatLosesItsUnflushedSealInACrashStaysIntact) {
  make_mirror_stale();
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_sealed(); }, 10s));
  servers[0].medium->get_options().is_hung = true;
  commit_epoch(0, 1, {0, 1});
  world.run_for(200ms);
  kill_server(0);
  servers[0].medium->get_options().is_hung = false;
  servers[0].grants.clear_copies();
  start_server(0);
  world.run_for(2s);
  ASSERT_NE(find_replica(0)->get_integrity(), Integrity::kStale);
  remirror(0, 1);
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'b');
}

TEST_F(LastResortTargetTest, RebuiltMemberOutlivesASourceThatDiesBeforeTheCutover) {
  make_mirror_stale();
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  kill_server(0);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::UNSEAL));
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(writer_, kFirstBlock), 'b');
}

TEST_F(LastResortTargetTest, StaleMemberOfAnotherHistoryIsRetainedFirst) {
  strand_write_on_mirror();
  config.set_history_id(config.epoch() + 1);
  force_new_attachment({});
  commit_epoch(0, 1, {0});
  start_server(1);
  remirror(0, 1);
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
  EXPECT_EQ(read_image_block(1), 'b');
}

TEST_F(LastResortTargetTest, ImageSuppliesABlockToTheSource) {
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'z'));
  world.run_for(10s);
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  world.run_for(10s);
  corrupt_blocks(0, 'z');
  remirror(0, 1);
  ASSERT_EQ(read_image_block(1), 'b');
  EXPECT_EQ(read_value(open_client(), kSecondBlock), 'z');
}

TEST_F(LastResortTargetTest, ServerWithOnlyAnImageSuppliesABlock) {
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'z'));
  world.run_for(10s);
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  remirror(0, 1);
  kill_server(1);
  remirror(0, 3);
  start_server(1);
  world.run_for(5s);
  get_table(1).evict_candidate(kVolumeId);
  ASSERT_EQ(find_replica(1), nullptr);
  // The members forget their former members in a new epoch.
  commit_epoch(3, 0, {0, 1, 3});
  world.run_for(10s);
  for (const std::size_t index : {0, 3}) corrupt_blocks(index, 'z');
  EXPECT_EQ(read_value(open_client(), kSecondBlock), 'z');
}

// The parameter is the index of the primary.
class ImageBesideMemberTest : public LastResortTargetTest,
                              public testing::WithParamInterface<std::size_t> {};

TEST_P(ImageBesideMemberTest, SuppliesABlockThatBothMembersHaveLost) {
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'z'));
  world.run_for(10s);
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  world.run_for(10s);
  sim::Medium& medium = *servers[1].medium;
  const sim::Medium::Image kept_image = medium.get_image();
  remirror(0, 1);
  commit_epoch(GetParam(), 1 - GetParam(), {0, 1});
  world.run_for(10s);
  corrupt_blocks(0, 'z');
  for (const auto& [offset, block] : sim::Medium::Image(medium.get_image())) {
    const auto kept = kept_image.find(offset);
    if (block && std::ranges::count(*block, 'z') == kBlockSize &&
        (kept == kept_image.end() || kept->second != block)) {
      medium.corrupt_block(offset);
    }
  }
  EXPECT_EQ(read_value(open_client(), kSecondBlock), 'z');
}

INSTANTIATE_TEST_SUITE_P(Primary, ImageBesideMemberTest, testing::Values(0, 1));

TEST_F(LastResortTargetTest, ReadAfterAPromotionWaitsForACopyOfTheEarlierHistory) {
  ASSERT_TRUE(write_value(writer_, kSecondBlock, 'z'));
  world.run_for(10s);
  strand_write_on_mirror();
  config.set_history_id(config.epoch() + 1);
  force_new_attachment({});
  commit_epoch(0, 1, {0});
  corrupt_blocks(0, 'z');
  remirror(0, 2);
  const PendingRead read = start_read(open_client(), kSecondBlock);
  world.run_for(5s);
  ASSERT_FALSE(read->has_value());
  start_server(1);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 60s));
  ASSERT_TRUE((*read)->ok());
  EXPECT_EQ((**read)->as_string_view().front(), 'z');
}

// The parameter is the time in microseconds from the retention to the power loss.
class InterruptedRetentionTest : public LastResortTargetTest,
                                 public testing::WithParamInterface<int> {};

TEST_P(InterruptedRetentionTest, PowerLossLeavesExactlyOneCopy) {
  strand_write_on_mirror();
  remirror(0, 2);
  kill_server(2);
  start_server(1);
  world.run_for(2s);
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  const auto count_copies = [&] { return list_images(1).size(); };
  ASSERT_TRUE(world.run_until([&] { return count_copies() == 1; }, 10s));
  world.run_for(std::chrono::microseconds(GetParam()));
  kill_server(1);
  start_server(1);
  world.run_for(10s);
  if (has_proposal(pb::Proposal::UNSEAL)) commit_epoch(0, 2, {0});
  remirror(0, 1);
  EXPECT_EQ(count_copies(), 1);
  EXPECT_EQ(read_image_block(1), 'b');
}

INSTANTIATE_TEST_SUITE_P(Delay, InterruptedRetentionTest, testing::Range(0, 2000, 100));

}  // namespace
}  // namespace bulkhead
