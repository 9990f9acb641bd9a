// A bad block keeps the checksum of its lost content, and any image of the pair may supply it.

#include <gtest/gtest.h>

#include "storage/engine/format.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class LostChecksumTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kBlock{0, kBlockSize};

  LostChecksumTest() : ScriptedZone({.feature_level = FeatureLevel::kLevel4}) {}

  void SetUp() override {
    ASSERT_TRUE(write_value(writer_, kBlock, 'a'));
    world.run_for(10s);
  }

  void copy_volume(std::size_t source, std::size_t target, pb::CopyGrant::Purpose purpose) {
    grant_copy(source, target, purpose, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    commit_epoch(source, target, {source, target});
    world.run_for(1s);
  }
  // No member knows of it afterwards.
  void create_standby(std::size_t index) {
    grant_copy(0, index, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(10s);
    servers[0].grants.clear_copies();
    world.run_for(2s);
  }
  std::vector<std::uint32_t> read_lost_checksums(std::size_t index) {
    std::optional<std::vector<std::uint32_t>> checksums;
    servers.at(index).shard->get_store()->read(
        kVolumeId, kBlock, [&](const ReadResult& content) { checksums = content.lost_checksums; });
    BULKHEAD_CHECK(world.run_until([&] { return checksums.has_value(); }));
    return *checksums;
  }
  std::uint64_t get_lost_count(std::size_t index) {
    return servers.at(index).shard->get_node()->get_repairer().get_lost_count();
  }

  const std::vector<std::uint32_t> checksums_{
      storage::compute_block_checksum(std::string(kBlockSize, 'a'))};
  AttachedVolume& writer_ = open_client();
};

TEST_F(LostChecksumTest, StandbySuppliesABlockThatBothMembersHaveLost) {
  create_standby(2);
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'a');
  EXPECT_EQ(read_value(writer_, kBlock), 'a');
  world.run_for(5s);
  EXPECT_TRUE(read_lost_checksums(1).empty());
  EXPECT_EQ(get_lost_count(0) + get_lost_count(1), 0);
}

TEST_F(LostChecksumTest, StandbySuppliesABlockWhileThePeerIsAway) {
  create_standby(2);
  kill_server(1);
  corrupt_blocks(0, 'a');
  EXPECT_EQ(read_value(writer_, kBlock), 'a');
}

TEST_F(LostChecksumTest, StandbyThatReturnsAfterAFailedReadSuppliesTheNextOne) {
  create_standby(2);
  kill_server(2);
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'a');
  ASSERT_EQ(read_value(writer_, kBlock), std::nullopt);
  start_server(2);
  world.run_for(100ms);
  EXPECT_EQ(read_value(writer_, kBlock), 'a');
}

TEST_F(LostChecksumTest, ReadWaitsForARunningStandbyThatItCannotReach) {
  create_standby(2);
  for (const std::size_t index : {0, 1}) {
    corrupt_blocks(index, 'a');
    world.get_fabric().block_link(get_host(index), get_host(2));
  }
  const PendingRead read = start_read(writer_, kBlock);
  world.run_for(20s);
  world.get_fabric().unblock_link(get_host(0), get_host(2));
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 60s));
  EXPECT_TRUE((*read)->ok());
}

TEST_F(LostChecksumTest, CachedCopySuppliesABlockThatBothMembersHaveLost) {
  copy_volume(0, 2, pb::CopyGrant::MOVE);
  publish_config({1});
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 30s));
  commit_epoch(2, 0, {0, 2});  // The members forget their former members.
  world.run_for(10s);
  for (const std::size_t index : {0, 2}) corrupt_blocks(index, 'a');
  EXPECT_EQ(read_value(writer_, kBlock), 'a');
}

TEST_F(LostChecksumTest, OutdatedStandbySuppliesNothingAndTheReadFails) {
  create_standby(2);
  ASSERT_TRUE(write_value(writer_, kBlock, 'b'));
  world.run_for(10s);
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'b');
  const PendingRead read = start_read(writer_, kBlock);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 5s));
  EXPECT_FALSE((*read)->ok());
  EXPECT_EQ(get_lost_count(0), 1);
}

TEST_F(LostChecksumTest, ScrubCountsALossOnlyAfterTheSearch) {
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'a');
  EXPECT_TRUE(world.run_until([&] { return get_lost_count(0) + get_lost_count(1) > 0; }, 90s));
}

TEST_F(LostChecksumTest, MemberWithoutAChecksumUsesThatOfItsPeer) {
  create_standby(2);
  world.get_fabric().block_link(get_host(1), get_host(2));  // The peer cannot repair itself.
  corrupt_blocks(1, 'a');
  servers[0].shard->get_store()->repair_blocks(kVolumeId, 0,
                                               {Buffer::allocate_zeroed(kBlockSize), {0}});
  const PendingRead read = start_read(writer_, kBlock);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 5s));
  ASSERT_TRUE((*read)->ok());
  EXPECT_EQ((**read)->as_string_view(), std::string(kBlockSize, 'a'));
}

// The rejoin sends a write whose only content is lost, to a peer that has an error marker.
TEST_F(LostChecksumTest, CatchUpKeepsTheChecksumOfAnUnchangedBlock) {
  kill_server(1);
  corrupt_blocks(0, 'a');
  copy_volume(0, 2, pb::CopyGrant::REMIRROR);
  ASSERT_EQ(read_lost_checksums(2), checksums_);
  ASSERT_TRUE(write_value(writer_, {kChunkSize, kBlockSize}, 'c'));
  strand_write([&] { start_write(writer_, kBlock, 'b'); }, /*primary=*/0, /*mirror=*/2);
  world.run_for(10ms);
  get_client_process(0).crash();
  kill_server(2);
  world.get_fabric().unblock_link(get_host(0), get_host(2));
  world.get_fabric().unblock_link(get_host(2), get_host(0));
  world.run_for(10s);
  corrupt_blocks(0, 'b');
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_paired(); }, 30s));
  EXPECT_EQ(read_lost_checksums(2), checksums_);
  start_server(1);
  EXPECT_EQ(read_value(open_client(), kBlock), 'a');
}

TEST_F(LostChecksumTest, ScrubPassIsOverdueOnlyWhileItIsHeldUp) {
  const auto get_overdue_time = [&] {
    return servers[1].shard->get_node()->get_scrubber().get_overdue_time();
  };
  world.run_for(5min);
  EXPECT_EQ(get_overdue_time(), 0s);
  servers[1].medium->get_options().is_hung = true;
  world.run_for(5min);
  EXPECT_GT(get_overdue_time(), 3min);
  servers[1].medium->get_options().is_hung = false;
  world.run_for(1s);
  EXPECT_EQ(get_overdue_time(), 0s);
}

}  // namespace
}  // namespace bulkhead
