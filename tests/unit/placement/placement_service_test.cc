#include "placement/placement_service.h"

#include <gmock/gmock.h>

#include "common/injected_bug.h"
#include "placement/scheduler.h"
#include "protocol/node_record.pb.h"
#include "protocol/recovery.pb.h"
#include "protocol/rpc_client.h"
#include "protocol/timing.h"
#include "sim/sim_etcd.h"
#include "sim/stalling_network.h"

namespace bulkhead {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr std::uint64_t kBandwidth = 100 * kMiB;
constexpr NodeId kNodeCount(4);
constexpr NodeId kDeadNode(99);

LeaderOptions get_leader_options() {
  return {.addresses = {"placement-0:1", "placement-1:1"}, .role = Role::kPlacement, .zone = "a"};
}

// Sends the same report periodically, and keeps the last grants.
class FakeNode {
 public:
  FakeNode(sim::World& world, NodeId id)
      : process_(world, {Role::kServer, "a", fmt::format("server-{}", id)}),
        timer_(process_),
        link_(process_, process_, get_leader_options(),
              {.on_connecting = [this] { send_report(); },
               .on_frame = [this](const Frame& frame) { apply_grants(frame); },
               .on_disconnected = [this](const Status& status) { handle_disconnect(status); }}) {
    pb::NodeDescription& description = *get_report().mutable_description();
    description.mutable_member()->set_node_id(id);
    description.mutable_member()->set_server_name(process_.get_identity().name);
    description.set_rack(std::to_string(id));
    description.set_capacity_bytes(16 * kGiB);
    description.set_bandwidth_bytes_per_second(kBandwidth);
    link_.start();
  }

  pb::NodeReport& get_report() { return *message_.mutable_report(); }

  void add_waiting_writer(PairId id, std::uint64_t size_bytes) {
    pb::ReplicaReport& replica = *get_report().add_degraded_replicas();
    replica.set_volume_id(id);
    replica.set_size_bytes(size_bytes);
    replica.set_stored_bytes(size_bytes);
    replica.set_peer_node_id(kDeadNode);
    replica.set_has_waiting_writer(true);
    send_report();
  }

  void send_report() {
    get_report().set_number(sent_at_.size());
    sent_at_.push_back(process_.get_time());
    link_.send(message_);
    link_.expect_frame();
    timer_.start(kReportInterval, [this] { send_report(); });
  }

  std::uint64_t get_rate() { return process_.get_time() < expires_at_ ? rate_ : 0; }

  std::set<std::string> disconnect_reasons;

 private:
  void handle_disconnect(const Status& status) {
    timer_.stop();
    disconnect_reasons.insert(get_message(status));
  }

  void apply_grants(const Frame& frame) {
    pb::PlacementToNode message;
    ASSERT_TRUE(frame.parse_into(message));
    if (message.is_not_leader()) return link_.redirect();
    link_.reset_backoff();
    expires_at_ = sent_at_.at(message.grants().report_number()) + kGrantTerm;
    get_report().set_applied_grants_number(message.grants().number());
    get_report().clear_copies();
    rate_ = 0;
    for (const pb::CopyGrant& grant : message.grants().copies()) {
      rate_ += grant.bytes_per_second();
      pb::CopyReport& copy = *get_report().add_copies();
      copy.set_volume_id(grant.volume_id());
      copy.set_target_node_id(grant.target().node_id());
      copy.set_remaining_bytes(kGiB);
    }
  }

  sim::Process process_;
  pb::NodeToPlacement message_;
  std::vector<Time> sent_at_;
  Time expires_at_;
  std::uint64_t rate_ = 0;
  Timer timer_;
  LeaderLink link_;
};

struct Instance {
  Instance(sim::World& world, sim::EtcdCluster& cluster, const std::string& name)
      : process(world, {Role::kPlacement, "a", name}),
        etcd(process, cluster),
        service(process, network, etcd, {.name = name, .zone = "a", .address = name + ":1"}) {
    EXPECT_TRUE(service.start().ok());
  }

