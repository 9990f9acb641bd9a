#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class DurableReleaseTest : public testing::Test, public ScriptedZone {};

TEST_F(DurableReleaseTest, FormerMemberIsKeptUntilTheRepairsFromItAreDurable) {
  AttachedVolume& volume = open_client();
  ASSERT_TRUE(write_value(volume, {0, kBlockSize}, 'a'));
  world.run_for(10s);  // The block leaves the log.
  kill_server(1);
  corrupt_blocks(0, 'a');
  world.run_for(100ms);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 2});
  servers[0].grants.clear_copies();
  world.run_for(1s);
  ASSERT_EQ(find_replica(2)->get_bad_block_count(), 1);

  servers[2].medium->get_options().is_hung = true;
  start_server(1);
  ASSERT_TRUE(world.run_until([&] {
    return find_replica(0)->get_bad_block_count() + find_replica(2)->get_bad_block_count() == 0;
  }));
  world.run_for(15s);
  EXPECT_FALSE(is_released(1));

  servers[2].medium->get_options().is_hung = false;
  EXPECT_TRUE(world.run_until([&] { return is_released(1); }));
}

}  // namespace
}  // namespace bulkhead
