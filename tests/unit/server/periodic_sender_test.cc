#include "server/periodic_sender.h"

#include <gtest/gtest.h>

#include "sim/process.h"
#include "sim/world.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class PeriodicSenderTest : public testing::Test {
 protected:
  PeriodicSenderTest() { sender_.start(); }

  // Has news every 10 ms, and returns the number of messages sent.
  std::uint64_t run_with_news(Duration duration, bool is_receiver_prompt) {
    const std::uint64_t first_number = last_number_;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      if (is_receiver_prompt) sender_.record_handled_number(last_number_);
      sender_.schedule_send();
      world_.run_for(10ms);
    }
    return last_number_ - first_number;
  }

  sim::World world_;
  sim::Process process_{world_, {Role::kServer, "a", "server"}};
  std::uint64_t last_number_ = 0;
  PeriodicSender sender_{process_, NodeId(1), 500ms, kSustainedReportRate,
                         [this](std::uint64_t number) { last_number_ = number; }};
};

TEST_F(PeriodicSenderTest, NewsWaitsForThePeriodicMessageWhileTheReceiverIsBehind) {
  EXPECT_GE(run_with_news(4s, /*is_receiver_prompt=*/true), 4 * kSustainedReportRate);
  run_with_news(1s, /*is_receiver_prompt=*/false);
  EXPECT_EQ(run_with_news(4s, /*is_receiver_prompt=*/false), 8);
}

TEST_F(PeriodicSenderTest, WaitingNewsIsSentOnceTheReceiverHasCaughtUp) {
  run_with_news(1s, /*is_receiver_prompt=*/true);
  run_with_news(3s, /*is_receiver_prompt=*/false);
  const std::uint64_t periodic_number = last_number_ + 1;
  ASSERT_TRUE(world_.run_until([&] { return last_number_ == periodic_number; }, 1s));
  ASSERT_EQ(run_with_news(100ms, /*is_receiver_prompt=*/false), 0);
  sender_.record_handled_number(last_number_);
  world_.run_for(10ms);
  EXPECT_EQ(last_number_, periodic_number + 1);
}

}  // namespace
}  // namespace bulkhead
