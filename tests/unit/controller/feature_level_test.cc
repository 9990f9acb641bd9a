#include <gmock/gmock.h>

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class FeatureLevelTest : public ZoneTest {
 protected:
  // Leaves a zone of `level`, whose controllers and nodes support the newest level.
  std::vector<Etcd::Entry> start_at_level(std::uint32_t level) {
    std::vector<Etcd::Entry> entries = read_all_keys();
    std::ranges::find(entries, kFormatKey, &Etcd::Entry::key)->value = std::to_string(level);
    for (FakeNode& node : nodes_) node.feature_level = level;
    roll_back_etcd(entries);
    world_.run_for(10s);
    return entries;
  }

  void start_placement() {
    placement_monitor_.emplace(placement_, placement_etcd_,
                               std::string(kPlacementSupportPrefix) + "p", [](FeatureLevel) {});
  }

  void set_supported_level(NodeId id, std::uint32_t level) {
    get_node(id).description.set_supported_feature_level(level);
    get_node(id).reconnect();
  }

  sim::Process placement_{world_, {Role::kPlacement, "a", "p"}};
  sim::SimEtcd placement_etcd_{placement_, etcd_};
  std::optional<FeatureLevelMonitor> placement_monitor_;
};

TEST_F(FeatureLevelTest, NewZoneStartsAtTheNewestLevelAndRefusesAnOlderServer) {
  EXPECT_EQ(get_zone_status().feature_level(), to_number(kNewestFeatureLevel));
  EXPECT_EQ(get_node(NodeId(1)).feature_level, to_number(kNewestFeatureLevel));
  set_supported_level(NodeId(1), 3);
  world_.run_for(3s);
  EXPECT_FALSE(get_node(NodeId(1)).has_lease());
  EXPECT_THAT(get_zone_status().notices(), ElementsAre(HasSubstr("server-1 is refused")));
}

TEST_F(FeatureLevelTest, RisesOnlyWhenEveryProgramSupportsIt) {
  start_at_level(3);
  const auto expect_blocker = [this](const char* blocker) {
    world_.run_for(10s);
    EXPECT_EQ(get_zone_status().feature_level(), 3);
    EXPECT_THAT(get_zone_status().notices(), ElementsAre(HasSubstr(blocker)));
  };
  expect_blocker("a placement service");

  set_supported_level(NodeId(3), 3);
  world_.run_for(1s);
  start_placement();
  expect_blocker("server-3");
  EXPECT_TRUE(get_node(NodeId(3)).has_lease());

  // Its key remains in etcd.
  sim::Process& standby = controllers_[&get_leader() == &controllers_[0] ? 1 : 0].process;
  standby.pause();
  world_.run_for(5s);
  set_supported_level(NodeId(3), to_number(kNewestFeatureLevel));
  expect_blocker("a controller");

  standby.resume();
  const std::uint64_t incarnation = get_node(NodeId(1)).mark.incarnation();
  world_.run_for(10s);
  EXPECT_EQ(etcd_.read_range({kFormatKey})->entries.at(0).value,
            format_feature_level(kNewestFeatureLevel));
  EXPECT_THAT(get_zone_status().notices(), testing::IsEmpty());
  EXPECT_EQ(get_node(NodeId(1)).feature_level, to_number(kNewestFeatureLevel));
  EXPECT_EQ(get_node(NodeId(1)).mark.incarnation(), incarnation);
}

TEST_F(FeatureLevelTest, ServerFromBeforeTheOldestLevelIsToldBothRoutes) {
  start_at_level(3);
  for (const std::uint32_t level : {0, 2}) {
    get_node(NodeId(1)).refusal.clear();
    set_supported_level(NodeId(1), level);
    world_.run_for(5s);
    EXPECT_FALSE(get_node(NodeId(1)).has_lease());
    EXPECT_THAT(get_node(NodeId(1)).refusal, AllOf(HasSubstr("0.4.0"), HasSubstr("etcd migrate")));
  }
}

TEST_F(FeatureLevelTest, NoControllerServesOrRaisesAZoneBelowTheOldestLevel) {
  start_placement();
  start_at_level(2);
  world_.run_for(20s);
  for (const auto& each : controllers_) EXPECT_FALSE(each.controller.is_serving());
  EXPECT_EQ(etcd_.read_range({kFormatKey})->entries.at(0).value, "2");
}