  sim::Process process;
  sim::StallingNetwork network{process};
  sim::SimEtcd etcd;
  PlacementService service;
};

struct Caller {
  Caller(sim::World& world, const Identity& identity)
      : process(world, identity), client(process, process, get_leader_options()) {}

  sim::Process process;
  RpcClient<pb::PlacementRequest, pb::PlacementReply> client;
};

class PlacementServiceTest : public testing::Test {
 protected:
  void TearDown() override { set_injected_bugs(""); }

  void start_zone() {
    for (NodeId id = NodeId(1); id <= kNodeCount; ++id) {
      pb::NodeRecord record;
      *record.mutable_description() = nodes_.emplace_back(world_, id).get_report().description();
      ASSERT_TRUE(etcd_
                      .commit({.operations = {{fmt::format("nodes/{:016x}", id),
                                               record.SerializeAsString()}}})
                      .ok());
    }
    start_instance(0);
    world_.run_for(seconds(1));
    start_instance(1);
    world_.run_for(seconds(3));
    ASSERT_TRUE(instances_[0]->service.is_leader());
  }
  void start_instance(std::size_t index) {
    instances_.at(index).emplace(world_, etcd_, fmt::format("placement-{}", index));
  }

  Result<pb::PlacementReply> call(Caller& caller, const pb::PlacementRequest& request) {
    std::optional<Result<pb::PlacementReply>> result;
    caller.client.call(request, seconds(8), [&](auto reply) { result = std::move(reply); });
    EXPECT_TRUE(world_.run_until([&] { return result.has_value(); }));
    return *result;
  }
  Result<pb::PlacementReply> place_volume(Caller& caller, PairId id, std::uint64_t size_bytes) {
    pb::PlacementRequest request;
    request.mutable_place_volume()->set_volume_id(id);
    request.mutable_place_volume()->set_size_bytes(size_bytes);
    return call(caller, request);
  }
  Result<pb::PlacementReply> set_budget(Caller& caller, const std::string& budget) {
    pb::PlacementRequest request;
    request.mutable_set_budget()->set_budget(budget);
    return call(caller, request);
  }
  pb::RecoveryStatus get_status() {
    pb::PlacementRequest request;
    request.mutable_get_recovery_status();
    return call(api_, request).value().recovery_status();
  }

  // Node 0 holds the whole budget and stops hearing from placement. The standby then takes over
  // and finds other work. Returns the highest total rate.
  std::uint64_t measure_peak_rate_across_takeover() {
    start_zone();
    EXPECT_TRUE(set_budget(api_, "40MiB/s").ok());
    nodes_[0].add_waiting_writer(PairId(1), kGiB);
    nodes_[1].add_waiting_writer(PairId(2), 2 * kGiB);
    world_.run_for(milliseconds(1150));
    world_.get_fabric().set_isolated("server-1", true);
    instances_[0]->service.stop([] {});
    std::uint64_t peak_rate = 0;
    for (int i = 0; i < 3000; ++i) {
      world_.run_for(milliseconds(1));
      peak_rate = std::max(peak_rate, nodes_[0].get_rate() + nodes_[1].get_rate());
    }
    EXPECT_GT(nodes_[1].get_rate(), 0);
    return peak_rate;
  }

