#include "controller/snapshots/snapshot_rules.h"

#include <gtest/gtest.h>

#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_recovery.h"
#include "controller/volumes/volume_rules.h"

namespace bulkhead {
namespace {

class SnapshotRulesTest : public testing::Test {
 protected:
  SnapshotRulesTest() {
    record_.set_volume_id(7);
    record_.set_version(10);
    record_.set_epoch(1);
    record_.set_primary_node_id(1);
    record_.set_mirror_node_id(2);
    report_.set_volume_id(7);
    report_.set_member_epoch(1);
  }

  Status change_snapshot(pb::ChangeSnapshot::Action action) {
    pb::ControllerRequest request;
    request.mutable_change_snapshot()->set_action(action);
    request.mutable_change_snapshot()->set_name("daily");
    Status status = apply_snapshot_change(record_, request, "secret");
    record_.set_version(record_.version() + 1);
    return status;
  }
  pb::HeldSnapshot& add_cut(std::uint64_t id) {
    report_.mutable_progress()->set_last_snapshot_id(id);
    pb::HeldSnapshot& held = *report_.add_snapshots();
    held.set_snapshot_id(id);
    held.set_cut_id(100 + id);
    return held;
  }
  bool send_report(std::uint64_t node_id) {
    pb::Heartbeat heartbeat;
    *heartbeat.add_snapshot_reports() = report_;
    table_.apply_heartbeat(NodeId(node_id), heartbeat, /*is_first=*/false);
    const VolumeTable volumes;
    apply_pair_reports(record_, table_);
    return recover_snapshots(record_, volumes, table_, [] { return std::string("drawn"); }) ||
           decide_revert(record_, volumes, [](auto) { return RefusalPolicy::kFail; }) ||
           decide_snapshot({&record_, 1}, volumes, /*is_client_overdue=*/false, /*random=*/0);
  }

  pb::VolumeRecord record_;
  pb::SnapshotReport report_;
  SnapshotTable table_;
};

TEST_F(SnapshotRulesTest, CreateAndRevertNeedBothMembers) {
  ASSERT_EQ(change_snapshot(pb::ChangeSnapshot::CREATE), Status());
  add_cut(11);
  EXPECT_FALSE(send_report(1));
  EXPECT_TRUE(plan_snapshots(record_, NodeId(1), report_).deleted_snapshot_ids().empty());
  ASSERT_TRUE(send_report(2));

  ASSERT_EQ(change_snapshot(pb::ChangeSnapshot::REVERT), Status());
  pb::ControllerRequest attach;
  attach.mutable_attach_volume()->set_host("host");
  report_.mutable_progress()->set_last_revert_number(12);
  EXPECT_FALSE(send_report(1));
  EXPECT_EQ(plan_change(record_, attach, "secret").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(change_snapshot(pb::ChangeSnapshot::DELETE).code(), StatusCode::kUnavailable);
  EXPECT_TRUE(send_report(2));
  EXPECT_TRUE(plan_change(record_, attach, "secret").ok());
}

TEST_F(SnapshotRulesTest, CutThatANewMemberLacksIsRepeatedAndDeleted) {
  ASSERT_EQ(change_snapshot(pb::ChangeSnapshot::CREATE), Status());
  report_.mutable_progress()->set_last_snapshot_id(11);
  send_report(2);
  add_cut(11);
  ASSERT_TRUE(send_report(1));
  EXPECT_EQ(record_.operations(0).snapshot().snapshot_id(), 12);
  EXPECT_EQ(plan_snapshots(record_, NodeId(1), report_).deleted_snapshot_ids_size(), 1);
}

// Its label has no size, and its members state no evidence.
TEST_F(SnapshotRulesTest, PendingSnapshotOfTheLastReleaseCompletes) {
  record_.set_size_bytes(kMiB);
  record_.add_operations()->mutable_snapshot()->set_snapshot_id(10);
  record_.mutable_snapshots()->set_first_known_id(10);
  record_.mutable_snapshots()->mutable_pending_label()->set_name("daily");
  add_cut(10);
  ASSERT_TRUE(send_report(1));
  ASSERT_EQ(get_pending_snapshot_id(record_), 11);
  add_cut(11);
  send_report(1);
  ASSERT_TRUE(send_report(2));
  ASSERT_EQ(record_.snapshots().entries_size(), 1);
  EXPECT_EQ(find_snapshot(record_, "daily")->cut_id(), 111);
  EXPECT_EQ(find_snapshot(record_, "daily")->label().volume_size_bytes(), kMiB);
}

TEST_F(SnapshotRulesTest, SnapshotThatEtcdHasLostIsListedAgainUntilItIsDeleted) {
  add_cut(5).mutable_label()->set_name("daily");
  EXPECT_TRUE(plan_snapshots(record_, NodeId(1), report_).deleted_snapshot_ids().empty());
  ASSERT_TRUE(send_report(3));
  ASSERT_EQ(change_snapshot(pb::ChangeSnapshot::DELETE), Status());
  EXPECT_FALSE(send_report(3));
  EXPECT_EQ(plan_snapshots(record_, NodeId(1), report_).deleted_snapshot_ids_size(), 1);
}

TEST_F(SnapshotRulesTest, OriginalLabelReplacesAProvisionalOne) {
  pb::HeldSnapshot& held = add_cut(5);
  ASSERT_TRUE(send_report(3));
  *held.mutable_label() = record_.snapshots().entries(0).label();
  EXPECT_EQ(held.label().name(), "recovered-5");
  EXPECT_FALSE(send_report(3));

  held.clear_label();
  held.mutable_label()->set_name("daily");
  held.mutable_label()->set_secret("original");
  ASSERT_TRUE(send_report(1));
  EXPECT_FALSE(send_report(2));
  ASSERT_EQ(record_.snapshots().entries_size(), 1);
  EXPECT_EQ(record_.snapshots().entries(0).label().name(), "daily");
  EXPECT_EQ(record_.snapshots().entries(0).label().secret(), "original");
}

}  // namespace
}  // namespace bulkhead
