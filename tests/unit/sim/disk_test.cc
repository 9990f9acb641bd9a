#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <set>

#include "sim/sim_disk.h"

namespace bulkhead::sim {
namespace {

Buffer make_filled_block(std::uint8_t value) {
  Buffer buffer = Buffer::allocate(kBlockSize);
  std::ranges::fill(buffer.as_span(), value);
  return buffer;
}

std::ptrdiff_t count_bytes(const Medium& medium, std::uint64_t offset, std::uint8_t value) {
  Medium::Block block;
  EXPECT_TRUE(medium.read(offset, block));
  return std::ranges::count(block, value);
}

TEST(SimDiskTest, PowerLossKeepsFlushedWritesAndDropsOrTearsOthers) {
  std::set<std::ptrdiff_t> surviving_sizes;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Process process(world, {Role::kServer, "a", "server"});
    Medium medium(world, kTiB);
    SimDisk disk(process, medium);
    const auto expect_ok = [](const Status& status) { EXPECT_TRUE(status.ok()); };
    disk.write(0, {make_filled_block(1)}, Disk::Durability::kCached, expect_ok);
    world.run_for(std::chrono::seconds(1));
    // The flush does not cover a write that has not completed when it is submitted.
    disk.write(kGiB, {make_filled_block(2)}, Disk::Durability::kCached, expect_ok);
    disk.flush(expect_ok);
    world.run_for(std::chrono::seconds(1));
    EXPECT_EQ(count_bytes(medium, kGiB, 2), kBlockSize);
    medium.lose_power();
    EXPECT_EQ(count_bytes(medium, 0, 1), kBlockSize);
    surviving_sizes.insert(count_bytes(medium, kGiB, 2));
  }
  EXPECT_TRUE(surviving_sizes.contains(0));
  EXPECT_TRUE(surviving_sizes.contains(kBlockSize));
  EXPECT_GT(surviving_sizes.size(), 2);
}

TEST(MediumTest, DamageLastsUntilAnOverwriteOrRestore) {
  World world;
  Medium medium(world, kMiB);
  medium.write(0, make_filled_block(1).as_span());
  const Medium::Image snapshot = medium.get_image();
  medium.make_unreadable(0);
  EXPECT_FALSE(medium.read(0, Buffer::allocate(kBlockSize).as_span()));
  medium.write(0, make_filled_block(2).as_span());
  medium.corrupt_block(0);
  EXPECT_EQ(count_bytes(medium, 0, 2), kBlockSize - 1);
  medium.restore(snapshot);
  EXPECT_EQ(count_bytes(medium, 0, 1), kBlockSize);
}

}  // namespace
}  // namespace bulkhead::sim
