// The scripted placement service admits everything, like one that has just lost its reservations.
// Every volume is on nodes 1 and 2, which have 1 GiB each.

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

class SpaceLedgerTest : public ZoneTest {
 protected:
  PendingReply start_create(const std::string& name, std::uint64_t size_bytes) {
    return start_call(fmt::format("create_volume {{name: '{}' size_bytes: {}}}", name, size_bytes));
  }
  PendingReply start_resize(const std::string& name, std::uint64_t size_bytes) {
    return start_call(
        fmt::format("volume {{name: '{}'}} update_volume {{size_bytes: {}}}", name, size_bytes));
  }
  StatusCode wait_for_code(const PendingReply& reply) {
    return wait_for_reply(reply).status().code();
  }
};

TEST_F(SpaceLedgerTest, ConcurrentCreatesAndResizesAddUp) {
  create_volume("v");
  const PendingReply create = start_create("a", 400 * kMiB);
  const PendingReply resize = start_resize("v", 400 * kMiB);
  EXPECT_EQ(wait_for_code(start_create("b", 400 * kMiB)), StatusCode::kResourceExhausted);
  EXPECT_EQ(wait_for_code(create), StatusCode::kOk);
  EXPECT_EQ(wait_for_code(resize), StatusCode::kOk);
  EXPECT_EQ(wait_for_code(start_resize("v", 624 * kMiB)), StatusCode::kOk);
}

TEST_F(SpaceLedgerTest, NewLeaderCountsCommittedVolumesInWholeExtents) {
  create_volume("small");
  ASSERT_EQ(wait_for_code(start_create("large", kGiB - kMiB)), StatusCode::kOk);
  get_leader().process.crash();
  world_.run_for(std::chrono::seconds(10));
  EXPECT_EQ(wait_for_code(start_resize("large", kGiB - 128 * kKiB)),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(wait_for_code(start_resize("large", kGiB - 256 * kKiB)), StatusCode::kOk);
}

}  // namespace
}  // namespace bulkhead
