#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "server/kept_copy_reporter.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kWrittenBlock{0, kBlockSize};

class FormerMemberTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_value(volume_, kWrittenBlock, 'a'));
    world.run_for(1s);
  }

  void replace_peer(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    config.set_were_replicas_created(true);
    commit_epoch(source, target, {source, target});
    world.run_for(1s);
    ASSERT_TRUE(find_replica(source)->is_paired());
  }
  // Both members die with the acknowledged write 'b', and node 0 returns without it. Node 1 is
  // removed, and has stored that the write is committed only if `delay` is long enough.
  void lose_write_on_primary(Duration delay) {
    const auto old_disk = servers[0].medium->get_image();
    ASSERT_TRUE(write_value(volume_, kWrittenBlock, 'b'));
    world.run_for(delay);
    kill_server(0);
    kill_server(1);
    servers[0].medium->restore(old_disk);
    start_server(0);
    remove_peer(0);
    world.run_for(1s);
  }
  // Both members die during the write 'b', which only node 1 has. Node 0 is copied without proof.
  void copy_before_client_returns() {
    servers[0].medium->get_options().is_hung = true;
    start_write(volume_, kWrittenBlock, 'b');
    world.run_for(50ms);
    world.get_fabric().set_isolated("client-0", true);
    kill_server(0);
    kill_server(1);
    servers[0].medium->get_options().is_hung = false;
    start_server(0);
    remove_peer(0);
    world.run_for(1s);
    replace_peer(0, 2);
    start_server(1);
    expect_kept(1, Disposal::kKeepLaterWrites);
  }
  std::pair<std::uint64_t, std::uint64_t> get_reported_age(std::size_t index) {
    KeptCopyReporter reporter(servers.at(index).shard->get_node()->get_replicas());
    reporter.update_replica(find_replica(index)->get_id());
    pb::Heartbeat heartbeat;
    reporter.fill_heartbeat(heartbeat);
    const pb::KeptCopy& copy = heartbeat.kept_copies().at(0);
    return {copy.cutover_epoch(), copy.last_sequence()};
  }
  void expect_kept(std::size_t index, Disposal reason) {
    world.run_for(60s);
    ASSERT_NE(find_replica(index), nullptr);
    ASSERT_TRUE(find_replica(index)->is_former_member());
    EXPECT_EQ(find_replica(index)->decide_release(), reason);
  }

  AttachedVolume& volume_ = open_client();
};

TEST_F(FormerMemberTest, IsKeptUntilBothMembersHaveAnswered) {
  kill_server(1);
  replace_peer(0, 2);
  kill_server(2);
  start_server(1);
  expect_kept(1, Disposal::kKeepUnconfirmed);
  start_server(2);
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 15s));
}

TEST_F(FormerMemberTest, TakesTheCopyOfALoneMemberThatHasItsWrites) {
  kill_server(1);
  replace_peer(0, 2);
  ASSERT_TRUE(write_value(volume_, kWrittenBlock, 'b'));
  kill_server(2);
  start_server(1);
  replace_peer(0, 1);
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(volume_, kWrittenBlock), 'b');
}

TEST_F(FormerMemberTest, LearnsOfATombstoneWithoutTheMembers) {
  kill_server(1);
  replace_peer(0, 2);
  kill_server(0);
  kill_server(2);
  start_server(1);
  expect_kept(1, Disposal::kKeepUnconfirmed);
  config.set_is_deleted(true);
  commit_epoch(0, 2, {});
  EXPECT_TRUE(world.run_until([&] { return find_replica(1) == nullptr; }, 15s));
}

TEST_F(FormerMemberTest, LastCopyIsPromotedAndTheOldMembersDataIsKept) {
  kill_server(1);
  replace_peer(0, 2);
  ASSERT_TRUE(write_value(volume_, kWrittenBlock, 'b'));
  kill_server(0);
  kill_server(2);
  start_server(1);
  expect_kept(1, Disposal::kKeepUnconfirmed);
  promote_copy(1, 0);
  AttachedVolume& successor = open_client();
  EXPECT_EQ(read_value(successor, kWrittenBlock), 'a');

  start_server(0);
  start_server(2);
  expect_kept(2, Disposal::kKeepOtherHistory);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  EXPECT_EQ(read_value(successor, kWrittenBlock), 'a');

  replace_peer(1, 2);
  EXPECT_TRUE(write_value(successor, kWrittenBlock, 'c'));
  world.run_for(60s);
  ASSERT_EQ(list_images(2).size(), 1);
  EXPECT_EQ(list_images(2).front()->decide_release(), Disposal::kKeepOtherHistory);
}

