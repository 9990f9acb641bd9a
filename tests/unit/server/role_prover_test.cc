#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kReadRange{0, kBlockSize};

class RoleProverTest : public testing::Test, public ScriptedZone {
 protected:
  RoleProverTest() { set_injected_bugs(""); }
  ~RoleProverTest() override { set_injected_bugs(""); }

  AttachedVolume& open_written_volume() {
    AttachedVolume& volume = open_client();
    EXPECT_TRUE(write_value(volume, kReadRange, 'a'));
    world.run_for(1s);
    return volume;
  }

  // While the primary's clock stands still, its client is fenced and the other member takes over.
  AttachedVolume& fence_client_during_pause(bool is_lone) {
    AttachedVolume& volume = open_written_volume();
    if (is_lone) {
      kill_server(1);
      world.run_for(2s);
      EXPECT_EQ(read_value(volume, kReadRange), 'a');
    }
    servers[0].process->freeze();
    servers[0].gets_leases = false;
    world.get_fabric().block_link(get_host(1), get_host(0));
    if (is_lone) start_server(1);
    world.run_for(2s);
    commit_epoch(1, 0, {1});
    force_new_attachment({1});
    world.run_for(2s);
    world.get_fabric().block_link("client-0", get_host(1));
    servers[0].process->resume();
    return volume;
  }
  bool answers_fenced_client_after_pause(bool is_lone) {
    return read_value(fence_client_during_pause(is_lone), kReadRange).has_value();
  }
  bool logs_fenced_write_after_pause() {
    EXPECT_FALSE(write_value(fence_client_during_pause(/*is_lone=*/false), kReadRange, 'b'));
    return find_replica(0)->get_stored().last_sequence > 1;
  }

  Duration measure_read(AttachedVolume& volume) {
    const Duration started_at = world.get_time();
    EXPECT_EQ(read_value(volume, kReadRange), 'a');
    return world.get_time() - started_at;
  }
};

// The client has a connection to the mirror, and knows the pairing.
class ClientProofTest : public RoleProverTest {
 protected:
  ClientProofTest() {
    for (int index = 0; index < 3; ++index) {
      measure_read(volume_);
      world.run_for(100ms);
    }
  }

  std::uint64_t count_confirmations_of_reads(int read_count) {
    const std::uint64_t first_number = find_replica(0)->get_received_confirmation();
    for (int index = 0; index < read_count; ++index) measure_read(volume_);
    return find_replica(0)->get_received_confirmation() - first_number;
  }
  // Only the mirror hears of the fence, and the primary hears only its client.
  bool answers_client_that_only_the_mirror_has_fenced() {
    servers[0].gets_leases = false;
    world.get_fabric().block_link(get_host(1), get_host(0));
    force_new_attachment({1});
    world.run_for(10ms);
    return read_value(volume_, kReadRange).has_value();
  }
  // The mirror does not hear that the primary has left the pairing.
  bool answers_from_unpaired_primary() {
    servers[0].gets_leases = false;
    world.get_fabric().block_link(get_host(0), get_host(1));
    servers[0].shard->get_node()->get_replicas().unpair_replica(*find_replica(0));
    return read_value(volume_, kReadRange).has_value();
  }

  AttachedVolume& volume_ = open_written_volume();
};

TEST_F(ClientProofTest, SerialReadsNeedNoMessageBetweenTheMembers) {
  EXPECT_EQ(count_confirmations_of_reads(100), 0);
}

TEST_F(ClientProofTest, PrimaryProvesTheReadsOfAClientThatLosesTheMirror) {
  world.get_fabric().block_link("client-0", get_host(1));
  EXPECT_LT(measure_read(volume_), 10ms);
  for (int index = 0; index < 5000; ++index) ASSERT_LT(measure_read(volume_), 2ms) << index;
  world.get_fabric().heal();
  world.run_for(11s);
  count_confirmations_of_reads(100);
  EXPECT_EQ(count_confirmations_of_reads(100), 0);
}

