#include <gtest/gtest.h>

#include "tests/unit/server/copy_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Node 2 holds a current standby.
class StandbyPromotionTest : public testing::Test, public CopyZone {
 protected:
  static constexpr ByteRange kBlock{0, kBlockSize};

  void SetUp() override {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    ASSERT_TRUE(write_value(*volume, kBlock, 'b'));
    ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr && get_prefix(); }, 30s));
    world.run_for(1s);
  }
  std::optional<pb::ConsistentPrefix> get_prefix() {
    return find_replica(2)->get_consistent_prefix();
  }
  void lose_members() {
    kill_server(0);
    kill_server(1);
    clear_grants();
  }
  void promote_standby() {
    config.set_history_id(config.epoch() + 1);
    config.set_were_replicas_created(true);
    config.set_forced_detach_number(config.attachment_number() + 1);
    config.set_attachment_number(config.attachment_number() + 2);
    commit_epoch(2, 0, {2});
    world.run_for(1s);
  }
};

TEST_F(StandbyPromotionTest, ContinuesFromThePrefixAndLosesTheLaterWrites) {
  const Sequence sequence(get_prefix()->sequence());
  world.get_fabric().block_link(get_host(0), get_host(2));
  ASSERT_TRUE(write_value(*volume, kBlock, 'c'));
  lose_members();
  promote_standby();
  ASSERT_TRUE(find_replica(2)->is_intact());
  EXPECT_EQ(find_replica(2)->get_stored().last_sequence, sequence);

  AttachedVolume& promoted = open_client();
  EXPECT_EQ(read_value(promoted, kBlock), 'b');
  const PendingWrite write = start_write(promoted, {kBlockSize, kBlockSize}, 'd');
  world.run_for(3s);
  EXPECT_FALSE(write->has_value());
  grant_copy(2, 3, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(2, 3, {2, 3});
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  EXPECT_TRUE(read_replica(3) == read_replica(2));
  EXPECT_EQ(read_value(promoted, {kMiB, kMiB}), 'a');
}

// A member may begin a pass between the operator's choice and the config's arrival.
TEST_F(StandbyPromotionTest, StandbyThatAPassHasChangedServesNothing) {
  clear_grants();
  world.run_for(2s);
  ASSERT_TRUE(write_value(*volume, {0, kMiB}, 'c'));
  grant_copy(0, 2, pb::CopyGrant::STANDBY, 100 * kKiB);
  ASSERT_TRUE(world.run_until([&] { return !get_prefix(); }, 10s));
  lose_members();
  promote_standby();
  EXPECT_TRUE(find_replica(2)->is_partial());
  EXPECT_EQ(servers[2].condition, pb::ReplicaCondition::UNUSABLE);
}

TEST_F(StandbyPromotionTest, PlacementDoesNotEvictTheStandbyOfAnUnavailableVolume) {
  lose_members();
  SpaceManager& space = servers[2].shard->get_node()->get_replicas().get_space();
  space.set_volume_health(kVolumeId, SpaceManager::VolumeHealth::kUnavailable);
  servers[2].grants.add_evicted_volume_ids(kVolumeId);
  world.run_for(1s);
  ASSERT_NE(find_replica(2), nullptr);
  space.set_volume_health(kVolumeId, SpaceManager::VolumeHealth::kHealthy);
  world.run_for(1s);
  EXPECT_EQ(find_replica(2), nullptr);
}

}  // namespace
}  // namespace bulkhead
