#include <gmock/gmock.h>

#include "common/retention.h"
#include "controller/snapshots/snapshot_rules.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::SizeIs;

// Nodes 1 and 2 cut every pending snapshot of the labeled volumes, and hold what is listed.
class ScheduleTest : public SnapshotZoneTest {
 protected:
  VolumeId create_labeled_volume(const std::string& name, const char* tenant = "alice") {
    return volume_ids_.emplace_back(
        call_for_volume(fmt::format("tenant: '{}' create_volume {{name: '{}' size_bytes: 4096 "
                                    "labels {{entries {{key: 'app' value: 'db'}}}}}}",
                                    tenant, name))
            .config()
            .volume_id());
  }
  static std::string format_create(const std::string& fields, const std::string& name = "s") {
    return fmt::format(
        "schedule {{action: CREATE schedule {{name: '{}' label {{key: 'app' value: 'db'}} "
        "interval_seconds: 60 {}}}}}",
        name, fields);
  }
  void create_schedule(const std::string& fields) {
    ASSERT_EQ(call(format_create(fields)).status(), Status());
  }
  pb::SchedulePage::Entry get_schedule() {
    return call("schedule {schedule {name: 's'}}").value().schedule_page().entries().at(0);
  }
  std::vector<std::string> list_names(VolumeId id) {
    std::vector<std::string> names;
    for (const auto& entry : get_record(id).snapshots().entries())
      names.push_back(entry.label().name());
    return names;
  }
  void follow_record(VolumeId id) {
    const pb::VolumeRecord& record = get_record(id);
    for (const std::uint64_t node_id : {1, 2}) {
      pb::SnapshotReport& report = get_report(node_id, id);
      report.clear_snapshots();
      for (const auto& entry : record.snapshots().entries()) {
        pb::HeldSnapshot& held = hold_snapshot(node_id, id, "", entry.snapshot_id());
        *held.mutable_label() = entry.label();
        held.set_is_damaged(entry.snapshot_id() > first_damaged_id_ ||
                            entry.label().name() == damaged_name_);
      }
      if (const std::uint64_t pending_id = get_pending_snapshot_id(record); pending_id != 0) {
        hold_snapshot(node_id, id, "", pending_id).clear_label();
        pb::SnapshotProgress& progress = *report.mutable_progress();
        if (progress.last_snapshot_id() == pending_id) continue;
        progress.mutable_last_snapshot_evidence()->set_unchanged_since_id(
            progress.last_snapshot_id());
        progress.set_last_snapshot_id(pending_id);
      }
    }
  }
  void run_for(Duration duration) {
    for (; duration > Duration::zero(); duration -= 500ms) {
      for (const VolumeId id : volume_ids_) follow_record(id);
      world_.run_for(500ms);
    }
  }
  pb::BackupClaimList poll_backups(const std::string& fields = "") {
    return call(fmt::format("is_operator: true poll_backups {{store_names: 'main' "
                            "max_claim_count: 8 {}}}",
                            fields))
        .value()
        .backup_claims();
  }
  void end_claim(const pb::BackupClaim& claim, const char* error = "") {
    poll_backups(fmt::format("outcomes {{claim_id: {} error: '{}'}}", claim.claim_id(), error));
  }

  std::vector<VolumeId> volume_ids_;
  std::uint64_t first_damaged_id_ = UINT64_MAX;  // Those after it are damaged.
  std::string damaged_name_;
  const VolumeId id_ = create_labeled_volume("v");
};

TEST_F(ScheduleTest, TakesOneSnapshotInEachPeriodOfItsTenantsLabeledVolumes) {
  const VolumeId other_tenant_id = create_labeled_volume("v", "bob");
  const VolumeId unlabeled_id = volume_ids_.emplace_back(create_volume("plain"));
  create_schedule("keep_count: 100");
  run_for(5s);
  const std::size_t first_count = list_names(id_).size();
  ASSERT_GE(first_count, 1);
  run_for(120s);
  replace_leader();
  run_for(175s);
  EXPECT_NEAR(list_names(id_).size(), first_count + 5, 1);
  EXPECT_THAT(list_names(other_tenant_id), SizeIs(0));
  EXPECT_THAT(list_names(unlabeled_id), SizeIs(0));
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::CURRENT);
  EXPECT_EQ(get_schedule().status().volume_count(), 1);
}

