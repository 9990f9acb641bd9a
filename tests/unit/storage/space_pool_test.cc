#include "storage/device/space_pool.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <random>
#include <set>

#include "storage/device/shard_disk.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr std::size_t kPoolShardCount = 3;
constexpr std::uint64_t kPoolCapacity = 96 * kMiB;

// The shards of one simulated disk.
class SimulatedPool {
 public:
  explicit SimulatedPool(std::uint64_t seed) : world(seed), medium(world, get_region_size() * 3) {
    medium.get_options().can_discard = seed % 2 == 0;
    BULKHEAD_CHECK(
        open_shards(
            {.capacity = kPoolCapacity, .log_size_limit = 0, .pool_shard_count = kPoolShardCount})
            .ok());
    BULKHEAD_CHECK(restart().ok());
  }

  Status restart(bool loses_power = true) {
    stores = {};
    disks_ = {};
    process_.reset();
    if (loses_power) medium.lose_power();
    return open_shards({.pool = std::make_shared<SpacePool>(kPoolShardCount)});
  }

  // Repeats `allocate` while the other shards are releasing space.
  template <typename Function>
  Status wait_for_allocation(const Function& allocate) {
    Status status = allocate();
    for (int step = 0; step < 1000 && absl::IsUnavailable(status); ++step) {
      world.run_for(std::chrono::milliseconds(20));
      status = allocate();
    }
    return status;
  }
  Status create_replica(std::size_t shard, PairId id, std::uint64_t size) {
    return wait_for_allocation([&] { return stores[shard]->create_replica(id, size, ""); });
  }

  void write(std::size_t shard, PairId id, std::uint64_t offset, const Tags& tags) {
    stores[shard]->write(id, offset, make_content(offset, tags).data, {});
    stores[shard]->commit(id, stores[shard]->find_replica(id)->last_sequence);
  }
  bool flush(std::size_t shard) {
    bool is_complete = false;
    stores[shard]->flush([&] { is_complete = true; });
    return world.run_until([&] { return is_complete; });
  }
  Tags read(std::size_t shard, PairId id, std::uint64_t offset, std::uint64_t block_count) {
    std::optional<Tags> tags;
    stores[shard]->read(id, {offset, block_count * kBlockSize},
                        [&](const ReadResult& result) { tags = extract_tags(offset, result); });
    BULKHEAD_CHECK(world.run_until([&] { return tags.has_value(); }));
    return *tags;
  }
  // Writes one block of each chunk, or all of them.
  void fill_replica(std::size_t shard, PairId id, Tag tag, std::uint64_t block_count = 1) {
    const std::uint64_t size = stores[shard]->find_replica(id)->size;
    for (std::uint64_t offset = 0; offset < size; offset += kChunkSize) {
      write(shard, id, offset, Tags(block_count, tag));
    }
    BULKHEAD_CHECK(flush(shard));
  }
  void expect_filled(std::size_t shard, PairId id, Tag tag, std::uint64_t block_count = 1) {
    const std::uint64_t size = stores[shard]->find_replica(id)->size;
    for (std::uint64_t offset = 0; offset < size; offset += kChunkSize) {
      ASSERT_EQ(read(shard, id, offset, block_count), Tags(block_count, tag)) << offset;
    }
  }

  static std::uint64_t get_region_size() {
    return compute_pooled_region_size(get_geometry(), kPoolShardCount);
  }

  sim::World world;
  sim::Medium medium;

 private:
  static Geometry get_geometry() { return Geometry::compute(kPoolCapacity, 0, kPoolShardCount); }

  Status open_shards(const StoreOptions& options) {
    spdlog::set_level(spdlog::level::err);
    process_.emplace(world, Identity{Role::kServer, "a", "server"});
    std::vector<ByteRange> regions(kPoolShardCount);
    for (std::size_t shard = 0; shard < kPoolShardCount; ++shard) {
      regions[shard] = {shard * get_region_size(), get_region_size()};
    }
    Status status;
    std::size_t opened_count = 0;
    for (std::size_t shard = 0; shard < kPoolShardCount; ++shard) {
      disks_[shard] = concatenate_ranges(std::make_unique<sim::SimDisk>(*process_, medium),
                                         list_pooled_ranges(get_geometry(), regions, shard));
      Store::open(*process_, *disks_[shard],
                  {.capacity = options.capacity,
                   .log_size_limit = options.log_size_limit,
                   .pool_shard_count = options.pool_shard_count,
                   .pool = options.pool},
                  [&, shard](auto store) {
                    status.Update(store.status());
                    if (store.ok()) stores[shard] = *std::move(store);
                    ++opened_count;
                  });
    }
    BULKHEAD_CHECK(
        world.run_until([&] { return !status.ok() || opened_count == kPoolShardCount; }));
    return status;
  }

