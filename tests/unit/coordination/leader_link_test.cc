#include "protocol/leader_link.h"

#include <gtest/gtest.h>

#include <array>

#include "protocol/membership.pb.h"
#include "sim/process.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::uint8_t, 1> kReply{};

// Answers each frame after `reply_delay`, as a leader with a backlog does.
class SlowPeerNetwork final : public Network {
 public:
  explicit SlowPeerNetwork(Runtime& runtime) : runtime_(runtime) {}

  Result<std::unique_ptr<Listener>> listen(const std::string&, AcceptCallback) override {
    return absl::UnimplementedError("listen");
  }
  std::unique_ptr<Connection> connect(const ConnectOptions&) override {
    ++connection_count;
    return std::make_unique<SlowConnection>(*this);
  }
  [[nodiscard]] bool is_retransmission_prompt() const override { return true; }

  Duration reply_delay = 5s;
  bool answers_handshakes = true;
  int connection_count = 0;

 private:
  class SlowConnection final : public Connection {
   public:
    explicit SlowConnection(SlowPeerNetwork& network)
        : network_(network), timer_(network.runtime_) {}

    void set_handlers(ConnectionHandlers handlers) override { handlers_ = std::move(handlers); }
    void send(const google::protobuf::MessageLite&, Buffer) override {
      timer_.start(network_.reply_delay, [this] { handlers_.on_frame({.message = kReply}); });
    }
    void pause_reading() override {}
    void resume_reading() override {}
    [[nodiscard]] std::size_t get_unsent_bytes() const override { return 0; }
    [[nodiscard]] TransferCounts read_transfer_counts() const override {
      return {.received_bytes = network_.answers_handshakes ? 1U : 0U};
    }
    [[nodiscard]] const Identity& get_peer() const override { return peer_; }

   private:
    SlowPeerNetwork& network_;
    ConnectionHandlers handlers_;
    Identity peer_;
    Timer timer_;
  };

  Runtime& runtime_;
};

class LeaderLinkTest : public testing::Test {
 protected:
  LeaderLinkTest() { link_.start(); }

  void send_request() {
    link_.send(pb::NodeToController());
    link_.expect_frame();
  }

  void handle_reply() {
    ++reply_count_;
    send_request();
  }

  sim::World world_;
  sim::Process process_{world_, {Role::kServer, "a", "server"}};
  SlowPeerNetwork network_{process_};
  int reply_count_ = 0;
  LeaderLink link_{process_,
                   network_,
                   {.addresses = {"leader:1"}},
                   {.on_connecting = [this] { send_request(); },
                    .on_frame = [this](const Frame&) { handle_reply(); },
                    .on_disconnected = [](const Status&) {}}};
};

TEST_F(LeaderLinkTest, SecondAttemptWaitsForASlowPeer) {
  world_.run_for(20s);
  EXPECT_EQ(reply_count_, 3);
  EXPECT_EQ(network_.connection_count, 2);
}

TEST_F(LeaderLinkTest, WaitForASlowPeerIsBounded) {
  network_.reply_delay = 1h;
  world_.run_for(13s);
  EXPECT_EQ(network_.connection_count, 3);
}

TEST_F(LeaderLinkTest, PeerThatAnswersNoHandshakeGetsNoLongerTimeout) {
  network_.answers_handshakes = false;
  world_.run_for(20s);
  EXPECT_GE(network_.connection_count, 8);
}

TEST_F(LeaderLinkTest, PromptReplyRestoresTheTimeout) {
  world_.run_for(10s);
  network_.reply_delay = 100ms;
  world_.run_for(10s);
  network_.reply_delay = 1h;
  world_.run_for(3s);
  EXPECT_EQ(network_.connection_count, 3);
}

}  // namespace
}  // namespace bulkhead
