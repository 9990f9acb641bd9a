#include <sys/resource.h>

#include <thread>

#include "common/descriptor_limit.h"
#include "io/socket.h"
#include "tests/unit/io/loop_test_base.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// A stream and what happened to it.
struct Endpoint {
  explicit Endpoint(std::unique_ptr<Stream> new_stream) : stream(std::move(new_stream)) {
    stream->set_handlers({.on_data =
                              [this](const Buffer& bytes) {
                                received += bytes.as_string_view();
                                ++unit_count;
                              },
                          .on_drained = [this] { is_drained = stream->get_unsent_bytes() == 0; },
                          .on_closed = [this](const Status& status) { close_status = status; }});
  }

  std::unique_ptr<Stream> stream;
  std::string received;
  std::size_t unit_count = 0;
  bool is_drained = false;
  std::optional<Status> close_status;
};

class StreamTest : public LoopTestBase, public TestPki {
 protected:
  void listen(StreamListenOptions options = {}) {
    if (options.address.empty()) options.address = "127.0.0.1:0";
    listener_ = listen_for_streams(*loop_, options, [this](auto stream) {
                  servers_.push_back(std::make_unique<Endpoint>(std::move(stream)));
                }).value();
  }

  Endpoint& connect(StreamConnectOptions options = {}) {
    if (options.address.empty()) options.address = listener_->get_address();
    return *clients_.emplace_back(std::make_unique<Endpoint>(connect_stream(*loop_, options)));
  }

  bool wait_for_servers(std::size_t count) {
    return run_until([&] { return servers_.size() == count; });
  }

  Status wait_for_close(const Endpoint& endpoint) {
    EXPECT_TRUE(run_until([&] { return endpoint.close_status.has_value(); }));
    return endpoint.close_status.value_or(absl::UnknownError("still open"));
  }

  std::unique_ptr<StreamListener> listener_;
  std::vector<std::unique_ptr<Endpoint>> servers_;
  std::vector<std::unique_ptr<Endpoint>> clients_;
};

TEST_F(StreamTest, SmallSendPrecedesAnEarlierLargeOneOfItsIteration) {
  listen({.address = make_unix_address(directory / "s")});
  Endpoint& large_sender = connect();
  Endpoint& small_sender = connect();
  ASSERT_TRUE(wait_for_servers(2));
  for (const auto& client : clients_) client->stream->write(Buffer::allocate_zeroed(1));
  ASSERT_TRUE(run_until([&] { return servers_[0]->unit_count + servers_[1]->unit_count == 2; }));
  std::vector<std::size_t> sent_sizes;
  const auto send_bytes = [&](Endpoint& sender, std::size_t size) {
    sender.stream->set_handlers(
        {.on_drained = [&sent_sizes, size] { sent_sizes.push_back(size); }});
    sender.stream->write(Buffer::allocate_zeroed(size));
  };
  send_bytes(large_sender, kBlockSize);
  send_bytes(small_sender, 1);
  ASSERT_TRUE(run_until([&] { return sent_sizes.size() == 2; }));
  EXPECT_THAT(sent_sizes, testing::ElementsAre(1, kBlockSize));
}

enum class Transport { kTcp, kUnix, kTls };

class TransportTest : public StreamTest, public testing::WithParamInterface<Transport> {
 protected:
  void SetUp() override {
    const auto tls =
        GetParam() == Transport::kTls ? create_context({Role::kApi, "", "api"}) : nullptr;
    listen({.address = GetParam() == Transport::kUnix ? make_unix_address(directory / "s") : "",
            .tls = tls});
    client_ = &connect({.tls = tls});
    ASSERT_TRUE(wait_for_servers(1));
    server_ = servers_[0].get();
  }

  Endpoint* client_ = nullptr;
  Endpoint* server_ = nullptr;
  const std::string text_ = make_random_text(16 * kMiB);
};

INSTANTIATE_TEST_SUITE_P(All, TransportTest,
                         testing::Values(Transport::kTcp, Transport::kUnix, Transport::kTls));

TEST_P(TransportTest, DeliversEverythingInExactUnitsBeforeOrderlyClose) {
  server_->stream->set_read_size(256 * kKiB);
  std::minstd_rand random(1);
  for (std::string_view rest = text_; !rest.empty();) {
    const Buffer piece = Buffer::copy_from(rest.substr(0, random() % (1U << (random() % 19))));
    client_->stream->write(piece);
    rest.remove_prefix(piece.size());
  }
  client_->stream->close_after_flush();
  EXPECT_TRUE(wait_for_close(*server_).ok());
  EXPECT_TRUE(wait_for_close(*client_).ok());
  EXPECT_TRUE(server_->received == text_);
  EXPECT_EQ(server_->unit_count, 64);
}

