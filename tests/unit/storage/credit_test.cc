#include <gtest/gtest.h>

#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

class StoreCreditTest : public testing::Test {
 protected:
  static constexpr PairId kThinId{1};
  static constexpr PairId kOtherId{2};
  static constexpr std::uint64_t kRowCount = 64;
  static constexpr std::uint64_t kThinSize = 48 * kChunkSize;

  void SetUp() override {
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kThinId, kThinSize, "", /*head_limit=*/2 * kMiB).ok());
  }

  void write_chunks(PairId id, std::uint64_t first_index, std::uint64_t count) {
    for (std::uint64_t index = first_index; index < first_index + count; ++index)
      store_.write(id, index * kChunkSize, {index + 1});
  }

  // A standby of 32 chunks, which the provisioned capacity has no room for.
  void create_standby(std::uint64_t row_count) {
    ASSERT_TRUE(store_->create_replica(kOtherId, kMiB, "").ok());
    ASSERT_TRUE(store_->set_replica_reserved(kOtherId, false).ok());
    ASSERT_TRUE(store_->grow_replica(kOtherId, 32 * kChunkSize).ok());
    write_chunks(kOtherId, 0, row_count);
  }

  SimulatedStore store_{kRowCount * kChunkSize};
};

TEST_F(StoreCreditTest, OnlyNewRowsOfTheHeadUseTheCredit) {
  write_chunks(kThinId, 0, 3);
  write_chunks(kThinId, 0, 3);
  store_->write_zeros(kThinId, {0, kThinSize});
  EXPECT_EQ(store_->get_credit(kThinId), 5 * kChunkSize);
  ASSERT_TRUE(store_->create_snapshot({kThinId, SnapshotId(1)}, "").ok());
  write_chunks(kThinId, 0, 3);
  EXPECT_EQ(store_->get_credit(kThinId), 5 * kChunkSize);
  EXPECT_EQ(store_->get_committed_bytes(), 11 * kChunkSize);
}

TEST_F(StoreCreditTest, ThinReplicaKeepsItsProvisionedSize) {
  EXPECT_EQ(store_->get_physical_free_bytes(), 56 * kChunkSize);
  EXPECT_EQ(store_->get_free_bytes(), 16 * kChunkSize);
  EXPECT_TRUE(absl::IsResourceExhausted(store_->create_replica(kOtherId, 17 * kChunkSize, "")));
  EXPECT_TRUE(absl::IsResourceExhausted(store_->grow_replica(kThinId, 65 * kChunkSize)));
  ASSERT_TRUE(store_->create_replica(kOtherId, 16 * kChunkSize, "").ok());
  ASSERT_TRUE(store_->set_credit(kThinId, kThinSize, /*is_overcommitted=*/false).ok());
  EXPECT_EQ(store_->get_credit(kThinId), std::nullopt);
  EXPECT_EQ(store_->get_physical_free_bytes(), 0);
}

TEST_F(StoreCreditTest, OvercommittedReplicaNeedsOnlyItsRowsAndItsCredit) {
  create_standby(/*row_count=*/20);
  EXPECT_FALSE(store_->set_replica_reserved(kOtherId, true).ok());
  EXPECT_FALSE(store_->set_credit(kOtherId, 4 * kChunkSize, /*is_overcommitted=*/false).ok());
  ASSERT_TRUE(store_->set_credit(kOtherId, 4 * kChunkSize, /*is_overcommitted=*/true).ok());
  EXPECT_EQ(store_->get_physical_free_bytes(), 32 * kChunkSize);
  EXPECT_FALSE(store_->set_credit(kThinId, 41 * kChunkSize, /*is_overcommitted=*/false).ok());
  ASSERT_TRUE(store_->set_credit(kThinId, 40 * kChunkSize, /*is_overcommitted=*/false).ok());

  store_->set_eviction_handler([] { FAIL() << "a member was to be evicted"; });
  write_chunks(kThinId, 0, 40);
  write_chunks(kOtherId, 20, 4);
  EXPECT_EQ(store_->get_unused_bytes(), 0);
  EXPECT_EQ(store_->compute_uncredited_bytes(kOtherId, {22 * kChunkSize, kMiB}, false),
            2 * kChunkSize);

  store_->delete_replica(kThinId);
  ASSERT_TRUE(store_->set_replica_reserved(kOtherId, true).ok());
  EXPECT_EQ(store_->get_overcommitted_bytes(), 0);
  EXPECT_EQ(store_->get_provisioned_bytes(), 32 * kChunkSize);
}

