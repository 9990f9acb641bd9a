#include <gtest/gtest.h>

#include "tests/unit/server/server_snapshot_fixture.h"

namespace bulkhead {
namespace {

TEST_F(ServerSnapshotTest, BothMembersServeItUntilItIsDeleted) {
  diverge_from_snapshot();
  for (const std::size_t index : {0, 1}) {
    EXPECT_EQ(read_snapshot(index, 1, kFirst), 'a');
    EXPECT_EQ(read_snapshot(index, 1, kSecond), 0);
  }
  EXPECT_EQ(read_value(volume_, kFirst), 'b');
  world.run_for(1s);
  EXPECT_EQ(servers[1].snapshot_usage.pinned_bytes(), kChunkSize);
  delete_snapshots();
  EXPECT_EQ(get_error_code(0, make_request(1, kFirst)), StatusCode::kUnavailable);
  EXPECT_TRUE(world.run_until([&] { return servers[1].snapshot_usage.pinned_bytes() == 0; }, 10s));
}

TEST_F(ServerSnapshotTest, MemberWithoutALeaseNamesBothMembersBeforeItsReply) {
  diverge_from_snapshot();
  servers[0].gets_leases = false;
  world.run_for(5s);
  EXPECT_EQ(read_snapshot(0, 1, kFirst), 'a');
  EXPECT_EQ(announced_members_.epoch(), config.epoch());
  EXPECT_EQ(announced_members_.primary().address(), servers[0].member.address());
  EXPECT_EQ(announced_members_.mirror().address(), servers[1].member.address());
  EXPECT_TRUE(announced_members_.attachment_secret().empty());
}

TEST_F(ServerSnapshotTest, FormerMemberDoesNotServeTheSnapshotThatItKeeps) {
  diverge_from_snapshot();
  set_snapshot_rate(0);
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  world.run_for(5s);
  ASSERT_NE(find_cut_id(1, 1), 0);
  EXPECT_EQ(get_error_code(1, make_request(1, kFirst)), StatusCode::kUnavailable);
  EXPECT_EQ(read_snapshot(0, 1, kFirst), 'a');
}

// Without a lease, the source cannot know whether a later pair has deleted the snapshot.
TEST_F(ServerSnapshotTest, SealedMemberServesItOnlyWithALease) {
  diverge_from_snapshot();
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(read_snapshot(0, 1, kFirst), 'a');
  servers[0].gets_leases = false;
  world.run_for(5s);
  ASSERT_TRUE(find_replica(0)->is_sealed());
  EXPECT_EQ(get_error_code(0, make_request(1, kFirst)), StatusCode::kUnavailable);
}

TEST_F(ServerSnapshotTest, LeaseCountsForASnapshotOnlyAfterAPlanHasListedIt) {
  diverge_from_snapshot();
  const pb::SnapshotPlan listing_plan = plan;
  plan.clear_snapshots();
  world.get_fabric().set_isolated(get_host(0), true);
  kill_server(1);
  world.run_for(60s);
  world.get_fabric().heal();
  start_server(1);
  world.run_for(60s);
  EXPECT_TRUE(call_node(0, make_request(1, kFirst)).io().has_no_lease());
  EXPECT_EQ(get_error_code(1, make_request(1, kFirst)), StatusCode::kUnavailable);

  plan = listing_plan;
  publish_plan();
  for (const std::size_t index : {0, 1}) {
    EXPECT_EQ(read_snapshot(index, 1, kFirst), 'a');
    EXPECT_FALSE(call_node(index, make_request(1, kFirst)).io().has_no_lease());
  }
}

TEST_F(ServerSnapshotTest, BadRequestsAreRefused) {
  create_snapshot(1);
  pb::ClientMessage message = make_request(1, kFirst);
  message.mutable_snapshot()->set_secret("wrong");
  EXPECT_EQ(get_error_code(0, message), StatusCode::kPermissionDenied);
  for (const ByteRange range :
       {ByteRange{kVolumeSize, kBlockSize}, {1, kBlockSize}, {0, 2 * kMiB}, {0, 0}})
    EXPECT_EQ(get_error_code(0, make_request(1, range)), StatusCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(0, make_request(0, kFirst)), StatusCode::kUnavailable);
}

TEST_F(ServerSnapshotTest, ListsTheChangesBetweenTwoSnapshots) {
  diverge_from_snapshot();
  create_snapshot(2);
  ASSERT_TRUE(write_value(volume_, kSecond, 'd'));
  create_snapshot(3);
  pb::ClientMessage message = make_request(3, {0, kVolumeSize});
  message.mutable_snapshot()->set_kind(pb::SnapshotRequest::LIST_CHANGES);
  message.mutable_snapshot()->set_base_snapshot_id(2);
  const pb::IoReply reply = call_node(1, message).io();
  EXPECT_EQ(reply.described_length(), kVolumeSize);
  ASSERT_EQ(reply.data_ranges_size(), 1);
  EXPECT_EQ((ByteRange{reply.data_ranges(0).offset(), reply.data_ranges(0).length()}), kSecond);
}

TEST_F(ServerSnapshotTest, MarkerOfAClientCutsOnce) {
  pb::VolumeOperation::Snapshot& operation = *config.add_operations()->mutable_snapshot();
  operation.set_snapshot_id(1);
  operation.set_is_cut_by_client(true);
  publish_config({0, 1});
  world.run_for(1s);
  ASSERT_EQ(find_cut_id(0, 1), 0);
  get_client_process(0).pause();
  pb::ClientMessage message;
  message.mutable_open()->set_supports_barrier_checks(true);
  message.mutable_open()->set_attachment_number(config.attachment_number());
  message.mutable_open()->set_attachment_secret(config.attachment_secret());
  ASSERT_TRUE(call_node(0, message).has_opened());
  message.mutable_io()->set_kind(pb::IoRequest::SNAPSHOT_MARKER);
  message.mutable_io()->set_snapshot_id(1);
  EXPECT_EQ(call_node(0, message).io().sequence(), 1);
  commit_snapshot(1);
  delete_snapshots();
  EXPECT_EQ(call_node(0, message).io().sequence(), 1);
  EXPECT_TRUE(get_store(0).list_snapshots(kVolumeId).empty());
}

TEST_F(ServerSnapshotTest, CatchUpDeliversTheRecord) {
  ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
  servers[1].process->pause();
  request_snapshot(1);
  ASSERT_TRUE(world.run_until([&] { return find_cut_id(0, 1) != 0; }, 1s));
  for (const std::size_t index : {1, 0}) kill_server(index);
  for (const std::size_t index : {1, 0}) start_server(index);
  commit_snapshot(1);
  ASSERT_TRUE(write_value(volume_, kFirst, 'b'));
  EXPECT_EQ(read_snapshot(1, 1, kFirst), 'a');
}

TEST_F(ServerSnapshotTest, NewMemberTakesWritesFirstAndThenOnlyTheDifferences) {
  constexpr std::uint64_t kCount = 5;
  fill_volume('a');
  for (std::uint64_t id = 1; id <= kCount; ++id) {
    create_snapshot(id);
    ASSERT_TRUE(write_value(volume_, kFirst, static_cast<char>('a' + id)));
  }
  set_snapshot_rate(0);
  kill_server(1);
  replace_peer(0, 2, pb::CopyGrant::REMIRROR);
  ASSERT_TRUE(write_value(volume_, kFirst, 'z'));
  world.run_for(2s);
  EXPECT_EQ(find_cut_id(2, kCount), 0);
  EXPECT_GT(servers[0].report.needed_snapshot_rate(), 0);

  set_snapshot_rate(kGiB);
  ASSERT_TRUE(world.run_until([&] { return find_cut_id(2, 1) != 0; }, 10s));
  for (std::uint64_t id = 1; id <= kCount; ++id) {
    EXPECT_EQ(read_snapshot(2, id, kFirst), static_cast<char>('a' + id - 1));
    EXPECT_EQ(read_snapshot(2, id, kSecond), 'a');
  }
  EXPECT_EQ(servers[0].shard->get_node()->get_snapshot_source().get_sent_bytes(),
            kCount * kBlockSize);
  EXPECT_EQ(get_store(2).get_pinned_bytes(), get_store(0).get_pinned_bytes());
}

// After a restore of etcd, a segment's plan may at first list a deleted snapshot.
TEST_F(ServerSnapshotTest, BackoffForASnapshotThatNobodyHoldsDelaysNoOther) {
  diverge_from_snapshot();
  const pb::SnapshotPlan current = plan;
  plan.mutable_snapshots(0)->set_snapshot_id(2);
  plan.mutable_snapshots(0)->set_cut_id(current.snapshots(0).cut_id() + 1);
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  publish_plan();
  world.run_for(60s);
  ASSERT_EQ(find_cut_id(2, 1), 0);
  plan = current;
  publish_plan();
  EXPECT_TRUE(world.run_until([&] { return find_cut_id(2, 1) != 0; }, 1s));
}

TEST_F(ServerSnapshotTest, FetchKeepsWhatSnapshotsShareThroughReverts) {
  constexpr std::uint64_t kLastSnapshotId = 8;
  for (const std::uint64_t id : {1, 2}) {
    fill_volume(id == 1 ? 'a' : 'b');
    create_snapshot(id);
  }
  for (std::uint64_t id = 3; id <= kLastSnapshotId; ++id) {
    ASSERT_EQ(revert_volume(1, /*is_check=*/false, /*plan_index=*/id % 2 == 1 ? 0 : 1),
              pb::SNAPSHOT_NOT_REFUSED);
    create_snapshot(id);
  }
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
  for (std::uint64_t id = 1; id <= kLastSnapshotId; ++id)
    EXPECT_EQ(read_snapshot(2, id, kSecond), id % 2 == 1 ? 'a' : 'b');
  world.run_for(5s);
  EXPECT_EQ(get_store(2).get_pinned_bytes(), get_store(0).get_pinned_bytes());
}

TEST_F(ServerSnapshotTest, FetchedSnapshotLacksWhatWasWrittenAfterAResize) {
  diverge_from_snapshot();
  config.set_size_bytes(kVolumeSize + kMiB);
  publish_config({0, 1});
  world.run_for(1s);
  ASSERT_TRUE(write_value(volume_, {kVolumeSize, kBlockSize}, 'd'));
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  ASSERT_TRUE(world.run_until([&] { return find_cut_id(2, 1) != 0; }, 10s));
  EXPECT_EQ(read_snapshot(2, 1, kSecond), 0);
  ASSERT_EQ(revert_volume(2), pb::SNAPSHOT_NOT_REFUSED);
  EXPECT_EQ(read_stored(2, kVolumeId, {kVolumeSize, kBlockSize}), 0);
}

TEST_F(ServerSnapshotTest, FormerMemberIsKeptAndSuppliesTheLastCopy) {
  diverge_from_snapshot();
  set_snapshot_rate(0);
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  world.run_for(20s);
  ASSERT_FALSE(is_released(1));
  EXPECT_EQ(revert_volume(2), pb::SNAPSHOT_NOT_HELD);
  EXPECT_EQ(read_value(volume_, kFirst), 'b');
  kill_server(0);
  replace_peer(2, 3, pb::CopyGrant::REMIRROR);
  set_snapshot_rate(kGiB);
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
  for (const std::size_t index : {2, 3}) EXPECT_EQ(read_snapshot(index, 1, kFirst), 'a');
}

class LastSnapshotHolderTest : public ServerSnapshotTest {
 protected:
  // Node 1 is a former member with the last copy of snapshot 1, and node 2 the only live member.
  void SetUp() override {
    fill_volume('x');
    diverge_from_snapshot();
    set_snapshot_rate(0);
    replace_peer(0, 2, pb::CopyGrant::MOVE);
    fill_volume('d');
    kill_server(0);
    world.run_for(2s);
    ASSERT_TRUE(find_replica(1)->is_former_member());
  }
  void start_slow_copy() {
    grant_copy(2, 1, pb::CopyGrant::REMIRROR, 256 * kKiB);
    ASSERT_TRUE(world.run_until([&] { return read_stored(1, kVolumeId, kFirst) == 'd'; }, 10s));
    servers[2].grants.clear_copies();
  }
  void expect_snapshot_on(std::size_t index) {
    ASSERT_TRUE(world.run_until([&] { return find_cut_id(index, 1) != 0; }, 60s));
    EXPECT_EQ(read_snapshot(index, 1, kFirst), 'a');
    EXPECT_EQ(read_snapshot(index, 1, kSecond), 'x');
  }
};

TEST_F(LastSnapshotHolderTest, TakesACopyBeforeTheSourceHasFetchedItsSnapshot) {
  replace_peer(2, 1, pb::CopyGrant::REMIRROR);
  ASSERT_TRUE(write_value(volume_, kFirst, 'e'));
  EXPECT_EQ(read_stored(1, kVolumeId, kSecond), 'd');
  EXPECT_EQ(find_cut_id(2, 1), 0);
  set_snapshot_rate(kGiB);
  for (const std::size_t index : {1, 2}) expect_snapshot_on(index);
}

TEST_F(LastSnapshotHolderTest, KeepsItThroughEvictionsAndARestartWhenTheCopyIsAbandoned) {
  start_slow_copy();
  kill_server(1);
  start_server(1);
  world.run_for(1s);
  create_pair(1, 0, get_store(1).get_free_bytes() + kChunkSize);
  world.run_for(30s);
  ASSERT_FALSE(is_released(1));
  EXPECT_EQ(list_images(1).size(), 1);
  replace_peer(2, 3, pb::CopyGrant::REMIRROR);
  set_snapshot_rate(kGiB);
  for (const std::size_t index : {2, 3}) expect_snapshot_on(index);
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
}

TEST_F(LastSnapshotHolderTest, IsReportedAsKeptDuringAndAfterAnAbandonedCopy) {
  const auto expect_report = [this] {
    KeptCopyReporter reporter(servers[1].shard->get_node()->get_replicas());
    reporter.update_replica(kVolumeId);
    pb::Heartbeat heartbeat;
    reporter.fill_heartbeat(heartbeat);
    ASSERT_EQ(heartbeat.kept_copies_size(), 1);
    EXPECT_EQ(heartbeat.kept_copies(0).reason(), pb::KeptCopy::MISSING_BLOCKS);
    EXPECT_TRUE(heartbeat.kept_copies(0).is_set_aside());
  };
  start_slow_copy();
  ASSERT_EQ(find_replica(1)->get_role(), ReplicaRole::kCandidate);
  expect_report();
  world.run_for(30s);
  ASSERT_FALSE(find_replica(1)->is_cached());
  expect_report();
}

TEST_F(LastSnapshotHolderTest, TakesASecondCopyAfterAnAbandonedOne) {
  start_slow_copy();
  world.run_for(30s);
  ASSERT_FALSE(find_replica(1)->is_cached());
  replace_peer(2, 1, pb::CopyGrant::REMIRROR);
  for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kChunkSize)
    EXPECT_EQ(read_stored(1, kVolumeId, {offset, kBlockSize}), 'd');
  expect_snapshot_on(1);
}

TEST_F(LastSnapshotHolderTest, KeepsItUntilItIsDiscardedIfItHasNoSpaceForBoth) {
  create_pair(1, 0, get_store(1).get_free_bytes());
  grant_copy(2, 1, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(5s);
  EXPECT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  EXPECT_LE(servers[2].report.copied_bytes_total(), kVolumeSize);
  servers[2].grants.clear_copies();
  commit_epoch(2, 0, {1, 2});  // Lifts the seal of the failed copy.
  set_snapshot_rate(kGiB);
  expect_snapshot_on(2);
  // The source has not heard that its last write is committed.
  remove_peer(2);
  // The source holds the snapshot now, but any of its blocks may have gone bad since.
  grant_copy(2, 1, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(5s);
  ASSERT_FALSE(has_proposal(pb::Proposal::CUTOVER));
  ASSERT_NE(find_cut_id(1, 1), 0);
  servers[2].grants.clear_copies();
  commit_epoch(2, 0, {1, 2});
  ReplicaTable& replicas = servers[1].shard->get_node()->get_replicas();
  replicas.discard_kept_copy(*replicas.list_former_replicas(kVolumeId).at(0));
  replace_peer(2, 1, pb::CopyGrant::REMIRROR);
  EXPECT_EQ(read_stored(1, kVolumeId, kSecond), 'd');
}

class StaleSnapshotHolderTest : public ServerSnapshotTest {
 protected:
  // Node 1 returns with a disk from just after snapshot 1, whose blocks are bad on node 0.
  void SetUp() override {
    fill_volume('a');
    create_snapshot(1);
    world.run_for(10s);
    const auto old_disk = servers[1].medium->get_image();
    fill_volume('d');
    world.run_for(10s);
    kill_server(1);
    servers[1].medium->restore(old_disk);
    start_server(1);
    world.run_for(2s);
    ASSERT_EQ(find_replica(1)->get_integrity(), Integrity::kStale);
    corrupt_blocks(0, 'a');
  }
  void expect_refusal_for_space() {
    create_pair(1, 2, get_store(1).get_free_bytes());
    grant_copy(0, 1, pb::CopyGrant::REMIRROR, kGiB);
    world.run_for(5s);
    ASSERT_FALSE(has_proposal(pb::Proposal::CUTOVER));
    EXPECT_EQ(servers[0].report.copies(0).state(), pb::CopyReport::TARGET_FULL);
    servers[0].grants.clear_copies();
    commit_epoch(0, 1, {0, 1});  // Lifts the seal of the failed copy.
  }
};

TEST_F(StaleSnapshotHolderTest, IsRebuiltInPlaceWithItsSnapshot) {
  replace_peer(0, 1, pb::CopyGrant::REMIRROR);
  publish_plan();
  EXPECT_EQ(read_snapshot(1, 1, kFirst), 'a');
  EXPECT_TRUE(world.run_until([&] { return list_images(1).empty(); }, 60s));
}

TEST_F(StaleSnapshotHolderTest, KeepsItsSnapshotUntilItIsDiscardedIfItIsFull) {
  expect_refusal_for_space();
  ASSERT_NE(find_cut_id(1, 1), 0);
  servers[1].shard->get_node()->get_replicas().discard_kept_copy(
      *servers[1].shard->get_node()->get_replicas().find_replica(kVolumeId));
  replace_peer(0, 1, pb::CopyGrant::REMIRROR);
  EXPECT_EQ(read_stored(1, kVolumeId, kSecond), 'd');
}

TEST_F(ServerSnapshotTest, AbandonedCopyLeavesTheSecondCopyOfASnapshot) {
  diverge_from_snapshot();
  set_snapshot_rate(0);
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  fill_volume('d');
  kill_server(2);
  world.run_for(2s);
  grant_copy(0, 1, pb::CopyGrant::REMIRROR, 256 * kKiB);
  ASSERT_TRUE(world.run_until([&] { return read_stored(1, kVolumeId, kFirst) == 'd'; }, 10s));
  corrupt_blocks(0, 'a');
  replace_peer(0, 3, pb::CopyGrant::REMIRROR);
  set_snapshot_rate(kGiB);
  ASSERT_TRUE(world.run_until([&] { return is_released(1) && find_cut_id(3, 1) != 0; }, 120s));
  for (const std::size_t index : {0, 3}) EXPECT_EQ(read_snapshot(index, 1, kFirst), 'a');
}

TEST_F(ServerSnapshotTest, UncommittedCutOfAFormerMemberIsNoRefusal) {
  ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
  world.run_for(1s);
  world.get_fabric().block_link(get_host(0), get_host(1));
  config.add_operations()->mutable_snapshot()->set_snapshot_id(1);
  publish_config({0});
  ASSERT_TRUE(world.run_until([&] { return find_cut_id(0, 1) != 0; }, 1s));
  const std::uint64_t old_cut_id = find_cut_id(0, 1);
  kill_server(0);
  world.get_fabric().unblock_link(get_host(0), get_host(1));
  config.clear_operations();
  commit_epoch(1, 0, {1});
  replace_peer(1, 2, pb::CopyGrant::REMIRROR);
  kill_server(2);
  start_server(0);
  world.run_for(2s);
  publish_config({0});
  replace_peer(1, 0, pb::CopyGrant::REMIRROR);

  request_snapshot(1);
  ASSERT_TRUE(
      world.run_until([&] { return get_report(0).progress().last_snapshot_id() == 1; }, 5s));
  world.run_for(1s);
  EXPECT_EQ(find_cut_id(0, 1), old_cut_id);
  EXPECT_NE(find_cut_id(1, 1), old_cut_id);
  EXPECT_EQ(get_report(0).snapshot_refusal(), pb::SNAPSHOT_NOT_REFUSED);
}

TEST_F(ServerSnapshotTest, RevertReachesBothMembersAndAStandby) {
  diverge_from_snapshot();
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(3s);
  ASSERT_EQ(revert_volume(1), pb::SNAPSHOT_NOT_REFUSED);
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
  EXPECT_EQ(read_stored(1, kVolumeId, kFirst), 'a');
  kill_server(1);
  replace_peer(0, 2, pb::CopyGrant::REMIRROR);
  EXPECT_EQ(read_stored(2, kVolumeId, kFirst), 'a');
  EXPECT_EQ(read_stored(2, kVolumeId, kSecond), 0);
}

TEST_F(ServerSnapshotTest, CheckOfARevertChangesNoData) {
  diverge_from_snapshot();
  ASSERT_EQ(revert_volume(1, /*is_check=*/true), pb::SNAPSHOT_CHECK_PASSED);
  for (const std::size_t index : {0, 1}) EXPECT_EQ(read_stored(index, kVolumeId, kFirst), 'b');
}

TEST_F(ServerSnapshotTest, RevertThatLacksSpaceIsReportedUntilItSucceedsOrIsNotRepeated) {
  create_snapshot(1);
  fill_volume('a');
  create_snapshot(2);
  const PairId deleted_id = create_pair(0, 3, kVolumeSize);
  create_pair(0, 3, get_store(0).get_free_bytes() - kVolumeSize / 2);
  ASSERT_EQ(revert_volume(1), pb::SNAPSHOT_NO_SPACE);
  world.run_for(15s);
  EXPECT_EQ(servers[0].report.awaited_revert_bytes(), kVolumeSize);
  world.run_for(10s);
  EXPECT_EQ(servers[0].report.awaited_revert_bytes(), 0);
  ASSERT_EQ(revert_volume(1), pb::SNAPSHOT_NO_SPACE);
  // The purge that the controller makes for the revert.
  pb::ConfigUpdate update;
  pb::VolumeConfig& tombstone = *update.add_configs() = get_replica(0, deleted_id).get_config();
  tombstone.set_version(tombstone.version() + 1);
  tombstone.set_is_deleted(true);
  send_update(0, update);
  world.run_for(1s);
  EXPECT_EQ(servers[0].report.awaited_revert_bytes(), kVolumeSize);
  ASSERT_EQ(revert_volume(1), pb::SNAPSHOT_NOT_REFUSED);
  world.run_for(1s);
  EXPECT_EQ(servers[0].report.awaited_revert_bytes(), 0);
}

TEST_F(ServerSnapshotTest, CloneWithStoredZerosBeyondItsEndIsCopied) {
  constexpr std::uint64_t kCutSize = kVolumeSize + kBlockSize;
  const auto resize_volume = [this](std::uint64_t size) {
    config.set_size_bytes(size);
    publish_config({0, 1});
    world.run_for(1s);
  };
  ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
  resize_volume(kCutSize);
  ASSERT_TRUE(write_value(volume_, {kVolumeSize, kBlockSize}, 'a'));
  create_snapshot(1);
  resize_volume(kVolumeSize + kMiB);
  ASSERT_TRUE(write_value(volume_, {kCutSize, kBlockSize}, 'b'));
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  ASSERT_TRUE(world.run_until([&] { return find_cut_id(2, 1) != 0; }, 10s));

  const PairId clone_id = create_pair(2, 0, kCutSize, plan.snapshots(0).cut_id());
  ASSERT_EQ(get_store(2).get_written_blocks(clone_id, kVolumeSize / kChunkSize), 0b11);
  kill_server(0);
  world.run_for(2s);
  grant_copy(2, 3, pb::CopyGrant::REMIRROR, kGiB);
  servers[2].grants.mutable_copies(0)->set_volume_id(clone_id);
  const auto is_copied = [&](const pb::Proposal& proposal) {
    return proposal.volume_id() == clone_id && proposal.kind() == pb::Proposal::CUTOVER;
  };
  ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(proposals, is_copied); }, 10s));
  EXPECT_EQ(read_stored(3, clone_id, {kVolumeSize, kBlockSize}), 'a');
}