TEST_P(TransportTest, ReaderMayPauseAfterEachLargeUnitAndGetsNoPartialOne) {
  constexpr std::size_t kUnitSize = 100'001;  // One receive of ciphertext holds several.
  constexpr std::size_t kUnitCount = 20;
  server_->stream->set_read_size(kUnitSize);
  server_->stream->set_handlers(
      {.on_data =
           [&](const Buffer& unit) {
             server_->received += unit.as_string_view();
             server_->stream->pause_reading();
           },
       .on_closed = [&](const Status& status) { server_->close_status = status; }});
  client_->stream->write(Buffer::copy_from(text_.substr(0, kUnitCount * kUnitSize + 1000)));
  client_->stream->close_after_flush();
  for (std::size_t count = 1; count <= kUnitCount; ++count) {
    ASSERT_TRUE(run_until([&] { return server_->received.size() >= count * kUnitSize; }));
    ASSERT_EQ(server_->received.size(), count * kUnitSize);
    server_->stream->resume_reading();
  }
  EXPECT_TRUE(wait_for_close(*server_).ok());
  EXPECT_TRUE(server_->received == text_.substr(0, kUnitCount * kUnitSize));
}

TEST_P(TransportTest, PausedReaderHoldsBackTheWriter) {
  server_->stream->pause_reading();
  client_->stream->write(Buffer::copy_from(text_));
  run_for(20ms);
  EXPECT_EQ(server_->unit_count, 0);
  EXPECT_GT(client_->stream->get_unsent_bytes(), text_.size() / 2);
  client_->is_drained = false;
  server_->stream->resume_reading();
  ASSERT_TRUE(
      run_until([&] { return server_->received.size() == text_.size() && client_->is_drained; }));
  EXPECT_TRUE(server_->received == text_);
}

TEST_P(TransportTest, DestroyingFromItsOwnCallbackStopsCallbacks) {
  int call_count = 0;
  server_->stream->set_read_size(1);
  server_->stream->set_handlers({.on_data =
                                     [&](const Buffer&) {
                                       server_->stream.reset();
                                       ++call_count;
                                     },
                                 .on_closed = [&](const Status&) { ++call_count; }});
  client_->stream->write(Buffer::copy_from(text_));
  EXPECT_FALSE(wait_for_close(*client_).ok());
  EXPECT_EQ(call_count, 1);
}

TEST_P(TransportTest, StaysWritableAfterEndOfInputIfAsked) {
  std::optional<Status> status;
  server_->stream->set_handlers({.on_end_of_input =
                                     [&] {
                                       server_->stream->write(Buffer::copy_from("reply"));
                                       server_->stream->close_after_flush();
                                     },
                                 .on_closed = [&](const Status& result) { status = result; }});
  client_->stream->close_after_flush();
  ASSERT_TRUE(run_until([&] { return status.has_value(); }));
  EXPECT_EQ(status, Status());
}

TEST_F(StreamTest, DestroyingWithUnsentDataResetsTheConnection) {
  listen();
  Endpoint& client = connect();
  ASSERT_TRUE(wait_for_servers(1));
  servers_[0]->stream->pause_reading();
  client.stream->write(Buffer::allocate_zeroed(32 * kMiB));
  run_for(10ms);
  client.stream.reset();
  run_for(1ms);
  servers_[0]->stream->resume_reading();
  EXPECT_THAT(get_message(wait_for_close(*servers_[0])), HasSubstr("reset"));
}

TEST_F(StreamTest, DeliversDataOfAllSocketsBeforeAnOverdueTimer) {
  constexpr std::size_t kCount = 700;  // More than the ring has buffers or completion entries.
  listen({.address = make_unix_address(directory / "s")});
  const SocketAddress address = make_unix_socket_address(directory / "s").value();
  raise_descriptor_limit();
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < kCount) {
    ASSERT_EQ(
        ::connect(sockets.emplace_back(create_socket(address)).get(), address.get(), address.size),
        0);
    ASSERT_TRUE(wait_for_servers(sockets.size()));
  }
  std::size_t delivered_count = 0;
  loop_->post([&] {  // The loop stalls in this callback, while the timer expires and data arrives.
    loop_->schedule(1ns, [&] {
      for (const auto& server : servers_) delivered_count += server->unit_count;
      loop_->stop();
    });
    for (const FileDescriptor& socket : sockets) ASSERT_EQ(::write(socket.get(), "x", 1), 1);
  });
  loop_->run();
  EXPECT_EQ(delivered_count, kCount);
}

