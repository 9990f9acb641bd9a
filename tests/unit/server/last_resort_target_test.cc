// Re-mirrors onto a kept copy or a stale member ("Retained images" in
// docs/operating/former-members.md).

#include <gtest/gtest.h>

#include "server/kept_copy_reporter.h"
#include "tests/unit/server/scripted_zone.h"
#include "tests/unit/server/tested_level.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class LastResortTargetTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kFirstBlock{0, kBlockSize};
  static constexpr ByteRange kSecondBlock{kBlockSize, kBlockSize};

  static constexpr PairId kFillerId{8};

  explicit LastResortTargetTest(FeatureLevel feature_level = get_tested_feature_level())
      : ScriptedZone({.feature_level = feature_level}) {}

  void SetUp() override {
    ASSERT_TRUE(write_value(writer_, kFirstBlock, 'a'));
    world.run_for(10s);
  }

  ReplicaTable& get_table(std::size_t index) {
    return servers.at(index).shard->get_node()->get_replicas();
  }
  void remirror(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    config.set_were_replicas_created(true);
    commit_epoch(source, target, {source, target});
    world.run_for(1s);
    ASSERT_TRUE(find_replica(source)->is_paired());
  }
  // A copy at this rate does not finish within the test.
  void begin_slow_copy(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, 64 * kKiB);
    ASSERT_TRUE(world.run_until([&] { return find_replica(target)->is_copy_target(); }, 10s));
    world.run_for(2s);
  }
  // Node 0 is the source. Like placement and the controller, this ends the grant and the seal.
  bool is_refused_for_space(std::size_t target, std::size_t peer = 2) {
    world.run_for(2s);
    grant_copy(0, target, pb::CopyGrant::REMIRROR, kGiB);
    const auto is_full = [&] {
      const auto& copies = servers[0].report.copies();
      return !copies.empty() && copies[0].state() == pb::CopyReport::TARGET_FULL;
    };
    if (!world.run_until(is_full, 5s)) return false;
    servers[0].grants.clear_copies();
    world.run_for(1s);
    if (has_proposal(pb::Proposal::UNSEAL)) commit_epoch(0, peer, {0});
    return true;
  }
  // Node 1 has the only intact 'a'. Nodes 0 and 2 are the members, and node 2 is down.
  void leave_last_block_on_former_member() {
    kill_server(1);
    corrupt_blocks(0, 'a');
    remirror(0, 2);
    ASSERT_TRUE(write_value(writer_, kSecondBlock, 'b'));
    ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'c'));
    world.run_for(1s);
    kill_server(2);
  }
  // Both members die during the write 'b', which only node 1 has, and the client with them.
  void strand_write_on_mirror() {
    servers[0].medium->get_options().is_hung = true;
    start_write(writer_, kFirstBlock, 'b');
    world.run_for(50ms);
    kill_server(1);
    kill_server(0);
    servers[0].medium->get_options().is_hung = false;
    start_server(0);
    remove_peer(0);
    force_new_attachment({0});
    world.run_for(1s);
  }
  void make_mirror_stale() {
    const auto old_disk = servers[1].medium->get_image();
    ASSERT_TRUE(write_value(writer_, kFirstBlock, 'b'));
    ASSERT_TRUE(write_value(writer_, {kChunkSize, 2 * kChunkSize}, 'c'));
    world.run_for(1s);
    kill_server(1);
    servers[1].medium->restore(old_disk);
    start_server(1);
    world.run_for(2s);
    ASSERT_EQ(find_replica(1)->get_integrity(), Integrity::kStale);
  }
  // Of the node's newest image.
  std::optional<char> read_image_block(std::size_t index, ByteRange block = kFirstBlock) {
    if (list_images(index).empty()) return std::nullopt;
    auto value = std::make_shared<std::optional<char>>();
    servers.at(index).shard->get_store()->read(
        list_images(index).front()->get_store_id(), block,
        [value](const ReadResult& content) { *value = content.data.as_string_view().front(); });
    world.run_for(1s);
    return *value;
  }
  void discard_image(std::size_t index) {
    get_table(index).discard_kept_copy(*list_images(index).at(0));
  }
  bool wait_until_image_is_deleted(std::size_t index) {
    return world.run_until([&] { return list_images(index).empty(); }, 60s);
  }

  AttachedVolume& writer_ = open_client();
};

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
