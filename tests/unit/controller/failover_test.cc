#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class FailoverTest : public ZoneTest {
 protected:
  // Whether the old primary still held a lease when the mirror learned that it is the primary.
  bool has_overlapping_primaries() {
    wait_until([&] { return mirror_.is_primary(id_); });
    return primary_.is_primary(id_) && primary_.has_lease();
  }

  bool has_overlap_after_cutover() {
    primary_.process.pause();
    mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
    return has_overlapping_primaries();
  }

  // Cuts the leader off from everything but the primary.
  bool keeps_lease_from_deposed_leader() {
    const std::string name = get_leader().process.get_identity().name;
    for (const char* host : {"etcd", "server-2", "server-3", "server-4"}) {
      world_.get_fabric().block_link(name, host);
      world_.get_fabric().block_link(host, name);
    }
    world_.get_fabric().block_link("server-1",
                                   name == "controller-1" ? "controller-2" : "controller-1");
    return has_overlapping_primaries();
  }

  // The paused primary does not learn of the reset.
  bool has_overlap_after_reset() {
    primary_.process.pause();
    world_.get_fabric().reset_connections("server-1");
    return has_overlapping_primaries();
  }

  bool is_rollback_detected() {
    const pb::DiskMark old_mark = primary_.mark;
    primary_.mark.set_position(old_mark.position() + 10);
    world_.run_for(1s);
    primary_.mark = old_mark;
    primary_.reconnect();
    wait_until([&] { return primary_.mark.incarnation() > old_mark.incarnation(); });
    return primary_.last_registered.is_rolled_back();
  }

  pb::VolumeConfig race_cutovers() {
    primary_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
    world_.run_for(500us);
    mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(4));
    world_.run_for(2s);
    return get_volume("v").config();
  }

  VolumeId id_ = create_volume("v");
  FakeNode& primary_ = get_node(NodeId(1));
  FakeNode& mirror_ = get_node(NodeId(2));
};

TEST_F(FailoverTest, SilentPrimaryIsReportedEarlyAndReplacedWhenItsLeaseEnds) {
  primary_.send_heartbeat();
  world_.run_for(50ms);
  primary_.process.pause();
  const Duration hint_delay = wait_until([&] { return mirror_.down_node_ids.contains(NodeId(1)); });
  EXPECT_LT(hint_delay, 650ms);
  EXPECT_LT(hint_delay + wait_until([&] { return mirror_.is_primary(id_); }), 1s);
  EXPECT_FALSE(primary_.has_lease());
  EXPECT_EQ(get_volume("v").health_reason(), "mirror server-1 is down");

  primary_.process.resume();
  wait_until([&] { return mirror_.down_node_ids.empty(); });
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(primary_.configs.at(id_).epoch(), 2);
}

TEST_F(FailoverTest, StalledNetworkThreadIsNotSilence) {
  ControllerProcess& leader = get_leader();
  // The longer stall outlasts the node's own timeout, so that it reconnects.
  for (const Duration stall : {1200ms, 5000ms}) {
    world_.get_fabric().block_link("server-1", leader.process.get_identity().name);
    leader.network.stalled_at = leader.process.get_time();
    world_.run_for(stall);
    world_.get_fabric().heal();
    leader.network.stalled_at.reset();
    world_.run_for(5s);
    EXPECT_EQ(get_volume("v").config().epoch(), 1);
  }
  primary_.process.pause();
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 1100ms);
}

TEST_F(FailoverTest, ClosedConnectionIsReportedAtOnce) {
  primary_.process.crash();
  EXPECT_LT(wait_until([&] { return mirror_.down_node_ids.contains(NodeId(1)); }), 30ms);
}

TEST_F(FailoverTest, PrimaryThatExitsIsReplacedWithoutALeaseWait) {
  primary_.process.crash();
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 50ms);
}

TEST_F(FailoverTest, ConnectionThatAProxyClosesReleasesNoLease) {
  primary_.is_behind_proxy = true;
  primary_.reconnect();
  world_.run_for(2s);
  ASSERT_FALSE(mirror_.is_primary(id_));
  primary_.process.crash();
  EXPECT_FALSE(has_overlapping_primaries());
}

