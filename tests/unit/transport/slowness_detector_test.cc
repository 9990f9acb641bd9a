#include "transport/slowness_detector.h"

#include <gtest/gtest.h>

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Runs back-to-back operations of `latency` for `duration`, and returns the end time.
Time run_operations(SlownessDetector& detector, Time start, Duration latency, Duration duration) {
  Time now = start;
  for (; now < start + duration; now += latency) detector.record_wait(now, now + latency);
  return now;
}

TEST(SlownessDetectorTest, IgnoresShortWaits) {
  SlownessDetector detector;
  EXPECT_FALSE(detector.is_slow(run_operations(detector, Time(1h), 50ms, 60s)));
}

TEST(SlownessDetectorTest, ReportsSustainedLongWaitsAndForgetsThem) {
  SlownessDetector detector;
  const Time now = run_operations(detector, Time(1h), 200ms, 5s);
  EXPECT_TRUE(detector.is_slow(now));
  EXPECT_FALSE(detector.is_slow(now + 15s));
}

TEST(SlownessDetectorTest, DoesNotBlameOnePauseOfTheProcess) {
  SlownessDetector detector;
  for (int index = 0; index < 100; ++index) detector.record_wait(Time(1h), Time(1h) + 30s);
  EXPECT_FALSE(detector.is_slow(Time(1h) + 30s));
}

}  // namespace
}  // namespace bulkhead
