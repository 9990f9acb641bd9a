#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "controller/state/etcd_keys.h"
#include "protocol/error.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Nodes 1 and 2 are the members.
class HintTest : public ZoneTest {
 protected:
  static constexpr char kAttach[] = "volume {name: 'v'} attach_volume {host: 'h' agent_id: 'a'}";
  static constexpr char kFence[] = "volume {name: 'v'} detach_volume {is_forced: true}";
  static constexpr char kPurge[] = "idempotency_key: 'k' volume {name: 'v'} delete_volume {}";

  // The nodes miss everything until resume_nodes().
  void cut_off_nodes(std::initializer_list<std::uint64_t> ids) {
    for (const std::uint64_t id : ids) {
      get_node(NodeId(id)).process.pause();
      world_.get_fabric().reset_connections(fmt::format("server-{}", id));
    }
    world_.run_for(10s);
  }
  void resume_nodes(std::initializer_list<std::uint64_t> ids) {
    for (const std::uint64_t id : ids) get_node(NodeId(id)).process.resume();
  }
  // The controller sees the node stop. It is a new process after resume_nodes().
  void stop_node(NodeId id) {
    FakeNode& node = get_node(id);
    node.is_stopped = true;
    world_.run_for(1s);
    node.is_stopped = false;
    node.is_restart = true;
    cut_off_nodes({id});
  }
  void lose_etcd_and_primary(std::initializer_list<std::uint64_t> returning_ids) {
    get_node(NodeId(1)).process.power_off();
    roll_back_etcd({{kRebuildKey, ""}});
    world_.run_for(3s);
    resume_nodes(returning_ids);
    world_.run_for(15s);
    force_removal(NodeId(1));
    EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  }
  // Later purges displace the tombstone from the nodes' lists, and `absent_id` has a replica.
  void expect_purge_to_outlive_etcd(NodeId absent_id) {
    for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
    roll_back_etcd({{kRebuildKey, ""}});
    world_.run_for(3s);
    resume_nodes({absent_id});
    world_.run_for(15s);
    EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
    EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound);
    world_.run_for(5s);
    EXPECT_THAT(get_node(absent_id).configs, testing::IsEmpty());
    EXPECT_EQ(count_hints(), 0);
  }
  void replace_disks_of_members(const std::vector<NodeId>& ids = {NodeId(1), NodeId(2)}) {
    world_.run_for(1s);
    for (const NodeId id : ids) {
      get_node(id).process.crash();
      nodes_.emplace_back(world_, NodeId(id + 4), fmt::format("server-{}", id));
    }
    world_.run_for(5s);
  }
  std::size_t count_hints() {
    std::size_t count = 0;
    for (const FakeNode& node : nodes_) count += node.hints.size();
    return count;
  }
  StatusCode locate_attachment(const pb::VolumeConfig& config) {
    pb::ControllerRequest request;
    request.mutable_volume()->set_volume_id(id_);
    request.mutable_locate_volume()->set_attachment_number(config.attachment_number());
    request.mutable_locate_volume()->set_attachment_secret(config.attachment_secret());
    return get_code(request.ShortDebugString());
  }

  const VolumeId id_ = create_volume("v");
};

TEST_F(HintTest, HealthyPairNeedsNone) {
  call_for_volume(kAttach);
  for (const NodeId id : {NodeId(1), NodeId(2)})
    EXPECT_EQ(get_node(id).configs.at(id_).attached_host(), "h");
  call_for_volume(kFence);
  call_for_volume(kPurge);
  EXPECT_EQ(count_hints(), 0);
}

TEST_F(HintTest, FenceAndNextAttachOutliveEtcdAndTheOnlyMemberThatStoredThem) {
  const pb::VolumeConfig fenced = call_for_volume(kAttach).config();
  cut_off_nodes({2});
  call_for_volume(kFence);
  const pb::VolumeConfig attached = call_for_volume(kAttach).config();
  lose_etcd_and_primary({2});
  EXPECT_EQ(locate_attachment(fenced), StatusCode::kPermissionDenied);
  EXPECT_EQ(locate_attachment(attached), StatusCode::kOk);
  EXPECT_EQ(get_node(NodeId(2)).configs.at(id_).attachment_secret(), attached.attachment_secret());
}