TEST_F(FailoverTest, ResetConnectionReleasesNoLease) { EXPECT_FALSE(has_overlap_after_reset()); }

TEST_F(FailoverTest, ControlThatTrustsAResetHasTwoPrimaries) {
  set_injected_bugs("release_lease_on_reset");
  EXPECT_TRUE(has_overlap_after_reset());
}

TEST_F(FailoverTest, MirrorThatReturnsLaterTakesOver) {
  mirror_.process.pause();
  primary_.process.pause();
  world_.run_for(5s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(call("is_operator: true list_nodes {}")->zone_status().unavailable_count(), 1);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  mirror_.process.resume();
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 1s);
  const pb::ZoneStatus status = call("is_operator: true list_nodes {}")->zone_status();
  EXPECT_EQ(status.unavailable_count(), 0);
  EXPECT_EQ(status.degraded_count(), 1);
}

TEST_F(FailoverTest, UnusableMirrorIsNotPromoted) {
  mirror_.set_condition(id_, pb::ReplicaCondition::UNUSABLE);
  primary_.process.crash();
  world_.run_for(5s);
  EXPECT_FALSE(mirror_.is_primary(id_));
  mirror_.set_condition(id_, pb::ReplicaCondition::LONE);
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 20ms);
}

TEST_F(FailoverTest, UnusablePrimaryIsDemoted) {
  primary_.set_condition(id_, pb::ReplicaCondition::UNUSABLE);
  EXPECT_FALSE(has_overlapping_primaries());
}

TEST_F(FailoverTest, ResigningPrimaryHandsOverOnlyToAPairedMirror) {
  mirror_.set_condition(id_, pb::ReplicaCondition::LONE);
  primary_.health = NodeHealth::kSlow;
  world_.run_for(2s);
  EXPECT_FALSE(mirror_.is_primary(id_));
  mirror_.set_condition(id_, pb::ReplicaCondition::PAIRED);
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 20ms);
}

TEST_F(FailoverTest, SlowMirrorReplacesADeadPrimary) {
  mirror_.health = NodeHealth::kSlow;
  world_.run_for(1s);
  primary_.process.pause();
  EXPECT_FALSE(has_overlapping_primaries());
}

TEST_F(FailoverTest, SlowMirrorReplacesAHungPrimaryAlthoughTheyAreNotPaired) {
  primary_.health = mirror_.health = NodeHealth::kSlow;
  mirror_.set_condition(id_, pb::ReplicaCondition::LONE);
  world_.run_for(1s);
  primary_.health = NodeHealth::kHung;
  EXPECT_FALSE(has_overlapping_primaries());
}

TEST_F(FailoverTest, HungMirrorReplacesNoPrimary) {
  mirror_.health = NodeHealth::kHung;
  world_.run_for(1s);
  for (const NodeHealth health : {NodeHealth::kSlow, NodeHealth::kHung, NodeHealth::kStopping}) {
    primary_.health = health;
    world_.run_for(2s);
  }
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
}

TEST_F(FailoverTest, RolesDoNotFlapBetweenSlowMembers) {
  mirror_.health = NodeHealth::kSlow;
  world_.run_for(1s);
  primary_.health = NodeHealth::kSlow;
  world_.run_for(5s);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  // Whichever member serves the reads is the slow one.
  for (int round = 0; round < 10; ++round) {
    for (FakeNode* node : {&primary_, &mirror_})
      node->health = node->is_primary(id_) ? NodeHealth::kSlow : NodeHealth::kHealthy;
    world_.run_for(5s);
  }
  EXPECT_EQ(get_volume("v").config().epoch(), 2);
}

TEST_F(FailoverTest, SlowMirrorKeepsTheRoleThatItHasTakenOverForItsClient) {
  mirror_.health = NodeHealth::kSlow;
  world_.run_for(1s);
  mirror_.propose(pb::Proposal::TAKE_OVER, id_, Epoch(1));
  world_.run_for(5s);
  EXPECT_EQ(get_volume("v").config().epoch(), 2);
}

