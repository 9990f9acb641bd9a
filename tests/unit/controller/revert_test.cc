#include <gmock/gmock.h>

#include "protocol/volume_operation.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr char kRevertRequest[] =
    "idempotency_key: 'r' volume {name: 'v'} change_snapshot {action: REVERT name: 's'}";
constexpr char kAttachAfterRevert[] =
    "volume {name: 'v'} attach_volume {host: 'h' supports_segments: true}";

class RevertTest : public SnapshotZoneTest {
 protected:
  void create_snapshotted_volume(std::uint64_t segment_count) {
    id_ = VolumeId(call_for_volume(fmt::format("create_volume {{name: 'v' size_bytes: {} "
                                               "segment_size_bytes: {}}}",
                                               segment_count * kMiB, segment_count > 1 ? kMiB : 0))
                       .config()
                       .volume_id());
    for (std::uint64_t index = 0; index < segment_count; ++index) {
      for (const std::uint64_t node_id : list_members(index)) hold_snapshot(node_id, id_ + index);
    }
    world_.run_for(2s);
  }
  std::array<std::uint64_t, 2> list_members(std::uint64_t index) {
    const pb::VolumeRecord& record = get_record(id_ + index);
    return {record.primary_node_id(), record.mirror_node_id()};
  }
  // Waits for an attempt that the pair has not answered yet.
  pb::VolumeOperation wait_for_attempt(std::uint64_t index) {
    const pb::VolumeOperation* attempt = nullptr;
    wait_until([&] {
      attempt = find_operation(get_record(id_ + index), pb::VolumeOperation::kRevert);
      return attempt != nullptr &&
             attempt->number() >
                 get_report(list_members(index)[0], id_ + index).progress().last_revert_number();
    });
    return attempt != nullptr ? *attempt : pb::VolumeOperation();
  }
  void report_outcome(std::uint64_t index, std::uint64_t number, pb::SnapshotRefusal refusal) {
    for (const std::uint64_t node_id : list_members(index)) {
      pb::SnapshotProgress& progress = *get_report(node_id, id_ + index).mutable_progress();
      progress.set_last_revert_number(number);
      progress.set_revert_refusal(refusal);
    }
    send_reports();
    world_.run_for(50ms);
  }
  // Returns whether the attempt was only a check.
  bool answer_attempt(std::uint64_t index, pb::SnapshotRefusal refusal) {
    const pb::VolumeOperation attempt = wait_for_attempt(index);
    report_outcome(index, attempt.number(), refusal);
    return attempt.revert().is_check();
  }
  void pass_checks() {
    for (const std::uint64_t index : {0, 1})
      EXPECT_TRUE(answer_attempt(index, pb::SNAPSHOT_CHECK_PASSED));
  }
  void start_pending_revert() {
    const auto reply = wait_for_reply(start_call(kRevertRequest, 500ms));
    ASSERT_THAT(get_message(reply.status()), HasSubstr("is recorded"));
  }
  void expect_completion() {
    EXPECT_EQ(get_error_message(kRevertRequest), "");
    EXPECT_EQ(get_error_message(kAttachAfterRevert), "");
  }

  VolumeId id_;
};

// Volumes "v" and "w" share their nodes, which a deleted volume fills.
class ConcurrentRevertTest : public RevertTest {
 protected:
  ConcurrentRevertTest() {
    set_node_capacity(4 * kMiB);
    create_snapshotted_volume(1);
    other_id_ = create_sized_volume("w", kMiB);
    for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, other_id_);
    deleted_id_ = create_sized_volume("deleted", kMiB);
    call_for_volume("volume {name: 'deleted'} delete_volume {is_restorable: true}");
    world_.run_for(2s);
  }
  VolumeId create_sized_volume(const std::string& name, std::uint64_t size_bytes) {
    return VolumeId(call_for_volume(fmt::format("create_volume {{name: '{}' size_bytes: {}}}", name,
                                                size_bytes))
                        .config()
                        .volume_id());
  }
  void refuse_attempt_until_purge() {
    for (const std::uint64_t node_id : {1, 2})
      get_report(node_id, id_).set_revert_lacking_bytes(kMiB);
    answer_attempt(0, pb::SNAPSHOT_NO_SPACE);
    wait_until([&] { return get_record(deleted_id_).is_deleted(); });
  }
  void start_other_revert() {
    start_call("volume {name: 'w'} change_snapshot {action: REVERT name: 's'}");
  }
  bool is_other_reverting() {
    return find_operation(get_record(other_id_), pb::VolumeOperation::kRevert) != nullptr;
  }
  void expect_other_revert_to_follow() {
    world_.run_for(500ms);
    EXPECT_FALSE(is_other_reverting());
    answer_attempt(0, pb::SNAPSHOT_NOT_REFUSED);
    world_.run_for(200ms);
    EXPECT_TRUE(is_other_reverting());
  }

  VolumeId other_id_;
  VolumeId deleted_id_;
};