TEST_F(ClientProofTest, ControllerProvesAReadSoonAfterTheMirrorHangs) {
  servers[1].process->pause();
  EXPECT_LT(measure_read(volume_), 65ms);
}

TEST_F(ClientProofTest, ReadsFollowANewPairing) {
  servers[1].shard->get_node()->get_replicas().unpair_replica(*find_replica(1));
  world.run_for(1s);
  EXPECT_EQ(count_confirmations_of_reads(100), 1);
}

TEST_F(ClientProofTest, MirrorProvesNoReadOfAFencedClient) {
  EXPECT_FALSE(answers_client_that_only_the_mirror_has_fenced());
}

TEST_F(ClientProofTest, ControlClientThatSkipsTheMirrorsAnswerReads) {
  set_injected_bugs("skip_mirror_proof");
  EXPECT_TRUE(answers_client_that_only_the_mirror_has_fenced());
}

TEST_F(ClientProofTest, ControlMirrorThatConfirmsAnyPairingProvesTheRead) {
  set_injected_bugs("confirm_any_pairing");
  EXPECT_TRUE(answers_client_that_only_the_mirror_has_fenced());
}

TEST_F(ClientProofTest, UnpairedPrimaryLeavesNoProofToItsClient) {
  EXPECT_FALSE(answers_from_unpaired_primary());
}

TEST_F(ClientProofTest, ControlUnpairedPrimaryThatDelegatesAnswers) {
  set_injected_bugs("delegate_unpaired_read");
  EXPECT_TRUE(answers_from_unpaired_primary());
}

TEST_F(RoleProverTest, ResumedPrimaryDoesNotTrustItsLease) {
  EXPECT_FALSE(answers_fenced_client_after_pause(/*is_lone=*/false));
}

TEST_F(RoleProverTest, ResumedLonePrimaryDoesNotTrustItsLease) {
  EXPECT_FALSE(answers_fenced_client_after_pause(/*is_lone=*/true));
}

TEST_F(RoleProverTest, ControlResumedPrimaryThatTrustsItsClockAnswers) {
  set_injected_bugs("trust_lease_clock");
  EXPECT_TRUE(answers_fenced_client_after_pause(/*is_lone=*/false));
}

TEST_F(RoleProverTest, ControlResumedLonePrimaryThatTrustsItsClockAnswers) {
  set_injected_bugs("trust_lease_clock");
  EXPECT_TRUE(answers_fenced_client_after_pause(/*is_lone=*/true));
}

TEST_F(RoleProverTest, ResumedPrimaryLogsNoWriteOfAFencedClient) {
  EXPECT_FALSE(logs_fenced_write_after_pause());
}

TEST_F(RoleProverTest, ControlResumedPrimaryThatLogsUnderItsLeaseTakesTheWrite) {
  set_injected_bugs("log_write_under_lease");
  EXPECT_TRUE(logs_fenced_write_after_pause());
}

TEST_F(RoleProverTest, ConcurrentReadsShareConfirmationsAndNeedNoController) {
  AttachedVolume& volume = open_written_volume();
  get_controller().pause();
  world.run_for(2s);
  const std::uint64_t confirmation_count = find_replica(0)->get_received_confirmation();
  std::vector<PendingRead> reads;
  reads.reserve(64);
  for (std::uint64_t index = 0; index < 64; ++index) {
    reads.push_back(start_read(volume, {index * kBlockSize, kBlockSize}));
  }
  world.run_for(10ms);
  EXPECT_TRUE(
      std::ranges::all_of(reads, [](const PendingRead& read) { return read->has_value(); }));
  EXPECT_LE(find_replica(0)->get_received_confirmation() - confirmation_count, 3);
}

TEST_F(RoleProverTest, ControllerProvesReadsSoonAfterTheMirrorHangs) {
  AttachedVolume& volume = open_written_volume();
  servers[1].process->pause();
  EXPECT_LT(measure_read(volume), 60ms);
  world.run_for(1s);
  for (int index = 0; index < 500; ++index) ASSERT_LT(measure_read(volume), 10ms);
}

}  // namespace
}  // namespace bulkhead
