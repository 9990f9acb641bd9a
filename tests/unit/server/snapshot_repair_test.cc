// Bad blocks of snapshots, and of volumes that have been reverted.

#include <gtest/gtest.h>

#include "tests/unit/server/server_snapshot_fixture.h"

namespace bulkhead {
namespace {

TEST_F(ServerSnapshotTest, FormerMemberIsReleasedOnceItHasNoBlockThatTheMembersLack) {
  ASSERT_TRUE(write_value(volume_, kFirst, 'x'));
  ASSERT_TRUE(write_value(volume_, kSecond, 'y'));
  create_snapshot(1);
  fill_volume('b');
  world.run_for(10s);
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'x');
  corrupt_blocks(0, 'y');
  set_snapshot_rate(0);
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  world.run_for(5s);
  ASSERT_FALSE(is_released(1));

  set_snapshot_rate(kGiB);
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 60s));
  for (const std::size_t index : {0, 2}) {
    EXPECT_EQ(read_stored(index, {kVolumeId, SnapshotId(1)}, kFirst), '?');
    EXPECT_EQ(read_stored(index, {kVolumeId, SnapshotId(1)}, kSecond), 'y');
  }
}

// The former member is gone, and only a standby's head has the block.
TEST_F(ServerSnapshotTest, SnapshotIsRepairedWithTheBlockThatTheHeadHasReceived) {
  ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
  create_snapshot(1);
  grant_copy(0, 3, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(10s);
  kill_server(3);
  kill_server(1);
  corrupt_blocks(0, 'a');
  replace_peer(0, 2, pb::CopyGrant::REMIRROR);
  world.run_for(5s);
  ASSERT_EQ(read_stored(2, {kVolumeId, SnapshotId(1)}, kFirst), '?');
  start_server(3);
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
  // The fetches that clear the snapshot's damage back off.
  ASSERT_TRUE(
      world.run_until([&] { return find_cut_id(0, 1) != 0 && find_cut_id(2, 1) != 0; }, 1h));
  for (const std::size_t index : {0, 2})
    EXPECT_EQ(read_stored(index, {kVolumeId, SnapshotId(1)}, kFirst), 'a');
}

TEST_F(ServerSnapshotTest, RevertWaitsForABlockThatOnlyAFormerMemberHas) {
  diverge_from_snapshot();
  world.run_for(10s);
  corrupt_blocks(0, 'a');
  servers[1].grants.set_granted_snapshot_rate(0);
  replace_peer(0, 2, pb::CopyGrant::MOVE);
  world.run_for(5s);
  ASSERT_EQ(read_stored(2, {kVolumeId, SnapshotId(1)}, kFirst), '?');
  EXPECT_EQ(revert_volume(2), pb::SNAPSHOT_NOT_HELD);
  EXPECT_EQ(read_value(volume_, kFirst), 'b');

  set_snapshot_rate(kGiB);
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 120s));
  EXPECT_EQ(revert_volume(2), pb::SNAPSHOT_NOT_REFUSED);
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
}

// Both members lack a block of the snapshot. Node 1, which is away, has it intact.
class AbsentSnapshotHolderTest : public ServerSnapshotTest {
 protected:
  void SetUp() override {
    diverge_from_snapshot();
    world.run_for(10s);
    corrupt_blocks(0, 'a');
    kill_server(1);
    remirror(0, 2);
    absent_former_indexes = {1};
  }
  // Repeats the read on both members, as a client does, until one answers it for good.
  StatusCode retry_read(Duration timeout) {
    for (const Duration deadline = world.get_time() + timeout; world.get_time() < deadline;
         world.run_for(2s)) {
      const StatusCode first = get_error_code(0, make_request(1, kFirst));
      const StatusCode second = get_error_code(2, make_request(1, kFirst));
      if (first == StatusCode::kOk || second == StatusCode::kOk) return StatusCode::kOk;
      if (first == StatusCode::kDataLoss && second == first) return first;
    }
    return StatusCode::kDeadlineExceeded;
  }
};

TEST_F(AbsentSnapshotHolderTest, ReadWaitsForItsReturn) {
  ASSERT_EQ(retry_read(15min), StatusCode::kDeadlineExceeded);
  start_server(1);
  EXPECT_EQ(retry_read(30s), StatusCode::kOk);
}

TEST_F(AbsentSnapshotHolderTest, ReadFailsOnceItIsRemoved) {
  ASSERT_EQ(retry_read(30s), StatusCode::kDeadlineExceeded);
  absent_former_indexes.clear();
  EXPECT_EQ(retry_read(30s), StatusCode::kDataLoss);
}

