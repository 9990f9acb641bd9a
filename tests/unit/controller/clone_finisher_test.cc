#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr char kCloneRequest[] =
    "idempotency_key: 'c' create_volume {name: 'clone' size_bytes: 4096 "
    "source_volume {name: 'v'} source_snapshot_name: 's'}";

class CloneFinisherTest : public SnapshotZoneTest {
 protected:
  void start_clone(Duration timeout) {
    source_id_ = create_volume("v");
    for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, source_id_);
    world_.run_for(2s);
    reply_ = start_call(kCloneRequest, timeout);
    world_.run_for(200ms);
    id_ = VolumeId(get_volume("clone").config().volume_id());
  }
  // The members then stop reporting their origin, as they do just after a restart.
  void finish_clone() {
    for (const std::uint64_t node_id : {1, 2})
      get_report(node_id, id_).set_origin_cut_id(source_id_ + 1);
    ASSERT_TRUE(wait_for_reply(reply_).ok());
    for (const std::uint64_t node_id : {1, 2}) get_report(node_id, id_).clear_origin_cut_id();
  }
  void make_replicas_unusable() {
    for (const std::uint64_t node_id : {1, 2})
      get_node(NodeId(node_id)).set_condition(id_, pb::ReplicaCondition::UNUSABLE);
    world_.run_for(2s);
  }
  StatusCode find_clone() { return get_code("volume {name: 'clone'} get_volume {}"); }

  VolumeId source_id_;
  VolumeId id_;
  PendingReply reply_;
};

using ClonePlannerTest = SnapshotZoneTest;

TEST_F(ClonePlannerTest, FetchToAServerWhoseSpaceIsTakenIsAbandoned) {
  const VolumeId source_id = create_volume("v");
  for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, source_id);
  world_.run_for(2s);
  // The holders are full, and nodes 3 and 4 are to fetch the snapshot.
  placement_status_ = absl::ResourceExhaustedError("no space");
  new_holder_ids_ = {NodeId(3), NodeId(4)};
  const PendingReply reply = start_call(kCloneRequest, 60s);
  world_.run_for(10s);
  ASSERT_FALSE(reply->has_value());
  new_holder_ids_.reset();
  for (const NodeId id : {NodeId(3), NodeId(4)}) {
    pb::NodeToController message;
    *message.mutable_heartbeat()->mutable_mark() = get_node(id).mark;
    message.mutable_heartbeat()->mutable_space()->set_unrecorded_bytes(kGiB);
    get_node(id).send(message);
  }
  world_.run_for(10s);
  ASSERT_TRUE(reply->has_value());
  EXPECT_EQ(wait_for_reply(reply).status().code(), StatusCode::kResourceExhausted);
}

// A known issue: no report shows that a fetch advances, so a slow one counts as stuck.
TEST_F(ClonePlannerTest, SlowFetchIsExpectedToRestart) {
  const VolumeId source_id = create_volume("v");
  for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, source_id);
  world_.run_for(2s);
  placement_status_ = absl::ResourceExhaustedError("no space");
  new_holder_ids_ = {NodeId(3), NodeId(4)};
  for (int minute = 0; minute < 6; ++minute) {
    start_call(kCloneRequest, 60s);
    world_.run_for(60s);
  }
  // A request also lists the nodes that are fetching.
  const auto start_count = std::ranges::count_if(placement_requests_, [](const auto& request) {
    return request.place_volume().new_holders().holder_ids_size() == 2;
  });
  ASSERT_GE(start_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(start_count, 1), "start_count");
}

TEST_F(CloneFinisherTest, FailedCloneLeavesNoVolume) {
  start_clone(10s);
  make_replicas_unusable();
  EXPECT_THAT(get_message(wait_for_reply(reply_).status()), testing::HasSubstr("was not created"));
  EXPECT_EQ(find_clone(), StatusCode::kNotFound);
}

TEST_F(CloneFinisherTest, CloneIsCreatedOnceAMemberWithoutTheOriginHasBeenRebuilt) {
  start_clone(10s);
  get_report(1, id_).set_origin_cut_id(source_id_ + 1);
  pb::SnapshotReport& report = get_report(2, id_);
  report.clear_member_epoch();
  world_.run_for(2s);
  ASSERT_FALSE(reply_->has_value());
  report.set_member_epoch(1);
  report.mutable_progress();
  EXPECT_TRUE(wait_for_reply(reply_).ok());
}

