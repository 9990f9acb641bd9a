#include "scheduling/bandwidth_account.h"

#include <gtest/gtest.h>

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr double kLinkRate = 1.25e9;

struct LinkResult {
  double copy_share = 0;
  Duration max_delay{};
};

// A link with one queue, which tenants load with `tenant_share` and copies as far as they may.
// Every fourth round trip is late by `noise`. The first second is not measured.
LinkResult run_link(double tenant_share, Duration noise) {
  constexpr Duration kStep = 100us;
  BandwidthAccount account(static_cast<std::uint64_t>(kLinkRate));
  LinkResult result;
  double queued_bytes = 0;
  Time send_at;
  for (int step = 0; step < 100'000; ++step) {
    const Time now = Time() + step * kStep;
    const bool is_measured = step >= 10'000;
    if (now >= send_at) {
      send_at = account.reserve_bytes(256 * kKiB, now);
      queued_bytes += 256 * kKiB;
      if (is_measured) result.copy_share += 256 * kKiB / (9 * kLinkRate);
    }
    queued_bytes = std::max(0.0, queued_bytes - (1 - tenant_share) * kLinkRate * to_seconds(kStep));
    const Duration delay = from_seconds(queued_bytes / kLinkRate);
    if (step % 100 == 0)
      account.record_queueing_delay(step % 400 == 0 ? delay + noise : delay, now);
    if (is_measured) result.max_delay = std::max(result.max_delay, delay);
  }
  return result;
}

TEST(BandwidthAccountTest, CopiesFillAnIdleLinkDespiteLateRoundTrips) {
  EXPECT_NEAR(run_link(0, 100ms).copy_share, 1, 0.01);
}

TEST(BandwidthAccountTest, CopiesTakeWhatTenantsLeaveWithoutAStandingQueue) {
  const LinkResult result = run_link(0.5, 0ms);
  EXPECT_NEAR(result.copy_share, 0.46, 0.04);
  EXPECT_LT(result.max_delay, 15ms);
}

TEST(BandwidthAccountTest, CopiesKeepTheirMinimumShare) {
  EXPECT_NEAR(run_link(1, 0ms).copy_share, BandwidthAccount::kMinShare, 0.01);
}

}  // namespace
}  // namespace bulkhead
