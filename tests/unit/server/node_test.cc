#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kFirstBlock{0, kBlockSize};
constexpr ByteRange kSecondBlock{kBlockSize, kBlockSize};
constexpr ByteRange kWholeVolume{0, ScriptedZone::kVolumeSize};

class NodeTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override { ASSERT_TRUE(write_value(volume_, kWholeVolume, 'a')); }

  void cut_replication_link() {
    world.get_fabric().block_link(get_host(0), get_host(1));
    world.get_fabric().block_link(get_host(1), get_host(0));
  }
  std::uint64_t get_recovery_bytes(std::size_t target) {
    return world.get_fabric().get_byte_count(servers.at(target).member.recovery_address());
  }
  // Writes a block, and then enough elsewhere that only the disk holds it.
  void write_cold_block(char value) {
    ASSERT_TRUE(write_value(volume_, kFirstBlock, value));
    for (int round = 0; round < 2048; ++round) {
      ASSERT_TRUE(
          write_value(volume_, {kMiB + (round % 128) * 4 * kBlockSize, 4 * kBlockSize}, 'z'));
    }
    world.run_for(1s);
  }

  // Node 2 completes a copy from node 0 that has a write which node 1 lacks. It loses its disk's
  // changes, completes a copy from node 1 in the same epoch, and becomes that node's mirror.
  // Returns the image of the first copy.
  sim::Medium::Image complete_candidate_from_both_members() {
    const sim::Medium::Image empty_disk = servers[2].medium->get_image();
    strand_write(volume_, kFirstBlock, 'b');
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    EXPECT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    sim::Medium::Image first_copy = servers[2].medium->get_image();
    kill_server(0);
    proposals.clear();
    roll_back_server(2, empty_disk);
    grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
    EXPECT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    force_new_attachment({});
    commit_epoch(1, 2, {1, 2});
    world.run_for(1s);
    EXPECT_TRUE(find_replica(1)->is_paired());
    return first_copy;
  }
  void remove_and_discard_mirror() {
    commit_epoch(0, 2, {1});
    world.run_for(1s);
    servers[1].shard->get_node()->get_replicas().discard_kept_copy(*find_replica(1));
    world.run_for(1s);
  }
  void roll_back_server(std::size_t index, const sim::Medium::Image& old_disk) {
    kill_server(index);
    servers.at(index).medium->restore(old_disk);
    servers.at(index).is_rolled_back = true;
    start_server(index);
  }

  AttachedVolume& volume_ = open_client();
};

TEST_F(NodeTest, RefusesTheDiskOfAnotherZone) {
  kill_server(1);
  sim::Process process(world, {Role::kServer, "b", "server-b"});
  sim::SimDisk disk(process, *servers[1].medium);
  Status failure;
  const Shard shard(process, process, disk, 0,
                    {.zone = "b",
                     .address = "server-b:1",
                     .recovery_address = "server-b:2",
                     .controllers = {"controller-b:1"},
                     .placements = {"placement-b:1"}},
                    [&](const Status& status) { failure = status; });
  ASSERT_TRUE(world.run_until([&] { return !failure.ok(); }, 1s));
  EXPECT_TRUE(get_message(failure).starts_with("the disk belongs to zone a, not b")) << failure;
}

TEST_F(NodeTest, LonePrimaryServesReadsAndAcknowledgesOnlyAfterRejoin) {
  kill_server(1);
  world.run_for(10ms);
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(20s);
  EXPECT_FALSE(write->has_value());
  EXPECT_EQ(read_value(volume_, kSecondBlock), 'a');
  ASSERT_EQ(servers[0].report.degraded_replicas_size(), 1);
  EXPECT_TRUE(servers[0].report.degraded_replicas(0).has_waiting_writer());

  start_server(1);
  EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 100ms));
  EXPECT_EQ(get_recovery_bytes(1), 0);
}