TEST_F(ScheduleTest, SpreadsItsVolumesOverThePeriod) {
  for (int index = 0; index < 40; ++index) create_labeled_volume(std::to_string(index));
  create_schedule("keep_count: 1");
  run_for(130s);
  std::array<int, 4> counts{};
  for (const VolumeId id : volume_ids_)
    ++counts.at(get_record(id).snapshots().entries().at(0).label().created_unix_seconds() % 60 /
                15);
  EXPECT_LE(std::ranges::max(counts), 20);
}

TEST_F(ScheduleTest, DeletesNoSnapshotOfTheTenantEvenUnderOneOfItsOwnNames) {
  create_schedule("keep_count: 2");
  run_for(5s);
  const std::string name = list_names(id_).at(0);
  for (const char* action : {"DELETE", "CREATE"}) {
    const PendingReply reply = start_call(fmt::format(
        "volume {{name: 'v'}} change_snapshot {{action: {} name: '{}'}}", action, name));
    run_for(2s);
    ASSERT_EQ(wait_for_reply(reply).status(), Status());
  }
  run_for(300s);
  EXPECT_THAT(list_names(id_), Contains(name));
  EXPECT_THAT(list_names(id_), SizeIs(testing::AnyOf(3, 4)));
}

TEST_F(ScheduleTest, KeepsTheLastIntactSnapshotWhileLaterOnesAreDamaged) {
  create_schedule("keep_count: 1");
  run_for(5s);
  const auto intact = *get_record(id_).snapshots().entries().rbegin();
  first_damaged_id_ = intact.snapshot_id();
  run_for(200s);
  EXPECT_THAT(list_names(id_), Contains(intact.label().name()));
  first_damaged_id_ = UINT64_MAX;
  run_for(10s);
  EXPECT_THAT(list_names(id_), testing::Not(Contains(intact.label().name())));
}

TEST_F(ScheduleTest, KeepsTheLastWholeGroupOnceAVolumeIsDeleted) {
  create_labeled_volume("other");
  create_schedule("keep_count: 1 is_group: true");
  run_for(130s);
  ASSERT_THAT(list_names(id_), SizeIs(1));
  const std::string name = list_names(id_).back();
  ASSERT_EQ(get_code("volume {name: 'other'} delete_volume {is_restorable: true}"),
            StatusCode::kOk);
  run_for(180s);
  EXPECT_THAT(list_names(id_), testing::AllOf(Contains(name), SizeIs(2)));
}

TEST_F(ScheduleTest, KeepsTheLastWholeGroupOnceAVolumeIsUndeleted) {
  const VolumeId other_id = create_labeled_volume("other");
  create_schedule("keep_count: 1 is_group: true");
  run_for(130s);
  const std::string name = list_names(other_id).at(0);
  ASSERT_EQ(get_code("volume {name: 'other'} delete_volume {is_restorable: true}"),
            StatusCode::kOk);
  run_for(130s);
  ASSERT_EQ(get_code("volume {name: 'other'} undelete_volume {}"), StatusCode::kOk);
  run_for(180s);
  EXPECT_THAT(list_names(other_id), testing::AllOf(Contains(name), SizeIs(2)));
  EXPECT_THAT(list_names(id_), testing::AllOf(Contains(name), SizeIs(3)));
}

TEST_F(ScheduleTest, KeepsTheRunsOfEachEarlierGroupWhenItsVolumesReturn) {
  create_labeled_volume("other");
  create_schedule("keep_count: 1 is_group: true");
  run_for(130s);
  for (const char* value : {"web", "db", "web", "db"}) {
    const std::vector<std::string> names = list_names(id_);
    ASSERT_EQ(get_code(fmt::format("volume {{name: 'other'}} update_volume "
                                   "{{labels {{entries {{key: 'app' value: '{}'}}}}}}",
                                   value)),
              StatusCode::kOk);
    run_for(190s);
    EXPECT_THAT(list_names(id_),
                testing::AllOf(testing::IsSupersetOf(names), SizeIs(names.size() + 1)));
  }
  replace_leader();
  run_for(130s);
  EXPECT_THAT(list_names(id_), SizeIs(5));
}