TEST_F(FailoverTest, StoppedPrimaryIsReplacedWithoutALeaseWait) {
  primary_.is_stopped = true;
  primary_.send_heartbeat();
  world_.run_for(300us);  // Long enough to send the heartbeat, too short for an acknowledgement.
  primary_.process.pause();
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 20ms);
}

TEST_F(FailoverTest, NewDiskReplacesTheOldNodeAtOnce) {
  primary_.process.crash();
  const FakeNode replacement(world_, NodeId(9), "server-1");
  world_.run_for(1100ms);
  EXPECT_TRUE(mirror_.is_primary(id_));
  EXPECT_EQ(get_volume("v").health_reason(), "mirror server-1 has lost its disk or was removed");
}

TEST_F(FailoverTest, NewLeaderFinishesAHalfStoredDiskReplacement) {
  const auto read_record = [this](NodeId id) {
    pb::NodeRecord record;
    EXPECT_TRUE(record.ParseFromString(etcd_.read_range({get_node_key(id)})->entries.at(0).value));
    return record;
  };
  const NodeId old_id(9);
  pb::NodeRecord old_disk = read_record(NodeId(1));
  old_disk.mutable_description()->mutable_member()->set_node_id(old_id);
  ASSERT_TRUE(
      etcd_.commit({.operations = {{get_node_key(old_id), old_disk.SerializeAsString()}}}).ok());
  replace_leader();
  world_.run_for(5s);
  EXPECT_TRUE(read_record(old_id).is_replaced());
  EXPECT_FALSE(read_record(NodeId(1)).is_replaced());
}

TEST_F(FailoverTest, CutoverIsWithheldUntilTheOldPrimarysLeaseEnds) {
  EXPECT_FALSE(has_overlap_after_cutover());
}

TEST_F(FailoverTest, ControlWithoutTheLeaseWaitHasTwoPrimaries) {
  set_injected_bugs("skip_lease_wait");
  EXPECT_TRUE(has_overlap_after_cutover());
}

TEST_F(FailoverTest, CutoverFromTheMirrorOfADisconnectedPrimaryIsAlsoAFailoverEvent) {
  primary_.process.pause();
  world_.get_fabric().reset_connections("server-1");
  world_.run_for(5ms);
  mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(3s);
  ASSERT_EQ(get_volume("v").config().mirror().server_name(), "server-3");
  const auto reply = call("volume {name: 'v'} list_events {page_size: 10}");
  ASSERT_EQ(reply.status(), Status());
  std::vector<std::pair<pb::Event::Kind, std::string>> events;
  for (const pb::EventPage::Entry& entry : reply->event_page().entries()) {
    events.emplace_back(entry.event().kind(), entry.server_name());
    EXPECT_EQ(entry.event().cause(), pb::Event::MEMBER_DOWN);
  }
  EXPECT_EQ(events,
            (decltype(events){{pb::Event::COPY, "server-3"}, {pb::Event::FAILOVER, "server-2"}}));
}

TEST_F(FailoverTest, WithheldConfigLeaksThroughNoOutlet) {
  primary_.process.pause();
  mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  wait_until(
      [&] { return get_leader().controller.get_term()->get_zone().volumes.get_withheld_count(); });
  pb::NodeToController query;
  query.mutable_query()->add_volume_ids(id_);
  get_node(NodeId(3)).send(query);
  mirror_.reconnect();
  const PendingReply attach = start_call("volume {name: 'v'} attach_volume {host: 'h'}");
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  world_.run_for(300ms);
  EXPECT_EQ(get_node(NodeId(3)).configs.at(id_).epoch(), 1);
  EXPECT_EQ(mirror_.configs.at(id_).epoch(), 1);
  EXPECT_EQ(wait_for_reply(attach)->volume().config().epoch(), 2);
  EXPECT_FALSE(primary_.has_lease());
}

