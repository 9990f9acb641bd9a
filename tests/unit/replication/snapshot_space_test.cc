#include "replication/snapshot_space.h"

#include <gtest/gtest.h>

#include "storage/device/shard_disk.h"
#include "storage/device/space_pool.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// A replica table on the first of a disk's two shards.
class AbandonedAllocationTest : public testing::Test {
 protected:
  static constexpr std::size_t kShardCount = 2;
  static constexpr std::uint64_t kCapacity = 96 * kMiB;
  static constexpr std::uint64_t kLargeSize = 80 * kMiB;  // More than a shard's share.

  AbandonedAllocationTest() {
    open_shards({.capacity = kCapacity, .log_size_limit = 0, .pool_shard_count = kShardCount});
    open_shards({.pool = std::make_shared<SpacePool>(kShardCount)});
    replicas_.emplace(*process_, *stores_[0], [this](PairId id) { space_->update_replica(id); });
    space_.emplace(*process_, *stores_[0], *replicas_, [](Replica&, const pb::PeerMessage&) {});
    world_.run_for(1s);
    config_.set_volume_id(1);
    config_.set_epoch(1);
    config_.mutable_primary()->set_node_id(stores_[0]->get_node_id());
    config_.mutable_mirror()->set_node_id(1);
  }

  void open_shards(const StoreOptions& options) {
    stores_ = {};
    disks_ = {};
    process_.emplace(world_, Identity{Role::kServer, "a", "server"});
    const std::vector<ByteRange> regions{{0, region_size_}, {region_size_, region_size_}};
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      disks_[shard] = concatenate_ranges(std::make_unique<sim::SimDisk>(*process_, medium_),
                                         list_pooled_ranges(geometry_, regions, shard));
      Store::open(*process_, *disks_[shard],
                  {.capacity = options.capacity,
                   .log_size_limit = options.log_size_limit,
                   .pool_shard_count = options.pool_shard_count,
                   .pool = options.pool},
                  [this, shard](auto store) { stores_[shard] = std::move(store).value(); });
    }
    BULKHEAD_CHECK(world_.run_until([&] { return stores_[0] && stores_[1]; }));
  }
  void apply_next_config() {
    config_.set_version(config_.version() + 1);
    replicas_->apply_config(config_, ReplicaTable::ConfigSource::kController);
  }
  void create_small_replica() {
    config_.set_size_bytes(kMiB);
    apply_next_config();
    world_.run_for(1s);
  }
  void request_large_size() {
    config_.set_size_bytes(kLargeSize);
    apply_next_config();
    ASSERT_TRUE(stores_[0]->is_awaiting_space());
  }
  void expect_no_request() {
    world_.run_for(500ms);
    EXPECT_EQ(stores_[1]->get_disk_space().other_granted_bytes, 0);
  }

  const storage::Geometry geometry_ = storage::Geometry::compute(kCapacity, 0, kShardCount);
  const std::uint64_t region_size_ = compute_pooled_region_size(geometry_, kShardCount);
  sim::World world_;
  sim::Medium medium_{world_, 2 * region_size_};
  std::optional<sim::Process> process_;
  std::array<std::unique_ptr<Disk>, kShardCount> disks_;
  std::array<std::unique_ptr<Store>, kShardCount> stores_;
  std::optional<ReplicaTable> replicas_;
  std::optional<SnapshotSpace> space_;
  pb::VolumeConfig config_;
};

TEST_F(AbandonedAllocationTest, VolumeThatIsPurgedBeforeItsCreationKeepsNoSpace) {
  request_large_size();
  config_.set_is_deleted(true);
  apply_next_config();
  expect_no_request();
}

TEST_F(AbandonedAllocationTest, VolumeThatIsPurgedBeforeItsGrowthKeepsNoSpace) {
  create_small_replica();
  request_large_size();
  config_.set_is_deleted(true);
  apply_next_config();
  expect_no_request();
}

TEST_F(AbandonedAllocationTest, CancelledGrowthKeepsNoSpace) {
  create_small_replica();
  request_large_size();
  create_small_replica();
  expect_no_request();
}

TEST_F(AbandonedAllocationTest, OtherVolumeStillGetsItsSpace) {
  request_large_size();
  config_.set_volume_id(2);
  request_large_size();
  config_.set_is_deleted(true);
  apply_next_config();
  world_.run_for(500ms);
  EXPECT_NE(replicas_->find_replica(PairId(1)), nullptr);
}

}  // namespace
}  // namespace bulkhead
