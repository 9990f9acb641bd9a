#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <bit>

#include "common/injected_bug.h"
#include "recovery/bad_blocks.h"
#include "server/kept_copy_reporter.h"
#include "server/metrics.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class BadBlockTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kAllBlocks{0, kVolumeSize};
  static constexpr ByteRange kFirstBlock{0, kBlockSize};
  static constexpr ByteRange kSecondBlock{kBlockSize, kBlockSize};
  static constexpr std::uint64_t kBlockCount = kVolumeSize / kBlockSize;

  explicit BadBlockTest(FeatureLevel feature_level = kNewestFeatureLevel)
      : ScriptedZone({.feature_level = feature_level}) {}

  void TearDown() override { set_injected_bugs(""); }

  // The blocks then leave the log.
  void write_cold_blocks(ByteRange range, char value) {
    ASSERT_TRUE(write_value(volume_, range, value));
    world.run_for(10s);
  }

  // Node 0 replaces its peer, which is away, with `target`.
  void remirror_to(std::size_t target) {
    world.run_for(100ms);
    grant_copy(0, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    commit_epoch(0, target, {0, target});
    servers[0].grants.clear_copies();
    world.run_for(1s);
  }

  // Waits until node 2 is a standby of node 0 with nothing left to receive.
  bool wait_for_standby() {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(5s);
    const auto& copies = servers[0].report.copies();
    return copies.size() == 1 && copies[0].state() == pb::CopyReport::CAUGHT_UP;
  }

  bool wait_for_release(std::size_t index) {
    return world.run_until([&] { return is_released(index); }, 30s);
  }

  Store& get_store(std::size_t index) { return *servers.at(index).shard->get_store(); }

  bool is_readable_locally(std::size_t index, ByteRange range) {
    std::optional<bool> is_readable;
    get_store(index).read(kVolumeId, range, [&](const ReadResult& content) {
      is_readable = content.bad_blocks.empty();
    });
    return world.run_until([&] { return is_readable.has_value(); }) && *is_readable;
  }

  std::string format_metrics(std::size_t index) {
    MetricSet metrics;
    collect_shard_metrics(*servers.at(index).shard, servers.at(index).process->get_time(), metrics);
    return metrics.format_text();
  }

  AttachedVolume& volume_ = open_client();
};

// Every block is bad on node 0, which has been copied to node 2 while node 1 was away.
class InheritedBadBlockTest : public BadBlockTest {
 protected:
  void SetUp() override {
    write_cold_blocks(kAllBlocks, 'a');
    kill_server(1);
    corrupt_blocks(0, 'a');
    remirror_to(2);
    ASSERT_EQ(find_replica(0)->get_bad_block_count(), kBlockCount);
    ASSERT_EQ(find_replica(2)->get_bad_block_count(), kBlockCount);
  }
};

TEST_F(InheritedBadBlockTest, BothMembersAreRepairedBeforeTheRelease) {
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  kill_server(0);
  commit_epoch(2, 0, {2});
  EXPECT_EQ(read_value(volume_, kAllBlocks), 'a');
}

TEST_F(InheritedBadBlockTest, RepairsCountOnlyForTheDiskThatLostTheBlocks) {
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  EXPECT_THAT(format_metrics(0),
              testing::HasSubstr(fmt::format("server_repaired_blocks_total {}\n", kBlockCount)));
  EXPECT_THAT(format_metrics(2), testing::HasSubstr("server_repaired_blocks_total 0\n"));
}

TEST_F(InheritedBadBlockTest, FormerMemberIsKeptWhileAMemberWithMarksIsAway) {
  kill_server(2);
  start_server(1);
  world.run_for(100s);
  EXPECT_EQ(find_replica(0)->get_bad_block_count(), 0);
  EXPECT_FALSE(is_released(1));
  start_server(2);
  ASSERT_TRUE(wait_for_release(1));
  EXPECT_EQ(find_replica(2)->get_bad_block_count(), 0);
}

class SetAsideBlockTest : public BadBlockTest {
 protected:
};