TEST_F(NodeTest, SendsAnInventoryForANewEpochButNotForALostPeer) {
  const auto has_inventory = [&] { return servers[0].report.has_inventory(); };
  world.run_for(7s);
  kill_server(1);
  EXPECT_FALSE(world.run_until(has_inventory, 3s));
  commit_epoch(1, 0, {0});
  EXPECT_TRUE(world.run_until(has_inventory, 1s));
}

TEST_F(NodeTest, RejoinSendsOnlyTheWriteInFlightAndHidesItUntilThen) {
  const PendingWrite write = strand_write(volume_, kFirstBlock, 'b');
  world.run_for(5s);
  const PendingRead read = start_read(volume_, kFirstBlock);
  world.run_for(5s);
  EXPECT_FALSE(write->has_value());
  EXPECT_FALSE(read->has_value());

  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write->has_value() && read->has_value(); }, 1s));
  EXPECT_GT(get_recovery_bytes(1), kBlockSize);
  EXPECT_LT(get_recovery_bytes(1), 2 * kBlockSize);
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
}

// At the rejoin share alone, these writes take 390 ms.
TEST_F(NodeTest, RejoinWithLargeWritesInFlightTakesTheGrantOfTheCopy) {
  constexpr std::uint64_t kGrantedRate = 5 * kMiB;
  const PendingWrite write = strand_write(volume_, {0, 2 * kMiB}, 'b');
  world.run_for(3s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGrantedRate);
  ASSERT_TRUE(world.run_until([&] { return get_recovery_bytes(2) > 2 * kBlockSize; }, 2s));

  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return get_recovery_bytes(1) > 0; }, 1s));
  const std::uint64_t copied_bytes = get_recovery_bytes(2);
  ASSERT_LT(copied_bytes, ScriptedZone::kVolumeSize - kMiB);
  const Duration started_at = world.get_time();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 250ms));
  // A pacer may be ahead by its burst and one piece.
  const double seconds = to_seconds(world.get_time() - started_at + 30ms);
  EXPECT_LE(get_recovery_bytes(1) + get_recovery_bytes(2) - copied_bytes,
            (kGrantedRate + kRejoinShare * kGiB) * seconds);
}

TEST_F(NodeTest, PairServesWithoutLeases) {
  servers[0].gets_leases = servers[1].gets_leases = false;
  world.run_for(5s);
  EXPECT_TRUE(write_value(volume_, kFirstBlock, 'b'));
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
  cut_replication_link();
  EXPECT_EQ(read_value(volume_, kFirstBlock), std::nullopt);
}

TEST_F(NodeTest, ResumedPrimaryLogsNoWriteOfAFencedClient) {
  servers[0].process->pause();
  servers[0].gets_leases = false;
  world.run_for(1100ms);
  force_new_attachment({1});
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(50ms);
  servers[0].process->resume();
  world.run_for(5s);
  ASSERT_TRUE(write->has_value());
  EXPECT_TRUE(absl::IsPermissionDenied(**write));
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
}

TEST_F(NodeTest, LoneMirrorWithholdsReadsAfterForcedDetach) {
  strand_write(volume_, kFirstBlock, 'b');
  world.run_for(10ms);
  kill_server(0);
  commit_epoch(1, 0, {1});
  force_new_attachment({1});
  AttachedVolume& successor = open_client();
  EXPECT_EQ(read_value(successor, kFirstBlock), std::nullopt);
  ASSERT_EQ(servers[1].report.degraded_replicas_size(), 1);
  EXPECT_TRUE(servers[1].report.degraded_replicas(0).has_waiting_writer());
  world.get_fabric().heal();
  start_server(0);
  EXPECT_EQ(read_value(successor, kFirstBlock), 'b');
}