TEST_F(HintTest, SurvivorServesNobodyWhileTheHolderOfTheFenceIsLate) {
  call_for_volume(kAttach);
  cut_off_nodes({2});
  call_for_volume(kFence);
  for (const NodeId id : {NodeId(3), NodeId(4)}) get_node(id).process.pause();
  get_node(NodeId(1)).process.power_off();
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(3s);
  resume_nodes({2});
  world_.run_for(15s);
  force_removal(NodeId(1));
  EXPECT_THAT(get_node(NodeId(2)).last_registered.unconfirmed_volume_ids(),
              testing::ElementsAre(id_));

  resume_nodes({3, 4});
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(HintTest, AttachIsPendingOnALoneServerWhosePeerHasStopped) {
  cut_off_nodes({3, 4});
  stop_node(NodeId(2));
  EXPECT_EQ(get_reason(call(kAttach).status()), pb::Error::OPERATION_PENDING);
}

TEST_F(HintTest, RebuildEndsAnAttachmentThatALoneServerMayHaveFenced) {
  const pb::VolumeConfig fenced = call_for_volume(kAttach).config();
  cut_off_nodes({3, 4});
  stop_node(NodeId(2));
  force_removal(NodeId(2));
  call_for_volume(kFence);
  lose_etcd_and_primary({2, 3, 4});
  EXPECT_EQ(locate_attachment(fenced), StatusCode::kPermissionDenied);
  EXPECT_EQ(get_node(NodeId(2)).configs.at(id_).attachment_secret(), "");
}

TEST_F(HintTest, RebuildKeepsTheAttachmentOfASurvivorThatHasNotRestarted) {
  const pb::VolumeConfig attached = call_for_volume(kAttach).config();
  lose_etcd_and_primary({});
  EXPECT_EQ(locate_attachment(attached), StatusCode::kOk);
}

TEST_F(HintTest, FenceOfALoneServerWaitsWhileItsPeerMayRun) {
  call_for_volume(kAttach);
  cut_off_nodes({2, 3, 4});
  EXPECT_EQ(get_reason(call(kFence).status()), pb::Error::OPERATION_PENDING);
  resume_nodes({3});
  world_.run_for(3s);
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(HintTest, FenceOutlivesEtcdAndAnOldDiskOfTheOnlyMemberThatStoredIt) {
  const pb::VolumeConfig fenced = call_for_volume(kAttach).config();
  const pb::VolumeConfig old_config = get_node(NodeId(1)).configs.at(id_);
  cut_off_nodes({3, 4});
  stop_node(NodeId(2));
  EXPECT_EQ(get_reason(call(kFence).status()), pb::Error::OPERATION_PENDING);
  EXPECT_EQ(get_node(NodeId(1)).configs.at(id_).attachment_secret(), "");
  resume_nodes({3});
  world_.run_for(3s);
  call_for_volume(kFence);

  roll_back_etcd({{kRebuildKey, ""}});
  get_node(NodeId(1)).configs[id_] = old_config;
  get_node(NodeId(1)).is_restart = true;
  world_.run_for(3s);
  resume_nodes({2, 4});
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(locate_attachment(fenced), StatusCode::kPermissionDenied);
}

TEST_F(HintTest, CreateWaitsUntilAMemberOfEachSegmentHasStoredIt) {
  constexpr char kCreate[] =
      "idempotency_key: 'c' create_volume {name: 's' size_bytes: 2097152 segment_size_bytes: "
      "1048576}";
  for (const NodeId id : {NodeId(3), NodeId(4)}) get_node(id).process.pause();
  EXPECT_EQ(get_reason(call(kCreate).status()), pb::Error::OPERATION_PENDING);
  EXPECT_EQ(get_reason(call(kCreate).status()), pb::Error::OPERATION_PENDING);
  resume_nodes({3, 4});
  world_.run_for(3s);
  const VolumeId id(call_for_volume(kCreate).config().volume_id());
  EXPECT_TRUE(get_node(NodeId(3)).configs.contains(id + 1));
}

TEST_F(HintTest, CreateOutlivesEtcdAndTheOnlyMemberThatStoredIt) {
  call_for_volume(kPurge);
  cut_off_nodes({2});
  const VolumeId id = create_volume("new");
  lose_etcd_and_primary({2});
  EXPECT_EQ(control_rebuild("ACCEPT", id), StatusCode::kOk);
  world_.run_for(3s);
  EXPECT_EQ(get_volume("new").config().volume_id(), id);
  EXPECT_FALSE(get_node(NodeId(2)).configs.at(id).were_replicas_created());
}

// Node 2 would otherwise serve zeros for a written volume once node 1 is away.
TEST_F(HintTest, OutdatedFirstHintDoesNotLetAnOldDiskCreateATrustedReplica) {
  call_for_volume(kPurge);
  cut_off_nodes({2});
  const VolumeId id = create_volume("new");
  cut_off_nodes({3, 4});
  resume_nodes({2});
  world_.run_for(5s);
  ASSERT_EQ(get_node(NodeId(2)).configs.erase(id), 1);
  get_node(NodeId(2)).is_restart = true;
  cut_off_nodes({2});
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(3s);
  resume_nodes({2, 3, 4});
  world_.run_for(15s);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  ASSERT_EQ(control_rebuild("ACCEPT", id), StatusCode::kOk);
  world_.run_for(3s);
  ASSERT_TRUE(get_node(NodeId(2)).configs.contains(id));
  EXPECT_TRUE(get_node(NodeId(2)).configs.at(id).were_replicas_created());
}

// A known issue. With were_replicas_created, the replica that node 2 creates is suspect too.
TEST_F(HintTest, BlankVolumeIsExpectedToNeedAPromotionIfItsOnlyReplicaIsSuspect) {
  call_for_volume(kPurge);
  cut_off_nodes({2});
  const VolumeId id = create_volume("new");
  get_node(NodeId(1)).set_condition(id, pb::ReplicaCondition::UNUSABLE);
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(3s);
  resume_nodes({2});
  world_.run_for(15s);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  ASSERT_EQ(control_rebuild("ACCEPT", id), StatusCode::kOk);
  world_.run_for(3s);
  ASSERT_TRUE(get_node(NodeId(2)).configs.contains(id));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_node(NodeId(2)).configs.at(id).were_replicas_created()),
                          "were_replicas_created");
}

