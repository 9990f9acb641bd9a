#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Every block is bad on node 0, which has been copied to node 2 while node 1 was away. Node 1 is
// retained, and still away.
class ErrorMarkerTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kAllBlocks{0, kVolumeSize};

  void SetUp() override {
    ASSERT_TRUE(write_value(volume_, kAllBlocks, 'a'));
    world.run_for(10s);
    kill_server(1);
    corrupt_blocks(0, 'a');
    world.run_for(100ms);
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    ASSERT_TRUE(proposals.back().retains_removed_member());
    config.set_retained_node_id(servers[1].member.node_id());
    commit_epoch(0, 2, {0, 2});
    world.run_for(1s);
  }

  AttachedVolume& volume_ = open_client();
};

TEST_F(ErrorMarkerTest, ThousandMarkersAreHealedOnBothMembersBeforeTheRelease) {
  start_server(1);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::RELEASE_RETAINED));
  kill_server(1);
  kill_server(0);
  config.clear_retained_node_id();
  commit_epoch(2, 0, {2});
  EXPECT_EQ(read_value(volume_, kAllBlocks), 'a');
}

TEST_F(ErrorMarkerTest, PrimaryThatHasLostTheListReleasesOnlyAfterItsPeerHasHealed) {
  pb::ReplicaRecord record = find_replica(0)->get_record();
  record.clear_markers();
  servers[0].shard->get_store()->set_replica_metadata(find_replica(0)->get_id(),
                                                      record.SerializeAsString());
  world.run_for(1s);
  kill_server(0);
  start_server(0);
  world.run_for(1s);
  kill_server(2);
  world.run_for(70s);
  start_server(2);
  world.run_for(5s);
  EXPECT_FALSE(has_proposal(pb::Proposal::RELEASE_RETAINED));
  start_server(1);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::RELEASE_RETAINED));
  kill_server(1);
  EXPECT_EQ(read_value(volume_, kAllBlocks), 'a');
}

TEST_F(ErrorMarkerTest, MoveThatFindsABadBlockAfterItsSealKeepsThePeersCopy) {
  servers[0].grants.clear_copies();
  ASSERT_TRUE(write_value(volume_, {0, kBlockSize}, 'b'));
  world.run_for(10s);
  corrupt_blocks(0, 'b');
  // Node 1 stands in for a fourth server.
  servers[1].medium->restore({});
  start_server(1);
  world.run_for(1s);
  proposals.clear();
  // The whole volume fits into the final pass.
  grant_copy(0, 1, pb::CopyGrant::MOVE, 100 * kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::UNSEAL));
  EXPECT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 2});
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 1, {0, 1, 2});
  EXPECT_EQ(read_value(volume_, {0, kBlockSize}), 'b');
}

// Some of these writes begin or end a log batch.
TEST_F(ErrorMarkerTest, PowerLossKeepsABlockListedExactlyIfItLosesTheWrite) {
  for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kMiB) {
    const Sequence sequence = find_replica(2)->get_stored().last_sequence + 1;
    const PendingWrite write = start_write(volume_, {offset, kMiB}, 'b');
    const Store& store = *servers[2].shard->get_store();
    ASSERT_TRUE(
        world.run_until([&] { return find_replica(2)->get_stored().last_sequence == sequence; }));
    const std::uint64_t position = store.get_durable_position();
    ASSERT_TRUE(world.run_until([&] { return store.get_durable_position() > position; }));
    kill_server(2);
    start_server(2);
    ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr; }));
    EXPECT_EQ(find_replica(2)->is_block_retained(offset),
              find_replica(2)->get_stored().last_sequence < sequence);
    ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
    world.run_for(1s);
  }
}

}  // namespace
}  // namespace bulkhead
