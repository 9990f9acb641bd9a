// A rejoin that sends the peer's own content in the place of a bad block of an uncommitted write.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ReplacedWriteTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kReplacedBlock{0, kBlockSize};

  // Node 0 loses its unacknowledged 'b', and node 1 logs that write with its own 'a'.
  void SetUp() override {
    AttachedVolume& writer = open_client();
    ASSERT_TRUE(write_value(writer, kReplacedBlock, 'a'));
    world.run_for(10s);
    strand_write(writer, kReplacedBlock, 'b');
    world.run_for(10ms);
    get_client_process(0).crash();
    kill_server(1);
    world.run_for(10s);
    image_with_write_ = servers[0].medium->get_image();
    corrupt_blocks(0, 'b');
    world.get_fabric().unblock_link(get_host(0), get_host(1));
    world.get_fabric().unblock_link(get_host(1), get_host(0));
    start_server(1);
    ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_paired(); }, 10s));
    ASSERT_EQ(find_replica(1)->get_stored().last_sequence, 2);
    kill_server(0);
  }
  // The block's value before and after a failover.
  std::pair<std::optional<char>, std::optional<char>> read_from_both_members() {
    start_server(0);
    world.run_for(5s);
    AttachedVolume& reader = open_client();
    const std::optional<char> first_value = read_value(reader, kReplacedBlock);
    commit_epoch(1, 0, {0, 1});
    world.run_for(5s);
    return {first_value, read_value(reader, kReplacedBlock)};
  }

  sim::Medium::Image image_with_write_;
};

TEST_F(ReplacedWriteTest, HasOneContentAfterACrash) {
  const auto [first_value, second_value] = read_from_both_members();
  EXPECT_EQ(first_value, 'a');
  EXPECT_EQ(second_value, 'a');
}

TEST_F(ReplacedWriteTest, HasOneContentAfterAnUnnoticedRollback) {
  servers[0].medium->restore(image_with_write_);
  const auto [first_value, second_value] = read_from_both_members();
  EXPECT_EQ(first_value.value_or('a'), 'a');
  EXPECT_EQ(second_value, 'a');
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
}

TEST(ManyReplacedWritesTest, RepairsThatThePeerCannotAnswerDoNotSlowTheRejoin) {
  constexpr std::uint64_t kWriteCount = 200;
  ScriptedZone zone;
  for (ScriptedZone::Server& server : zone.servers)
    server.grants.set_standing_rejoin_rate(48 * kKiB);
  AttachedVolume& writer = zone.open_client();
  ASSERT_TRUE(zone.write_value(writer, {0, kMiB}, 'a'));
  zone.world.run_for(10s);
  zone.servers[1].medium->get_options().is_hung = true;
  for (std::uint64_t index = 0; index < kWriteCount; ++index)
    ScriptedZone::start_write(writer, {(kWriteCount - index) * kBlockSize, kBlockSize}, 'b');
  zone.world.run_for(50ms);
  zone.get_client_process(0).crash();
  zone.kill_server(1);
  zone.servers[1].medium->get_options().is_hung = false;
  zone.world.run_for(10s);
  ASSERT_EQ(zone.find_replica(0)->get_stored().uncommitted_writes.size(), kWriteCount);
  zone.corrupt_blocks(0, 'b');
  zone.world.run_for(130s);
  zone.start_server(1);
  ASSERT_EQ(zone.find_replica(0)->get_bad_block_count(), kWriteCount);
  const auto is_paired = [&] { return zone.find_replica(0)->is_paired(); };
  // The writes and their substitutes need 34 s at this rate.
  EXPECT_TRUE(zone.world.run_until(is_paired, 120s));
}

}  // namespace
}  // namespace bulkhead
