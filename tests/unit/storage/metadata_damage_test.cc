#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

// The first block of chunk `i` has the tag `i + 1`. The rows fill two table pages.
class MetadataDamageTest : public testing::Test {
 protected:
  static constexpr PairId kId{7};
  static constexpr std::uint64_t kChunkCount = 2ULL * kRowsPerTablePage;

  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kId, geometry_.capacity, "").ok());
    for (Tag i = 0; i < kChunkCount; ++i) store_.write(kId, i * kChunkSize, {i + 1});
    store_.run_until_idle();
  }

  void zero_block(std::uint64_t offset) {
    store_.medium.write(offset, Buffer::allocate_zeroed(kBlockSize).as_span(), /*is_durable=*/true);
  }

  std::uint64_t count_lost_chunks(Tag lost_tag) {
    std::uint64_t count = 0;
    for (Tag i = 0; i < kChunkCount; ++i) {
      const Tag tag = store_.read(kId, i * kChunkSize, 1).front();
      EXPECT_THAT(tag, testing::AnyOf(i + 1, lost_tag));
      count += tag == lost_tag ? 1 : 0;
    }
    return count;
  }

  // Logs three batches, and returns the disk offset of the second one's data block.
  std::uint64_t log_three_writes() {
    for (Tag i = 1; i <= 3; ++i) {
      store_.write(kId, i * kBlockSize, {1000 + i});
      EXPECT_TRUE(store_.flush());
    }
    store_.lose_power();
    return store_.find_blocks(1002).at(0);
  }

  [[nodiscard]] std::uint64_t get_table_slot_offset(std::uint64_t slot) const {
    return geometry_.get_table_offset() + slot * geometry_.get_table_page_count() * kBlockSize;
  }

  [[nodiscard]] std::uint64_t get_checksum_slot_offset(std::uint64_t slot) const {
    return geometry_.get_checksum_offset() +
           slot * geometry_.get_checksum_page_count() * kBlockSize;
  }

  Geometry geometry_ = Geometry::compute(kChunkCount * kChunkSize);
  SimulatedStore store_{geometry_.capacity};
  std::vector<std::string> losses_;
};

TEST_F(MetadataDamageTest, NoSingleBlockOfMetadataCostsData) {
  store_.lose_power();
  const sim::Medium::Image image = store_.medium.get_image();
  for (const auto& [offset, block] : image) {
    const bool is_log = offset >= kSuperblockAreaSize && offset < geometry_.get_manifest_offset(0);
    if (is_log || offset >= geometry_.get_extent_offset(0)) continue;
    for (const bool is_unreadable : {false, true}) {
      store_.lose_power();
      store_.medium.restore(image);
      is_unreadable ? store_.medium.make_unreadable(offset) : zero_block(offset);
      ASSERT_TRUE(store_.open().ok()) << offset;
      EXPECT_EQ(count_lost_chunks(kBadBlock), 0) << offset;
    }
  }
}

TEST_F(MetadataDamageTest, BothCopiesOfAChecksumPageCostOnlyItsBlocks) {
  store_.lose_power();
  for (const std::uint64_t slot : {0, 1}) zero_block(get_checksum_slot_offset(slot));
  ASSERT_TRUE(store_.open().ok());
  EXPECT_EQ(count_lost_chunks(kBadBlock), kRowsPerChecksumPage);
}

TEST_F(MetadataDamageTest, ScrubRestoresEitherCopyOfAChecksumPage) {
  for (const std::uint64_t slot : {0, 1, 1, 0}) {
    zero_block(get_checksum_slot_offset(slot));
    store_->scrub_metadata();
    store_.run_until_idle();
    ASSERT_TRUE(store_.restart().ok());
    const sim::Medium::Image image = store_.medium.get_image();
    zero_block(get_checksum_slot_offset(1 - slot));
    EXPECT_EQ(count_lost_chunks(kBadBlock), 0) << slot;
    store_.lose_power();
    store_.medium.restore(image);
    ASSERT_TRUE(store_.open().ok());
  }
}

