#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ChangedAddressTest : public testing::Test, public ScriptedZone {};

TEST_F(ChangedAddressTest, CatchUpFollowsANewRecoveryAddress) {
  constexpr ByteRange kRange{0, kBlockSize};
  AttachedVolume& volume = open_client();
  ASSERT_TRUE(write_value(volume, kRange, 'a'));
  config.mutable_mirror()->set_recovery_address(get_host(1) + ":3");
  publish_config({0});
  world.run_for(100ms);
  const PendingWrite write = strand_write(volume, kRange, 'b');
  world.run_for(20s);
  world.get_fabric().heal();
  world.run_for(20s);
  ASSERT_FALSE(write->has_value());

  *config.mutable_mirror() = servers[1].member;
  publish_config({0, 1});
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  EXPECT_EQ(**write, Status());
}

}  // namespace
}  // namespace bulkhead
