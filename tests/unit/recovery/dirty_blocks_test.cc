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
    dirty.add_change({range});
  }
  RC_ASSERT(dirty.get_byte_count() == expected_blocks.size() * kBlockSize);

  std::set<std::uint64_t> blocks;
  while (const auto index = dirty.find_chunk(0, kMaxVolumeSize)) {
    const DirtyBlocks::Mask mask = dirty.take_chunk(*index).mask;
    for (std::uint64_t bit = 0; bit < kBlocksPerChunk; ++bit) {
      if (((mask >> bit) & 1U) != 0) blocks.insert(*index * kBlocksPerChunk + bit);
    }
  }
  RC_ASSERT(blocks == expected_blocks);
  RC_ASSERT(dirty.get_byte_count() == 0U);
}

}  // namespace
}  // namespace bulkhead