TEST_F(MetadataDamageTest, RestoredChecksumPageDoesNotReplaceALaterOne) {
  for (Tag round = 0; round < 40; ++round) {
    zero_block(get_checksum_slot_offset(round / 2 % 2));  // Each write changes the current slot.
    store_->scrub_metadata();
    store_.world.run_for(round * std::chrono::milliseconds(20));
    store_.write(kId, kBlockSize, {1000 + round});
    store_.run_until_idle();
    ASSERT_TRUE(store_.restart().ok());
    const sim::Medium::Image& image = store_.medium.get_image();
    EXPECT_EQ(*image.at(get_checksum_slot_offset(0)), *image.at(get_checksum_slot_offset(1)));
    ASSERT_EQ(store_.read(kId, 0, 2), (Tags{1, 1000 + round}));
  }
}

TEST_F(MetadataDamageTest, OpeningRestoresADamagedCopy) {
  for (const std::uint64_t slot : {0, 1, 0}) {
    store_.lose_power();
    zero_block(slot * kBlockSize);
    zero_block(geometry_.get_manifest_offset(slot));
    zero_block(get_table_slot_offset(slot));
    ASSERT_TRUE(store_.open().ok());
    EXPECT_EQ(count_lost_chunks(kBadBlock), 0);
  }
}

TEST_F(MetadataDamageTest, ScrubOfIntactMetadataWritesNothing) {
  const std::uint64_t write_count = store_.medium.get_counters().write_count;
  store_->scrub_metadata();
  store_.run_until_idle();
  EXPECT_EQ(store_.medium.get_counters().write_count, write_count);
}

TEST_F(MetadataDamageTest, ScrubReplacesBothCopies) {
  for (const auto& offsets :
       {std::array<std::uint64_t, 2>{0, kBlockSize},
        {geometry_.get_manifest_offset(0), geometry_.get_manifest_offset(1)},
        {get_table_slot_offset(0) + kBlockSize, get_table_slot_offset(1) + kBlockSize}}) {
    for (const bool is_unreadable : {false, true}) {
      for (const std::uint64_t offset : offsets)
        is_unreadable ? store_.medium.make_unreadable(offset) : zero_block(offset);
      store_->scrub_metadata();
      store_.run_until_idle();
      ASSERT_TRUE(store_.restart().ok()) << offsets[0];
      EXPECT_EQ(count_lost_chunks(kBadBlock), 0);
    }
  }
}

TEST_F(MetadataDamageTest, ScrubReplacesOneCopyBeforeTheOtherIsDamaged) {
  for (const std::uint64_t slot : {0, 1, 1, 0}) {
    zero_block(get_table_slot_offset(slot));
    store_->scrub_metadata();
    store_.run_until_idle();
    zero_block(get_table_slot_offset(1 - slot));
    ASSERT_TRUE(store_.restart().ok()) << slot;
  }
}

// Its pages are in the overlay, which a busy store does not merge.
TEST_F(MetadataDamageTest, ScrubOfABusyStoreReplacesATablePageAndSurvivesAPowerLoss) {
  sim::Random random(1);
  const auto write_for = [&](Duration duration) {
    for (; duration > Duration::zero(); duration -= std::chrono::milliseconds(1)) {
      store_.write(kId, random.draw_below(kChunkCount) * kChunkSize + kBlockSize, {1000});
      store_->commit(kId, store_->find_replica(kId)->last_sequence);
      store_.world.run_for(std::chrono::milliseconds(1));
    }
  };
  for (int round = 0; round < 20; ++round) {
    write_for(std::chrono::milliseconds(500));
    zero_block(get_table_slot_offset(round % 2));
    store_->scrub_metadata();
    write_for(std::chrono::milliseconds(1500));
    zero_block(get_table_slot_offset(1 - round % 2));
    store_->scrub_metadata();
    write_for(random.draw_duration({}, std::chrono::seconds(1)));
    ASSERT_TRUE(store_.restart().ok()) << round;
    ASSERT_EQ(count_lost_chunks(kBadBlock), 0);
  }
}

