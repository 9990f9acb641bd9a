#include <algorithm>
#include <set>

#include "placement/stall_forecast.h"
#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::seconds;

class GroupsTest : public ZoneFixture {
 protected:
  Result<PairId> create_in_group(double writes_per_second = 0, std::uint32_t tenant = 0) {
    region::FluidVolume volume{kGiB, tenant, writes_per_second};
    volume.rules.set_spread_group("database");
    return zone_->create_volume(volume);
  }
  std::vector<PairId> create_group(int count, double writes_per_second = 0) {
    std::vector<PairId> ids(count);
    for (PairId& id : ids) id = create_in_group(writes_per_second).value();
    zone_->run_for(seconds(2));
    return ids;
  }
  std::vector<PairId> create_segments(int count, pb::PlacementRules::Standby standby) {
    region::FluidVolume segment{.size_bytes = kGiB, .writes_per_second = 100};
    segment.rules.set_standby(standby);
    segment.rules.set_segmented_volume_id(zone_->get_volumes().size() + 1);
    std::vector<PairId> ids(count);
    for (PairId& id : ids) id = zone_->create_volume(segment).value();
    zone_->run_for(seconds(60));
    return ids;
  }
  [[nodiscard]] std::map<std::size_t, int> count_members(const std::vector<PairId>& ids) const {
    std::map<std::size_t, int> counts;
    for (const PairId id : ids) {
      for (const std::size_t server : zone_->get_volume(id).members) ++counts[server];
    }
    return counts;
  }
};

TEST_F(GroupsTest, SimultaneousCreatesShareNoServerAndAreRefusedWhenNoneIsLeft) {
  create_zone();
  std::vector<PairId> ids(6);
  for (PairId& id : ids) id = create_in_group().value();
  EXPECT_EQ(count_members(ids).size(), 12);
  EXPECT_THAT(get_message(create_in_group().status()), testing::HasSubstr("spread group"));
  EXPECT_TRUE(create_in_group(0, 1).ok()) << "another tenant's group of the same name";
}

TEST_F(GroupsTest, NewLeaderKnowsTheGroupBeforeItPlaces) {
  auto& zone = create_zone();
  std::vector<PairId> ids = create_group(5);
  zone.replace_leader();
  ASSERT_TRUE(zone.run_until(
      [&] {
        const Result<PairId> id = create_in_group();
        if (id.ok()) ids.push_back(*id);
        return id.ok();
      },
      seconds(5)));
  EXPECT_EQ(count_members(ids).size(), 12);
}

TEST_F(GroupsTest, SimultaneousRecoveriesAndADrainKeepTheVolumesApart) {
  for (options_.seed = 1; options_.seed <= 10; ++options_.seed) {
    options_.settings.server_modes.clear();
    auto& zone = create_zone();
    const std::vector<PairId> ids = create_group(4, kBusyRate);
    for (int index = 0; index < 3; ++index) zone.set_server_up(get_primary(ids[index]), false);
    options_.settings.server_modes[FluidZone::get_server_name(get_mirror(ids[3]))] =
        pb::SetServerMode::DRAINING;
    apply_settings();
    EXPECT_FALSE(zone.run_until([&] { return count_members(ids).size() < 8; }, seconds(30)));
    for (const PairId id : ids) EXPECT_EQ(zone.get_volume(id).cutover_count, 1);
  }
}

TEST_F(GroupsTest, IdleVolumeWaitsRatherThanShareAServer) {
  auto& zone = create_zone();
  const std::vector<PairId> ids = create_group(6);
  zone.set_server_up(get_mirror(ids[0]), false);
  zone.run_for(seconds(30));
  EXPECT_EQ(get_wait_reason(ids[0]), "spread_group");
  zone.add_server();
  EXPECT_TRUE(wait_until_healthy(seconds(10)));
  EXPECT_EQ(count_members(ids).size(), 12);
}

TEST_F(GroupsTest, WriterSharesAServerWhichIsReportedAndRepaired) {
  auto& zone = create_zone();
  const std::vector<PairId> ids = create_group(6, kBusyRate);
  const std::size_t server = get_mirror(ids[0]);
  zone.set_server_up(server, false);
  ASSERT_TRUE(wait_until_healthy(seconds(3)));
  zone.run_for(seconds(20));
  EXPECT_EQ(get_status().spread_violation_count(), 1);
  EXPECT_EQ(get_status().queued_count(), 0);
  zone.set_server_up(server, true);
  zone.run_for(seconds(20));
  EXPECT_EQ(count_members(ids).size(), 12);
  EXPECT_EQ(get_status().spread_violation_count(), 0);
}

TEST_F(GroupsTest, SegmentsSpreadEvenlyOverAtMostTheServerLimit) {
  options_.server_count = 100;
  options_.servers_per_rack = 5;
  create_zone();
  EXPECT_EQ(count_members(create_segments(8, pb::PlacementRules::OFF)).size(), 16);
  const std::map<std::size_t, int> counts =
      count_members(create_segments(256, pb::PlacementRules::OFF));
  EXPECT_EQ(counts.size(), 32);
  for (const auto& [server, count] : counts) EXPECT_NEAR(count, 16, 2);
}

TEST_F(GroupsTest, SegmentsStayWithinTheServerLimitThroughFailures) {
  options_.server_count = 100;
  options_.servers_per_rack = 5;
  for (const auto standby : {pb::PlacementRules::OFF, pb::PlacementRules::RESERVED}) {
    auto& zone = create_zone();
    const std::vector<PairId> ids = create_segments(128, standby);
    for (int index = 0; index < 10; ++index) {
      zone.set_server_up(get_primary(ids[index]), false);
      // Eight segments of 1 GiB, side by side.
      ASSERT_TRUE(wait_until_healthy(seconds(standby == pb::PlacementRules::OFF ? 4 : 2)))
          << "standby=" << standby << " index=" << index;
      EXPECT_LE(count_members(ids).size(), 32);
      zone.run_for(seconds(90));
    }
  }
}

TEST_F(GroupsTest, SegmentsExceedTheServerLimitOnlyForLackOfSpace) {
  options_.server_count = 100;
  options_.server_capacity = 8 * kGiB;
  create_zone();
  EXPECT_EQ(count_members(create_segments(160, pb::PlacementRules::OFF)).size(), 40);
}

TEST_F(GroupsTest, ForecastOfASegmentedVolumeIsThatOfItsSlowestSegment) {
  auto& zone = create_zone();
  const std::vector<PairId> ids = create_segments(4, pb::PlacementRules::OFF);
  zone.set_stored_bytes(ids[0], kMiB);
  zone.run_for(seconds(2));
  EXPECT_NEAR(get_status(ids[0]).expected_stall_seconds(), 1.9, 0.1);
}

}  // namespace
}  // namespace bulkhead::placement