TEST_F(SetAsideBlockTest, ReportsNoLaterWrites) {
  write_cold_blocks(kFirstBlock, 'a');
  ASSERT_TRUE(wait_for_standby());
  servers[0].grants.clear_copies();
  world.run_for(2s);
  // After this restart, neither a version nor a checksum identifies the first block on node 2.
  write_cold_blocks(kSecondBlock, 'b');
  kill_server(0);
  start_server(0);
  world.run_for(2s);
  kill_server(1);
  get_store(0).repair_blocks(kVolumeId, 0, {Buffer::allocate_zeroed(kBlockSize), {0}});
  world.run_for(2s);
  remirror_to(2);
  ReplicaTable& replicas = servers[2].shard->get_node()->get_replicas();
  KeptCopyReporter reporter(replicas);
  ASSERT_TRUE(reporter.update_replica(kVolumeId));
  pb::Heartbeat heartbeat;
  reporter.fill_heartbeat(heartbeat);
  ASSERT_TRUE(heartbeat.kept_copies(0).is_set_aside());
  EXPECT_EQ(heartbeat.kept_copies(0).reason(), pb::KeptCopy::MISSING_BLOCKS);
  EXPECT_THAT(format_metrics(2), testing::HasSubstr("kept_copies{reason=\"missing_blocks\"} 1\n"));
  EXPECT_THAT(format_metrics(2), testing::HasSubstr("kept_copies{reason=\"later_writes\"} 0\n"));
  config.set_is_deleted(true);
  commit_epoch(0, 2, {0, 2});
  ASSERT_TRUE(
      world.run_until([&] { return replicas.get_space().compute_reserved_bytes() == 0; }, 60s));
  EXPECT_EQ(replicas.get_purged_copy_count(), 0);
}

// Node 1 has repaired node 0, and is the target of its copy while node 2 is away unrepaired.
class SilentUnrepairedMemberTest : public InheritedBadBlockTest {
 protected:
  void SetUp() override {
    InheritedBadBlockTest::SetUp();
    kill_server(2);
    start_server(1);
    ASSERT_TRUE(world.run_until([&] { return find_replica(0)->get_bad_block_count() == 0; }, 30s));
    kill_server(1);
    start_server(1);
    grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers[0].grants.clear_copies();
    world.run_for(20min);
    ASSERT_EQ(list_images(1).size(), 1);
  }
};

TEST_F(SilentUnrepairedMemberTest, ImageRepairsItAfterTheLossOfTheSource) {
  kill_server(0);
  start_server(2);
  world.run_for(60s);
  EXPECT_EQ(find_replica(2)->get_bad_block_count(), 0);
}

TEST_F(SilentUnrepairedMemberTest, CutoverReleasesTheImage) {
  commit_epoch(0, 1, {0, 1});
  EXPECT_TRUE(world.run_until([&] { return list_images(1).empty(); }, 1s));
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'a');
}

TEST_F(InheritedBadBlockTest, CopyTargetRepairsASilentMemberAfterTheLossOfTheSource) {
  kill_server(2);
  start_server(1);
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->get_bad_block_count() == 0; }, 30s));
  kill_server(1);
  start_server(1);
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  kill_server(0);
  start_server(2);
  commit_epoch(2, 0, {});
  force_new_attachment({});
  world.run_for(1s);
  publish_config({1, 2});
  remove_peer(2);
  world.run_for(60s);
  EXPECT_EQ(find_replica(2)->get_bad_block_count(), 0);
}

