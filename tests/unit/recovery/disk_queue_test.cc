#include "recovery/disk_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace bulkhead {
namespace {

class DiskQueueTest : public testing::Test {
 protected:
  void submit_operations(int count, std::uint64_t size, bool does_start = true) {
    for (int index = 0; index < count; ++index) {
      queue_.submit_operation(size, [this, number = submitted_count_++, does_start] {
        if (does_start) started_numbers_.push_back(number);
        return does_start;
      });
    }
  }

  DiskQueue queue_{2};
  int submitted_count_ = 0;
  std::vector<int> started_numbers_;
};

TEST_F(DiskQueueTest, StartsInOrderWithinTheLimit) {
  submit_operations(4, kChunkSize);
  EXPECT_EQ(started_numbers_, (std::vector{0, 1}));
  queue_.finish_operation(kChunkSize);
  EXPECT_EQ(started_numbers_, (std::vector{0, 1, 2}));
}

TEST_F(DiskQueueTest, CountsASmallOperationAsAQuarterOfAChunk) {
  submit_operations(20, kBlockSize);
  EXPECT_EQ(started_numbers_.size(), 8);
  queue_.finish_operation(kBlockSize);
  EXPECT_EQ(started_numbers_.size(), 9);
}

TEST_F(DiskQueueTest, OperationThatDoesNotStartHoldsNoSlot) {
  submit_operations(2, kChunkSize);
  submit_operations(3, kChunkSize, false);
  submit_operations(1, kChunkSize);
  queue_.finish_operation(kChunkSize);
  EXPECT_EQ(started_numbers_, (std::vector{0, 1, 5}));
}

}  // namespace
}  // namespace bulkhead