TEST_F(NodeTest, RemirrorKeepsItsRateAndCutsOver) {
  kill_server(1);
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(100ms);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kMiB);
  world.run_for(1s);
  const std::uint64_t bytes_before = get_recovery_bytes(2);
  world.run_for(2s);
  EXPECT_LE(get_recovery_bytes(2) - bytes_before, 2 * kMiB);
  EXPECT_GE(get_recovery_bytes(2) - bytes_before, 2 * kMiB * 9 / 10);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_FALSE(write->has_value());

  commit_epoch(0, 2, {0, 2});
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 100ms));
  commit_epoch(2, 0, {0, 2});
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
  EXPECT_EQ(read_value(volume_, {kBlockSize, kVolumeSize - kBlockSize}), 'a');
  start_server(1);
  world.run_for(1s);
  EXPECT_TRUE(is_released(1));
}

TEST_F(NodeTest, SealSurvivesRestartAndBlocksRejoinUntilTheNextEpoch) {
  kill_server(1);
  world.run_for(100ms);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  kill_server(0);
  start_server(0);
  start_server(1);
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(60s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(has_proposal(pb::Proposal::UNSEAL));
  EXPECT_FALSE(is_released(2)) << "the cutover may still commit";

  commit_epoch(0, 1, {0, 1, 2});
  EXPECT_TRUE(world.run_until([&] { return write->has_value() && is_released(2); }, 30s));
}

TEST_F(NodeTest, StandbyLeavesOnlyTheDeltaForTheOtherMember) {
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(2s);
  EXPECT_TRUE(proposals.empty());
  servers[0].grants.clear_copies();
  world.run_for(1s);
  ASSERT_TRUE(write_value(volume_, kFirstBlock, 'b'));
  world.run_for(1s);
  kill_server(0);
  const std::uint64_t bytes_before = get_recovery_bytes(2);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_LT(get_recovery_bytes(2) - bytes_before, 2 * kChunkSize);
  commit_epoch(2, 1, {1, 2});
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'b');
}

TEST_F(NodeTest, StandbyKeepsTheVersionsOfChunksThatItFollows) {
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(2s);
  for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kChunkSize) {
    ASSERT_TRUE(write_value(volume_, {offset, kBlockSize}, 'b'));
  }
  world.run_for(1s);
  kill_server(0);
  const std::uint64_t bytes_before = get_recovery_bytes(2);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_LT(get_recovery_bytes(2) - bytes_before, kChunkSize);
  commit_epoch(2, 1, {1, 2});
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'b');
}

TEST_F(NodeTest, StandbyReportsTheWriteRate) {
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  for (int index = 0; index < 300; ++index) {
    const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
    world.run_for(10ms);
  }
  ASSERT_EQ(servers[0].report.copies_size(), 1);
  EXPECT_NEAR(servers[0].report.copies(0).written_bytes_per_second(), 100 * kBlockSize,
              5 * kBlockSize);
}

TEST_F(NodeTest, MoveFollowsWrites) {
  grant_copy(0, 2, pb::CopyGrant::MOVE, 4 * kMiB);
  char value = 0;
  while (!find_replica(0)->is_sealed()) {
    const PendingWrite write = start_write(volume_, kFirstBlock, ++value);
    world.run_for(20ms);
  }
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(2, 0, {0, 1, 2});
  world.run_for(1s);
  EXPECT_EQ(read_value(volume_, kFirstBlock), value);
}

TEST_F(NodeTest, OldDiskIsFoundByItsPeerAndNeverServes) {
  const sim::Medium::Image old_disk = servers[0].medium->get_image();
  ASSERT_TRUE(write_value(volume_, kFirstBlock, 'b'));
  world.run_for(1s);
  roll_back_server(0, old_disk);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), std::nullopt);
  EXPECT_TRUE(find_replica(0)->get_record().is_stale());
  ASSERT_EQ(servers[1].report.degraded_replicas_size(), 1);
  EXPECT_TRUE(servers[1].report.degraded_replicas(0).is_peer_unusable());
}

