#include "recovery/copy_schedule.h"

#include <gtest/gtest.h>

#include "tests/unit/storage/simulated_store.h"

namespace bulkhead {
namespace {

// Counts the work for a replica that stores 64 GiB.
class CopyScheduleTest : public testing::Test {
 protected:
  static constexpr PairId kPairId{7};
  static constexpr std::uint64_t kChunkCount = 1 << 18;
  static constexpr std::uint64_t kMaxPageStepCount = 4096;

  void SetUp() override {
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kPairId, kChunkCount * kChunkSize, "").ok());
    for (std::uint64_t index = 0; index < kChunkCount; ++index) {
      // An error marker takes no data block.
      store_->install_blocks(kPairId, index * kChunkSize,
                             storage::make_content(index * kChunkSize, {storage::kBadBlock}),
                             Sequence(1));
    }
    store_->reset_sequence(kPairId, Sequence(1), Sequence());
    schedule_.emplace(*store_, kPairId, [] {});
  }

  void answer_with_watermark(Sequence sequence) {
    pb::ChunkList list;
    list.set_end_index(kMaxChunkCount);
    *list.mutable_watermarks() = Watermarks({.sequence = sequence}).encode();
    ASSERT_TRUE(schedule_->add_candidate_list(list));
  }
  void list_page() {
    schedule_->list_changes();
    store_.world.run_for(std::chrono::microseconds(1));
  }
  std::uint64_t take_steps() {
    std::uint64_t count = 0;
    while (schedule_->take_step()) ++count;
    return count;
  }
  // Returns the number of steps.
  std::uint64_t finish_in_bounded_pages() {
    std::uint64_t total_count = 0;
    for (int page_count = 0; page_count < 1000 && !schedule_->is_finished(); ++page_count) {
      list_page();
      const std::uint64_t count = take_steps();
      EXPECT_LE(count, kMaxPageStepCount);
      total_count += count;
    }
    EXPECT_TRUE(schedule_->is_finished());
    return total_count;
  }

  storage::SimulatedStore store_{kChunkCount * kChunkSize};
  std::optional<CopySchedule> schedule_;
};

TEST_F(CopyScheduleTest, FullCopyListsOnlyABoundedPartAhead) {
  answer_with_watermark(Sequence());
  for (int count = 0; count < 100; ++count) list_page();
  EXPECT_EQ(schedule_->estimate_remaining_bytes(), kChunkCount * kChunkSize);
  EXPECT_EQ(take_steps(), kChunkCount / 4);
  EXPECT_EQ(finish_in_bounded_pages(), kChunkCount - kChunkCount / 4);
}

TEST_F(CopyScheduleTest, DeltaHasOneStepAndATrimOfEverythingIsListedInPages) {
  store_.write(kPairId, kGiB, {1});
  answer_with_watermark(Sequence(1));
  EXPECT_EQ(finish_in_bounded_pages(), 1);
  const ByteRange everything{0, kChunkCount * kChunkSize};
  schedule_->add_write(everything, store_->find_replica(kPairId)->last_sequence + 1);
  store_->write_zeros(kPairId, everything);
  EXPECT_EQ(finish_in_bounded_pages(), kChunkCount);
}

TEST_F(CopyScheduleTest, PassVouchesForNoWriteThatAStreamHolds) {
  answer_with_watermark(Sequence(1));
  EXPECT_EQ(finish_in_bounded_pages(), 0);
  schedule_->add_write({0, kBlockSize}, Sequence(2));
  store_.write(kPairId, 0, {1});
  schedule_->begin_stream();
  store_.write(kPairId, kGiB, {2});
  store_->commit(kPairId, Sequence(3));
  EXPECT_EQ(schedule_->take_step().value().progress, Watermarks::Span({.sequence = Sequence(2)}));
  EXPECT_TRUE(schedule_->is_finished());
}

}  // namespace
}  // namespace bulkhead
