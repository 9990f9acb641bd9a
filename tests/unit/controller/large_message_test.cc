// Nodes 1 and 2 hold volumes whose configs together exceed one frame.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class LargeMessageTest : public ZoneTest {
 protected:
  static constexpr std::size_t kVolumeCount = 5500;

  LargeMessageTest() {
    set_node_capacity(16 * kGiB);
    std::string labels;
    for (int index = 0; index < 16; ++index)
      labels += fmt::format("entries {{key: '{:063}' value: '{:0128}'}}", index, 0);
    std::vector<PendingReply> replies;
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      replies.push_back(start_call(fmt::format(
          "create_volume {{name: 'v{}' size_bytes: {} labels {{{}}}}}", index, kMiB, labels)));
      if (replies.size() < 500) continue;
      for (const PendingReply& reply : std::exchange(replies, {}))
        EXPECT_TRUE(wait_for_reply(reply).ok());
    }
    world_.run_for(1s);
    std::size_t size = 0;
    for (const auto& [id, config] : get_node(NodeId(2)).configs) size += config.ByteSizeLong();
    EXPECT_GT(size, kMaxMessageSize);
  }
};

TEST_F(LargeMessageTest, NodeRegistersWithAllConfigsMissing) {
  FakeNode& node = get_node(NodeId(2));
  node.configs.clear();
  node.reconnect();
  world_.run_for(3s);
  EXPECT_TRUE(node.has_lease());
  EXPECT_EQ(node.last_registered.configs_size(), kVolumeCount);
}

TEST_F(LargeMessageTest, ZoneIsRebuiltFromTheNodesReports) {
  lose_etcd();
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  world_.run_for(15s);
  const pb::Volume volume = get_volume("v5499");
  EXPECT_EQ(volume.health(), pb::Volume::HEALTHY);
  EXPECT_EQ(volume.config().attributes().labels().entries_size(), 16);
  EXPECT_EQ(get_zone_status().healthy_count(), kVolumeCount);
}

TEST_F(LargeMessageTest, LargeUpdateArrivesInParts) {
  FakeNode& node = get_node(NodeId(2));
  pb::NodeToController message;
  for (const auto& [id, config] : std::exchange(node.configs, {}))
    message.mutable_query()->add_volume_ids(id);
  node.send(message);
  node.send_heartbeat();
  wait_until([&] { return !node.configs.empty(); });
  EXPECT_LT(node.configs.size(), kVolumeCount / 4);
  world_.run_for(2s);
  EXPECT_EQ(node.configs.size(), kVolumeCount);
  EXPECT_TRUE(node.has_lease());
}

}  // namespace
}  // namespace bulkhead
