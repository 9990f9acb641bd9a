#include "placement/fallback_issuer.h"

#include <gtest/gtest.h>

#include "placement/placement_service.h"
#include "protocol/node_record.pb.h"
#include "protocol/recovery.pb.h"
#include "protocol/timing.h"
#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

struct PlacementInstance {
  PlacementInstance(sim::World& world, sim::EtcdCluster& cluster, const std::string& name)
      : process(world, {Role::kPlacement, "a", name}),
        etcd(process, cluster),
        service(process, process, etcd,
                {.name = name, .zone = "a", .address = name + ":1", .recovery_budget = "10MiB/s"}) {
    EXPECT_TRUE(service.start().ok());
  }

  sim::Process process;
  sim::SimEtcd etcd;
  PlacementService service;
};

// Node 1 has a waiting writer whose peer is gone, and node 2 is the target.
class FallbackIssuerTest : public testing::Test {
 protected:
  struct TestNode {
    pb::NodeDescription description;
    bool is_invited = false;
    bool is_first_report = false;
    pb::Grants grants;
  };

  FallbackIssuerTest() {
    for (const NodeId id : {NodeId(1), NodeId(2)}) {
      pb::NodeRecord record;
      pb::NodeDescription& description = *record.mutable_description();
      description.mutable_member()->set_node_id(id);
      description.set_rack(std::to_string(id));
      description.set_capacity_bytes(kTiB);
      description.set_bandwidth_bytes_per_second(kGiB);
      nodes_[id].description = description;
      const std::string key = fmt::format("nodes/{:016x}", id);
      EXPECT_TRUE(cluster_.commit({.operations = {{key, record.SerializeAsString()}}}).ok());
    }
  }

  void receive_message(NodeId id, const std::string& serialized) {
    pb::PlacementToNode message;
    ASSERT_TRUE(message.ParseFromString(serialized));
    TestNode& node = nodes_[id];
    node.is_invited = !message.is_not_leader();
    node.is_first_report |= message.is_invitation();
    node.grants = message.grants();
  }

  void send_report(NodeId id, TestNode& node) {
    pb::NodeToPlacement message;
    pb::NodeReport& report = *message.mutable_report();
    if (std::exchange(node.is_first_report, false))
      *report.mutable_description() = node.description;
    report.set_standing_rejoin_rate(0);
    if (id == 1) {
      pb::ReplicaReport& replica = *report.add_degraded_replicas();
      replica.set_volume_id(7);
      replica.set_size_bytes(kGiB);
      replica.set_stored_bytes(kGiB);
      replica.set_peer_node_id(99);
      replica.set_has_waiting_writer(true);
    }
    issuer_.handle_message(id, {Role::kServer, "a", "server"}, message.SerializeAsString());
  }

  // Returns the time of the first grant, or `timeout`.
  Duration wait_for_grant(Duration timeout) {
    Duration elapsed{};
    for (; elapsed < timeout && nodes_[NodeId(1)].grants.copies().empty(); elapsed += 50ms) {
      for (auto& [id, node] : nodes_) {
        if (node.is_invited) send_report(id, node);
      }
      world_.run_for(50ms);
    }
    return elapsed;
  }

  void start_placement(std::size_t index) {
    placements_.at(index).emplace(world_, cluster_, fmt::format("placement-{}", index));
    world_.run_for(500ms);
  }

  // The nodes have sessions with the controller, and probe `addresses`.
  void run_nodes_for(Duration duration, std::initializer_list<const char*> addresses) {
    std::vector<std::unique_ptr<Connection>> connections;
    for (const char* address : addresses) {
      connections.push_back(
          server_.connect({.address = address, .role = Role::kPlacement, .zone = "a"}));
      connections.back()->set_handlers(
          {.on_frame = [](const Frame&) {}, .on_closed = [](const Status&) {}});
    }
    for (Duration elapsed{}; elapsed < duration; elapsed += kHeartbeatInterval) {
      for (const auto& [id, node] : nodes_) {
        issuer_.record_node_contact(id);
        pb::NodeToPlacement probe;
        probe.set_probing_node_id(id);
        for (const auto& connection : connections) connection->send(probe);
      }
      world_.run_for(kHeartbeatInterval);
      has_issuer_led_ |= issuer_.is_leader();
    }
  }