TEST_F(ConcurrentRevertTest, RevertWaitsForOneThatHasPurged) {
  start_call(kRevertRequest);
  refuse_attempt_until_purge();
  start_other_revert();
  expect_other_revert_to_follow();
}

TEST_F(ConcurrentRevertTest, RevertKeepsItsClaimAfterARefusalWithoutLackingBytes) {
  start_call(kRevertRequest);
  refuse_attempt_until_purge();
  start_other_revert();
  world_.run_for(3s);
  ASSERT_FALSE(is_other_reverting());
  for (const std::uint64_t node_id : {1, 2}) get_report(node_id, id_).set_revert_lacking_bytes(0);
  answer_attempt(0, pb::SNAPSHOT_NO_SPACE);
  expect_other_revert_to_follow();
}

TEST_F(ConcurrentRevertTest, RevertWaitsForOneThatMayPurge) {
  start_call(kRevertRequest);
  wait_for_attempt(0);
  start_other_revert();
  expect_other_revert_to_follow();
}

TEST_F(ConcurrentRevertTest, RevertWaitsForOneThatAnEarlierLeaderHasPurgedFor) {
  start_call(kRevertRequest);
  refuse_attempt_until_purge();
  replace_leader();
  start_other_revert();
  expect_other_revert_to_follow();
}

TEST_F(ConcurrentRevertTest, CreateWaitsForARevertThatHasPurged) {
  start_call(kRevertRequest);
  refuse_attempt_until_purge();
  const PendingReply create = start_call("create_volume {name: 'new' size_bytes: 4096}");
  world_.run_for(500ms);
  EXPECT_FALSE(create->has_value());
  answer_attempt(0, pb::SNAPSHOT_NOT_REFUSED);
  EXPECT_TRUE(wait_for_reply(create).ok());
}

TEST_F(ConcurrentRevertTest, RevertsOverlapIfTheDisksCanHoldBoth) {
  set_node_capacity(kGiB);
  start_call(kRevertRequest);
  start_other_revert();
  wait_for_attempt(0);
  world_.run_for(200ms);
  EXPECT_TRUE(is_other_reverting());
}

TEST_F(ConcurrentRevertTest, UnansweredRevertDelaysAnotherOnlyBriefly) {
  start_call(kRevertRequest);
  refuse_attempt_until_purge();
  start_other_revert();
  world_.run_for(6s);
  EXPECT_TRUE(is_other_reverting());
}

TEST_F(RevertTest, RepetitionFailsOnceTheVolumeHasBeenAttached) {
  create_snapshotted_volume(1);
  start_call(kRevertRequest);
  answer_attempt(0, pb::SNAPSHOT_NOT_REFUSED);
  expect_completion();
  EXPECT_THAT(get_error_message(kRevertRequest), HasSubstr("was attached after"));
}

TEST_F(RevertTest, RepeatedDeletionFailsOnceAnotherSnapshotHasTheName) {
  create_snapshotted_volume(1);
  const std::string deletion =
      "idempotency_key: 'd' volume {name: 'v'} change_snapshot {action: DELETE name: 's'}";
  for (int count = 0; count < 2; ++count) EXPECT_EQ(get_error_message(deletion), "");
  start_call("volume {name: 'v'} change_snapshot {action: CREATE name: 's'}");
  world_.run_for(100ms);
  EXPECT_THAT(get_error_message(deletion), HasSubstr("another snapshot of that name"));
}

TEST_F(RevertTest, RefusalFailsACallThatStillWaits) {
  create_snapshotted_volume(1);
  const PendingReply reply = start_call(kRevertRequest);
  answer_attempt(0, pb::SNAPSHOT_NO_SPACE);
  EXPECT_EQ(wait_for_reply(reply).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_error_message(kAttachAfterRevert), "");
}

