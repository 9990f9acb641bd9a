#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// The primary has a write of 1 MiB that the mirror lacks, and a standing rate of 0.
class RejoinAllowanceTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    servers[0].grants.set_standing_rejoin_rate(0);
    AttachedVolume& volume = open_client();
    ASSERT_TRUE(write_value(volume, {0, kBlockSize}, 'a'));
    world.run_for(1s);
    write_ = strand_write(volume, {0, kMiB}, 'b');
    servers[1].process->pause();
    world.get_fabric().heal();
    world.run_for(50ms);
    kill_server(1);
    start_server(1);
    world.run_for(3s);
  }

  PendingWrite write_;
};

TEST_F(RejoinAllowanceTest, RejoinAsksForGrantAndKeepsToIt) {
  EXPECT_FALSE(write_->has_value());
  EXPECT_TRUE(servers[0].report.is_rejoin_waiting());
  servers[0].grants.set_granted_rejoin_rate(256 * kKiB);
  EXPECT_FALSE(world.run_until([&] { return write_->has_value(); }, 4s));
  EXPECT_TRUE(world.run_until([&] { return write_->has_value(); }, 2s));
  world.run_for(2s);
  EXPECT_FALSE(servers[0].report.is_rejoin_waiting());
}

TEST_F(RejoinAllowanceTest, StandingRateOutlastsRestartsWithoutPlacement) {
  get_placement().pause();
  for (int restart = 0; restart < 2; ++restart) {
    kill_server(0);
    start_server(0);
    world.run_for(3s);
  }
  EXPECT_FALSE(write_->has_value());
}

}  // namespace
}  // namespace bulkhead
