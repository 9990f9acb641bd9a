// A copy onto a former member that keeps its blocks clears no chunk. See CopyTarget.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class DeferredClearingTest : public testing::Test, public ScriptedZone {
 protected:
  DeferredClearingTest() : ScriptedZone({.feature_level = FeatureLevel::kLevel3}) {}

  void remirror(std::size_t source, std::size_t target) {
    world.run_for(2s);
    grant_copy(source, target, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    servers.at(source).grants.clear_copies();
    config.set_were_replicas_created(true);
    commit_epoch(source, target, {source, target});
    world.run_for(1s);
  }
};

// Node 1 never had the trimmed block, and later copies to node 3, which still has it.
TEST_F(DeferredClearingTest, FormerMemberPassesOnTheTrimOfABlockThatItNeverHad) {
  constexpr ByteRange kTrimmedBlock{kChunkSize + kBlockSize, kBlockSize};
  AttachedVolume& writer = open_client();
  ASSERT_TRUE(write_value(writer, {0, kBlockSize}, 'a'));
  world.run_for(10s);
  kill_server(1);
  remirror(0, 3);
  ASSERT_TRUE(write_value(writer, {kChunkSize, 2 * kChunkSize}, 'c'));
  world.run_for(1s);
  kill_server(3);
  remirror(0, 2);
  writer.write_zeros(kTrimmedBlock, [](const Status&) {});
  world.run_for(1s);
  ASSERT_EQ(read_value(writer, kTrimmedBlock), '\0');
  // The uncommitted write makes node 1 keep its blocks.
  strand_write([&] { start_write(writer, {0, kBlockSize}, 'd'); }, 0, 2);
  world.run_for(100ms);
  kill_server(2);
  world.get_fabric().reset_connections(get_host(0));
  world.get_fabric().heal();
  start_server(1);
  remirror(0, 1);

  kill_server(0);
  commit_epoch(1, 0, {1});
  start_server(3);
  remirror(1, 3);
  commit_epoch(3, 1, {1, 3});
  EXPECT_EQ(read_value(writer, kTrimmedBlock), '\0');
}

}  // namespace
}  // namespace bulkhead
