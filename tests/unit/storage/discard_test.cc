#include <gtest/gtest.h>

#include <functional>

#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

// A file system that overwrites in place. While it is full, only a write of the superblock
// completes.
class InPlaceDisk final : public Disk {
 public:
  explicit InPlaceDisk(Disk& disk) : disk_(disk) {}

  void fill() { is_full_ = true; }
  [[nodiscard]] bool is_full() const override { return is_full_; }
  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override {
    if (!is_full_ || offset == 0)
      disk_.write(offset, std::move(buffers), durability, std::move(completion));
  }
  [[nodiscard]] std::uint64_t get_size() const override { return disk_.get_size(); }
  void read(std::uint64_t offset, Buffer buffer, Completion completion) override {
    disk_.read(offset, std::move(buffer), std::move(completion));
  }
  void flush(Completion completion) override { disk_.flush(std::move(completion)); }
  [[nodiscard]] bool can_discard() const override { return true; }
  void discard(std::vector<ByteRange> ranges, DiscardCompletion completion) override {
    disk_.discard(std::move(ranges), std::move(completion));
  }

 private:
  Disk& disk_;
  bool is_full_ = false;
};

class DiscardTest : public testing::Test {
 protected:
  static constexpr PairId kLargeId{1};
  static constexpr PairId kSmallId{2};
  static constexpr std::uint64_t kLargeSize = 16 * kMiB;

  void SetUp() override {
    store_.medium.get_options().can_discard = true;
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kLargeId, kLargeSize, "").ok());
    ASSERT_TRUE(store_->create_replica(kSmallId, kMiB, "").ok());
    store_.write(kSmallId, 0, Tags(kBlocksPerChunk, 2));
    for (std::uint64_t offset = 0; offset < kLargeSize; offset += kChunkSize) {
      store_.write(kLargeId, offset, Tags(kBlocksPerChunk, 1));
    }
    store_.run_until_idle();
    ASSERT_EQ(count_large_bytes(), kLargeSize);
  }

  // Also makes the discards durable, with the flush of a restart.
  std::uint64_t count_large_bytes() {
    store_.run_until_idle();
    store_.kill();
    store_.medium.get_options().is_full = false;
    EXPECT_TRUE(store_.open().ok());
    EXPECT_EQ(store_.read(kSmallId, 0, kBlocksPerChunk), Tags(kBlocksPerChunk, 2));
    return store_.find_blocks(1).size() * kBlockSize;
  }

  SimulatedStore store_{512 * kMiB};
};

TEST_F(DiscardTest, ReturnsTrimmedAndDeletedChunks) {
  store_->write_zeros(kLargeId, {0, kLargeSize / 2});
  EXPECT_EQ(count_large_bytes(), kLargeSize / 2);
  store_->delete_replica(kLargeId);
  EXPECT_EQ(count_large_bytes(), 0);
}

TEST_F(DiscardTest, DiscardsEachFreeExtentOnceAtABoundedRate) {
  const std::uint64_t& total = store_.medium.get_counters().discarded_bytes;
  const std::uint64_t initial = total;
  store_.world.run_for(std::chrono::seconds(1));
  EXPECT_LE(total - initial, 320 * kMiB);
  store_.run_until_idle();
  const std::uint64_t after_pass = total;
  EXPECT_GE(after_pass - initial, 480 * kMiB);
  store_.run_until_idle();
  EXPECT_EQ(total, after_pass);
}

TEST_F(DiscardTest, FullDiskGetsBackAPurgedReplicaWithoutAnyWrite) {
  store_.medium.get_options().is_full = true;
  for (int i = 0; i < 3; ++i) {  // Each leaves a generation that awaits its checkpoint.
    store_.write(kSmallId, kChunkSize, {3});
    store_.run_until_idle();
  }
  store_->purge_replica(kLargeId);
  EXPECT_EQ(count_large_bytes(), 0);
}

TEST_F(DiscardTest, FullDiskKeepsAnEvictedReplicaUntilTheDeletionIsDurable) {
  store_.medium.get_options().is_full = true;
  store_->delete_replica(kLargeId);
  EXPECT_EQ(count_large_bytes(), kLargeSize);
}

TEST_F(DiscardTest, EvictionThatCannotBeRecordedKeepsItsDataAndDelaysNoPurge) {
  ASSERT_TRUE(store_->create_replica(PairId(3), kMiB, "").ok());
  store_.write(PairId(3), 0, Tags(kBlocksPerChunk, 3));
  store_.run_until_idle();
  store_.medium.get_options().is_full = true;
  store_->delete_replica(PairId(3));
  store_->purge_replica(kLargeId);
  EXPECT_EQ(count_large_bytes(), 0);
  EXPECT_EQ(store_.find_blocks(3).size(), kBlocksPerChunk);
}

class InPlaceDiscardTest : public DiscardTest {
 protected:
  InPlaceDiscardTest() {
    store_.wrap_disk = [this](Disk& disk) -> Disk& { return disk_.emplace(disk); };
  }
  void TearDown() override { store_.kill(); }

  std::optional<InPlaceDisk> disk_;
};

