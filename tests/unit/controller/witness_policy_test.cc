// The controller's part in the witnesses of a restarted member.

#include <gmock/gmock.h>

#include "controller/nodes/awaited_servers.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class WitnessPolicyTest : public ZoneTest {
 protected:
  static void report_unproven(FakeNode& node, VolumeId id) {
    node.set_condition(id, pb::ReplicaCondition::UNPROVEN);
  }
  // The mirror's next registration.
  pb::Registered register_mirror() {
    const std::uint64_t incarnation = mirror_.mark.incarnation();
    mirror_.reconnect();
    wait_until([&] { return mirror_.mark.incarnation() > incarnation; });
    return mirror_.last_registered;
  }

  VolumeId id_ = create_volume("v");
  FakeNode& primary_ = get_node(NodeId(1));
  FakeNode& mirror_ = get_node(NodeId(2));
};

TEST_F(WitnessPolicyTest, SuccessionOutlastsTheLeaderAndKeepsTheEpoch) {
  const std::uint64_t epoch = primary_.configs.at(id_).epoch();
  for (const std::uint64_t writer_number : {3, 2}) {
    pb::NodeToController message;
    pb::Proposal& proposal = *message.mutable_proposal();
    proposal.set_kind(pb::Proposal::SUPERSEDE_WRITER);
    proposal.set_volume_id(id_);
    proposal.set_epoch(epoch);
    proposal.set_writer_number(writer_number);
    primary_.send(message);
    world_.run_for(100ms);
  }
  replace_leader();
  mirror_.configs.clear();
  register_mirror();
  EXPECT_EQ(mirror_.configs.at(id_).min_witness_number(), 3);
  EXPECT_EQ(mirror_.configs.at(id_).epoch(), epoch);
}

TEST_F(WitnessPolicyTest, UnprovenMirrorBecomesThePrimaryAndNamesTheAwaitedServer) {
  report_unproven(mirror_, id_);
  primary_.process.pause();
  wait_until([&] { return mirror_.is_primary(id_); });
  const pb::Volume volume = get_volume("v");
  EXPECT_EQ(volume.health(), pb::Volume::UNAVAILABLE);
  EXPECT_THAT(volume.health_reason(), HasSubstr("start server-1, or run `bulkhead server remove"));
  const pb::ZoneStatus status = get_zone_status();
  EXPECT_EQ(status.unavailable_count(), 1);
  EXPECT_THAT(status.notices(),
              testing::Contains(HasSubstr("without server-1: start these first")));
  EXPECT_THAT(count_awaiting_pairs(get_leader().controller.get_term()->get_zone()),
              testing::ElementsAre(testing::Pair("server-1", 1)));
}

TEST_F(WitnessPolicyTest, UnprovenPrimaryYieldsOnlyToALoneMirror) {
  report_unproven(primary_, id_);
  world_.run_for(3s);
  report_unproven(mirror_, id_);
  world_.run_for(3s);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  mirror_.set_condition(id_, pb::ReplicaCondition::LONE);
  world_.run_for(3s);
  EXPECT_TRUE(mirror_.is_primary(id_));
  EXPECT_EQ(get_volume("v").config().epoch(), 2);
}

TEST_F(WitnessPolicyTest, UnprovenMirrorTakesOverOnlyFromAnUnprovenPrimary) {
  report_unproven(mirror_, id_);
  world_.run_for(1s);
  mirror_.propose(pb::Proposal::TAKE_OVER, id_, Epoch(1));
  world_.run_for(3s);
  EXPECT_EQ(get_volume("v").config().epoch(), 1);
  report_unproven(primary_, id_);
  world_.run_for(1s);
  mirror_.propose(pb::Proposal::TAKE_OVER, id_, Epoch(1));
  world_.run_for(3s);
  EXPECT_EQ(get_volume("v").config().epoch(), 2);
}

TEST_F(WitnessPolicyTest, SilentPeerIsNotAbsent) {
  primary_.process.pause();
  wait_until([&] { return mirror_.is_primary(id_); });
  EXPECT_THAT(register_mirror().absent_peers(), testing::IsEmpty());
}

TEST_F(WitnessPolicyTest, StoppedPeerIsAbsentUntilItRegisters) {
  primary_.is_stopped = true;
  wait_until([&] { return mirror_.absent_peers.contains(NodeId(1)); });
  EXPECT_EQ(mirror_.absent_peers[NodeId(1)].stopped_incarnation(), primary_.mark.incarnation());
  const std::uint64_t incarnation = mirror_.mark.incarnation();
  const pb::Registered registered = register_mirror();
  EXPECT_EQ(registered.previous_incarnation(), incarnation);
  ASSERT_EQ(registered.absent_peers_size(), 1);
  EXPECT_FALSE(registered.absent_peers(0).is_lost());

  primary_.is_stopped = false;
  primary_.reconnect();
  wait_until([&] { return primary_.has_lease(); });
  EXPECT_THAT(register_mirror().absent_peers(), testing::IsEmpty());
}

TEST_F(WitnessPolicyTest, RemovedPeerIsLost) {
  primary_.process.pause();
  wait_until([&] { return mirror_.is_primary(id_); });
  ASSERT_EQ(get_code("is_operator: true remove_server { server_name: 'server-1' is_forced: true }"),
            StatusCode::kOk);
  wait_until([&] { return mirror_.absent_peers[NodeId(1)].is_lost(); });
}

