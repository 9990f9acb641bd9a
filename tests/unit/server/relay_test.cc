// Pairs that replicate through their client.

#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "protocol/relay_timing.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kRelayedRange{0, kBlockSize};

class RelayTest : public testing::Test, public ScriptedZone {
 protected:
  RelayTest() : ScriptedZone({.can_relay = true}) {}
  void SetUp() override { ASSERT_TRUE(write_value(volume_, kRelayedRange, 'a')); }
  void TearDown() override { set_injected_bugs(""); }

  void cut_link(std::size_t max_frame_size = 0) {
    world.get_fabric().block_link(get_host(0), get_host(1), max_frame_size);
    world.get_fabric().block_link(get_host(1), get_host(0), max_frame_size);
  }

  bool is_written_within(Duration timeout, AttachedVolume& volume) {
    const PendingWrite write = start_write(volume, kRelayedRange, ++value_);
    return world.run_until([&] { return write->has_value(); }, timeout) && (*write)->ok();
  }
  bool is_written_within(Duration timeout) { return is_written_within(timeout, volume_); }

  void start_relay() {
    cut_link();
    ASSERT_TRUE(is_written_within(600ms));
    ASSERT_TRUE(find_replica(0)->is_relayed());
  }

  // Returns the longest latency.
  Duration write_for(Duration duration) {
    Duration longest{};
    for (const Duration end = world.get_time() + duration; world.get_time() < end;) {
      const Duration start = world.get_time();
      EXPECT_TRUE(is_written_within(10s));
      longest = std::max(longest, world.get_time() - start);
      world.run_for(5ms);
    }
    return longest;
  }

  std::uint64_t count_recovery_bytes() {
    return world.get_fabric().get_byte_count(get_host(0) + ":2") +
           world.get_fabric().get_byte_count(get_host(1) + ":2");
  }

  // Returns the bytes of both hops in one second of a writer that is never idle.
  std::uint64_t measure_relay_rate() {
    const std::uint64_t initial_bytes = count_recovery_bytes();
    const Duration start = world.get_time();
    while (world.get_time() < start + 1s) EXPECT_TRUE(write_value(volume_, {0, 64 * kKiB}, 'r'));
    return static_cast<std::uint64_t>(static_cast<double>(count_recovery_bytes() - initial_bytes) /
                                      to_seconds(world.get_time() - start));
  }

  // Leaves a sync request in the direct link, and lets it arrive after the pair has been relayed.
  void deliver_outdated_sync_request() {
    cut_link();
    servers[0].shard->get_node()->get_replicas().unpair_replica(*find_replica(0));
    ASSERT_TRUE(is_written_within(600ms));
    ASSERT_TRUE(is_written_within(100ms));
    world.get_fabric().heal();
    world.run_for(300ms);
  }

  AttachedVolume& volume_ = open_client();
  char value_ = 'a';
};

TEST_F(RelayTest, BadBlockIsRepairedThroughTheRelay) {
  constexpr ByteRange kColdRange{kChunkSize, kBlockSize};
  ASSERT_TRUE(write_value(volume_, kColdRange, 'z'));
  world.run_for(10s);
  start_relay();
  corrupt_blocks(0, 'z');
  EXPECT_EQ(read_value(volume_, kColdRange), 'z');
  EXPECT_EQ(servers[0].shard->get_node()->get_repairer().get_repaired_count(), 1);
}

TEST_F(RelayTest, CutLinkStallsWritesOnlyUntilItIsSuspected) {
  start_relay();
  EXPECT_LT(write_for(20s), 20ms);
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(find_replica(index)->is_paired());
    EXPECT_FALSE(find_replica(index)->is_in_outage());
  }
  EXPECT_EQ(read_value(volume_, kRelayedRange), value_);
  kill_server(0);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(volume_, kRelayedRange), value_);
}

TEST_F(RelayTest, NeedsNoControlPlane) {
  get_controller().crash();
  get_placement().crash();
  cut_link();
  world.run_for(30s);
  EXPECT_TRUE(is_written_within(1s));
  EXPECT_EQ(read_value(volume_, kRelayedRange), value_);
}

TEST_F(RelayTest, ReaderStartsNoRelay) {
  cut_link();
  EXPECT_EQ(read_value(volume_, kRelayedRange), 'a');
  world.run_for(5s);
  EXPECT_TRUE(find_replica(0)->is_degraded());
  EXPECT_EQ(count_recovery_bytes(), 0);
}

TEST_F(RelayTest, WritesInFlightAreCaughtUpThroughTheRelay) {
  cut_link();
  const PendingWrite write = start_write(volume_, {0, kVolumeSize}, 'l');
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 3s));
  kill_server(0);
  commit_epoch(1, 0, {1});
  EXPECT_EQ(read_value(volume_, {0, kVolumeSize}), 'l');
}