TEST_F(ScheduleTest, IsLateWhileAVolumeIsDegradedAndLeavesNoPendingSnapshot) {
  create_schedule("keep_count: 1");
  run_for(5s);
  world_.get_fabric().set_isolated(get_node(NodeId(2)).process.get_identity().name, true);
  run_for(100s);
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::LATE);
  EXPECT_THAT(get_schedule().status().error(), HasSubstr("volume v is not healthy"));
  EXPECT_EQ(get_pending_snapshot_id(get_record(id_)), 0);
  EXPECT_THAT(list_names(id_), SizeIs(1));
}

TEST_F(ScheduleTest, IsHeldToTheQuotaOfItsCreator) {
  ASSERT_EQ(call("quota {size_bytes: 1} " + format_create("keep_count: 1")).status(), Status());
  run_for(5s);
  EXPECT_THAT(list_names(id_), SizeIs(0));
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::FAILING);
  EXPECT_THAT(get_schedule().status().error(), HasSubstr("quota"));
}

TEST_F(ScheduleTest, DeletesNothingFromBeforeARestoreOfEtcd) {
  create_schedule("keep_count: 1");
  run_for(5s);
  const std::string name = list_names(id_).back();
  lose_etcd(read_all_keys());
  run_for(200s);
  EXPECT_THAT(list_names(id_), Contains(name));
  EXPECT_GE(list_names(id_).size(), 2);
}

TEST_F(ScheduleTest, StartsNoBackupBeforeTheMembersHaveRegistered) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  for (FakeNode& node : nodes_) node.process.pause();
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(poll_backups().new_claims(), SizeIs(0));
  for (FakeNode& node : nodes_) node.process.resume();
  run_for(5s);
  EXPECT_THAT(poll_backups().new_claims(), SizeIs(1));
}

TEST_F(ScheduleTest, BacksUpWithoutDeletionsWhileOneMemberHasNotRegistered) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  get_node(NodeId(2)).process.pause();
  replace_leader();
  run_for(5s);
  const pb::BackupClaimList list = poll_backups();
  ASSERT_THAT(list.new_claims(), SizeIs(1));
  EXPECT_EQ(list.new_claims(0).keep_count(), 0);
}

TEST_F(ScheduleTest, LateAndRepeatedCallsUndoNothing) {
  const std::string create = "idempotency_key: 'k' " + format_create("keep_count: 1");
  ASSERT_EQ(get_code(create), StatusCode::kOk);
  EXPECT_EQ(get_code(create), StatusCode::kOk);
  EXPECT_EQ(get_code(format_create("keep_count: 2")), StatusCode::kAlreadyExists);
  const std::string deletion =
      fmt::format("revision: {} schedule {{action: DELETE schedule {{name: 's'}}}}",
                  get_schedule().schedule().revision());
  EXPECT_EQ(get_code("tenant: 'bob' " + deletion), StatusCode::kNotFound);
  ASSERT_EQ(get_code(deletion), StatusCode::kOk);
  create_schedule("keep_count: 2");
  EXPECT_EQ(get_code(deletion), StatusCode::kAborted);
  replace_leader();
  world_.run_for(1s);
  EXPECT_EQ(get_schedule().schedule().keep_count(), 2);
}

TEST_F(ScheduleTest, RepeatedCallsWithKeysUndoNoLaterChangeOrDeletion) {
  const auto format_update = [](int keep_count) {
    return fmt::format(
        "idempotency_key: 'u{0}' schedule {{action: UPDATE schedule {{name: 's' keep_count: "
        "{0}}}}}",
        keep_count);
  };
  const std::string create = "idempotency_key: 'c' " + format_create("keep_count: 3");
  const std::string deletion =
      "idempotency_key: 'd' schedule {action: DELETE schedule {name: 's'}}";
  for (const std::string& text : {create, format_update(1), format_update(20)})
    ASSERT_EQ(get_code(text), StatusCode::kOk);
  EXPECT_EQ(get_code(format_update(1)), StatusCode::kAborted);
  EXPECT_EQ(get_schedule().schedule().keep_count(), 20);

  ASSERT_EQ(get_code(deletion), StatusCode::kOk);
  replace_leader();
  world_.run_for(1s);
  EXPECT_EQ(get_code(deletion), StatusCode::kOk);
  EXPECT_EQ(get_code(create), StatusCode::kAborted);
  create_schedule("keep_count: 30");
  EXPECT_EQ(get_code(format_update(1)), StatusCode::kAborted);
  EXPECT_EQ(get_code(deletion), StatusCode::kAborted);
  EXPECT_EQ(get_schedule().schedule().keep_count(), 30);
}