TEST_F(FeatureLevelTest, ApiThatCannotAskForAPurgeIsRefused) {
  create_volume("v");
  pb::ControllerRequest request;
  request.set_tenant("alice");
  request.mutable_quota();
  request.mutable_volume()->set_name("v");
  request.mutable_delete_volume();
  EXPECT_THAT(get_message(wait_for_reply(start_call(request)).status()), HasSubstr("etcd migrate"));
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(SnapshotZoneTest, RegistrationAddsTheSummaryToAConfigThatAnOldReleaseStored) {
  const VolumeId id = create_volume("v");
  for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, id);
  world_.run_for(1s);
  reports_.clear();  // A report may be answered with the config.
  world_.run_for(5s);
  FakeNode& node = get_node(NodeId(1));
  node.configs.at(id).clear_snapshot_summary();
  node.feature_level = 2;
  node.reconnect();
  world_.run_for(1s);
  ASSERT_EQ(node.last_registered.configs_size(), 1);
  EXPECT_TRUE(node.last_registered.configs(0).has_snapshot_summary());
}

class SegmentLayoutTest : public FeatureLevelTest {
 protected:
  // After the purge, nodes 1 to 3 have room for two segments each, and node 4 for four. Three
  // segments with a reserved standby therefore fit only if each uses node 4.
  StatusCode create_after_purge() {
    get_node(NodeId(4)).description.set_capacity_bytes(76 * kMiB);
    for (FakeNode& node : nodes_) {
      if (&node != &get_node(NodeId(4))) node.description.set_capacity_bytes(44 * kMiB);
      node.reconnect();
    }
    world_.run_for(1s);
    const VolumeId deleted_id(
        call_for_volume(fmt::format("create_volume {{name: 'deleted' size_bytes: {}}}", 40 * kMiB))
            .config()
            .volume_id());
    call_for_volume("volume {name: 'deleted'} delete_volume {is_restorable: true}");
    world_.run_for(2s);
    placement_status_ = absl::ResourceExhaustedError("no space");
    const PendingReply reply =
        start_call(fmt::format("create_volume {{name: 'v' size_bytes: {} segment_size_bytes: {} "
                               "placement_rules {{standby: RESERVED}}}}",
                               48 * kMiB, 16 * kMiB));
    wait_until([&] {
      const auto& volumes = get_leader().controller.get_term()->get_zone().volumes;
      return reply->has_value() || volumes.find(deleted_id)->is_deleted();
    });
    placement_status_ = Status();
    return wait_for_reply(reply).status().code();
  }
};

TEST_F(SegmentLayoutTest, CreateThatFitsOneLayoutSucceeds) {
  EXPECT_EQ(create_after_purge(), StatusCode::kOk);
}

TEST_F(FeatureLevelTest, OnlyANewPairHasAMinimumWitnessNumber) {
  const auto get_number = [&](VolumeId id) {
    return get_leader().controller.get_term()->get_zone().volumes.find(id)->min_witness_number();
  };
  // As a release before 0.4.0 has stored it.
  const VolumeId old_id = create_volume("old");
  std::vector<Etcd::Entry> entries = read_all_keys();
  std::string& value = std::ranges::find(entries, get_volume_key(old_id), &Etcd::Entry::key)->value;
  pb::VolumeRecord record;
  ASSERT_TRUE(record.ParseFromString(value));
  record.clear_min_witness_number();
  value = record.SerializeAsString();
  for (FakeNode& node : nodes_) {
    if (node.configs.contains(old_id)) node.configs.at(old_id).clear_min_witness_number();
  }
  roll_back_etcd(entries);
  world_.run_for(10s);
  call_for_volume("volume {name: 'old'} attach_volume {host: 'h'}");
  EXPECT_EQ(get_number(old_id), 0);
  const pb::Volume volume =
      call_for_volume("create_volume {name: 's' size_bytes: 2097152 segment_size_bytes: 1048576}");
  for (const std::uint64_t index : {0, 1})
    EXPECT_EQ(get_number(VolumeId(volume.config().volume_id() + index)), 1);
}

TEST_F(FeatureLevelTest, RestoreOfAnOlderBackupDoesNotLowerIt) {
  const std::vector<Etcd::Entry> backup = start_at_level(3);
  start_placement();
  world_.run_for(10s);
  placement_monitor_.reset();
  roll_back_etcd(backup);
  world_.run_for(20s);
  EXPECT_EQ(get_zone_status().feature_level(), to_number(kNewestFeatureLevel));
}

}  // namespace
}  // namespace bulkhead
