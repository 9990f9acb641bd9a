#include "io/processor_load.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>

namespace bulkhead {
namespace {

// A machine with 16 processors.
class ProcessorLoadTest : public testing::Test {
 protected:
  // For one sample interval, the processors from `first_busy_index` on run a thread each. The
  // mask has the first `mask_size` processors.
  bool run_interval(int mask_size, int first_busy_index) {
    now_ += ProcessorLoad::kSampleInterval;
    for (int index = 0; index < kProcessorCount; ++index) {
      (index < first_busy_index ? idle_ticks_ : busy_ticks_).at(index) += 20;
    }
    return query_load(mask_size, kProcessorCount - first_busy_index);
  }

  bool query_load(int mask_size, int runnable_count) {
    cpu_set_t mask;
    CPU_ZERO(&mask);
    for (int index = 0; index < mask_size; ++index) CPU_SET(index, &mask);
    return load_.has_idle_processors(now_, mask, kProcessorCount, runnable_count, [this] {
      ++read_count_;
      return is_readable_ ? format_statistics() : "";
    });
  }

  [[nodiscard]] std::string format_statistics() const {
    std::string text = "cpu  1 2 3 4 5 6 7 8 9 10\n";
    for (int index = 0; index < kProcessorCount; ++index) {
      text += fmt::format("cpu{0} {1} 0 0 {2} 0 0 0 0 {1} 0\n", index, busy_ticks_.at(index),
                          idle_ticks_.at(index));
    }
    return text + "intr 1 2 3 4 5 6 7 8 9\n";
  }

  static constexpr int kProcessorCount = 16;
  std::array<int, kProcessorCount> idle_ticks_{};
  std::array<int, kProcessorCount> busy_ticks_{};
  Time now_;
  ProcessorLoad load_;
  int read_count_ = 0;
  bool is_readable_ = true;
};

TEST_F(ProcessorLoadTest, IgnoresThreadsOutsideTheMask) {
  EXPECT_FALSE(run_interval(8, 7)) << "one sample shows no rate";
  EXPECT_TRUE(run_interval(8, 7));
  EXPECT_TRUE(run_interval(8, 2));
  EXPECT_FALSE(run_interval(8, 1));
  EXPECT_TRUE(run_interval(8, 2));
}

TEST_F(ProcessorLoadTest, UnpinnedThreadUsesTheRunnableCountAlone) {
  EXPECT_TRUE(run_interval(16, 4));
  EXPECT_FALSE(run_interval(16, 3));
  EXPECT_EQ(read_count_, 0);
}

TEST_F(ProcessorLoadTest, SingleProcessorIsNeverSpare) {
  for (int index = 0; index < 3; ++index) EXPECT_FALSE(run_interval(1, 8));
}

TEST_F(ProcessorLoadTest, ReadsTheStatisticsOnceInAnInterval) {
  run_interval(4, 4);
  ASSERT_TRUE(run_interval(4, 4));
  now_ += ProcessorLoad::kSampleInterval / 2;
  EXPECT_TRUE(query_load(4, 12));
  EXPECT_EQ(read_count_, 2);
}

TEST_F(ProcessorLoadTest, UnreadableStatisticsMeanBusy) {
  run_interval(4, 4);
  is_readable_ = false;
  EXPECT_FALSE(run_interval(4, 4));
  EXPECT_FALSE(run_interval(4, 4));
}

}  // namespace
}  // namespace bulkhead