  std::optional<sim::Process> process_;
  std::array<std::unique_ptr<Disk>, kPoolShardCount> disks_;

 public:
  std::array<std::unique_ptr<Store>, kPoolShardCount> stores;  // Destroyed before the disks.
};

void make_evictable(Store& store, PairId id, std::uint32_t rank) {
  store.set_eviction_handler([&store, id] { store.delete_replica(id); });
  store.set_pool_handlers(
      {.describe_evictable_space =
           [&store, id, rank] {
             if (store.find_replica(id) == nullptr) return EvictableSpace();
             return EvictableSpace{store.compute_releasable_bytes({&id, 1}), rank};
           },
       .evict_replica =
           [&store, id] {
             store.delete_replica(id);
             return true;
           }});
}

TEST(SpacePoolTest, EachShardInTurnFillsTheWholeDisk) {
  SimulatedPool pool(2);
  for (std::size_t shard = 0; shard < kPoolShardCount; ++shard) {
    ASSERT_TRUE(pool.create_replica(shard, PairId(1), kPoolCapacity).ok());
    pool.fill_replica(shard, PairId(1), shard + 1, kBlocksPerChunk);
    EXPECT_EQ(pool.create_replica((shard + 1) % kPoolShardCount, PairId(2), kChunkSize).code(),
              StatusCode::kResourceExhausted);
    ASSERT_TRUE(pool.restart().ok());
    pool.expect_filled(shard, PairId(1), shard + 1, kBlocksPerChunk);
    pool.stores[shard]->delete_replica(PairId(1));
    pool.world.run_for(std::chrono::milliseconds(100));
  }
}

TEST(SpacePoolTest, RequestTakesTheSpaceOfOverlaysStandbysAndEvictableReplicas) {
  SimulatedPool pool(1);
  ASSERT_TRUE(pool.create_replica(0, PairId(1), 8 * kMiB).ok());
  pool.fill_replica(0, PairId(1), 1);
  std::mt19937_64 random(1);
  for (int count = 0; count < 4000; ++count) {
    pool.write(0, PairId(1), (random() % (8 * kMiB / kBlockSize) | 1U) * kBlockSize, {9});
  }
  for (const std::size_t shard : {1, 2}) {
    ASSERT_TRUE(pool.create_replica(shard, PairId(2), 16 * kMiB).ok());
    pool.fill_replica(shard, PairId(2), 2);
  }
  Store& standby_store = *pool.stores[1];
  ASSERT_TRUE(standby_store.set_replica_reserved(PairId(2), false).ok());
  make_evictable(standby_store, PairId(2), /*rank=*/1);
  make_evictable(*pool.stores[2], PairId(2), /*rank=*/0);
  pool.world.run_for(std::chrono::milliseconds(200));

  ASSERT_TRUE(pool.create_replica(2, PairId(3), kPoolCapacity - 9 * kMiB).ok());
  EXPECT_EQ(standby_store.find_replica(PairId(2)), nullptr);
  EXPECT_EQ(pool.stores[2]->find_replica(PairId(2)), nullptr);
  pool.fill_replica(2, PairId(3), 3);
  ASSERT_TRUE(pool.restart().ok());
  pool.expect_filled(0, PairId(1), 1);
  pool.expect_filled(2, PairId(3), 3);
}

TEST(SpacePoolTest, RequestEvictsOnlyTheLowestRankOfTheDisk) {
  for (std::size_t victim = 0; victim < kPoolShardCount; ++victim) {
    SCOPED_TRACE(victim);
    SimulatedPool pool(1);
    for (std::size_t shard = 0; shard < kPoolShardCount; ++shard) {
      ASSERT_TRUE(pool.create_replica(shard, PairId(1), 30 * kMiB).ok());
      pool.fill_replica(shard, PairId(1), 1);
      make_evictable(*pool.stores[shard], PairId(1), shard == victim ? 0 : 2);
    }
    pool.world.run_for(std::chrono::milliseconds(200));
    ASSERT_TRUE(pool.create_replica(0, PairId(2), 32 * kMiB).ok());
    pool.world.run_for(std::chrono::seconds(10));
    for (std::size_t shard = 0; shard < kPoolShardCount; ++shard)
      EXPECT_EQ(pool.stores[shard]->find_replica(PairId(1)) == nullptr, shard == victim) << shard;
  }
}