TEST_F(BadBlockTest, ImageWaitsForASilentMemberWhoseMarkAnUncommittedWriteHides) {
  write_cold_blocks(kFirstBlock, 'a');
  kill_server(1);
  corrupt_blocks(0, 'a');
  config.set_retained_node_id(servers[1].member.node_id());
  remirror_to(2);
  ASSERT_TRUE(write_value(volume_, kSecondBlock, 'b'));
  servers[2].medium->get_options().is_hung = true;
  start_write(volume_, kFirstBlock, 'c');
  world.run_for(50ms);
  kill_server(2);
  ASSERT_EQ(find_replica(0)->get_bad_block_count(), 0);
  start_server(1);
  world.run_for(2s);
  ASSERT_TRUE(find_replica(1)->is_former_member());
  config.clear_retained_node_id();
  commit_epoch(0, 2, {0});
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(20min);
  EXPECT_EQ(list_images(1).size(), 1);
  kill_server(0);
  servers[2].medium->get_options().is_hung = false;
  start_server(2);
  world.run_for(60s);
  EXPECT_EQ(find_replica(2)->get_bad_block_count(), 0);
}

TEST_F(InheritedBadBlockTest, ReadWaitsForTheFormerMemberAndKeepsALaterWrite) {
  ASSERT_TRUE(write_value(volume_, kSecondBlock, 'b'));
  const PendingRead read = start_read(volume_, kFirstBlock);
  world.run_for(30s);
  EXPECT_FALSE(read->has_value());
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  ASSERT_TRUE(read->has_value() && (*read)->ok());
  EXPECT_EQ((**read)->as_string_view(), std::string(kBlockSize, 'a'));
  EXPECT_EQ(read_value(volume_, kSecondBlock), 'b');
}

TEST_F(InheritedBadBlockTest, ReadWaitsForAsLongAsTheFormerMemberMayReturn) {
  absent_former_indexes = {1};
  const PendingRead read = start_read(volume_, kFirstBlock);
  world.run_for(25min);
  ASSERT_FALSE(read->has_value());
  start_server(1);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 30s));
  ASSERT_TRUE((*read)->ok());
  EXPECT_EQ((**read)->as_string_view(), std::string(kBlockSize, 'a'));
}

TEST_F(InheritedBadBlockTest, ReadFailsOnceTheFormerMemberHasBeenRemoved) {
  absent_former_indexes = {1};
  const PendingRead read = start_read(volume_, kFirstBlock);
  world.run_for(11min);
  ASSERT_FALSE(read->has_value());
  absent_former_indexes.clear();
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 10s));
  EXPECT_TRUE(absl::IsDataLoss((*read)->status()));
}

TEST_F(InheritedBadBlockTest, BlockThatIsBadEverywhereFailsAndKeepsNoFormerMember) {
  corrupt_blocks(1, 'a');
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  const PendingRead read = start_read(volume_, kFirstBlock);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 5s));
  EXPECT_TRUE(absl::IsDataLoss((*read)->status()));
}

TEST_F(InheritedBadBlockTest, MarksSurviveASecondCutover) {
  // Node 2 with a blank disk stands in for a fourth server.
  kill_server(2);
  servers[2].medium->restore({});
  start_server(2);
  world.run_for(2s);
  remirror_to(2);
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  kill_server(0);
  commit_epoch(2, 0, {2});
  EXPECT_EQ(read_value(volume_, kAllBlocks), 'a');
}

// Some of these writes begin or end a log batch.
TEST_F(InheritedBadBlockTest, PowerLossKeepsAMarkExactlyIfItLosesTheWrite) {
  for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kMiB) {
    const Sequence sequence = find_replica(2)->get_stored().last_sequence + 1;
    const PendingWrite write = start_write(volume_, {offset, kMiB}, 'b');
    ASSERT_TRUE(
        world.run_until([&] { return find_replica(2)->get_stored().last_sequence == sequence; }));
    const std::uint64_t position = get_store(2).get_durable_position();
    ASSERT_TRUE(world.run_until([&] { return get_store(2).get_durable_position() > position; }));
    kill_server(2);
    start_server(2);
    ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr; }));
    EXPECT_EQ(find_block_origin(get_store(2), kVolumeId, offset).has_value(),
              find_replica(2)->get_stored().last_sequence < sequence);
    ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
    world.run_for(1s);
  }
}

class SlowPeerRepairTest : public BadBlockTest {
 protected:
  void SetUp() override {
    write_cold_blocks(kFirstBlock, 'a');
    corrupt_blocks(0, 'a');
    servers[1].medium->get_options().latency = {20s, 20s};
  }
};

