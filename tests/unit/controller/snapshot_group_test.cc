#include <gmock/gmock.h>

#include "controller/snapshots/snapshot_rules.h"
#include "controller/state/etcd_keys.h"
#include "protocol/volume_operation.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Both volumes are on nodes 1 and 2.
class SnapshotGroupTest : public SnapshotZoneTest {
 protected:
  static constexpr const char* kCreate =
      "idempotency_key: 'k' snapshot_group {action: CREATE name: 's' volume_names: ['a', 'b']}";

  void attach_volume(const char* name, const char* agent_id = "agent") {
    call_for_volume(fmt::format("volume {{name: '{}'}} attach_volume {{host: 'h' agent_id: '{}'}}",
                                name, agent_id));
  }
  PendingReply start_create() {
    PendingReply reply = start_call(kCreate, 60s);
    world_.run_for(50ms);
    return reply;
  }
  std::uint64_t get_pending_id(VolumeId id) { return get_pending_snapshot_id(get_record(id)); }
  // Both members cut the pending snapshot.
  void cut_volume(VolumeId id, std::uint64_t client_id, std::uint64_t unchanged_since_id = 0) {
    for (const std::uint64_t node_id : {1, 2}) {
      pb::SnapshotReport& report = get_report(node_id, id);
      report.clear_snapshots();
      hold_snapshot(node_id, id, "", get_pending_id(id)).clear_label();
      report.mutable_progress()->set_last_snapshot_id(get_pending_id(id));
      pb::CutEvidence& evidence = *report.mutable_progress()->mutable_last_snapshot_evidence();
      evidence.set_client_id(client_id);
      evidence.set_unchanged_since_id(unchanged_since_id);
    }
  }
  void cut_volumes(std::uint64_t first_client_id, std::uint64_t second_client_id) {
    cut_volume(first_id_, first_client_id);
    cut_volume(second_id_, second_client_id);
    deliver_reports();
  }
  void deliver_reports() {
    send_reports();
    world_.run_for(50ms);
  }
  void store_labels() {
    for (const VolumeId id : {first_id_, second_id_}) {
      for (const std::uint64_t node_id : {1, 2}) {
        *get_report(node_id, id).mutable_snapshots(0)->mutable_label() =
            get_record(id).snapshots().entries().at(0).label();
      }
    }
  }
  pb::SnapshotGroup create_group() {
    attach_volume("a");
    attach_volume("b");
    const PendingReply reply = start_create();
    cut_volumes(5, 5);
    store_labels();
    return wait_for_reply(reply).value().snapshot_group_page().groups().at(0);
  }
  pb::SnapshotGroup create_detached_group() {
    const PendingReply creation = start_create();
    const std::array ids{get_pending_id(first_id_), get_pending_id(second_id_)};
    cut_volumes(0, 0);
    cut_volume(first_id_, 0, ids[0]);
    cut_volume(second_id_, 0, ids[1]);
    deliver_reports();
    store_labels();
    return wait_for_reply(creation).value().snapshot_group_page().groups().at(0);
  }
  bool is_reverting(VolumeId id) {
    return find_operation(get_record(id), pb::VolumeOperation::kRevert) != nullptr;
  }
  void answer_revert(VolumeId id, pb::SnapshotRefusal refusal) {
    wait_until([&] { return is_reverting(id); });
    for (const std::uint64_t node_id : {1, 2}) {
      pb::SnapshotProgress& progress = *get_report(node_id, id).mutable_progress();
      progress.set_last_revert_number(
          find_operation(get_record(id), pb::VolumeOperation::kRevert)->number());
      progress.set_revert_refusal(refusal);
    }
    deliver_reports();
  }
  int count_snapshots() {
    return get_record(first_id_).snapshots().entries_size() +
           get_record(second_id_).snapshots().entries_size();
  }
  static std::string format_call(const char* action, const pb::SnapshotGroup& group) {
    return fmt::format("snapshot_group {{action: {} group_id: {}}}", action, group.group_id());
  }
  // A new leader finds `record`, as if its predecessor's last commit of it had failed.
  void restart_with_record(pb::VolumeRecord record) {
    const VolumeId id(record.volume_id());
    record.set_version(get_record(id).version());
    std::vector<Etcd::Entry> entries = read_all_keys();
    std::ranges::find(entries, get_volume_key(id), &Etcd::Entry::key)->value =
        record.SerializeAsString();
    roll_back_etcd(entries);
    world_.run_for(15s);
  }

  const VolumeId first_id_ = create_volume("a");
  const VolumeId second_id_ = create_volume("b");
};

TEST_F(SnapshotGroupTest, RepeatedCreateReturnsTheSameGroup) {
  const pb::SnapshotGroup group = create_group();
  EXPECT_EQ(group.volume_count(), 2);
  ASSERT_EQ(group.members_size(), 2);
  EXPECT_EQ(group.members(0).snapshot().label().secret(), "");
  replace_leader();
  EXPECT_EQ(call(kCreate).value().snapshot_group_page().groups().at(0).group_id(),
            group.group_id());
}

