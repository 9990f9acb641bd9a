// The client's reads of an attached snapshot.

#include <gtest/gtest.h>

#include "tests/unit/client/block_client_fixture.h"

namespace bulkhead {
namespace {

TEST_F(BlockClientTest, BadBlockOfASnapshotHoldsUpNoOtherRead) {
  open_snapshot("controller:1");
  first_.bad_offsets = second_.bad_offsets = {0};
  world_.get_fabric().set_isolated("second", true);
  Status bad_status;
  volume_->read({0, kBlockSize}, [&](const Result<Buffer>& data) { bad_status = data.status(); });
  world_.run_for(20s);
  const Time started_at = host_.get_time();
  for (std::uint64_t index = 1; index < 10; ++index)
    EXPECT_TRUE(read({index * kBlockSize, kBlockSize}).ok());
  EXPECT_LT(host_.get_time() - started_at, 100ms);
  EXPECT_TRUE(bad_status.ok());
  world_.get_fabric().heal();
  EXPECT_TRUE(world_.run_until([&] { return absl::IsDataLoss(bad_status); }, 60s));
}

TEST_F(BlockClientTest, ReadThatAwaitsTheRepairOfASnapshotHoldsUpNoOtherRead) {
  open_snapshot("controller:1");
  first_.bad_offsets = second_.bad_offsets = {0};
  first_.bad_block_error = second_.bad_block_error = absl::AbortedError("a former member has it");
  std::optional<Status> status;
  volume_->read({0, kBlockSize}, [&](const Result<Buffer>& data) { status = data.status(); });
  world_.run_for(20s);
  const Time started_at = host_.get_time();
  for (std::uint64_t index = 1; index < 10; ++index)
    EXPECT_TRUE(read({index * kBlockSize, kBlockSize}).ok());
  EXPECT_LT(host_.get_time() - started_at, 100ms);
  first_.bad_block_error = absl::DataLossError("bad");
  world_.run_for(20s);
  ASSERT_FALSE(status.has_value());
  first_.bad_offsets.clear();
  ASSERT_TRUE(world_.run_until([&] { return status.has_value(); }, 5s));
  EXPECT_TRUE(status->ok());
}

TEST_F(BlockClientTest, SnapshotLearnsTheControllersAddressesFromAnAttachCall) {
  open_snapshot("former-controller:1");
  first_.can_serve = second_.can_serve = false;
  located_ = make_config(Epoch(3), third_, second_);
  client_.add_controllers("a", {"controller:1"});
  EXPECT_TRUE(read({0, kBlockSize}).ok());
}

TEST_F(BlockClientTest, SnapshotLearnsTheControllersAddressesFromAFormerMember) {
  open_snapshot("former-controller:1");
  first_.can_serve = second_.can_serve = false;
  first_.controllers = {"controller:1"};
  located_ = make_config(Epoch(3), third_, second_);
  EXPECT_TRUE(read({0, kBlockSize}).ok());
}

TEST_F(BlockClientTest, SnapshotIsNotReadFromTheOnlyMemberThatHasLostTheController) {
  open_snapshot("controller:1");
  first_.has_lease = second_.can_serve = false;
  located_ = absl::PermissionDeniedError("the snapshot was deleted");
  EXPECT_TRUE(absl::IsPermissionDenied(read({0, kBlockSize}).status()));
}

TEST_F(BlockClientTest, RefusalWithoutALeaseDoesNotVouchForTheOtherMembersSnapshot) {
  open_snapshot("controller:1");
  first_.has_lease = second_.has_lease = second_.can_serve = false;
  EXPECT_FALSE(is_readable_within(60s));
}

TEST_F(BlockClientTest, FormerMemberThatStillServesASnapshotDoesNotVouchForIt) {
  open_snapshot("controller:1");
  first_.config = third_.config = make_config(Epoch(2), first_, third_);
  first_.has_lease = second_.has_lease = third_.can_serve = false;
  EXPECT_FALSE(is_readable_within(60s));
}

TEST_F(BlockClientTest, SnapshotLearnsANewMemberDuringAnOutageOfTheController) {
  open_snapshot("controller:1");
  second_.process.crash();
  first_.config = third_.config = make_config(Epoch(2), third_, first_);
  first_.has_lease = third_.has_lease = false;
  EXPECT_TRUE(is_readable_within(2s));
}

TEST_F(BlockClientTest, WaitingReadOfASnapshotLearnsThatTheLimitIsLifted) {
  open_snapshot("controller:1");
  const auto set_limit = [&](std::uint64_t bytes_per_second) {
    first_.config.mutable_limits()->set_bytes_per_second(bytes_per_second);
    first_.config.set_change_count(first_.config.change_count() + 1);
    second_.config = first_.config;
  };
  set_limit(10 * kKiB);
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  ASSERT_TRUE(read({0, kMiB}).ok());
  bool is_read = false;
  volume_->read({0, kBlockSize}, [&](const Result<Buffer>& data) { is_read = data.ok(); });
  ASSERT_FALSE(world_.run_until([&] { return is_read; }, 10s));
  set_limit(0);
  ASSERT_TRUE(world_.run_until([&] { return is_read; }, 2s));

  set_limit(10 * kKiB);
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  EXPECT_TRUE(is_readable_within(1s));
}

TEST_F(BlockClientTest, SnapshotIsReadThroughAnOutageOfTheController) {
  open_snapshot("controller:1");
  first_.has_lease = second_.has_lease = false;
  for (int count = 0; count < 20; ++count) {
    const Time started_at = host_.get_time();
    EXPECT_TRUE(read({0, kBlockSize}).ok());
    EXPECT_LT(host_.get_time() - started_at, 100ms);
    world_.run_for(count * 500ms);
  }
}

TEST_F(BlockClientTest, SnapshotEndsAlthoughBothMembersHaveMissedItsDeletion) {
  open_snapshot("controller:1");
  EXPECT_TRUE(read({0, kBlockSize}).ok());
  located_ = absl::PermissionDeniedError("the snapshot was deleted");
  volume_->restore_idle_session();
  world_.run_for(1s);
  EXPECT_TRUE(absl::IsPermissionDenied(read({0, kBlockSize}).status()));
}

TEST_F(BlockClientTest, SnapshotFollowsTheLimitsInItsRepliesWithoutRepeatingARequest) {
  open_snapshot("controller:1");
  first_.config.mutable_limits()->set_bytes_per_second(kMiB / 4);
  first_.config.set_change_count(1);
  second_.config = first_.config;
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  Time started_at = host_.get_time();
  ASSERT_TRUE(read({0, 4 * kMiB}).ok());
  EXPECT_NEAR(to_seconds(host_.get_time() - started_at), 12, 0.5);
  const auto is_read = [](const Body& message) {
    return message.snapshot().kind() == pb::SnapshotRequest::READ;
  };
  EXPECT_EQ(std::ranges::count_if(first_.received, is_read) +
                std::ranges::count_if(second_.received, is_read),
            5);

  first_.config.clear_limits();
  first_.config.set_change_count(2);
  second_.config = first_.config;
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  started_at = host_.get_time();
  ASSERT_TRUE(read({0, 4 * kMiB}).ok());
  EXPECT_LT(host_.get_time() - started_at, 1s);
}

TEST_F(BlockClientTest, LimitedSnapshotIsReadThroughAnOutageOfTheController) {
  open_snapshot("controller:1");
  first_.config.mutable_limits()->set_bytes_per_second(kMiB / 8);
  second_.config = first_.config;
  ASSERT_TRUE(read({0, kBlockSize}).ok());
  first_.has_lease = second_.has_lease = false;
  // Each MiB waits for 8 s, and is charged once although both members answer.
  bool is_read = false;
  volume_->read({0, 3 * kMiB}, [&](const Result<Buffer>& data) { is_read = data.ok(); });
  EXPECT_TRUE(world_.run_until([&] { return is_read; }, 25s));
}

TEST_F(BlockClientTest, SegmentsOfASnapshotShareOneCheckOfItsExistence) {
  constexpr std::uint64_t kSegmentCount = 8;
  VolumeAttachment attachment{"a", {"controller:1"}, first_.config, {}, /*snapshot_id=*/1};
  attachment.config.mutable_layout()->set_segment_size_bytes(kVolumeSize / kSegmentCount);
  attachment.config.mutable_layout()->set_volume_size_bytes(kVolumeSize);
  located_ = attachment.config;
  volume_ = client_.open_volume(attachment);
  ASSERT_TRUE(read({0, kVolumeSize}).ok());
  world_.run_for(10s);
  locate_count_ = 0;
  volume_->restore_idle_session();
  world_.run_for(1s);
  EXPECT_EQ(locate_count_, 1);

  located_ids_.clear();
  for (std::uint64_t index = 0; index < kSegmentCount; ++index) {
    ASSERT_TRUE(read({0, kVolumeSize}).ok());
    volume_->restore_idle_session();
    world_.run_for(1s);
  }
  EXPECT_EQ(located_ids_.size(), kSegmentCount);
}

TEST_F(BlockClientTest, ChecksOfSnapshotsDelayNoQueryThatASessionOrARequestWaitsFor) {
  std::vector<std::unique_ptr<ResumableVolume>> snapshots;
  for (int count = 0; count < 500; ++count) {
    open_snapshot("controller:1");
    ASSERT_TRUE(read({0, kBlockSize}).ok());
    volume_->restore_idle_session();
    snapshots.push_back(std::move(volume_));
  }
  first_.can_serve = second_.can_serve = false;
  located_ = absl::PermissionDeniedError("the attachment has ended");
  const Time started_at = host_.get_time();
  volume_ = std::move(snapshots.back());
  EXPECT_TRUE(absl::IsPermissionDenied(read({0, kBlockSize}).status()));
  EXPECT_LT(host_.get_time() - started_at, 2s);

  volume_ = open_volume(VolumeId(2));
  volume_->restore_idle_session();
  EXPECT_TRUE(world_.run_until([&] { return ended_count_ == 1; }, 1s));
}

}  // namespace
}  // namespace bulkhead
