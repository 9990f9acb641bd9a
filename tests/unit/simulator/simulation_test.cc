#include "sim/system/simulation.h"

#include <gtest/gtest.h>

#include <set>

namespace bulkhead::sim {
namespace {

TEST(SimulationTest, EachSeedReplaysExactlyAndDiffersFromTheOthers) {
  std::set<std::uint64_t> digests;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const std::uint64_t digest = run_simulation(seed).digest;
    EXPECT_EQ(run_simulation(seed).digest, digest) << "seed " << seed;
    EXPECT_TRUE(digests.insert(digest).second) << "seed " << seed;
  }
}

// Checks that pass prove nothing if the runs have stopped reaching recoveries.
TEST(SimulationTest, SeedsExerciseIoFailoversAndCutovers) {
  constexpr std::uint64_t kSeedCount = 40;
  Statistics total;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) total += run_simulation(seed).statistics;
  EXPECT_GT(total.write_count, 100 * kSeedCount);
  EXPECT_GT(total.read_count, 100 * kSeedCount);
  EXPECT_GT(total.failover_count, kSeedCount / 2);
  EXPECT_GT(total.cutover_count, kSeedCount / 2);
}

}  // namespace
}  // namespace bulkhead::sim