TEST(SpacePoolTest, RequestEvictsACacheBeforeAnotherShardsStandby) {
  for (const std::size_t standby_shard : {1, 2}) {
    SimulatedPool pool(1);
    for (const std::size_t shard : {1, 2}) {
      ASSERT_TRUE(pool.create_replica(shard, PairId(1), 40 * kMiB).ok());
      pool.fill_replica(shard, PairId(1), 1);
      make_evictable(*pool.stores[shard], PairId(1), /*rank=*/shard == standby_shard ? 1 : 0);
    }
    ASSERT_TRUE(pool.stores[standby_shard]->set_replica_reserved(PairId(1), false).ok());
    pool.world.run_for(std::chrono::milliseconds(200));
    ASSERT_TRUE(pool.create_replica(0, PairId(2), 48 * kMiB).ok());
    pool.world.run_for(std::chrono::seconds(10));
    ASSERT_NE(pool.stores[standby_shard]->find_replica(PairId(1)), nullptr);
    pool.expect_filled(standby_shard, PairId(1), 1);
  }
}

TEST(SpacePoolTest, CacheEvictionSparesStandbys) {
  SimulatedPool pool(1);
  for (const std::size_t shard : {1, 2}) {
    ASSERT_TRUE(pool.create_replica(shard, PairId(1), 32 * kMiB).ok());
    make_evictable(*pool.stores[shard], PairId(1), /*rank=*/shard - 1);
  }
  for (const std::uint64_t byte_count : {32 * kMiB, kPoolCapacity}) {
    EXPECT_NE(pool.stores[1]->find_replica(PairId(1)), nullptr);
    pool.stores[0]->request_cache_eviction(byte_count);
    pool.world.run_for(std::chrono::seconds(1));
  }
  EXPECT_EQ(pool.stores[1]->find_replica(PairId(1)), nullptr);
  EXPECT_NE(pool.stores[2]->find_replica(PairId(1)), nullptr);
}

TEST(SpacePoolTest, BusyShardMergesItsOverlayForARequest) {
  constexpr std::uint64_t kBusySize = 40 * kMiB;
  SimulatedPool pool(1);
  ASSERT_TRUE(pool.create_replica(0, PairId(1), kBusySize).ok());
  pool.fill_replica(0, PairId(1), 1, kBlocksPerChunk);
  std::mt19937_64 random(1);
  const auto write_blocks = [&] {
    for (int count = 0; count < 30; ++count)
      pool.write(0, PairId(1), random() % (kBusySize / kChunkSize) * kChunkSize + kBlockSize, {9});
    ASSERT_TRUE(pool.flush(0));
  };
  for (int step = 0; step < 100; ++step) write_blocks();
  Status status;
  for (int step = 0; step < 200; ++step) {
    write_blocks();
    pool.world.run_for(std::chrono::milliseconds(5));
    status = pool.stores[1]->create_replica(PairId(2), kPoolCapacity - kBusySize, "");
    if (status.ok()) break;
  }
  ASSERT_TRUE(status.ok()) << get_message(status);
  pool.fill_replica(1, PairId(2), 2);
  ASSERT_TRUE(pool.restart().ok());
  pool.expect_filled(0, PairId(1), 1);
  pool.expect_filled(1, PairId(2), 2);
}

TEST(SpacePoolTest, ShardKeepsWhatItHasSetAsideUntilARequestNeedsIt) {
  SimulatedPool pool(1);
  pool.stores[0]->set_aside_bytes(60 * kMiB);
  pool.world.run_for(std::chrono::seconds(20));
  EXPECT_GE(pool.stores[0]->get_free_bytes(), 60 * kMiB);
  EXPECT_EQ(pool.stores[1]->get_disk_space().other_set_aside_bytes, 60 * kMiB);
  EXPECT_TRUE(pool.create_replica(1, PairId(1), kPoolCapacity).ok());
}

TEST(SpacePoolTest, GrantedRequestKeepsItsSpaceAgainstAnEarlierShard) {
  SimulatedPool pool(1);
  constexpr std::uint64_t kRequestedBytes = 60 * kMiB;
  for (const std::size_t shard : {2, 0}) {
    EXPECT_TRUE(pool.stores[shard]->request_free_bytes(kRequestedBytes));
    pool.world.run_for(std::chrono::seconds(1));
    EXPECT_GE(pool.stores[2]->get_free_bytes(), kRequestedBytes);
  }
  EXPECT_EQ(pool.stores[0]->get_disk_space().other_granted_bytes, kRequestedBytes);
  pool.world.run_for(std::chrono::milliseconds(3500));
  EXPECT_GE(pool.stores[0]->get_free_bytes(), kRequestedBytes);
}