TEST_F(HintTest, RebuildLetsTheMembersCreateASegmentThatAPendingResizeAdds) {
  const VolumeId id(
      call_for_volume("create_volume {name: 's' size_bytes: 1048576 segment_size_bytes: 1048576}")
          .config()
          .volume_id());
  cut_off_nodes({4});
  EXPECT_EQ(get_reason(call("volume {name: 's'} update_volume {size_bytes: 2097152}").status()),
            pb::Error::OPERATION_PENDING);
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(3s);
  resume_nodes({4});
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_volume("s").health_reason(), testing::HasSubstr("rebuild accept-volume"));
  EXPECT_EQ(call("list_volumes {filter {is_unhealthy: true search: 's'}}")->page().volumes_size(),
            1);
  EXPECT_EQ(control_rebuild("ACCEPT", id), StatusCode::kOk);
  world_.run_for(3s);
  EXPECT_TRUE(get_node(NodeId(1)).configs.at(id).were_replicas_created());
  EXPECT_FALSE(get_node(NodeId(4)).configs.at(id + 1).were_replicas_created());
}

TEST_F(HintTest, PurgeOutlivesEtcdWhileAFormerMemberIsAway) {
  cut_off_nodes({2});
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(2s);
  call_for_volume(kPurge);
  world_.run_for(5s);
  replace_leader();
  world_.run_for(15s);
  expect_purge_to_outlive_etcd(NodeId(2));
}

