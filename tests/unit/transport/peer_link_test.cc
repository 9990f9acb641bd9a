#include "transport/peer_link.h"

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "sim/process.h"
#include "transport/inbound_peers.h"

namespace bulkhead {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr NodeId kLocalId(1000);
constexpr NodeId kPeerCount(64);

pb::Member make_member(NodeId id) {
  pb::Member member;
  member.set_node_id(id);
  member.set_address(fmt::format("peer-{}:1", id));
  member.set_recovery_address(fmt::format("peer-{}:2", id));
  return member;
}

struct RecordingNetwork final : Network {
  explicit RecordingNetwork(Network& network) : inner(network) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override {
    return inner.listen(address, std::move(on_accept));
  }
  std::unique_ptr<Connection> connect(const ConnectOptions& options) override {
    addresses.insert(options.address);
    session_keys.insert(options.session_key);
    return inner.connect(options);
  }
  [[nodiscard]] bool is_retransmission_prompt() const override { return false; }

  Network& inner;
  std::set<std::string> addresses;
  std::set<std::string> session_keys;
};

// Answers pings.
struct Peer {
  Peer(sim::World& world, NodeId id, PeerPort port = PeerPort::kReplication)
      : process(world, {Role::kServer, "a", fmt::format("peer-{}", id)}),
        inbound(id, port, {.on_connected = [](NodeId) {}, .on_disconnected = [](NodeId) {}}),
        listener(
            process
                .listen(fmt::format("peer-{}:1", id),
                        [this](auto connection) { inbound.add_connection(std::move(connection)); })
                .value()) {}

  sim::Process process;
  InboundPeers inbound;
  std::unique_ptr<Listener> listener;
};

class PeerLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    for (NodeId id = NodeId(1); id <= kPeerCount; ++id) {
      peers_.emplace_back(world_, id);
      links_.push_back(owner_.acquire_link(make_member(id)));
    }
    world_.run_for(seconds(1));
  }

  sim::World world_;
  sim::Fabric& fabric_ = world_.get_fabric();
  sim::Process process_{world_, {Role::kServer, "a", "local"}};
  std::list<Peer> peers_;
  PeerLinks owner_{process_,
                   process_,
                   kLocalId,
                   "a",
                   PeerPort::kReplication,
                   {.on_state_change = [](PeerLink&) {}}};
  std::vector<std::shared_ptr<PeerLink>> links_;
};

// A link that is connected keeps its address, so it would never reach the right port.
TEST_F(PeerLinkTest, FormerAddressThatIsNowTheRecoveryPortIsRefused) {
  const Peer peer(world_, kPeerCount + 1, PeerPort::kRecovery);
  const auto link = owner_.acquire_link(make_member(kPeerCount + 1));
  EXPECT_FALSE(world_.run_until([&] { return link->is_connected(); }, seconds(5)));
}

TEST_F(PeerLinkTest, BothPortsAndAllDisksOfAServerShareOneTlsSession) {
  RecordingNetwork network(process_);
  PeerLinks replication_links(process_, network, kLocalId, "a", PeerPort::kReplication, {});
  PeerLinks recovery_links(process_, network, kLocalId, "a", PeerPort::kRecovery, {});
  pb::Member member = make_member(NodeId(1));
  for (const NodeId id : {NodeId(1), NodeId(2), NodeId(3)}) {
    member.set_node_id(id);
    replication_links.acquire_link(member);
    recovery_links.acquire_link(member);
  }
  EXPECT_EQ(network.addresses, (std::set<std::string>{"peer-1:1", "peer-1:2"}));
  EXPECT_EQ(network.session_keys.size(), 1);
}

TEST_F(PeerLinkTest, IdleLinksSendFewFramesAndStillFindOneCutLink) {
  const std::uint64_t frame_count = fabric_.get_frame_count();
  world_.run_for(seconds(100));
  EXPECT_LE(fabric_.get_frame_count() - frame_count, 3 * kPeerCount);
  fabric_.block_link("local", "peer-7");
  world_.run_for(seconds(82));
  EXPECT_EQ(owner_.list_failing_peers(), std::vector{NodeId(7)});
}

TEST_F(PeerLinkTest, IsolatedNodeRetriesSlowlyExceptWhereWriterWaits) {
  fabric_.set_isolated("local", true);
  world_.run_for(seconds(40));
  ASSERT_EQ(owner_.list_failing_peers().size(), kPeerCount);
  // The hints make the links give up their connections.
  for (NodeId id = NodeId(1); id <= kPeerCount; ++id) owner_.retry_peer(id);
  world_.run_for(seconds(10));
  links_.front()->mark_awaited();
  const std::uint64_t connect_count = fabric_.get_connect_count();
  world_.run_for(seconds(10));
  EXPECT_LE(fabric_.get_connect_count() - connect_count, 400);

  fabric_.heal();
  world_.run_for(milliseconds(400));
  EXPECT_EQ(links_.front()->get_state(), PeerLink::State::kUp);
  world_.run_for(seconds(4));
  EXPECT_TRUE(owner_.list_failing_peers().empty());
}

TEST_F(PeerLinkTest, ManyAwaitedLinksShareFewAttemptsAndRecoverTogether) {
  fabric_.set_isolated("local", true);
  world_.run_for(seconds(40));
  for (const auto& link : links_) link->mark_awaited();
  world_.run_for(seconds(60));
  const std::uint64_t connect_count = fabric_.get_connect_count();
  world_.run_for(seconds(20));
  EXPECT_LE(fabric_.get_connect_count() - connect_count, 200);
  fabric_.heal();
  world_.run_for(milliseconds(900));
  EXPECT_TRUE(owner_.list_failing_peers().empty());
}

