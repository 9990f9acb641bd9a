#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// A large capacity, so that the mirror grants more than one write needs.
class SpaceGrantTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr std::uint64_t kLargeVolumeSize = 256 * kMiB;
  static constexpr ByteRange kFirst{0, kBlockSize};
  static constexpr ByteRange kSecond{kMiB, kBlockSize};

  SpaceGrantTest()
      : ScriptedZone({.feature_level = FeatureLevel::kLevel3, .volume_size = kLargeVolumeSize}) {}

  Store& get_store(std::size_t index) { return *servers.at(index).shard->get_store(); }

  AttachedVolume& volume_ = open_client();
};

TEST_F(SpaceGrantTest, MirrorTakesBackTheGrantOfAnIdlePair) {
  ASSERT_TRUE(write_value(volume_, kFirst, 'a'));
  ASSERT_TRUE(write_value(volume_, kSecond, 'a'));
  config.add_operations()->mutable_snapshot()->set_snapshot_id(1);
  publish_config({0, 1});
  ASSERT_TRUE(world.run_until([&] { return !get_store(1).list_snapshots(kVolumeId).empty(); }, 5s));
  config.clear_operations();
  publish_config({0, 1});
  ASSERT_TRUE(write_value(volume_, kFirst, 'b'));
  world.run_for(2s);

  // Leaves just above the 4% at which a node with snapshots asks for a move.
  Store& store = get_store(1);
  const std::uint64_t kept_bytes = round_up(store.get_capacity() / 25, kChunkSize);
  ASSERT_TRUE(store.create_replica(kVolumeId + 1, store.get_free_bytes() - kept_bytes, "").ok());
  world.run_for(2s);
  EXPECT_FALSE(servers[1].report.is_snapshot_space_low());

  // With a grant left, the primary would send this write, and the mirror would leave the pair.
  ASSERT_TRUE(store.create_replica(kVolumeId + 2, store.get_free_bytes(), "").ok());
  const PendingWrite write = start_write(volume_, kSecond, 'b');
  world.run_for(2s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(find_replica(0)->is_paired());
  EXPECT_TRUE(servers[0].snapshot_usage.is_waiting_for_space());
}

}  // namespace
}  // namespace bulkhead
