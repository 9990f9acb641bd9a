#include "controller/snapshots/snapshot_summary.h"

#include <gmock/gmock.h>

#include "controller/snapshots/snapshot_rules.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

// Nodes 1 and 2 are the members.
class SnapshotSummaryTest : public ZoneTest {
 protected:
  const pb::VolumeRecord& get_record() {
    return *get_leader().controller.get_term()->get_zone().volumes.find(id_);
  }
  void report_snapshots(NodeId node_id, const std::vector<pb::HeldSnapshot>& snapshots) {
    pb::SnapshotReport& report = get_node(node_id).snapshot_reports.emplace_back();
    report.set_volume_id(id_);
    report.set_member_epoch(get_record().epoch());
    report.mutable_progress()->set_last_snapshot_id(last_snapshot_id_);
    report.mutable_snapshots()->Add(snapshots.begin(), snapshots.end());
    world_.run_for(500ms);
  }
  // The members report it as their only snapshot.
  pb::HeldSnapshot create_daily_snapshot() {
    const PendingReply reply = start_call("volume {name: 'v'} change_snapshot {name: 'daily'}");
    world_.run_for(500ms);
    last_snapshot_id_ = get_pending_snapshot_id(get_record());
    pb::HeldSnapshot held;
    held.set_snapshot_id(last_snapshot_id_);
    held.set_cut_id(last_snapshot_id_);
    held.mutable_label()->set_name("daily");
    for (const NodeId id : {NodeId(1), NodeId(2)}) report_snapshots(id, {held});
    EXPECT_EQ(wait_for_reply(reply).status(), Status());
    return held;
  }
  void delete_daily_snapshot() {
    EXPECT_EQ(get_code("volume {name: 'v'} change_snapshot {action: DELETE name: 'daily'}"),
              StatusCode::kOk);
  }
  std::map<std::string, std::uint64_t> list_snapshot_ids() {
    const auto reply = call("volume {name: 'v'} list_snapshots: true");
    EXPECT_EQ(reply.status(), Status());
    const pb::SnapshotList list = reply.value_or(pb::ControllerReply()).snapshot_list();
    std::map<std::string, std::uint64_t> ids;
    for (const auto& snapshot : list.snapshots())
      ids[snapshot.label().name()] = snapshot.snapshot_id();
    return ids;
  }

  const VolumeId id_ = create_volume("v");
  std::uint64_t last_snapshot_id_ = 0;
};

TEST_F(SnapshotSummaryTest, ReusedNameWaitsForTheMembersReports) {
  const pb::HeldSnapshot deleted = create_daily_snapshot();
  const std::vector<Etcd::Entry> backup = read_all_keys();
  delete_daily_snapshot();
  const pb::HeldSnapshot later = create_daily_snapshot();
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  for (const char* request : {"volume {name: 'v'} list_snapshots: true",
                              "volume {name: 'v'} change_snapshot {action: REVERT name: 'daily'}",
                              "volume {name: 'v'} change_snapshot {action: DELETE name: 'daily'}",
                              "create_volume {name: 'clone' size_bytes: 4096 "
                              "source_volume {name: 'v'} source_snapshot_name: 'daily'}"}) {
    EXPECT_THAT(get_message(call(request).status()), testing::HasSubstr("have not reported"));
  }
  report_snapshots(NodeId(3), {deleted});
  report_snapshots(NodeId(1), {later});
  EXPECT_THAT(list_snapshot_ids(), ElementsAre(Pair("daily", later.snapshot_id())));
}

TEST_F(SnapshotSummaryTest, DeletionOutlivesTwoLossesOfEtcd) {
  const pb::HeldSnapshot deleted = create_daily_snapshot();
  const std::vector<Etcd::Entry> backup = read_all_keys();
  delete_daily_snapshot();
  for (const std::vector<Etcd::Entry>& entries : {backup, {}}) {
    lose_etcd(entries);
    EXPECT_THAT(list_snapshot_ids(), testing::IsEmpty());
    report_snapshots(NodeId(2), {deleted});
    EXPECT_THAT(list_snapshot_ids(), testing::IsEmpty());
    const pb::SnapshotPlan plan = plan_snapshots(
        get_record(), NodeId(2),
        get_leader().controller.get_term()->get_zone().snapshots.get_report(id_, NodeId(2)));
    EXPECT_THAT(plan.deleted_snapshot_ids(), ElementsAre(deleted.snapshot_id()));
  }
}

TEST_F(SnapshotSummaryTest, SnapshotThatNoMemberHoldsEndsTheWaitAndIsNotDeleted) {
  const pb::HeldSnapshot held = create_daily_snapshot();
  lose_etcd();
  for (const NodeId id : {NodeId(1), NodeId(2)}) report_snapshots(id, {});
  EXPECT_THAT(list_snapshot_ids(), testing::IsEmpty());
  report_snapshots(NodeId(3), {held});
  EXPECT_THAT(list_snapshot_ids(), ElementsAre(Pair("daily", held.snapshot_id())));
}

TEST_F(SnapshotSummaryTest, PendingSnapshotIsNotTakenAfterALossOfEtcd) {
  start_call("volume {name: 'v'} change_snapshot {name: 'daily'}");
  world_.run_for(500ms);
  ASSERT_NE(get_pending_snapshot_id(get_record()), 0);
  lose_etcd(read_all_keys());
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  ASSERT_EQ(get_pending_snapshot_id(get_record()), 0);
  for (const NodeId id : {NodeId(1), NodeId(2)}) report_snapshots(id, {});
  EXPECT_THAT(list_snapshot_ids(), testing::IsEmpty());
  const pb::HeldSnapshot repeated = create_daily_snapshot();
  EXPECT_THAT(list_snapshot_ids(), ElementsAre(Pair("daily", repeated.snapshot_id())));
}