TEST_F(NodeTest, OldImageOfACandidateThatLostItsRaceDoesNotMakeItsPeerStale) {
  // Node 2 first completes a copy that includes a write which only node 0 has.
  const PendingWrite write = strand_write(open_client(), kFirstBlock, 'b');
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  const sim::Medium::Image old_disk = servers[2].medium->get_image();
  kill_server(0);
  commit_epoch(1, 0, {1, 2});
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));

  kill_server(2);
  commit_epoch(1, 2, {1});
  servers[2].medium->restore(old_disk);
  servers[2].is_rolled_back = true;
  start_server(2);
  world.run_for(2s);
  EXPECT_TRUE(find_replica(2)->get_record().is_stale());
  EXPECT_FALSE(find_replica(1)->get_record().is_stale());
}

TEST_F(NodeTest, OldImageOfACopyFromTheRemovedMemberDoesNotMakeItsPeerStale) {
  roll_back_server(2, complete_candidate_from_both_members());
  world.run_for(2s);
  EXPECT_TRUE(find_replica(2)->get_record().is_stale());
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
}

TEST_F(NodeTest, OldImageOfACopyFromTheRemovedMemberDoesNotPairAtAnEqualSequence) {
  const sim::Medium::Image first_copy = complete_candidate_from_both_members();
  AttachedVolume& successor = open_client();
  ASSERT_TRUE(write_value(successor, kFirstBlock, 'c'));
  roll_back_server(2, first_copy);
  world.run_for(2s);
  ASSERT_EQ(find_replica(2)->get_stored().last_sequence,
            find_replica(1)->get_stored().last_sequence);
  EXPECT_EQ(read_value(successor, kFirstBlock), 'c');
  EXPECT_FALSE(find_replica(1)->is_paired());
  commit_epoch(2, 1, {1, 2});
  EXPECT_EQ(read_value(successor, kFirstBlock), std::nullopt);
}

TEST_F(NodeTest, OldDiskThatForgotItsSealDoesNotRejoinBeforeTheControllerAnswers) {
  kill_server(1);
  world.run_for(100ms);
  const sim::Medium::Image old_disk = servers[0].medium->get_image();
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  servers[0].grants.clear_copies();
  kill_server(0);
  commit_epoch(0, 2, {});
  servers[0].medium->restore(old_disk);
  for (const std::size_t index : {0, 1}) {
    world.get_fabric().block_link("controller", get_host(index));
    start_server(index);
  }
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(10min);
  EXPECT_FALSE(write->has_value());

  world.get_fabric().heal();
  world.run_for(10s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(find_replica(0)->get_record().is_stale());
}

TEST_F(NodeTest, OldDiskThatForgotADetachDoesNotServeTheFencedClient) {
  kill_server(1);
  world.run_for(100ms);
  const sim::Medium::Image old_disk = servers[0].medium->get_image();
  world.get_fabric().block_link(get_host(0), "client-0");
  force_new_attachment({0});
  world.run_for(1s);
  kill_server(0);
  world.get_fabric().reset_connections("client-0");
  world.get_fabric().heal();
  servers[0].medium->restore(old_disk);
  for (const std::size_t index : {0, 1}) {
    world.get_fabric().block_link("controller", get_host(index));
    start_server(index);
  }
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(10min);
  EXPECT_FALSE(write->has_value());

  world.get_fabric().heal();
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'a');
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  EXPECT_FALSE((*write)->ok());
}

TEST_F(NodeTest, RestartedNodeRejoinsOnlyOnceTheControllerAnswers) {
  kill_server(1);
  for (const std::size_t index : {0, 1})
    world.get_fabric().block_link("controller", get_host(index));
  world.run_for(3s);
  start_server(1);
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(10min);
  EXPECT_FALSE(write->has_value());

  // The node that has not restarted needs no controller.
  world.get_fabric().heal();
  world.get_fabric().block_link("controller", get_host(0));
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 6s));
  EXPECT_TRUE((*write)->ok());
}

