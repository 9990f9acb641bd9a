// What lets a restarted replica serve, or be copied, while its peer is away.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kWitnessedBlock{0, kBlockSize};

class WitnessTest : public testing::Test, public ScriptedZone {
 protected:
  explicit WitnessTest(std::uint64_t min_witness_number = 1)
      : ScriptedZone({.min_witness_number = min_witness_number}) {}
  void SetUp() override {
    ASSERT_TRUE(write_value(writer_, kWitnessedBlock, 'a'));
    world.run_for(1s);
  }

  // Only node 1 has the acknowledged write 'b'. Its writer has gone, and both nodes are down.
  void lose_last_write() {
    const sim::Medium::Image image = servers[0].medium->get_image();
    ASSERT_TRUE(write_value(writer_, kWitnessedBlock, 'b'));
    crash_members_and_writer();
    servers[0].medium->restore(image);
  }
  // Only node 1, which is down, knows of the write 'b' of the client that superseded `writer_`.
  void supersede_writer_and_restore_disk() {
    const sim::Medium::Image image = servers[0].medium->get_image();
    world.get_fabric().set_isolated("client-0", true);
    ASSERT_TRUE(write_value(open_client(), kWitnessedBlock, 'b'));
    get_client_process(1).pause();
    kill_server(0);
    kill_server(1);
    servers[0].medium->restore(image);
    world.get_fabric().reset_connections("client-0");
    world.get_fabric().heal();
  }
  void restart_without_write_of_successor() {
    ASSERT_NO_FATAL_FAILURE(supersede_writer_and_restore_disk());
    start_server(0);
  }
  // Returns when the client has just been offered its writer number.
  void start_first_write_without_reply(AttachedVolume& volume) {
    bool is_accepted = false;
    world.get_fabric().set_observer([&](const sim::SentFrame& sent) {
      pb::ClientMessage message;
      is_accepted |= sent.sender.role == Role::kAgent && sent.frame.parse_into(message) &&
                     message.has_accepted_writer_number();
    });
    start_write(volume, {kBlockSize, kBlockSize}, 'c');
    EXPECT_TRUE(world.run_until([&] { return is_accepted; }, 10s));
    world.get_fabric().set_observer({});
  }
  void crash_members_and_writer() {
    get_client_process(0).pause();
    kill_server(0);
    kill_server(1);
  }
  void stop_server(std::size_t index) {
    bool is_stopped = false;
    servers.at(index).shard->get_node()->stop([&] { is_stopped = true; });
    ASSERT_TRUE(world.run_until([&] { return is_stopped; }, 10s));
    kill_server(index);
  }
  void restart_server(std::size_t index) {
    kill_server(index);
    start_server(index);
    world.run_for(2s);
  }
  pb::AbsentNode describe_exit(std::size_t index) {
    pb::AbsentNode node;
    node.set_node_id(servers.at(index).member.node_id());
    node.set_stopped_incarnation(servers.at(index).incarnation);
    return node;
  }
  void announce_exit_of_mirror() {
    absent_nodes = {describe_exit(1)};
    announce_absence(0, absent_nodes.front());
    world.run_for(1s);
  }
  // A read alone might only be waiting for the departed writer's writes.
  void expect_unproven() {
    EXPECT_EQ(read_in_new_client(), std::nullopt);
    EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNPROVEN);
  }
  std::optional<char> read_in_new_client() { return read_value(open_client(), kWitnessedBlock); }

  AttachedVolume& writer_ = open_client();
};

TEST_F(WitnessTest, OldDiskNeitherServesNorIsCopiedUntilItsPeerReturns) {
  lose_last_write();
  start_server(0);
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  EXPECT_EQ(read_in_new_client(), std::nullopt);
  EXPECT_EQ(find_replica(2), nullptr);
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNPROVEN);

  servers[0].grants.clear_copies();
  start_server(1);
  world.run_for(5s);
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_in_new_client(), 'b');
}

TEST_F(WitnessTest, WriterVerifiesThePrimary) {
  kill_server(1);
  restart_server(0);
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), 'a');
}