TEST_F(FormerMemberTest, PromotionSurvivesAFailedCopyAndACrashBeforeItsFlush) {
  kill_server(1);
  replace_peer(0, 2);
  kill_server(0);
  kill_server(2);
  start_server(1);
  expect_kept(1, Disposal::kKeepUnconfirmed);
  servers[1].medium->get_options().is_full = true;  // Only its writes wait.
  promote_copy(1, 0);
  grant_copy(1, 3, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(world.run_until([&] { return find_replica(1)->is_sealed(); }, 10s));
  kill_server(3);
  servers[1].grants.clear_copies();
  if (wait_for_proposal(pb::Proposal::UNSEAL)) commit_epoch(1, 0, {});

  kill_server(1);
  servers[1].medium->get_options().is_full = false;
  start_server(1);
  world.run_for(2s);
  EXPECT_EQ(find_replica(1)->get_history().get_id(), config.history_id());
  EXPECT_TRUE(find_replica(1)->is_intact());
}

TEST_F(FormerMemberTest, PromotedCopyGivesUpItsSealAfterTheFlush) {
  kill_server(1);
  replace_peer(0, 2);
  kill_server(0);
  kill_server(2);
  start_server(1);
  expect_kept(1, Disposal::kKeepUnconfirmed);
  promote_copy(1, 0);
  grant_copy(1, 3, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(world.run_until([&] { return find_replica(1)->is_sealed(); }, 10s));
  kill_server(3);
  servers[1].grants.clear_copies();
  EXPECT_TRUE(wait_for_proposal(pb::Proposal::UNSEAL));
}

TEST_F(FormerMemberTest, PairThatARebuildRevivesStopsWhenThePromotedCopyReturns) {
  kill_server(1);
  replace_peer(0, 2);
  kill_server(0);
  kill_server(2);
  start_server(1);
  expect_kept(1, Disposal::kKeepUnconfirmed);
  promote_copy(1, 0);
  kill_server(1);

  config.clear_history_id();
  commit_epoch(0, 2, {});
  start_server(0);
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return find_replica(0) && find_replica(0)->is_paired(); }));
  start_server(1);
  world.run_for(60s);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  EXPECT_EQ(find_replica(2)->get_integrity(), Integrity::kStale);
  promote_copy(1, 0);
  EXPECT_EQ(read_value(open_client(), kWrittenBlock), 'a');
}

TEST_F(FormerMemberTest, CompleteCopyOutlivesASourceThatDiesBeforeTheCutover) {
  kill_server(1);
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  kill_server(0);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::UNSEAL));
  commit_epoch(0, 1, {2});
  expect_kept(2, Disposal::kKeepUnconfirmed);
  promote_copy(2, 0);
  EXPECT_EQ(read_value(open_client(), kWrittenBlock), 'a');
}

// As after a rebuild of etcd from the report of node 1 alone.
TEST_F(FormerMemberTest, IsKeptIfTheConfigDescendsFromAnOutdatedReplica) {
  kill_server(1);
  replace_peer(0, 2);
  ASSERT_TRUE(write_value(volume_, kWrittenBlock, 'b'));
  kill_server(0);
  kill_server(2);
  servers[0].medium->restore({});
  const pb::Member lost_member = servers[0].member;
  const pb::VolumeConfig current = std::exchange(config, {});
  start_server(0);
  world.run_for(1s);
  config = current;
  config.set_epoch(5000);
  *config.mutable_primary() = servers[1].member;
  *config.mutable_mirror() = lost_member;
  force_new_attachment({});
  start_server(1);
  remove_peer(1);
  replace_peer(1, 0);
  start_server(2);
  expect_kept(2, Disposal::kKeepOtherHistory);
}

TEST_F(FormerMemberTest, IsKeptIfItsUncommittedWriteMayHaveBeenAcknowledged) {
  lose_write_on_primary(Duration::zero());
  replace_peer(0, 2);
  start_server(1);
  expect_kept(1, Disposal::kKeepLaterWrites);
  EXPECT_TRUE(find_replica(0)->is_paired());
}

TEST_F(FormerMemberTest, IsReleasedWhenTheWriterReturnsAfterTheCutover) {
  copy_before_client_returns();
  world.get_fabric().heal();
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 30s));
}

TEST_F(FormerMemberTest, IsNotReleasedByTheWritersSuccessor) {
  copy_before_client_returns();
  AttachedVolume& successor = open_client();
  ASSERT_EQ(read_value(successor, kWrittenBlock), 'a');
  world.get_fabric().reset_connections("client-1");
  ASSERT_TRUE(write_value(successor, {kChunkSize, kBlockSize}, 'c'));
  world.get_fabric().reset_connections("client-1");
  ASSERT_EQ(read_value(successor, kWrittenBlock), 'a');
  expect_kept(1, Disposal::kKeepLaterWrites);
}

