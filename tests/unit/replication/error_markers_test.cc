#include "replication/error_markers.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "storage/store.h"

namespace bulkhead {
namespace {

RC_GTEST_PROP(ErrorMarkersTest, MatchesASetOfOffsets,
              (const std::vector<std::uint8_t>& blocks,
               const std::vector<std::pair<std::uint8_t, std::uint8_t>>& writes)) {
  absl::btree_set<std::uint64_t> expected;
  for (const std::uint8_t block : blocks) expected.insert(block * kBlockSize);
  pb::ErrorMarkers markers;
  for (const std::uint64_t offset : expected) add_marker(markers, offset);
  for (const auto& [block, length] : writes) {
    const ByteRange range{block * kBlockSize, (length % 80 + 1) * kBlockSize};
    const std::size_t previous_count = expected.size();
    expected.erase(expected.lower_bound(range.offset), expected.lower_bound(range.get_end()));
    RC_ASSERT(erase_markers(markers, range) == (expected.size() < previous_count));
  }
  RC_ASSERT(list_markers(markers, 256) == std::vector(expected.begin(), expected.end()));
  RC_ASSERT(markers.chunks().empty() == expected.empty());
  for (const std::uint8_t block : blocks) {
    RC_ASSERT(has_marker(markers, block * kBlockSize) == expected.contains(block * kBlockSize));
  }
}

TEST(ErrorMarkersTest, ListsALimitedNumberOfChunks) {
  absl::btree_set<std::uint64_t> offsets;
  pb::ErrorMarkers markers;
  for (int index = 0; index <= kMaxMarkedChunkCount; ++index) {
    for (const std::uint64_t start : {std::uint64_t{0}, kChunkSize - kBlockSize}) {
      const std::uint64_t offset = kMaxVolumeSize / 2 + index * kChunkSize + start;
      offsets.insert(offset);
      add_marker(markers, offset);
      ASSERT_EQ(can_list_markers(offsets), index < kMaxMarkedChunkCount);
      ASSERT_EQ(markers.is_incomplete(), index == kMaxMarkedChunkCount);
    }
  }
  EXPECT_LE(markers.ByteSizeLong(), 4400U);
}

}  // namespace
}  // namespace bulkhead
