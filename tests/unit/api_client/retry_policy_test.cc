#include "api_client/retry_policy.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

TEST(RetryPolicyTest, TriesEveryAddressOnceWithoutARetryBudget) {
  RetryPolicy policy({.retry_count = 0}, 3, Time());
  EXPECT_EQ(policy.handle_connection_failure(1, Time()), 0s);
  EXPECT_EQ(policy.handle_connection_failure(1, Time()), 0s);
  EXPECT_EQ(policy.handle_connection_failure(1, Time()), std::nullopt);
}

TEST(RetryPolicyTest, FailsAtOnceIfRetryAfterEndsPastTheDeadline) {
  RetryPolicy policy({.timeout = 10s}, 1, Time());
  EXPECT_EQ(policy.handle_rejection(11s, 0, Time()), std::nullopt);
  EXPECT_EQ(policy.get_attempt_timeout(Time(9s)), 1s);
}

RC_GTEST_PROP(RetryPolicyTest, HonorsRetryAfterTheBudgetAndTheDeadline, ()) {
  const RetryLimits limits{.timeout = 1s * *rc::gen::inRange(1, 60),
                           .retry_count = *rc::gen::inRange(0, 10)};
  Time now;
  RetryPolicy policy(limits, 1, now);
  for (int retry_count = 1;; ++retry_count) {
    const Duration retry_after = 1s * *rc::gen::inRange(0, 5);
    const auto delay = policy.handle_rejection(retry_after, *rc::gen::inRange(0, 101) / 100.0, now);
    if (!delay) break;
    now += *delay;
    RC_ASSERT(*delay >= retry_after);
    RC_ASSERT(retry_count <= limits.retry_count);
    RC_ASSERT(now < Time(limits.timeout));
  }
}

}  // namespace
}  // namespace bulkhead
