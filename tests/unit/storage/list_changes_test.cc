#include <gtest/gtest.h>

#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr PairId kPair(7);
constexpr ByteRange kAllBlocks{0, 8 * kGiB};

class ListChangesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kPair, kAllBlocks.length, "").ok());
  }

  std::vector<Change> list_changes(std::uint64_t base, ByteRange range = kAllBlocks) {
    return store_.list_changes(kPair, Sequence(base), range).changes;
  }

  SimulatedStore store_{kAllBlocks.length};
};

TEST_F(ListChangesTest, ListsWritesAndTrimsAfterTheBaseAcrossRestarts) {
  for (std::uint64_t index = 0; index < 4; ++index) {
    store_.write(kPair, index * kChunkSize, Tags(kChunkSize / kBlockSize, 1));
  }
  store_->write_zeros(kPair, {kChunkSize, 2 * kChunkSize});
  const Change first_write{{0, kChunkSize}, Sequence(1)};
  const Change trim{{kChunkSize, 2 * kChunkSize}, Sequence(5), true};
  const Change last_write{{3 * kChunkSize, kChunkSize}, Sequence(4)};
  // From the log, and then from a checkpoint.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(store_.flush());
    ASSERT_TRUE(store_.restart().ok());
    EXPECT_EQ(list_changes(0), (std::vector{first_write, trim, last_write}));
    EXPECT_EQ(list_changes(1), (std::vector{trim, last_write}));
    EXPECT_EQ(list_changes(4), std::vector{trim});
    EXPECT_TRUE(list_changes(5).empty());
    EXPECT_EQ(store_->get_stored_bytes(kPair), 2 * kChunkSize);
    EXPECT_EQ(store_->find_replica(kPair)->oldest_listable_sequence, 0);
    store_.run_until_idle();
  }
}

TEST_F(ListChangesTest, ListsScatteredWritesAndPartialTrimsByBlock) {
  store_.write(kPair, 0, Tags(kChunkSize / kBlockSize, 1));
  store_.write(kPair, 3 * kBlockSize, {2});
  store_->write_zeros(kPair, {7 * kBlockSize, 2 * kBlockSize});
  const Change write{{3 * kBlockSize, kBlockSize}, Sequence(3)};
  const Change trim{{7 * kBlockSize, 2 * kBlockSize}, Sequence(3)};
  store_.run_until_idle();
  EXPECT_EQ(list_changes(1), (std::vector{write, trim}));
  EXPECT_EQ(list_changes(2), std::vector{trim});
  ASSERT_TRUE(store_.restart().ok());
  store_.write(kPair, 0, {3});
  EXPECT_EQ(list_changes(2), (std::vector<Change>{{{0, kChunkSize}, Sequence(4)}}));
  EXPECT_EQ(list_changes(3), (std::vector<Change>{{{0, kBlockSize}, Sequence(4)}}));
}

TEST_F(ListChangesTest, ListsASmallMultipleOfTheRecentWritesToAnOftenWrittenChunk) {
  sim::Random random(1);
  std::vector<std::uint64_t> offsets;
  std::uint64_t listed_bytes = 0;
  std::uint64_t written_bytes = 0;
  for (std::uint64_t sequence = 1; sequence <= 2000; ++sequence) {
    store_.write(kPair, offsets.emplace_back(round_down(random.draw_below(kChunkSize), kBlockSize)),
                 {sequence});
    store_->commit(kPair, Sequence(sequence));
    if (sequence < 100) continue;
    const std::uint64_t count = random.draw_between(1, 8);
    std::uint64_t mask = 0;
    for (const Change& change : list_changes(sequence - count)) {
      mask |= compute_block_mask(0, change.range);
      listed_bytes += change.range.length;
    }
    written_bytes += count * kBlockSize;
    for (const std::uint64_t offset : std::span(offsets).last(count)) {
      ASSERT_NE(mask & compute_block_mask(0, {offset, kBlockSize}), 0) << sequence;
    }
  }
  EXPECT_LT(listed_bytes, 2 * written_bytes);
}

TEST_F(ListChangesTest, ClipsChangesToTheRange) {
  store_.write(kPair, kChunkSize - kBlockSize, {1, 2});
  const ByteRange range{kBlockSize, kChunkSize};
  EXPECT_EQ(list_changes(0, range), (std::vector<Change>{{range, Sequence(1)}}));
}

TEST_F(ListChangesTest, PageEndsAfterBoundedWorkAlthoughItIsEmpty) {
  for (std::uint64_t offset = 0; offset < kAllBlocks.length; offset += kChunkSize) {
    store_->install_blocks(kPair, offset, make_content(offset, {0}), Sequence(1));
  }
  store_->reset_sequence(kPair, Sequence(1), Sequence());
  const ByteRange last_chunk{kAllBlocks.length - kChunkSize, kChunkSize};
  store_.write(kPair, last_chunk.offset, {1});
  const ChangePage page = store_.list_changes(kPair, Sequence(1), kAllBlocks);
  EXPECT_TRUE(page.changes.empty());
  ASSERT_EQ(page.end_offset, 4 * kGiB);
  EXPECT_EQ(list_changes(1, {page.end_offset, 4 * kGiB}),
            (std::vector<Change>{{{last_chunk.offset, kBlockSize}, Sequence(2)}}));
}

TEST_F(ListChangesTest, InstalledTrimReplacesTheChunkAndItsVersion) {
  for (const std::uint64_t index : {0, 1}) store_.write(kPair, index * kChunkSize, {1});
  store_->install_blocks(kPair, 0, {}, Sequence(7));
  store_->install_blocks(kPair, kChunkSize, {}, Sequence());
  store_->install_blocks(kPair, 2 * kChunkSize, {}, Sequence(8));
  store_->reset_sequence(kPair, Sequence(9), Sequence(3));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(store_.flush());
    ASSERT_TRUE(store_.restart().ok());
    EXPECT_EQ(list_changes(3),
              (std::vector<Change>{{{0, kChunkSize}, Sequence(7), true},
                                   {{2 * kChunkSize, kChunkSize}, Sequence(8), true}}));
    EXPECT_EQ(store_->get_stored_bytes(kPair), 0);
    store_.run_until_idle();
  }
}

// An empty page that reached the end of the range would state that nothing has changed.
TEST_F(ListChangesTest, RequestThatBecomesInvalidDescribesNothing) {
  const ImageId snapshot(kPair, SnapshotId(1));
  const ByteRange range{kChunkSize, kChunkSize};
  ASSERT_TRUE(store_->create_snapshot(snapshot, "").ok());
  store_.write(kPair, range.offset, Tags(1, 1));
  std::vector<std::uint64_t> end_offsets;
  const auto on_page = [&](const ChangePage& page) { end_offsets.push_back(page.end_offset); };
  store_->list_differences(kPair, snapshot, range, on_page);
  store_->list_changes(kPair, Sequence(1), range, on_page);
  store_->delete_snapshot(snapshot);
  store_->reset_sequence(kPair, Sequence(5), Sequence(5));
  store_.run_until_idle();
  EXPECT_EQ(end_offsets, std::vector(2, range.offset));
}

TEST_F(ListChangesTest, CopyCannotListFromBeforeTheTrimsThatItHasReceived) {
  store_->reset_sequence(kPair, Sequence(12), Sequence(9));
  EXPECT_EQ(store_->find_replica(kPair)->oldest_listable_sequence, 9);
  EXPECT_DEATH(list_changes(8), "");
}

}  // namespace
}  // namespace bulkhead::storage