TEST(SpacePoolTest, RequestOfAReplicaThatIsDeletedAtOnceKeepsNoSpace) {
  SimulatedPool pool(1);
  ASSERT_TRUE(pool.create_replica(2, PairId(1), 60 * kMiB).ok());
  pool.stores[2]->delete_replica(PairId(1));
  pool.world.run_for(std::chrono::seconds(1));
  EXPECT_EQ(pool.stores[0]->get_disk_space().other_granted_bytes, 0);
}

TEST(SpacePoolTest, ShardLearnsTheOtherShardsDemandsOfTheSameAttempt) {
  SimulatedPool pool(1);
  const VolumeId id(1);
  EXPECT_EQ(pool.stores[0]->publish_demand(id, {7, 100}), 0);
  EXPECT_EQ(pool.stores[0]->publish_demand(id, {7, 10}), 0);
  EXPECT_EQ(pool.stores[1]->publish_demand(VolumeId(2), {7, 1}), 0);
  EXPECT_EQ(pool.stores[1]->publish_demand(id, {7, 20}), 100);
  EXPECT_EQ(pool.stores[2]->publish_demand(id, {7, 3}), 120);
  pool.stores[0]->publish_demand(id, {});
  EXPECT_EQ(pool.stores[2]->publish_demand(id, {7, 3}), 20);
  EXPECT_EQ(pool.stores[2]->publish_demand(id, {8, 3}), 0);
}

TEST(SpacePoolTest, ReleasableBytesLeaveOutWhatClonesPin) {
  constexpr std::uint64_t kSize = 4 * kMiB;
  const PairId source(1);
  const PairId clone(2);
  SimulatedPool pool(1);
  Store& store = *pool.stores[0];
  const auto get_releasable = [&](const std::vector<PairId>& ids) {
    return store.compute_releasable_bytes(ids);
  };
  ASSERT_TRUE(pool.create_replica(0, source, kSize).ok());
  pool.fill_replica(0, source, 1);
  ASSERT_TRUE(store.create_snapshot({source, SnapshotId(1)}, "").ok());
  EXPECT_EQ(get_releasable({source}), kSize);
  ASSERT_TRUE(store.clone_replica({source, SnapshotId(1)}, clone, kSize, "").ok());
  EXPECT_EQ(get_releasable({source}), 0);
  EXPECT_EQ(get_releasable({clone}), kSize);
  EXPECT_EQ(get_releasable({source, clone}), 2 * kSize);
  pool.fill_replica(0, source, 2);
  EXPECT_EQ(get_releasable({source}), kSize);
  EXPECT_EQ(get_releasable({source, clone}), 3 * kSize);
  store.delete_replica(source);
  pool.world.run_for(std::chrono::seconds(10));
  EXPECT_EQ(get_releasable({clone}), 2 * kSize);
  EXPECT_EQ(store.get_provisioned_bytes() + store.get_pinned_bytes(), 2 * kSize);
}

TEST(SpacePoolTest, NewReplicaTakesTheRowsOfADeletedOneAtOnce) {
  SimulatedPool pool(1);
  for (std::size_t shard = 0; shard < kPoolShardCount; ++shard) {
    ASSERT_TRUE(pool.create_replica(shard, PairId(1), kPoolCapacity / 3).ok());
    pool.fill_replica(shard, PairId(1), 1);
  }
  pool.stores[0]->delete_replica(PairId(1));
  ASSERT_TRUE(pool.stores[0]->create_replica(PairId(2), kPoolCapacity / 3, "").ok());
  pool.fill_replica(0, PairId(2), 2);
  pool.world.run_for(std::chrono::seconds(10));
  ASSERT_TRUE(pool.restart().ok());
  pool.expect_filled(0, PairId(2), 2);
  pool.expect_filled(1, PairId(1), 1);
}

TEST(SpacePoolTest, RefusesShardsThatUseTheSameExtent) {
  const Geometry geometry = Geometry::compute(kPoolCapacity, 0, 2);
  SpacePool pool(2);
  for (const bool is_first : {true, false}) {
    ExtentAllocator extents(geometry.get_extent_count());
    ASSERT_TRUE(extents.claim(70));
    EXPECT_EQ(pool.add_shard(geometry, 1, extents).ok(), is_first);
  }
  EXPECT_FALSE(pool.has_all_shards());
}

// One replica on each shard. Space moves between them all the time.
class PoolWorkload {
 public:
  explicit PoolWorkload(std::uint64_t seed) : pool_(seed), random_(seed) {}