TEST_F(WitnessTest, WriterVerifiesTheMirrorOnceItIsThePrimary) {
  kill_server(0);
  restart_server(1);
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), std::nullopt);
  EXPECT_EQ(servers[1].condition, pb::ReplicaCondition::UNPROVEN);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), 'a');
  world.run_for(1s);
  EXPECT_EQ(servers[1].condition, pb::ReplicaCondition::LONE);
}

TEST_F(WitnessTest, SupersededWriterDoesNotVerifyAnOldDiskThatForgotItsSuccessor) {
  ASSERT_NO_FATAL_FAILURE(restart_without_write_of_successor());
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), std::nullopt);
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNPROVEN);
  start_server(1);
  EXPECT_EQ(read_in_new_client(), 'b');
}

// A release before 0.4.0 has created the pair, and has recorded no succession of its writers.
class OldPairWitnessTest : public WitnessTest {
 protected:
  OldPairWitnessTest() : WitnessTest(/*min_witness_number=*/0) {}
};

TEST_F(OldPairWitnessTest, SupersededWriterDoesNotVerifyAnOldDisk) {
  ASSERT_NO_FATAL_FAILURE(restart_without_write_of_successor());
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), std::nullopt);
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNPROVEN);
  start_server(1);
  EXPECT_EQ(read_in_new_client(), 'b');
}

TEST_F(OldPairWitnessTest, WriterIsNoWitnessWhileTheControllerHasRecordedNoNumber) {
  ASSERT_NO_FATAL_FAILURE(supersede_writer_and_restore_disk());
  config.clear_min_witness_number();
  start_server(0);
  world.run_for(2s);
  restart_server(0);
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), std::nullopt);
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNPROVEN);
}

TEST_F(OldPairWitnessTest, WriterIsAWitnessAfterItsFirstRequest) {
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), 'a');
  world.run_for(1s);
  kill_server(1);
  restart_server(0);
  EXPECT_EQ(read_value(writer_, kWitnessedBlock), 'a');
}

TEST_F(WitnessTest, SuccessorVerifiesIt) {
  AttachedVolume& successor = open_client();
  ASSERT_TRUE(write_value(successor, kWitnessedBlock, 'b'));
  kill_server(1);
  restart_server(0);
  EXPECT_EQ(read_value(successor, kWitnessedBlock), 'b');
}

// The client has read, another has written since, and the client's own first write has no reply.
TEST_F(WitnessTest, WriterWithoutAReplyDoesNotVerifyAnOldDisk) {
  AttachedVolume& successor = open_client();
  ASSERT_EQ(read_value(successor, kWitnessedBlock), 'a');
  const sim::Medium::Image image = servers[0].medium->get_image();
  get_client_process(1).pause();
  ASSERT_TRUE(write_value(writer_, kWitnessedBlock, 'b'));
  get_client_process(1).resume();
  start_first_write_without_reply(successor);
  crash_members_and_writer();
  servers[0].medium->restore(image);
  start_server(0);
  EXPECT_EQ(read_value(successor, kWitnessedBlock), std::nullopt);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kSuspect);
}

TEST_F(WitnessTest, WriterOfABlankVolumeVerifiesIt) {
  config.set_volume_id(kVolumeId + 1);
  commit_epoch(2, 3, {2, 3});
  world.run_for(1s);
  AttachedVolume& writer = open_client();
  start_first_write_without_reply(writer);
  kill_server(3);
  restart_server(2);
  EXPECT_EQ(read_value(writer, kWitnessedBlock), 0);
}

