#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "recovery/page_comparison.h"
#include "server/io_dispatcher.h"
#include "storage/engine/format.h"
#include "tests/unit/server/copy_zone.h"
#include "tests/unit/server/server_snapshot_fixture.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kZeroedRange{kChunkSize, kChunkSize};
constexpr ByteRange kWrongBlock{kChunkSize + kBlockSize, kBlockSize};
constexpr ByteRange kRightBlock{kChunkSize, kBlockSize};

// The volume has a hole, in which one replica gets the data that a stream of release 0.5.0 left.
class ComparisonZone : public CopyZone {
 public:
  explicit ComparisonZone(FeatureLevel level) : CopyZone({.feature_level = level}) {
    trim_range(kZeroedRange);
    world.run_for(1s);
  }

  void install_old_data(std::size_t index, ByteRange range = kWrongBlock) {
    get_store(index).install_blocks(kVolumeId, range.offset,
                                    {Buffer::copy_from(std::string(range.length, 'x')), {}},
                                    Sequence(1));
  }
  // Restarts the node with the record that release 0.5.0 would have stored.
  void erase_comparisons(std::size_t index) {
    world.run_for(1s);
    pb::ReplicaRecord record = find_replica(index)->get_record();
    record.clear_is_compared();
    record.clear_compared_pair();
    if (record.has_copy_progress()) record.mutable_copy_progress()->clear_compared_end_index();
    get_store(index).set_replica_metadata(kVolumeId, record.SerializeAsString());
    for (auto [id, snapshot] :
         SnapshotIndex::Snapshots(get_index(index).get_snapshots(kVolumeId))) {
      snapshot.clear_is_compared();
      get_store(index).set_snapshot_metadata({kVolumeId, id}, snapshot.SerializeAsString());
    }
    bool is_flushed = false;
    get_store(index).flush([&] { is_flushed = true; });
    BULKHEAD_CHECK(world.run_until([&] { return is_flushed; }, 10s));
    kill_server(index);
    start_server(index);
    world.run_for(3s);
  }
  bool wait_for_current_standby() {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    return world.run_until(
        [&] {
          const auto prefix =
              find_replica(2) ? find_replica(2)->get_consistent_prefix() : std::nullopt;
          return prefix && prefix->sequence() == find_replica(0)->get_stored().last_sequence;
        },
        30s);
  }
  void build_wrong_standby() {
    BULKHEAD_CHECK(wait_for_current_standby());
    clear_grants();
    install_old_data(2);
    erase_comparisons(2);
  }
  bool wait_for_pair_comparison(std::size_t first = 0, std::size_t second = 1) {
    return world.run_until(
        [&] {
          return find_replica(first)->is_pair_compared() &&
                 find_replica(second)->is_pair_compared();
        },
        30s);
  }
  void upgrade_old_pair() {
    erase_comparisons(0);
    erase_comparisons(1);
    set_feature_level(FeatureLevel::kLevel5);
    BULKHEAD_CHECK(wait_for_pair_comparison());
  }
  // The mirror is wrong, and the disks of `indexes` fail their reads as the comparison begins.
  void upgrade_with_read_errors(const std::vector<std::size_t>& indexes) {
    install_old_data(1, {0, kBlockSize});
    world.run_for(1min);
    erase_comparisons(0);
    erase_comparisons(1);
    for (const std::size_t index : indexes)
      servers[index].medium->get_options().read_error_probability = 1;
    set_feature_level(FeatureLevel::kLevel5);
    world.run_for(2s);
    for (const std::size_t index : indexes)
      servers[index].medium->get_options().read_error_probability = 0;
    BULKHEAD_CHECK(wait_for_pair_comparison());
  }
  ReplicaTable& get_table(std::size_t index) {
    return servers[index].shard->get_node()->get_replicas();
  }
  SnapshotIndex& get_index(std::size_t index) { return get_table(index).get_snapshots(); }
  std::uint64_t count_conflicts(std::size_t index) {
    return get_table(index).count_conflicts(*find_replica(index));
  }
  StatusCode get_read_code(ByteRange range) {
    const PendingRead read = start_read(*volume, range);
    BULKHEAD_CHECK(world.run_until([&] { return read->has_value(); }, 10s));
    return (*read)->status().code();
  }
  bool choose_member(std::size_t index) {
    pb::ControllerToNode message;
    pb::ConflictChoice& choice = *message.mutable_update()->add_conflict_choices();
    choice.set_volume_id(kVolumeId);
    choice.set_epoch(config.epoch());
    choice.set_node_id(servers[index].member.node_id());
    for (const std::size_t member : {0, 1}) servers[member].controller_connection->send(message);
    return world.run_until([&] { return count_conflicts(0) + count_conflicts(1) == 0; }, 30s);
  }
};

