#include "storage/engine/error_marker.h"

#include <gtest/gtest.h>

#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr PairId kId{7};
constexpr PairId kCopyId{8};
constexpr Tag kLostTag = 1002;

class ErrorMarkerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store_.restart().ok());
    for (const PairId id : {kId, kCopyId}) ASSERT_TRUE(store_->create_replica(id, kMiB, "").ok());
    store_.write(kId, 0, {1, kLostTag, 3});
    ASSERT_TRUE(store_.flush());
  }

  void damage_lost_block() {
    for (const std::uint64_t offset : store_.find_blocks(kLostTag))
      store_.medium.corrupt_block(offset);
  }
  ReadResult read_content(ImageId id) {
    std::optional<ReadResult> result;
    store_->read(id, {0, 3 * kBlockSize}, [&](ReadResult content) { result = std::move(content); });
    BULKHEAD_CHECK(store_.world.run_until([&] { return result.has_value(); }));
    return *std::move(result);
  }
  void expect_lost_checksum(ImageId id) {
    const ReadResult content = read_content(id);
    EXPECT_EQ(extract_tags(0, content), (Tags{1, kBadBlock, 3}));
    EXPECT_EQ(
        content.lost_checksums,
        std::vector{compute_block_checksum(make_content(0, {kLostTag}).data.as_string_view())});
  }

  SimulatedStore store_{16 * kMiB};
};

TEST_F(ErrorMarkerTest, KeepsTheLostChecksumInMemoryInTheLogAndAfterACheckpoint) {
  store_.run_until_idle();
  damage_lost_block();
  ReadResult content = read_content(kId);
  EXPECT_EQ(content.placeholder_count, 0);
  store_->install_blocks(kCopyId, 0, {content.data, content.bad_blocks}, Sequence(1));
  expect_lost_checksum(kCopyId);
  ASSERT_TRUE(store_.flush());
  ASSERT_TRUE(store_.restart().ok());
  expect_lost_checksum(kCopyId);
  store_.run_until_idle();
  expect_lost_checksum(kCopyId);
  EXPECT_EQ(read_content(kCopyId).placeholder_count, 1);
}

TEST_F(ErrorMarkerTest, ReplayKeepsTheChecksumOfADamagedBlock) {
  store_.write(kCopyId, 0, {4});
  ASSERT_TRUE(store_.flush());
  damage_lost_block();
  ASSERT_TRUE(store_.restart().ok());
  expect_lost_checksum(kId);
  store_.run_until_idle();
  expect_lost_checksum(kId);
}

TEST_F(ErrorMarkerTest, FoldKeepsTheChecksumOfADamagedBlock) {
  ASSERT_TRUE(store_->create_snapshot({kId, SnapshotId(1)}, "").ok());
  store_.write(kId, 3 * kBlockSize, Tags(20, 5));
  store_.run_until_idle();
  damage_lost_block();
  store_->delete_snapshot({kId, SnapshotId(1)});
  store_.run_until_idle();
  ASSERT_EQ(store_->get_pinned_bytes(), 0);
  expect_lost_checksum(kId);
  EXPECT_EQ(read_content(kId).placeholder_count, 1);
}

TEST_F(ErrorMarkerTest, TenantDataThatEqualsAPlaceholderIsOrdinaryData) {
  const Buffer block = make_placeholder(12345);
  store_->write(kId, kBlockSize, block, {});
  for (int pass = 0; pass < 2; ++pass, store_.run_until_idle()) {
    const ReadResult content = read_content(kId);
    EXPECT_TRUE(content.bad_blocks.empty());
    EXPECT_EQ(content.data.as_string_view().substr(kBlockSize, kBlockSize), block.as_string_view());
  }
}

TEST(PlaceholderTest, EncodesEveryChecksumOfData) {
  for (std::uint64_t checksum = 2; checksum <= UINT32_MAX; checksum = checksum * 3 + 1) {
    const Buffer block = make_placeholder(checksum);
    EXPECT_EQ(decode_placeholder(block.as_string_view()), checksum);
    block.data()[checksum % kBlockSize] ^= 1U;
    EXPECT_EQ(decode_placeholder(block.as_string_view()), kErrorMarker);
  }
  EXPECT_TRUE(is_all_zeros(make_placeholder(kErrorMarker).as_string_view()));
}

}  // namespace
}  // namespace bulkhead::storage
