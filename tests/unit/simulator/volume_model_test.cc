#include "sim/system/volume_model.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace bulkhead::sim {
namespace {

constexpr ByteRange kBlock{kBlockSize, kBlockSize};

class VolumeModelTest : public testing::Test {
 protected:
  const VolumeModel::Write& begin_write(std::uint64_t writer_number = 1) {
    return model_.begin_write(writer_number, kBlock, /*is_zeros=*/false, /*is_fenced=*/false);
  }

  // Returns the name of the failed check, or an empty string.
  std::string complete_read(const VolumeModel::Read& read, const Buffer& data,
                            std::uint64_t writer_number = 1) {
    return model_.complete_read(read, writer_number, data.as_span()).value_or(Violation()).check;
  }
  std::string check_read(const Buffer& data, std::uint64_t writer_number = 1) {
    return complete_read(model_.begin_read(kBlock), data, writer_number);
  }

  VolumeModel model_{VolumeId(7)};
  const Buffer zeros_ = Buffer::allocate_zeroed(kBlockSize);
};

TEST_F(VolumeModelTest, AcknowledgedWriteHidesOlderDataFromLaterReadsOnly) {
  const auto& write = begin_write();
  const auto concurrent_read = model_.begin_read(kBlock);
  model_.complete_write(write);
  EXPECT_EQ(complete_read(concurrent_read, zeros_), "");
  EXPECT_EQ(check_read(zeros_), "stale_read");
  EXPECT_EQ(check_read(model_.make_data(write)), "");
}

TEST_F(VolumeModelTest, PendingWriteTakesEffectOnceItIsRead) {
  const Buffer data = model_.make_data(begin_write());
  EXPECT_EQ(check_read(zeros_), "");
  EXPECT_EQ(check_read(data), "");
  EXPECT_EQ(check_read(zeros_), "stale_read");
}

TEST_F(VolumeModelTest, ZerosAreValidAfterALaterWriteOfZeros) {
  model_.complete_write(begin_write());
  model_.begin_write(1, kBlock, /*is_zeros=*/true, /*is_fenced=*/false);
  EXPECT_EQ(check_read(zeros_), "");
}

TEST_F(VolumeModelTest, TornFlippedAndMisplacedBlocksAreRejected) {
  const auto& write = begin_write();
  Buffer data = model_.make_data(write);
  std::fill_n(data.data() + kSectorSize, kSectorSize, 0);
  EXPECT_EQ(check_read(data), "torn_block");
  data = model_.make_data(write);
  data.data()[100] ^= 1;
  EXPECT_EQ(check_read(data), "corrupt_read");
  EXPECT_EQ(complete_read(model_.begin_read({0, kBlockSize}), model_.make_data(write)),
            "corrupt_read");
}

TEST_F(VolumeModelTest, EarlierWriterCannotChangeWhatALaterOneHasRead) {
  const Buffer abandoned_data = model_.make_data(begin_write(1));
  EXPECT_EQ(check_read(zeros_, 3), "");
  EXPECT_EQ(check_read(abandoned_data, 3), "unstable_read");
}

TEST_F(VolumeModelTest, SettledWriteStaysHiddenFromEveryLaterWriter) {
  const Buffer abandoned_data = model_.make_data(begin_write(1));
  EXPECT_EQ(check_read(zeros_, 2), "");
  EXPECT_EQ(check_read(abandoned_data, 3), "unstable_read");
}

TEST_F(VolumeModelTest, AcknowledgedWriteIsOwedToEveryWriter) {
  model_.complete_write(begin_write(1));
  EXPECT_EQ(check_read(zeros_, 1), "stale_read");
  EXPECT_EQ(check_read(zeros_, 2), "stale_read");
  EXPECT_FALSE(model_.holds_acknowledged_write(kBlock.offset, zeros_.as_span()));
}

TEST_F(VolumeModelTest, LargeVolumeIsCheckedWhereItWasWritten) {
  model_.begin_write(1, {5 * kGiB + kSectorSize, kBlockSize}, /*is_zeros=*/false,
                     /*is_fenced=*/false);
  const std::vector<ByteRange> ranges = model_.list_checked_ranges({0, 8 * kGiB});
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].offset, 5 * kGiB);
  EXPECT_EQ(ranges[0].length, 2 * kBlockSize);
}

TEST_F(VolumeModelTest, FencedWriteIsNeverValid) {
  const auto& write = model_.begin_write(1, kBlock, /*is_zeros=*/false, /*is_fenced=*/true);
  EXPECT_EQ(check_read(model_.make_data(write)), "fenced_write");
}

}  // namespace
}  // namespace bulkhead::sim
