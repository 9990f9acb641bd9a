#include "io/tcp_network.h"

#include <google/protobuf/wrappers.pb.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "common/check.h"
#include "io/frame_codec.h"
#include "io/receive_buffers.h"
#include "io/threaded_network.h"
#include "tests/unit/io/loop_test_base.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

using google::protobuf::BytesValue;
using testing::HasSubstr;
using Frames = std::vector<std::pair<std::string, std::string>>;

class TcpNetworkTest : public LoopTestBase, public TestPki {
 protected:
  void start_echo_server(Encryption encryption = Encryption::kAlways) {
    listener_ = create_tcp_network(*loop_, create_context({Role::kServer, "a", "a-1"}), encryption)
                    ->listen(address_,
                             [this](std::unique_ptr<Connection> connection) {
                               server_ = std::move(connection);
                               server_->set_handlers({.on_frame =
                                                          [this](const Frame& frame) {
                                                            BytesValue message;
                                                            ASSERT_TRUE(frame.parse_into(message));
                                                            server_->send(message, frame.payload);
                                                          },
                                                      .on_closed =
                                                          [this](const Status& status) {
                                                            server_status_ = status;
                                                            server_.reset();
                                                          }});
                             })
                    .value();
  }

  void connect(const ConnectOptions& options, Encryption encryption = Encryption::kAlways) {
    client_status_ = {};
    client_ = create_tcp_network(*loop_, agent_, encryption)->connect(options);
    client_->set_handlers({.on_frame =
                               [this](const Frame& frame) {
                                 BytesValue message;
                                 ASSERT_TRUE(frame.parse_into(message));
                                 echoes_.emplace_back(message.value(),
                                                      frame.payload.as_string_view());
                               },
                           .on_closed = [this](const Status& status) { client_status_ = status; }});
  }

  void send(const std::string& text, const std::string& payload) {
    BytesValue message;
    message.set_value(text);
    client_->send(message, Buffer::copy_from(payload));
  }

  std::string wait_for_error(const Status& status) {
    EXPECT_TRUE(run_until([&] { return !status.ok(); }));
    return get_message(status);
  }

  // Forwards one connection to the server, and records what the client sends.
  std::string start_proxy() {
    proxy_ =
        listen_for_streams(*loop_, {.address = "127.0.0.1:0"}, [this](auto stream) {
          front_ = std::move(stream);
          back_ = connect_stream(*loop_, {.address = address_});
          front_->set_handlers({.on_data = [this](const Buffer& bytes) {
            wire_bytes_ += bytes.as_string_view();
            back_->write(bytes);
          }});
          back_->set_handlers({.on_data = [this](const Buffer& bytes) { front_->write(bytes); }});
        }).value();
    return proxy_->get_address();
  }

  const std::string address_ = find_free_address();
  const std::shared_ptr<TlsContext> agent_ = create_context({Role::kAgent, "", "agent"});
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> server_, client_;
  Status server_status_, client_status_;
  Frames echoes_;
  std::unique_ptr<StreamListener> proxy_;
  std::unique_ptr<Stream> front_, back_;
  std::string wire_bytes_;
};

class EncryptionTest : public TcpNetworkTest,
                       public testing::WithParamInterface<std::tuple<Encryption, Encryption>> {};

const auto kModes = testing::Values(Encryption::kBetweenMachines, Encryption::kAlways);
INSTANTIATE_TEST_SUITE_P(All, EncryptionTest, testing::Combine(kModes, kModes));

TEST_P(EncryptionTest, EchoesFramesInPlaintextOnlyIfBothEndsAllowIt) {
  const auto [client_mode, server_mode] = GetParam();
  start_echo_server(server_mode);
  connect({start_proxy(), Role::kServer, "a"}, client_mode);
  Frames frames = {
      {"a recognizable message", ""}, {"", ""}, {"", make_random_text(kMaxPayloadSize)}};
  std::minstd_rand random(1);
  for (int index = 0; index < 400; ++index) {
    frames.emplace_back(make_random_text(random() % (1U << (random() % 18)), random()),
                        make_random_text(random() % (1U << (random() % 20)), random()));
  }
  for (std::size_t index = 0; index < frames.size(); ++index) {
    send(frames[index].first, frames[index].second);
    if (index % 50 == 49) run_for(std::chrono::milliseconds(1));
  }
  ASSERT_TRUE(run_until([&] { return echoes_.size() == frames.size(); }));
  EXPECT_TRUE(echoes_ == frames);
  EXPECT_EQ(client_->get_peer(), (Identity{Role::kServer, "a", "a-1"}));
  EXPECT_EQ(server_->get_peer(), (Identity{Role::kAgent, "", "agent"}));
  EXPECT_EQ(wire_bytes_.find(frames[0].first) != std::string::npos,
            client_mode != Encryption::kAlways && server_mode != Encryption::kAlways);
}

