#include "storage/engine/manifest_array.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <random>

#include "storage/engine/page_directory.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

TEST(ManifestArrayTest, RootAndChangedBlocksRestoreEveryValue) {
  constexpr std::uint64_t kValueLimit = 5 * kBlockSize / sizeof(std::uint64_t) + 7;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::mt19937_64 random(seed);
    const auto create_array = [] { return ManifestArray(kMiB, kValueLimit * sizeof(seed)); };
    ManifestArray array = create_array();
    std::map<std::uint64_t, Buffer> slot;
    std::vector<std::uint64_t> expected(kValueLimit);
    for (std::uint64_t checkpoint = 1; checkpoint <= 20; ++checkpoint) {
      for (std::uint64_t count = random() % 4; count > 0; --count) {
        const std::uint64_t index = random() % (kValueLimit * checkpoint / 20);
        array.set_value(index, expected[index] = random());
      }
      while (array.has_changed_block()) {
        const auto [offset, data] = array.take_changed_block();
        slot[offset] = data;
      }
      std::string root;
      array.encode(root);
      Decoder decoder(root);
      array = create_array();
      ASSERT_TRUE(decoder.skip_value(ManifestArray::kMarker) && array.decode(decoder));
      for (std::size_t block = 0; block < array.get_stored_block_count(); ++block) {
        const std::string_view copy = slot.at(array.get_slot_offset(block)).as_string_view();
        ASSERT_EQ(array.load_block(block, copy, copy), copy);
      }
      EXPECT_FALSE(array.has_changed_block());
      for (std::uint64_t index = 0; index < kValueLimit; ++index) {
        ASSERT_EQ(array.get_value<std::uint64_t>(index), expected[index]) << seed;
      }
    }
  }
}

TEST(ManifestArrayTest, DirectoryOfAnEarlierFormatIsWrittenInFull) {
  std::vector<std::uint32_t> entries(2 * kBlockSize / sizeof(std::uint32_t) + 1, 2);
  entries.back() = 3;
  std::string root;
  append_array(root, entries);
  Decoder decoder(root);
  PageDirectory directory(0, entries.size(), kMiB);
  ASSERT_TRUE(directory.decode(decoder));
  EXPECT_EQ(directory.get_page_count(), entries.size());
  EXPECT_EQ(directory.get_slot(entries.size() - 1), 1);
  EXPECT_EQ(directory.get_array().get_stored_block_count(), 0);
  EXPECT_EQ(directory.get_array().take_changed_block().slot_offset, kMiB);
  EXPECT_EQ(directory.get_array().take_changed_block().slot_offset, kMiB + kBlockSize);
  EXPECT_FALSE(directory.get_array().has_changed_block());
}

// The checksum directory has two full blocks. Error markers fill the rows without any data.
class LargeManifestTest : public testing::Test {
 protected:
  static constexpr PairId kId{7};
  static constexpr std::uint64_t kBytesPerArrayBlock =
      kBlockSize / sizeof(Checksum) * kRowsPerChecksumPage * kChunkSize;

  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    ASSERT_TRUE(open_store().ok());
    ASSERT_TRUE(store_->create_replica(kId, geometry_.capacity, "").ok());
    const Buffer zeros = Buffer::allocate_zeroed(kBlockSize);
    for (std::uint64_t offset = 0; offset < geometry_.capacity; offset += kChunkSize) {
      store_->write(kId, offset, zeros, {offset});
    }
    store_.run_until_idle();
    // The checkpoint of a light generation flushes its second copies.
    write_tags(1);
    store_.run_until_idle();
  }

  Status open_store() {
    store_.lose_power();
    return store_.open({.log_size_limit = 0});
  }
  void write_tags(Tag tag) {
    for (const std::uint64_t offset : offsets_) store_.write(kId, offset, {tag});
    ASSERT_TRUE(store_.flush());
  }
  void expect_tags(Tag tag) {
    for (const std::uint64_t offset : offsets_) EXPECT_EQ(store_.read(kId, offset, 1), Tags{tag});
  }
  [[nodiscard]] std::uint64_t get_block_offset(std::uint64_t slot, std::uint64_t block) const {
    return geometry_.get_manifest_offset(slot) +
           geometry_.get_manifest_layout().checksum_directory_offset + block * kBlockSize;
  }

  std::array<std::uint64_t, 2> offsets_ = {0, kBytesPerArrayBlock};
  Geometry geometry_ = Geometry::compute(2 * kBytesPerArrayBlock, /*log_size_limit=*/0);
  SimulatedStore store_{geometry_.capacity};
};

TEST_F(LargeManifestTest, CheckpointWritesOnlyTheChangedBlocksToBothSlots) {
  const sim::Medium::Image earlier = store_.medium.get_image();
  store_.write(kId, kBytesPerArrayBlock, {2});
  store_.run_until_idle();
  // A write replaces the block's pointer, whatever its content.
  for (const std::uint64_t slot : {0, 1}) {
    for (const std::uint64_t block : {0, 1}) {
      const std::uint64_t offset = get_block_offset(slot, block);
      EXPECT_EQ(store_.medium.get_image().at(offset) != earlier.at(offset), block == 1);
    }
  }
}

TEST_F(LargeManifestTest, OpensWhileEachBlockHasOneIntactCopy) {
  for (const std::uint64_t slot : {0, 1}) {
    store_.medium.corrupt_block(get_block_offset(slot, 0));
    store_.medium.make_unreadable(get_block_offset(1 - slot, 1));
    ASSERT_TRUE(open_store().ok());
    expect_tags(1);
  }
  for (const std::uint64_t slot : {0, 1}) store_.medium.corrupt_block(get_block_offset(slot, 1));
  EXPECT_EQ(open_store().code(), StatusCode::kDataLoss);
}

TEST_F(LargeManifestTest, SurvivesPowerLossAfterEachWriteOfACheckpoint) {
  Tag tag = 2;
  for (bool is_interrupted = true; is_interrupted; ++tag) {
    write_tags(tag);
    const std::uint64_t& write_count = store_.medium.get_counters().write_count;
    const std::uint64_t end_count = write_count + tag;
    is_interrupted =
        store_.world.run_until([&] { return write_count >= end_count; }, std::chrono::seconds(10));
    ASSERT_TRUE(open_store().ok()) << tag;
    expect_tags(tag);
    store_.run_until_idle();
  }
  EXPECT_GT(tag, 10);
}

}  // namespace
}  // namespace bulkhead::storage