TEST_F(RelayTest, MemberThatRestartsDuringTheCutRejoins) {
  start_relay();
  for (const std::size_t index : {1, 0}) {
    kill_server(index);
    EXPECT_FALSE(is_written_within(1s));
    start_server(index);
    EXPECT_TRUE(is_written_within(2s));
  }
}

TEST_F(RelayTest, RoleSwapKeepsTheStream) {
  start_relay();
  const std::uint64_t relay_id = find_replica(1)->get_link()->get_id();
  commit_epoch(1, 0, {0, 1});
  world.run_for(10ms);
  EXPECT_TRUE(is_written_within(100ms));
  EXPECT_EQ(find_replica(1)->get_link()->get_id(), relay_id);
}

TEST_F(RelayTest, ReturnsToTheDirectLinkWithoutStallOnceItHasLasted) {
  start_relay();
  for (int count = 0; count < 3; ++count) {
    world.get_fabric().heal();
    EXPECT_LT(write_for(4s), 20ms);
    cut_link();
    EXPECT_LT(write_for(4s), 20ms);
    EXPECT_TRUE(find_replica(0)->is_relayed());
  }
  world.get_fabric().heal();
  EXPECT_LT(write_for(12s), 20ms);
  EXPECT_FALSE(find_replica(0)->is_relayed());
  EXPECT_FALSE(find_replica(1)->is_relayed());
  const std::uint64_t final_bytes = count_recovery_bytes();
  write_for(15s);
  EXPECT_EQ(count_recovery_bytes(), final_bytes);
}

TEST_F(RelayTest, DoesNotReturnToLinkThatLosesLargeFrames) {
  cut_link(/*max_frame_size=*/1400);
  ASSERT_TRUE(is_written_within(600ms));
  EXPECT_LT(write_for(30s), 20ms);
}

TEST_F(RelayTest, TakesTheDirectLinkWhenTheRelayHangs) {
  start_relay();
  world.get_fabric().heal();
  world.get_fabric().block_link("client-0", get_host(1));
  EXPECT_TRUE(is_written_within(2500ms));
  EXPECT_FALSE(find_replica(0)->is_relayed());
}

TEST_F(RelayTest, AcknowledgesNothingWhileTheClientCannotReachTheMirror) {
  start_relay();
  world.get_fabric().block_link("client-0", get_host(1));
  EXPECT_FALSE(is_written_within(20s));
  EXPECT_TRUE(find_replica(0)->is_degraded());
  world.get_fabric().unblock_link("client-0", get_host(1));
  EXPECT_TRUE(is_written_within(1500ms));
}

TEST_F(RelayTest, SecondClientRelaysWhileTheFirstHangs) {
  start_relay();
  get_client_process(0).pause();
  AttachedVolume& successor = open_client();
  ASSERT_TRUE(is_written_within(1500ms, successor));
  const std::uint64_t pairing_id = find_replica(0)->get_pairing_id();
  get_client_process(0).resume();
  world.run_for(20s);
  EXPECT_TRUE(is_written_within(20ms, successor));
  EXPECT_EQ(find_replica(0)->get_pairing_id(), pairing_id);
}

TEST_F(RelayTest, OutdatedSyncRequestLeavesThePairingAlone) {
  deliver_outdated_sync_request();
  EXPECT_EQ(find_replica(1)->get_pairing_id(), find_replica(0)->get_pairing_id());
  EXPECT_TRUE(find_replica(1)->is_relayed());
  EXPECT_TRUE(is_written_within(20ms));
}

TEST_F(RelayTest, ControlOutdatedSyncRequestEndsThePairing) {
  set_injected_bugs("accept_delayed_sync");
  deliver_outdated_sync_request();
  EXPECT_FALSE(find_replica(1)->is_relayed());
}

TEST_F(RelayTest, CatchUpFromAnotherChannelIsIgnored) {
  start_relay();
  get_client_process(0).pause();
  Replica& mirror = *find_replica(1);
  servers[1].shard->get_node()->get_replicas().unpair_replica(mirror);
  const Sequence sequence = mirror.get_stored().last_sequence;
  world.get_fabric().heal();

  const std::unique_ptr<Connection> connection =
      servers[0].process->connect({.address = get_host(1) + ":2", .zone = "a"});
  connection->set_handlers({.on_frame = [](const Frame&) {}, .on_closed = [](const Status&) {}});
  pb::PeerMessage message = make_peer_message(kVolumeId, 0);
  message.mutable_hello()->set_from_node_id(servers[0].member.node_id());
  message.mutable_hello()->set_to_node_id(servers[1].member.node_id());
  message.mutable_hello()->set_is_for_recovery_port(true);
  connection->send(message);
  message.mutable_catch_up()->set_epoch(config.epoch());
  message.mutable_catch_up()->set_sequence(sequence + 1);
  message.mutable_catch_up()->set_length(kBlockSize);
  connection->send(message);
  world.run_for(100ms);
  EXPECT_EQ(mirror.get_stored().last_sequence, sequence);

  mirror.set_relay(nullptr);
  connection->send(message);
  world.run_for(10ms);
  EXPECT_EQ(mirror.get_stored().last_sequence, sequence + 1);
}

