#include <gtest/gtest-spi.h>

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

// Each server has 160 primaries with a standby, and a quarter of them are written.
class LeaderTakeoverTest : public ZoneFixture {
 protected:
  static constexpr std::size_t kVolumeCount = 1920;

  void create_zone_with_standbys() {
    options_.is_thin = true;
    options_.server_capacity = 64 * kTiB;
    options_.server_bandwidth = 180'000'000;
    options_.settings.is_rebalancing_enabled = false;
    create_zone();
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      const region::FluidVolume volume{.size_bytes = 8 * kGiB,
                                       .writes_per_second = index % 4 == 0 ? 5.0 : 0.0};
      ASSERT_TRUE(zone_->create_volume(volume).ok());
    }
    zone_->set_copies_instant(true);
    ASSERT_TRUE(wait_for_current_standbys(seconds(300)));
    zone_->set_copies_instant(false);
    zone_->run_for(seconds(5));
    ASSERT_EQ(get_status().current_standby_count(), kVolumeCount);
  }

  void restart_placement() {
    zone_->set_placement_up(false);
    zone_->run_for(seconds(6));
    zone_->set_placement_up(true);
  }

  bool wait_for_current_standbys(Duration timeout) {
    for (const Time deadline = zone_->get_time() + timeout; zone_->get_time() < deadline;) {
      zone_->run_for(seconds(5));
      if (get_status().current_standby_count() == kVolumeCount) return true;
    }
    return false;
  }
};

TEST_F(LeaderTakeoverTest, NewLeaderContinuesTheStandbysOfOneSliceWithinAMinute) {
  ASSERT_NO_FATAL_FAILURE(create_zone_with_standbys());
  restart_placement();
  EXPECT_TRUE(wait_for_current_standbys(seconds(60)));
}

// A known issue: journal/storm-at-real-size.md. Only a very large zone has that many slices.
TEST_F(LeaderTakeoverTest, NewLeaderIsExpectedToNeedOverAMinuteForTheStandbysOfTenSlices) {
  options_.policy.standbys_per_slice = 200;
  ASSERT_NO_FATAL_FAILURE(create_zone_with_standbys());
  restart_placement();
  const bool are_all_current = wait_for_current_standbys(seconds(60));
  ASSERT_GT(get_status().current_standby_count(), kVolumeCount * 9 / 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_all_current), "are_all_current");
}

}  // namespace
}  // namespace bulkhead::placement
