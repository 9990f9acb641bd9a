#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "controller/snapshots/snapshot_summary.h"
#include "controller/state/etcd_keys.h"
#include "protocol/error.h"
#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class FeatureLevelTest : public ZoneTest {
 protected:
  // Leaves a zone of level 1, whose controllers and nodes support the newest level.
  std::vector<Etcd::Entry> start_at_level_1() {
    std::vector<Etcd::Entry> entries = read_all_keys();
    std::ranges::find(entries, kFormatKey, &Etcd::Entry::key)->value = std::string("1");
    for (FakeNode& node : nodes_) node.feature_level = 1;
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
  set_supported_level(NodeId(1), 0);
  world_.run_for(3s);
  EXPECT_FALSE(get_node(NodeId(1)).has_lease());
  EXPECT_THAT(get_zone_status().notices(), ElementsAre(HasSubstr("server-1 is refused")));
}

TEST_F(FeatureLevelTest, RisesOnlyWhenEveryProgramSupportsIt) {
  start_at_level_1();
  const auto expect_blocker = [this](const char* blocker) {
    world_.run_for(10s);
    EXPECT_EQ(get_zone_status().feature_level(), 1);
    EXPECT_THAT(get_zone_status().notices(), ElementsAre(HasSubstr(blocker)));
  };
  expect_blocker("a placement service");

  set_supported_level(NodeId(3), 0);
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

TEST_F(FeatureLevelTest, ChangeWaitsForBothMembersWhileServersStoreNoHints) {
  start_at_level_1();
  create_volume("v");
  for (const char* request : {"idempotency_key: 'a' volume {name: 'v'} attach_volume {host: 'h'}",
                              "idempotency_key: 'b' volume {name: 'v'} detach_volume {host: 'h'}",
                              "idempotency_key: 'c' volume {name: 'v'} delete_volume {}"}) {
    get_node(NodeId(2)).process.pause();
    EXPECT_EQ(get_reason(call(request).status()), pb::Error::OPERATION_PENDING) << request;
    get_node(NodeId(2)).process.resume();
    world_.run_for(5s);
    EXPECT_EQ(call(request).status(), Status()) << request;
  }
}

TEST_F(SnapshotZoneTest, DeletionOfASnapshotOutlivesEtcdAtLevel2) {
  get_node(NodeId(4)).description.set_supported_feature_level(2);
  std::vector<Etcd::Entry> entries = read_all_keys();
  std::ranges::find(entries, kFormatKey, &Etcd::Entry::key)->value = std::string("2");
  for (FakeNode& node : nodes_) node.feature_level = 2;
  roll_back_etcd(entries);
  world_.run_for(10s);
  const VolumeId id = create_volume("v");
  for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, id);
  world_.run_for(1s);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  ASSERT_EQ(get_code("volume {name: 'v'} change_snapshot {action: DELETE name: 's'}"),
            StatusCode::kOk);
  reports_.clear();
  lose_etcd(backup);
  ASSERT_EQ(get_zone_status().feature_level(), 2);
  EXPECT_TRUE(get_record(id).snapshots().entries().empty());
}

class SummaryUpgradeTest : public SnapshotZoneTest {
 protected:
  // Leaves a zone of level 2, whose volume has had a snapshot.
  void SetUp() override {
    std::vector<Etcd::Entry> entries = read_all_keys();
    std::ranges::find(entries, kFormatKey, &Etcd::Entry::key)->value = std::string("2");
    for (FakeNode& node : nodes_) node.feature_level = 2;
    roll_back_etcd(entries);
    world_.run_for(10s);
    id_ = create_volume("v");
    for (const std::uint64_t node_id : {1, 2}) hold_snapshot(node_id, id_);
    world_.run_for(1s);
    reports_.clear();  // A report may be answered with the config.
    world_.run_for(5s);
    ASSERT_TRUE(get_member_config().has_snapshot_summary());
  }
  pb::VolumeConfig& get_member_config() { return get_node(NodeId(1)).configs.at(id_); }

  VolumeId id_;
};

TEST_F(SummaryUpgradeTest, RegistrationAddsTheSummaryToAnUnchangedConfig) {
  get_member_config().clear_snapshot_summary();
  get_node(NodeId(1)).reconnect();
  world_.run_for(1s);
  ASSERT_EQ(get_node(NodeId(1)).last_registered.configs_size(), 1);
  EXPECT_TRUE(get_node(NodeId(1)).last_registered.configs(0).has_snapshot_summary());
}

TEST_F(SummaryUpgradeTest, RiseOfTheLevelAddsTheSummaryToAnUnchangedConfig) {
  get_member_config().clear_snapshot_summary();
  sim::Process placement(world_, {Role::kPlacement, "a", "p"});
  sim::SimEtcd placement_etcd(placement, etcd_);
  const FeatureLevelMonitor monitor(
      placement, placement_etcd, std::string(kPlacementSupportPrefix) + "p", [](FeatureLevel) {});
  world_.run_for(10s);
  ASSERT_EQ(get_node(NodeId(1)).feature_level, 3);
  EXPECT_TRUE(get_member_config().has_snapshot_summary());
}