TEST_F(RelayTest, PingsAndRefusedStreamsCostTheAllowanceNothing) {
  start_relay();
  const std::unique_ptr<Connection> connection =
      get_client_process(0).connect({.address = get_host(0) + ":2", .zone = "a"});
  connection->set_handlers({.on_frame = [](const Frame&) {}, .on_closed = [](const Status&) {}});
  pb::ClientMessage request;
  for (int count = 0; count < 2000; ++count) {
    request.mutable_ping();
    connection->send(request);
    request.mutable_relay()->mutable_open();
    connection->send(request);
  }
  world.run_for(20ms);
  EXPECT_TRUE(is_written_within(20ms));
}

TEST_F(RelayTest, BothHopsStayWithinTheStandingRateAndThenTheGrant) {
  constexpr std::uint64_t kStandingRate = kMiB;
  servers[0].grants.set_standing_rejoin_rate(kStandingRate);
  start_relay();
  std::uint64_t rate = measure_relay_rate();
  EXPECT_LE(rate, kStandingRate);
  EXPECT_GE(rate, kStandingRate * 8 / 10);
  EXPECT_GT(servers[0].report.needed_relay_rate(), kStandingRate);

  servers[0].grants.set_granted_rejoin_rate(15 * kStandingRate);
  world.run_for(1s);
  rate = measure_relay_rate();
  EXPECT_LE(rate, 16 * kStandingRate);
  EXPECT_GE(rate, 8 * kStandingRate);

  get_placement().crash();
  world.run_for(2s);
  EXPECT_LE(measure_relay_rate(), kStandingRate);
  set_injected_bugs("relay_ignores_budget");
  EXPECT_GT(measure_relay_rate(), 2 * kStandingRate);
}

TEST_F(RelayTest, PiecesThatAPausedClientForwardsLateStayWithinTheRate) {
  constexpr std::uint64_t kStandingRate = kMiB;
  servers[0].grants.set_standing_rejoin_rate(kStandingRate);
  start_relay();
  world.run_for(2s);
  const PendingWrite write = start_write(volume_, {0, 2 * kMiB}, 'p');
  world.run_for(100ms);
  get_client_process(0).pause();
  world.run_for(800ms);
  const std::uint64_t initial_bytes = count_recovery_bytes();
  get_client_process(0).resume();
  world.run_for(1s);
  EXPECT_LE(count_recovery_bytes() - initial_bytes, kStandingRate);
  EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
}

// The parameter tells whether the test runs as its own control, with the bug that it names.
class LatePieceTest : public RelayTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::uint64_t kStandingRate = kMiB;

  // As with trust_lease_clock, the relay then never idles while a write waits for a confirmation.
  LatePieceTest() { set_injected_bugs("log_write_under_lease"); }

  // Leaves a write of the whole volume under way.
  void start_long_write(const std::string& bug, std::uint64_t granted_rate) {
    if (GetParam()) set_injected_bugs(bug);
    servers[0].grants.set_standing_rejoin_rate(kStandingRate);
    servers[0].grants.set_granted_rejoin_rate(granted_rate);
    start_relay();
    world.run_for(2s);
    start_write(volume_, {0, kVolumeSize}, 'p');
    world.run_for(20ms);
  }

  void stop_relays() {
    for (Server& server : servers) server.grants.set_is_relay_stopped(true);
  }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutBug, LatePieceTest, testing::Bool());

TEST_P(LatePieceTest, FitsTheStandingRateAfterItsGrantHasEnded) {
  start_long_write("relay_window_exceeds_standing_rate", 64 * kMiB);
  get_client_process(0).pause();
  world.run_for(200ms);
  servers[0].grants.clear_granted_rejoin_rate();
  world.run_for(1s);
  const std::uint64_t initial_bytes = count_recovery_bytes();
  get_client_process(0).resume();
  world.run_for(1s);
  EXPECT_EQ(count_recovery_bytes() - initial_bytes > kStandingRate, GetParam());
}