TEST_F(FailoverTest, QueryReportsAVolumeWithoutAUsableMember) {
  const auto is_reported_unavailable = [&] {
    world_.run_for(10s);
    pb::NodeToController query;
    query.mutable_query()->add_volume_ids(id_);
    get_node(NodeId(3)).send(query);
    world_.run_for(100ms);
    return get_node(NodeId(3)).unavailable_volume_ids.contains(id_);
  };
  mirror_.process.pause();
  EXPECT_FALSE(is_reported_unavailable());
  primary_.process.pause();
  EXPECT_TRUE(is_reported_unavailable());
}

TEST_F(FailoverTest, RestartedSourceLearnsOfItsCutoverWhenItRegisters) {
  primary_.process.pause();
  mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  wait_until(
      [&] { return get_leader().controller.get_term()->get_zone().volumes.get_withheld_count(); });
  const std::uint64_t incarnation = mirror_.last_registered.incarnation();
  mirror_.is_restart = true;
  mirror_.reconnect();
  wait_until([&] { return mirror_.last_registered.incarnation() > incarnation; });
  ASSERT_EQ(mirror_.last_registered.configs_size(), 1);
  EXPECT_EQ(mirror_.last_registered.configs(0).epoch(), 2);
  EXPECT_FALSE(primary_.has_lease());
}

TEST_F(FailoverTest, NewLeaderWaitsOutTheLeasesOfTheOldOne) {
  primary_.process.pause();
  mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(20ms);
  get_leader().controller.stop([] {});
  EXPECT_FALSE(has_overlapping_primaries());
}

TEST_F(FailoverTest, DeposedLeaderIssuesNoLease) {
  EXPECT_FALSE(keeps_lease_from_deposed_leader());
}

TEST_F(FailoverTest, ControlWithoutTheLeadershipCheckHasTwoPrimaries) {
  set_injected_bugs("skip_leadership_check");
  EXPECT_TRUE(keeps_lease_from_deposed_leader());
}

TEST_F(FailoverTest, OneOfTwoRacingCutoversWinsAndEveryoneHearsOfIt) {
  const pb::VolumeConfig config = race_cutovers();
  EXPECT_EQ(config.epoch(), 2);
  EXPECT_EQ(config.mirror().node_id(), 3);
  for (const FakeNode& node : nodes_) EXPECT_EQ(node.configs.at(id_).version(), config.version());
}

TEST_F(FailoverTest, ControlThatRebasesCommitsBothCutovers) {
  set_injected_bugs("rebase_proposal");
  EXPECT_EQ(race_cutovers().epoch(), 3);
}

TEST_F(FailoverTest, CutoverToAnUnknownNodeOnlyLiftsTheSeal) {
  primary_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(99));
  wait_until([&] { return primary_.configs.at(id_).epoch() == 2; });
  EXPECT_EQ(primary_.configs.at(id_).mirror().node_id(), 2);
}

TEST_F(FailoverTest, RemovedMemberIsRetainedUntilAMemberReleasesIt) {
  pb::NodeToController message;
  pb::Proposal& cutover = *message.mutable_proposal();
  cutover.set_volume_id(id_);
  cutover.set_epoch(1);
  cutover.set_candidate_node_id(3);
  cutover.set_retains_removed_member(true);
  primary_.send(message);
  wait_until([&] { return mirror_.configs.at(id_).retained_node_id() == 2; });
  EXPECT_TRUE(mirror_.configs.at(id_).were_replicas_created());
  primary_.propose(pb::Proposal::RELEASE_RETAINED, id_, Epoch(2));
  wait_until([&] { return mirror_.configs.at(id_).retained_node_id() == 0; });
  EXPECT_EQ(mirror_.configs.at(id_).epoch(), 3);
}

TEST_F(FailoverTest, OnlyMembersProposeAndOnlyThePrimaryHandsOver) {
  get_node(NodeId(3)).propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(4));
  mirror_.propose(pb::Proposal::SWAP_ROLES, id_, Epoch(1));
  world_.run_for(2s);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  primary_.propose(pb::Proposal::SWAP_ROLES, id_, Epoch(1));
  EXPECT_LT(wait_until([&] { return mirror_.is_primary(id_); }), 20ms);
}

