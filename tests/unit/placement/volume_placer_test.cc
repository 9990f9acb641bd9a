#include <algorithm>

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;
using VolumePlacerTest = ZoneFixture;

TEST_F(VolumePlacerTest, FillsZoneEvenlyAcrossRacksUpToTheRecoveryReserve) {
  options_.server_count = 200;
  options_.servers_per_rack = 10;
  options_.server_capacity = 87 * 64 * kMiB;
  options_.policy.peer_limit = 16;
  auto& zone = create_zone();
  Status status;
  while ((status = zone.create_volume({.size_bytes = 64 * kMiB}).status()).ok()) {
    if (zone.get_volumes().size() % 100 == 0) zone.run_for(std::chrono::milliseconds(50));
  }
  zone.run_for(seconds(2));
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
  EXPECT_NEAR(2.0 * static_cast<double>(zone.get_volumes().size()) / (200 * 87), 0.94, 0.001);
  for (const auto& volume : zone.get_volumes()) {
    ASSERT_NE(volume.members[0] / 10, volume.members[1] / 10);
  }
  for (const Node& node : zone.get_scheduler().get_zone().get_nodes()) {
    EXPECT_NEAR(node.space.get_utilization(), 0.94, 0.06);
    EXPECT_LE(std::abs(node.primary_excess), 6);
    EXPECT_LE(node.peers.size(), 20);
  }
}

TEST_F(VolumePlacerTest, TwoServersTakeVolumeOfMostOfTheirCapacity) {
  options_.server_count = 2;
  auto& zone = create_zone();
  EXPECT_TRUE(zone.create_volume({.size_bytes = 60 * kGiB}).ok());
  EXPECT_EQ(zone.create_volume({.size_bytes = kGiB}).status().code(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(zone.create_volume({.size_bytes = 0}).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(VolumePlacerTest, RefusesZoneWithOneRack) {
  options_.servers_per_rack = options_.server_count;
  EXPECT_EQ(create_zone().create_volume({.size_bytes = kGiB}).status().code(),
            StatusCode::kUnavailable);
}

TEST_F(VolumePlacerTest, AvoidsDownAndDrainingServers) {
  options_.server_count = 4;
  options_.settings.server_modes["server-1"] = pb::SetServerMode::DRAINING;
  auto& zone = create_zone();
  zone.set_server_up(0, false);
  zone.run_for(seconds(3));
  create_volumes(10, kGiB);
  for (const auto& volume : zone.get_volumes()) {
    EXPECT_THAT(volume.members, testing::UnorderedElementsAre(2, 3));
  }
}

TEST_F(VolumePlacerTest, NodeWithTooManyReplicasGetsNoNewVolume) {
  options_.server_count = 2;
  auto& zone = create_zone();
  for (std::size_t index = 0; index < VolumePlacer::kMaxReplicasPerNode; ++index)
    ASSERT_TRUE(zone.create_volume({.size_bytes = kMiB}).ok());
  zone.run_for(seconds(6));
  EXPECT_THAT(get_message(zone.create_volume({.size_bytes = kMiB}).status()),
              testing::HasSubstr("fewer than 32768 replicas"));
}

}  // namespace
}  // namespace bulkhead::placement
