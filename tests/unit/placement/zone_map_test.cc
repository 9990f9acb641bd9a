#include "placement/zone_map.h"

#include <gtest/gtest.h>

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

constexpr NodeId kMappedNodeCount(40);

// Every node is a peer of every other.
class ZoneMapTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBandwidth = 100'000'000;

  void SetUp() override {
    for (NodeId id = NodeId(1); id <= kMappedNodeCount; ++id) {
      pb::NodeDescription description;
      description.mutable_member()->set_node_id(id);
      description.mutable_member()->set_server_name(std::to_string(id));
      description.set_bandwidth_bytes_per_second(kBandwidth);
      Node& node = zone_.describe_node(description);
      for (NodeIndex peer = 0; peer < kMappedNodeCount; ++peer) ZoneMap::add_peer(node, peer);
      send_report(id, {});
    }
  }

  void send_report(NodeId id, const std::vector<std::uint64_t>& unreachable_ids,
                   const std::vector<std::uint64_t>& slow_ids = {}) {
    pb::NodeReport report;
    report.mutable_unreachable_node_ids()->Add(unreachable_ids.begin(), unreachable_ids.end());
    report.mutable_slow_node_ids()->Add(slow_ids.begin(), slow_ids.end());
    zone_.apply_report(get_node(id), report, now_);
  }
  // Both ends report each link of `id`, or none does.
  void set_links_failed(NodeId id, bool is_failed) {
    std::vector<std::uint64_t> other_ids;
    for (NodeId other = NodeId(10); is_failed && other <= kMappedNodeCount; ++other)
      other_ids.push_back(other);
    send_report(id, other_ids);
    std::erase(failed_ids_, id);
    if (is_failed) failed_ids_.push_back(id);
    for (NodeId other = NodeId(10); other <= kMappedNodeCount; ++other)
      send_report(other, failed_ids_);
  }
  void refresh_after(Duration delay) { zone_.refresh_health(now_ += delay); }
  Node& get_node(NodeId id) { return *zone_.find_node(id); }

  ZoneMap zone_;
  Time now_;
  std::vector<std::uint64_t> failed_ids_;
};

TEST_F(ZoneMapTest, NodeWithMostLinksFailedIsImpairedAndIsRememberedToFlap) {
  for (int i = 0; i < 2; ++i) {
    set_links_failed(NodeId(1), true);
    refresh_after(seconds(1));
    EXPECT_TRUE(get_node(NodeId(1)).is_impaired);
    EXPECT_TRUE(get_node(NodeId(10)).is_healthy());
    set_links_failed(NodeId(1), false);
    refresh_after(seconds(1));
  }
  EXPECT_FALSE(get_node(NodeId(1)).is_impaired);
  EXPECT_TRUE(get_node(NodeId(1)).is_flapping);
  refresh_after(seconds(120));
  EXPECT_TRUE(get_node(NodeId(1)).is_healthy());
}

TEST_F(ZoneMapTest, NodeWithoutAnInventoryIsJudgedByItsReportedPeerCount) {
  Node& node = get_node(NodeId(1));
  node.peers.clear();
  pb::NodeReport report;
  report.set_peer_count(kMappedNodeCount);
  for (NodeId id = NodeId(10); id < 22; ++id) {
    report.add_unreachable_node_ids(id);
    send_report(id, {1});
  }
  zone_.apply_report(node, report, now_);
  EXPECT_FALSE(node.is_impaired);
  set_links_failed(NodeId(1), true);
  EXPECT_TRUE(node.is_impaired);
}

TEST_F(ZoneMapTest, OneReporterDoesNotMakeNodeSlow) {
  send_report(NodeId(10), {}, {1});
  refresh_after(seconds(1));
  EXPECT_FALSE(get_node(NodeId(1)).is_slow);
  send_report(NodeId(11), {}, {1});
  refresh_after(seconds(1));
  EXPECT_TRUE(get_node(NodeId(1)).is_slow);
}

TEST_F(ZoneMapTest, OneSlowLinkCountsAgainstTheEndWithTheLongerRoundTrip) {
  const auto report_round_trip = [this](int id, int round_trip_ms,
                                        const std::vector<std::uint64_t>& slow_ids) {
    pb::NodeReport report;
    report.set_round_trip_ms(round_trip_ms);
    report.mutable_slow_node_ids()->Add(slow_ids.begin(), slow_ids.end());
    zone_.apply_report(get_node(NodeId(id)), report, now_);
  };
  report_round_trip(1, 150, {10});
  report_round_trip(10, 2, {});
  report_round_trip(2, 150, {});
  report_round_trip(11, 2, {2});
  report_round_trip(3, 150, {12});
  report_round_trip(12, 130, {});
  report_round_trip(4, 150, {});
  report_round_trip(5, 150, {6});
  refresh_after(seconds(1));
  for (int id = 1; id <= 12; ++id) EXPECT_EQ(get_node(NodeId(id)).is_slow, id <= 2) << id;
}

