#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using UndeleteTest = ZoneTest;

constexpr char kSoftDelete[] = "volume {name: 'v'} delete_volume {is_restorable: true}";
constexpr char kUndelete[] =
    "volume {name: 'v'} idempotency_key: 'u' undelete_volume {new_name: 'w'}";

TEST_F(UndeleteTest, NextLeaderPurgesAtTheEndOfThePeriod) {
  const VolumeId id = create_volume("v");
  call_for_volume(kSoftDelete);
  pb::VolumeRecord record = *get_leader().controller.get_term()->get_zone().volumes.find(id);
  record.mutable_attributes()->set_deleted_unix_microseconds(
      record.attributes().deleted_unix_microseconds() - (kUndeletePeriod - 16min) / 1us);
  for (ControllerProcess& controller : controllers_) controller.process.crash();
  controllers_.clear();
  ASSERT_TRUE(
      etcd_.commit({.operations = {{get_volume_key(id), record.SerializeAsString()}}}).ok());
  controllers_.emplace_back(world_, etcd_, "controller-1");
  world_.run_for(16min - 2s);
  EXPECT_TRUE(get_node(NodeId(1)).configs.contains(id));
  world_.run_for(4s);
  EXPECT_FALSE(get_node(NodeId(1)).configs.contains(id));
  EXPECT_EQ(get_code(kUndelete), StatusCode::kNotFound);
}

TEST_F(UndeleteTest, WrongClocksExpireNothingAtOnce) {
  create_volume("v");
  get_leader().process.step_wall_clock(-48h);
  call_for_volume(kSoftDelete);
  get_leader().process.step_wall_clock(48h);
  world_.run_for(16min);
  for (ControllerProcess& controller : controllers_) controller.process.step_wall_clock(48h);
  replace_leader();
  world_.run_for(1min);
  EXPECT_EQ(get_code(kUndelete), StatusCode::kOk);
}

TEST_F(UndeleteTest, RebuildKeepsTheDeletionAndTheReusedName) {
  const VolumeId deleted_id = create_volume("v");
  call_for_volume(kSoftDelete);
  const VolumeId id = create_volume("v");
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(20s);
  get_code("is_operator: true control_rebuild {action: ACCEPT}");
  world_.run_for(20s);
  EXPECT_EQ(get_volume("v").config().volume_id(), id);
  EXPECT_EQ(get_zone_status().healthy_count(), 1);
  EXPECT_EQ(call_for_volume(kUndelete).config().volume_id(), deleted_id);
}

TEST_F(UndeleteTest, UndeleteNeedsAMemberAndKeepsAPendingFence) {
  create_volume("v");
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.pause();
  EXPECT_FALSE(call("volume {name: 'v'} detach_volume {is_forced: true}").ok());
  EXPECT_EQ(get_reason(call(kSoftDelete).status()), pb::Error::OPERATION_PENDING);
  EXPECT_EQ(get_reason(call(kUndelete).status()), pb::Error::OPERATION_PENDING);
  EXPECT_TRUE(get_volume("w").is_attached());
  get_node(NodeId(1)).process.resume();
  world_.run_for(5s);
  EXPECT_FALSE(call_for_volume(kUndelete).is_attached());
}

TEST_F(UndeleteTest, OneOfThreeConcurrentClaimsGetsTheName) {
  create_volume("v");
  create_volume("x");
  call_for_volume(kSoftDelete);
  const std::array replies{start_call(kUndelete),
                           start_call("volume {name: 'x'} update_volume {name: 'w'}"),
                           start_call("create_volume {name: 'w' size_bytes: 4096}")};
  EXPECT_EQ(
      std::ranges::count_if(replies, [&](const auto& reply) { return wait_for_reply(reply).ok(); }),
      1);
}

// Reservations take all free space, and only nodes 1 and 2 have reported any.
pb::RecoveryStatus make_reserved_status() {
  pb::RecoveryStatus status;
  for (std::uint64_t node_id = 1; node_id <= 4; ++node_id) {
    status.add_target_node_ids(node_id);
    status.add_target_free_bytes(0);
    status.add_target_reported_free_bytes(node_id <= 2 ? kGiB / 2 : 0);
  }
  return status;
}

TEST_F(UndeleteTest, CopyPurgesOnlyForAReportedShortage) {
  const VolumeId id(
      call_for_volume("create_volume {name: 'v' size_bytes: 536870912}").config().volume_id());
  call_for_volume(kSoftDelete);
  recovery_status_ = make_reserved_status();
  pb::RecoveryEntry& entry = *recovery_status_.add_entries();
  entry.set_volume_id(create_volume("degraded"));
  entry.set_reason("no_space");
  entry.set_purpose("remirror");
  world_.run_for(3s);
  EXPECT_TRUE(get_node(NodeId(1)).configs.contains(id));
  *recovery_status_.mutable_target_reported_free_bytes() = recovery_status_.target_free_bytes();
  world_.run_for(3s);
  EXPECT_FALSE(get_node(NodeId(1)).configs.contains(id));
}

