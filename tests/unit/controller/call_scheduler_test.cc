#include "controller/call_scheduler.h"

#include <gmock/gmock.h>

#include <thread>

#include "io/event_loop.h"
#include "io/wait_for_value.h"

namespace bulkhead {
namespace {

TEST(CallSchedulerTest, BurstOfSlowCallsLetsTimersAndOtherTenantsRun) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  CallScheduler scheduler(*loop);
  std::vector<std::string> order;
  wait_for_value<bool>(*loop, [&](auto completion) {
    loop->schedule(std::chrono::milliseconds(1), [&] { order.emplace_back("timer"); });
    for (int index = 0; index < 4; ++index) {
      scheduler.submit_call("busy", [&, index, completion] {
        std::this_thread::sleep_for(CallScheduler::kTimeSlice);
        order.push_back(std::to_string(index));
        if (index == 3) completion(true);
      });
    }
    scheduler.submit_call("other", [&] { order.emplace_back("other"); });
  });
  EXPECT_THAT(order, testing::ElementsAre("0", "timer", "1", "other", "2", "3"));
}

}  // namespace
}  // namespace bulkhead