TEST_F(RevertTest, RecordedRevertWaitsForTheFetchThroughAChangeOfLeader) {
  create_snapshotted_volume(1);
  start_pending_revert();
  get_report(2, id_).clear_snapshots();
  answer_attempt(0, pb::SNAPSHOT_NOT_HELD);
  const std::uint64_t version = get_record(id_).version();
  replace_leader();
  world_.run_for(10s);
  EXPECT_EQ(get_record(id_).version(), version);
  EXPECT_THAT(get_error_message(kAttachAfterRevert), HasSubstr("both members hold the snapshot"));
  hold_snapshot(2, id_);
  answer_attempt(0, pb::SNAPSHOT_NOT_REFUSED);
  expect_completion();
}

TEST_F(RevertTest, RecordedRevertOutlivesAPromotion) {
  create_snapshotted_volume(1);
  get_node(NodeId(3)).kept_copies[id_].set_volume_id(id_);
  start_pending_revert();
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.crash();
  world_.run_for(5s);
  force_removal(NodeId(2));
  EXPECT_EQ(get_error_message(
                "is_operator: true volume {name: 'v'} promote_copy {server_name: 'server-3'}"),
            "");
  EXPECT_THAT(get_error_message(kAttachAfterRevert), HasSubstr("is being reverted"));
}

TEST_F(RevertTest, RecordedRevertWaitsForSpaceThatAnotherSnapshotFrees) {
  create_snapshotted_volume(1);
  hold_snapshot(1, id_, "other", 2);
  start_pending_revert();
  answer_attempt(0, pb::SNAPSHOT_NO_SPACE);
  EXPECT_THAT(get_error_message(kRevertRequest), HasSubstr("have the space"));
  wait_for_attempt(0);
  EXPECT_EQ(get_code("volume {name: 'v'} change_snapshot {action: DELETE name: 'other'}"),
            StatusCode::kOk);
  answer_attempt(0, pb::SNAPSHOT_NOT_REFUSED);
  expect_completion();
}

TEST_F(RevertTest, DeletionOfItsSnapshotCancelsOnlyARefusedAttempt) {
  const std::string deletion = "volume {name: 'v'} change_snapshot {action: DELETE name: 's'}";
  create_snapshotted_volume(1);
  start_pending_revert();
  EXPECT_EQ(get_code(deletion), StatusCode::kUnavailable);
  answer_attempt(0, pb::SNAPSHOT_NO_SPACE);
  EXPECT_EQ(get_code(deletion), StatusCode::kOk);
  EXPECT_EQ(get_code(kRevertRequest), StatusCode::kAborted);
  EXPECT_EQ(get_error_message(kAttachAfterRevert), "");
}

TEST_F(RevertTest, SegmentThatFailsItsCheckLeavesAllUnchanged) {
  create_snapshotted_volume(2);
  const PendingReply reply = start_call(kRevertRequest);
  EXPECT_TRUE(answer_attempt(0, pb::SNAPSHOT_CHECK_PASSED));
  EXPECT_TRUE(answer_attempt(1, pb::SNAPSHOT_NO_SPACE));
  EXPECT_EQ(wait_for_reply(reply).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_error_message(kAttachAfterRevert), "");
}

TEST_F(RevertTest, RefusalAfterAnotherSegmentHasRevertedIsNeverFinal) {
  create_snapshotted_volume(2);
  const PendingReply reply = start_call(kRevertRequest);
  pass_checks();
  EXPECT_FALSE(answer_attempt(0, pb::SNAPSHOT_NOT_REFUSED));
  EXPECT_FALSE(answer_attempt(1, pb::SNAPSHOT_NOT_HELD));
  EXPECT_THAT(get_message(wait_for_reply(reply).status()), HasSubstr("is recorded"));
  for (const std::uint64_t index : {0, 1}) answer_attempt(index, pb::SNAPSHOT_NO_SPACE);
  EXPECT_EQ(get_code(kAttachAfterRevert), StatusCode::kUnavailable);
  pass_checks();
  for (const std::uint64_t index : {0, 1}) answer_attempt(index, pb::SNAPSHOT_NOT_REFUSED);
  expect_completion();
}

// A rebuild of etcd takes the operation from segment 0, whose members may have missed a step.
TEST_F(RevertTest, AttemptThatMembersHavePassedIsRepeated) {
  create_snapshotted_volume(2);
  start_pending_revert();
  answer_attempt(0, pb::SNAPSHOT_CHECK_PASSED);
  report_outcome(1, wait_for_attempt(1).number() + 1, pb::SNAPSHOT_NOT_REFUSED);
  pass_checks();
  for (const std::uint64_t index : {0, 1}) answer_attempt(index, pb::SNAPSHOT_NOT_REFUSED);
  expect_completion();
}

}  // namespace
}  // namespace bulkhead