TEST_F(NodeTest, OldDiskWithAnUncommittedWriteIsStale) {
  strand_write(volume_, kFirstBlock, 'b');
  world.run_for(1s);
  kill_server(0);
  servers[0].is_rolled_back = true;
  start_server(0);
  world.run_for(1s);
  world.get_fabric().reset_connections(get_host(1));
  world.get_fabric().heal();
  world.run_for(10s);
  EXPECT_TRUE(find_replica(0)->get_record().is_stale());
  EXPECT_FALSE(find_replica(1)->get_record().is_stale());
}

TEST_F(NodeTest, MemberThatHasDeletedItsReplicaServesNoEmptyOne) {
  remove_and_discard_mirror();
  ASSERT_EQ(find_replica(1), nullptr);
  kill_server(0);
  config.set_were_replicas_created(true);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(open_client(), kFirstBlock), std::nullopt);
}

TEST_F(NodeTest, ReplicaLostInARollbackIsSuspectIfOnlyALaterProcessHasSpaceForIt) {
  remove_and_discard_mirror();
  kill_server(0);
  kill_server(1);
  config.set_size_bytes(kGiB);
  commit_epoch(1, 0, {});
  servers[1].is_rolled_back = true;
  start_server(1);
  world.run_for(1s);
  ASSERT_EQ(find_replica(1), nullptr);
  kill_server(1);
  config.set_size_bytes(kVolumeSize);
  start_server(1);
  EXPECT_EQ(read_value(open_client(), kFirstBlock), std::nullopt);
}

// Two suspect replicas never pair, so the volume would stay unavailable.
TEST_F(NodeTest, VolumeCreatedAfterARollbackIsNotSuspect) {
  kill_server(0);
  servers[0].is_rolled_back = true;
  start_server(0);
  world.run_for(1s);
  config.set_volume_id(kVolumeId + 1);
  commit_epoch(0, 1, {0});
  kill_server(1);
  world.run_for(1s);
  const Replica* replica = servers[0].shard->get_node()->get_replicas().find_replica(kVolumeId + 1);
  ASSERT_NE(replica, nullptr);
  EXPECT_FALSE(replica->get_record().is_suspect());
}

TEST_F(NodeTest, CandidateThatAPeerPromotesLearnsOfAnEarlierDeletion) {
  grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0});
  config.set_is_deleted(true);
  commit_epoch(0, 2, {});
  world.run_for(10s);
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(NodeTest, TombstoneEndsTheReservationOfAReplicaThatWasNeverCreated) {
  world.run_for(2s);
  config.set_is_deleted(true);
  commit_epoch(0, 2, {2});
  EXPECT_TRUE(world.run_until(
      [&] {
        return std::ranges::count(servers[2].report.grown_volume_ids(), config.volume_id()) > 0;
      },
      2s));
}

TEST_F(NodeTest, CandidateOfAnIdleCopyStaysUntilItsSourceHasVanished) {
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(2s);
  ASSERT_FALSE(is_released(2));
  const std::uint64_t instance = find_replica(2)->get_instance();
  world.run_for(60s);
  ASSERT_FALSE(is_released(2));
  EXPECT_EQ(find_replica(2)->get_instance(), instance);

  // A power loss leaves the target's connection half open.
  servers[0].process->power_off();
  kill_server(0);
  world.get_fabric().set_powered(world.get_fabric().get_host(get_host(0)), true);
  world.run_for(30s);
  EXPECT_TRUE(is_released(2));
}

TEST_F(NodeTest, ReadRepairsACorruptBlock) {
  write_cold_block('b');
  corrupt_blocks(0, 'b');
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
  EXPECT_GT(get_recovery_bytes(1), kBlockSize);
  kill_server(1);
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
}