TEST_F(ServerSnapshotTest, CloneOutlivesItsSnapshotAndIsNeverBlank) {
  diverge_from_snapshot();
  const std::uint64_t cut_id = find_cut_id(0, 1);
  create_pair(0, 1, kVolumeSize, cut_id);
  delete_snapshots();
  const PairId clone_id = create_pair(1, 0, kVolumeSize, cut_id);
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(get_replica(index, clone_id).is_paired());
    EXPECT_EQ(servers.at(index).snapshot_reports[clone_id].origin_cut_id(), cut_id);
    EXPECT_EQ(read_stored(index, clone_id, kFirst), 'a');
  }
  EXPECT_EQ(get_replica(2, create_pair(2, 3, kVolumeSize, cut_id)).get_integrity(),
            Integrity::kStale);
}

TEST_F(ServerSnapshotTest, MemberThatCouldNotCloneReportsOnceItIsRebuilt) {
  set_feature_level(FeatureLevel::kLevel4);
  diverge_from_snapshot();
  const PairId clone_id = create_pair(0, 2, kVolumeSize, find_cut_id(0, 1));
  ASSERT_EQ(servers[2].snapshot_reports[clone_id].member_epoch(), 0);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  servers[0].grants.mutable_copies(0)->set_volume_id(clone_id);
  servers[0].grants.mutable_copies(0)->set_replaced_node_id(servers[2].member.node_id());
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  pb::ConfigUpdate update;
  pb::VolumeConfig& next = *update.add_configs() = get_replica(0, clone_id).get_config();
  next.set_epoch(next.epoch() + 1);
  next.set_version(next.version() + 1);
  for (const std::size_t index : {0, 2}) send_update(index, update);
  world.run_for(2s);
  EXPECT_EQ(servers[2].snapshot_reports[clone_id].member_epoch(), next.epoch());
}