TEST_F(SummaryUpgradeTest, DeletionIsPendingUntilTheConfigCanHoldTheSummary) {
  constexpr char kDelete[] =
      "idempotency_key: 'k' volume {name: 'v'} change_snapshot {action: DELETE name: 's'}";
  const std::vector<Etcd::Entry> backup = read_all_keys();
  ZoneState& zone = const_cast<ZoneState&>(get_leader().controller.get_term()->get_zone());
  zone.nodes.get_node(NodeId(2)).record.mutable_description()->mutable_member()->set_address(
      std::string(3200, 'x'));
  const Status status = call(kDelete).status();
  EXPECT_EQ(get_reason(status), pb::Error::OPERATION_PENDING);
  EXPECT_THAT(get_message(status), HasSubstr("finish the zone's upgrade"));

  sim::Process placement(world_, {Role::kPlacement, "a", "p"});
  sim::SimEtcd placement_etcd(placement, etcd_);
  const FeatureLevelMonitor monitor(
      placement, placement_etcd, std::string(kPlacementSupportPrefix) + "p", [](FeatureLevel) {});
  world_.run_for(10s);
  ASSERT_EQ(get_code(kDelete), StatusCode::kOk);
  lose_etcd(backup);
  EXPECT_TRUE(get_record(id_).snapshots().entries().empty());
}

// A known issue: a config that grows after a deletion has succeeded.
TEST_F(SummaryUpgradeTest, LargeConfigIsExpectedToLackTheSummaryAtLevel2) {
  pb::VolumeRecord record = get_record(id_);
  for (std::uint64_t index = 0; index < 400; ++index)
    record.mutable_snapshots()->add_deleted_ids((std::uint64_t{1} << 60) + index);
  pb::VolumeConfig config;
  fill_stored_config(get_leader().controller.get_term()->get_zone(), record, config);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(config.has_snapshot_summary()), "has_snapshot_summary");
}

// A known issue: a controller of 0.3.0 sends these configs without a summary.
TEST_F(SummaryUpgradeTest, DeletionUnderAnEarlierControllerIsExpectedToBeUndone) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  ASSERT_EQ(get_code("volume {name: 'v'} change_snapshot {action: DELETE name: 's'}"),
            StatusCode::kOk);
  world_.run_for(1s);
  for (FakeNode& node : nodes_) {
    for (auto& [id, config] : node.configs) config.clear_snapshot_summary();
    for (auto& [id, hint] : node.hints) hint.clear_snapshot_summary();
  }
  lose_etcd(backup);
  const bool is_listed = !get_record(id_).snapshots().entries().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_listed), "is_listed");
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

// A known issue.
TEST_F(SegmentLayoutTest, CreateThatFitsOneLayoutIsExpectedToBeRefusedAtLevel2) {
  std::vector<Etcd::Entry> entries = read_all_keys();
  std::ranges::find(entries, kFormatKey, &Etcd::Entry::key)->value = std::string("2");
  for (FakeNode& node : nodes_) node.feature_level = 2;
  roll_back_etcd(entries);
  world_.run_for(10s);
  const StatusCode code = create_after_purge();
  ASSERT_THAT(code, testing::AnyOf(StatusCode::kOk, StatusCode::kResourceExhausted));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "RESOURCE_EXHAUSTED");
}

TEST_F(FeatureLevelTest, OnlyAPairThatIsCreatedAtLevel3HasAMinimumWitnessNumber) {
  const auto get_number = [&](VolumeId id) {
    return get_leader().controller.get_term()->get_zone().volumes.find(id)->min_witness_number();
  };
  start_at_level_1();
  const VolumeId old_id = create_volume("old");
  start_placement();
  world_.run_for(10s);
  call_for_volume("volume {name: 'old'} attach_volume {host: 'h'}");
  EXPECT_EQ(get_number(old_id), 0);
  const pb::Volume volume =
      call_for_volume("create_volume {name: 's' size_bytes: 2097152 segment_size_bytes: 1048576}");
  for (const std::uint64_t index : {0, 1})
    EXPECT_EQ(get_number(VolumeId(volume.config().volume_id() + index)), 1);
}

TEST_F(FeatureLevelTest, RebuildWithoutReportsAsksForARetryAndNotForAnUpgrade) {
  for (FakeNode& node : nodes_) node.process.pause();
  roll_back_etcd({{kFormatKey, "1"}, {kRebuildKey, ""}});
  world_.run_for(30s);
  EXPECT_EQ(get_code("create_volume {name: 's' size_bytes: 1048576 segment_size_bytes: 1048576}"),
            StatusCode::kUnavailable);
}

TEST_F(FeatureLevelTest, RestoreOfAnOlderBackupDoesNotLowerIt) {
  const std::vector<Etcd::Entry> backup = start_at_level_1();
  start_placement();
  world_.run_for(10s);
  placement_monitor_.reset();
  roll_back_etcd(backup);
  world_.run_for(20s);
  EXPECT_EQ(get_zone_status().feature_level(), to_number(kNewestFeatureLevel));
}

}  // namespace
}  // namespace bulkhead