TEST_F(NodeTest, RepairRepliesThatAHungDiskCollectedAreNotSentInABurst) {
  write_cold_block('b');
  corrupt_blocks(0, 'a');
  servers[1].medium->get_options().is_hung = true;
  const PendingRead read = start_read(volume_, {kChunkSize, kChunkSize});
  world.run_for(1900ms);
  const std::uint64_t earlier_bytes = get_recovery_bytes(1);
  servers[1].medium->get_options().is_hung = false;
  world.run_for(50ms);
  EXPECT_GT(get_recovery_bytes(1), earlier_bytes);
  // 1 MiB waits, and the share of repairs is 5.4 MB/s.
  EXPECT_LT(get_recovery_bytes(1) - earlier_bytes, 400 * kKiB);
  EXPECT_EQ(read_value(volume_, {kChunkSize, kChunkSize}), 'a');
}

TEST_F(NodeTest, ReadThatPredatesARepairDoesNotReportTheBlockLost) {
  write_cold_block('b');
  corrupt_blocks(0, 'b');
  cut_replication_link();
  const PendingRead first_read = start_read(volume_, kFirstBlock);
  world.run_for(50ms);
  servers[0].medium->get_options().is_hung = true;
  const PendingRead second_read = start_read(volume_, kFirstBlock);
  world.run_for(50ms);
  world.get_fabric().heal();
  world.run_for(1s);
  corrupt_blocks(1, 'b');
  servers[0].medium->get_options().is_hung = false;
  world.run_for(5s);
  ASSERT_TRUE(second_read->has_value());
  EXPECT_TRUE((*second_read)->ok());
}

TEST_F(NodeTest, ReadThatPredatesAWriteFetchesNoBlockThatWouldUndoIt) {
  write_cold_block('b');
  corrupt_blocks(0, 'b');
  // The read reports the bad block after a write, which only the primary has, has replaced it.
  servers[0].medium->get_options().is_hung = true;
  start_read(volume_, kFirstBlock);
  world.run_for(10ms);
  strand_write(volume_, kFirstBlock, 'c');
  world.run_for(10ms);
  servers[0].medium->get_options().is_hung = false;
  world.get_fabric().reset_connections(get_host(1));
  world.run_for(500ms);
  // The client must not resend the write. The primary's flush of this config delays the rejoin.
  servers[0].medium->get_options().is_hung = true;
  force_new_attachment({0, 1});
  world.run_for(100ms);

  // The mirror reads 'b' for a repair before the rejoin delivers 'c', and replies afterwards.
  servers[1].medium->get_options().is_hung = true;
  world.get_fabric().heal();
  world.run_for(1s);
  servers[0].medium->get_options().is_hung = false;
  ASSERT_TRUE(world.run_until(
      [&] {
        return find_replica(1)->get_stored().last_sequence ==
               find_replica(0)->get_stored().last_sequence;
      },
      1s));
  servers[1].medium->get_options().is_hung = false;
  world.run_for(2s);

  AttachedVolume& successor = open_client();
  EXPECT_EQ(read_value(successor, kFirstBlock), 'c');
  commit_epoch(1, 0, {0, 1});
  EXPECT_EQ(read_value(successor, kFirstBlock), 'c');
}

TEST_F(NodeTest, ScrubRepairsACorruptBlockOfTheMirror) {
  write_cold_block('b');
  corrupt_blocks(1, 'b');
  world.run_for(70s);
  EXPECT_GT(get_recovery_bytes(0), kBlockSize);
  kill_server(0);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
}

TEST_F(NodeTest, SealedSourceTakesNoBlockFromItsFormerPeerThatIsAhead) {
  write_cold_block('b');
  servers[1].medium->get_options().is_hung = true;
  start_write(volume_, kFirstBlock, 'c');
  world.run_for(50ms);
  kill_server(0);
  kill_server(1);
  servers[1].medium->get_options().is_hung = false;
  start_server(1);
  remove_peer(1);
  force_new_attachment({1});
  world.run_for(2s);
  grant_copy(1, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));

  corrupt_blocks(1, 'b');
  start_server(0);
  world.run_for(70s);  // The scrubber finds the block.
  commit_epoch(1, 2, {0, 1, 2});
  EXPECT_EQ(read_value(open_client(), kFirstBlock), 'b');
}

