#include "sim/process.h"

#include <gtest/gtest.h>

#include "protocol/timing.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

class ProcessTest : public testing::Test {
 protected:
  World world_;
  Process process_{world_, {Role::kServer, "a", "server"}};
  Timer timer_{process_};
  bool has_fired_ = false;
};

TEST_F(ProcessTest, PauseDefersTimersWhileTheClockRuns) {
  const Time start_time = process_.get_time();
  timer_.start(1s, [&] { has_fired_ = true; });
  process_.pause();
  world_.run_for(5s);
  EXPECT_FALSE(has_fired_);
  process_.resume();
  ASSERT_TRUE(world_.run_until([&] { return has_fired_; }));
  EXPECT_EQ(process_.get_time() - start_time, 5s);
}

TEST_F(ProcessTest, FreezeStopsTheClockAndMovesTimers) {
  const Time start_time = process_.get_time();
  timer_.start(1s, [&] { has_fired_ = true; });
  world_.run_for(400ms);
  process_.freeze();
  world_.run_for(5s);
  process_.resume();
  EXPECT_EQ(process_.get_time() - start_time, 400ms);
  ASSERT_TRUE(world_.run_until([&] { return has_fired_; }));
  EXPECT_EQ(process_.get_time() - start_time, 1s);
  EXPECT_EQ(world_.get_time(), 6s);
}

TEST_F(ProcessTest, CrashCancelsTimers) {
  timer_.start(1s, [&] { has_fired_ = true; });
  process_.crash();
  EXPECT_FALSE(world_.run_until([&] { return has_fired_; }));
}

TEST_F(ProcessTest, ExtremeClocksStayWithinTheDriftBound) {
  Process slow_process(world_, {Role::kServer, "a", "slow"});
  slow_process.set_clock_drift(-1);
  process_.set_clock_drift(1);
  const Time slow_start_time = slow_process.get_time();
  timer_.start(add_clock_drift(1s), [&] { has_fired_ = true; });
  ASSERT_TRUE(world_.run_until([&] { return has_fired_; }));
  EXPECT_GE(slow_process.get_time() - slow_start_time, 1s);
  EXPECT_LT(slow_process.get_time() - slow_start_time, 1001ms);
}

}  // namespace
}  // namespace bulkhead::sim