TEST_F(SlowPeerRepairTest, ReadTakesTheReplyToAnEarlierRequest) {
  const PendingRead read = start_read(volume_, kFirstBlock);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 100s));
  EXPECT_EQ((**read)->as_string_view().front(), 'a');
}

TEST_F(SlowPeerRepairTest, BackgroundRepairFinishes) {
  // A reply takes a read and a flush, which is many operations.
  servers[1].medium->get_options().latency = {5s, 5s};
  ReplicaTable& replicas = servers[0].shard->get_node()->get_replicas();
  mark_bad_block(get_store(0), replicas, *find_replica(0), kFirstBlock.offset);
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->get_bad_block_count() == 0; }, 900s));
  EXPECT_TRUE(is_readable_locally(0, kFirstBlock));
}

TEST_F(BadBlockTest, MoveThatFindsABadBlockAfterItsSealKeepsThePeersCopy) {
  write_cold_blocks(kFirstBlock, 'b');
  corrupt_blocks(0, 'b');
  // The whole volume fits into the final pass.
  grant_copy(0, 2, pb::CopyGrant::MOVE, 100 * kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  ASSERT_EQ(find_replica(2)->get_bad_block_count(), 1);
  commit_epoch(0, 2, {0, 1, 2});
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
}

TEST_F(BadBlockTest, FormerMemberSuppliesNoBlockThatWasWrittenAfterItLeft) {
  write_cold_blocks(kFirstBlock, 'a');
  write_cold_blocks({kChunkSize, kBlockSize}, 'c');
  kill_server(1);
  corrupt_blocks(0, 'c');
  remirror_to(2);
  write_cold_blocks(kFirstBlock, 'b');
  corrupt_blocks(0, 'b');
  corrupt_blocks(2, 'b');
  world.run_for(70s);  // The scrubbers mark the block.
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  EXPECT_EQ(read_value(volume_, {kChunkSize, kBlockSize}), 'c');
  EXPECT_EQ(read_value(volume_, kFirstBlock), std::nullopt);
}

TEST_F(BadBlockTest, BothMembersTakeAnUnacknowledgedWriteIfItIsTheOnlyContentLeft) {
  write_cold_blocks(kFirstBlock, 'a');
  servers[0].medium->get_options().is_hung = true;
  start_write(volume_, kFirstBlock, 'b');
  world.run_for(50ms);
  kill_server(1);
  kill_server(0);
  servers[0].medium->get_options().is_hung = false;
  corrupt_blocks(0, 'a');
  start_server(0);
  remove_peer(0);
  force_new_attachment({0});
  world.run_for(2s);
  ASSERT_EQ(find_replica(0)->get_stored().last_sequence, 1);
  remirror_to(2);
  start_server(1);
  ASSERT_TRUE(world.run_until(
      [&] {
        return find_replica(0)->get_bad_block_count() + find_replica(2)->get_bad_block_count() == 0;
      },
      10s));
  EXPECT_EQ(find_replica(2)->get_stored().last_sequence, 2);
  AttachedVolume& volume = open_client();
  EXPECT_EQ(read_value(volume, kFirstBlock), 'b');
  kill_server(0);
  commit_epoch(2, 0, {2});
  EXPECT_EQ(read_value(volume, kFirstBlock), 'b');
}

TEST_F(BadBlockTest, MarkerListOfFormat2IsRepairedFromTheFormerMember) {
  write_cold_blocks(kFirstBlock, 'a');
  kill_server(1);
  remirror_to(2);
  pb::ErrorMarkers markers;
  markers.set_committed_sequence(1);
  markers.set_last_sequence(1);
  markers.add_chunks()->set_block_mask(1);
  for (const std::size_t index : {0, 2}) {
    pb::ReplicaRecord record = find_replica(index)->get_record();
    *record.mutable_markers() = markers;
    get_store(index).install_blocks(kVolumeId, 0, {Buffer::allocate_zeroed(kBlockSize), {0}},
                                    kUnknownVersion);
    get_store(index).set_replica_metadata(kVolumeId, record.SerializeAsString());
    world.run_for(100ms);
    kill_server(index);
    start_server(index);
  }
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'a');
}