TEST_F(SnapshotSummaryTest, CreateThatSucceededAfterTheBackupKeepsItsName) {
  const PendingReply reply = start_call("volume {name: 'v'} change_snapshot {name: 'daily'}");
  world_.run_for(500ms);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  const pb::VolumeConfig pending_config = get_node(NodeId(1)).configs.at(id_);
  last_snapshot_id_ = get_pending_snapshot_id(get_record());
  pb::HeldSnapshot held;
  held.set_snapshot_id(last_snapshot_id_);
  held.set_cut_id(last_snapshot_id_);
  held.mutable_label()->set_name("daily");
  for (const NodeId id : {NodeId(1), NodeId(2)}) report_snapshots(id, {held});
  ASSERT_EQ(wait_for_reply(reply).status(), Status());
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).configs.at(id_) = pending_config;
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  report_snapshots(NodeId(1), {held});
  report_snapshots(NodeId(2), {});
  EXPECT_THAT(list_snapshot_ids(), ElementsAre(Pair("daily", held.snapshot_id())));
}

TEST_F(SnapshotSummaryTest, UnconfirmedVolumeListsNothing) {
  create_daily_snapshot();
  get_node(NodeId(2)).is_restart = true;
  lose_etcd(read_all_keys());
  EXPECT_EQ(get_code("volume {name: 'v'} list_snapshots: true"), StatusCode::kUnavailable);
}

// Segment 0 is on nodes 1 and 2, and segment 1 on nodes 3 and 4.
class InterruptedSegmentSnapshotTest : public SnapshotZoneTest {
 protected:
  void report_cut(std::uint64_t node_id, VolumeId pair_id, std::uint64_t snapshot_id) {
    pb::SnapshotReport& report = get_report(node_id, pair_id);
    report.clear_snapshots();
    hold_snapshot(node_id, pair_id, "s", snapshot_id).clear_label();
    report.mutable_progress()->set_last_snapshot_id(snapshot_id);
    report.mutable_progress()->mutable_last_snapshot_evidence()->set_client_id(1);
  }
  // Every member cuts the snapshot, which the controller then commits. Returns its id.
  std::uint64_t commit_snapshot() {
    call_for_volume("volume {name: 'v'} attach_volume {host: 'h' supports_segments: true}");
    start_call("volume {name: 'v'} change_snapshot {name: 's'}", 2s);
    world_.run_for(100ms);
    const std::uint64_t snapshot_id = get_pending_snapshot_id(get_record(id_));
    for (const std::uint64_t node_id : {1, 2})
      pending_configs_[node_id] = get_stored_config(node_id);
    for (const std::uint64_t node_id : {1, 2, 3, 4})
      report_cut(node_id, id_ + (node_id > 2 ? 1 : 0), snapshot_id);
    send_reports();
    world_.run_for(3s);
    EXPECT_NE(find_snapshot(get_record(id_), snapshot_id), nullptr);
    reports_.clear();
    return snapshot_id;
  }
  pb::VolumeConfig& get_stored_config(std::uint64_t node_id) {
    return get_node(NodeId(node_id)).configs.at(id_);
  }
  void rebuild_zone() {
    lose_etcd();
    EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  }

  const VolumeId id_{
      call_for_volume("create_volume {name: 'v' size_bytes: 2097152 segment_size_bytes: 1048576}")
          .config()
          .volume_id()};
  std::map<std::uint64_t, pb::VolumeConfig> pending_configs_;  // Of segment 0, by node.
};

TEST_F(InterruptedSegmentSnapshotTest, FormerMemberKeepsTheOnlyCutUntilALabelIsReported) {
  const std::uint64_t snapshot_id = commit_snapshot();
  rebuild_zone();
  // Node 1 is a former member of segment 1, whose present members have not fetched the cut.
  report_cut(1, id_ + 1, snapshot_id);
  world_.run_for(1s);
  EXPECT_THAT(
      plan_snapshots(get_record(id_ + 1), NodeId(1), get_report(1, id_ + 1)).deleted_snapshot_ids(),
      testing::IsEmpty());
  hold_snapshot(1, id_, "s", snapshot_id);
  world_.run_for(1s);
  EXPECT_NE(find_snapshot(get_record(id_), snapshot_id), nullptr);
}

TEST_F(InterruptedSegmentSnapshotTest, CreateThatTheFirstSegmentKnowsAsPendingIsNotListed) {
  const std::uint64_t snapshot_id = commit_snapshot();
  // Only the members of segment 1 have heard of the commit, and no cut of segment 0 is reported.
  for (const auto& [node_id, config] : pending_configs_) get_stored_config(node_id) = config;
  rebuild_zone();
  hold_snapshot(3, id_ + 1, "s", snapshot_id);
  world_.run_for(1s);
  EXPECT_THAT(get_record(id_).snapshots().entries(), testing::IsEmpty());
  EXPECT_THAT(
      plan_snapshots(get_record(id_ + 1), NodeId(3), get_report(3, id_ + 1)).deleted_snapshot_ids(),
      ElementsAre(snapshot_id));
}

}  // namespace
}  // namespace bulkhead
