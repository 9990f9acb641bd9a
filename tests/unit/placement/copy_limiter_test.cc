#include "placement/copy_limiter.h"

#include <gtest/gtest.h>

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

constexpr PairId kVolume(1);
constexpr NodeIndex kSource = 100;

bool is_always_down(NodeIndex) { return true; }

// The copy replaces node `target` - 1.
void complete_copy(CopyLimiter& limiter, NodeIndex target, Time now) {
  limiter.record_attempt(kVolume, target - 1, target, false, now);
  limiter.observe_members(kVolume, kSource, target);
}

TEST(CopyLimiterTest, AllowsTwoCopiesPerWindowWhilePeerCanReturn) {
  CopyLimiter limiter;
  const Time now(seconds(20));
  complete_copy(limiter, 1, Time(seconds(10)));
  EXPECT_LE(limiter.get_earliest_optional_start(kVolume), now);
  complete_copy(limiter, 2, now);
  EXPECT_EQ(limiter.get_earliest_optional_start(kVolume), Time(seconds(10)) + CopyLimiter::kWindow);
  EXPECT_LE(limiter.get_earliest_required_start(kVolume, is_always_down), now);
}

TEST(CopyLimiterTest, SpacesOutCopiesOfVolumeThatKeepsLosingServers) {
  CopyLimiter limiter;
  for (NodeIndex target = 1; target <= 5; ++target) complete_copy(limiter, target, {});
  EXPECT_EQ(limiter.get_earliest_required_start(kVolume, is_always_down), Time(seconds(8)));
}

TEST(CopyLimiterTest, DoesNotCountServersThatAreUpAgain) {
  CopyLimiter limiter;
  for (NodeIndex target = 1; target <= 10; ++target) complete_copy(limiter, target, {});
  const auto is_down = [](NodeIndex node) { return node < 3; };
  EXPECT_LE(limiter.get_earliest_required_start(kVolume, is_down), Time());
}

TEST(CopyLimiterTest, CountsAbandonedCopyOnlyIfMostlyDone) {
  for (const bool is_mostly_done : {false, true}) {
    CopyLimiter limiter;
    for (NodeIndex target = 0; target < 3; ++target) {
      limiter.record_attempt(kVolume, kSource, target, is_mostly_done, {});
    }
    EXPECT_EQ(limiter.get_earliest_optional_start(kVolume) > Time(), is_mostly_done);
  }
}

}  // namespace
}  // namespace bulkhead::placement