TEST_F(BadBlockTest, ScrubHasAStandbysBadBlockCopiedAgain) {
  write_cold_blocks(kFirstBlock, 'b');
  ASSERT_TRUE(wait_for_standby());
  corrupt_blocks(2, 'b');
  ASSERT_FALSE(is_readable_locally(2, kFirstBlock));
  world.run_for(70s);
  EXPECT_TRUE(is_readable_locally(2, kFirstBlock));
  EXPECT_TRUE(wait_for_standby());
}

TEST_F(BadBlockTest, RepairKeepsTheVersionAndTheStandbyGoing) {
  write_cold_blocks(kFirstBlock, 'b');
  ASSERT_TRUE(wait_for_standby());
  corrupt_blocks(0, 'b');
  ASSERT_EQ(read_value(volume_, kFirstBlock), 'b');
  EXPECT_EQ(get_store(0).get_chunk_version(kVolumeId, 0), 1);
  EXPECT_TRUE(wait_for_standby());
}

TEST_F(BadBlockTest, ChunkWithoutAVersionDoesNotStopAStandby) {
  write_cold_blocks(kFirstBlock, 'b');
  get_store(0).install_blocks(
      kVolumeId, 0, {.data = Buffer::copy_from(std::string(kBlockSize, 'b'))}, kUnknownVersion);
  EXPECT_TRUE(wait_for_standby());
}

TEST_F(BadBlockTest, PromotedStandbyIsAuditedBeforeTheLastGoodCopyIsReleased) {
  write_cold_blocks(kFirstBlock, 'b');
  ASSERT_TRUE(wait_for_standby());
  kill_server(1);
  corrupt_blocks(0, 'b');
  corrupt_blocks(2, 'b');
  remirror_to(2);
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  EXPECT_TRUE(is_readable_locally(0, kFirstBlock));
  EXPECT_TRUE(is_readable_locally(2, kFirstBlock));
}

TEST_F(BadBlockTest, StandbyWhosePassIsPausedInsideTheChunkSuppliesTheBlock) {
  write_cold_blocks({0, kChunkSize}, 'n');
  write_cold_blocks(kFirstBlock, 'b');
  grant_copy(0, 2, pb::CopyGrant::STANDBY, 64 * kKiB);
  const auto count_received_blocks = [&] {
    return find_replica(2) != nullptr ? std::popcount(get_store(2).get_written_blocks(kVolumeId, 0))
                                      : 0;
  };
  ASSERT_TRUE(world.run_until([&] { return count_received_blocks() > 0; }, 10s));
  servers[0].grants.mutable_copies(0)->set_bytes_per_second(0);
  world.run_for(2s);
  ASSERT_LT(count_received_blocks(), kChunkSize / kBlockSize);
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'b');
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
}

// The primary's disk fails every read, and completes writes.
class UnreadablePrimaryTest : public BadBlockTest {
 protected:
  void SetUp() override {
    for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kMiB)
      write_cold_blocks({offset, kMiB}, 'b');
  }
  void fail_reads() { servers[0].medium->get_options().read_error_probability = 1; }
};

TEST_F(UnreadablePrimaryTest, Resigns) {
  ASSERT_EQ(read_value(volume_, kFirstBlock), 'b');
  fail_reads();
  start_read(volume_, {0, kMiB});
  EXPECT_TRUE(world.run_until([&] { return servers[0].report.is_resigning(); }, 5s));
  servers[0].medium->get_options().read_error_probability = 0;
  EXPECT_TRUE(world.run_until([&] { return !servers[0].report.is_resigning(); }, 2min));
}

