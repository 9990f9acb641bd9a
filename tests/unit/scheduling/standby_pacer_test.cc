#include "scheduling/standby_pacer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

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

// A database at depth 1, whose latency depends on the MiB/s that a standby gets.
class StandbyLatencyTest : public testing::Test {
 protected:
  struct Means {
    double standby_rate = 0;
    double latency_ms = 0;
  };

  Means run_for(int second_count, const std::function<double(double)>& compute_latency_ms) {
    constexpr int kTickCount = 100;
    constexpr int kMaxChunksPerTick = 8;
    Means means;
    for (int tick = 0; tick < second_count * kTickCount; ++tick) {
      int chunk_count = 0;
      for (int index = 0; index < kMaxChunksPerTick; ++index) {
        now_ += std::chrono::microseconds(1'000'000 / kTickCount / kMaxChunksPerTick);
        if (now_ < due_at_) continue;
        due_at_ = pacer_.charge_standby(256 * kKiB, now_);
        ++chunk_count;
      }
      rate_ = std::lerp(rate_, chunk_count * kTickCount / 4.0, 0.2);
      const double latency_ms = compute_latency_ms(rate_);
      pacer_.record_tenant_latency(StandbyPacer::RequestKind::kWrite,
                                   from_seconds(latency_ms / 1000), now_);
      means.standby_rate += rate_ / (second_count * kTickCount);
      means.latency_ms += latency_ms / (second_count * kTickCount);
    }
    return means;
  }

  StandbyPacer pacer_;
  Time now_;
  Time due_at_;
  double rate_ = 0;
};

TEST_F(StandbyLatencyTest, StandbyGetsWhatTheDiskTakesWithoutAQueue) {
  const Means means = run_for(60, [](double rate) { return 1 + std::max(0.0, rate - 60) / 10; });
  EXPECT_LT(means.latency_ms, 1.25);
  EXPECT_GT(means.standby_rate, 30);
}

TEST_F(StandbyLatencyTest, StandbyKeepsItsMinimumIfAnyWorkSlowsTheTenant) {
  EXPECT_GT(run_for(60, [](double rate) { return 1 + rate; }).standby_rate, 7.5);
}

TEST_F(StandbyLatencyTest, StandbySpeedsUpAgainAfterAnUnrelatedRiseInLatency) {
  EXPECT_GT(run_for(30, [](double) { return 1; }).standby_rate, 180);
  EXPECT_GT(run_for(30, [](double) { return 5; }).standby_rate, 170);
}

}  // namespace
}  // namespace bulkhead