TEST_F(SnapshotGroupTest, CutsOfTwoProcessesAreRepeatedUntilTheLimit) {
  attach_volume("a");
  attach_volume("b");
  const PendingReply reply = start_create();
  int attempt_count = 0;
  for (; get_pending_id(first_id_) != 0 && attempt_count < 100; ++attempt_count) cut_volumes(5, 6);
  EXPECT_EQ(attempt_count, 18);
  EXPECT_THAT(get_message(wait_for_reply(reply).status()), HasSubstr("no client has cut them"));
  EXPECT_EQ(count_snapshots(), 0);
}

TEST_F(SnapshotGroupTest, ServersCutTwiceAndEveryVolumeMustBeUnchanged) {
  start_create();
  for (const bool is_second_unchanged : {false, true}) {
    const std::array ids{get_pending_id(first_id_), get_pending_id(second_id_)};
    cut_volumes(0, 0);
    EXPECT_EQ(count_snapshots(), 0);
    cut_volume(first_id_, 0, ids[0]);
    cut_volume(second_id_, 0, is_second_unchanged ? ids[1] : 0);
    deliver_reports();
    EXPECT_EQ(count_snapshots(), is_second_unchanged ? 2 : 0);
  }
}

TEST_F(SnapshotGroupTest, DetachedVolumeThatWasAttachedMeanwhileRestartsTheAttempt) {
  attach_volume("a");
  start_create();
  cut_volume(first_id_, 5);
  cut_volume(second_id_, 0);
  const auto reports = std::exchange(reports_, {});
  attach_volume("b");
  reports_ = reports;
  deliver_reports();
  EXPECT_EQ(count_snapshots(), 0);
  cut_volumes(5, 5);
  EXPECT_EQ(count_snapshots(), 2);
}

TEST_F(SnapshotGroupTest, DetachedVolumeNeedsNoClient) {
  attach_volume("a");
  start_create();
  cut_volumes(5, 0);
  EXPECT_EQ(count_snapshots(), 2);
}

TEST_F(SnapshotGroupTest, AttachToAnotherAgentEndsAPendingGroup) {
  attach_volume("a");
  const PendingReply reply = start_create();
  attach_volume("b", "other");
  EXPECT_EQ(wait_for_reply(reply).status().code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_pending_id(first_id_) + get_pending_id(second_id_), 0);
}

TEST_F(SnapshotGroupTest, DeletionOfOnePendingSnapshotCancelsTheOthers) {
  const PendingReply reply = start_create();
  EXPECT_EQ(get_code("volume {name: 'b'} change_snapshot {action: DELETE name: 's'}"),
            StatusCode::kOk);
  EXPECT_EQ(wait_for_reply(reply).status().code(), StatusCode::kAborted);
  EXPECT_EQ(get_pending_id(first_id_), 0);
}

TEST_F(SnapshotGroupTest, NewLeaderCompletesAnAcceptanceThatReachedOneVolume) {
  attach_volume("a");
  attach_volume("b");
  start_create();
  cut_volume(second_id_, 5);
  deliver_reports();
  const pb::VolumeRecord undecided = get_record(second_id_);
  cut_volumes(5, 5);
  const std::uint64_t cut_id = get_record(second_id_).snapshots().entries().at(0).cut_id();
  reports_.clear();
  restart_with_record(undecided);
  ASSERT_EQ(count_snapshots(), 2);
  EXPECT_EQ(get_record(second_id_).snapshots().entries(0).cut_id(), cut_id);
  EXPECT_LT(get_record(second_id_).version(), 100) << "a rebuild has run";
}

TEST_F(SnapshotGroupTest, NewLeaderCancelsACreateThatReachedOneVolume) {
  const pb::VolumeRecord unchanged = get_record(second_id_);
  start_call(kCreate, 1s);
  world_.run_for(2s);
  ASSERT_NE(get_pending_id(first_id_), 0);
  restart_with_record(unchanged);
  EXPECT_EQ(get_pending_id(first_id_), 0);
  EXPECT_LT(get_record(first_id_).version(), 100) << "a rebuild has run";
  EXPECT_THAT(get_error_message(kCreate), HasSubstr("new key"));
}

TEST_F(SnapshotGroupTest, GroupOutlivesALossOfEtcd) {
  const pb::SnapshotGroup group = create_group();
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  world_.run_for(1s);
  const pb::SnapshotGroupPage page =
      call("snapshot_group {action: LIST}").value().snapshot_group_page();
  ASSERT_EQ(page.groups_size(), 1);
  EXPECT_EQ(page.groups(0).group_id(), group.group_id());
  EXPECT_EQ(page.groups(0).members_size(), 2);
}