TEST_F(FailoverTest, OlderDiskIsReportedAsRolledBack) { EXPECT_TRUE(is_rollback_detected()); }

TEST_F(FailoverTest, ControlWithoutTheRollbackCheckTrustsAnOlderDisk) {
  set_injected_bugs("skip_rollback_check");
  EXPECT_FALSE(is_rollback_detected());
}

TEST_F(FailoverTest, PeerLearnsANewAddress) {
  primary_.description.mutable_member()->set_address("server-1:2");
  primary_.reconnect();
  world_.run_for(500ms);
  EXPECT_EQ(mirror_.configs.at(id_).primary().address(), "server-1:2");
}

TEST_F(FailoverTest, ControlPlaneTroubleFailsNoNode) {
  const auto expect_no_suspicion = [&](Duration duration) {
    EXPECT_FALSE(world_.run_until([&] { return !mirror_.down_node_ids.empty(); }, duration));
  };
  for (const Duration pause : {800ms, 1300ms, 5000ms}) {
    sim::Process& process = get_leader().process;
    process.pause();
    expect_no_suspicion(pause);
    process.resume();
    expect_no_suspicion(10s);
  }
  etcd_.get_options().is_available = false;
  expect_no_suspicion(30s);
  etcd_.get_options().is_available = true;
  expect_no_suspicion(10s);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  EXPECT_TRUE(primary_.has_lease());
}

TEST_F(FailoverTest, TakeoverAndEtcdOutageNeedNoNewConnection) {
  world_.run_for(30s);
  const std::uint64_t connect_count = world_.get_fabric().get_connect_count();
  etcd_.get_options().is_available = false;
  world_.run_for(10s);
  etcd_.get_options().is_available = true;
  wait_until([&] { return primary_.has_lease(); });
  world_.get_fabric().block_link(get_leader().process.get_identity().name, "etcd");
  wait_until([&] { return !primary_.has_lease(); });
  wait_until([&] { return primary_.has_lease(); });
  EXPECT_EQ(world_.get_fabric().get_connect_count(), connect_count);
}

TEST_F(FailoverTest, IsolatedLeaderBlamesNoNode) {
  // The mirror's last heartbeat arrives after the primary's.
  for (Duration lead = 50ms; lead <= 250ms; lead += 50ms) {
    world_.get_fabric().set_isolated("server-1", true);
    world_.run_for(lead);
    for (const char* host : {"controller-1", "controller-2"}) {
      world_.get_fabric().set_isolated(host, true);
    }
    world_.run_for(5s);
    world_.get_fabric().heal();
    world_.run_for(5070ms);
  }
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
}

TEST_F(FailoverTest, LeaderThatReturnsKnowsEveryCommittedChange) {
  const auto depose_leader = [&](const char* created_name) {
    sim::Process& process = get_leader().process;
    process.pause();
    world_.run_for(8s);
    create_volume(created_name);
    process.resume();
    world_.run_for(3s);
  };
  depose_leader("first");
  // The second leader is deposed while it withholds a cutover.
  primary_.process.pause();
  mirror_.propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(20ms);
  sim::Process& second = get_leader().process;
  second.pause();
  primary_.process.resume();
  world_.run_for(8s);
  create_volume("second");
  second.resume();
  world_.run_for(3s);
  depose_leader("third");
  EXPECT_EQ(&get_leader().process, &second);
  EXPECT_EQ(get_volume("v").config().epoch(), 2);
  EXPECT_EQ(call("list_volumes {}")->page().volumes_size(), 4);
}

TEST_F(FailoverTest, TakeoverResendsNoUnchangedConfig) {
  get_leader().process.crash();
  wait_until([&] { return !primary_.has_lease(); });
  EXPECT_LT(wait_until([&] { return primary_.has_lease(); }), 2500ms);
  EXPECT_FALSE(primary_.last_registered.is_rolled_back());
  EXPECT_EQ(primary_.last_registered.configs_size(), 0);
}

}  // namespace
}  // namespace bulkhead
