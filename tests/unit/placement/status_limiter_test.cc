#include "placement/status_limiter.h"

#include <gtest/gtest.h>

namespace bulkhead::placement {
namespace {

using namespace std::chrono_literals;

TEST(StatusLimiterTest, ActiveTenantsHaveEqualPartsOfOneRate) {
  StatusLimiter limiter;
  std::map<std::string, double> token_counts;
  for (Time now(1s); now < Time(101s); now += 1ms) {
    for (const char* tenant : {"", "a", "b", "c", "d"}) {
      if (!limiter.is_allowed(tenant, now)) continue;
      limiter.charge_request(tenant, 100, now);
      token_counts[tenant] += 100;
    }
    limiter.remove_idle_tenants(now);
  }
  EXPECT_NEAR(token_counts[""], 1'000'000, 10'000);
  for (const char* tenant : {"a", "b", "c", "d"}) EXPECT_NEAR(token_counts[tenant], 250'000, 5000);
}

}  // namespace
}  // namespace bulkhead::placement
