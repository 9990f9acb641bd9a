#include <gmock/gmock.h>

#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Nodes 1 and 2 are the members.
class SnapshotHealthTest : public SnapshotZoneTest {
 protected:
  void hold_snapshot_on(std::initializer_list<std::uint64_t> node_ids) {
    for (const std::uint64_t node_id : node_ids) hold_snapshot(node_id, id_);
    for (const std::uint64_t node_id : {1, 2}) get_report(node_id, id_);
    world_.run_for(1s);
  }
  void keep_copy(std::uint64_t node_id) {
    get_node(NodeId(node_id)).kept_copies[id_].set_volume_id(id_);
    world_.run_for(1s);
  }
  void crash_node(std::uint64_t node_id) {
    get_node(NodeId(node_id)).process.crash();
    world_.run_for(5s);
  }
  std::string try_remove_server(const std::string& name) {
    return get_error_message(
        fmt::format("is_operator: true remove_server {{server_name: '{}'}}", name));
  }
  bool may_stop(const std::string& quoted_names) {
    return call(fmt::format("is_operator: true list_nodes {{stopping_server_names: [{}]}}",
                            quoted_names))
        ->zone_status()
        .last_snapshot_volume_ids()
        .empty();
  }

  const VolumeId id_ = create_volume("v");
};

TEST_F(SnapshotHealthTest, StatusCountsVolumesByTheirWorstSnapshot) {
  hold_snapshot_on({3});
  EXPECT_EQ(get_zone_status().unavailable_snapshot_volume_count(), 1);
  EXPECT_THAT(get_zone_status().notices(), testing::Contains(HasSubstr("snapshot")));
  hold_snapshot_on({1});
  EXPECT_EQ(get_zone_status().unavailable_snapshot_volume_count(), 0);
  EXPECT_EQ(get_zone_status().degraded_snapshot_volume_count(), 1);
  hold_snapshot_on({2});
  EXPECT_EQ(get_zone_status().degraded_snapshot_volume_count(), 0);
  reports_[2][id_].Clear();
  reports_[2][id_].set_volume_id(id_);
  world_.run_for(1s);
  EXPECT_EQ(get_zone_status().degraded_snapshot_volume_count(), 1);
  crash_node(1);
  EXPECT_EQ(get_zone_status().unavailable_snapshot_volume_count(), 1);
}

TEST_F(SnapshotHealthTest, StatusAdvisesNoDeletionWhileARunningServerHasTheSnapshot) {
  const auto advises_deletion = testing::Contains(HasSubstr("or delete the snapshot"));
  hold_snapshot_on({3});
  EXPECT_THAT(get_zone_status().notices(), testing::Not(advises_deletion));
  crash_node(3);
  EXPECT_THAT(get_zone_status().notices(), advises_deletion);
}

TEST_F(SnapshotHealthTest, HolderIsNotDrainedOrRemovedUntilBothMembersHaveTheSnapshot) {
  hold_snapshot_on({1, 3});
  EXPECT_THAT(get_zone_status().nodes(2).retention_reason(), HasSubstr("holds a snapshot"));
  crash_node(3);
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("holds a snapshot"));
  hold_snapshot_on({2});
  EXPECT_EQ(try_remove_server("server-3"), "");
}

TEST_F(SnapshotHealthTest, NewLeaderRemovesNoServerUntilAnUnavailableSnapshotIsDeleted) {
  hold_snapshot_on({3});
  reports_[1].clear();
  reports_[2].clear();
  crash_node(3);
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("unavailable snapshot"));
  ASSERT_EQ(get_error_message("volume {name: 'v'} change_snapshot {action: DELETE name: 's'}"), "");
  EXPECT_EQ(try_remove_server("server-3"), "");
}

TEST_F(SnapshotHealthTest, StoppedServerIsNotRemovedWhileARestorableVolumeIsUnavailable) {
  ASSERT_EQ(get_error_message("volume {name: 'v'} delete_volume {is_restorable: true}"), "");
  crash_node(3);
  crash_node(1);
  EXPECT_EQ(get_zone_status().nodes(2).retention_reason(), "");
  crash_node(2);
  EXPECT_EQ(get_zone_status().unavailable_count(), 0);
  EXPECT_THAT(get_zone_status().nodes(2).retention_reason(), HasSubstr("deleted volume"));
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("deleted volume"));
}

TEST_F(SnapshotHealthTest, NewLeaderRemovesNoServerUntilAVolumeWithAnUnavailableSnapshotIsPurged) {
  hold_snapshot_on({3});
  ASSERT_EQ(get_error_message("volume {name: 'v'} delete_volume {is_restorable: true}"), "");
  reports_[1].clear();
  reports_[2].clear();
  crash_node(3);
  replace_leader();
  world_.run_for(5s);
  EXPECT_EQ(get_zone_status().unavailable_snapshot_volume_count(), 0);
  ASSERT_THAT(try_remove_server("server-3"), HasSubstr("deleted volume"));
  const std::string purge = fmt::format("volume {{volume_id: {}}} delete_volume {{}}", id_);
  ASSERT_EQ(get_error_message(purge), "");
  EXPECT_EQ(try_remove_server("server-3"), "");
}

TEST_F(SnapshotHealthTest, CopyWithTheOnlyIntactSnapshotIsNotDiscarded) {
  const std::string discard =
      "is_operator: true volume {name: 'v'} discard_copy {server_name: 'server-3'}";
  pb::HeldSnapshot& members_copy = hold_snapshot(1, id_);
  members_copy.set_is_damaged(true);
  hold_snapshot_on({3});
  keep_copy(3);
  EXPECT_THAT(get_error_message(discard), HasSubstr("last copy of snapshot s"));
  members_copy.set_is_damaged(false);
  world_.run_for(1s);
  EXPECT_EQ(get_error_message(discard), "");
}

TEST_F(SnapshotHealthTest, ServersWithEveryUsableCopyMayNotStop) {
  hold_snapshot_on({1, 3});
  EXPECT_FALSE(may_stop("'server-1'"));  // Node 3 has only a cached copy.
  EXPECT_TRUE(may_stop("'server-2', 'server-3'"));
  keep_copy(3);
  EXPECT_TRUE(may_stop("'server-1'"));
  EXPECT_FALSE(may_stop("'server-1', 'server-3'"));
}

}  // namespace
}  // namespace bulkhead