class ComparisonTest : public testing::Test, public ComparisonZone {
 protected:
  ComparisonTest() : ComparisonZone(FeatureLevel::kLevel4) {}
};

TEST_F(ComparisonTest, RemirrorComparesAnUncomparedStandbyFirst) {
  build_wrong_standby();
  kill_server(0);
  const std::uint64_t initial_bytes = get_recovery_bytes(2);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  EXPECT_TRUE(finish_copy(1, 2));
  EXPECT_LT(get_recovery_bytes(2) - initial_bytes, kChunkSize / 4);
}

TEST_F(ComparisonTest, MoveComparesAnUncomparedCacheFirst) {
  install_old_data(1);
  erase_comparisons(1);
  replace_peer(0, 2);
  ASSERT_TRUE(world.run_until([&] { return find_replica(1)->is_cached(); }, 1min));
  EXPECT_LT(replace_peer(0, 1), kChunkSize / 4);
}

TEST_F(ComparisonTest, MoveFromAWrongMemberKeepsTheZerosOfTheStandby) {
  ASSERT_TRUE(wait_for_current_standby());
  clear_grants();
  install_old_data(0);
  for (const std::size_t index : {2, 1, 0}) erase_comparisons(index);
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_replica(2)[kWrongBlock.offset], 0);
  clear_grants();
  commit_epoch(0, 2, {0, 1, 2, 3});
  set_feature_level(FeatureLevel::kLevel5);
  ASSERT_TRUE(wait_for_pair_comparison(0, 2));
  EXPECT_EQ(count_conflicts(0), 1);
  EXPECT_EQ(count_conflicts(2), 1);
}

// A known issue: nothing is compared with the member that a cutover has removed.
TEST_F(ComparisonTest, FullCopyFromAWrongMemberHidesTheDifference) {
  install_old_data(0);
  for (const std::size_t index : {1, 0}) erase_comparisons(index);
  replace_peer(0, 2);
  set_feature_level(FeatureLevel::kLevel5);
  ASSERT_TRUE(wait_for_pair_comparison(0, 2));
  const std::uint64_t conflict_count = count_conflicts(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(conflict_count, 1), "conflict_count");
}

TEST(ConflictTest, ReadErrorsOfEitherMemberHideNoDifference) {
  for (const std::size_t failing_index : {0, 1}) {
    SCOPED_TRACE(failing_index);
    ComparisonZone zone(FeatureLevel::kLevel4);
    zone.upgrade_with_read_errors({failing_index});
    EXPECT_EQ(zone.count_conflicts(0), 1);
    EXPECT_EQ(zone.count_conflicts(1), 1);
  }
}

// A known issue: an unreadable checksum looks like the error marker of a block that both have lost.
TEST_F(ComparisonTest, ReadErrorsOfBothMembersHideADifference) {
  upgrade_with_read_errors({0, 1});
  const std::uint64_t conflict_count = count_conflicts(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(conflict_count, 1), "conflict_count");
}

// The old data is a probe: only a comparison would find it.
TEST_F(ComparisonTest, CopyThatWasBuiltFromNothingIsNotComparedBeforeItsCutover) {
  ASSERT_TRUE(wait_for_current_standby());
  replace_peer(0, 2);
  ASSERT_TRUE(world.run_until([&] { return find_replica(1)->is_cached(); }, 1min));
  replace_peer(0, 1);
  ASSERT_TRUE(world.run_until([&] { return find_replica(2)->is_cached(); }, 1min));
  ASSERT_TRUE(wait_for_current_standby());
  install_old_data(2);
  kill_server(0);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_replica(2)[kWrongBlock.offset], 'x');
}

