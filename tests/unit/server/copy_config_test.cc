#include <gtest/gtest.h>

#include "tests/unit/server/copy_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Node 2 holds a current standby, and the controller tells only the members of a change.
class CopyConfigTest : public testing::Test, public CopyZone {
 protected:
  void SetUp() override {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(5s);
    ASSERT_TRUE(find_replica(2)->is_promotable_standby());
  }
  void rewrap_key(std::initializer_list<std::size_t> recipients) {
    config.mutable_wrapped_key()->set_ciphertext("rewrapped");
    publish_config(recipients);
  }
  void crash_and_restart_holder() {
    for (const std::size_t index : {0, 1, 2}) kill_server(index);
    config.Clear();  // The registration then brings no config.
    start_server(2);
    world.run_for(1s);
  }
};

TEST_F(CopyConfigTest, StreamingStandbyStoresEachConfigAndKeepsItsPrefix) {
  rewrap_key({0, 1});
  const PendingWrite write = start_write(*volume, {0, kMiB}, 'b');
  EXPECT_FALSE(world.run_until([&] { return !find_replica(2)->is_promotable_standby(); }, 1s));
  crash_and_restart_holder();
  EXPECT_EQ(find_replica(2)->get_config().wrapped_key().ciphertext(), "rewrapped");
}

TEST_F(CopyConfigTest, StandbyReservesItsSizeWhenItsRuleBecomesReserved) {
  ASSERT_FALSE(find_replica(2)->get_stored().is_reserved);
  config.mutable_placement_rules()->set_standby(pb::PlacementRules::RESERVED);
  publish_config({0, 1});
  world.run_for(1s);
  EXPECT_TRUE(find_replica(2)->is_reserved_standby());
  EXPECT_TRUE(find_replica(2)->get_stored().is_reserved);
}

TEST_F(CopyConfigTest, RetainedImageStoresAConfigOfTheSameEpoch) {
  for (const std::size_t index : {0, 1}) servers[index].process->pause();
  RetainedImages& images = servers[2].shard->get_node()->get_replicas().get_images();
  ASSERT_TRUE(images.retain_block(*find_replica(2), 0).ok());
  rewrap_key({2});
  world.run_for(1s);
  crash_and_restart_holder();
  ASSERT_EQ(list_images(2).size(), 1);
  EXPECT_EQ(list_images(2).front()->get_config().wrapped_key().ciphertext(), "rewrapped");
}

}  // namespace
}  // namespace bulkhead