TEST_F(UndeleteTest, DegradedVolumeOfASpreadGroupAwaitsItsMemberOnlyForAMinute) {
  const VolumeId id(
      call_for_volume("create_volume {name: 'v' size_bytes: 536870912}").config().volume_id());
  call_for_volume(kSoftDelete);
  const VolumeId degraded_id = create_volume("degraded");
  get_node(NodeId(get_volume("degraded").config().mirror().node_id())).process.crash();
  world_.run_for(10s);
  recovery_status_ = make_reserved_status();
  *recovery_status_.mutable_target_reported_free_bytes() = recovery_status_.target_free_bytes();
  pb::RecoveryEntry& entry = *recovery_status_.add_entries();
  entry.set_volume_id(degraded_id);
  entry.set_reason("spread_group");
  entry.set_purpose("remirror");
  entry.set_degraded_seconds(50);
  world_.run_for(3s);
  EXPECT_TRUE(get_node(NodeId(1)).configs.contains(id));
  entry.set_degraded_seconds(70);
  world_.run_for(3s);
  EXPECT_FALSE(get_node(NodeId(1)).configs.contains(id));
}

TEST_F(UndeleteTest, CreateWaitsForReservationsAndPurgesOnlyForAReportedShortage) {
  const VolumeId id(
      call_for_volume("create_volume {name: 'v' size_bytes: 536870912}").config().volume_id());
  call_for_volume(kSoftDelete);
  world_.run_for(3s);
  recovery_status_ = make_reserved_status();
  placement_status_ = absl::ResourceExhaustedError("the zone is full");
  const PendingReply reply = start_call("create_volume {name: 'x' size_bytes: 4096}");
  world_.run_for(2s);
  EXPECT_FALSE(reply->has_value());
  EXPECT_TRUE(get_node(NodeId(1)).configs.contains(id));
  *recovery_status_.mutable_target_reported_free_bytes() = recovery_status_.target_free_bytes();
  world_.run_for(2s);
  EXPECT_FALSE(get_node(NodeId(1)).configs.contains(id));
}

// Nodes 1 and 2 have two deleted volumes that store 100 MiB each, and no disk has more room than
// the test sets.
class ThinPurgeTest : public ZoneTest {
 protected:
  void SetUp() override {
    for (VolumeId& id : deleted_ids_) {
      id = VolumeId(
          call_for_volume("create_volume {name: 'v' size_bytes: 419430400}").config().volume_id());
      call_for_volume(kSoftDelete);
      world_.run_for(1s);
    }
  }
  void report_space(double ratio, std::uint64_t provisioned_bytes, std::uint64_t room_bytes) {
    const ZoneState& zone = get_leader().controller.get_term()->get_zone();
    for (std::uint64_t id = 1; id <= 4; ++id) {
      pb::SpaceReport& report = get_node(NodeId(id)).space_report.emplace();
      report.set_overcommit_ratio(ratio);
      report.set_is_physically_limited(ratio > 1);
      report.set_committed_bytes(kGiB - room_bytes);
      report.set_unrecorded_bytes(provisioned_bytes -
                                  zone.volumes.get_node_usage(NodeId(id)).allocated_bytes);
      for (const VolumeId deleted_id : deleted_ids_) {
        pb::SpaceReport::Member& member = *report.add_changed_members();
        member.set_volume_id(deleted_id);
        member.set_physical_bytes(100 * kMiB);
      }
    }
    world_.run_for(2s);
  }
  void set_zone_ratio(double ratio) {
    recovery_status_.mutable_settings()->set_overcommit_ratio(ratio);
  }
  std::ptrdiff_t count_purges_for_snapshot() {
    start_call("volume {name: 'w'} change_snapshot {name: 's'}");
    world_.run_for(3s);
    return count_purged_volumes();
  }
  // The first deleted volume has to leave server-1, and placement finds no target.
  void drain_first_server() {
    pb::ServerCondition& server = *recovery_status_.add_servers();
    server.set_server_name("server-1");
    server.set_mode(pb::SetServerMode::DRAINING);
    pb::RecoveryEntry& entry = *recovery_status_.add_entries();
    entry.set_volume_id(deleted_ids_[0]);
    entry.set_source_server("server-2");
    entry.set_reason("no_space");
    entry.set_purpose("drain");
    world_.run_for(5s);
  }
  std::ptrdiff_t count_purged_volumes() {
    return std::ranges::count_if(
        deleted_ids_, [this](VolumeId id) { return !get_node(NodeId(1)).configs.contains(id); });
  }

  std::array<VolumeId, 2> deleted_ids_;
};

