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
