#include "tests/unit/controller/snapshot_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class SnapshotDeletionTest : public SnapshotZoneTest,
                             public testing::WithParamInterface<const char*> {};

// Segment 0 is on nodes 1 and 2, and segment 1 on nodes 3 and 4.
TEST_P(SnapshotDeletionTest, WaitsForTheLeaseOfASilentMemberOfALaterSegment) {
  const VolumeId id(
      call_for_volume(
          fmt::format("create_volume {{name: 'v' size_bytes: {} segment_size_bytes: {}}}", 2 * kMiB,
                      kMiB))
          .config()
          .volume_id());
  for (const std::uint64_t node_id : {1, 2, 3, 4}) hold_snapshot(node_id, id + (node_id - 1) / 2);
  world_.run_for(2s);
  FakeNode& member = get_node(NodeId(4));
  world_.get_fabric().set_isolated(member.process.get_identity().name, true);
  ASSERT_TRUE(member.has_lease());
  ASSERT_EQ(get_code(fmt::format("volume {{name: 'v'}} {}", GetParam())), StatusCode::kOk);
  EXPECT_FALSE(member.has_lease());
}

INSTANTIATE_TEST_SUITE_P(SnapshotAndVolume, SnapshotDeletionTest,
                         testing::Values("change_snapshot {action: DELETE name: 's'}",
                                         "delete_volume {is_restorable: true}",
                                         "delete_volume {}"));

}  // namespace
}  // namespace bulkhead