TEST_F(HintTest, PurgeOutlivesEtcdWhileAMemberOfALaterSegmentIsAway) {
  call_for_volume(kPurge);
  call_for_volume("create_volume {name: 'v' size_bytes: 2097152 segment_size_bytes: 1048576}");
  world_.run_for(1s);
  cut_off_nodes({4});
  call_for_volume("volume {name: 'v'} delete_volume {}");
  world_.run_for(5s);
  expect_purge_to_outlive_etcd(NodeId(4));
}

TEST_F(HintTest, AnotherServerTakesTheHintOfAHolderThatTheLeaderHasNeverHeard) {
  cut_off_nodes({2});
  call_for_volume(kAttach);
  const NodeId holder_id(get_node(NodeId(3)).hints.contains(id_) ? 3 : 4);
  get_node(holder_id).process.power_off();
  get_leader().process.crash();
  world_.run_for(20s);
  force_removal(holder_id);
  world_.run_for(3s);
  EXPECT_TRUE(get_node(NodeId(holder_id == 3 ? 4 : 3)).hints.contains(id_));
}

TEST_F(HintTest, AttachThatNoMemberHasSeenOutlivesEtcd) {
  stop_node(NodeId(1));
  stop_node(NodeId(2));
  const pb::VolumeConfig attached = call_for_volume(kAttach).config();
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(3s);
  resume_nodes({1, 2});
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(locate_attachment(attached), StatusCode::kOk);
  world_.run_for(3s);
  EXPECT_EQ(count_hints(), 0);
}

TEST_F(HintTest, ClientOfALostAttachGetsAnError) {
  const pb::VolumeConfig detached = get_node(NodeId(1)).configs.at(id_);
  const pb::VolumeConfig attached = call_for_volume(kAttach).config();
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).configs[id_] = detached;
  lose_etcd();
  EXPECT_EQ(locate_attachment(attached), StatusCode::kUnavailable);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(locate_attachment(attached), StatusCode::kPermissionDenied);
}

TEST_F(HintTest, SourceThatHasSeenALostHandoverKeepsItsAttachment) {
  pb::VolumeConfig source = call_for_volume(kAttach).config();
  call_for_volume("volume {name: 'v'} attach_volume {host: 'd' agent_id: 'b' is_migration: true}");
  lose_etcd();
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  source.set_attachment_number(source.attachment_number() + 1);
  EXPECT_EQ(locate_attachment(source), StatusCode::kOk);
  EXPECT_GT(get_volume("v").config().attachment_number(), source.attachment_number());
  EXPECT_EQ(get_volume("v").agent_id(), "a");
}

TEST_F(HintTest, DeletionWaitsWhileBothMembersMayRun) {
  cut_off_nodes({1, 2});
  EXPECT_EQ(get_reason(call(kPurge).status()), pb::Error::OPERATION_PENDING);
  force_removal(NodeId(1));
  call_for_volume(kPurge);
}

TEST_F(HintTest, PendingDeletionIsStoredOnceASecondServerIsUp) {
  cut_off_nodes({2, 3, 4});
  EXPECT_EQ(get_reason(call(kPurge).status()), pb::Error::OPERATION_PENDING);
  resume_nodes({3});
  world_.run_for(5s);
  EXPECT_TRUE(get_node(NodeId(3)).hints.contains(id_));
}

TEST_F(HintTest, PurgeOutlivesEtcdAndTheServersLatestTombstones) {
  stop_node(NodeId(1));
  stop_node(NodeId(2));
  call_for_volume(kPurge);
  world_.run_for(10s);
  for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
  get_node(NodeId(3)).process.power_off();
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(3s);
  resume_nodes({1, 2});
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound);
  EXPECT_THAT(get_node(NodeId(1)).configs, testing::IsEmpty());
  world_.run_for(3s);
  EXPECT_THAT(get_node(NodeId(4)).hints, testing::IsEmpty());
}