TEST_F(FormerMemberTest, ItsCommittedWriteStopsTheMembersThatLackIt) {
  lose_write_on_primary(1s);
  replace_peer(0, 2);
  start_server(1);
  world.run_for(1s);
  EXPECT_EQ(read_value(open_client(), kWrittenBlock), std::nullopt);
  ASSERT_FALSE(is_released(1));
  EXPECT_GT(get_reported_age(1), get_reported_age(0));
  promote_copy(1, 0);
  EXPECT_EQ(read_value(open_client(), kWrittenBlock), 'b');
}

TEST_F(FormerMemberTest, ItsCommittedWriteStopsNobodyIfTheWriterHasProvenItUnacknowledged) {
  const auto old_disk = servers[0].medium->get_image();
  world.get_fabric().block_link(get_host(0), "client-0");
  const PendingWrite write = start_write(volume_, kWrittenBlock, 'b');
  world.run_for(400ms);
  ASSERT_EQ(find_replica(1)->get_stored().committed_sequence, 2);
  kill_server(0);
  kill_server(1);
  world.get_fabric().reset_connections("client-0");
  world.get_fabric().heal();
  servers[0].medium->restore(old_disk);
  start_server(0);
  world.run_for(1s);
  ASSERT_FALSE(write->has_value());
  replace_peer(0, 2);
  start_server(1);
  expect_kept(1, Disposal::kKeepLaterWrites);
  EXPECT_EQ(read_value(volume_, kWrittenBlock), 'b');
}

TEST_F(FormerMemberTest, UnacknowledgedWriteIsDroppedIfTheSourceHasNotRestarted) {
  strand_write(volume_, kWrittenBlock, 'b');
  world.run_for(1s);
  kill_server(0);
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  commit_epoch(1, 0, {1});
  replace_peer(1, 2);
  start_server(0);
  world.run_for(1s);
  EXPECT_TRUE(is_released(0));
}

TEST_F(FormerMemberTest, ClientsLaterWriteMakesAnOldDiskSuspectForGood) {
  lose_write_on_primary(1s);
  EXPECT_EQ(read_value(volume_, kWrittenBlock), std::nullopt);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kSuspect);
  kill_server(0);
  force_new_attachment({});
  start_server(0);
  world.run_for(1s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  AttachedVolume& successor = open_client();
  EXPECT_EQ(read_value(successor, kWrittenBlock), std::nullopt);
  EXPECT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  start_server(1);
  world.run_for(1s);
  commit_epoch(1, 0, {0, 1});
  replace_peer(1, 2);
  EXPECT_EQ(read_value(successor, kWrittenBlock), 'b');
}

TEST_F(FormerMemberTest, PromotionVoidsThePeersEvidenceOfALostWrite) {
  const auto old_disk = servers[1].medium->get_image();
  lose_write_on_primary(1s);
  servers[1].medium->restore(old_disk);
  start_server(1);
  ASSERT_EQ(read_value(volume_, kWrittenBlock), std::nullopt);
  ASSERT_TRUE(find_replica(1)->lacks_required_writes());
  promote_copy(0, 1);
  EXPECT_EQ(read_value(open_client(), kWrittenBlock), 'a');
}

// The standby has write 2 in the version of a chunk, and the new pair reuses that number.
class UnprovenCutoverTest : public FormerMemberTest, public testing::WithParamInterface<bool> {
 protected:
  void TearDown() override { set_injected_bugs(""); }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutBug, UnprovenCutoverTest, testing::Bool());

TEST_P(UnprovenCutoverTest, VoidsTheWatermarkOfAStandby) {
  if (GetParam()) set_injected_bugs("keep_watermark_without_proof");
  const auto old_disk = servers[0].medium->get_image();
  ASSERT_TRUE(write_value(volume_, kWrittenBlock, 'b'));
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(2s);
  servers[0].grants.clear_copies();
  for (const std::size_t index : {0, 1, 2}) kill_server(index);
  servers[0].medium->restore(old_disk);
  servers[1].medium->restore({});
  force_new_attachment({});
  start_server(0);
  start_server(1);
  remove_peer(0);
  replace_peer(0, 1);
  AttachedVolume& successor = open_client();
  ASSERT_TRUE(write_value(successor, kWrittenBlock, 'c'));
  world.run_for(1s);
  kill_server(1);
  start_server(2);
  replace_peer(0, 2);
  commit_epoch(2, 0, {0, 2});
  // With the bug, the new member has 'b', which the pair's comparison finds.
  EXPECT_EQ(find_replica(2)->get_conflict_count(), GetParam() ? 1 : 0);
  EXPECT_EQ(read_value(successor, kWrittenBlock), GetParam() ? std::nullopt : std::optional('c'));
}

}  // namespace
}  // namespace bulkhead