  sim::World world_;
  sim::EtcdCluster etcd_{world_};
  std::deque<FakeNode> nodes_;
  std::array<std::optional<Instance>, 2> instances_;
  Caller controller_{world_, {Role::kController, "a", "controller"}};
  Caller api_{world_, {Role::kApi, "", "api"}};
};

TEST_F(PlacementServiceTest, BacklogOfReportsIsAppliedOverSeveralTurns) {
  constexpr std::uint64_t kPairsPerNode = 11'000;
  start_zone();
  // The reports wait in the sockets, and then arrive together.
  instances_[0]->process.pause();
  std::uint64_t pair_count = 0;
  for (FakeNode& node : nodes_) {
    for (std::uint64_t index = 0; index < kPairsPerNode; ++index) {
      pb::ReplicaReport& replica = *node.get_report().add_degraded_replicas();
      replica.set_volume_id(++pair_count);
      replica.set_peer_node_id(kDeadNode);
    }
    node.send_report();
  }
  world_.run_for(milliseconds(100));
  instances_[0]->process.resume();
  const auto count_tasks = [this] {
    return instances_[0]->service.find_scheduler()->get_queue().get_size();
  };
  ASSERT_TRUE(world_.run_until([&] { return count_tasks() > 0; }));
  EXPECT_LT(count_tasks(), pair_count);
  world_.run_for(milliseconds(50));
  EXPECT_EQ(count_tasks(), pair_count);
}

TEST_F(PlacementServiceTest, NodesKeepTheirSessionsButNoGrantDuringALongBacklog) {
  start_zone();
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  world_.run_for(seconds(1));
  ASSERT_GT(nodes_[0].get_rate(), 0);
  for (FakeNode& node : nodes_) node.disconnect_reasons.clear();
  instances_[0]->network.backlog = seconds(6);
  world_.run_for(seconds(5));
  EXPECT_EQ(nodes_[0].get_rate(), 0);
  instances_[0]->network.backlog = {};
  world_.run_for(seconds(1));
  EXPECT_GT(nodes_[0].get_rate(), 0);
  for (const FakeNode& node : nodes_) EXPECT_THAT(node.disconnect_reasons, testing::IsEmpty());
}

TEST_F(PlacementServiceTest, StandbyReplacesALeaderThatNoServerReaches) {
  start_zone();
  for (NodeId id = NodeId(1); id <= kNodeCount; ++id)
    world_.get_fabric().block_link(fmt::format("server-{}", id), "placement-0");
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  world_.run_for(seconds(12));
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(instances_[1]->service.is_leader());
    ASSERT_GT(nodes_[0].get_rate(), 0);
    world_.run_for(seconds(1));
  }
}

TEST_F(PlacementServiceTest, RepeatedPlacementReturnsTheSameNodes) {
  start_zone();
  const pb::Placed placed = place_volume(controller_, PairId(1), 10 * kGiB).value().placed();
  EXPECT_NE(placed.primary_node_id(), placed.mirror_node_id());
  EXPECT_EQ(place_volume(controller_, PairId(1), 10 * kGiB).value().placed().DebugString(),
            placed.DebugString());
  EXPECT_TRUE(place_volume(controller_, PairId(2), 10 * kGiB).ok());
  EXPECT_EQ(place_volume(controller_, PairId(3), 7 * kGiB).status().code(),
            StatusCode::kResourceExhausted);
}

TEST_F(PlacementServiceTest, NodeKeepsItsConnectionToTheStandbyThroughATakeover) {
  start_zone();
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  nodes_[0].disconnect_reasons.clear();
  instances_[0]->process.crash();
  world_.run_for(seconds(6));
  EXPECT_GT(nodes_[0].get_rate(), 0);
  EXPECT_THAT(nodes_[0].disconnect_reasons,
              testing::Contains(testing::StartsWith("placement-1")).Times(1));
  EXPECT_THAT(nodes_[0].disconnect_reasons, testing::Contains("placement-1:1: not the leader"));
}

TEST_F(PlacementServiceTest, OperatorCallThatExpiresDuringAPauseIsDropped) {
  start_zone();
  ASSERT_TRUE(set_budget(api_, "40MiB/s").ok());
  pb::PlacementRequest request;
  request.mutable_set_budget()->set_budget("0");
  instances_[0]->process.pause();
  api_.client.call(request, milliseconds(200), [](const auto& reply) { EXPECT_FALSE(reply.ok()); });
  world_.run_for(milliseconds(400));
  instances_[0]->process.resume();
  world_.run_for(seconds(1));
  EXPECT_EQ(get_status().budget(), "40MiB/s");
}

