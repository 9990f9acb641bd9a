#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class LeadershipTest : public ZoneTest {
 protected:
  void cut_off_from_leader(std::initializer_list<const char*> hosts) {
    for (const char* host : hosts) {
      world_.get_fabric().block_link(leader_.process.get_identity().name, host);
      world_.get_fabric().block_link(host, leader_.process.get_identity().name);
    }
  }

  std::string read_term_id() {
    const std::string key = std::string(kControllerElectionPrefix) + "leader";
    return etcd_.read_range({.start_key = key})->entries.at(0).value;
  }

  // Whether node 2 learns within `duration` that its primary, node 1, is suspected or down.
  bool is_primary_suspected_within(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      world_.run_for(10ms);
      if (nodes_[1].down_node_ids.contains(NodeId(1))) return true;
    }
    return false;
  }

  const VolumeId id_ = create_volume("v");
  ControllerProcess& leader_ = get_leader();
};

TEST_F(LeadershipTest, StandbyReplacesALeaderThatNoServerReaches) {
  cut_off_from_leader({"server-1", "server-2", "server-3", "server-4"});
  EXPECT_FALSE(is_primary_suspected_within(9s));
  EXPECT_EQ(leader_.controller.get_term(), nullptr);
  for (FakeNode& node : nodes_) EXPECT_TRUE(node.has_lease());
  EXPECT_EQ(get_volume("v").config().epoch(), 1);

  const std::string term_id = read_term_id();
  nodes_[0].process.pause();
  EXPECT_LT(wait_until([&] { return nodes_[1].is_primary(id_); }), 1100ms);
  world_.run_for(60s);
  EXPECT_EQ(read_term_id(), term_id);
}

TEST_F(LeadershipTest, StandbyReplacesALeaderThatFewServersReach) {
  cut_off_from_leader({"server-1", "server-2", "server-3"});
  world_.run_for(10s);
  const std::string term_id = read_term_id();
  for (FakeNode& node : nodes_) EXPECT_TRUE(node.has_lease());
  world_.run_for(60s);
  EXPECT_EQ(read_term_id(), term_id);
}

TEST_F(LeadershipTest, LeaderThatHalfOfTheServersReachKeepsItsTerm) {
  const std::string term_id = read_term_id();
  cut_off_from_leader({"server-1", "server-2"});
  world_.run_for(60s);
  EXPECT_EQ(read_term_id(), term_id);
}

TEST_F(LeadershipTest, LeaderKeepsItsTermWhileAllServersAreDownAndWhenTheyReturn) {
  const std::string term_id = read_term_id();
  for (FakeNode& node : nodes_) node.process.pause();
  world_.run_for(60s);
  for (FakeNode& node : nodes_) {
    node.process.resume();
    node.reconnect();
  }
  world_.run_for(20s);
  EXPECT_EQ(read_term_id(), term_id);
}

TEST_F(LeadershipTest, LeaderWhoseBacklogHidesItsServersKeepsItsTerm) {
  const std::string term_id = read_term_id();
  leader_.network.backlog = 15s;
  for (FakeNode& node : nodes_) node.reconnect();
  world_.run_for(15s);
  EXPECT_EQ(read_term_id(), term_id);
}

TEST_F(LeadershipTest, BacklogAfterARegistrationIsNotSilence) {
  leader_.network.backlog = 900ms;
  world_.run_for(5s);
  nodes_[0].reconnect();
  // The node takes about 250 ms to answer, as it does with a flush.
  world_.run_for(800ms);
  nodes_[0].process.pause();
  world_.run_for(400ms);
  nodes_[0].process.resume();
  world_.run_for(10s);
  EXPECT_FALSE(nodes_[1].is_primary(id_));
}