TEST_F(WitnessTest, SuccessorWaitsForTheControllerAndMeanwhileSupersedesNobody) {
  get_controller().pause();
  const PendingWrite write = start_write(open_client(), kWitnessedBlock, 'b');
  world.run_for(3s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(write_value(writer_, kWitnessedBlock, 'c'));
  get_controller().resume();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  EXPECT_TRUE((*write)->ok());
}

TEST_F(WitnessTest, FirstWriterOfAnAttachmentAndSuccessorWithItsLockNeedNoController) {
  constexpr std::uint64_t kLockId = 7;
  force_new_attachment({0, 1});
  world.run_for(1s);
  get_controller().pause();
  EXPECT_TRUE(write_value(open_client(kLockId), kWitnessedBlock, 'b'));
  get_client_process(1).pause();
  EXPECT_TRUE(write_value(open_client(kLockId), kWitnessedBlock, 'c'));
}

TEST_F(WitnessTest, PeerWithoutAReplicaReleasesIt) {
  config.set_volume_id(kVolumeId + 1);
  commit_epoch(2, 3, {2});
  world.run_for(1s);
  restart_server(2);
  EXPECT_EQ(read_in_new_client(), 0);
}

// The controller's config does not show whether such a call was a revert.
TEST_F(WitnessTest, StoredDetachIsAWitnessUnlessTheDiskHasMissedACall) {
  config.set_attachment_number(config.attachment_number() + 1);
  config.clear_attachment_secret();
  publish_config({0, 1});
  world.run_for(1s);
  const sim::Medium::Image image = servers[0].medium->get_image();
  config.set_change_count(config.change_count() + 1);
  publish_config({0, 1});
  world.run_for(1s);
  kill_server(1);
  restart_server(0);
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kProven);

  kill_server(0);
  servers[0].medium->restore(image);
  start_server(0);
  world.run_for(2s);
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNPROVEN);
}

TEST_F(WitnessTest, CleanStopVerifiesIt) {
  get_client_process(0).pause();
  kill_server(1);
  stop_server(0);
  start_server(0);
  EXPECT_EQ(read_in_new_client(), 'a');
}

TEST_F(WitnessTest, ImageOfAnEarlierCleanStopIsNoWitness) {
  stop_server(0);
  const sim::Medium::Image image = servers[0].medium->get_image();
  start_server(0);
  ASSERT_TRUE(write_value(writer_, kWitnessedBlock, 'b'));
  crash_members_and_writer();
  servers[0].medium->restore(image);
  start_server(0);
  expect_unproven();
}

TEST_F(WitnessTest, CleanStopOfAnOldDiskIsNoWitness) {
  lose_last_write();
  start_server(0);
  world.run_for(2s);
  stop_server(0);
  start_server(0);
  expect_unproven();
}

TEST_F(WitnessTest, StoppedMirrorAcknowledgesNoFurtherWrite) {
  servers[1].shard->get_node()->stop([] {});
  ASSERT_TRUE(world.run_until([&] { return servers[1].has_announced_stop; }, 10s));
  EXPECT_FALSE(write_value(writer_, kWitnessedBlock, 'b'));
}

TEST_F(WitnessTest, ExitOfThePeerThatItHasStoredVerifiesIt) {
  get_client_process(0).pause();
  kill_server(1);
  announce_exit_of_mirror();
  restart_server(0);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_TRUE(find_replica(0)->get_record().pending_cutover().has_proof());
  commit_epoch(0, 2, {0, 2});
  EXPECT_EQ(read_in_new_client(), 'a');
}

TEST_F(WitnessTest, ExitOfThePeerIsNoWitnessForAnOldDiskThatHearsOfItLater) {
  lose_last_write();
  absent_nodes = {describe_exit(1)};
  start_server(0);
  world.run_for(2s);
  restart_server(0);
  expect_unproven();
}

TEST_F(WitnessTest, EarlierExitOfThePeerIsNoWitness) {
  kill_server(1);
  announce_exit_of_mirror();
  start_server(1);
  lose_last_write();
  absent_nodes = {describe_exit(1)};
  start_server(0);
  expect_unproven();
}

TEST_F(WitnessTest, LossOfThePeerReleasesItWithoutProof) {
  lose_last_write();
  start_server(0);
  remove_peer(0);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 2});
  EXPECT_EQ(read_in_new_client(), 'a');

  // The operator was wrong, and the write is not deleted.
  start_server(1);
  world.run_for(20s);
  ASSERT_FALSE(is_released(1));
  EXPECT_EQ(find_replica(1)->decide_release(), Disposal::kKeepLaterWrites);
}

// Node 2 has a standby.
class WitnessWaiverTest : public WitnessTest {
 protected:
  void update_standby() {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(3s);
    servers[0].grants.clear_copies();
    world.run_for(1s);
  }
  // As the controller does it.
  void release_primary() {
    start_server(0);
    world.run_for(2s);
    pb::CopySurvey survey;
    survey.add_member_node_ids(servers[1].member.node_id());
    pb::ControllerToNode message;
    pb::WitnessWaiver& waiver = *message.mutable_witness_waiver();
    waiver.set_peer_node_id(servers[1].member.node_id());
    waiver.add_volume_ids(kVolumeId);
    *waiver.mutable_copies() =
        servers[2].shard->get_node()->get_replicas().get_trust().answer_survey(survey).copies();
    servers[0].controller_connection->send(message);
    world.run_for(1s);
  }
};