TEST_F(InPlaceDiscardTest, FullDiskGetsBackAnEvictedReplicaThatNoCrashBringsBack) {
  disk_->fill();
  store_->delete_replica(kLargeId);
  EXPECT_EQ(count_large_bytes(), 0);
  EXPECT_EQ(store_->find_replica(kLargeId), nullptr);

  ASSERT_TRUE(store_->create_replica(kLargeId, kMiB, "").ok());
  ASSERT_TRUE(store_.flush());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_NE(store_->find_replica(kLargeId), nullptr);
}

TEST_F(InPlaceDiscardTest, PowerLossDuringAnEvictionOnAFullDiskLeavesTheReplicaWholeOrDeleted) {
  for (Duration delay{}; store_->find_replica(kLargeId) != nullptr;
       delay += std::chrono::milliseconds(23)) {
    ASSERT_LT(delay, std::chrono::seconds(10));
    ASSERT_EQ(store_.find_blocks(1).size() * kBlockSize, kLargeSize);
    disk_->fill();
    store_->delete_replica(kLargeId);
    store_.world.run_for(delay);
    store_.lose_power();
    ASSERT_TRUE(store_.open().ok());
  }
}

TEST_F(InPlaceDiscardTest, EvictionOfAReplicaWhoseCreationIsLostDeletesNoLaterOne) {
  disk_->fill();
  ASSERT_TRUE(store_->create_replica(PairId(3), kMiB, "").ok());
  store_->delete_replica(PairId(3));
  store_.run_until_idle();
  ASSERT_TRUE(store_.restart().ok());
  ASSERT_TRUE(store_->create_replica(PairId(4), kMiB, "").ok());
  ASSERT_TRUE(store_.flush());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_NE(store_->find_replica(PairId(4)), nullptr);
}

// The parameter is the number of steps that are durable when the file system fills.
class ReplacedByCloneTest : public InPlaceDiscardTest, public testing::WithParamInterface<int> {};

TEST_P(ReplacedByCloneTest, PowerLossOnAFullDiskKeepsTheReplicaOrItsClone) {
  constexpr PairId kCloneId{3};
  const ImageId snapshot(kLargeId, SnapshotId(1));
  const std::vector<std::function<void()>> steps{
      [&] { ASSERT_TRUE(store_->create_snapshot(snapshot, "").ok()); },
      [&] { ASSERT_TRUE(store_->clone_replica(snapshot, kCloneId, kLargeSize, "").ok()); },
      [&] { store_->delete_snapshot(snapshot); }, [&] { store_->delete_replica(kLargeId); },
      [&] { ASSERT_TRUE(store_->create_replica(kLargeId, kLargeSize, "").ok()); }};
  for (int index = 0; index < std::ssize(steps); ++index) {
    if (index == GetParam()) {
      ASSERT_TRUE(store_.flush());
      disk_->fill();
    }
    steps[index]();
  }
  store_.run_until_idle();
  store_.lose_power();
  ASSERT_TRUE(store_.open().ok());
  const PairId id = store_->find_replica(kCloneId) != nullptr ? kCloneId : kLargeId;
  ASSERT_NE(store_->find_replica(id), nullptr);
  EXPECT_EQ(store_.read(id, 0, kBlocksPerChunk), Tags(kBlocksPerChunk, 1));
  EXPECT_EQ(count_large_bytes(), kLargeSize);
}

INSTANTIATE_TEST_SUITE_P(DurableStepCount, ReplacedByCloneTest, testing::Range(0, 5));

TEST_F(DiscardTest, FullDiskGetsBackWhatNoCloneOfAPurgedReplicaReads) {
  const ImageId snapshot(kLargeId, SnapshotId(1));
  store_->write_zeros(kLargeId, {kMiB, kLargeSize - kMiB});
  ASSERT_TRUE(store_->create_snapshot(snapshot, "").ok());
  ASSERT_TRUE(store_->clone_replica(snapshot, PairId(3), kLargeSize, "").ok());
  for (std::uint64_t offset = 0; offset < kLargeSize; offset += kChunkSize)
    store_.write(kLargeId, offset, Tags(kBlocksPerChunk, 1));
  ASSERT_EQ(count_large_bytes(), kLargeSize + kMiB);
  store_.medium.get_options().is_full = true;
  store_->purge_replica(kLargeId);
  EXPECT_EQ(count_large_bytes(), kMiB);
  EXPECT_EQ(store_.read(PairId(3), 0, kBlocksPerChunk), Tags(kBlocksPerChunk, 1));
}

TEST_F(DiscardTest, FullDiskKeepsWhatACloneOfAPurgedReplicaReads) {
  const ImageId snapshot(kLargeId, SnapshotId(1));
  ASSERT_TRUE(store_->create_snapshot(snapshot, "").ok());
  ASSERT_TRUE(store_->clone_replica(snapshot, PairId(3), kLargeSize, "").ok());
  store_.run_until_idle();
  store_.medium.get_options().is_full = true;
  store_->purge_replica(kLargeId);
  store_.run_until_idle();
  store_->delete_replica(PairId(3));
  EXPECT_EQ(count_large_bytes(), kLargeSize);
}

}  // namespace
}  // namespace bulkhead::storage