TEST_F(ServerSnapshotTest, OriginRequestLetsOtherNodesClone) {
  diverge_from_snapshot();
  const std::uint64_t cut_id = find_cut_id(0, 1);
  for (const std::size_t index : {2, 3}) {
    pb::ConfigUpdate update;
    pb::OriginRequest& request = *update.add_origin_requests();
    request.set_cut_id(cut_id);
    request.set_size_bytes(kVolumeSize);
    *request.add_holders() = servers.at(index - 1).member;
    send_update(index, update);
    ASSERT_TRUE(world.run_until(
        [&] {
          return servers.at(index).snapshot_reports[PairId(cut_id)].origin_cut_id() == cut_id;
        },
        10s));
  }
  const PairId clone_id = create_pair(2, 3, kVolumeSize, cut_id);
  world.run_for(70s);
  EXPECT_TRUE(get_replica(3, clone_id).is_paired());
  EXPECT_EQ(get_store(3).list_replicas(), std::vector{clone_id});
  EXPECT_EQ(servers[3].snapshot_reports[PairId(cut_id)].origin_cut_id(), 0);
  EXPECT_EQ(read_stored(3, clone_id, kFirst), 'a');
}

TEST_F(ServerSnapshotTest, OriginNeedsRoomOnlyForItsDataInAThinZone) {
  diverge_from_snapshot();
  const std::uint64_t cut_id = find_cut_id(0, 1);
  servers[2].grants.set_overcommit_ratio(4);
  const std::uint64_t filler_bytes = get_store(2).get_free_bytes() - kVolumeSize / 2;
  ASSERT_TRUE(get_store(2).create_replica(PairId(99), filler_bytes, "").ok());
  world.run_for(2s);
  pb::ConfigUpdate update;
  pb::OriginRequest& request = *update.add_origin_requests();
  request.set_cut_id(cut_id);
  request.set_size_bytes(kVolumeSize);
  request.set_is_unreserved(true);
  *request.add_holders() = servers[1].member;
  send_update(2, update);
  EXPECT_TRUE(world.run_until(
      [&] { return servers[2].snapshot_reports[PairId(cut_id)].origin_cut_id() == cut_id; }, 10s));
}