  // Of 20 nodes, 2 reach placement.
  void run_partitioned_nodes_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      for (NodeId id = NodeId(3); id <= 20; ++id) issuer_.record_node_contact(id);
      run_nodes_for(1s, {"placement-0:1"});
    }
  }

  sim::World world_;
  sim::Process server_{world_, {Role::kServer, "a", "server"}};
  bool has_issuer_led_ = false;
  sim::EtcdCluster cluster_{world_};
  std::map<NodeId, TestNode> nodes_;
  std::array<std::optional<PlacementInstance>, 2> placements_;
  bool may_lead_ = true;
  sim::Process process_{world_, {Role::kController, "a", "controller"}};
  sim::SimEtcd etcd_{process_, cluster_};
  FallbackIssuer issuer_{
      process_,
      process_,
      etcd_,
      "controller",
      {.may_lead = [this] { return may_lead_; },
       .list_node_ids =
           [] {
             return std::vector{NodeId(1), NodeId(2)};
           },
       .send_message = [this](NodeId id,
                              const std::string& message) { receive_message(id, message); }}};
};

TEST_F(FallbackIssuerTest, GrantsThePlacementBudgetAfterItsGrantsHaveExpired) {
  start_placement(0);
  world_.run_for(5s);
  placements_[0].reset();
  const Duration delay = wait_for_grant(10s);
  EXPECT_GT(delay, LeaderElection::kTakeoverDelay + kGrantTerm);
  ASSERT_LT(delay, 4500ms);
  const std::uint64_t rate = nodes_[NodeId(1)].grants.copies(0).bytes_per_second();
  EXPECT_GT(rate, 9 * kMiB);
  EXPECT_LT(rate, 10 * kMiB);
}

TEST_F(FallbackIssuerTest, StandbyPlacementGoesFirst) {
  start_placement(0);
  start_placement(1);
  placements_[0].reset();
  EXPECT_FALSE(world_.run_until([&] { return issuer_.is_leader(); }, 10s));
  EXPECT_TRUE(placements_[1]->service.is_leader());
}

TEST_F(FallbackIssuerTest, ReturningPlacementTakesOverAtOnce) {
  start_placement(0);
  placements_[0].reset();
  ASSERT_LT(wait_for_grant(10s), 10s);
  start_placement(1);
  EXPECT_TRUE(placements_[1]->service.is_leader());
  world_.run_for(LeaderElection::kRenewalInterval);
  EXPECT_FALSE(issuer_.is_leader());
  EXPECT_FALSE(nodes_[NodeId(1)].is_invited);
}

TEST_F(FallbackIssuerTest, GrantsNothingWithoutAKnownBudget) {
  EXPECT_EQ(wait_for_grant(10s), 10s);
  EXPECT_TRUE(issuer_.is_leader());
}

TEST_F(FallbackIssuerTest, ControllerThatStopsServingReleasesTheNodes) {
  start_placement(0);
  placements_[0].reset();
  ASSERT_LT(wait_for_grant(10s), 10s);
  may_lead_ = false;
  world_.run_for(2 * kReportInterval);
  EXPECT_FALSE(issuer_.is_leader());
  EXPECT_FALSE(nodes_[NodeId(1)].is_invited);
}

TEST_F(FallbackIssuerTest, ReplacesAPlacementLeaderUntilTheNodesReachItAgain) {
  start_placement(0);
  run_nodes_for(5s, {"placement-0:1"});
  run_nodes_for(8s, {});
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(issuer_.is_leader());
    run_nodes_for(1s, {});
  }
  EXPECT_LT(wait_for_grant(1s), 1s);
  run_nodes_for(5s, {"placement-0:1"});
  EXPECT_TRUE(placements_[0]->service.is_leader());
  EXPECT_FALSE(issuer_.is_leader());
}

TEST_F(FallbackIssuerTest, ReplacesAPlacementLeaderThatFewNodesReachUntilHalfOfThemDo) {
  start_placement(0);
  run_partitioned_nodes_for(12s);
  EXPECT_FALSE(has_issuer_led_);
  run_partitioned_nodes_for(8s);
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(issuer_.is_leader());
    run_partitioned_nodes_for(1s);
  }
  run_nodes_for(8s, {"placement-0:1"});
  EXPECT_TRUE(placements_[0]->service.is_leader());
}

TEST_F(FallbackIssuerTest, LeavesAPlacementLeaderThatFewNodesReachWhileItLags) {
  start_placement(0);
  for (int round = 0; round < 10; ++round) {
    run_partitioned_nodes_for(5s);
    placements_[0]->process.pause();
    world_.run_for(900ms);
    placements_[0]->process.resume();
  }
  EXPECT_FALSE(has_issuer_led_);
}

TEST_F(FallbackIssuerTest, LeavesAPlacementLeaderWhileTheNodesFailAndReturn) {
  start_placement(0);
  for (int round = 0; round < 3; ++round) {
    run_nodes_for(1500ms, {});
    run_nodes_for(10s, {"placement-0:1"});
    run_nodes_for(1s, {});
    EXPECT_FALSE(world_.run_until([&] { return issuer_.is_leader(); }, 10s));
  }
  EXPECT_FALSE(has_issuer_led_);
}

}  // namespace
}  // namespace bulkhead