TEST_F(StoreCreditTest, ReservationGrowsWithACopyAndWithARevert) {
  write_chunks(kThinId, 0, 2);
  ASSERT_TRUE(store_->create_snapshot({kThinId, SnapshotId(1)}, "").ok());
  write_chunks(kThinId, 2, 10);
  EXPECT_EQ(store_->get_credit(kThinId), 0);
  ASSERT_TRUE(store_->create_snapshot({kThinId, SnapshotId(2)}, "").ok());
  ASSERT_TRUE(store_->revert_replica({kThinId, SnapshotId(1)}).ok());
  ASSERT_TRUE(store_->set_credit(kThinId, 2 * kChunkSize, /*is_overcommitted=*/false).ok());
  ASSERT_TRUE(store_->revert_replica({kThinId, SnapshotId(2)}).ok());
  EXPECT_EQ(store_->get_credit(kThinId), 0);
  EXPECT_EQ(store_->get_committed_bytes(), 12 * kChunkSize);
}

TEST_F(StoreCreditTest, TrimOfACloneNeedsRowsToHideItsOrigin) {
  write_chunks(kThinId, 0, 8);
  const ImageId origin(kThinId, SnapshotId(1));
  ASSERT_TRUE(
      store_->add_snapshot(kThinId, {.id = origin.snapshot_id, .size = 8 * kChunkSize}).ok());
  ASSERT_TRUE(store_->clone_replica(origin, kOtherId, 8 * kChunkSize, "").ok());
  ASSERT_TRUE(store_->set_credit(kOtherId, kMiB, /*is_overcommitted=*/false).ok());
  EXPECT_EQ(store_->compute_uncredited_bytes(kThinId, {0, kThinSize}, /*is_trim=*/true), 0);
  EXPECT_EQ(store_->compute_uncredited_bytes(kOtherId, {0, 2 * kMiB}, /*is_trim=*/true), kMiB);
  store_->write_zeros(kOtherId, {0, 3 * kChunkSize});
  EXPECT_EQ(store_->get_credit(kOtherId), kChunkSize);
}

TEST_F(StoreCreditTest, ReservationsSurviveReplayAndCheckpoint) {
  write_chunks(kThinId, 0, 3);
  create_standby(/*row_count=*/20);
  ASSERT_TRUE(store_->set_credit(kOtherId, 4 * kChunkSize, /*is_overcommitted=*/true).ok());
  ASSERT_TRUE(store_.flush());
  for (const char* source : {"log", "manifest"}) {
    SCOPED_TRACE(source);
    ASSERT_TRUE(store_.restart().ok());
    EXPECT_EQ(store_->get_credit(kThinId), 5 * kChunkSize);
    EXPECT_EQ(store_->get_credit(kOtherId), 4 * kChunkSize);
    EXPECT_EQ(store_->find_replica(kThinId)->size, kThinSize);
    EXPECT_EQ(store_->get_overcommitted_bytes(), 28 * kChunkSize);
    EXPECT_EQ(store_->get_committed_bytes(), 32 * kChunkSize);
    store_.run_until_idle();
  }
}

TEST_F(StoreCreditTest, ManifestHoldsTheLargestThinReplica) {
  create_standby(/*row_count=*/1);
  ASSERT_TRUE(store_->grow_replica(kOtherId, kMaxVolumeSize).ok());
  ASSERT_TRUE(store_->set_credit(kOtherId, 9 * kChunkSize, /*is_overcommitted=*/true).ok());
  store_.run_until_idle();
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_EQ(store_->find_replica(kOtherId)->size, kMaxVolumeSize);
  EXPECT_EQ(store_->get_credit(kOtherId), 9 * kChunkSize);
}

}  // namespace
}  // namespace bulkhead::storage
