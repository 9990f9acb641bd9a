// Data that a replica must not vouch for, overwrite or roll back without evidence.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kRange{0, kBlockSize};

class UnprovenDataTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_value(writer_, kRange, 'a'));
    world.run_for(10s);  // The block leaves the log.
  }

  void remirror(std::size_t source, std::size_t target) {
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    commit_epoch(source, target, {source, target});
    servers.at(source).grants.clear_copies();
  }

  // Afterwards node 1 is down. Node 0 alone has a write to `range`, whose first block is 'b',
  // and whose writer is fenced.
  void strand_write_on_primary(ByteRange range) {
    std::string data(range.length, 'c');
    data.replace(0, kBlockSize, kBlockSize, 'b');
    strand_write(
        [&] { writer_.write(range.offset, Buffer::copy_from(data), [](const Status&) {}); });
    world.run_for(50ms);
    kill_server(1);
    world.get_fabric().heal();
    force_new_attachment({0});
    world.run_for(10s);
    ASSERT_NE(find_replica(0)->find_uncommitted_write(range), 0);
  }

  // Node 2 completes a copy from node 0 and goes down before it hears that it is a member. Node 0
  // then loses the blocks of `value`, and is copied to node 3.
  void lose_block_after_unheard_cutover(char value) {
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers[0].grants.clear_copies();
    kill_server(2);
    commit_epoch(0, 2, {0});
    world.run_for(2s);
    corrupt_blocks(0, value);
    remirror(0, 3);
    world.run_for(1s);
    ASSERT_EQ(find_replica(3)->get_bad_block_count(), 1);
  }

  // Nodes 0 and 2 become the members, with marks on kRange from the pair of node 1, which is down.
  void inherit_bad_block() {
    corrupt_blocks(0, 'b');
    remirror(0, 2);
    world.run_for(1s);
    ASSERT_TRUE(find_replica(0)->is_paired());
    ASSERT_EQ(find_replica(2)->get_bad_block_count(), 1);
  }

  // The member `index` has a write to kRange that its peer lacks, and loses its content.
  void lose_unreplicated_write(std::size_t index) {
    kill_server(2 - index);
    world.run_for(100ms);
    servers.at(index).shard->get_node()->get_replicas().append_write(
        *find_replica(index), kRange, Buffer::copy_from(std::string(kBlockSize, 'd')), {});
    world.run_for(10s);
    corrupt_blocks(index, 'd');
    start_server(2 - index);
  }

  AttachedVolume& writer_ = open_client();
};

class BlankReplicaTest : public testing::Test, public ScriptedZone {};

TEST_F(BlankReplicaTest, ReplicaCreatedAfterAnUnnoticedRollbackDoesNotReleaseItsPeer) {
  ASSERT_TRUE(write_value(open_client(), kRange, 'a'));
  kill_server(0);  // Before its committed sequence is durable.
  kill_server(1);
  // Node 2 stands for the mirror, with a disk image from before the volume's creation.
  *config.mutable_mirror() = servers[2].member;
  force_new_attachment({2});
  world.run_for(3s);
  grant_copy(2, 3, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(2, 3, {2, 3});
  world.run_for(1s);
  start_server(0);
  world.run_for(30s);
  ASSERT_FALSE(is_released(0));
  EXPECT_EQ(find_replica(0)->decide_release(), Disposal::kKeepLaterWrites);
}

TEST_F(BlankReplicaTest, EmptyFormerMemberSuppliesTheBlockOfALostFirstWrite) {
  kill_server(1);
  world.run_for(100ms);
  // The volume's first write has reached only the primary.
  servers[0].shard->get_node()->get_replicas().append_write(
      *find_replica(0), kRange, Buffer::copy_from(std::string(kBlockSize, 'b')), {});
  force_new_attachment({0});
  world.run_for(10s);
  corrupt_blocks(0, 'b');
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 2});
  servers[0].grants.clear_copies();
  world.run_for(1s);
  ASSERT_EQ(find_replica(2)->get_bad_block_count(), 1);
  start_server(1);
  world.run_for(20s);
  EXPECT_EQ(read_value(open_client(), kRange), 0);
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
}

TEST_F(UnprovenDataTest, BlockThatGoesBadDuringACatchUpEndsEqualOnBothMembers) {
  strand_write_on_primary({0, kMiB});
  servers[0].grants.set_standing_rejoin_rate(4 * kMiB);
  AttachedVolume& reader = open_client();
  world.run_for(2s);
  start_server(1);
  ASSERT_TRUE(world.run_until([&] { return servers[0].report.rejoin_bytes_total() > 0; }));
  // The congestion pauses the catch-up, so the repair's request precedes its last pieces.
  world.get_fabric().block_link(get_host(0), get_host(1));
  corrupt_blocks(0, 'b');
  start_read(reader, kRange);
  world.run_for(100ms);
  ASSERT_EQ(find_replica(1)->get_stored().last_sequence, 1);
  world.get_fabric().unblock_link(get_host(0), get_host(1));
  const std::optional<char> value = read_value(reader, kRange);
  ASSERT_TRUE(value);

  commit_epoch(1, 0, {0, 1});
  world.run_for(2s);
  EXPECT_EQ(read_value(open_client(), kRange), value);
}