TEST_F(TcpNetworkTest, OneTurnReceivesABacklogOfSmallFramesBeyondARingBuffer) {
  start_echo_server();
  connect({address_, Role::kServer, "a"});
  // The first round opens the TCP window. In between, the connection is idle.
  std::size_t max_batch_size = 0;
  for (int round = 0; round < 4; ++round) {
    std::size_t frame_count = 0;
    std::size_t batch_size = 0;
    Timer turn_timer(*loop_);
    client_->set_handlers({.on_frame = [&](const Frame& frame) {
      ++frame_count;
      max_batch_size = std::max(max_batch_size, batch_size += frame.payload.size());
      turn_timer.start(Duration::zero(), [&] { batch_size = 0; });
    }});
    client_->pause_reading();
    for (int index = 0; index < 256; ++index) send("x", std::string(kBlockSize, 'y'));
    run_for(std::chrono::milliseconds(50));
    client_->resume_reading();
    ASSERT_TRUE(run_until([&] { return frame_count == 256; }));
    run_for(std::chrono::milliseconds(10));
  }
  EXPECT_GT(max_batch_size, 3 * ReceiveBuffers::kSize / 2);
}

TEST_F(TcpNetworkTest, RefusesPeerWithWrongRoleOrZone) {
  start_echo_server();
  connect({address_, Role::kController, "a"});
  EXPECT_THAT(wait_for_error(client_status_), HasSubstr("proved server a-1 of zone a"));
  connect({address_, Role::kServer, "b"});
  EXPECT_THAT(wait_for_error(client_status_), HasSubstr("proved server a-1 of zone a"));
}

TEST_F(TcpNetworkTest, RefusesAnotherZoneEvenIfItsCaIsTrusted) {
  TlsFiles files = issue_files({Role::kServer, "b", "b-1"});
  files.ca = directory / "agent/ca.pem";
  listener_ = create_tcp_network(*loop_, TlsContext::load(files).value(), Encryption::kAlways)
                  ->listen(address_, [](auto) { FAIL() << "accepted a peer of zone a"; })
                  .value();
  files = issue_files({Role::kServer, "a", "a-1"});
  files.ca = directory / "agent/ca.pem";
  client_ = create_tcp_network(*loop_, TlsContext::load(files).value(), Encryption::kAlways)
                ->connect({address_, Role::kServer, "b"});
  client_->set_handlers({.on_closed = [&](const Status& status) { client_status_ = status; }});
  EXPECT_THAT(wait_for_error(client_status_), HasSubstr(address_));
}

TEST_F(TcpNetworkTest, RefusesUnknownVersionAndStatesItsOwn) {
  start_echo_server();
  const auto stream = connect_stream(*loop_, {.address = address_, .tls = agent_});
  std::string reply;
  stream->set_handlers({.on_data = [&](const Buffer& bytes) { reply += bytes.as_string_view(); }});
  stream->write_copy(encode_hello({.min_version = 90, .max_version = 99}));
  EXPECT_THAT(wait_for_error(server_status_), HasSubstr("versions 90 to 99"));
  EXPECT_TRUE(run_until([&] { return reply.size() == kHelloSize; }));
}

TEST_F(TcpNetworkTest, OversizedFrameFailsTheConnectionFromTheLoop) {
  start_echo_server();
  connect({address_, Role::kServer, "a"});
  send("", std::string(kMaxPayloadSize + 1, 'x'));
  EXPECT_TRUE(client_status_.ok());
  EXPECT_THAT(wait_for_error(client_status_), HasSubstr("exceeds"));
}

TEST_F(TcpNetworkTest, DestroyingFromOnFrameStopsCallbacksAndClosesThePeer) {
  start_echo_server();
  connect({address_, Role::kServer, "a"});
  int frame_count = 0;
  client_->set_handlers({.on_frame = [&](const Frame& frame) {
    client_.reset();
    EXPECT_EQ(frame.message.back(), 'x');
    ++frame_count;
  }});
  for (int index = 0; index < 10; ++index) send("x", "");
  wait_for_error(server_status_);
  EXPECT_EQ(frame_count, 1);
}

