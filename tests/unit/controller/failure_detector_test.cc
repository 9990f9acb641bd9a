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

// Returns when a node that never registers with a new leader is down.
Duration find_verdict_time(bool has_majority_registered) {
  Time now;
  FailureDetector detector(now);
  if (has_majority_registered) detector.shorten_first_grace();
  while (detector.classify_node(Liveness::kUp, {}, SessionState::kDisconnected) !=
         Liveness::kDown) {
    detector.advance(now += FailureDetector::kTickInterval, {}, true);
    detector.record_etcd_reply(detector.get_running_time());
  }
  return now - Time();
}

TEST(FailureDetectorTest, NewLeaderJudgesSoonerOnceMostNodesHaveRegistered) {
  EXPECT_EQ(find_verdict_time(false), std::chrono::seconds(2));
  EXPECT_EQ(find_verdict_time(true), std::chrono::seconds(1));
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