TEST_F(PeerLinkTest, TwoFailedLinksExposeTheOutageOfAllOthers) {
  fabric_.set_isolated("local", true);
  links_[0]->expect_reply();
  links_[1]->expect_reply();
  world_.run_for(milliseconds(1100));
  EXPECT_EQ(owner_.list_failing_peers().size(), kPeerCount);
}

TEST_F(PeerLinkTest, IdleLinksOutlastAnOutageWithoutReconnecting) {
  const std::uint64_t connect_count = fabric_.get_connect_count();
  fabric_.set_isolated("local", true);
  world_.run_for(seconds(40));
  ASSERT_EQ(owner_.list_failing_peers().size(), kPeerCount);
  fabric_.heal();
  world_.run_for(seconds(1));
  EXPECT_TRUE(owner_.list_failing_peers().empty());
  EXPECT_LE(fabric_.get_connect_count() - connect_count, 1);
}

TEST_F(PeerLinkTest, OpenConnectionIsReplacedForWriterOrAfterHint) {
  fabric_.set_isolated("local", true);
  world_.run_for(seconds(40));
  ASSERT_TRUE(links_[0]->is_connected() && links_[1]->is_connected());
  links_[0]->mark_awaited();
  EXPECT_EQ(links_[0]->get_state(), PeerLink::State::kDown);
  owner_.retry_peer(links_[1]->get_node_id());
  world_.run_for(seconds(2));
  EXPECT_EQ(links_[1]->get_state(), PeerLink::State::kDown);
}

TEST_F(PeerLinkTest, OneLateReplyExposesSlowLinkWithoutWrites) {
  fabric_.get_options().latency = {milliseconds(80), milliseconds(90)};
  links_.front()->expect_reply();
  world_.run_for(seconds(6));
  EXPECT_EQ(owner_.list_slow_peers(), std::vector{NodeId(1)});
}

TEST_F(PeerLinkTest, LinkThatKeepsLosingItsConnectionIsSlow) {
  PeerLink& link = *links_.front();
  peers_.front().process.pause();
  link.expect_reply();
  world_.run_for(milliseconds(200));
  peers_.front().process.resume();
  world_.run_for(milliseconds(10));
  for (int round = 0; round < 3; ++round) {
    fabric_.block_link("local", "peer-1");
    ASSERT_TRUE(world_.run_until([&] { return !link.is_connected(); }, seconds(2)));
    fabric_.heal();
    ASSERT_TRUE(world_.run_until([&] { return link.is_connected(); }, seconds(1)));
  }
  EXPECT_EQ(owner_.list_slow_peers(), std::vector{NodeId(1)});
}

TEST_F(PeerLinkTest, LateRepliesOnAllLinksAddLittleLoad) {
  fabric_.get_options().latency = {milliseconds(80), milliseconds(90)};
  for (const auto& link : links_) link->expect_reply();
  world_.run_for(seconds(1));
  const std::uint64_t frame_count = fabric_.get_frame_count();
  world_.run_for(seconds(2));
  EXPECT_LE(fabric_.get_frame_count() - frame_count, 100);
}

TEST_F(PeerLinkTest, OnePauseOfPeerDoesNotMakeItSlow) {
  peers_.front().process.pause();
  links_.front()->expect_reply();
  world_.run_for(seconds(1));
  peers_.front().process.resume();
  world_.run_for(seconds(1));
  const std::uint64_t frame_count = fabric_.get_frame_count();
  world_.run_for(seconds(2));
  EXPECT_EQ(fabric_.get_frame_count(), frame_count);
  EXPECT_TRUE(owner_.list_slow_peers().empty());
}

// A frame of 1 MiB takes 10 s, and the ping waits behind it.
class SlowPeerLinkTest : public PeerLinkTest {
 protected:
  void SetUp() override {
    PeerLinkTest::SetUp();
    fabric_.get_options().bytes_per_second = 0.1 * kMiB;
    pb::PeerMessage message;
    message.mutable_ping();
    links_.front()->send(message, Buffer::allocate_zeroed(kMiB));
    links_.front()->expect_reply();
  }
  bool wait_for_failure(Duration timeout) {
    return world_.run_until([this] { return links_.front()->is_failing(); }, timeout);
  }
};

TEST_F(SlowPeerLinkTest, PingBehindMovingDataIsNoFailure) {
  EXPECT_FALSE(wait_for_failure(seconds(11)));
  EXPECT_EQ(links_.front()->get_state(), PeerLink::State::kUp);
}

TEST_F(SlowPeerLinkTest, CutInTheMiddleOfAFrameIsFoundPromptly) {
  ASSERT_FALSE(wait_for_failure(seconds(3)));
  fabric_.block_link("local", "peer-1");
  EXPECT_TRUE(wait_for_failure(milliseconds(600)));
}

TEST_F(PeerLinkTest, PausedPeerFailsAlthoughItsHostAcknowledgesData) {
  PeerLink& link = *links_.front();
  peers_.front().process.pause();
  for (int round = 0; round < 60; ++round) {
    link.send(make_peer_message(PairId(1), 1));
    link.expect_reply();
    world_.run_for(milliseconds(10));
  }
  EXPECT_TRUE(link.is_failing());
}

}  // namespace
}  // namespace bulkhead
