#include "controller/nodes/failure_detector.h"

#include <gtest/gtest.h>

namespace bulkhead {
namespace {

int count_admitted_verdicts(FailureDetector& detector, int node_count, std::size_t replica_count) {
  int admitted_count = 0;
  for (int i = 0; i < node_count; ++i) {
    if (detector.try_admit_verdict(replica_count)) ++admitted_count;
  }
  return admitted_count;
}

TEST(FailureDetectorTest, SpreadsTheVerdictsOfMassFailureOverTicks) {
  Time now;
  FailureDetector detector(now);
  EXPECT_EQ(count_admitted_verdicts(detector, 6000, 500), 16);
  detector.advance(now += FailureDetector::kTickInterval, {}, true);
  EXPECT_EQ(count_admitted_verdicts(detector, 100, 80), 100);
  detector.advance(now += FailureDetector::kTickInterval, {}, true);
  EXPECT_EQ(count_admitted_verdicts(detector, 2, 1'000'000), 1);
}

}  // namespace
}  // namespace bulkhead