TEST_F(AbsentSnapshotHolderTest, ReadFailsIfItLacksTheBlockToo) {
  corrupt_blocks(1, 'a');
  ASSERT_EQ(retry_read(30s), StatusCode::kDeadlineExceeded);
  start_server(1);
  EXPECT_EQ(retry_read(30s), StatusCode::kDataLoss);
}

// The copy onto node 1 reads no snapshot, and neither does a fetch, because node 1 has kept it.
TEST_F(ServerSnapshotTest, AuditReadsTheSnapshotsBeforeAFormerMemberIsReleased) {
  scrub_options.interval = 10000h;
  for (const std::size_t index : {0, 1}) {
    kill_server(index);
    start_server(index);
    world.run_for(2s);
  }
  diverge_from_snapshot();
  world.run_for(10s);
  kill_server(1);
  remirror(0, 2);
  ASSERT_NE(find_cut_id(2, 1), 0);
  kill_server(2);
  for (const std::size_t index : {0, 1}) corrupt_blocks(index, 'a');
  start_server(1);
  remirror(0, 1);
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return is_released(2); }, 120s));
  for (const std::size_t index : {0, 1})
    EXPECT_EQ(read_stored(index, {kVolumeId, SnapshotId(1)}, kFirst), 'a');
}

// Node 1 crashes before the revert's record arrives. Its head has 'b', and only its snapshot has an
// intact 'a'. Node 2 has replaced it, which completes the revert.
class StrandedRevertTest : public ServerSnapshotTest {
 protected:
  using ServerSnapshotTest::ServerSnapshotTest;

  void SetUp() override {
    diverge_from_snapshot();
    world.run_for(10s);
    corrupt_blocks(0, 'a');
    strand_revert();
    crash_server(1);
    remirror(0, 2);
    ASSERT_EQ(read_value(volume_, kSecond), 0);
    set_snapshot_rate(0);
    world.run_for(2s);
    start_server(1);
  }
};

TEST_F(StrandedRevertTest, BadBlockIsRepairedFromTheSnapshotOfTheFormerMember) {
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
  set_snapshot_rate(kGiB);
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }, 120s));
}

TEST_F(StrandedRevertTest, FormerMemberKeepsTheDeletedSnapshotUntilTheBadBlockIsRepaired) {
  servers[1].controller_connection = nullptr;  // Of the crashed process.
  ASSERT_TRUE(world.run_until([&] { return servers[1].controller_connection != nullptr; }, 10s));
  delete_snapshots();
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 120s));
  EXPECT_EQ(get_store(1).find_snapshot({kVolumeId, SnapshotId(1)}), nullptr);
}

class Level3StrandedRevertTest : public StrandedRevertTest {
 protected:
  Level3StrandedRevertTest() : StrandedRevertTest(FeatureLevel::kLevel3) {}
};

TEST_F(Level3StrandedRevertTest, CopyToTheFormerMemberKeepsTheBlockOfTheDeletedSnapshot) {
  crash_server(2);
  servers[1].controller_connection = nullptr;  // Of the crashed process.
  ASSERT_TRUE(world.run_until([&] { return servers[1].controller_connection != nullptr; }, 10s));
  pb::ConfigUpdate update;
  plan.clear_snapshots();
  plan.add_deleted_snapshot_ids(1);
  *update.add_snapshot_plans() = plan;
  for (const std::size_t index : {0, 1}) send_update(index, update);
  remirror(0, 1);
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
}

TEST_F(StrandedRevertTest, MemberWithAnErrorMarkerTakesNoBlockFromBeforeTheRevert) {
  commit_epoch(2, 0, {0, 2});
  EXPECT_EQ(read_value(volume_, kFirst).value_or('a'), 'a');
  set_snapshot_rate(kGiB);
  world.run_for(60s);
  EXPECT_EQ(read_value(volume_, kFirst), 'a');
}

// Node 0 has reverted to 'a' alone, and has crashed. Node 1 has lost 'b', and the revert is
// cancelled.
class CancelledRevertTest : public ServerSnapshotTest {
 protected:
  CancelledRevertTest() : ServerSnapshotTest(FeatureLevel::kLevel3) {}

  void SetUp() override {
    diverge_from_snapshot();
    world.run_for(10s);
    corrupt_blocks(1, 'b');
    strand_revert();
    world.run_for(50ms);
    crash_server(0);
    config.clear_operations();
    commit_epoch(1, 0, {1});
    remirror(1, 2);
    ASSERT_EQ(read_value(volume_, kSecond), 'c');
  }
};

TEST_F(CancelledRevertTest, BadBlockIsNotRepairedWithTheContentOfTheSnapshot) {
  start_server(0);
  EXPECT_EQ(read_value(volume_, kFirst), std::nullopt);
  EXPECT_EQ(read_stored(0, kVolumeId, kFirst), 'a');
}