TEST_F(HintTest, PurgeOutlivesEtcdAndTheDisksOfBothMembers) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume(kPurge);
  replace_disks_of_members();
  lose_etcd(backup);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound);
}

// A known issue: the zone's disks are the same as if the volume had lost both replicas.
TEST_F(HintTest, DisplacedPurgeIsExpectedToBeListedAfterTheLossOfBothDisks) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume(kPurge);
  replace_disks_of_members();
  for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound), "get_volume");
}

TEST_F(HintTest, VolumeOfADisplacedPurgeStaysInDoubtUntilItIsDiscarded) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume(kPurge);
  replace_disks_of_members();
  for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_volume("v").health_reason(), testing::HasSubstr("may have been deleted"));
  EXPECT_EQ(control_rebuild("DISCARD", id_), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound);
}

TEST_F(HintTest, SegmentedVolumeStaysInDoubtOnlyIfNoSegmentIsReported) {
  // Segment 1 is on nodes 3 and 4.
  for (const char* name_and_size : {"'one' size_bytes: 1048576", "'two' size_bytes: 2097152"}) {
    call_for_volume(
        fmt::format("create_volume {{name: {} segment_size_bytes: 1048576}}", name_and_size));
  }
  const std::vector<Etcd::Entry> backup = read_all_keys();
  replace_disks_of_members();
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_volume("one").health_reason(), testing::HasSubstr("may have been deleted"));
  EXPECT_THAT(get_volume("two").health_reason(), testing::HasSubstr("has lost its disk"));
}

TEST_F(HintTest, VolumeOfTwoSegmentsStaysInDoubtThroughALaterRebuild) {
  call_for_volume("create_volume {name: 'two' size_bytes: 2097152 segment_size_bytes: 1048576}");
  const VolumeId segmented_id(get_volume("two").config().volume_id());
  const std::vector<Etcd::Entry> backup = read_all_keys();
  replace_disks_of_members({NodeId(1), NodeId(2), NodeId(3), NodeId(4)});
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  ASSERT_EQ(control_rebuild("DISCARD", id_), StatusCode::kOk);
  EXPECT_THAT(get_volume("two").health_reason(), testing::HasSubstr("may have been deleted"));
  EXPECT_EQ(control_rebuild("DISCARD", segmented_id), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'two'} get_volume {}"), StatusCode::kNotFound);
}

TEST_F(HintTest, LossOfBothDisksOfAVolumeIsReportedAfterARebuild) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  replace_disks_of_members();
  lose_etcd(backup);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(control_rebuild("ACCEPT", id_), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
}

TEST_F(HintTest, AnotherServerTakesTheHintOfAHolderThatStops) {
  cut_off_nodes({2});
  call_for_volume(kAttach);
  const bool is_third_holder = get_node(NodeId(3)).hints.contains(id_);
  stop_node(NodeId(is_third_holder ? 3 : 4));
  EXPECT_TRUE(get_node(NodeId(is_third_holder ? 4 : 3)).hints.contains(id_));
}

TEST_F(HintTest, NextLeaderReleasesHintsOnceTheMemberIsBack) {
  cut_off_nodes({2});
  call_for_volume(kAttach);
  replace_leader();
  world_.run_for(10s);
  EXPECT_EQ(count_hints(), 1);
  resume_nodes({2});
  world_.run_for(5s);
  EXPECT_EQ(count_hints(), 0);
}