TEST_F(SnapshotGroupTest, DeletionCanBeRepeatedAndSparesALaterSnapshotOfTheName) {
  const pb::SnapshotGroup group = create_group();
  EXPECT_EQ(get_code("tenant: 'bob' " + format_call("DELETE", group)), StatusCode::kNotFound);
  EXPECT_EQ(get_code(format_call("DELETE", group)), StatusCode::kOk);
  EXPECT_EQ(count_snapshots(), 0);
  EXPECT_EQ(get_code(format_call("GET", group)), StatusCode::kNotFound);
  start_call("volume {name: 'a'} change_snapshot {name: 's'}");
  world_.run_for(50ms);
  cut_volume(first_id_, 0);
  deliver_reports();
  EXPECT_EQ(get_code(format_call("DELETE", group)), StatusCode::kOk);
  EXPECT_EQ(count_snapshots(), 1);
}

TEST_F(SnapshotGroupTest, RefusedCreateChangesNoVolume) {
  start_call("volume {name: 'b'} change_snapshot {name: 'other'}");
  world_.run_for(50ms);
  const std::uint64_t version = get_record(first_id_).version();
  EXPECT_THAT(get_error_message(kCreate), HasSubstr("is being created"));
  EXPECT_THAT(
      get_error_message("snapshot_group {action: CREATE name: 's' volume_names: ['a', 'a']}"),
      HasSubstr("named twice"));
  EXPECT_EQ(get_record(first_id_).version(), version);
}

TEST_F(SnapshotGroupTest, RevertStartsNowhereWhileTheDeletionOfAPartIsBeingCommitted) {
  const pb::SnapshotGroup group = create_detached_group();
  etcd_.get_options().latency = {30ms, 30ms};
  start_call("volume {name: 'b'} change_snapshot {action: DELETE name: 's'}");
  world_.run_for(20ms);
  const PendingReply reply = start_call(format_call("REVERT", group));
  world_.run_for(1s);
  EXPECT_EQ(find_operation(get_record(first_id_), pb::VolumeOperation::kRevert), nullptr);
  EXPECT_THAT(wait_for_reply(reply).status().message(), HasSubstr("only 1 of the group's 2"));
}

TEST_F(SnapshotGroupTest, DelayedRevertStartsNowhereAfterAChangeOfOneVolume) {
  const pb::SnapshotGroup group = create_detached_group();
  const std::string revert = fmt::format(
      "snapshot_group {{action: REVERT group_id: {} revisions: [{}, {}]}}", group.group_id(),
      group.members(0).volume_revision(), group.members(1).volume_revision());
  attach_volume("b");
  call_for_volume("volume {name: 'b'} detach_volume {host: 'h' agent_id: 'agent'}");
  EXPECT_THAT(get_error_message(revert), HasSubstr("has revision"));
  EXPECT_FALSE(is_reverting(first_id_));
  EXPECT_EQ(get_error_message("volume {name: 'a'} attach_volume {host: 'h'}"), "");
}

TEST_F(SnapshotGroupTest, ChangeDuringTheCommitOfTheMarksDoesNotRefuseTheRevert) {
  const pb::SnapshotGroup group = create_detached_group();
  etcd_.get_options().latency = {30ms, 30ms};
  const PendingReply reply = start_call(fmt::format(
      "snapshot_group {{action: REVERT group_id: {} revisions: [{}, {}]}}", group.group_id(),
      group.members(0).volume_revision(), group.members(1).volume_revision()));
  world_.run_for(20ms);
  start_call("volume {name: 'a'} update_volume {is_protected: true}");
  world_.run_for(1s);
  ASSERT_TRUE(is_reverting(first_id_));
  for (const VolumeId id : {first_id_, second_id_}) answer_revert(id, pb::SNAPSHOT_NOT_REFUSED);
  EXPECT_EQ(wait_for_reply(reply).status(), Status());
}

TEST_F(SnapshotGroupTest, VolumeThatHasNotFollowedTheRevertCannotBeAttached) {
  const pb::SnapshotGroup group = create_detached_group();
  const std::string attach = "volume {name: 'b'} attach_volume {host: 'h'}";
  const PendingReply partial = start_call(format_call("REVERT", group));
  answer_revert(first_id_, pb::SNAPSHOT_NOT_REFUSED);
  answer_revert(second_id_, pb::SNAPSHOT_NO_SPACE);
  EXPECT_FALSE(wait_for_reply(partial).ok());
  replace_leader();
  EXPECT_THAT(get_error_message(attach), HasSubstr("only some volumes in the group"));

  world_.run_for(5s);
  const PendingReply repeated = start_call(format_call("REVERT", group));
  for (const VolumeId id : {first_id_, second_id_}) answer_revert(id, pb::SNAPSHOT_NOT_REFUSED);
  EXPECT_EQ(wait_for_reply(repeated).status(), Status());
  EXPECT_EQ(get_error_message(attach), "");
}

}  // namespace
}  // namespace bulkhead