TEST_F(ComparisonTest, StandbyIsComparedBesideItsStreamAtLevel5) {
  build_wrong_standby();
  ASSERT_TRUE(wait_for_current_standby());
  world.run_for(10s);
  EXPECT_FALSE(find_replica(2)->is_copy_compared());
  set_feature_level(FeatureLevel::kLevel5);
  for (int count = 0; count < 10000 && !find_replica(2)->is_copy_compared(); ++count)
    ASSERT_TRUE(write_value(*volume, {kMiB + count % 256 * kBlockSize, kBlockSize}, 'b'));
  ASSERT_TRUE(wait_for_current_standby());
  world.run_for(1s);
  kill_server(2);
  start_server(2);
  world.run_for(1s);
  EXPECT_TRUE(find_replica(2)->is_copy_compared());
  EXPECT_TRUE(read_replica(2) == read_replica(0));
}

TEST_F(ComparisonTest, SourceOfRelease050MakesACopyUncompared) {
  ASSERT_TRUE(wait_for_current_standby());
  ASSERT_TRUE(find_replica(2)->is_copy_compared());
  pb::BeginCopy begin;
  begin.set_is_standby(true);
  *begin.mutable_config() = config;
  *begin.mutable_history() = find_replica(0)->get_history().get_list();
  begin.set_last_sequence(find_replica(0)->get_stored().last_sequence);
  begin.set_committed_sequence(begin.last_sequence());
  ASSERT_TRUE(get_table(2).prepare_candidate(NodeId(config.primary().node_id()), begin).ok());
  EXPECT_FALSE(find_replica(2)->is_copy_compared());
}

TEST(ConflictTest, ReadsFailUntilAnOperatorChoosesEitherVersion) {
  for (const std::size_t wrong_index : {0, 1}) {
    for (const std::size_t chosen_index : {0, 1}) {
      SCOPED_TRACE(testing::Message() << wrong_index << " " << chosen_index);
      ComparisonZone zone(FeatureLevel::kLevel4);
      zone.install_old_data(wrong_index);
      ASSERT_TRUE(zone.wait_for_current_standby());
      zone.upgrade_old_pair();
      zone.world.run_for(1min);
      EXPECT_EQ(zone.count_conflicts(0), 1);
      EXPECT_EQ(zone.count_conflicts(1), 1);
      EXPECT_EQ(zone.get_read_code(kZeroedRange), StatusCode::kDataLoss);
      EXPECT_EQ(zone.read_value(*zone.volume, kRightBlock), 0);
      ASSERT_TRUE(zone.choose_member(chosen_index));
      EXPECT_EQ(zone.read_value(*zone.volume, kWrongBlock), chosen_index == wrong_index ? 'x' : 0);
      ASSERT_TRUE(zone.wait_for_current_standby());
      EXPECT_TRUE(zone.read_replica(1) == zone.read_replica(0));
      EXPECT_TRUE(zone.read_replica(2) == zone.read_replica(0));
    }
  }
}

TEST_F(ComparisonTest, ConflictOutlastsRestartsUntilItsBlockIsOverwritten) {
  install_old_data(1, kZeroedRange);
  upgrade_old_pair();
  for (const std::size_t index : {0, 1}) {
    kill_server(index);
    start_server(index);
    world.run_for(3s);
  }
  EXPECT_EQ(get_read_code(kWrongBlock), StatusCode::kDataLoss);
  std::vector<ByteRange> data_ranges;
  volume->get_block_status(kZeroedRange,
                           [&](Result<BlockStatus> status) { data_ranges = status->data_ranges; });
  world.run_for(1s);
  EXPECT_EQ(data_ranges, std::vector{kZeroedRange});
  ASSERT_TRUE(write_value(*volume, kWrongBlock, 'b'));
  EXPECT_EQ(read_value(*volume, kWrongBlock), 'b');
  EXPECT_EQ(get_read_code(kRightBlock), StatusCode::kDataLoss);
  trim_range(kZeroedRange);
  EXPECT_EQ(count_conflicts(0) + count_conflicts(1), 0);
}

TEST_F(ComparisonTest, CutoverKeepsTheConflictAndTheRemovedMembersVersion) {
  install_old_data(1);
  upgrade_old_pair();
  replace_peer(0, 2);
  world.run_for(1min);
  EXPECT_EQ(count_conflicts(2), 1);
  EXPECT_EQ(get_read_code(kWrongBlock), StatusCode::kDataLoss);
  EXPECT_TRUE(find_replica(1)->is_former_member());
  EXPECT_EQ(read_replica(1)[kWrongBlock.offset], 'x');
  ASSERT_TRUE(write_value(*volume, kWrongBlock, 'b'));
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 1min));
}

