#include "io/threaded_network.h"

#include <google/protobuf/wrappers.pb.h>
#include <sys/resource.h>

#include <deque>
#include <thread>

#include "tests/unit/io/loop_test_base.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

class ThreadedNetworkTest : public LoopTestBase, public TestPki {
 protected:
  // One end of a connection. It records each frame's message, followed by its payload.
  struct Endpoint {
    explicit Endpoint(std::unique_ptr<Connection> new_connection)
        : connection(std::move(new_connection)) {
      connection->set_handlers({.on_frame = [this](const Frame& frame) { record_frame(frame); },
                                .on_closed = [this](const Status&) { is_closed = true; }});
    }
    void record_frame(const Frame& frame) {
      EXPECT_EQ(std::this_thread::get_id(), thread_id);
      google::protobuf::BytesValue message;
      ASSERT_TRUE(frame.parse_into(message));
      texts.push_back(message.value() + std::string(frame.payload.as_string_view()));
    }
    void send(const std::string& text, const std::string& payload = "") const {
      google::protobuf::BytesValue message;
      message.set_value(text);
      connection->send(message, Buffer::copy_from(payload));
    }

    std::unique_ptr<Connection> connection;
    std::thread::id thread_id = std::this_thread::get_id();
    std::vector<std::string> texts;
    bool is_closed = false;
  };

  // The first connection starts the threads.
  void SetUp() override {
    listener_ = listen().value();
    add_connection();
    run_for(std::chrono::milliseconds(1));
  }

  Result<std::unique_ptr<Listener>> listen() {
    return network_->listen(address_, [this](std::unique_ptr<Connection> connection) {
      servers_.emplace_back(std::move(connection));
    });
  }

  void add_connection() {
    clients_.emplace_back(network_->connect({address_, Role::kController, "a"}));
    ASSERT_TRUE(run_until([&] { return servers_.size() == clients_.size(); }));
  }

  const std::string address_ = find_free_address();
  const std::shared_ptr<TlsContext> tls_ = create_context({Role::kController, "a", "a-1"});
  const std::unique_ptr<Network> network_ = create_threaded_network(
      *loop_, tls_, Encryption::kAlways, {.min_connection_count = 1, .thread_count = 2});
  std::deque<Endpoint> clients_, servers_;
  std::unique_ptr<Listener> listener_;
};

TEST_F(ThreadedNetworkTest, DeliversFramesInOrderInBothDirections) {
  for (int index = 0; index < 8; ++index) add_connection();
  std::vector<std::string> expected_texts;
  for (unsigned index = 0; index < 100; ++index) {
    const std::string payload = make_random_text(index % 10 == 0 ? 100'000 : 0, index);
    expected_texts.push_back(std::to_string(index) + payload);
    for (const auto* endpoints : {&clients_, &servers_}) {
      for (const Endpoint& endpoint : *endpoints) endpoint.send(std::to_string(index), payload);
    }
  }
  for (const auto* endpoints : {&clients_, &servers_}) {
    for (const Endpoint& endpoint : *endpoints) {
      ASSERT_TRUE(run_until([&] { return endpoint.texts.size() == expected_texts.size(); }));
      EXPECT_TRUE(endpoint.texts == expected_texts);
      EXPECT_EQ(endpoint.connection->get_peer().name, "a-1");
    }
  }
  EXPECT_EQ(servers_.back().connection->get_client_address(),
            clients_.back().connection->get_client_address());
}

// Each limit runs out at another step of the threads' start.
TEST_F(ThreadedNetworkTest, AcceptsAgainAfterItsThreadsStartedWithoutDescriptors) {
  rlimit normal_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &normal_limit), 0);
  for (rlim_t spare_count = 0; spare_count < 10; ++spare_count) {
    const std::string address = find_free_address();
    std::vector<std::unique_ptr<Connection>> accepted;
    std::vector<FileDescriptor> fillers;
    const auto listener = network_->listen(address, [&](std::unique_ptr<Connection> connection) {
      accepted.push_back(std::move(connection));
      if (accepted.size() > 1) return;
      const rlimit low_limit{256, normal_limit.rlim_max};
      ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &low_limit), 0);
      while (fillers.emplace_back(::dup(STDERR_FILENO)).is_open()) {
      }
      fillers.resize(fillers.size() - 1 - spare_count);
    });
    const auto first = network_->connect({address, Role::kController, "a"});
    ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
    run_for(std::chrono::milliseconds(5));
    fillers.clear();
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &normal_limit), 0);
    std::optional<Endpoint> second;
    ASSERT_TRUE(run_until([&] {
      if (!second || second->is_closed)
        second.emplace(network_->connect({address, Role::kController, "a"}));
      return accepted.size() > 1;
    })) << spare_count;
  }
}