TEST_F(ScheduleTest, TenantHasALimitOfTombstones) {
  for (int index = 0; index < 40; ++index) {
    ASSERT_EQ(get_code(format_create("keep_count: 1", std::to_string(index))), StatusCode::kOk);
    ASSERT_EQ(get_code(fmt::format("schedule {{action: DELETE schedule {{name: '{}'}}}}", index)),
              StatusCode::kOk);
  }
  world_.run_for(1s);
  EXPECT_THAT(etcd_.read_range({"schedules/", "schedules0"})->entries, SizeIs(32));
}

TEST_F(ScheduleTest, TenantHasALimitOfSchedules) {
  for (int index = 0; index < 32; ++index)
    ASSERT_EQ(get_code(format_create("keep_count: 1", std::to_string(index))), StatusCode::kOk);
  EXPECT_EQ(get_code(format_create("keep_count: 1")), StatusCode::kOutOfRange);
  EXPECT_EQ(get_code("tenant: 'bob' " + format_create("keep_count: 1")), StatusCode::kOk);
  EXPECT_THAT(call("tenant: 'bob' schedule {action: LIST includes_all_tenants: true}")
                  .value()
                  .schedule_page()
                  .entries(),
              SizeIs(1));
}

TEST_F(ScheduleTest, KeepsTheSnapshotsThatItsBackupsNeed) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  const pb::BackupClaim base = poll_backups().new_claims().at(0);
  end_claim(base);
  run_for(62s);
  const pb::BackupClaim running = poll_backups().new_claims().at(0);
  for (int count = 0; count < 20; ++count) {
    run_for(10s);
    ASSERT_EQ(poll_backups(fmt::format("running_claim_ids: {}", running.claim_id())).ByteSizeLong(),
              0);
  }
  EXPECT_THAT(list_names(id_),
              testing::IsSupersetOf({base.snapshot_name(), running.snapshot_name()}));
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::LATE);
  end_claim(running);
  run_for(5s);
  EXPECT_THAT(list_names(id_), testing::Not(Contains(base.snapshot_name())));
}

TEST_F(ScheduleTest, BackupOfASilentInstanceGoesToAnother) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  const pb::BackupClaim claim = poll_backups().new_claims().at(0);
  run_for(10s);
  EXPECT_THAT(poll_backups().new_claims(), SizeIs(0));
  run_for(15s);
  EXPECT_THAT(poll_backups().new_claims(), SizeIs(1));
  EXPECT_THAT(
      poll_backups(fmt::format("running_claim_ids: {}", claim.claim_id())).ended_claim_ids(),
      Contains(claim.claim_id()));
}

TEST_F(ScheduleTest, OneTenantGetsAQuarterOfAnInstancesBackupJobs) {
  for (int index = 0; index < 8; ++index) create_labeled_volume(std::to_string(index));
  create_labeled_volume("v", "bob");
  const std::string create = format_create("keep_count: 1 backup_store: 'main'");
  ASSERT_EQ(get_code(create), StatusCode::kOk);
  ASSERT_EQ(get_code("tenant: 'bob' " + create), StatusCode::kOk);
  run_for(5s);
  const auto claims = poll_backups().new_claims();
  EXPECT_EQ(std::ranges::count(claims, "alice", &pb::BackupClaim::tenant), 2);
  EXPECT_EQ(std::ranges::count(claims, "bob", &pb::BackupClaim::tenant), 1);
}

