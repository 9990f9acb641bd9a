#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "recovery/dirty_blocks.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// The volume has more chunks than one turn may visit. Their blocks take no memory.
class LargeVolumeTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr std::uint64_t kLargeSize = sim::kMaxTurnWork * 5 / 4 * kChunkSize;
  static constexpr ByteRange kLastBlock{kLargeSize - kBlockSize, kBlockSize};

  LargeVolumeTest() : ScriptedZone({.volume_size = kLargeSize}) {
    fill_chunks(/*has_data=*/false);
    BULKHEAD_CHECK(write_value(volume_, kLastBlock, 'a'));
    world.run_for(10s);
    world.set_long_turn_handler([this](const std::string&, std::uint64_t work) {
      long_turn_work_ = std::max(long_turn_work_, work);
    });
  }
  ~LargeVolumeTest() override { set_injected_bugs(""); }

  Store& get_store(std::size_t index) { return *servers.at(index).shard->get_store(); }

  std::uint64_t get_recovery_bytes(std::size_t index) {
    return world.get_fabric().get_byte_count(servers.at(index).member.recovery_address());
  }

  // An error marker counts as data.
  void fill_chunks(bool has_data) {
    ReadResult content{Buffer::allocate_zeroed(kBlockSize)};
    for (std::uint64_t offset = 0; offset < kLargeSize; offset += kChunkSize) {
      if (has_data) content.bad_blocks = {offset};
      for (const std::size_t index : {0, 1})
        get_store(index).install_blocks(kVolumeId, offset, content, Sequence(1));
      if (offset % kGiB == 0) world.run_for(200ms);
    }
    world.run_for(10s);
    long_turn_work_ = 0;  // No client or copy submits this many records in one turn.
  }

  bool create_standby() {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    return world.run_until([this] {
      const auto& copies = servers[0].report.copies();
      return !copies.empty() && copies[0].state() == pb::CopyReport::CAUGHT_UP;
    });
  }

  bool trim_volume() {
    std::optional<Status> status;
    volume_.write_zeros({0, kLargeSize}, [&](const Status& result) { status = result; });
    BULKHEAD_CHECK(world.run_until([&] { return status.has_value(); }));
    world.run_for(10s);
    return status->ok();
  }

  AttachedVolume& volume_ = open_client();
  std::uint64_t long_turn_work_ = 0;
};

TEST_F(LargeVolumeTest, StandbyIsBuiltInShortTurnsAndPromotedAtOnce) {
  ASSERT_TRUE(create_standby());
  world.run_for(1s);
  kill_server(0);
  world.run_for(1s);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(world.run_until([this] { return !servers[1].report.copies().empty(); }));
  EXPECT_TRUE(world.run_until([this] { return has_proposal(pb::Proposal::CUTOVER); }, 100ms));
  commit_epoch(1, 2, {1, 2});
  EXPECT_EQ(read_value(volume_, kLastBlock), 'a');
  world.run_for(10s);
  EXPECT_EQ(long_turn_work_, 0);
}

TEST_F(LargeVolumeTest, NewCopyReceivesNoEmptyChunk) {
  ASSERT_TRUE(create_standby());
  EXPECT_LT(get_recovery_bytes(2), 64 * kKiB);
  EXPECT_EQ(long_turn_work_, 0);
}

TEST_F(LargeVolumeTest, FormerMemberReceivesALongTrimInRuns) {
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  commit_epoch(0, 2, {0, 1, 2});
  ASSERT_TRUE(world.run_until([this] { return is_released(1); }));
  ASSERT_TRUE(write_value(volume_, kLastBlock, 'b'));
  // The source is left with what a trim of data leaves: empty chunks with a later version.
  const Sequence version = get_store(0).find_replica(kVolumeId)->last_sequence;
  for (std::uint64_t offset = 0; offset < kLargeSize; offset += kChunkSize) {
    get_store(0).install_blocks(kVolumeId, offset, {}, version);
    if (offset % kGiB == 0) world.run_for(200ms);
  }
  world.run_for(10s);
  long_turn_work_ = 0;
  grant_copy(0, 1, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(get_store(1).get_stored_bytes(kVolumeId), 0);
  EXPECT_GT(get_recovery_bytes(1), kLargeSize / kChunkSize / kMaxEmptyRunLength);
  EXPECT_LT(get_recovery_bytes(1), kLargeSize / kChunkSize);  // A byte for each chunk.
  EXPECT_EQ(long_turn_work_, 0);
}

TEST_F(LargeVolumeTest, ControlUnsplitTrimTakesALongTurn) {
  fill_chunks(/*has_data=*/true);
  set_injected_bugs("unsplit_trim");
  ASSERT_TRUE(trim_volume());
  EXPECT_GT(long_turn_work_, 0);
}

TEST_F(LargeVolumeTest, IsTrimmedInShortTurns) {
  fill_chunks(/*has_data=*/true);
  ASSERT_EQ(get_store(1).get_stored_bytes(kVolumeId), kLargeSize);
  ASSERT_TRUE(trim_volume());
  EXPECT_EQ(get_store(1).get_stored_bytes(kVolumeId), 0);
  EXPECT_EQ(read_value(volume_, kLastBlock), 0);
  EXPECT_EQ(long_turn_work_, 0);
}

TEST_F(LargeVolumeTest, IsDeletedAndCreatedAgainInShortTurns) {
  ASSERT_TRUE(create_standby());
  servers[0].grants.clear_copies();
  world.run_for(30s);
  servers[2].process->post(
      {}, [this] { servers[2].shard->get_node()->get_replicas().evict_candidate(kVolumeId); });
  ASSERT_TRUE(world.run_until([this] { return find_replica(2) == nullptr; }));
  pb::BeginCopy begin;
  *begin.mutable_config() = config;
  servers[2].process->post({}, [&] {
    std::ignore = servers[2].shard->get_node()->get_replicas().prepare_candidate(
        NodeId(config.primary().node_id()), begin);
  });
  EXPECT_TRUE(create_standby());
  EXPECT_EQ(long_turn_work_, 0);
}

}  // namespace
}  // namespace bulkhead
