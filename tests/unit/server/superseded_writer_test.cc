// Two live clients of one attachment ("One writer" in docs/internals/replication.md).

#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kHalfSize = kBlockSize / 2;
constexpr ByteRange kWholeBlock{0, kBlockSize};
constexpr ByteRange kFirstHalf{0, kHalfSize};
constexpr ByteRange kSecondHalf{kHalfSize, kHalfSize};

class SupersededWriterTest : public testing::Test, public ScriptedZone {
 protected:
  SupersededWriterTest() { set_injected_bugs(""); }

  void isolate_first_client() { world.get_fabric().set_isolated("client-0", true); }

  void supersede_unnoticed() {
    ASSERT_TRUE(write_value(first_, kWholeBlock, 'a'));
    isolate_first_client();
    ASSERT_TRUE(write_value(second_, kWholeBlock, 'b'));
    world.get_fabric().reset_connections("client-0");
  }

  void expect_first_client_to_end() {
    world.get_fabric().heal();
    const PendingRead read = start_read(first_, kWholeBlock);
    ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 10s));
    EXPECT_TRUE(absl::IsPermissionDenied((*read)->status()));
    EXPECT_EQ(read_value(second_, kWholeBlock), 'b');
  }

  AttachedVolume& first_ = open_client();
  AttachedVolume& second_ = open_client();
};

// The first client is cut off at each point of its first write, and never sees REPLACED.
TEST(TwoWritersTest, InterruptedPartialWriteNeverUndoesAnAcknowledgedOne) {
  bool was_acknowledged = false;
  for (Duration delay = 0us; !was_acknowledged; delay += 50us) {
    SCOPED_TRACE(testing::Message() << "delay=" << delay.count());
    ScriptedZone zone;
    set_injected_bugs("");
    AttachedVolume& first = zone.open_client();
    AttachedVolume& second = zone.open_client();
    ASSERT_EQ(zone.read_value(first, kWholeBlock), 0);
    const auto write = ScriptedZone::start_write(first, kFirstHalf, 'a');
    zone.world.run_for(delay);
    was_acknowledged = write->has_value();
    zone.world.get_fabric().set_isolated("client-0", true);
    ASSERT_TRUE(zone.write_value(second, kSecondHalf, 'b'));
    zone.world.get_fabric().reset_connections("client-0");
    zone.world.get_fabric().heal();
    ASSERT_TRUE(zone.world.run_until([&] { return write->has_value(); }, 10s));
    AttachedVolume& reader = zone.open_client();
    ASSERT_EQ(zone.read_value(reader, kSecondHalf), 'b');
    if ((*write)->ok()) {
      ASSERT_EQ(zone.read_value(reader, kFirstHalf), 'a');
    }
  }
}

TEST_F(SupersededWriterTest, FenceOutlastsRestartsAndAFailover) {
  supersede_unnoticed();
  kill_server(0);
  kill_server(1);
  start_server(1);
  world.run_for(1s);
  commit_epoch(1, 0, {1});
  // The second client is its witness.
  ASSERT_EQ(read_value(second_, kWholeBlock), 'b');
  expect_first_client_to_end();
}

TEST_F(SupersededWriterTest, FenceReachesANewMemberThatNeverPairs) {
  supersede_unnoticed();
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  kill_server(0);
  commit_epoch(0, 2, {2});
  world.run_for(1s);
  ASSERT_TRUE(find_replica(2)->is_member());
  EXPECT_EQ(find_replica(2)->get_record().writer_number(), 2);
}

TEST_F(SupersededWriterTest, ReaderSupersedesNobody) {
  ASSERT_TRUE(write_value(first_, kWholeBlock, 'a'));
  ASSERT_EQ(read_value(second_, kWholeBlock), 'a');
  ASSERT_TRUE(write_value(first_, kFirstHalf, 'b'));
  EXPECT_EQ(read_value(second_, kFirstHalf), 'b');
}

TEST_F(SupersededWriterTest, ReaderDoesNotVerifyAReplicaThatLostAnotherClientsWrite) {
  ASSERT_TRUE(write_value(second_, kWholeBlock, 'a'));
  ASSERT_EQ(read_value(first_, kWholeBlock), 'a');
  ASSERT_TRUE(write_value(second_, kWholeBlock, 'b'));
  kill_server(0);
  kill_server(1);
  corrupt_blocks(0, 'b');
  start_server(0);
  world.run_for(1s);
  ASSERT_EQ(find_replica(0)->get_integrity(), Integrity::kUnverified);
  EXPECT_EQ(read_value(first_, kWholeBlock), std::nullopt);
  start_server(1);
  EXPECT_EQ(read_value(first_, kWholeBlock), 'b');
}

TEST_F(SupersededWriterTest, InterruptedClaimOfAPredecessorDoesNotEndItsSuccessor) {
  ASSERT_EQ(read_value(first_, kWholeBlock), 0);
  world.get_fabric().block_link(get_host(0), get_host(1));
  start_write(first_, kWholeBlock, 'a');
  world.run_for(20ms);
  ASSERT_GT(find_replica(0)->get_record().writer_number(),
            find_replica(1)->get_record().writer_number());
  isolate_first_client();
  kill_server(0);
  commit_epoch(1, 0, {1});
  const PendingWrite write = start_write(second_, kWholeBlock, 'b');
  world.run_for(2s);
  world.get_fabric().heal();
  isolate_first_client();
  commit_epoch(0, 1, {1});
  start_server(0);
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  EXPECT_TRUE((*write)->ok());
}

}  // namespace
}  // namespace bulkhead
