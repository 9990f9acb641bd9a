// Restores of etcd that leave no kRebuildKey.

#include <gmock/gmock.h>

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class UnmarkedRestoreTest : public ZoneTest {
 protected:
  void move_mirror_to_node_3() {
    FakeNode& primary = get_node(NodeId(1));
    primary.propose(pb::Proposal::CUTOVER, id_, Epoch(primary.configs.at(id_).epoch()), NodeId(3));
    world_.run_for(2s);
  }
  void restore_with_paused_nodes(const std::vector<Etcd::Entry>& backup) {
    world_.run_for(1s);
    for (FakeNode& node : nodes_) node.process.pause();
    roll_back_etcd(backup);
    world_.run_for(10s);
  }
  void resume_nodes(std::initializer_list<std::uint64_t> ids) {
    for (const std::uint64_t id : ids) get_node(NodeId(id)).process.resume();
    world_.run_for(20s);
  }
  // Each call raises the restored record's version, and stays pending.
  void raise_version(int count) {
    for (int index = 0; index < count; ++index) {
      EXPECT_EQ(get_code(fmt::format("volume {{name: 'v'}} update_volume {{limits {{iops: {}}}}}",
                                     100 + index)),
                StatusCode::kUnavailable);
    }
  }
  void start_rebuild() { ASSERT_EQ(control_rebuild("START"), StatusCode::kOk); }
  bool has_key(const char* key) { return !etcd_.read_range({key})->entries.empty(); }

  const VolumeId id_ = create_volume("v");
};

TEST_F(UnmarkedRestoreTest, NewRaftLogStartsOneRebuildBeforeAnyCall) {
  world_.run_for(60s);
  ASSERT_TRUE(
      etcd_.commit({.operations = {{kWitnessTimeoutKey, "1000"}, {kScheduleSaltKey, "7"}}}).ok());
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const std::vector<Etcd::Entry> backup = read_all_keys();
    etcd_.start_new_raft_log();
    get_leader().controller.stop([] {});
    world_.run_for(15s);
    EXPECT_TRUE(has_key(kUnacceptedKey));
    EXPECT_FALSE(has_key(kWitnessTimeoutKey));
    EXPECT_FALSE(has_key(kScheduleSaltKey));
    EXPECT_THAT(get_zone_status().notices(),
                testing::ElementsAre(HasSubstr("Default encryption is OFF")));
    EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
    world_.run_for(60s);
    EXPECT_FALSE(has_key(kUnacceptedKey));
    controllers_.clear();
    controllers_.emplace_back(world_, etcd_, "controller-1");
    controllers_.emplace_back(world_, etcd_, "controller-2");
    world_.run_for(15s);
    EXPECT_FALSE(has_key(kUnacceptedKey));
  }
}

TEST_F(UnmarkedRestoreTest, RebuildPrefersALaterEpochToAHigherVersion) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  move_mirror_to_node_3();
  get_node(NodeId(2)).configs.clear();
  restore_with_paused_nodes(backup);
  raise_version(3);
  start_rebuild();
  resume_nodes({1, 2, 3, 4});
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").config().mirror().node_id(), 3);
}

TEST_F(UnmarkedRestoreTest, StartingServerRevealsADetachThatAHigherVersionLacks) {
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}");
  restore_with_paused_nodes(backup);
  raise_version(4);
  for (FakeNode& node : nodes_) node.is_restart = true;
  resume_nodes({1, 2, 3, 4});
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_FALSE(get_volume("v").is_attached());
  EXPECT_EQ(get_node(NodeId(1)).configs.at(id_).attachment_secret(), "");
}

TEST_F(UnmarkedRestoreTest, DetachOutlivesAFailoverOfTheRestoredRecord) {
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  world_.run_for(1s);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  const pb::VolumeConfig attached_config = get_node(NodeId(2)).configs.at(id_);
  call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}");
  restore_with_paused_nodes(backup);
  raise_version(2);
  get_node(NodeId(2)).configs[id_] = attached_config;
  resume_nodes({2});
  ASSERT_TRUE(get_node(NodeId(2)).is_primary(id_));
  start_rebuild();
  resume_nodes({1, 3, 4});
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(UnmarkedRestoreTest, TwoPairsOfOneEpochNeedTheOperator) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  const pb::VolumeConfig first_config = get_node(NodeId(2)).configs.at(id_);
  move_mirror_to_node_3();
  restore_with_paused_nodes(backup);
  get_node(NodeId(2)).configs[id_] = first_config;
  resume_nodes({2});
  ASSERT_TRUE(get_node(NodeId(2)).is_primary(id_));
  start_rebuild();
  resume_nodes({3, 4});
  force_removal(NodeId(1));
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_volume("v").health_reason(), HasSubstr("two different pairs"));
  EXPECT_EQ(control_rebuild("ACCEPT", id_), StatusCode::kOk);
  world_.run_for(5s);
  EXPECT_TRUE(get_node(NodeId(3)).is_primary(id_));
}

TEST_F(UnmarkedRestoreTest, VolumeThatOnlyServersKnowIsUnavailableAndNotMissing) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  const VolumeId id = create_volume("later");
  roll_back_etcd(backup);
  world_.run_for(15s);
  ASSERT_FALSE(has_key(kUnacceptedKey));
  for (const char* action : {"locate_volume", "get_volume", "detach_volume"}) {
    EXPECT_EQ(get_code(fmt::format("volume {{volume_id: {}}} {} {{}}", id, action)),
              StatusCode::kUnavailable);
  }
}

TEST_F(UnmarkedRestoreTest, UndeletedVolumeDoesNotExpireBeforeItsMembersHaveRegistered) {
  call_for_volume("volume {name: 'v'} delete_volume {is_restorable: true}");
  std::vector<Etcd::Entry> backup = read_all_keys();
  std::string& value = std::ranges::find(backup, get_volume_key(id_), &Etcd::Entry::key)->value;
  pb::VolumeRecord record;
  ASSERT_TRUE(record.ParseFromString(value));
  record.mutable_attributes()->set_deleted_unix_microseconds(
      record.attributes().deleted_unix_microseconds() - kUndeletePeriod / 1us);
  value = record.SerializeAsString();
  call_for_volume("volume {name: 'v'} undelete_volume {}");
  restore_with_paused_nodes(backup);
  world_.run_for(16min);
  resume_nodes({1, 2, 3, 4});
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kOk);
}

}  // namespace
}  // namespace bulkhead