TEST(DirectoryDamageTest, ScrubReplacesBothCopiesOfADirectoryBlock) {
  constexpr std::uint64_t kRowCount = kBlockSize / sizeof(Checksum) * kRowsPerChecksumPage;
  const Geometry geometry = Geometry::compute(kRowCount * kChunkSize);
  SimulatedStore store(geometry.capacity);
  ASSERT_TRUE(store.open().ok());
  ASSERT_TRUE(store->create_replica(PairId(1), geometry.capacity, "").ok());
  for (std::uint64_t i = 0; i < kRowCount; ++i) {
    store.write(PairId(1), i * kChunkSize, {1});
    store->commit(PairId(1), Sequence(i + 1));
  }
  for (int i = 0; i < 10; ++i) store.run_until_idle();
  for (const std::uint64_t slot : {0, 1}) {
    store.medium.corrupt_block(geometry.get_manifest_offset(slot) +
                               geometry.get_manifest_layout().checksum_directory_offset);
  }
  store->scrub_metadata();
  store.run_until_idle();
  ASSERT_TRUE(store.restart().ok());
  EXPECT_EQ(store.read(PairId(1), 0, 1), Tags{1});
}

TEST_F(MetadataDamageTest, SalvagesAllButATablePageWithoutACopy) {
  store_.lose_power();
  for (const std::uint64_t slot : {0, 1}) zero_block(get_table_slot_offset(slot));
  EXPECT_EQ(store_.open().code(), StatusCode::kDataLoss);
  store_.kill();
  ASSERT_TRUE(store_.open({.is_read_only = true, .salvage_losses = &losses_}).ok());
  EXPECT_THAT(losses_, testing::ElementsAre(testing::HasSubstr("page 0 of the chunk table")));
  EXPECT_EQ(count_lost_chunks(0), kRowsPerTablePage);
}

TEST_F(MetadataDamageTest, DataBlockInTheMiddleOfTheLogBecomesABadBlock) {
  zero_block(log_three_writes());
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(store_.restart().ok());
    EXPECT_EQ(store_.read(kId, 0, 4), (Tags{1, 1001, kBadBlock, 1003}));
    store_.run_until_idle();
  }
}

TEST_F(MetadataDamageTest, SalvagesTheLogUpToDamagedRecords) {
  zero_block(log_three_writes() - kBlockSize);
  EXPECT_EQ(store_.open().code(), StatusCode::kDataLoss);
  store_.kill();
  ASSERT_TRUE(store_.open({.is_read_only = true, .salvage_losses = &losses_}).ok());
  EXPECT_THAT(losses_, testing::ElementsAre(testing::HasSubstr("log batch")));
  EXPECT_EQ(store_.read(kId, 0, 4), (Tags{1, 1001, 0, 0}));
}

// The last batch's data lies over earlier batches' records, which are padded with zeros.
TEST_F(MetadataDamageTest, ZeroedBlockOverOldPaddingIsNotTakenForATornWrite) {
  for (std::uint64_t area = 0; area < kLogAreaCount; ++area) {
    for (int i = 0; i < 2; ++i) {
      store_->set_node_metadata("metadata");
      ASSERT_TRUE(store_.flush());
    }
    store_.run_until_idle();
  }
  store_.write(kId, 0, {1001});
  ASSERT_TRUE(store_.flush());
  store_.lose_power();
  zero_block(store_.find_blocks(1001).at(0));
  ASSERT_TRUE(store_.open().ok());
  EXPECT_TRUE(store_->get_log_damage());
}

}  // namespace
}  // namespace bulkhead::storage