TEST_P(LatePieceTest, StaysReservedAfterItsStreamHasClosed) {
  start_long_write("relay_forgets_closed_stream", 64 * kMiB);
  get_client_process(0).pause();
  world.run_for(200ms);
  servers[0].grants.set_standing_rejoin_rate(0);
  servers[0].grants.clear_granted_rejoin_rate();
  stop_relays();
  world.run_for(kRelayPieceLifetime);
  EXPECT_FALSE(find_replica(0)->is_relayed());
  EXPECT_EQ(servers[0].report.standing_rejoin_rate() < kStandingRate / 2, GetParam());
  world.run_for(3s);
  EXPECT_EQ(servers[0].report.standing_rejoin_rate(), 0);
}

TEST_P(LatePieceTest, IsNotForwardedAfterALongPause) {
  start_long_write("relay_forwards_late", 0);
  get_client_process(0).pause();
  world.run_for(1s);
  stop_relays();
  world.run_for(1100ms);
  const std::uint64_t initial_bytes = count_recovery_bytes();
  get_client_process(0).resume();
  world.run_for(1s);
  EXPECT_EQ(count_recovery_bytes() - initial_bytes > 4 * kKiB, GetParam());
}

TEST_P(LatePieceTest, IsDiscardedFromTheLinksOfAnIsolatedClient) {
  world.get_fabric().get_options().socket_buffer_size = 16 * kKiB;
  start_long_write("relay_forwards_late", 64 * kMiB);
  world.get_fabric().block_link("client-0", get_host(1));
  world.run_for(10ms);
  world.get_fabric().set_isolated("client-0", true);
  world.run_for(10ms);
  stop_relays();
  world.run_for(kRelayPieceLifetime);
  const std::uint64_t initial_bytes = count_recovery_bytes();
  world.get_fabric().unblock_link("client-0", get_host(1));
  world.get_fabric().set_isolated("client-0", false);
  world.run_for(1s);
  EXPECT_EQ(count_recovery_bytes() - initial_bytes > 4 * kKiB, GetParam());
}

TEST_F(RelayTest, PausedClientLeavesTheOthersAPartOfTheWindow) {
  servers[0].grants.set_standing_rejoin_rate(kMiB);
  servers[0].grants.set_granted_rejoin_rate(64 * kMiB);
  start_relay();
  start_write(volume_, {0, kVolumeSize}, 'p');
  world.run_for(20ms);
  get_client_process(0).pause();
  EXPECT_TRUE(is_written_within(2s, open_client()));
}

TEST_F(RelayTest, IdleRelayAsksForNoGrant) {
  start_relay();
  measure_relay_rate();
  world.run_for(3s);
  EXPECT_EQ(servers[0].report.needed_relay_rate(), 0);
}

TEST_F(RelayTest, BudgetOfZeroStopsItAlsoAfterRestartWithoutPlacement) {
  start_relay();
  servers[0].grants.set_is_relay_stopped(true);
  world.run_for(1s);
  EXPECT_FALSE(is_written_within(3s));
  EXPECT_FALSE(find_replica(0)->is_relayed());
  get_placement().pause();
  kill_server(0);
  start_server(0);
  EXPECT_FALSE(is_written_within(5s));
  servers[0].grants.set_is_relay_stopped(false);
  get_placement().resume();
  EXPECT_TRUE(is_written_within(3s));
}

TEST_F(RelayTest, StreamEndsWithItsAttachment) {
  start_relay();
  get_client_process(0).pause();
  force_new_attachment({0, 1});
  world.run_for(10ms);
  EXPECT_FALSE(find_replica(0)->is_relayed());
  EXPECT_FALSE(find_replica(1)->is_relayed());
}

TEST_F(RelayTest, StreamNeedsTheAttachmentSecret) {
  for (const std::string secret : {"secret", "wrong"}) {
    const std::unique_ptr<Connection> connection =
        get_client_process(0).connect({.address = get_host(1) + ":2", .zone = "a"});
    pb::ServerMessage reply;
    connection->set_handlers(
        {.on_frame = [&](const Frame& frame) { EXPECT_TRUE(frame.parse_into(reply)); },
         .on_closed = [](const Status&) { ADD_FAILURE(); }});
    pb::ClientMessage request;
    request.set_volume_id(kVolumeId);
    request.mutable_relay()->mutable_open()->set_attachment_number(config.attachment_number());
    request.mutable_relay()->mutable_open()->set_attachment_secret(secret);
    connection->send(request);
    world.run_for(100ms);
    EXPECT_EQ(reply.relay().has_close(), secret == "wrong");
    EXPECT_TRUE(find_replica(1)->is_paired());
  }
}

}  // namespace
}  // namespace bulkhead