TEST_F(CancelledRevertTest, TargetKeepsNoBlockOfItsOwnRevert) {
  crash_server(2);
  start_server(0);
  remirror(1, 0);
  EXPECT_EQ(read_value(volume_, kFirst), std::nullopt);
  EXPECT_EQ(read_value(volume_, kSecond), 'c');
}

// Node 1 inherits a bad block that its retained image lacks, and so defers the deletion.
TEST_F(ServerSnapshotTest, DeletedSnapshotIsNotServedWhileItIsKeptForARepair) {
  diverge_from_snapshot();
  world.run_for(10s);
  crash_server(1);
  remirror(0, 2);
  ASSERT_TRUE(write_value(volume_, kSecond, 'x'));
  world.run_for(10s);
  crash_server(2);
  corrupt_blocks(0, 'x');
  start_server(1);
  remirror(0, 1);
  pb::ConfigUpdate update;
  *update.add_snapshot_plans() = plan;
  send_update(1, update);
  world.run_for(1s);
  ASSERT_EQ(read_snapshot(1, 1, kFirst), 'a');

  update.mutable_snapshot_plans(0)->clear_snapshots();
  update.mutable_snapshot_plans(0)->add_deleted_snapshot_ids(1);
  send_update(1, update);
  world.run_for(20ms);
  ASSERT_NE(get_store(1).find_snapshot({kVolumeId, SnapshotId(1)}), nullptr);
  EXPECT_EQ(read_snapshot(1, 1, kFirst), std::nullopt);
}

TEST_F(ServerSnapshotTest, ScrubRepairsABlockThatOnlyASnapshotHolds) {
  diverge_from_snapshot();
  world.run_for(10s);
  corrupt_blocks(1, 'a');
  const ImageId image(kVolumeId, SnapshotId(1));
  ASSERT_EQ(read_stored(1, image, kFirst), '?');
  world.run_for(130s);
  EXPECT_EQ(read_stored(1, image, kFirst), 'a');
  EXPECT_NE(find_cut_id(1, 1), 0);
}

class SharedBadBlockTest : public ServerSnapshotTest {
 protected:
  // The volume and snapshot 1 share a block that is bad on node 0, and that nobody has read yet.
  void SetUp() override {
    scrub_options.interval = 10000h;
    kill_server(0);
    start_server(0);
    ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
    create_snapshot(1);
    world.run_for(10s);
    corrupt_blocks(0, 'a');
    set_snapshot_rate(0);
  }
};

TEST_F(SharedBadBlockTest, RepairOfTheVolumeHealsTheSnapshot) {
  ASSERT_EQ(read_value(volume_, kFirst), 'a');
  EXPECT_EQ(read_stored(0, {kVolumeId, SnapshotId(1)}, kFirst), 'a');
  world.run_for(1s);
  EXPECT_NE(find_cut_id(0, 1), 0);
}

TEST_F(SharedBadBlockTest, RepairOnAnOldDiskPutsNoLaterWriteIntoTheSnapshot) {
  const sim::Medium::Image old_image = servers[0].medium->get_image();
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(write_value(volume_, kFirst, 'b'));
  world.run_for(1s);
  // Without a controller, no sync shows that the replica is stale.
  get_controller().pause();
  kill_server(0);
  servers[0].medium->restore(old_image);
  scrub_options.interval = 1s;
  start_server(0);
  world.run_for(10s);
  ASSERT_EQ(read_stored(0, kVolumeId, kFirst), 'b');
  EXPECT_NE(read_stored(0, {kVolumeId, SnapshotId(1)}, kFirst), 'b');
}

TEST_F(SharedBadBlockTest, LossInTheVolumeIsReportedForTheSnapshotAndPreventsARevert) {
  corrupt_blocks(1, 'a');
  ASSERT_EQ(read_value(volume_, kFirst), std::nullopt);
  world.run_for(2s);
  for (const std::size_t index : {0, 1}) EXPECT_EQ(find_cut_id(index, 1), 0);
  EXPECT_EQ(revert_volume(1), pb::SNAPSHOT_NOT_HELD);
}

TEST_F(SharedBadBlockTest, SnapshotOfAKnownBadBlockIsNeverReportedAsIntact) {
  corrupt_blocks(1, 'a');
  ASSERT_EQ(read_value(volume_, kFirst), std::nullopt);
  world.run_for(2s);
  request_snapshot(2);
  for (const std::size_t index : {0, 1}) {
    ASSERT_TRUE(world.run_until([&] { return get_report(index).snapshots_size() == 2; }, 5s));
    EXPECT_EQ(find_cut_id(index, 2), 0);
  }
}

}  // namespace
}  // namespace bulkhead
