#include "io/receive_buffers.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <span>

namespace bulkhead {
namespace {

using std::chrono::milliseconds;

// Takes the kernel's role: fills the provided buffers in turn.
class ReceiveBuffersTest : public testing::Test {
 protected:
  static constexpr std::size_t kPageCount = ReceiveBuffers::kSize / kBlockSize;

  static std::uint8_t* get_address(const io_uring_buf& entry) {
    return reinterpret_cast<std::uint8_t*>(entry.addr);  // NOLINT(performance-no-int-to-ptr)
  }

  // Receives `size` bytes into each buffer, `delay` after the last call.
  void receive_in_each_buffer(std::size_t size, Duration delay) {
    now_ += delay;
    for (const io_uring_buf& entry : get_entries()) {
      const auto value = static_cast<std::uint8_t>(entry.bid + 1);
      std::fill_n(get_address(entry), size, value);
      const Buffer bytes = buffers_.take_bytes(entry.bid, size, now_);
      ASSERT_EQ(bytes.size(), size);
      ASSERT_EQ(std::ranges::count(bytes.as_span(), value), size);
    }
  }

  std::size_t count_resident_pages() {
    std::size_t count = 0;
    for (const io_uring_buf& entry : get_entries()) {
      std::array<unsigned char, kPageCount> flags{};
      EXPECT_EQ(::mincore(get_address(entry), ReceiveBuffers::kSize, flags.data()), 0);
      count += std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; });
    }
    return count;
  }

  std::span<io_uring_buf> get_entries() { return {buffers_.get_entries(), ReceiveBuffers::kCount}; }

  ReceiveBuffers buffers_;
  Time now_;
};

TEST_F(ReceiveBuffersTest, OccasionalLargeReadsLeaveTwoPagesOfEachBufferResident) {
  for (const std::size_t size : {16 * kKiB, 64 * kKiB, 20 * kKiB}) {
    receive_in_each_buffer(size, milliseconds(100));
    EXPECT_LE(count_resident_pages(), 2 * ReceiveBuffers::kCount) << "size " << size;
  }
}

TEST_F(ReceiveBuffersTest, BusyLoopKeepsItsPagesUntilTheBurstEnds) {
  for (int round = 0; round < 3; ++round) receive_in_each_buffer(16 * kKiB, milliseconds(99));
  EXPECT_GE(count_resident_pages(), 4 * ReceiveBuffers::kCount);
  receive_in_each_buffer(100, milliseconds(100));
  EXPECT_LE(count_resident_pages(), 2 * ReceiveBuffers::kCount);
}

TEST(ReceiveRingTest, StartsAtAPageBoundaryForEveryPageSize) {
  for (const std::size_t page_size : {4 * kKiB, 16 * kKiB, 64 * kKiB}) {
    std::deque<ReceiveBuffers> rings;  // Several, because one could be aligned by chance.
    for (int count = 0; count < 8; ++count) {
      const io_uring_buf* entries = rings.emplace_back(page_size).get_entries();
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(entries) % page_size, 0) << page_size;
    }
  }
}

}  // namespace
}  // namespace bulkhead
