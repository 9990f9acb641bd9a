#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

constexpr std::size_t kStormVolumeCount = 4000;

// Node 1 is the primary of all volumes, and node 2 their mirror.
class FailoverStormTest : public ZoneTest {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < kStormVolumeCount; ++index) {
      start_call(fmt::format("create_volume {{name: 'v{}' size_bytes: 4096}}", index));
    }
    wait_until([&] { return get_node(NodeId(2)).configs.size() == kStormVolumeCount; });
  }

  const ZoneState& get_zone() { return get_leader().controller.get_term()->get_zone(); }
  std::size_t count_primaries(NodeId id) {
    return get_zone().volumes.get_node_usage(id).primary_count;
  }
};

TEST_F(FailoverStormTest, CutoversOvertakeTheFailoversThatTheyMakeUnnecessary) {
  get_node(NodeId(1)).process.crash();
  wait_until([&] { return get_zone().nodes.find(NodeId(1))->liveness == Liveness::kDown; });
  FakeNode& mirror = get_node(NodeId(2));
  for (const auto& [id, config] : mirror.configs) {
    mirror.propose(pb::Proposal::CUTOVER, id, Epoch(1), NodeId(3));
  }
  wait_until([&] { return count_primaries(NodeId(2)) == kStormVolumeCount; });
  // The failovers that were under way have voided the other proposals.
  const VolumeTable::NodeUsage& target = get_zone().volumes.get_node_usage(NodeId(3));
  EXPECT_GT(target.volume_ids.size(), kStormVolumeCount / 2);
  EXPECT_EQ(
      target.volume_ids.size() + get_zone().volumes.get_node_usage(NodeId(1)).volume_ids.size(),
      kStormVolumeCount);
  EXPECT_EQ(get_zone().volumes.get_volume_count(), kStormVolumeCount);
}

}  // namespace
}  // namespace bulkhead