TEST_F(ZoneMapTest, BusyNodeIsSlowOnlyOnceItsThroughputHasCollapsed) {
  pb::NodeReport report;
  const auto mirror_for = [&](int second_count, std::uint64_t bytes_per_second) {
    for (int i = 0; i < second_count; ++i) {
      refresh_after(seconds(1));
      report.set_mirrored_bytes_total(report.mirrored_bytes_total() + bytes_per_second);
      zone_.apply_report(get_node(NodeId(1)), report, now_);
    }
  };
  mirror_for(2, kBandwidth / 2);
  for (const NodeId reporter : {NodeId(10), NodeId(11)}) send_report(reporter, {}, {1});
  mirror_for(20, kBandwidth / 2);
  EXPECT_FALSE(get_node(NodeId(1)).is_slow);
  mirror_for(13, kBandwidth / 100);
  EXPECT_TRUE(get_node(NodeId(1)).is_slow);
}

TEST_F(ZoneMapTest, SmallWritesOrADiskBacklogExplainThePeersWaits) {
  pb::NodeReport mirroring;
  pb::NodeReport backlogged;
  backlogged.set_pending_write_bytes(32 * kMiB);
  for (int second = 0; second < 20; ++second) {
    mirroring.set_mirrored_bytes_total(mirroring.mirrored_bytes_total() + kBandwidth / 10);
    zone_.apply_report(get_node(NodeId(1)), mirroring, now_);
    zone_.apply_report(get_node(NodeId(2)), backlogged, now_);
    if (second == 2) {
      for (const NodeId reporter : {NodeId(10), NodeId(11)}) send_report(reporter, {}, {1});
      for (const NodeId reporter : {NodeId(12), NodeId(13)}) send_report(reporter, {}, {2});
    }
    refresh_after(seconds(1));
    EXPECT_FALSE(get_node(NodeId(1)).is_slow || get_node(NodeId(2)).is_slow);
  }
}

TEST_F(ZoneMapTest, EarlierLoadDoesNotExplainWaitsThatBeginAfterIt) {
  pb::NodeReport report;
  for (int second = 0; second < 3; ++second) {
    refresh_after(seconds(1));
    report.set_mirrored_bytes_total(report.mirrored_bytes_total() + kBandwidth);
    zone_.apply_report(get_node(NodeId(1)), report, now_);
  }
  refresh_after(seconds(3));
  zone_.apply_report(get_node(NodeId(1)), report, now_);
  for (const NodeId reporter : {NodeId(10), NodeId(11)}) send_report(reporter, {}, {1});
  refresh_after(seconds(1));
  EXPECT_TRUE(get_node(NodeId(1)).is_slow);
}

TEST_F(ZoneMapTest, OldVerdictsDoNotShieldNodeThatIsSlowNow) {
  const auto report_slow_nodes = [this](std::uint64_t slow_count) {
    for (std::uint64_t id = 1; id <= 5; ++id) {
      const auto slow_ids =
          id <= slow_count ? std::vector<std::uint64_t>{id} : std::vector<std::uint64_t>();
      for (const NodeId reporter : {NodeId(10 + id), NodeId(20 + id)})
        send_report(reporter, {}, slow_ids);
    }
    refresh_after(seconds(1));
  };
  report_slow_nodes(5);
  EXPECT_FALSE(get_node(NodeId(1)).is_slow);
  report_slow_nodes(1);
  EXPECT_TRUE(get_node(NodeId(1)).is_slow);
  EXPECT_FALSE(get_node(NodeId(2)).is_slow);
}

TEST_F(ZoneMapTest, ReplacedDisksDoNotRaiseTheLimitOfSlowNodes) {
  for (NodeId id = NodeId(1); id <= kMappedNodeCount; ++id)
    zone_.intern_node(NodeId(kMappedNodeCount + id));
  for (std::uint64_t id = 1; id <= 5; ++id) {
    for (const NodeId reporter : {NodeId(10 + id), NodeId(20 + id)})
      send_report(reporter, {}, {id});
  }
  refresh_after(seconds(1));
  EXPECT_FALSE(get_node(NodeId(1)).is_slow);
}

TEST_F(ZoneMapTest, OutagesOfStormDoNotCountAsSlowness) {
  for (const NodeId id : {NodeId(1), NodeId(2), NodeId(3)}) {
    get_node(id).missed_pair_ids.insert(PairId(1));
    set_links_failed(id, true);
  }
  refresh_after(seconds(1));
  ASSERT_TRUE(zone_.is_failure_correlated());
  for (const NodeId id : {NodeId(1), NodeId(2), NodeId(3)}) set_links_failed(id, false);
  for (const NodeId reporter : {NodeId(10), NodeId(11)}) send_report(reporter, {}, {1});
  for (const NodeId reporter : {NodeId(12), NodeId(13)}) send_report(reporter, {}, {4});
  refresh_after(seconds(10));
  EXPECT_FALSE(get_node(NodeId(1)).is_slow);
  EXPECT_TRUE(get_node(NodeId(4)).is_slow);
}

TEST_F(ZoneMapTest, OneServerIsSlowHoweverManyNodesItHas) {
  pb::NodeReport report;
  report.set_is_resigning(true);
  for (NodeId id = NodeId(101); id <= 108; ++id) {
    pb::NodeDescription description;
    description.mutable_member()->set_node_id(id);
    description.mutable_member()->set_server_name("large");
    zone_.apply_report(zone_.describe_node(description), report, now_);
  }
  refresh_after(seconds(2));
  EXPECT_TRUE(get_node(NodeId(101)).is_slow);
  for (NodeId id = NodeId(1); id <= 4; ++id) zone_.apply_report(get_node(id), report, now_);
  refresh_after(seconds(2));
  EXPECT_FALSE(get_node(NodeId(101)).is_slow);
}

}  // namespace
}  // namespace bulkhead::placement
