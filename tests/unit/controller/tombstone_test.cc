#include <gmock/gmock.h>

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class TombstoneTest : public ZoneTest {
 protected:
  std::size_t count_tombstones() {
    return get_leader().controller.get_term()->get_zone().volumes.get_tombstone_ids().size();
  }

  // Returns the code of the last create.
  StatusCode create_and_delete_batch(const std::string& tenant) {
    StatusCode code = StatusCode::kOk;
    for (const char* call : {"create_volume {{name: 'v{}' size_bytes: 4096}}",
                             "volume {{name: 'v{}'}} delete_volume {{}}"}) {
      std::vector<PendingReply> replies;
      replies.reserve(kQuota);
      for (std::size_t index = 0; index < kQuota; ++index) {
        replies.push_back(
            start_call(fmt::format("tenant: '{}' quota {{volume_count: {} limit_ceilings {{}}}} {}",
                                   tenant, kQuota, fmt::format(fmt::runtime(call), index))));
      }
      for (const PendingReply& reply : replies) code = wait_for_reply(reply).status().code();
      if (code != StatusCode::kOk) break;
    }
    return code;
  }

  static constexpr std::size_t kQuota = 200;
};

TEST_F(TombstoneTest, LoopOfCreatesAndDeletesIsBoundedWhileAnotherServerIsAway) {
  get_node(NodeId(4)).process.crash();
  constexpr std::size_t kBatchCount = TombstoneCollector::kMaxRecentCount / kQuota;
  for (std::size_t index = 0; index < kBatchCount; ++index) {
    ASSERT_EQ(create_and_delete_batch("flood"), StatusCode::kOk);
  }
  EXPECT_EQ(create_and_delete_batch("flood"), StatusCode::kOutOfRange);
  EXPECT_EQ(count_tombstones(), TombstoneCollector::kMaxRecentCount);
  EXPECT_TRUE(call("tenant: 'flood' quota {volume_count: 1} list_usage {}")
                  .value()
                  .usage_page()
                  .is_tombstone_quota_used());
  EXPECT_EQ(create_and_delete_batch("other"), StatusCode::kOk);

  world_.run_for(TombstoneCollector::kRetention + 1min);
  EXPECT_EQ(count_tombstones(), 0);
  EXPECT_EQ(create_and_delete_batch("flood"), StatusCode::kOk);
}

TEST_F(TombstoneTest, DeleteWaitsForTheMembersThatHoldALease) {
  const VolumeId id = create_volume("v");
  FakeNode& mirror = get_node(NodeId(2));
  mirror.process.pause();
  const PendingReply reply = start_call("volume {name: 'v'} delete_volume {}");
  world_.run_for(100ms);
  EXPECT_FALSE(reply->has_value());
  mirror.process.resume();
  EXPECT_TRUE(wait_for_reply(reply).ok());
  EXPECT_THAT(mirror.deleted_volume_ids, testing::Contains(id));
}

TEST_F(TombstoneTest, VolumeThatHasMovedKeepsItsTombstoneForAFormerMember) {
  const VolumeId id = create_volume("v");
  FakeNode& former = get_node(NodeId(2));
  former.process.pause();
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id, Epoch(1), NodeId(3));
  world_.run_for(5s);
  call_for_volume("volume {name: 'v'} delete_volume {}");
  world_.run_for(TombstoneCollector::kRetention + 1min);
  EXPECT_EQ(count_tombstones(), 1);
  former.process.resume();
  world_.run_for(1min);
  EXPECT_THAT(former.configs, testing::IsEmpty());
  EXPECT_EQ(count_tombstones(), 0);
}

}  // namespace
}  // namespace bulkhead