TEST_F(UnprovenDataTest, CatchUpOfABadBlockKeepsThePeersContent) {
  strand_write_on_primary({0, 2 * kBlockSize});
  corrupt_blocks(0, 'b');
  start_server(1);
  AttachedVolume& reader = open_client();
  EXPECT_EQ(read_value(reader, kRange), 'a');
  EXPECT_EQ(read_value(reader, {kBlockSize, kBlockSize}), 'c');
  EXPECT_EQ(find_replica(0)->get_bad_block_count() + find_replica(1)->get_bad_block_count(), 0);
}

TEST_F(UnprovenDataTest, CatchUpOfABadBlockKeepsThePeersInheritedMark) {
  strand_write_on_primary(kRange);  // Node 1 differs by this write, so the repair needs a write.
  inherit_bad_block();
  lose_unreplicated_write(0);
  EXPECT_TRUE(world.run_until([&] { return find_replica(0)->is_paired(); }, 20s));
  world.run_for(11min);  // Longer than a repair waits for a former member.
  start_server(1);
  world.run_for(30s);
  EXPECT_EQ(read_value(open_client(), kRange), 'a');
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
  EXPECT_EQ(find_replica(0)->get_bad_block_count() + find_replica(2)->get_bad_block_count(), 0);
}

TEST_F(UnprovenDataTest, CatchUpDuringAnAuditKeepsThePeersOwnMark) {
  kill_server(1);
  remirror(0, 2);
  world.run_for(10s);
  corrupt_blocks(2, 'a');
  for (const std::size_t index : {0, 2}) {
    servers.at(index).shard->get_node()->get_replicas().set_audit(*find_replica(index),
                                                                  pb::AUDIT_READING);
  }
  lose_unreplicated_write(0);
  servers[0].shard->get_node()->get_replicas().set_audit(*find_replica(0), pb::AUDIT_READING);
  EXPECT_TRUE(world.run_until([&] { return find_replica(0)->is_paired(); }, 20s));
  start_server(1);
  world.run_for(30s);
  EXPECT_EQ(read_value(open_client(), kRange), 'a');
}

TEST_F(UnprovenDataTest, CatchUpFromTheMirrorKeepsThePrimarysInheritedMark) {
  strand_write_on_primary(kRange);
  inherit_bad_block();
  lose_unreplicated_write(2);
  start_server(1);
  world.run_for(30s);
  EXPECT_EQ(read_value(open_client(), kRange), 'a');
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
}

TEST_F(UnprovenDataTest, CatchUpDoesNotReplaceABlockThatThePeerHasJustRepaired) {
  ASSERT_TRUE(write_value(writer_, kRange, 'b'));
  world.run_for(10s);
  kill_server(1);
  force_new_attachment({0});
  world.run_for(1s);
  inherit_bad_block();
  kill_server(2);
  world.run_for(100ms);
  std::string data(kMiB, 'e');
  data.replace(0, kBlockSize, kBlockSize, 'd');
  servers[0].shard->get_node()->get_replicas().append_write(*find_replica(0), {0, kMiB},
                                                            Buffer::copy_from(data), {});
  servers[0].grants.set_standing_rejoin_rate(128 * kKiB);
  world.run_for(10s);
  corrupt_blocks(0, 'd');
  const std::uint64_t sent_bytes = servers[0].report.rejoin_bytes_total();
  const Sequence sequence = find_replica(0)->get_stored().last_sequence;
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return servers[0].report.rejoin_bytes_total() > sent_bytes; }));
  start_server(1);
  ASSERT_TRUE(world.run_until([&] { return find_replica(2)->get_bad_block_count() == 0; }));
  ASSERT_LT(find_replica(2)->get_stored().last_sequence, sequence);
  kill_server(1);
  world.run_for(60s);
  EXPECT_EQ(read_value(open_client(), kRange), 'b');
}

TEST_F(UnprovenDataTest, CopyDoesNotOverwriteAMemberThatMissedItsCutover) {
  strand_write_on_primary({kBlockSize, kBlockSize});  // The copy's chunk is therefore dirty.
  lose_block_after_unheard_cutover('a');
  kill_server(3);
  start_server(2);
  world.run_for(1s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(30s);
  start_server(3);
  world.run_for(30s);
  if (has_proposal(pb::Proposal::CUTOVER)) commit_epoch(0, 2, {0, 2, 3});
  EXPECT_EQ(read_value(open_client(), kRange), 'a');
}

TEST_F(UnprovenDataTest, WriteThatACutoverHasCopiedIsRepairedFromTheCandidate) {
  strand_write_on_primary(kRange);
  lose_block_after_unheard_cutover('b');
  start_server(2);
  world.run_for(60s);
  EXPECT_EQ(read_value(open_client(), kRange), 'b');
}

}  // namespace
}  // namespace bulkhead