TEST_F(WitnessWaiverTest, PresumedReplicaIsCopiedWithoutProofSoThatLaterWritesAreKept) {
  update_standby();
  lose_last_write();
  release_primary();
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::LONE);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 2});
  start_server(1);
  world.run_for(20s);
  ASSERT_FALSE(is_released(1));
  EXPECT_EQ(find_replica(1)->decide_release(), Disposal::kKeepLaterWrites);
}

TEST_F(WitnessWaiverTest, ImageFromBeforeTheStandbysWatermarkIsRefused) {
  const sim::Medium::Image image = servers[0].medium->get_image();
  ASSERT_TRUE(write_value(writer_, kWitnessedBlock, 'b'));
  update_standby();
  crash_members_and_writer();
  servers[0].medium->restore(image);
  release_primary();
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kSuspect);
}

TEST_F(WitnessWaiverTest, ImageFromBeforeTheWatermarkOfAnEvictedStandbyIsRefused) {
  const sim::Medium::Image image = servers[0].medium->get_image();
  ASSERT_TRUE(write_value(writer_, kWitnessedBlock, 'b'));
  update_standby();
  crash_members_and_writer();
  servers[2].shard->get_node()->get_replicas().evict_candidate(kVolumeId);
  ASSERT_EQ(find_replica(2), nullptr);
  servers[0].medium->restore(image);
  release_primary();
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kSuspect);
}

TEST_F(WitnessWaiverTest, ImageFromBeforeTheControllersMarkIsRefused) {
  lose_last_write();
  servers[0].is_rolled_back = true;
  release_primary();
  EXPECT_EQ(servers[0].condition, pb::ReplicaCondition::UNUSABLE);
}

TEST(DecideTrustTest, TimeoutReleasesOnlyACheckedPresumedReplica) {
  TrustFacts facts{.is_checked = true, .evidence = {.is_peer_overdue = true}};
  EXPECT_EQ(decide_trust(facts), Trust::kWaived);
  for (const Integrity integrity :
       {Integrity::kUnverified, Integrity::kSuspect, Integrity::kStale}) {
    facts.integrity = integrity;
    EXPECT_EQ(decide_trust(facts), Trust::kUnchanged);
  }
  EXPECT_EQ(decide_trust({.evidence = facts.evidence}), Trust::kUnchanged);
}

TEST(DecideTrustTest, WriterIsNoWitnessForADiskThatLacksItsNumber) {
  TrustFacts facts{.is_checked = true,
                   .writer_number = 2,
                   .min_witness_number = 1,
                   .evidence = {.writer_number = 2}};
  EXPECT_EQ(decide_trust(facts), Trust::kVerified);
  facts.writer_number = 1;
  EXPECT_EQ(decide_trust(facts), Trust::kUnchanged);
}

TEST_F(WitnessTest, StalePeerWithALongerHistoryReleasesIt) {
  strand_write(writer_, kWitnessedBlock, 'b');
  world.run_for(100ms);
  crash_members_and_writer();
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  servers[0].is_rolled_back = true;
  start_server(0);
  start_server(1);
  world.run_for(5s);
  ASSERT_EQ(find_replica(0)->get_integrity(), Integrity::kStale);
  ASSERT_EQ(find_replica(1)->get_stored().last_sequence, 1);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  EXPECT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
}

TEST_F(WitnessTest, NodeTakesNoCopyBeforeItHasRegistered) {
  world.get_fabric().block_link("controller", get_host(2));
  restart_server(2);
  kill_server(1);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  EXPECT_FALSE(wait_for_proposal(pb::Proposal::CUTOVER));
  world.get_fabric().heal();
  EXPECT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
}

TEST_F(WitnessTest, VolumeThatIsNewerThanTheProcessNeedsNone) {
  config.set_volume_id(kVolumeId + 1);
  kill_server(3);
  commit_epoch(2, 3, {2});
  EXPECT_EQ(read_in_new_client(), 0);
}

}  // namespace
}  // namespace bulkhead