TEST(HintTableTest, BoundsTheBytesOfANode) {
  HintTable table;
  pb::VolumeConfig hint;
  hint.set_volume_id(1);
  hint.set_name(std::string(HintTable::kMaxBytesPerNode / 2, 'x'));
  table.add_hint(NodeId(1), hint);
  EXPECT_TRUE(table.has_room(NodeId(1), hint));
  hint.set_volume_id(2);
  EXPECT_FALSE(table.has_room(NodeId(1), hint));
  EXPECT_TRUE(table.has_room(NodeId(2), hint));
  EXPECT_THAT(table.extract_hints(VolumeId(1)), testing::SizeIs(1));
  EXPECT_TRUE(table.has_room(NodeId(1), hint));
}

TEST_F(HintTest, ResizeOutlivesEtcdAndAMember) {
  world_.run_for(1s);
  // The members confirm the operation, and then miss the commit of its outcome for a while.
  const PendingReply reply = start_call("volume {name: 'v'} update_volume {size_bytes: 8192}");
  wait_until([&] {
    return std::ranges::all_of(std::array{0, 1}, [&](int index) {
      return !nodes_[index].configs.begin()->second.operations().empty();
    });
  });
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.pause();
  world_.run_for(500ms);
  if (!reply->has_value()) resume_nodes({1, 2});
  ASSERT_TRUE(wait_for_reply(reply).ok());
  world_.get_fabric().reset_connections("server-2");
  lose_etcd_and_primary({2});
  EXPECT_EQ(get_volume("v").config().size_bytes(), 8192);
}

TEST_F(HintTest, ChangeOfAttributesOutlivesEtcdAndTheOnlyMemberThatStoredIt) {
  cut_off_nodes({2});
  call_for_volume(
      "volume {name: 'v'} update_volume {name: 'w' is_protected: true limits {iops: 100}}");
  lose_etcd_and_primary({2});
  const pb::VolumeConfig config = get_volume("w").config();
  EXPECT_TRUE(config.attributes().is_protected());
  EXPECT_EQ(config.limits().iops(), 100);
}

TEST_F(HintTest, ChangeOfAttributesIsPendingWhileBothMembersMayRun) {
  cut_off_nodes({1, 2});
  const Status status = call("volume {name: 'v'} update_volume {is_protected: true}").status();
  EXPECT_THAT(get_message(status), testing::HasSubstr("could be lost with etcd"));
}

// The latest config that any server has stored has the detach as pending.
TEST_F(HintTest, AcceptedRebuildDoesNotNameAFencedHost) {
  call_for_volume(kAttach);
  stop_node(NodeId(2));
  call_for_volume(kFence);
  pb::VolumeConfig hint;
  for (const FakeNode& node : nodes_) {
    if (node.hints.contains(id_)) hint = node.hints.at(id_);
  }
  ASSERT_EQ(hint.operations_size(), 1);
  roll_back_etcd({{kRebuildKey, ""}});
  get_node(NodeId(1)).configs[id_] = hint;
  get_node(NodeId(1)).is_restart = true;
  world_.run_for(3s);
  resume_nodes({2});
  world_.run_for(15s);

  for (FakeNode& node : nodes_) node.flush_time = 200ms;
  wait_until([&] { return call("is_operator: true control_rebuild {action: ACCEPT}").ok(); });
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(HintTest, CreateIsPendingUntilAMemberHasItsReplica) {
  constexpr char kCreate[] = "idempotency_key: 'c' create_volume {name: 'w' size_bytes: 4096}";
  const VolumeId id(call_for_volume(kCreate).config().volume_id());
  for (const NodeId node_id : {NodeId(1), NodeId(2)})
    get_node(node_id).set_condition(id, pb::ReplicaCondition::UNUSABLE);
  world_.run_for(1s);
  EXPECT_EQ(get_reason(call(kCreate).status()), pb::Error::OPERATION_PENDING);
  get_node(NodeId(1)).set_condition(id, pb::ReplicaCondition::LONE);
  world_.run_for(1s);
  EXPECT_EQ(get_code(kCreate), StatusCode::kOk);
}

}  // namespace
}  // namespace bulkhead
