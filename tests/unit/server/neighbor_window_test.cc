// A hot volume's requests stay out of the shared queues while a light volume is active.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBurstCount = 64;
constexpr std::size_t kWindowCount = 8;

class NeighborWindowTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_value(hot_volume_, {0, kVolumeSize}, 'a'));
    world.run_for(10s);  // A checkpoint leaves the data only on the disk.
    ASSERT_EQ(read_value(hot_volume_, {0, kBlockSize}), 'a');  // Caches the checksum page.
  }

  AttachedVolume& add_volume(std::size_t primary, std::size_t mirror) {
    config.set_volume_id(config.volume_id() + 1);
    config.set_size_bytes(kBurstCount * kBlockSize);
    commit_epoch(primary, mirror, {primary, mirror});
    world.run_for(100ms);
    AttachedVolume& volume = open_client();
    EXPECT_TRUE(write_value(volume, {0, kBlockSize}, 'n'));
    return volume;
  }

  static PendingWrite start_burst(AttachedVolume& volume) {
    PendingWrite last_write;
    for (std::size_t index = 0; index < kBurstCount; ++index) {
      last_write = start_write(volume, {index * kBlockSize, kBlockSize}, 'b');
    }
    return last_write;
  }

  void write_to_neighbor(std::size_t primary) {
    add_volume(primary, 2);
    // The mirror's acknowledgement tells the primary of its neighbor.
    ASSERT_TRUE(write_value(hot_volume_, {0, kBlockSize}, 'a'));
    world.run_for(10ms);
  }

  // Returns how many writes of a burst reach the log while the disk completes none.
  std::size_t count_logged_writes() {
    servers[0].medium->get_options().is_hung = true;
    const PendingWrite last_write = start_burst(hot_volume_);
    world.run_for(10ms);
    const std::size_t count = find_replica(0)->get_stored().uncommitted_writes.size();
    servers[0].medium->get_options().is_hung = false;
    EXPECT_TRUE(world.run_until([&] { return last_write->has_value(); }, 100ms));
    return count;
  }

  AttachedVolume& hot_volume_ = open_client();
};

TEST_F(NeighborWindowTest, DoesNotLimitAVolumeThatIsAlone) {
  EXPECT_EQ(count_logged_writes(), kBurstCount);
}

TEST_F(NeighborWindowTest, LimitsWritesForANeighborOfThePrimary) {
  write_to_neighbor(0);
  EXPECT_EQ(count_logged_writes(), kWindowCount);
}

TEST_F(NeighborWindowTest, LimitsWritesForANeighborOfTheMirror) {
  write_to_neighbor(1);
  EXPECT_EQ(count_logged_writes(), kWindowCount);
}

TEST_F(NeighborWindowTest, ATenantsVolumesShareOneWindow) {
  std::array<AttachedVolume*, 16> volumes{};
  for (AttachedVolume*& volume : volumes) volume = &add_volume(0, 1);
  config.set_tenant("neighbor");
  write_to_neighbor(0);
  servers[0].medium->get_options().is_hung = true;
  for (AttachedVolume* volume : volumes) start_burst(*volume);
  world.run_for(10ms);
  std::size_t logged_count = 0;
  for (const auto& [id, replica] : servers[0].shard->get_node()->get_replicas().get_replicas()) {
    logged_count += replica.get_stored().uncommitted_writes.size();
  }
  // Until its fifth request, a volume counts as light.
  EXPECT_LE(logged_count, 4 * volumes.size() + kWindowCount);
}

TEST_F(NeighborWindowTest, AVolumeWithAHungMirrorDoesNotKeepTheWindow) {
  AttachedVolume& neighbor = add_volume(0, 1);
  AttachedVolume& stalled_volume = add_volume(0, 2);
  servers[2].medium->get_options().is_hung = true;
  const PendingWrite stalled_write = start_burst(stalled_volume);
  world.run_for(1ms);
  const PendingWrite last_write = start_burst(hot_volume_);
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(write_value(neighbor, {0, kBlockSize}, 'n'));
    world.run_for(10ms);
  }
  EXPECT_TRUE(last_write->has_value());
  EXPECT_FALSE(stalled_write->has_value());
}

TEST_F(NeighborWindowTest, SplitsALargeWriteAtChunksAndRepliesAfterTheLast) {
  write_to_neighbor(0);
  const ByteRange range{kBlockSize, 2 * kChunkSize};
  const Sequence first_sequence = find_replica(0)->get_stored().last_sequence;
  servers[0].medium->get_options().is_hung = true;
  const PendingWrite write = start_write(hot_volume_, range, 'b');
  world.run_for(10ms);
  EXPECT_EQ(find_replica(0)->get_stored().last_sequence, first_sequence + 1);
  servers[0].medium->get_options().is_hung = false;
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 100ms));
  EXPECT_EQ(find_replica(0)->get_stored().committed_sequence, first_sequence + 3);
  EXPECT_EQ(read_value(hot_volume_, range), 'b');
  EXPECT_EQ(read_value(hot_volume_, {0, kBlockSize}), 'a');
  EXPECT_EQ(read_value(hot_volume_, {range.get_end(), kBlockSize}), 'a');
}

TEST_F(NeighborWindowTest, ChargesBlockStatus) {
  write_to_neighbor(0);
  servers[0].medium->get_options().is_hung = true;
  for (std::size_t index = 1; index <= kWindowCount; ++index) {
    start_read(hot_volume_, {index * kBlockSize, kBlockSize});
  }
  std::size_t reply_count = 0;
  for (std::size_t index = 0; index < kBurstCount; ++index) {
    hot_volume_.get_block_status({0, kVolumeSize}, [&](const auto&) { ++reply_count; });
  }
  world.run_for(10ms);
  EXPECT_EQ(reply_count, 0);
  servers[0].medium->get_options().is_hung = false;
  EXPECT_TRUE(world.run_until([&] { return reply_count == kBurstCount; }, 100ms));
}

TEST_F(NeighborWindowTest, AReadStaysChargedUntilItsReply) {
  write_to_neighbor(0);
  const sim::Medium::Counters& counters = servers[0].medium->get_counters();
  const std::uint64_t first_count = counters.read_count;
  servers[1].process->pause();
  for (std::size_t index = 1; index <= kBurstCount; ++index) {
    start_read(hot_volume_, {index * kBlockSize, kBlockSize});
  }
  world.run_for(10ms);
  EXPECT_EQ(counters.read_count - first_count, kWindowCount);
}

TEST_F(NeighborWindowTest, LimitsReads) {
  write_to_neighbor(0);
  servers[0].medium->get_options().is_hung = true;
  PendingRead last_read;
  for (std::size_t index = 1; index <= kBurstCount; ++index) {
    last_read = start_read(hot_volume_, {index * kBlockSize, kBlockSize});
  }
  world.run_for(10ms);
  EXPECT_EQ(find_replica(0)->get_load().reading_bytes, kWindowCount * kBlockSize);
  servers[0].medium->get_options().is_hung = false;
  EXPECT_TRUE(world.run_until([&] { return last_read->has_value(); }, 100ms));
}

}  // namespace
}  // namespace bulkhead