TEST_F(ComparisonTest, ZerosMarkersAndBadBlocksAreNoConflicts) {
  get_store(1).install_blocks(kVolumeId, kWrongBlock.offset,
                              {Buffer::allocate_zeroed(kBlockSize), {}}, Sequence(1));
  get_store(1).install_blocks(kVolumeId, 0, {Buffer::allocate_zeroed(kBlockSize), {0}},
                              Sequence(1));
  ASSERT_TRUE(write_value(*volume, {kMiB, kBlockSize}, 'b'));
  world.run_for(1s);
  corrupt_blocks(0, 'b');
  erase_comparisons(0);
  erase_comparisons(1);
  set_feature_level(FeatureLevel::kLevel5);
  world.run_for(10s);
  EXPECT_EQ(count_conflicts(0) + count_conflicts(1), 0);
  ASSERT_TRUE(wait_for_pair_comparison());
  EXPECT_EQ(count_conflicts(0) + count_conflicts(1), 0);
}

TEST_F(ComparisonTest, ChecksumsOfAnEarlierFormatAreTestedAgainstTheData) {
  IoDispatcher dispatcher(*servers[0].process);
  ChecksumReader reader(*servers[0].process, get_store(0), dispatcher.get_scheduler());
  PageComparison page(reader, get_store(0), get_table(0), *find_replica(0), {}, kMiB, [] {});
  world.run_for(1s);
  pb::ChecksumReply reply;
  reply.set_end_index(page.take_request().end_index());
  for (const char value : {'a', '\0', 'x'}) {
    pb::ChunkChecksums& chunk = *reply.add_chunks();
    chunk.set_index(reply.chunks_size() - 1);
    chunk.mutable_checksums()->Resize(kChunkSize / kBlockSize,
                                      storage::compute_checksum(std::string(kBlockSize, value)));
  }
  page.handle_reply(reply);
  world.run_for(1s);
  const auto differences = page.list_differences(/*includes_conflicts=*/true);
  ASSERT_EQ(differences.size(), 1);
  EXPECT_EQ(differences.begin()->first, 2);
}

// Writes are always in flight, so the members are rarely at the same sequence number.
TEST_F(ComparisonTest, WritesDuringTheComparisonAreNoConflicts) {
  erase_comparisons(0);
  erase_comparisons(1);
  set_feature_level(FeatureLevel::kLevel5);
  for (std::uint64_t count = 0; count < 20000 && !(find_replica(0)->is_pair_compared() &&
                                                   find_replica(1)->is_pair_compared());
       ++count) {
    start_write(*volume, {count % 1024 * kBlockSize, kBlockSize},
                static_cast<char>('b' + count / 1024));
    world.run_for(50us);
    ASSERT_EQ(count_conflicts(0) + count_conflicts(1), 0);
  }
  EXPECT_TRUE(wait_for_pair_comparison());
}

// The link stalls the write, and passes the smaller messages of the comparison.
TEST_F(ComparisonTest, WriteThatOnlyThePrimaryHasIsNoConflict) {
  erase_comparisons(0);
  erase_comparisons(1);
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'b'));
  const Sequence sequence = find_replica(0)->get_stored().last_sequence;
  world.get_fabric().block_link(get_host(0), get_host(1), /*max_frame_size=*/kBlockSize);
  start_write(*volume, {kMiB, kMaxIoSize}, 'c');
  ASSERT_TRUE(
      world.run_until([&] { return find_replica(0)->get_stored().last_sequence > sequence; }, 1s));
  set_feature_level(FeatureLevel::kLevel5);
  world.run_for(300ms);
  EXPECT_EQ(count_conflicts(0) + count_conflicts(1), 0);
  world.get_fabric().heal();
  EXPECT_TRUE(wait_for_pair_comparison());
}

TEST_F(ComparisonTest, NewPairIsComparedOnceAndThenSendsNothing) {
  set_feature_level(FeatureLevel::kLevel5);
  world.run_for(1min);
  EXPECT_EQ(get_recovery_bytes(0) + get_recovery_bytes(1), 0);
  replace_peer(0, 2);
  ASSERT_TRUE(wait_for_pair_comparison(0, 2));
  world.run_for(1min);
  const std::uint64_t byte_count = get_recovery_bytes(0) + get_recovery_bytes(2);
  world.run_for(10min);
  EXPECT_EQ(get_recovery_bytes(0) + get_recovery_bytes(2), byte_count);
}

// Both members have cut the snapshot at level 4, the mirror with old data in one block.
class SnapshotConflictTest : public ServerSnapshotTest {
 protected:
  SnapshotConflictTest() : ServerSnapshotTest(FeatureLevel::kLevel4) {}