TEST_F(StreamTest, ResolvesHostNamesAndReportsFailures) {
  listen();
  connect(
      {.address = fmt::format("localhost:{}", parse_host_port(listener_->get_address())->port)});
  ASSERT_TRUE(wait_for_servers(1));
  const std::string address = listener_->get_address();
  listener_.reset();
  EXPECT_THAT(get_message(wait_for_close(connect({.address = address}))), HasSubstr("refused"));
  EXPECT_EQ(wait_for_close(connect({.address = "no-port"})).code(), StatusCode::kInvalidArgument);
  listen({.address = address});
}

TEST_F(StreamTest, LimitsAcceptedStreams) {
  listen({.max_stream_count = 2});
  for (int index = 0; index < 3; ++index) connect();
  ASSERT_TRUE(wait_for_servers(2));
  run_for(30ms);
  ASSERT_EQ(servers_.size(), 2);
  servers_[0]->stream.reset();
  EXPECT_TRUE(wait_for_servers(3));
}

TEST_F(StreamTest, ResumesAcceptingAfterDescriptorExhaustion) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers' virtual call check needs a free descriptor";
#endif
  listen({.address = make_unix_address(directory / "s")});
  const SocketAddress address = make_unix_socket_address(directory / "s").value();
  const FileDescriptor socket = create_socket(address);
  ASSERT_EQ(::connect(socket.get(), address.get(), address.size), 0);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit exhausted{0, limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &exhausted);
  run_for(20ms);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(servers_.empty());
  EXPECT_TRUE(wait_for_servers(1));
}

TEST_F(StreamTest, DropsPeersThatDoNotFinishTheHandshake) {
  listen({.tls = create_context({Role::kApi, "", "api"}), .handshake_timeout = 20ms});
  const Endpoint& silent = connect();
  const Endpoint& plaintext = connect();
  plaintext.stream->write(Buffer::copy_from("GET / HTTP/1.1\r\n\r\n"));
  ASSERT_TRUE(run_until([&] { return silent.close_status && plaintext.close_status; }));
  EXPECT_TRUE(servers_.empty());
}

TEST_F(StreamTest, SilentPeerGivesWayAtTheLimit) {
  const auto tls = create_context({Role::kApi, "", "api"});
  listen({.tls = tls, .max_stream_count = 1, .handshake_timeout = 1h});
  connect();
  connect({.tls = tls});
  EXPECT_TRUE(wait_for_servers(1));
}

// The parameter is whether the callers send a TLS close_notify.
class ClosingCallersTest : public StreamTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(CloseNotify, ClosingCallersTest, testing::Bool());

TEST_P(ClosingCallersTest, AnonymousCallersThatCloseAtOnceDoNotDelayAnother) {
  constexpr std::size_t kClosingCount = 40;
  listen({.tls = create_context({Role::kApi, "", "api"}), .require_client_certificate = false});
  const auto tls = TlsContext::load({.ca = pki.get_region_ca_path()}).value();
  for (std::size_t index = 0; index <= kClosingCount; ++index) {
    connect({.tls = tls}).stream->write(Buffer::copy_from("first"));
    ASSERT_TRUE(run_until([&] { return servers_.size() > index && servers_[index]->unit_count; }));
  }
  std::size_t closed_count = 0;
  std::optional<std::size_t> closed_count_at_delivery;
  const auto handle_close = [&](const Status&) {
    if (++closed_count == 1) clients_.front()->stream->write(Buffer::copy_from("second"));
    // Exceeds the largest background budget of an iteration, which a busy machine can reach.
    if (!closed_count_at_delivery) std::this_thread::sleep_for(26ms);
  };
  servers_.front()->stream->set_handlers(
      {.on_data = [&](const Buffer&) { closed_count_at_delivery = closed_count; }});
  for (std::size_t index = 1; index <= kClosingCount; ++index) {
    servers_[index]->stream->set_handlers({.on_closed = handle_close});
  }
  if (!GetParam()) clients_.resize(1);
  for (std::size_t index = 1; index < clients_.size(); ++index)
    clients_[index]->stream->close_after_flush();
  ASSERT_TRUE(run_until([&] { return closed_count_at_delivery && closed_count == kClosingCount; }));
  EXPECT_LT(*closed_count_at_delivery, kClosingCount / 2);
}

TEST_F(StreamTest, UnixSocketIsOwnerOnlyAndReplacesOnlyAStaleSocket) {
  const std::filesystem::path path = directory / "s";
  const SocketAddress address = make_unix_socket_address(path).value();
  ASSERT_EQ(::bind(create_socket(address).get(), address.get(), address.size), 0);
  listen({.address = make_unix_address(path)});
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  EXPECT_FALSE(listen_for_streams(*loop_, {.address = make_unix_address(path)}, [](auto) {}).ok());
  listener_.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace bulkhead
