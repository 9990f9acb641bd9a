#include "recovery/dirty_blocks.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace bulkhead {
namespace {

constexpr std::uint64_t kBlocksPerChunk = kChunkSize / kBlockSize;

RC_GTEST_PROP(DirtyBlocksTest, ReturnsExactlyTheAddedBlocks, ()) {
  DirtyBlocks dirty;
  std::set<std::uint64_t> expected_blocks;
  for (int count = *rc::gen::inRange(0, 20); count > 0; --count) {
    const auto first = *rc::gen::resize(100, rc::gen::inRange<std::uint64_t>(0, 500));
    const auto end = first + *rc::gen::resize(100, rc::gen::inRange<std::uint64_t>(1, 200));
    for (std::uint64_t block = first; block < end; ++block) expected_blocks.insert(block);
    const ByteRange range{first * kBlockSize, (end - first) * kBlockSize};
    for (auto index = first / kBlocksPerChunk; index <= (end - 1) / kBlocksPerChunk; ++index) {
      dirty.add_blocks(index, compute_block_mask(index, range));
    }
  }
  RC_ASSERT(dirty.get_byte_count() == expected_blocks.size() * kBlockSize);

  std::set<std::uint64_t> blocks;
  while (!dirty.is_empty()) {
    const auto [index, mask] = dirty.take_next_chunk();
    for (std::uint64_t bit = 0; bit < kBlocksPerChunk; ++bit) {
      if (((mask >> bit) & 1U) != 0) blocks.insert(index * kBlocksPerChunk + bit);
    }
  }
  RC_ASSERT(blocks == expected_blocks);
  RC_ASSERT(dirty.get_byte_count() == 0U);
}

TEST(DirtyBlocksTest, HotChunkDoesNotStarveLaterOnes) {
  DirtyBlocks dirty;
  dirty.add_blocks(0, 1);
  dirty.add_blocks(7, 1);
  EXPECT_EQ(dirty.take_next_chunk().index, 0);
  dirty.add_blocks(0, 1);
  EXPECT_EQ(dirty.take_next_chunk().index, 7);
  EXPECT_EQ(dirty.take_next_chunk().index, 0);
}

}  // namespace
}  // namespace bulkhead