// The repairs take longer than a repaired block stays in memory.
TEST_F(UnreadablePrimaryTest, CompletesALargeRead) {
  servers[0].grants.set_standing_rejoin_rate(100 * kKiB);
  world.run_for(1s);
  ASSERT_EQ(read_value(volume_, kFirstBlock), 'b');
  fail_reads();
  const PendingRead read = start_read(volume_, {0, kMiB});
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 2min));
  EXPECT_EQ((**read)->as_string_view(), std::string(kMiB, 'b'));
}

TEST_F(UnreadablePrimaryTest, SendsItsStandbyNoErrorMarkerForABlockThatTheMirrorHas) {
  ASSERT_TRUE(wait_for_standby());
  world.run_for(30s);  // An idle store drops its checksum pages.
  servers[0].grants.set_standing_rejoin_rate(100 * kKiB);
  grant_copy(0, 2, pb::CopyGrant::STANDBY, 64 * kKiB);
  fail_reads();
  for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kMiB)
    start_read(volume_, {offset, kMiB});
  EXPECT_FALSE(world.run_until([&] { return !list_images(2).empty(); }, 2min));
}

// The first block is bad on both members of a new pair, which have written its neighbor before
// their audits reach it. Node 1, which is away, has it intact.
class NeighborOfBadBlockTest : public BadBlockTest {
 protected:
  void SetUp() override {
    write_cold_blocks(kFirstBlock, 'b');
    ASSERT_TRUE(wait_for_standby());
    kill_server(1);
    // The damage is found as late as in the audit of a large volume.
    set_injected_bugs("skip_audit");
    remirror_to(2);
    write_cold_blocks(kSecondBlock, 'n');
  }
  void restart_members() {
    for (const std::size_t index : {0, 2}) {
      kill_server(index);
      start_server(index);
      world.run_for(2s);
    }
    ASSERT_TRUE(find_replica(0)->is_paired());
  }
  std::optional<char> read_after_damage(char value = 'b') {
    for (const std::size_t index : {0, 2}) {
      corrupt_blocks(index, value);
      servers.at(index).shard->get_node()->get_replicas().set_audit(*find_replica(index),
                                                                    pb::AUDIT_READING);
    }
    world.run_for(1s);
    start_server(1);
    return read_value(volume_, kFirstBlock);
  }
};

TEST_F(NeighborOfBadBlockTest, FormerMemberSuppliesTheBlock) {
  EXPECT_EQ(read_after_damage(), 'b');
  EXPECT_EQ(read_value(volume_, kSecondBlock), 'n');
}

TEST_F(NeighborOfBadBlockTest, FormerMemberSuppliesTheBlockAfterBothMembersHaveRestarted) {
  restart_members();
  EXPECT_EQ(read_after_damage(), 'b');
  EXPECT_EQ(read_value(volume_, kSecondBlock), 'n');
  EXPECT_TRUE(wait_for_release(1));
}

TEST_F(NeighborOfBadBlockTest, FormerMemberSuppliesTheBlockAfterAllOthersOfItsChunkWereWritten) {
  for (std::uint64_t offset = kBlockSize; offset < kChunkSize; offset += kBlockSize)
    ASSERT_TRUE(write_value(volume_, {offset, kBlockSize}, 'n'));
  world.run_for(10s);
  ASSERT_GT(get_store(0).get_block_version(kVolumeId, 0), 1);
  EXPECT_EQ(read_after_damage(), 'b');
}

TEST_F(NeighborOfBadBlockTest, FormerMemberSuppliesNoOutdatedBlockAfterTheRestart) {
  write_cold_blocks(kFirstBlock, 'c');
  restart_members();
  EXPECT_EQ(read_after_damage('c'), std::nullopt);
}

// A known issue. The error markers stand for blocks whose checksums identify nothing.
TEST_F(NeighborOfBadBlockTest, FormerMemberIsExpectedToBeIgnoredForABlockWithoutAChecksum) {
  restart_members();
  for (const std::size_t index : {0, 2})
    get_store(index).repair_blocks(kVolumeId, 0, {Buffer::allocate_zeroed(kBlockSize), {0}});
  const std::optional<char> value = read_after_damage();
  ASSERT_EQ(value.value_or('b'), 'b');
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(value.has_value()), "has_value");
}