// Node 2 has restarted, and waits for node 1.
class WitnessTimeoutTest : public WitnessPolicyTest {
 protected:
  static constexpr char kRelease[] = "is_operator: true witness { release_awaited: true }";

  void set_timeout(Duration timeout) {
    ASSERT_EQ(get_code(fmt::format("is_operator: true witness {{ timeout_ms: {} }}",
                                   to_milliseconds(timeout))),
              StatusCode::kOk);
  }
  void lose_power() {
    primary_.process.pause();
    report_unproven(mirror_, id_);
  }
  bool is_released_within(Duration duration) {
    return world_.run_until([&] { return !mirror_.waivers.empty(); }, duration);
  }
};

TEST_F(WitnessTimeoutTest, IsOffByDefaultAndAnOperatorReleasesTheVolume) {
  lose_power();
  EXPECT_FALSE(is_released_within(10min));
  EXPECT_EQ(get_code("witness { release_awaited: true }"), StatusCode::kPermissionDenied);
  const pb::WitnessReply outcome = call(kRelease).value().witness();
  EXPECT_THAT(outcome.awaited_server_names(), testing::ElementsAre("server-1"));
  EXPECT_EQ(outcome.released_count(), 1);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::DEGRADED);
}

TEST_F(WitnessTimeoutTest, OutlastsTheLeaderAndPassesOnTheWatermarks) {
  set_timeout(10s);
  replace_leader();
  pb::CopyPosition& copy = get_node(NodeId(3)).copy_positions.emplace_back();
  copy.set_volume_id(id_);
  copy.set_watermark(7);
  lose_power();
  EXPECT_FALSE(is_released_within(10s));
  ASSERT_TRUE(is_released_within(4s));
  EXPECT_EQ(mirror_.waivers[0].peer_node_id(), 1);
  ASSERT_EQ(mirror_.waivers[0].copies_size(), 1);
  EXPECT_EQ(mirror_.waivers[0].copies(0).watermark(), 7);
}

TEST_F(WitnessTimeoutTest, WaitsForTheAnswerOfEveryNodeThatIsNotDown) {
  set_timeout(1s);
  get_node(NodeId(3)).answers_surveys = false;
  lose_power();
  EXPECT_FALSE(is_released_within(30s));
  get_node(NodeId(3)).process.pause();
  EXPECT_TRUE(is_released_within(3s));
}

TEST_F(WitnessTimeoutTest, EndsWhenItIsTurnedOffDuringTheSurvey) {
  set_timeout(1s);
  get_node(NodeId(3)).answers_surveys = false;
  lose_power();
  world_.run_for(5s);
  set_timeout(0s);
  get_node(NodeId(3)).process.pause();
  EXPECT_FALSE(is_released_within(30s));
}

TEST_F(WitnessTimeoutTest, DoesNotApplyWhileThePeerIsUp) {
  set_timeout(1s);
  report_unproven(primary_, id_);
  report_unproven(mirror_, id_);
  EXPECT_FALSE(is_released_within(30s));
}

TEST_F(WitnessTimeoutTest, StartsOnceMostOtherPeersHaveReturned) {
  FakeNode& other_peer = get_node(NodeId(3));
  mirror_.propose(pb::Proposal::CUTOVER, create_volume("other"), Epoch(1), NodeId(3));
  world_.run_for(2s);
  set_timeout(5s);
  other_peer.process.pause();
  lose_power();
  EXPECT_FALSE(is_released_within(30s));
  other_peer.process.resume();
  EXPECT_FALSE(is_released_within(5s));
  EXPECT_TRUE(is_released_within(5s));
}

TEST_F(WitnessTimeoutTest, DoesNotWaitForTheOtherPeersInTheAwaitedDomain) {
  FakeNode& other_peer = get_node(NodeId(3));
  for (FakeNode* node : {&primary_, &other_peer}) {
    node->description.set_domain("room-1");
    node->reconnect();
  }
  mirror_.propose(pb::Proposal::CUTOVER, create_volume("other"), Epoch(1), NodeId(3));
  world_.run_for(2s);
  set_timeout(5s);
  other_peer.process.pause();
  lose_power();
  EXPECT_FALSE(is_released_within(5s));
  EXPECT_TRUE(is_released_within(5s));
}

TEST_F(WitnessTimeoutTest, StartsAfterTwoMinutesIfMostOtherPeersStayDown) {
  mirror_.propose(pb::Proposal::CUTOVER, create_volume("other"), Epoch(1), NodeId(3));
  world_.run_for(2s);
  set_timeout(5s);
  get_node(NodeId(3)).process.pause();
  lose_power();
  EXPECT_FALSE(is_released_within(2min + 5s));
  EXPECT_TRUE(is_released_within(5s));
}

TEST_F(WitnessTimeoutTest, NeverAppliesDuringAnUnacceptedRebuild) {
  set_timeout(1s);
  lose_etcd(read_all_keys());
  lose_power();
  EXPECT_FALSE(is_released_within(30s));
  EXPECT_EQ(get_code(kRelease), StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace bulkhead
