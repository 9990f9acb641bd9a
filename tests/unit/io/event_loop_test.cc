#include <atomic>
#include <thread>

#include "io/busy_poll_policy.h"
#include "io/ring.h"
#include "tests/unit/io/loop_test_base.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using EventLoopTest = LoopTestBase;

TEST_F(EventLoopTest, RunsTimersInOrderAndNeverEarly) {
  std::vector<int> order;
  const Time start = loop_->get_time();
  loop_->schedule(Duration::max(), [&] { order.push_back(-1); });
  loop_->schedule(0ms, [&] { order.push_back(0); });
  loop_->cancel(loop_->schedule(0ms, [&] { order.push_back(-1); }));
  loop_->cancel(loop_->schedule(1ms, [&] { order.push_back(-1); }));
  loop_->schedule(1ms, [&] { order.push_back(1); });
  run_for(5ms);
  EXPECT_GE(loop_->get_time() - start, 5ms);
  EXPECT_THAT(order, testing::ElementsAre(0, 1));
}

TEST_F(EventLoopTest, LongestTurnCountsWorkAndNotWaiting) {
  run_for(3s);
  EXPECT_LT(loop_->get_longest_turn(), 2500ms);
  loop_->schedule(1ms, [] { std::this_thread::sleep_for(50ms); });
  run_for(500ms);
  EXPECT_GE(loop_->get_longest_turn(), 50ms);
}

TEST_F(EventLoopTest, EndlessZeroDelayChainStarvesNothing) {
  Timer timer(*loop_);
  int run_count = 0;
  std::function<void()> restart = [&] {
    ++run_count;
    timer.start(0ms, restart);
  };
  restart();
  run_for(1ms);
  EXPECT_GT(run_count, 1);
}

TEST_F(EventLoopTest, RunsPostsInOrderAndMovesBetweenThreads) {
  constexpr int kPostCount = 20'000;
  int next_index = 0;
  std::thread thread([&] { loop_->run(); });
  for (int index = 0; index < kPostCount; ++index) {
    loop_->post([&, index] { EXPECT_EQ(next_index++, index); });
  }
  loop_->post([&] { loop_->stop(); });
  thread.join();
  loop_->post([&] { ++next_index; });
  EXPECT_TRUE(run_until([&] { return next_index == kPostCount + 1; }));
}

// Each completion submits again, so the submission queue fills while completions have overflowed.
TEST_F(EventLoopTest, CompletionQueueOverflowLosesNoCompletion) {
  constexpr int kOperationCount = 5000;
  Ring& ring = loop_->get_ring();
  int completion_count = 0;
  for (int index = 0; index < kOperationCount; ++index) {
    ring.start_operation(io_uring_prep_nop, [&](int, std::uint32_t) {
      ring.start_operation(io_uring_prep_nop, [&](int, std::uint32_t) { ++completion_count; });
    });
  }
  EXPECT_TRUE(run_until([&] { return completion_count == kOperationCount; }));
}

TEST_F(EventLoopTest, PosterOutlivesLoop) {
  auto post = loop_->create_poster();
  loop_.reset();
  const auto token = std::make_shared<int>();
  post([token] {});
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(EventLoopTest, BackgroundWorkYieldsToTimers) {
  int done_count = 0;
  Duration work_time{};
  for (int index = 0; index < 1000; ++index) {
    loop_->schedule_background([&] {
      const Time start = loop_->get_time();
      while (loop_->get_time() < start + 1ms) {
      }
      work_time += loop_->get_time() - start;
      ++done_count;
    });
  }
  const Time start = loop_->get_time();
  run_for(3ms);
  // The budget is half of the loop's other time, which is microseconds unless it was preempted.
  const Duration other_time = loop_->get_time() - start - work_time;
  EXPECT_THAT(done_count, testing::AllOf(testing::Ge(1), testing::Le(5 + other_time / 2ms)));
}

TEST_F(EventLoopTest, BackgroundWorkRunsUrgentFirstAndThenNewestFirst) {
  std::string order;
  loop_->schedule_background([&] { order += 'a'; });
  loop_->schedule_background([&] { order += 'U'; }, /*is_urgent=*/true);
  loop_->schedule_background([&] { order += 'b'; });
  loop_->schedule_background([&] { order += 'V'; }, /*is_urgent=*/true);
  while (order.size() < 4) run_for(1ms);
  EXPECT_EQ(order, "UVba");
}

// The fraction of the waits during one second at which the policy polls.
double measure_poll_share(Duration interval, bool has_idle_processors, bool do_polls_succeed) {
  BusyPollPolicy policy([=] { return has_idle_processors; });
  int poll_count = 0;
  for (Time now(1s); now < Time(2s); now += interval) {
    if (!policy.should_poll(now)) continue;
    ++poll_count;
    policy.record_poll(do_polls_succeed);
  }
  return poll_count * to_seconds(interval);
}

TEST(BusyPollPolicyTest, PollsOnlyWhileItPays) {
  EXPECT_GT(measure_poll_share(40us, true, true), 0.95);
  EXPECT_EQ(measure_poll_share(1ms, true, true), 0);
  EXPECT_EQ(measure_poll_share(40us, false, true), 0);
  EXPECT_LT(measure_poll_share(100us, true, false), 0.06);
}

}  // namespace
}  // namespace bulkhead
