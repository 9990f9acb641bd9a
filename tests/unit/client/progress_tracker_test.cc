#include "client/progress_tracker.h"

#include <gtest/gtest.h>

#include "client/takeover_schedule.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{100s};

TEST(ProgressTrackerTest, ResendingRequestIsNoProgress) {
  ProgressTracker tracker;
  for (std::uint64_t id = 1; id <= 3; ++id) {
    tracker.start_interval({.has_request = true, .oldest_request_id = id}, kStart + 1s * id);
    EXPECT_TRUE(tracker.finish_interval({.has_request = true, .oldest_request_id = id + 1}));
  }
  EXPECT_EQ(tracker.get_stalled_since(), kStart + 1s);
  EXPECT_EQ(tracker.get_silent_since(), kStart + 1s);
}

TEST(ProgressTrackerTest, AnsweredReadsDoNotHideWaitingWrite) {
  ProgressTracker tracker;
  const ProgressTracker::Sample sample{.has_request = true, .has_write = true};
  tracker.start_interval(sample, kStart);
  tracker.record_reply(/*is_write_acknowledged=*/false);
  EXPECT_TRUE(tracker.finish_interval(sample));
  EXPECT_EQ(tracker.get_write_waiting_since(), kStart);
  EXPECT_FALSE(tracker.get_silent_since());

  tracker.start_interval(sample, kStart + 1s);
  tracker.record_reply(/*is_write_acknowledged=*/true);
  EXPECT_FALSE(tracker.finish_interval(sample));
  EXPECT_FALSE(tracker.get_stalled_since());
}

TEST(ProgressTrackerTest, AnswerToOneOfSeveralWaitingWritesDoesNotRestartTheWait) {
  ProgressTracker tracker;
  const auto make_sample = [](std::uint64_t oldest_id, std::uint64_t newest_id) {
    return ProgressTracker::Sample{true, true, oldest_id, newest_id};
  };
  tracker.start_interval(make_sample(1, 3), kStart);
  EXPECT_TRUE(tracker.finish_interval(make_sample(1, 3)));
  tracker.start_interval(make_sample(1, 3), kStart + 1s);
  tracker.record_reply(/*is_write_acknowledged=*/true);
  EXPECT_TRUE(tracker.finish_interval(make_sample(2, 5)));
  EXPECT_EQ(tracker.get_stalled_since(), kStart);

  tracker.start_interval(make_sample(2, 5), kStart + 2s);
  tracker.record_reply(/*is_write_acknowledged=*/true);
  EXPECT_FALSE(tracker.finish_interval(make_sample(4, 5)));
}

TEST(TakeoverScheduleTest, OnlyTakeoverThatHasNotHelpedPostponesTheNext) {
  TakeoverSchedule schedule;
  schedule.record_request(kStart);
  EXPECT_LT(schedule.get_due_time(kStart), kStart + 1s);
  schedule.record_new_primary(kStart + 1s);
  EXPECT_GT(schedule.get_due_time(kStart), kStart + 8s);
  EXPECT_LT(schedule.get_due_time(kStart + 2s), kStart + 3s);
}

}  // namespace
}  // namespace bulkhead
