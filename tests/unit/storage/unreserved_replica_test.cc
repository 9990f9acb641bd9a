#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

class UnreservedReplicaTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kChunkCount = 64;
  static constexpr std::uint64_t kReplicaChunkCount = 60;
  static constexpr PairId kMemberId{1};
  static constexpr PairId kStandbyId{2};

  static void create_replicas(SimulatedStore& store) {
    ASSERT_TRUE(store.open().ok());
    ASSERT_TRUE(store->create_replica(kStandbyId, kReplicaChunkCount * kChunkSize, "").ok());
    ASSERT_FALSE(store->create_replica(kMemberId, kReplicaChunkCount * kChunkSize, "").ok());
    ASSERT_TRUE(store->set_replica_reserved(kStandbyId, false).ok());
    ASSERT_TRUE(store->create_replica(kMemberId, kReplicaChunkCount * kChunkSize, "").ok());
    ASSERT_TRUE(store.flush());
  }
};

TEST_F(UnreservedReplicaTest, StaysUnreservedThroughReplayAndCheckpoint) {
  SimulatedStore store(kChunkCount * kChunkSize);
  create_replicas(store);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(store.restart().ok());
    EXPECT_FALSE(store->find_replica(kStandbyId)->is_reserved);
    EXPECT_TRUE(absl::IsResourceExhausted(store->set_replica_reserved(kStandbyId, true)));
    store.run_until_idle();
  }
  store->delete_replica(kMemberId);
  EXPECT_TRUE(absl::IsFailedPrecondition(store->create_snapshot({kStandbyId, SnapshotId(1)}, "")));
  ASSERT_TRUE(store->set_replica_reserved(kStandbyId, true).ok());
  EXPECT_EQ(store->get_provisioned_bytes(), kReplicaChunkCount * kChunkSize);
  ASSERT_TRUE(store->create_snapshot({kStandbyId, SnapshotId(1)}, "").ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(store->set_replica_reserved(kStandbyId, false)));
}

TEST_F(UnreservedReplicaTest, OnlyAnOriginIsUnreservedWithASnapshot) {
  SimulatedStore store(kChunkCount * kChunkSize);
  ASSERT_TRUE(store.open().ok());
  const std::uint64_t size = kChunkCount / 2 * kChunkSize;
  ASSERT_TRUE(store->create_replica(kStandbyId, size, "").ok());
  ASSERT_TRUE(
      store->add_snapshot(kStandbyId, {.id = SnapshotId(1), .sequence = Sequence(7), .size = size})
          .ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(store->set_replica_reserved(kStandbyId, false)));
  store->delete_snapshot({kStandbyId, SnapshotId(1)});
  ASSERT_TRUE(store->add_snapshot(kStandbyId, {.id = SnapshotId(1), .size = size}).ok());
  ASSERT_TRUE(store->set_replica_reserved(kStandbyId, false).ok());
  store.flush();
  ASSERT_TRUE(store.restart().ok());
  EXPECT_EQ(store->get_provisioned_bytes(), 4 * kChunkSize);
}

TEST_F(UnreservedReplicaTest, RowsBeyondItsCommittedBytesAreCountedAcrossRestarts) {
  SimulatedStore store(kChunkCount * kChunkSize);
  create_replicas(store);
  for (std::uint64_t index = 0; index < 10; ++index)
    store.write(kStandbyId, index * kChunkSize, {1});
  ASSERT_TRUE(store.flush());
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_EQ(store->get_unreserved_row_bytes(), 10 * kChunkSize - kMiB);
    ASSERT_TRUE(store.restart().ok());
    store.run_until_idle();
  }
  store->delete_replica(kMemberId);
  ASSERT_TRUE(store->set_replica_reserved(kStandbyId, true).ok());
  EXPECT_EQ(store->get_unreserved_row_bytes(), 0);
  ASSERT_TRUE(store->set_replica_reserved(kStandbyId, false).ok());
  store->delete_replica(kStandbyId);
  EXPECT_EQ(store->get_unreserved_row_bytes(), 0);
}

TEST_F(UnreservedReplicaTest, IsEvictedOnlyForTheRowsThatAMutationCreates) {
  SimulatedStore store(kChunkCount * kChunkSize);
  create_replicas(store);
  store->set_eviction_handler([&] { store->delete_replica(kStandbyId); });
  for (const std::uint64_t index : {0, 1}) store.write(kMemberId, index * kChunkSize, {1});
  ASSERT_TRUE(store->set_credit(kMemberId, 4 * kChunkSize, /*is_overcommitted=*/false).ok());
  ASSERT_TRUE(store->create_snapshot({kMemberId, SnapshotId(1)}, "").ok());
  for (std::uint64_t index = 0; index < kReplicaChunkCount; ++index)
    store.write(kStandbyId, index * kChunkSize, {2});
  store->write_zeros(kMemberId, {kChunkSize, (kReplicaChunkCount - 1) * kChunkSize});
  store.write(kMemberId, 2 * kChunkSize, {3});
  ASSERT_EQ(store->get_unused_bytes(), 0);
  store.write(kMemberId, 2 * kChunkSize, {4});
  EXPECT_NE(store->find_replica(kStandbyId), nullptr);
  store->write_zeros(kMemberId, {0, kChunkSize});
  EXPECT_EQ(store->find_replica(kStandbyId), nullptr);
}

TEST_F(UnreservedReplicaTest, IsEvictedOnlyWhenAWriteLacksSpaceAlsoAcrossPowerLosses) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    SimulatedStore store(kChunkCount * kChunkSize, seed);
    create_replicas(store);
    const auto draw_tags = [&] {
      return Tags(random() % 2 == 0 ? 1 : kChunkSize / kBlockSize, 1 + random() % 1000);
    };
    const std::uint64_t standby_chunk_count = 10 + random() % 50;
    for (std::uint64_t index = 0; index < standby_chunk_count; ++index)
      store.write(kStandbyId, index * kChunkSize, draw_tags());

    std::vector<Tags> expected;
    while (expected.size() < kReplicaChunkCount) {
      store->set_eviction_handler([&] { store->delete_replica(kStandbyId); });
      ASSERT_TRUE(store.flush());
      const Tags tags = draw_tags();
      store.write(kMemberId, expected.size() * kChunkSize, tags);
      EXPECT_EQ(store->find_replica(kStandbyId) != nullptr,
                standby_chunk_count + expected.size() < kChunkCount);
      if (random() % 4 == 0) {
        store.world.run_for(std::chrono::microseconds(random() % 2000));
        ASSERT_TRUE(store.restart().ok());
      }
      if (store->find_replica(kMemberId)->last_sequence > expected.size()) expected.push_back(tags);
    }
    store.run_until_idle();
    ASSERT_TRUE(store.restart().ok());
    for (std::size_t index = 0; index < expected.size(); ++index) {
      EXPECT_EQ(store.read(kMemberId, index * kChunkSize, expected[index].size()), expected[index]);
    }
  }
}

}  // namespace
}  // namespace bulkhead::storage
