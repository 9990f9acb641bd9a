#include "recovery/bad_blocks.h"

#include <gtest/gtest.h>

namespace bulkhead {
namespace {

// The pairs are (1, 2), (1, 3) from epoch 2, (3, 4) from epoch 4, and (4, 5) from epoch 6.
bool is_removed(std::uint64_t node_id, std::uint64_t cutover_epoch, std::uint64_t origin_epoch) {
  pb::CutoverList list;
  for (const auto& [epoch, source_node_id] : {std::pair{2, 1}, {4, 3}, {6, 4}}) {
    pb::Cutover& cutover = *list.add_cutovers();
    cutover.set_epoch(epoch);
    cutover.set_source_node_id(source_node_id);
  }
  return is_removed_from_pair(NodeId(node_id), Epoch(cutover_epoch), list, Epoch(origin_epoch));
}

TEST(RemovedMemberTest, IsNeitherOfAnEarlierNorOfALaterPair) {
  EXPECT_TRUE(is_removed(1, 2, 2));
  EXPECT_FALSE(is_removed(2, 0, 2));
  EXPECT_FALSE(is_removed(3, 4, 2));
}

TEST(RemovedMemberTest, SourceThatMissedItsCutoverBelongsToThePairThatItFormed) {
  EXPECT_FALSE(is_removed(1, 0, 0));
  EXPECT_TRUE(is_removed(1, 0, 2));
  EXPECT_TRUE(is_removed(2, 0, 0));
}

}  // namespace
}  // namespace bulkhead