TEST_F(ScheduleTest, VolumeThatJoinsAGroupIsSavedAtOnceAndIsNotCurrentBefore) {
  create_schedule("keep_count: 2 is_group: true backup_store: 'main'");
  ASSERT_EQ(get_code("schedule {action: UPDATE schedule {name: 's' interval_seconds: 30000000}}"),
            StatusCode::kOk);
  run_for(5s);
  end_claim(poll_backups().new_claims().at(0));
  run_for(2s);
  ASSERT_EQ(get_schedule().status().state(), pb::ScheduleStatus::CURRENT);

  const VolumeId added_id = create_labeled_volume("added");
  run_for(5s);
  EXPECT_THAT(list_names(added_id), SizeIs(1));
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::UNKNOWN);
  EXPECT_EQ(get_schedule().status().last_backup_unix_seconds(), 0);
  const pb::BackupClaimList claims = poll_backups();
  ASSERT_THAT(claims.new_claims(), SizeIs(1));
  end_claim(claims.new_claims(0));
  run_for(2s);
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::CURRENT);
}

TEST_F(ScheduleTest, SpacesAroundALabelsValueHideNoVolume) {
  call_for_volume("volume {name: 'v'} update_volume {labels {entries {key: 'app' value: 'db '}}}");
  create_schedule("keep_count: 1");
  run_for(5s);
  EXPECT_THAT(list_names(id_), testing::Not(SizeIs(0)));
  EXPECT_THAT(call("list_volumes {filter {label: 'app= db'}}").value().page().volumes(), SizeIs(1));
}

TEST_F(ScheduleTest, IsFailingWhileItsNewestSnapshotIsUnavailable) {
  first_damaged_id_ = 0;
  create_schedule("keep_count: 1");
  run_for(5s);
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::FAILING);
}

TEST_F(ScheduleTest, NewLeaderKeepsTheBaseAndItsAgeUntilABackupCompletes) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  const pb::BackupClaim base = poll_backups().new_claims().at(0);
  end_claim(base);
  run_for(200s);
  replace_leader();
  run_for(3s);
  EXPECT_EQ(get_schedule().status().state(), pb::ScheduleStatus::LATE);
  run_for(300s);
  EXPECT_THAT(list_names(id_), Contains(base.snapshot_name()));
  EXPECT_LE(list_names(id_).size(), 4);
  end_claim(poll_backups().new_claims().at(0));
  run_for(5s);
  EXPECT_THAT(list_names(id_), testing::Not(Contains(base.snapshot_name())));
}

TEST_F(ScheduleTest, FailedBackupIsResumedAfterLaterSnapshots) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  const pb::BackupClaim claim = poll_backups().new_claims().at(0);
  end_claim(claim, "the store is full");
  run_for(200s);
  EXPECT_EQ(poll_backups().new_claims().at(0).snapshot_name(), claim.snapshot_name());
}

TEST_F(ScheduleTest, FailedRetentionIsReportedAndStopsNoLaterBackup) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  const pb::BackupClaim claim = poll_backups().new_claims().at(0);
  end_claim(claim, fmt::format("{}denied", kRetentionErrorPrefix).c_str());
  run_for(200s);
  EXPECT_THAT(get_schedule().status().error(), HasSubstr("an expired one was not deleted"));
  EXPECT_NE(poll_backups().new_claims().at(0).snapshot_name(), claim.snapshot_name());
}

TEST_F(ScheduleTest, BackupOfALostSnapshotYieldsToALaterOne) {
  create_schedule("keep_count: 1 backup_store: 'main'");
  run_for(5s);
  const pb::BackupClaim claim = poll_backups().new_claims().at(0);
  damaged_name_ = claim.snapshot_name();
  bool has_ended = false;
  for (int count = 0; count < 13 && !has_ended; ++count) {
    run_for(5s);
    has_ended = !poll_backups(fmt::format("running_claim_ids: {}", claim.claim_id()))
                     .ended_claim_ids()
                     .empty();
  }
  ASSERT_TRUE(has_ended);
  run_for(10s);
  EXPECT_NE(poll_backups().new_claims().at(0).snapshot_name(), claim.snapshot_name());
}

}  // namespace
}  // namespace bulkhead