TEST_F(ThinPurgeTest, WaitingWritersRemirrorPurgesOnlyForItsData) {
  const VolumeId id(
      call_for_volume("create_volume {name: 'w' size_bytes: 209715200}").config().volume_id());
  // The size would need both volumes' space.
  report_space(1, kGiB + 400 * kMiB, 0);
  pb::RecoveryEntry& entry = *recovery_status_.add_entries();
  entry.set_volume_id(id);
  entry.set_reason("no_space");
  entry.set_purpose("remirror");
  entry.set_thin_bytes(80 * kMiB);
  world_.run_for(5s);
  EXPECT_EQ(count_purged_volumes(), 1);
}

TEST_F(ThinPurgeTest, CreateThatLacksRoomPurgesIfThatMakesItFit) {
  report_space(2, 2 * kGiB - 512 * kMiB, 100 * kMiB);
  placement_status_ = absl::ResourceExhaustedError("the zone is full");
  EXPECT_EQ(get_code("create_volume {name: 'x' size_bytes: 471859200}"),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(count_purged_volumes(), 0);
  start_call("create_volume {name: 'y' size_bytes: 4096}");
  world_.run_for(2s);
  EXPECT_GT(count_purged_volumes(), 0);
}

TEST_F(ThinPurgeTest, WaitingWritePurgesNothingUnlessTheStoredBytesSuffice) {
  report_space(2, kGiB, 0);
  get_node(NodeId(1)).space_report->set_lacking_bytes(300 * kMiB);
  world_.run_for(5s);
  EXPECT_EQ(count_purged_volumes(), 0);
}

TEST_F(ThinPurgeTest, SnapshotPurgesNothingOnAnEmptyDiskAtItsProvisioningLimit) {
  create_volume("w");
  set_zone_ratio(2);
  report_space(2, 2 * kGiB, 700 * kMiB);
  EXPECT_EQ(count_purges_for_snapshot(), 0);
}

TEST_F(ThinPurgeTest, SnapshotPurgesNothingOnAnEmptyDiskBeyondItsProvisioningLimit) {
  create_volume("w");
  report_space(1, kGiB + 100 * kMiB, 700 * kMiB);
  EXPECT_EQ(count_purges_for_snapshot(), 0);
}

TEST_F(ThinPurgeTest, SnapshotPurgesNothingOnARestartedServer) {
  create_volume("w");
  set_zone_ratio(2);
  report_space(1, kGiB, 700 * kMiB);
  EXPECT_EQ(count_purges_for_snapshot(), 0);
}

TEST_F(ThinPurgeTest, SnapshotPurgesForPhysicalRoom) {
  create_volume("w");
  set_zone_ratio(2);
  report_space(2, kGiB, 0);
  EXPECT_EQ(count_purges_for_snapshot(), 1);
}

TEST_F(ThinPurgeTest, WriteAndFetchPurgeOnlyOnceTheServerHasTheZonesRatio) {
  const VolumeId id = create_volume("w");
  set_zone_ratio(2);
  report_space(1, kGiB, 700 * kMiB);
  get_node(NodeId(1)).space_report->set_lacking_bytes(kMiB);
  get_node(NodeId(2)).space_report->add_blocked_fetch_ids(id);
  world_.run_for(5s);
  EXPECT_EQ(count_purged_volumes(), 0);
  set_zone_ratio(1);
  world_.run_for(5s);
  EXPECT_GT(count_purged_volumes(), 0);
}

TEST_F(ThinPurgeTest, UnknownRatioPurgesNothing) {
  const VolumeId id = create_volume("w");
  report_space(1, kGiB, 700 * kMiB);
  is_placement_silent_ = true;
  replace_leader();
  get_node(NodeId(1)).space_report->set_lacking_bytes(kMiB);
  get_node(NodeId(2)).space_report->add_blocked_fetch_ids(id);
  world_.run_for(10s);
  EXPECT_EQ(count_purges_for_snapshot(), 0);
}

TEST_F(ThinPurgeTest, DrainAwaitsADownServerThatHasRoomByTheZonesRatio) {
  set_zone_ratio(2);
  report_space(2, 2 * kGiB, 700 * kMiB);
  // With its snapshots, the volume exceeds a disk's capacity.
  get_node(NodeId(1)).space_report->mutable_changed_members(0)->set_extra_releasable_bytes(kGiB);
  get_node(NodeId(4)).process.crash();
  replace_leader();
  world_.run_for(10s);
  drain_first_server();
  EXPECT_EQ(count_purged_volumes(), 0);
}

TEST_F(ThinPurgeTest, DrainPurgesItsDeletedVolumeOnlyAfterItsLiveVolumesHaveLeft) {
  create_volume("w");
  report_space(1, kGiB, 700 * kMiB);
  drain_first_server();
  EXPECT_EQ(count_purged_volumes(), 0);
  ASSERT_EQ(get_code("volume {name: 'w'} delete_volume {}"), StatusCode::kOk);
  world_.run_for(5s);
  EXPECT_EQ(count_purged_volumes(), 1);
}

}  // namespace
}  // namespace bulkhead
