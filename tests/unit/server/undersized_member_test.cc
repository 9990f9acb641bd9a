#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kOldBlock{0, kBlockSize};
constexpr ByteRange kNewBlock{ScriptedZone::kVolumeSize, kBlockSize};

class UndersizedMemberTest : public testing::Test, public ScriptedZone {
 protected:
  // Leaves no space for growth on the node.
  void fill_disk(std::size_t index) {
    Store& store = *servers.at(index).shard->get_store();
    pb::VolumeConfig other = config;
    other.set_volume_id(config.volume_id() + 1);
    other.set_size_bytes(store.get_capacity() - store.get_provisioned_bytes());
    other.mutable_primary()->set_node_id(store.get_node_id());
    other.mutable_mirror()->set_node_id(1);
    other.mutable_mirror()->set_address("absent:1");
    other_configs_.push_back(other);
    apply_config(index, other);
  }
  void free_disk(std::size_t index) {
    pb::VolumeConfig tombstone = other_configs_.back();
    tombstone.set_version(tombstone.version() + 1);
    tombstone.set_is_deleted(true);
    apply_config(index, tombstone);
  }
  void apply_config(std::size_t index, const pb::VolumeConfig& other) {
    servers.at(index).shard->get_node()->get_replicas().apply_config(
        other, ReplicaTable::ConfigSource::kController);
  }
  AttachedVolume& grow_volume() {
    config.set_size_bytes(2 * kVolumeSize);
    force_new_attachment({0, 1});
    world.run_for(1s);
    return open_client();
  }

  std::vector<pb::VolumeConfig> other_configs_;
};

TEST_F(UndersizedMemberTest, BothServeTheOldSizeUntilTheyCanGrow) {
  fill_disk(0);
  fill_disk(1);
  AttachedVolume& volume = grow_volume();
  const PendingWrite write = start_write(volume, kNewBlock, 'b');
  EXPECT_TRUE(write_value(volume, kOldBlock, 'a'));
  EXPECT_EQ(read_value(volume, kOldBlock), 'a');
  free_disk(0);
  world.run_for(5s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(write_value(volume, kOldBlock, 'c'));
  free_disk(1);
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
  EXPECT_EQ(read_value(volume, kNewBlock), 'b');
  EXPECT_FALSE(find_replica(0)->is_degraded());
}

TEST_F(UndersizedMemberTest, IsReplacedWhileThePairServes) {
  fill_disk(1);
  AttachedVolume& volume = grow_volume();
  ASSERT_TRUE(write_value(volume, kOldBlock, 'a'));
  const PendingWrite write = start_write(volume, kNewBlock, 'b');
  world.run_for(1s);
  ASSERT_EQ(servers[0].report.degraded_replicas_size(), 1);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 1, 2});
  EXPECT_TRUE(world.run_until([&] { return write->has_value() && is_released(1); }, 1s));
}

TEST_F(UndersizedMemberTest, FailedReservationIsOnlyReported) {
  fill_disk(1);
  config.add_operations()->mutable_resize()->set_size_bytes(2 * kVolumeSize);
  force_new_attachment({0, 1});
  EXPECT_TRUE(write_value(open_client(), kOldBlock, 'a'));
  const auto count_undersized = [&](std::size_t index) {
    return servers.at(index)
        .shard->get_node()
        ->get_replicas()
        .get_space()
        .list_undersized_ids()
        .size();
  };
  EXPECT_EQ(count_undersized(0), 0);
  EXPECT_EQ(count_undersized(1), 1);
  EXPECT_FALSE(find_replica(0)->is_degraded());
  config.clear_operations();
  force_new_attachment({0, 1});
  world.run_for(1s);
  EXPECT_EQ(count_undersized(1), 0);
  EXPECT_EQ(servers[0].shard->get_store()->get_provisioned_bytes(), kVolumeSize);
}

}  // namespace
}  // namespace bulkhead
