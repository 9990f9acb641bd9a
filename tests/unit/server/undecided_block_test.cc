// A bad block of which the removed member holds a write that was never acknowledged ("Bad blocks"
// in docs/internals/replication.md).

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class UndecidedBlockTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kRange{0, kBlockSize};

  void SetUp() override {
    ASSERT_TRUE(write_value(writer_, kRange, 'a'));
    world.run_for(10s);
  }

  // Afterwards node 1 is away with 'b', and node 0 has 'a' and a new attachment.
  void strand_write_on_mirror() {
    servers[0].medium->get_options().is_hung = true;
    start_write(writer_, kRange, 'b');
    world.run_for(50ms);
    kill_server(1);
    kill_server(0);
    servers[0].medium->get_options().is_hung = false;
    start_server(0);
    remove_peer(0);
    force_new_attachment({0});
    world.run_for(2s);
    ASSERT_EQ(find_replica(0)->get_stored().last_sequence, 1);
  }

  void remirror(std::size_t source, std::size_t target) {
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    commit_epoch(source, target, {source, target});
    servers.at(source).grants.clear_copies();
  }

  // Node 2 is a complete candidate with 'a' intact, which node 0 has lost and marked.
  void complete_standby_of_marked_block() {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(5s);
    servers[0].grants.clear_copies();
    world.run_for(2s);
    strand_write_on_mirror();
    // An error marker has no checksum, by which node 0 could take the block back.
    Store& store = *servers[0].shard->get_store();
    store.repair_blocks(kVolumeId, kRange.offset,
                        {Buffer::allocate_zeroed(kBlockSize), {kRange.offset}});
    store.mark_bad_blocks(kVolumeId, {&kRange.offset, 1}, {.sequence = Sequence(1)});
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers[0].grants.clear_copies();
  }

  // A second call undoes it, as a transient error ends.
  void toggle_damage() {
    if (damaged_offsets_.empty()) {
      for (const auto& [offset, block] : servers[0].medium->get_image()) {
        if (block && std::ranges::count(*block, 'a') == kBlockSize) {
          intact_blocks_.push_back(block);
          damaged_offsets_.push_back(offset);
        }
      }
      return corrupt_blocks(0, 'a');
    }
    for (std::size_t index = 0; index < damaged_offsets_.size(); ++index) {
      servers[0].medium->write(damaged_offsets_[index], *intact_blocks_[index]);
    }
    damaged_offsets_.clear();
  }

  AttachedVolume& writer_ = open_client();
  std::vector<std::uint64_t> damaged_offsets_;
  std::vector<sim::Medium::BlockPointer> intact_blocks_;
};

TEST_F(UndecidedBlockTest, UnacknowledgedWriteIsTakenAfterTwoCutoversThatCopiedTheMark) {
  strand_write_on_mirror();
  toggle_damage();
  remirror(0, 2);
  world.run_for(1s);
  kill_server(2);
  world.run_for(2s);
  remirror(0, 3);
  start_server(1);
  EXPECT_EQ(read_value(open_client(), kRange), 'b');
}

TEST_F(UndecidedBlockTest, CandidateWithTheIntactBlockReturnsItOnlyOnceThePairHasIt) {
  complete_standby_of_marked_block();
  kill_server(0);
  commit_epoch(0, 2, {2});
  commit_epoch(2, 0, {2});
  world.run_for(100ms);
  remove_peer(2);
  AttachedVolume& reader = open_client();
  const PendingRead read = start_read(reader, kRange);
  world.run_for(5s);
  ASSERT_FALSE(read->has_value()) << "the mark of node 0 would let node 1 replace the block";

  remirror(2, 3);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 10s));
  EXPECT_EQ((**read)->as_string_view().front(), 'a');
  start_server(0);
  start_server(1);
  EXPECT_TRUE(world.run_until([&] { return is_released(0); }, 60s));
  EXPECT_EQ(read_value(reader, kRange), 'a');
}

TEST_F(UndecidedBlockTest, UnacknowledgedWriteIsTakenAfterTheIntactCandidateIsLost) {
  complete_standby_of_marked_block();
  kill_server(2);
  commit_epoch(0, 2, {0});
  world.run_for(2s);
  remirror(0, 3);
  start_server(1);
  EXPECT_EQ(read_value(open_client(), kRange), 'b');
}

TEST_F(UndecidedBlockTest, SecondAttemptKeepsTheIntactBlockUnderTheMark) {
  complete_standby_of_marked_block();
  commit_epoch(0, 1, {0, 2});
  proposals.clear();
  world.run_for(2s);
  remirror(0, 2);
  EXPECT_EQ(read_value(open_client(), kRange), 'a');
}

TEST_F(UndecidedBlockTest, BlockThatIsReadableOnlyForAMomentDoesNotChange) {
  strand_write_on_mirror();
  toggle_damage();
  remirror(0, 2);
  world.run_for(1s);
  kill_server(2);
  world.run_for(60s);
  toggle_damage();
  AttachedVolume& reader = open_client();
  const PendingRead read = start_read(reader, kRange);
  world.run_for(100ms);
  toggle_damage();
  start_server(1);
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 10s));
  world.run_for(20s);
  EXPECT_EQ(read_value(reader, kRange), (**read)->as_string_view().front());
}

TEST_F(UndecidedBlockTest, LostUnacknowledgedWriteLeadsBackToTheAcknowledgedBlock) {
  kill_server(1);
  toggle_damage();
  remirror(0, 2);
  world.run_for(1s);
  ASSERT_TRUE(write_value(writer_, {kChunkSize, kBlockSize}, 'c'));
  start_write(writer_, kRange, 'b');
  ASSERT_TRUE(
      world.run_until([&] { return find_replica(0)->find_uncommitted_write(kRange) != 0; }));
  kill_server(2);
  force_new_attachment({0});
  world.run_for(10s);
  corrupt_blocks(0, 'b');

  remirror(0, 3);
  start_server(2);
  world.run_for(10s);
  start_server(1);
  EXPECT_EQ(read_value(open_client(), kRange), 'a');
}

TEST_F(UndecidedBlockTest, LoneMemberAsksAFormerMemberForABlockThatWentBadLater) {
  kill_server(1);
  world.run_for(2s);
  remirror(0, 2);
  world.run_for(1s);
  kill_server(2);
  start_server(1);
  toggle_damage();
  world.run_for(2s);
  EXPECT_EQ(read_value(writer_, kRange), 'a');
}

TEST_F(UndecidedBlockTest, CompleteCopyThatWasNeverAMemberCannotDeclareTheBlockLost) {
  kill_server(1);
  toggle_damage();
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  world.run_for(2s);
  commit_epoch(0, 1, {0, 2});
  world.run_for(30s);
  ASSERT_TRUE(find_replica(2)->is_former_member());

  grant_copy(0, 3, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  kill_server(3);
  commit_epoch(0, 3, {0, 2});
  world.run_for(30s);
  ASSERT_EQ(find_replica(0)->get_former_members().size(), 1);
  EXPECT_TRUE(find_replica(0)->needs_former_members());
}

}  // namespace
}  // namespace bulkhead