TEST_F(ThreadedNetworkTest, CompletesAHandshakeWhileTheOwnerLoopDoesNotRun) {
  const auto client_loop = EventLoop::create().value();
  const auto connection = create_tcp_network(*client_loop, tls_, Encryption::kAlways)
                              ->connect({address_, Role::kController, "a"});
  // A frame stays queued until the peer's hello has arrived.
  connection->send(google::protobuf::BytesValue());
  for (int count = 0; count < 30'000 && connection->get_unsent_bytes() > 0; ++count) {
    client_loop->schedule(std::chrono::milliseconds(1), [&] { client_loop->stop(); });
    client_loop->run();
  }
  EXPECT_EQ(connection->get_unsent_bytes(), 0);
}

TEST_F(ThreadedNetworkTest, ReceiveDelayCoversEveryUndeliveredFrame) {
  add_connection();
  Endpoint& server = servers_.back();
  server.send("ready");
  ASSERT_TRUE(run_until([&] { return !clients_.back().texts.empty(); }));
  clients_.back().send("heartbeat");
  loop_->stop();
  loop_->run();  // Submits the frame, and handles no event.
  const Time sent_at = loop_->get_time();
  constexpr Duration kPause = std::chrono::milliseconds(30);
  std::this_thread::sleep_for(kPause);
  EXPECT_GE(network_->get_receive_delay(), kPause);
  ASSERT_TRUE(run_until(
      [&] { return loop_->get_time() - network_->get_receive_delay() > sent_at + kPause; }));
  EXPECT_THAT(server.texts, testing::ElementsAre("heartbeat"));
}

TEST_F(ThreadedNetworkTest, HandshakeDelayIsTheAgeOfTheOldestQueuedStep) {
  constexpr Duration kPause = std::chrono::milliseconds(30);
  loop_->schedule_background([] {});
  std::this_thread::sleep_for(kPause);
  loop_->schedule_background([] {});
  EXPECT_GE(network_->get_handshake_delay(), kPause);
  EXPECT_TRUE(run_until([&] { return network_->get_handshake_delay() == Duration::zero(); }));
}

TEST_F(ThreadedNetworkTest, SilentPeerAddsNoHandshakeDelay) {
  const auto stream = connect_stream(*loop_, {.address = address_});
  bool is_connected = false;
  stream->set_handlers({.on_connected = [&] { is_connected = true; }});
  ASSERT_TRUE(run_until([&] { return is_connected; }));
  run_for(std::chrono::milliseconds(100));
  EXPECT_EQ(network_->get_handshake_delay(), Duration::zero());
}

TEST_F(ThreadedNetworkTest, TimersFireBetweenSlowFrames) {
  constexpr int kFrameCount = 20;
  add_connection();
  servers_.back().send("ready");
  ASSERT_TRUE(run_until([&] { return !clients_.back().texts.empty(); }));
  int frame_count = 0;
  std::optional<int> frame_count_at_timer;
  servers_.back().connection->set_handlers({.on_frame = [&](const Frame&) {
    if (++frame_count == 1)
      loop_->schedule(Duration(1), [&] { frame_count_at_timer = frame_count; });
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }});
  for (int index = 0; index < kFrameCount; ++index) clients_.back().send("heartbeat");
  ASSERT_TRUE(run_until([&] { return frame_count == kFrameCount && frame_count_at_timer; }));
  EXPECT_LT(frame_count_at_timer, kFrameCount / 2);
}

TEST_F(ThreadedNetworkTest, HoldsFramesWhilePaused) {
  add_connection();
  Endpoint& server = servers_.back();
  server.send("ready");
  ASSERT_TRUE(run_until([&] { return !clients_.back().texts.empty(); }));
  server.connection->pause_reading();
  clients_.back().send("first");
  clients_.back().send("second");
  run_for(std::chrono::milliseconds(20));
  EXPECT_THAT(server.texts, testing::IsEmpty());
  server.connection->resume_reading();
  ASSERT_TRUE(run_until([&] { return server.texts.size() == 2; }));
  EXPECT_THAT(server.texts, testing::ElementsAre("first", "second"));
}

TEST_F(ThreadedNetworkTest, ReportsTheCloseOfEitherEndAfterTheListenerIsDestroyed) {
  add_connection();
  add_connection();
  listener_.reset();
  clients_[1].connection.reset();
  servers_[2].connection.reset();
  EXPECT_TRUE(run_until([&] { return servers_[1].is_closed && clients_[2].is_closed; }));
}

}  // namespace
}  // namespace bulkhead