TEST_F(LeadershipTest, ServersKeepTheirSessionsWithAnOverloadedLeader) {
  const std::uint64_t incarnation = nodes_[0].mark.incarnation();
  leader_.network.backlog = 3500ms;
  EXPECT_FALSE(is_primary_suspected_within(30s));
  leader_.network.backlog = 0s;
  EXPECT_FALSE(is_primary_suspected_within(5s));
  EXPECT_EQ(nodes_[0].mark.incarnation(), incarnation);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(LeadershipTest, ServerThatCannotRegisterWithAnOverloadedLeaderIsNotDown) {
  for (const Duration backlog : {1500ms, 3000ms}) {
    leader_.network.backlog = backlog;
    world_.run_for(8s);
  }
  nodes_[0].reconnect();
  EXPECT_FALSE(is_primary_suspected_within(30s));
  leader_.network.backlog = 0s;
  EXPECT_FALSE(is_primary_suspected_within(10s));
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(LeadershipTest, OverloadedLeaderFailsOverASilentServer) {
  leader_.network.backlog = 1500ms;
  world_.run_for(8s);
  nodes_[0].process.pause();
  EXPECT_LT(wait_until([&] { return nodes_[1].is_primary(id_); }), 4s);
}

TEST_F(LeadershipTest, OverloadedLeaderFailsOverAServerThatHasExited) {
  leader_.network.backlog = 1500ms;
  world_.run_for(8s);
  nodes_[0].process.crash();
  EXPECT_LT(wait_until([&] { return nodes_[1].is_primary(id_); }), 2s);
}

TEST_F(LeadershipTest, ServerWhoseHandshakeIsStarvedIsNotDown) {
  const std::string term_id = read_term_id();
  leader_.network.are_handshakes_starved = true;
  nodes_[0].reconnect();
  world_.run_for(30s);
  EXPECT_FALSE(nodes_[1].is_primary(id_));
  leader_.network.are_handshakes_starved = false;
  EXPECT_FALSE(is_primary_suspected_within(5s));
  EXPECT_EQ(read_term_id(), term_id);
}

TEST_F(LeadershipTest, LeaderWithStarvedHandshakesFailsOverASilentServer) {
  leader_.network.are_handshakes_starved = true;
  world_.run_for(1s);
  nodes_[0].process.pause();
  EXPECT_LT(wait_until([&] { return nodes_[1].is_primary(id_); }), 1100ms);
}

TEST_F(LeadershipTest, LeaderThatIsShortOfProcessorTimeKeepsItsTermAndItsServers) {
  const std::string term_id = read_term_id();
  for (const Duration pause : {1000ms, 1500ms, 2500ms, 1000ms, 3000ms, 3000ms}) {
    leader_.process.pause();
    world_.run_for(pause);
    leader_.process.resume();
    world_.run_for(100ms);
  }
  world_.run_for(5s);
  EXPECT_EQ(read_term_id(), term_id);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

class DelayedRegisterTest : public LeadershipTest {
 protected:
  DelayedRegisterTest() {
    spdlog::default_logger()->sinks().push_back(log_);
    spdlog::set_level(spdlog::level::warn);
  }
  ~DelayedRegisterTest() override { spdlog::default_logger()->sinks().pop_back(); }

  // As from a connection that node 1 had abandoned before its current incarnation.
  void send_delayed_register() {
    pb::NodeToController message;
    *message.mutable_registration()->mutable_description() = nodes_[0].description;
    message.mutable_registration()->mutable_mark()->set_incarnation(nodes_[0].mark.incarnation() -
                                                                    1);
    const auto connection = sender_.connect({.address = leader_.process.get_identity().name + ":1",
                                             .role = Role::kController,
                                             .zone = "a"});
    connection->set_handlers({.on_frame = [](const Frame&) {}, .on_closed = [](const Status&) {}});
    connection->send(message);
    world_.run_for(20ms);
  }

  bool is_rollback_logged() {
    return testing::Value(log_->last_formatted(),
                          testing::Contains(testing::HasSubstr("is older")));
  }

  sim::Process sender_{world_, {Role::kServer, "a", "abandoned"}};
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
};

TEST_F(DelayedRegisterTest, LeavesTheLiveSessionAlone) {
  const std::uint64_t incarnation = nodes_[0].mark.incarnation();
  send_delayed_register();
  EXPECT_FALSE(is_primary_suspected_within(3s));
  EXPECT_EQ(nodes_[0].mark.incarnation(), incarnation);
  EXPECT_FALSE(is_rollback_logged());
}

TEST_F(DelayedRegisterTest, IsNoRollbackOfAServerWithoutASession) {
  nodes_[0].process.crash();
  world_.run_for(3s);
  send_delayed_register();
  world_.run_for(3s);
  EXPECT_FALSE(is_rollback_logged());
}

TEST_F(DelayedRegisterTest, OldDiskRegistersOnceItsEarlierSessionIsSilent) {
  nodes_[0].process.pause();
  FakeNode& restarted = nodes_.emplace_back(world_, NodeId(1), "server-1");
  EXPECT_LT(wait_until([&] { return restarted.has_lease(); }), 2s);
  EXPECT_TRUE(restarted.last_registered.is_rolled_back());
  EXPECT_TRUE(is_rollback_logged());
}

}  // namespace
}  // namespace bulkhead