TEST_F(NodeTest, BlockThatIsBadOnBothMembersIsAnErrorUntilOverwritten) {
  write_cold_block('b');
  corrupt_blocks(0, 'b');
  corrupt_blocks(1, 'b');
  const PendingRead read = start_read(volume_, kFirstBlock);
  ASSERT_TRUE(world.run_until([&] { return read->has_value(); }, 1s));
  EXPECT_TRUE(absl::IsDataLoss((*read)->status()));
  ASSERT_TRUE(write_value(volume_, kFirstBlock, 'c'));
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'c');
}

TEST_F(NodeTest, RetainedReplicaRepairsAnErrorMarker) {
  write_cold_block('b');
  corrupt_blocks(0, 'b');
  kill_server(1);
  world.run_for(100ms);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_TRUE(proposals.back().retains_removed_member());
  config.set_retained_node_id(servers[1].member.node_id());
  commit_epoch(0, 2, {0, 2});
  ASSERT_TRUE(write_value(volume_, kSecondBlock, 'c'));
  start_server(1);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::RELEASE_RETAINED));
  config.clear_retained_node_id();
  commit_epoch(2, 0, {0, 1, 2});
  ASSERT_TRUE(world.run_until([&] { return is_released(1); }, 30s));
  kill_server(0);
  EXPECT_EQ(read_value(volume_, kFirstBlock), 'b');
}

TEST_F(NodeTest, HungDiskResignsAndItsPeerReportsIt) {
  servers[1].medium->get_options().is_hung = true;
  start_write(volume_, kFirstBlock, 'b');
  world.run_for(6s);
  EXPECT_EQ(decode_health(servers[1].report), NodeHealth::kHung);
  EXPECT_FALSE(servers[0].report.is_resigning());
  EXPECT_EQ(servers[0].report.slow_node_ids_size(), 1);
}

TEST_F(NodeTest, FailedDiskGivesUpTheLeaseBeforeTheExit) {
  Status failure;
  servers[0].on_failure = [&](const Status& status) { failure = status; };
  servers[0].medium->get_options().write_error_probability = 1;
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  ASSERT_TRUE(world.run_until([&] { return !failure.ok(); }, 50ms));
  EXPECT_TRUE(servers[0].has_announced_stop);
  EXPECT_FALSE(servers[0].shard->get_node()->get_lease().is_valid(servers[0].process->get_time()));
  EXPECT_FALSE(write->has_value());
}

TEST_F(NodeTest, IopsLimitDelaysRequests) {
  config.mutable_limits()->set_iops(100);
  commit_epoch(0, 1, {0, 1});
  const auto started_at = world.get_time();
  for (int count = 0; count < 500; ++count) ASSERT_EQ(read_value(volume_, kFirstBlock), 'a');
  const Duration elapsed = world.get_time() - started_at;
  EXPECT_GT(elapsed, 3900ms);
  EXPECT_LT(elapsed, 5100ms);
}

TEST_F(NodeTest, SectorWriteCountsOnceAgainstTheIopsLimit) {
  config.mutable_limits()->set_iops(100);
  commit_epoch(0, 1, {0, 1});
  const auto started_at = world.get_time();
  for (int count = 0; count < 500; ++count) {
    std::optional<Status> status;
    volume_.write(0, Buffer::allocate_zeroed(512), [&](const Status& result) { status = result; });
    ASSERT_TRUE(world.run_until([&] { return status.has_value(); }) && status->ok());
  }
  const Duration elapsed = world.get_time() - started_at;
  EXPECT_GT(elapsed, 3900ms);
  EXPECT_LT(elapsed, 5100ms);
}

}  // namespace
}  // namespace bulkhead