TEST_F(ServerSnapshotTest, OnlyAWriteThatPinsWaitsForTheMirrorsSpace) {
  ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
  create_snapshot(1);
  create_pair(1, 2, get_store(1).get_free_bytes());
  const PendingWrite write = start_write(volume_, kFirst, 'b');
  EXPECT_TRUE(write_value(volume_, kSecond, 'c'));
  world.run_for(3s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(find_replica(0)->is_paired());
  EXPECT_TRUE(servers[0].snapshot_usage.is_waiting_for_space());
  delete_snapshots();
  EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
}

TEST_F(ServerSnapshotTest, TargetOfAMoveReportsTheSpaceOfItsSnapshotsBeforeItFetchesThem) {
  fill_volume('a');
  create_snapshot(1);
  fill_volume('b');
  set_snapshot_rate(0);
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  ASSERT_TRUE(world.run_until([&] { return !servers[2].report.candidates().empty(); }, 2s));
  EXPECT_EQ(servers[2].report.provisioned_bytes(), 2 * kVolumeSize);
  EXPECT_EQ(servers[2].report.candidates(0).size_bytes(), 2 * kVolumeSize);
  servers[0].grants.clear_copies();
  commit_epoch(0, 2, {0, 1, 2});
  world.run_for(2s);
  ASSERT_EQ(get_store(2).get_pinned_bytes(), 0);
  EXPECT_EQ(servers[2].report.provisioned_bytes(), 2 * kVolumeSize);
  delete_snapshots();
  world.run_for(2s);
  EXPECT_EQ(servers[2].report.provisioned_bytes(), kVolumeSize);
}

class FetchWithoutSpaceTest : public ServerSnapshotTest {
 protected:
  // The volume shares nothing with its snapshot, of which its new mirror, node 2, can hold half.
  void SetUp() override {
    fill_volume('a');
    create_snapshot(1);
    fill_volume('b');
    neighbor_id_ = create_pair(2, 3, get_store(2).get_free_bytes() - kVolumeSize * 3 / 2);
    set_snapshot_rate(0);
    kill_server(1);
    replace_peer(0, 2, pb::CopyGrant::REMIRROR);
    world.run_for(1s);
  }

  PairId neighbor_id_;
};

TEST_F(FetchWithoutSpaceTest, WritesGoOnAndTheFetchWaitsForSpace) {
  set_snapshot_rate(kGiB);
  world.run_for(5s);
  const std::uint64_t read_bytes = servers[0].medium->get_counters().read_bytes;
  world.run_for(30s);
  EXPECT_LT(servers[0].medium->get_counters().read_bytes - read_bytes, kVolumeSize);
  EXPECT_TRUE(servers[2].report.is_snapshot_space_low());
  ASSERT_EQ(servers[2].report.blocked_fetch_ids_size(), 1);
  EXPECT_EQ(servers[2].report.blocked_fetch_ids(0), kVolumeId);
  fill_volume('c');

  pb::ConfigUpdate update;
  pb::VolumeConfig& tombstone = *update.add_configs() = get_replica(2, neighbor_id_).get_config();
  tombstone.set_version(tombstone.version() + 1);
  tombstone.set_is_deleted(true);
  send_update(2, update);
  ASSERT_TRUE(world.run_until([&] { return find_cut_id(2, 1) != 0; }, 10s));
  EXPECT_EQ(read_snapshot(2, 1, kSecond), 'a');
}

TEST_F(FetchWithoutSpaceTest, WriteDuringTheFetchTakesThePartialSnapshotsSpace) {
  set_snapshot_rate(kMiB);
  ASSERT_TRUE(world.run_until([&] { return get_store(2).get_pinned_bytes() > 0; }, 60s));
  set_snapshot_rate(0);
  const std::uint64_t pairing_id = find_replica(0)->get_pairing_id();
  fill_volume('c');
  EXPECT_EQ(find_replica(0)->get_pairing_id(), pairing_id);
}

TEST_F(ServerSnapshotTest, FullPrimaryRefusesASnapshotAndKeepsWriting) {
  create_pair(0, 2, get_store(0).get_free_bytes());
  request_snapshot(1);
  world.run_for(1s);
  EXPECT_EQ(get_report(1).progress().last_snapshot_id(), 1);
  EXPECT_EQ(get_report(1).snapshot_refusal(), pb::SNAPSHOT_NO_SPACE);
  EXPECT_EQ(find_cut_id(1, 1), 0);
  EXPECT_TRUE(write_value(volume_, kFirst, 'a'));
}

TEST_F(ServerSnapshotTest, FullMirrorRefusesASnapshotAndKeepsWriting) {
  create_pair(1, 2, get_store(1).get_free_bytes());
  request_snapshot(1);
  world.run_for(1s);
  EXPECT_EQ(get_report(1).progress().last_snapshot_id(), 1);
  EXPECT_EQ(get_report(1).snapshot_refusal(), pb::SNAPSHOT_NO_SPACE);
  EXPECT_EQ(find_cut_id(1, 1), 0);
  EXPECT_TRUE(write_value(volume_, kFirst, 'a'));
}

TEST_F(ServerSnapshotTest, ProvisionalEntryReplacesNeitherTheOriginalLabelNorItsCut) {
  diverge_from_snapshot();
  pb::SnapshotPlan::Entry& entry = *plan.mutable_snapshots(0);
  entry.mutable_label()->set_secret("generated");
  entry.mutable_label()->set_is_provisional(true);
  publish_plan();
  EXPECT_EQ(read_snapshot(0, 1, kFirst), 'a');
  entry.set_cut_id(entry.cut_id() + 1);
  publish_plan();
  EXPECT_EQ(read_snapshot(0, 1, kFirst), 'a');
}

}  // namespace
}  // namespace bulkhead
