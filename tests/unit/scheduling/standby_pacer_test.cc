#include "scheduling/standby_pacer.h"

#include <gtest/gtest.h>

namespace bulkhead {
namespace {

class StandbyPacerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kCost = 20 * kKiB;

  // Returns how many requests a standby starts for each of the tenants', at most one.
  double measure_share(std::uint64_t running_cost) {
    constexpr int kRequestCount = 100'000;
    int standby_count = 0;
    for (int index = 0; index < kRequestCount; ++index) {
      now_ += std::chrono::milliseconds(1);
      pacer_.record_tenant_request(kCost, running_cost, now_);
      if (now_ < due_at_) continue;
      due_at_ = pacer_.charge_standby(kCost, now_);
      ++standby_count;
    }
    return static_cast<double>(standby_count) / kRequestCount;
  }

  StandbyPacer pacer_;
  Time now_;
  Time due_at_;
};

TEST_F(StandbyPacerTest, LimitsStandbysOnlyWhileTenantsKeepAStandingQueue) {
  EXPECT_EQ(measure_share(8 * kCost), 1);
  EXPECT_NEAR(measure_share(64 * kCost), 0.05, 0.01);
  EXPECT_GT(measure_share(8 * kCost), 0.99);
}

TEST_F(StandbyPacerTest, LimitEndsWhenTenantsStop) {
  measure_share(64 * kCost);
  now_ += std::chrono::seconds(1);
  EXPECT_EQ(pacer_.charge_standby(kMiB, now_), now_);
}

}  // namespace
}  // namespace bulkhead