TEST_F(PlacementServiceTest, GrowthIsRefusedPastTheMembersFreeSpace) {
  start_zone();
  nodes_[0].get_report().set_provisioned_bytes(12 * kGiB);
  world_.run_for(seconds(1));
  pb::PlacementRequest request;
  pb::ReserveGrowth& growth = *request.mutable_reserve_growth();
  growth.set_volume_id(1);
  growth.set_primary_node_id(1);
  growth.set_mirror_node_id(2);
  growth.set_added_bytes(3 * kGiB);
  growth.set_size_bytes(4 * kGiB);
  EXPECT_TRUE(call(controller_, request).ok());
  EXPECT_TRUE(call(controller_, request).ok());
  growth.set_volume_id(2);
  EXPECT_EQ(call(controller_, request).status().code(), StatusCode::kResourceExhausted);
}

TEST_F(PlacementServiceTest, FullZoneRefusesAtOnceUnlessADeleteMayHaveFreedSpace) {
  start_zone();
  for (FakeNode& node : nodes_) node.get_report().set_provisioned_bytes(16 * kGiB);
  world_.run_for(seconds(1));
  pb::PlacementRequest request;
  request.mutable_place_volume()->set_volume_id(1);
  request.mutable_place_volume()->set_size_bytes(kGiB);
  request.set_is_space_settled(true);
  const Duration started_at = world_.get_time();
  EXPECT_EQ(call(controller_, request).status().code(), StatusCode::kResourceExhausted);
  EXPECT_LT(world_.get_time() - started_at, milliseconds(50));

  for (FakeNode& node : nodes_) node.get_report().set_provisioned_bytes(0);
  request.set_is_space_settled(false);
  EXPECT_TRUE(call(controller_, request).ok());
}

