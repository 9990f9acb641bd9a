#include "replication/watermarks.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>

namespace bulkhead {
namespace {

constexpr std::uint64_t kChunkCount = 30;

std::uint64_t draw_below(std::uint64_t limit) {
  return *rc::gen::resize(100, rc::gen::inRange<std::uint64_t>(0, limit));
}

RC_GTEST_PROP(WatermarksTest, NeverExceedTheRaisedOnesAndAreExactWithinTheSpanLimit, ()) {
  Watermarks watermarks;
  std::array<std::uint64_t, kChunkCount> expected{};
  const std::uint64_t raise_count = draw_below(40);
  for (std::uint64_t count = 0; count < raise_count; ++count) {
    const std::uint64_t end_index = draw_below(kChunkCount);
    // Long staircases need sequences that fall with the end.
    const std::uint64_t sequence = 2 * (kChunkCount - end_index) + draw_below(8);
    watermarks.raise({end_index, Sequence(sequence)});
    for (std::uint64_t index = 0; index < end_index; ++index)
      expected.at(index) = std::max(expected.at(index), sequence);
  }
  const std::uint64_t min_sequence = draw_below(20);
  const std::uint64_t max_sequence = draw_below(100);
  watermarks.restrict_to(Sequence(min_sequence), Sequence(max_sequence));
  RC_ASSERT(watermarks.encode().size() <= Watermarks::kMaxSpanCount);
  RC_ASSERT(Watermarks(watermarks.encode()) == watermarks);
  for (std::uint64_t index = 0; index < kChunkCount; ++index) {
    std::uint64_t limit = std::min(expected.at(index), max_sequence);
    if (limit < min_sequence) limit = 0;
    const std::uint64_t actual = watermarks.find_span(index).sequence;
    RC_ASSERT(actual <= limit);
    if (raise_count <= Watermarks::kMaxSpanCount) RC_ASSERT(actual == limit);
  }
}

}  // namespace
}  // namespace bulkhead
