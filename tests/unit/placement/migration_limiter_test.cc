#include "placement/migration_limiter.h"

#include <gtest/gtest.h>

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

constexpr VolumeId kVolume = 1;
constexpr NodeIndex kSource = 100;

bool is_always_down(NodeIndex) { return true; }

// The copy replaces node `target` - 1.
void complete_copy(MigrationLimiter& limiter, NodeIndex target, Time now) {
  limiter.record_attempt(kVolume, target - 1, target, false, now);
  limiter.observe_members(kVolume, kSource, target);
}

TEST(MigrationLimiterTest, AllowsTwoCopiesPerWindowWhilePeerCanReturn) {
  MigrationLimiter limiter;
  const Time now(seconds(20));
  complete_copy(limiter, 1, Time(seconds(10)));
  EXPECT_LE(limiter.get_earliest_optional_start(kVolume), now);
  complete_copy(limiter, 2, now);
  EXPECT_EQ(limiter.get_earliest_optional_start(kVolume),
            Time(seconds(10)) + MigrationLimiter::kWindow);
  EXPECT_LE(limiter.get_earliest_required_start(kVolume, is_always_down), now);
}

TEST(MigrationLimiterTest, SpacesOutCopiesOfVolumeThatKeepsLosingServers) {
  MigrationLimiter limiter;
  for (NodeIndex target = 1; target <= 5; ++target) complete_copy(limiter, target, {});
  EXPECT_EQ(limiter.get_earliest_required_start(kVolume, is_always_down), Time(seconds(8)));
}

TEST(MigrationLimiterTest, DoesNotCountServersThatAreUpAgain) {
  MigrationLimiter limiter;
  for (NodeIndex target = 1; target <= 10; ++target) complete_copy(limiter, target, {});
  const auto is_down = [](NodeIndex node) { return node < 3; };
  EXPECT_LE(limiter.get_earliest_required_start(kVolume, is_down), Time());
}

TEST(MigrationLimiterTest, CountsAbandonedCopyOnlyIfMostlyDone) {
  for (const bool is_mostly_done : {false, true}) {
    MigrationLimiter limiter;
    for (NodeIndex target = 0; target < 3; ++target) {
      limiter.record_attempt(kVolume, kSource, target, is_mostly_done, {});
    }
    EXPECT_EQ(limiter.get_earliest_optional_start(kVolume) > Time(), is_mostly_done);
  }
}

}  // namespace
}  // namespace bulkhead::placement
