#include <gtest/gtest.h>

#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr PairId kVolumeId{1};
constexpr PairId kImageId{2};
constexpr PairId kOtherId{3};
constexpr SnapshotId kSnapshotId{7};
constexpr std::uint64_t kChunkCount = 20;
constexpr std::uint64_t kLastOffset = (kChunkCount - 1) * kChunkSize;

// The write with the sequence number n has stored the tag n at the start of chunk n - 1.
class RetainedImageTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kVolumeId, kChunkCount * kChunkSize, "").ok());
    fill_chunks(kVolumeId, 0, kChunkCount);
  }
  void fill_chunks(PairId id, std::uint64_t first_index, std::uint64_t end_index) {
    for (std::uint64_t i = first_index; i < end_index; ++i)
      store_.write(id, i * kChunkSize, {i + 1});
  }
  void retain_image() { ASSERT_TRUE(store_->retain_image(kVolumeId, kImageId, "record").ok()); }

  SimulatedStore store_{64 * kChunkSize};
};

TEST_F(RetainedImageTest, KeepsDataVersionsMarksAndUncommittedWritesThroughReplayAndCheckpoint) {
  store_->commit(kVolumeId, Sequence(kChunkCount - 1));
  const std::uint64_t marked_offset = kChunkSize;
  const BlockOrigin origin{Epoch(3), Sequence(2)};
  store_->mark_bad_blocks(kVolumeId, {&marked_offset, 1}, origin);
  retain_image();
  store_->reset_sequence(kVolumeId, Sequence(), Sequence());
  for (const std::uint64_t offset : {marked_offset, kLastOffset})
    store_->install_blocks(kVolumeId, offset, make_content(offset, {99}), Sequence(50));
  const auto check_image = [&] {
    const StoredReplica& image = *store_->find_replica(kImageId);
    EXPECT_TRUE(image.is_retained);
    EXPECT_EQ(image.metadata, "record");
    EXPECT_EQ(image.last_sequence, kChunkCount);
    ASSERT_EQ(image.uncommitted_writes.size(), 1);
    EXPECT_EQ(image.uncommitted_writes.front().range.offset, kLastOffset);
    EXPECT_EQ(store_->get_block_version(kImageId, kLastOffset), kChunkCount);
    EXPECT_EQ(store_->list_bad_blocks(kImageId, {0, image.size}, 9),
              (std::vector<BadBlock>{{marked_offset, origin}}));
    EXPECT_EQ(store_.read(kImageId, kLastOffset, 1), Tags{kChunkCount});
    EXPECT_EQ(store_.read(kVolumeId, kLastOffset, 1), Tags{99});
    EXPECT_EQ(store_->get_pinned_bytes(), 2 * kChunkSize);
  };
  check_image();
  ASSERT_TRUE(store_.flush());
  ASSERT_TRUE(store_.restart().ok());
  check_image();
  store_.run_until_idle();
  ASSERT_TRUE(store_.restart().ok());
  check_image();
}

TEST_F(RetainedImageTest, OutlivesItsReplicaAndFreesEverythingAtItsDeletion) {
  retain_image();
  store_->delete_replica(kVolumeId);
  store_.run_until_idle();
  EXPECT_EQ(store_->get_pinned_bytes(), kChunkCount * kChunkSize);
  EXPECT_EQ(store_.read(kImageId, kLastOffset, 1), Tags{kChunkCount});
  store_->delete_replica(kImageId);
  store_.run_until_idle();
  EXPECT_EQ(store_->get_free_bytes(), store_->get_capacity());
}

TEST_F(RetainedImageTest, IsNoVictimForTheTrimOfAnotherVolumeOnAFullStore) {
  retain_image();
  ASSERT_TRUE(store_->create_replica(kOtherId, 36 * kChunkSize, "").ok());
  fill_chunks(kOtherId, 0, 20);
  ASSERT_TRUE(store_->create_snapshot({kOtherId, kSnapshotId}, "").ok());
  fill_chunks(kOtherId, 20, 36);
  const ByteRange range{20 * kChunkSize, 16 * kChunkSize};
  ASSERT_LT(store_->get_unused_bytes(), range.length);
  store_->write_zeros(kOtherId, range);
  EXPECT_EQ(store_.read(kOtherId, range.offset, 1), Tags{0});
  EXPECT_EQ(store_.read(kImageId, 0, 1), Tags{1});
}

TEST_F(RetainedImageTest, TakesNoSnapshotSlot) {
  SimulatedStore large_store(4096 * kChunkSize);
  ASSERT_TRUE(large_store.open().ok());
  ASSERT_TRUE(large_store->create_replica(kVolumeId, kMiB, "").ok());
  for (std::uint64_t id = 1; id <= kMaxSnapshotCount; ++id)
    ASSERT_TRUE(large_store->create_snapshot({kVolumeId, SnapshotId(id)}, "").ok());
  EXPECT_TRUE(large_store->retain_image(kVolumeId, kImageId, "").ok());
  EXPECT_EQ(large_store->list_snapshots(kVolumeId).size(), kMaxSnapshotCount);
}

TEST_F(RetainedImageTest, KeepsTheReservationOfABlankReplica) {
  ASSERT_TRUE(store_->create_replica(kOtherId, 8 * kChunkSize, "").ok());
  ASSERT_TRUE(store_->retain_image(kOtherId, kImageId, "").ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(store_->set_replica_reserved(kOtherId, false)));
}

TEST_F(RetainedImageTest, IsRefusedWithoutSpaceAndCannotGrow) {
  ASSERT_TRUE(store_->create_replica(kOtherId, store_->get_free_bytes(), "").ok());
  EXPECT_TRUE(absl::IsResourceExhausted(store_->retain_image(kVolumeId, kImageId, "")));
  store_->delete_replica(kOtherId);
  retain_image();
  EXPECT_TRUE(absl::IsFailedPrecondition(store_->set_replica_reserved(kImageId, true)));
}

}  // namespace
}  // namespace bulkhead::storage
