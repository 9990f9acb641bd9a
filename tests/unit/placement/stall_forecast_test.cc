#include "placement/stall_forecast.h"

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::seconds;

class StallForecastTest : public ZoneFixture {
 protected:
  StallForecastTest() { options_.settings.is_standby_enabled = false; }

  [[nodiscard]] Result<pb::StopForecast> forecast(const std::string& server_name,
                                                  const std::string& rack = "") const {
    pb::ForecastStop request;
    request.set_server_name(server_name);
    request.set_rack(rack);
    return forecast_stop(zone_->get_scheduler(), request, 1000, zone_->get_time());
  }
  [[nodiscard]] double find_longest_stall() const {
    Duration stall{};
    for (const auto& volume : zone_->get_volumes()) {
      stall = std::max(stall, volume.longest_stall.value_or(Duration()));
    }
    return to_seconds(stall);
  }
};

TEST_F(StallForecastTest, RackForecastMatchesTheLongestStall) {
  options_.servers_per_rack = 2;
  options_.server_capacity = 256 * kGiB;
  auto& zone = create_zone();
  create_volumes(60, 4 * kGiB, 100);
  create_volumes(30, 4 * kGiB);
  zone.run_for(seconds(6));
  const pb::StopForecast expected = forecast("", "RACK-1").value();
  EXPECT_THAT(expected.server_names(), testing::ElementsAre("server-2", "server-3"));
  EXPECT_EQ(expected.pair_count(),
            zone.get_servers()[2].pair_ids.size() + zone.get_servers()[3].pair_ids.size());
  EXPECT_EQ(expected.unavailable_count(), 0);
  zone.set_server_up(2, false);
  zone.set_server_up(3, false);
  ASSERT_TRUE(wait_until_healthy(seconds(120)));
  EXPECT_GT(find_longest_stall(), 20);
  EXPECT_NEAR(expected.expected_stall_seconds(), find_longest_stall(), find_longest_stall() / 4);
}

TEST_F(StallForecastTest, VolumeForecastCountsTheSmallerVolumesOfItsSource) {
  options_.server_count = 3;
  options_.server_capacity = 256 * kGiB;
  options_.settings.budget = {.is_fraction = true, .value = 1};
  auto& zone = create_zone();
  create_volumes(30, 2 * kGiB, 100);
  const PairId id = create_volumes(1, 4 * kGiB, 100);
  zone.run_for(seconds(6));
  const double expected_seconds = get_status(id).expected_stall_seconds();
  zone.set_server_up(get_primary(id), false);
  ASSERT_TRUE(wait_until_healthy(seconds(120)));
  const double actual_seconds = to_seconds(*zone.get_volume(id).longest_stall);
  EXPECT_NEAR(expected_seconds, actual_seconds, actual_seconds / 4);
}

TEST_F(StallForecastTest, LastLiveCopyAndMissingTargetAreReported) {
  options_.server_count = 2;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kGiB, 100);
  zone.run_for(seconds(6));
  EXPECT_EQ(forecast("server-0")->no_target_count(), 1);
  zone.set_server_up(1, false);
  zone.run_for(seconds(3));
  EXPECT_THAT(forecast("server-0")->unavailable_volume_ids(), testing::ElementsAre(id));
  EXPECT_EQ(forecast("server-1")->unavailable_count(), 0);
}

TEST_F(StallForecastTest, VolumeInOnlyOneInventoryDelaysTheAnswer) {
  auto& zone = create_zone();
  const PairId id = zone.create_volume({.size_bytes = kGiB}).value();
  int delayed_count = 0;
  for (int step = 0; step < 200; ++step) {
    zone.run_for(std::chrono::milliseconds(10));
    for (const std::size_t server : zone.get_volume(id).members) {
      const Result<pb::StopForecast> result = forecast(FluidZone::get_server_name(server));
      delayed_count += absl::IsUnavailable(result.status()) ? 1 : 0;
      EXPECT_EQ(result.value_or(pb::StopForecast()).unavailable_count(), 0);
    }
  }
  EXPECT_GT(delayed_count, 0);
  EXPECT_EQ(forecast(FluidZone::get_server_name(get_primary(id)))->pair_count(), 1);
}

TEST_F(StallForecastTest, UnknownNameAndNewLeaderGetNoAnswer) {
  auto& zone = create_zone();
  EXPECT_EQ(forecast("server-99").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(forecast("", "rack-99").status().code(), StatusCode::kNotFound);
  zone.replace_leader();
  EXPECT_EQ(forecast("server-0").status().code(), StatusCode::kUnavailable);
}

TEST_F(StallForecastTest, LargestSizeCanBeCreatedAndNoLargerOne) {
  auto& zone = create_zone();
  for (int index = 0; index < 8 && get_status().largest_pair_bytes() > 0; ++index) {
    const std::uint64_t size_bytes = get_status().largest_pair_bytes();
    EXPECT_FALSE(zone.create_volume({.size_bytes = size_bytes + kMiB}).ok());
    EXPECT_TRUE(zone.create_volume({.size_bytes = size_bytes}).ok());
    zone.run_for(seconds(2));
  }
  EXPECT_EQ(get_status().largest_pair_bytes(), 0);
}

}  // namespace
}  // namespace bulkhead::placement