  void run_step() {
    const std::size_t shard = random_() % kPoolShardCount;
    const std::uint64_t choice = random_() % 20;
    if (choice == 0) return crash_and_verify();
    if (pool_.stores[shard]->find_replica(models_[shard].id) == nullptr)
      return create_replica(shard);
    if (choice <= 3) return pool_.stores[shard]->delete_replica(models_[shard].id);
    if (choice == 4) return grow_replica(shard);
    if (choice == 5) return pool_.world.run_for(std::chrono::milliseconds(random_() % 4000));
    write_blocks(shard, choice % 3 == 0 ? kBlocksPerChunk : 1);
  }

  void crash_and_verify() {
    const Status status = pool_.restart(random_() % 4 != 0);
    ASSERT_TRUE(status.ok()) << get_message(status);
    for (std::size_t shard = 0; shard < kPoolShardCount; ++shard) {
      Model& model = models_[shard];
      if (pool_.stores[shard]->find_replica(model.id) == nullptr) continue;
      for (auto& [offset, tags] : model.blocks) {
        const Tag tag = pool_.read(shard, model.id, offset, 1).front();
        ASSERT_TRUE(tags.contains(tag)) << "shard=" << shard << " offset=" << offset;
        tags = {tag};
      }
    }
  }

  std::uint64_t largest_size = 0;

 private:
  struct Model {
    PairId id{1};
    std::map<std::uint64_t, std::set<Tag>> blocks;  // What each may hold after a crash.
  };

  // The disk is often completely provisioned.
  std::uint64_t draw_free_size() {
    std::uint64_t free_bytes = kPoolCapacity;
    for (const auto& store : pool_.stores) free_bytes -= store->get_provisioned_bytes();
    pool_.world.run_for(std::chrono::milliseconds(60));  // For the other shards' reports.
    return round_down(free_bytes / (1 + random_() % 3), kChunkSize);
  }

  void create_replica(std::size_t shard) {
    const std::uint64_t size = draw_free_size();
    if (size == 0) return;
    models_[shard] = {models_[shard].id + 1};
    const Status status = pool_.create_replica(shard, models_[shard].id, size);
    ASSERT_TRUE(status.ok()) << get_message(status);
    ASSERT_TRUE(pool_.flush(shard));
    largest_size = std::max(largest_size, size);
  }

  void grow_replica(std::size_t shard) {
    Store& store = *pool_.stores[shard];
    const std::uint64_t size = store.find_replica(models_[shard].id)->size + draw_free_size();
    const Status status =
        pool_.wait_for_allocation([&] { return store.grow_replica(models_[shard].id, size); });
    ASSERT_TRUE(status.ok()) << get_message(status);
    ASSERT_TRUE(pool_.flush(shard));
  }

  void write_blocks(std::size_t shard, std::uint64_t block_count) {
    Model& model = models_[shard];
    const std::uint64_t length = block_count * kBlockSize;
    const std::uint64_t size = pool_.stores[shard]->find_replica(model.id)->size;
    std::map<std::uint64_t, Tag> written_tags;
    for (std::uint64_t count = random_() % (block_count == 1 ? 1500 : 40); count > 0; --count) {
      const std::uint64_t offset = random_() % (size / length) * length;
      pool_.write(shard, model.id, offset, Tags(block_count, ++last_tag_));
      for (std::uint64_t block = offset; block < offset + length; block += kBlockSize) {
        model.blocks.try_emplace(block, std::set<Tag>{0}).first->second.insert(last_tag_);
        written_tags[block] = last_tag_;
      }
    }
    if (random_() % 3 == 0) return;
    ASSERT_TRUE(pool_.flush(shard));
    for (const auto& [offset, tag] : written_tags) model.blocks[offset] = {tag};
  }

  SimulatedPool pool_;
  std::mt19937_64 random_;
  std::array<Model, kPoolShardCount> models_;
  Tag last_tag_ = 0;
};

TEST(SpacePoolTest, KeepsEveryFlushedWriteThroughCrashesWhileSpaceMoves) {
  const char* text = std::getenv("BULKHEAD_STORAGE_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seed_count = text != nullptr ? std::stoull(text) : 4;
  std::uint64_t largest_size = 0;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(seed);
    PoolWorkload workload(seed);
    for (int step = 0; step < 150; ++step) ASSERT_NO_FATAL_FAILURE(workload.run_step());
    ASSERT_NO_FATAL_FAILURE(workload.crash_and_verify());
    largest_size = std::max(largest_size, workload.largest_size);
  }
  EXPECT_EQ(largest_size, kPoolCapacity);
}

}  // namespace
}  // namespace bulkhead::storage