// A restarted source lists the whole chunk of the first block, which a standby holds intact.
class IntactStandbyBlockTest : public BadBlockTest {
 protected:
  // From level 4, a repair asks the standby before any copy does.
  IntactStandbyBlockTest() : BadBlockTest(FeatureLevel::kLevel3) {}

  void SetUp() override {
    write_cold_blocks(kFirstBlock, 'b');
    ASSERT_TRUE(wait_for_standby());
    grant_copy(0, 2, pb::CopyGrant::STANDBY, 0);
    world.run_for(1s);
    for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'b');
  }
  std::optional<char> read_after_remirror() {
    write_cold_blocks(kSecondBlock, 'n');
    kill_server(0);
    start_server(0);
    world.run_for(2s);
    EXPECT_EQ(read_value(volume_, kSecondBlock), 'n');
    kill_server(1);
    world.run_for(2s);
    remirror_to(2);
    EXPECT_EQ(read_value(volume_, kSecondBlock), 'n');
    return read_value(volume_, kFirstBlock);
  }
};

TEST_F(IntactStandbyBlockTest, CopyKeepsItIfTheSourceHasMarkedItsOwn) {
  ASSERT_EQ(read_value(volume_, kFirstBlock), std::nullopt);
  EXPECT_EQ(read_after_remirror(), 'b');
}

TEST_F(IntactStandbyBlockTest, CopyKeepsItIfTheDamageIsFoundAfterTheRestart) {
  EXPECT_EQ(read_after_remirror(), 'b');
  EXPECT_TRUE(is_readable_locally(0, kFirstBlock));
  EXPECT_TRUE(is_readable_locally(2, kFirstBlock));
}

TEST_F(IntactStandbyBlockTest, CopyDoesNotKeepItIfItIsOutdated) {
  write_cold_blocks(kFirstBlock, 'c');
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'c');
  EXPECT_EQ(read_after_remirror(), std::nullopt);
}

TEST_F(IntactStandbyBlockTest, LoneCandidateReturnsItAlthoughTheSourceHadMarkedItsOwn) {
  ASSERT_EQ(read_value(volume_, kFirstBlock), std::nullopt);
  kill_server(1);
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  kill_server(0);
  commit_epoch(0, 2, {2});
  commit_epoch(2, 0, {2});
  world.run_for(100ms);
  remove_peer(2);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'b');
}

TEST_F(BadBlockTest, WithoutTheAuditAPromotedStandbyLosesTheBlock) {
  set_injected_bugs("skip_audit");
  write_cold_blocks(kFirstBlock, 'b');
  ASSERT_TRUE(wait_for_standby());
  kill_server(1);
  corrupt_blocks(0, 'b');
  corrupt_blocks(2, 'b');
  remirror_to(2);
  start_server(1);
  ASSERT_TRUE(wait_for_release(1));
  servers[1].shard->get_node()->get_replicas().evict_candidate(kVolumeId);
  EXPECT_EQ(read_value(volume_, kFirstBlock), std::nullopt);
}

TEST_F(BadBlockTest, ScrubReachesTheEndAlthoughTheServerKeepsRestarting) {
  write_cold_blocks(kAllBlocks, 'a');
  write_cold_blocks({kVolumeSize - kBlockSize, kBlockSize}, 'b');
  // A pass takes 256 s, and no process lives for more than 60.
  scrub_options = {.interval = 10min, .bytes_per_second = 16 * kKiB};
  kill_server(1);
  corrupt_blocks(1, 'b');
  for (int restart_count = 0; restart_count < 25; ++restart_count) {
    start_server(1);
    world.run_for(60s);
    kill_server(1);
  }
  start_server(1);
  world.run_for(100ms);
  EXPECT_TRUE(is_readable_locally(1, {kVolumeSize - kBlockSize, kBlockSize}));
}

}  // namespace
}  // namespace bulkhead