TEST_F(CloneFinisherTest, CloneWaitsUntilOtherShardsHaveAppliedTheirPurges) {
  FakeNode& shard = get_node(NodeId(3));
  for (FakeNode* node : {&get_node(NodeId(2)), &shard}) {
    for (const std::uint64_t node_id : {2, 3}) node->description.add_pool_node_ids(node_id);
    node->reconnect();
  }
  world_.run_for(1s);
  start_clone(20s);
  call_for_volume("create_volume {name: 'old' size_bytes: 2097152 segment_size_bytes: 1048576}");
  shard.flush_time = 6s;
  start_call("volume {name: 'old'} delete_volume {}");
  world_.run_for(100ms);
  make_replicas_unusable();
  world_.run_for(4500ms);
  for (const std::uint64_t node_id : {1, 2})
    get_report(node_id, id_).set_origin_cut_id(source_id_ + 1);
  EXPECT_TRUE(wait_for_reply(reply_).ok());
  EXPECT_EQ(find_clone(), StatusCode::kOk);
}

TEST_F(CloneFinisherTest, NewLeaderPurgesAFailedCloneThatNobodyWaitsFor) {
  start_clone(1s);
  replace_leader();
  make_replicas_unusable();
  EXPECT_EQ(find_clone(), StatusCode::kNotFound);
  EXPECT_THAT(get_error_message(kCloneRequest), testing::HasSubstr("was not created"));
}

TEST_F(CloneFinisherTest, FailedCloneIsPurgedAfterALossOfEtcd) {
  start_clone(1s);
  lose_etcd(read_all_keys());
  make_replicas_unusable();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(find_clone(), StatusCode::kNotFound);
}

TEST_F(CloneFinisherTest, FailedCloneIsPurgedAfterALossOfEtcdWithoutABackup) {
  start_clone(1s);
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  ASSERT_EQ(find_clone(), StatusCode::kOk);
  make_replicas_unusable();
  EXPECT_EQ(find_clone(), StatusCode::kNotFound);
}

TEST_F(CloneFinisherTest, CloneThatWasCreatedAfterTheBackupIsKept) {
  start_clone(10s);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  finish_clone();
  lose_etcd(backup);
  make_replicas_unusable();
  EXPECT_EQ(find_clone(), StatusCode::kOk);
}

TEST_F(CloneFinisherTest, CreatedCloneIsKeptIfOldDisksShowItAsUnfinished) {
  start_clone(10s);
  const pb::VolumeConfig unfinished = get_node(NodeId(1)).configs.at(id_);
  finish_clone();
  for (const std::uint64_t node_id : {1, 2}) {
    get_node(NodeId(node_id)).configs.at(id_) = unfinished;
    get_node(NodeId(node_id)).unchecked_volume_ids.insert(id_);
  }
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  make_replicas_unusable();
  EXPECT_EQ(find_clone(), StatusCode::kOk);
}

TEST_F(CloneFinisherTest, CreatedCloneIsKeptIfTheOnlyMemberThatStoredItsEndHasAnOldDisk) {
  start_clone(30s);
  const pb::VolumeConfig unfinished = get_node(NodeId(1)).configs.at(id_);
  get_report(2, id_).set_origin_cut_id(source_id_ + 1);
  world_.run_for(1s);
  get_node(NodeId(2)).process.pause();
  finish_clone();
  ASSERT_TRUE(get_node(NodeId(2)).configs.at(id_).is_unfinished_clone());
  world_.get_fabric().reset_connections("server-2");
  get_node(NodeId(1)).configs.at(id_) = unfinished;
  get_node(NodeId(1)).unchecked_volume_ids.insert(id_);
  for (FakeNode& node : nodes_) node.hints.clear();  // The holder of the hint has lost its disk.
  roll_back_etcd({{kRebuildKey, ""}});
  get_node(NodeId(2)).process.resume();
  world_.run_for(15s);
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  make_replicas_unusable();
  EXPECT_EQ(find_clone(), StatusCode::kOk);
}

// A known issue: a rebuild cannot tell this from the case above.
TEST_F(CloneFinisherTest, FailedCloneIsExpectedToRemainIfAMemberHasRestartedToo) {
  start_clone(1s);
  get_node(NodeId(1)).unchecked_volume_ids.insert(id_);
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  make_replicas_unusable();
  const StatusCode code = find_clone();
  ASSERT_THAT(code, testing::AnyOf(StatusCode::kOk, StatusCode::kNotFound));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kNotFound), "NOT_FOUND");
}

TEST_F(CloneFinisherTest, CreatedCloneIsKeptWhenItsReplicasBecomeUnusable) {
  start_clone(10s);
  finish_clone();
  replace_leader();
  make_replicas_unusable();
  EXPECT_EQ(find_clone(), StatusCode::kOk);
  EXPECT_EQ(get_error_message(kCloneRequest), "");
}

}  // namespace
}  // namespace bulkhead