TEST_F(PlacementServiceTest, AuthorizesCallsByRole) {
  start_zone();
  EXPECT_EQ(set_budget(controller_, "0").status().code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(place_volume(api_, PairId(1), kGiB).status().code(), StatusCode::kPermissionDenied);
  Caller agent(world_, {Role::kAgent, "", "agent"});
  EXPECT_EQ(set_budget(agent, "0").status().code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(get_status().budget(), "20%");
}

TEST_F(PlacementServiceTest, RefusesBadSettings) {
  start_zone();
  EXPECT_EQ(set_budget(api_, "fast").status().code(), StatusCode::kInvalidArgument);
  pb::PlacementRequest request;
  request.mutable_update_settings()->set_server_cap(0);
  EXPECT_EQ(call(api_, request).status().code(), StatusCode::kInvalidArgument);
  request.mutable_set_server_mode()->set_server_name("server-9");
  EXPECT_EQ(call(api_, request).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(get_status().budget_bytes_per_second(), kNodeCount * kBandwidth / 5);
}

TEST_F(PlacementServiceTest, BudgetAndCountersSurviveRestartsOfNodesAndLeader) {
  start_zone();
  EXPECT_EQ(set_budget(api_, "10MiB/s").value().recovery_status().budget_bytes_per_second(),
            10 * kMiB);
  for (const std::uint64_t copied_bytes : {500, 30}) {
    nodes_[0].get_report().set_copied_bytes_total(copied_bytes);
    world_.run_for(seconds(2));
  }
  instances_[0].reset();
  world_.run_for(seconds(4));
  EXPECT_EQ(get_status().budget_bytes_per_second(), 10 * kMiB);
  EXPECT_EQ(get_status().copied_bytes_total(), 530);
}

TEST_F(PlacementServiceTest, GrantFollowsReportWithinMilliseconds) {
  start_zone();
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  world_.run_for(milliseconds(3));
  EXPECT_GT(nodes_[0].get_rate(), 0.9 * kNodeCount * kBandwidth / 5);
}

TEST_F(PlacementServiceTest, GrantsExpireWhileLeadershipCannotBeConfirmed) {
  start_zone();
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  world_.run_for(seconds(1));
  etcd_.get_options().is_available = false;
  world_.run_for(kGrantTerm);
  EXPECT_EQ(nodes_[0].get_rate(), 0);
  etcd_.get_options().is_available = true;
  world_.run_for(seconds(6));
  EXPECT_GT(nodes_[0].get_rate(), 0);
}

TEST_F(PlacementServiceTest, FirstGrantComesWithinThreeSecondsOfRestart) {
  start_zone();
  for (auto& instance : instances_) instance.reset();
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  world_.run_for(seconds(90));
  start_instance(1);
  start_instance(0);
  world_.run_for(seconds(3));
  EXPECT_GT(nodes_[0].get_rate(), 0);
}

TEST_F(PlacementServiceTest, NewLeaderWaitsForOldGrants) {
  EXPECT_LE(measure_peak_rate_across_takeover(), 40 * kMiB);
}

TEST_F(PlacementServiceTest, BudgetIsExceededWithoutTheWait) {
  set_injected_bugs("skip_grant_wait");
  EXPECT_GT(measure_peak_rate_across_takeover(), 60 * kMiB);
}

TEST_F(PlacementServiceTest, AnswersEveryRequestOfLargeBacklog) {
  start_zone();
  constexpr int kRequestCount = 20000;
  int placed_count = 0;
  int refused_count = 0;
  for (int i = 0; i < kRequestCount; ++i) {
    pb::PlacementRequest request;
    request.mutable_place_volume()->set_volume_id(1 + i / 2);
    request.mutable_place_volume()->set_size_bytes(16 * kMiB);
    controller_.client.call(request, seconds(5), [&](const Result<pb::PlacementReply>& reply) {
      placed_count += reply.ok() ? 1 : 0;
      refused_count += absl::IsResourceExhausted(reply.status()) ? 1 : 0;
    });
  }
  world_.run_for(seconds(1));
  EXPECT_EQ(placed_count, 2 * 1925);  // 94% of the zone, each volume asked for twice.
  EXPECT_EQ(placed_count + refused_count, kRequestCount);
}

TEST_F(PlacementServiceTest, ReportedFreeSpaceIgnoresReservations) {
  start_zone();
  ASSERT_TRUE(place_volume(controller_, PairId(1), 10 * kGiB).ok());
  pb::PlacementRequest request;
  request.mutable_get_recovery_status()->set_includes_free_space(true);
  const pb::RecoveryStatus status = call(controller_, request).value().recovery_status();
  ASSERT_EQ(status.target_reported_free_bytes_size(), status.target_free_bytes_size());
  std::uint64_t reserved_bytes = 0;
  for (int index = 0; index < status.target_free_bytes_size(); ++index)
    reserved_bytes += status.target_reported_free_bytes(index) - status.target_free_bytes(index);
  EXPECT_EQ(reserved_bytes, 20 * kGiB);
}

TEST_F(PlacementServiceTest, StatusRequestsOfOneTenantRefuseNoOtherCaller) {
  start_zone();
  pb::PlacementRequest request;
  request.mutable_get_recovery_status();
  request.set_tenant("busy");
  int refusal_count = 0;
  for (int index = 0; index < 3000; ++index) {
    api_.client.call(request, seconds(1), [&](const Result<pb::PlacementReply>& reply) {
      refusal_count += reply.ok() ? 0 : 1;
    });
  }
  int success_count = 0;
  for (const char* tenant : {"", "other"}) {
    request.set_tenant(tenant);
    api_.client.call(request, seconds(1), [&](const Result<pb::PlacementReply>& reply) {
      success_count += reply.ok() ? 1 : 0;
    });
  }
  world_.run_for(seconds(2));
  EXPECT_GT(refusal_count, 0);
  EXPECT_EQ(success_count, 2);
}

TEST_F(PlacementServiceTest, ReportAboveTheSizeOfAFrameIsApplied) {
  start_zone();
  pb::Inventory& inventory = *nodes_[0].get_report().mutable_inventory();
  for (std::uint64_t id = 100; id < 120; ++id) {
    pb::ReplicaReport& replica = *inventory.add_replicas();
    replica.set_volume_id(id);
    replica.set_tenant(std::string(kMiB, 't'));
  }
  nodes_[0].disconnect_reasons.clear();
  nodes_[0].add_waiting_writer(PairId(1), kGiB);
  nodes_[0].get_report().clear_inventory();
  world_.run_for(seconds(2));
  EXPECT_GT(nodes_[0].get_rate(), 0);
  EXPECT_THAT(nodes_[0].disconnect_reasons, testing::IsEmpty());
}

}  // namespace
}  // namespace bulkhead