  void SetUp() override {
    ASSERT_TRUE(write_value(volume_, kSecond, 'a'));
    create_wrong_snapshot(1);
    set_feature_level(FeatureLevel::kLevel5);
    world.run_for(5s);
  }
  void create_wrong_snapshot(std::uint64_t id) {
    create_snapshot(id);
    const ImageId image{kVolumeId, SnapshotId(id)};
    get_store(1).install_blocks(image, kFirst.offset,
                                {Buffer::copy_from(std::string(kBlockSize, 'x')), {}}, Sequence(1));
    for (const std::size_t index : {0, 1}) {
      pb::HeldSnapshot snapshot = *get_table(index).get_snapshots().find_snapshot(image);
      snapshot.clear_is_compared();
      get_table(index).get_snapshots().update_snapshot(kVolumeId, snapshot);
    }
  }
  ReplicaTable& get_table(std::size_t index) {
    return servers[index].shard->get_node()->get_replicas();
  }
  void choose_member(std::size_t index) {
    pb::ConfigUpdate update;
    pb::ConflictChoice& choice = *update.add_conflict_choices();
    choice.set_volume_id(kVolumeId);
    choice.set_epoch(config.epoch());
    choice.set_node_id(servers[index].member.node_id());
    for (const pb::Member& member : {config.primary(), config.mirror()})
      send_update(std::ranges::find(servers, member.node_id(),
                                    [](const Server& server) { return server.member.node_id(); }) -
                      servers.begin(),
                  update);
    world.run_for(30s);
  }
};

TEST_F(SnapshotConflictTest, ReadsFailOnBothMembersUntilAnOperatorChooses) {
  for (const std::size_t index : {0, 1}) {
    EXPECT_EQ(get_error_code(index, make_request(1, kFirst)), StatusCode::kDataLoss);
    EXPECT_EQ(read_snapshot(index, 1, kSecond), 'a');
  }
  choose_member(0);
  publish_plan();
  for (const std::size_t index : {0, 1}) EXPECT_EQ(read_snapshot(index, 1, kFirst), 0);
}

class MultipleSnapshotConflictTest : public SnapshotConflictTest {
 protected:
  void SetUp() override {
    for (const std::uint64_t id : {1, 2, 3}) create_wrong_snapshot(id);
    set_feature_level(FeatureLevel::kLevel5);
    world.run_for(5s);
  }
};

// The fetch that follows a choice is started by hand, while the other two conflicts remain.
TEST_F(MultipleSnapshotConflictTest, FetchUsesNoBaseWithAConflict) {
  SnapshotIndex& chosen_index = get_table(0).get_snapshots();
  const ImageId image(kVolumeId, SnapshotId(1));
  pb::HeldSnapshot snapshot = *chosen_index.find_snapshot(image);
  snapshot.clear_conflict_length();
  chosen_index.update_snapshot(kVolumeId, snapshot);
  get_table(1).get_snapshots().delete_snapshot(image);
  publish_plan();
  world.run_for(30s);
  ASSERT_NE(find_cut_id(1, 1), 0);
  EXPECT_EQ(read_stored(1, image, kFirst), 0);
}

TEST_F(MultipleSnapshotConflictTest, ChoiceReplacesEverySnapshot) {
  choose_member(0);
  publish_plan();
  for (const std::uint64_t id : {1, 2, 3}) EXPECT_EQ(read_snapshot(1, id, kFirst), 0);
}

TEST_F(SnapshotConflictTest, RevertMakesTheMembersCompareTheirHeadsAgain) {
  ASSERT_EQ(revert_volume(1), pb::SNAPSHOT_NOT_REFUSED);
  world.run_for(5s);
  for (const std::size_t index : {0, 1}) EXPECT_EQ(find_replica(index)->get_conflict_count(), 1);
}

TEST_F(SnapshotConflictTest, ChoiceOfAMemberThatLacksTheSnapshotDeletesNoCopy) {
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  world.run_for(30s);
  EXPECT_EQ(find_cut_id(2, 1), 0);
  choose_member(2);
  EXPECT_NE(find_cut_id(0, 1), 0);
  choose_member(0);
  EXPECT_EQ(read_stored(2, {kVolumeId, SnapshotId(1)}, kFirst), 0);
}

}  // namespace
}  // namespace bulkhead
