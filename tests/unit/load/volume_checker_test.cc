#include "tools/load/volume_checker.h"

#include <gmock/gmock.h>

namespace bulkhead::load {
namespace {

using testing::HasSubstr;

constexpr ByteRange kBlock{kBlockSize, kBlockSize};

class VolumeCheckerTest : public testing::Test {
 protected:
  std::string check_read(const Buffer& data, ByteRange range = kBlock) {
    return get_message(checker_.end_read(range, checker_.begin_read(range), data));
  }

  Buffer write_block() {
    Buffer data = checker_.begin_write(kBlock, versions_);
    checker_.end_write(kBlock, versions_);
    return data;
  }

  VolumeChecker checker_{/*volume_key=*/1, /*run_id=*/2, /*prefilled_size=*/kBlockSize};
  VolumeChecker::Versions versions_;
  Buffer zeros_ = Buffer::allocate_zeroed(kBlockSize);
};

TEST_F(VolumeCheckerTest, RejectsALostWrite) {
  EXPECT_EQ(check_read(zeros_), "");
  EXPECT_THAT(check_read(zeros_, {0, kBlockSize}), HasSubstr("prefilled block 0"));
  const Buffer first = write_block();
  EXPECT_THAT(check_read(zeros_), HasSubstr("version 0"));
  const Buffer second = write_block();
  EXPECT_THAT(check_read(first), HasSubstr("version 1; expected 2 to 2"));
  EXPECT_EQ(check_read(second), "");
}

TEST_F(VolumeCheckerTest, UnacknowledgedWriteMayAppearButNotDisappear) {
  const Buffer old_data = write_block();
  const Buffer new_data = checker_.begin_write(kBlock, versions_);
  EXPECT_TRUE(checker_.has_unacknowledged_write(kBlock));
  const VolumeChecker::Versions concurrent_read = checker_.begin_read(kBlock);
  EXPECT_EQ(check_read(old_data), "");
  EXPECT_EQ(check_read(new_data), "");
  EXPECT_THAT(check_read(old_data), HasSubstr("version 1"));
  EXPECT_TRUE(checker_.end_read(kBlock, concurrent_read, old_data).ok());
}

TEST_F(VolumeCheckerTest, RejectsCorruptAndMisplacedBlocks) {
  const Buffer data = write_block();
  EXPECT_THAT(check_read(data, {0, kBlockSize}), HasSubstr("holds block 1 of this volume"));
  EXPECT_THAT(check_read(VolumeChecker(9, 2, 0).begin_write(kBlock, versions_)),
              HasSubstr("another volume"));
  for (const std::size_t offset : {0, 24, 4095}) {
    const Buffer damaged = Buffer::copy_from(data.as_span());
    damaged.data()[offset] ^= 1;
    EXPECT_THAT(check_read(damaged), HasSubstr("corrupt"));
  }
}

TEST_F(VolumeCheckerTest, BlockOfAnEarlierRunIsValidOnlyUntilOverwritten) {
  const Buffer earlier = VolumeChecker(1, 1, 0).begin_write(kBlock, versions_);
  EXPECT_EQ(check_read(earlier), "");
  write_block();
  EXPECT_THAT(check_read(earlier), HasSubstr("version 0"));
}

TEST_F(VolumeCheckerTest, ListsTheFillAndAllWrittenBlocks) {
  checker_.extend_fill(kMiB + kBlockSize);
  write_block();
  checker_.begin_write({4 * kMiB, 2 * kBlockSize}, versions_);
  EXPECT_EQ(checker_.list_written_ranges(),
            (std::vector<ByteRange>{{0, kMiB}, {kMiB, kBlockSize}, {4 * kMiB, 2 * kBlockSize}}));
}

}  // namespace
}  // namespace bulkhead::load