TEST_F(TcpNetworkTest, EndsAgreeOnTheClientAddressUnlessAProxyIsBetweenThem) {
  start_echo_server();
  for (const std::string& address : {address_, start_proxy()}) {
    server_.reset();
    connect({address, Role::kServer, "a"});
    echoes_.clear();
    send("x", "");
    ASSERT_TRUE(run_until([&] { return !echoes_.empty(); }));
    EXPECT_EQ(client_->get_client_address() == server_->get_client_address(), address == address_);
  }
}

// The parameter is whether a network thread serves the connection.
class ExitTest : public TcpNetworkTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns a controller's has_peer_exited() for a client that is killed, or that only closes.
  bool is_exit_reported(bool is_killed) {
    const auto tls = create_context({Role::kController, "a", "listener"});
    std::optional<bool> has_peer_exited;
    pid_t child_id = 0;
    const auto accept = [&](std::unique_ptr<Connection> connection) {
      server_ = std::move(connection);
      server_->set_handlers(
          {.on_frame =
               [&](const Frame&) {
                 if (is_killed) {
                   ::kill(child_id, SIGKILL);
                 } else {
                   server_->send(BytesValue());
                 }
               },
           .on_closed = [&](const Status&) { has_peer_exited = server_->has_peer_exited(); }});
    };
    controller_network_ = create_threaded_network(
        *loop_, tls, Encryption::kAlways, {.min_connection_count = GetParam() ? 1 : SIZE_MAX});
    listener_ = controller_network_->listen(address_, accept).value();
    // The first connection starts the threads.
    const auto first = controller_network_->connect({address_, Role::kController, "a"});
    EXPECT_TRUE(run_until([&] { return server_ != nullptr; }));
    server_.reset();
    run_for(std::chrono::milliseconds(1));
    child_id = ::fork();
    BULKHEAD_CHECK(child_id >= 0, "errno={}", errno);
    if (child_id == 0) run_client();
    EXPECT_TRUE(run_until([&] { return has_peer_exited.has_value(); }));
    ::kill(child_id, SIGKILL);
    ::waitpid(child_id, nullptr, 0);
    listener_.reset();
    return has_peer_exited.value_or(false);
  }

  [[noreturn]] void run_client() {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    const auto loop = EventLoop::create().value();
    auto connection = create_tcp_network(*loop, agent_, Encryption::kAlways)
                          ->connect({address_, Role::kController, "a"});
    connection->set_handlers({.on_frame = [&](const Frame&) { connection.reset(); }});
    connection->send(BytesValue());
    loop->run();
    std::_Exit(1);
  }

  std::unique_ptr<Network> controller_network_;
};

INSTANTIATE_TEST_SUITE_P(Threads, ExitTest, testing::Bool());

TEST_P(ExitTest, ControllerLearnsOfAKilledProcess) { EXPECT_TRUE(is_exit_reported(true)); }

TEST_P(ExitTest, ClosedConnectionIsNoExit) { EXPECT_FALSE(is_exit_reported(false)); }

TEST_F(TcpNetworkTest, TransferCountsFollowTheBytesOfAFrame) {
  start_echo_server();
  connect({.address = address_, .zone = "a"});
  send("first", "");
  ASSERT_TRUE(run_until([&] { return echoes_.size() == 1; }));
  const TransferCounts initial = client_->read_transfer_counts();
  send("second", std::string(kMiB, 'x'));
  const TransferCounts queued = client_->read_transfer_counts();
  EXPECT_LT(queued.delivered_bytes, initial.queued_bytes + kMiB);
  ASSERT_TRUE(run_until([&] { return echoes_.size() == 2; }));
  const TransferCounts last = client_->read_transfer_counts();
  EXPECT_GT(last.delivered_bytes, initial.delivered_bytes + kMiB);
  EXPECT_GE(queued.queued_bytes, last.delivered_bytes);
  EXPECT_LT(queued.queued_bytes, last.delivered_bytes + kKiB);
  EXPECT_GT(last.received_bytes, initial.received_bytes + kMiB);
}

}  // namespace
}  // namespace bulkhead
