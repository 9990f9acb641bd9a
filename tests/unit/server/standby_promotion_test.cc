#include <gtest/gtest.h>

#include "replication/replica_record.h"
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
  SpaceManager& get_space() { return servers[2].shard->get_node()->get_replicas().get_space(); }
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
  queried_health = pb::Volume::UNAVAILABLE;
  servers[2].grants.add_evicted_volume_ids(kVolumeId);
  world.run_for(1s);
  ASSERT_NE(find_replica(2), nullptr);
  queried_health = pb::Volume::HEALTHY;
  world.run_for(1s);
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbyPromotionTest, RestartedServerEvictsNothingBeforeTheControllerHasAnswered) {
  lose_members();
  kill_server(2);
  servers[2].grants.add_evicted_volume_ids(kVolumeId);
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr; }, 10s));
  get_space().set_file_system_free_bytes(0);
  EXPECT_FALSE(get_space().make_room(get_store(2).get_capacity() + kChunkSize));
  world.run_for(60s);
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_TRUE(get_prefix());
  queried_health = pb::Volume::HEALTHY;
  world.run_for(3s);
  EXPECT_EQ(find_replica(2), nullptr);
}

// The stream's connection stays open, so the last evidence is that of a healthy volume.
TEST_F(StandbyPromotionTest, EvictionAfterTheMembersHaveFallenSilentAsksTheControllerFirst) {
  for (const std::size_t index : {0, 1}) servers[index].process->pause();
  queried_health = pb::Volume::UNAVAILABLE;
  get_space().set_file_system_free_bytes(0);
  world.run_for(100ms);
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_TRUE(get_space().is_last_standby(*find_replica(2)));
}

TEST_F(StandbyPromotionTest, PendingEvictionSparesThePromotedStandby) {
  lose_members();
  get_space().set_file_system_free_bytes(0);
  promote_standby();
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_EQ(read_value(open_client(), kBlock), 'b');
}

TEST_F(StandbyPromotionTest, PlacementDoesNotEvictTheLastStandbyOfASegment) {
  config.mutable_layout();
  publish_config({2});
  lose_members();
  queried_health = pb::Volume::UNAVAILABLE;
  world.run_for(5s);
  ASSERT_FALSE(find_replica(2)->is_promotable_standby());
  servers[2].grants.add_evicted_volume_ids(kVolumeId);
  world.run_for(60s);
  EXPECT_NE(find_replica(2), nullptr);
}

TEST_F(StandbyPromotionTest, DiskWithAConsistentPrefixIsErasedOnlyByForce) {
  EXPECT_FALSE(is_disposable_replica(find_replica(2)->get_stored().metadata));
}

TEST(UnwrittenStandbyTest, OutlastsTheLossOfBothMembers) {
  ScriptedZone zone;
  zone.grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  zone.world.run_for(5s);
  ASSERT_TRUE(zone.find_replica(2)->is_promotable_standby());
  for (const std::size_t index : {0, 1}) zone.kill_server(index);
  zone.queried_health = pb::Volume::UNAVAILABLE;
  zone.world.run_for(60s);
  ASSERT_NE(zone.find_replica(2), nullptr);
  EXPECT_TRUE(zone.find_replica(2)->is_promotable_standby());
}

}  // namespace
}  // namespace bulkhead
