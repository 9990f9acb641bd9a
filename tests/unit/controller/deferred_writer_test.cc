#include "controller/state/deferred_writer.h"

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kVolumeCount = 3000;

class DeferredWriterTest : public ZoneTest {
 protected:
  // All volumes fail over from node 1 to node 2.
  void SetUp() override {
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      start_call(fmt::format("create_volume {{name: 'v{}' size_bytes: 4096}}", index));
    }
    wait_until([&] { return get_node(NodeId(2)).configs.size() == kVolumeCount; });
    get_node(NodeId(1)).process.crash();
    wait_until([&] { return get_primary_count(get_leader()) == kVolumeCount; });
  }

  static std::size_t get_primary_count(const ControllerProcess& leader) {
    return leader.controller.get_term()->get_zone().volumes.get_node_usage(NodeId(2)).primary_count;
  }

  std::vector<Etcd::Entry> read_prefix(const std::string& prefix) {
    return etcd_.read_range({prefix, get_prefix_end(prefix)})->entries;
  }

  std::size_t count_stored_failovers() {
    return std::ranges::count_if(read_prefix(kVolumePrefix), [](const Etcd::Entry& entry) {
      pb::VolumeRecord record;
      return record.ParseFromString(entry.value) && record.primary_node_id() == 2;
    });
  }

  // Node 2 stops too, so that the successor cannot repeat a failover that it has missed.
  void expect_complete_takeover(const ControllerProcess& successor) {
    get_node(NodeId(2)).process.crash();
    wait_until([&] { return successor.controller.is_serving(); });
    EXPECT_EQ(get_primary_count(successor), kVolumeCount);
    wait_until([&] { return read_prefix(kDeferredPrefix).empty(); });
    EXPECT_EQ(count_stored_failovers(), kVolumeCount);
  }
};

TEST(DeferredDeliveryTest, BatchesThatCommitTogetherAreDeliveredOverSeveralTurns) {
  constexpr std::size_t kRecordCount = 5 * DeferredWriter::kMaxIdsPerTurn;
  sim::World world;
  sim::EtcdCluster cluster(world);
  sim::Process process(world, {Role::kController, "a", "controller"});
  sim::SimEtcd etcd(process, cluster);
  ZoneState zone(process, etcd, {"fence", 0}, [] { FAIL(); });
  std::map<Time, std::size_t> counts_by_time;
  std::set<VolumeId> delivered_ids;
  const auto count_ids = [&](std::span<const VolumeId> ids) {
    counts_by_time[process.get_time()] += ids.size();
    delivered_ids.insert(ids.begin(), ids.end());
  };
  DeferredWriter writer(process, zone, {.on_committed = count_ids});
  pb::VolumeRecord record;
  for (std::size_t index = 1; index <= kRecordCount; ++index) {
    record.set_volume_id(index);
    writer.write(record);
  }
  world.run_for(1s);
  EXPECT_EQ(delivered_ids.size(), kRecordCount);
  for (const auto& [time, count] : counts_by_time) EXPECT_LE(count, DeferredWriter::kMaxIdsPerTurn);
}

TEST_F(DeferredWriterTest, StormWritesFewKeysAtOnceAndTheOthersLater) {
  EXPECT_LT(count_stored_failovers() + read_prefix(kDeferredPrefix).size(), 300);
  wait_until([&] { return read_prefix(kDeferredPrefix).empty(); });
  EXPECT_EQ(count_stored_failovers(), kVolumeCount);
}

TEST_F(DeferredWriterTest, StandbyFollowsTheBatches) {
  ControllerProcess& leader = get_leader();
  leader.process.crash();
  expect_complete_takeover(controllers_[&leader == &controllers_[0] ? 1 : 0]);
}

TEST_F(DeferredWriterTest, NewProcessLoadsTheBatches) {
  for (ControllerProcess& controller : controllers_) controller.process.crash();
  expect_complete_takeover(controllers_.emplace_back(world_, etcd_, "controller-3"));
}

TEST_F(DeferredWriterTest, StandbyThatStartedAfterTheBatchesGetsThemAtItsTakeover) {
  ControllerProcess& leader = get_leader();
  controllers_[&leader == &controllers_[0] ? 1 : 0].process.crash();
  const ControllerProcess& standby = controllers_.emplace_back(world_, etcd_, "controller-3");
  world_.run_for(2 * VolumeFollower::kPollInterval);
  ASSERT_LT(count_stored_failovers(), kVolumeCount);
  leader.process.crash();
  expect_complete_takeover(standby);
}

TEST_F(DeferredWriterTest, NeitherABatchNorARewriteUndoesALaterChange) {
  etcd_.get_options().late_request_probability = 0.1;
  const auto format_delete = [](std::size_t index) {
    return fmt::format("volume {{name: 'v{}'}} delete_volume {{}}", index);
  };
  std::vector<PendingReply> replies;
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    replies.push_back(start_call(format_delete(index)));
    world_.run_for(2ms);
  }
  wait_until([&] {
    return std::ranges::all_of(replies, [](const auto& reply) { return reply->has_value(); });
  });
  etcd_.get_options().late_request_probability = 0;
  // Late requests can cost the leadership or a call's timeout. No acknowledged delete is repeated.
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    if (wait_for_reply(replies[index]).ok()) continue;
    const Status status = call(format_delete(index)).status();
    ASSERT_TRUE(status.ok() || absl::IsNotFound(status)) << status;
  }
  for (ControllerProcess& controller : controllers_) controller.process.crash();
  const Controller& successor = controllers_.emplace_back(world_, etcd_, "controller-3").controller;
  wait_until([&] { return successor.is_serving(); });
  EXPECT_EQ(successor.get_term()->get_zone().volumes.get_volume_count(), 0);
}

}  // namespace
}  // namespace bulkhead
