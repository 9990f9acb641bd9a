#include "common/retention.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace bulkhead {
namespace {

using testing::ElementsAre;

TEST(RetentionTest, CountsOnlyRunsThatAreIntactInEveryVolume) {
  const std::vector<std::vector<RetainedItem>> items{
      {{"d", 4, true}, {"a", 1, true}, {"b", 2, true}, {"c", 3, true}},
      {{"a", 11, true}, {"b", 12, true}, {"c", 13, false}}};
  EXPECT_THAT(compute_retention_floors(items, 1), ElementsAre(2, 12));
  EXPECT_THAT(compute_retention_floors(items, 2), ElementsAre(1, 11));
  EXPECT_THAT(compute_retention_floors(items, 3), ElementsAre(0, 0));
}

// Each run has a state for each of three volumes: absent, damaged or intact.
RC_GTEST_PROP(RetentionTest, KeepsTheNewestIntactRunsWhole, ()) {
  const auto runs = *rc::gen::container<std::vector<std::array<int, 3>>>(
      rc::gen::container<std::array<int, 3>>(rc::gen::inRange(0, 8)));
  const auto keep_count = *rc::gen::inRange<std::size_t>(1, 5);
  std::vector<std::vector<RetainedItem>> items(3);
  std::vector<std::uint64_t> intact_ids;
  for (std::uint64_t id = 1; id <= runs.size(); ++id) {
    for (std::size_t index = 0; index < items.size(); ++index) {
      if (const int state = runs[id - 1].at(index); state > 0)
        items[index].push_back({std::to_string(id), id, state > 1});
    }
    if (std::ranges::min(runs[id - 1]) > 1) intact_ids.push_back(id);
  }
  const std::uint64_t expected_floor =
      intact_ids.size() < keep_count ? 0 : intact_ids[intact_ids.size() - keep_count];
  RC_ASSERT(compute_retention_floors(items, keep_count) == std::vector(3, expected_floor));
}

}  // namespace
}  // namespace bulkhead
