#include <gmock/gmock.h>
#include <sys/resource.h>

#include <filesystem>
#include <list>
#include <set>
#include <thread>

#include "http/client.h"
#include "http/server.h"
#include "http/threaded_server.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr Duration kTestTimeout = 20s;

class HttpTest : public testing::Test {
 protected:
  struct RawClient {
    std::unique_ptr<Stream> stream;
    std::string received;
    bool is_closed = false;
  };

  // The server echoes the target and the body, but never answers "/hang".
  void start_server(HttpServerOptions options = {}) {
    options.address = "127.0.0.1:0";
    server_ = *HttpServer::listen(*loop_, options,
                                  [this](const HttpRequest& request, HttpResponder respond) {
                                    peer_addresses_.insert(request.peer_address);
                                    if (request.target == "/hang")
                                      return held_responders_.push_back(std::move(respond));
                                    respond({.body = request.target + request.body});
                                  });
    client_ = create_client(server_->get_address());
  }

  std::unique_ptr<HttpClient> create_client(const std::string& address) {
    return std::make_unique<HttpClient>(
        *loop_, HttpClientOptions{.connect = {.address = address}, .max_connection_count = 2});
  }

  Result<HttpResponse> send_request(HttpRequest request, Duration timeout = kTestTimeout) {
    return send_and_wait(*loop_, *client_, std::move(request), timeout);
  }

  RawClient& send_raw_bytes(std::string_view bytes) {
    RawClient& client = raw_clients_.emplace_back();
    client.stream = connect_stream(*loop_, {.address = server_->get_address()});
    client.stream->set_handlers(
        {.on_data = [&client](const Buffer& data) { client.received += data.as_string_view(); },
         .on_closed = [&client](const Status&) { client.is_closed = true; }});
    if (!bytes.empty()) client.stream->write(Buffer::copy_from(bytes));
    return client;
  }

  bool run_until(const std::function<bool()>& condition) {
    const Time deadline = loop_->get_time() + kTestTimeout;
    while (!condition() && loop_->get_time() < deadline) {
      loop_->schedule(1ms, [this] { loop_->stop(); });
      loop_->run();
    }
    return condition();
  }

  std::unique_ptr<EventLoop> loop_ = *EventLoop::create();
  std::set<std::string> peer_addresses_;
  std::vector<HttpResponder> held_responders_;
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<HttpClient> client_;
  std::list<RawClient> raw_clients_;
};

TEST_F(HttpTest, ManyRequestsShareThePoolsConnections) {
  start_server();
  int response_count = 0;
  for (int index = 0; index < 50; ++index) {
    const std::string body(static_cast<std::size_t>(index) * 1000, 'x');
    client_->send({"POST", "/echo", {}, body}, kTestTimeout,
                  [&, body](Result<HttpResponse> response) {
                    EXPECT_EQ(response.value_or(HttpResponse()).body, "/echo" + body);
                    ++response_count;
                  });
  }
  ASSERT_TRUE(run_until([&] { return response_count == 50; }));
  EXPECT_EQ(peer_addresses_.size(), 2);
}

TEST_F(HttpTest, ThreadedServerRunsTheHandlerOnItsLoopAndKeepsItsPort) {
  const std::thread::id test_thread = std::this_thread::get_id();
  const auto handle_request = [&](const HttpRequest&, HttpResponder respond) {
    EXPECT_EQ(std::this_thread::get_id(), test_thread);
    respond({.body = "done"});
  };
  server_ = *listen_on_threads(*loop_, {.address = "127.0.0.1:0"}, 4, handle_request);
  for (int index = 0; index < 40; ++index) send_raw_bytes("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(run_until([&] {
    return std::ranges::all_of(
        raw_clients_, [](const RawClient& client) { return client.received.ends_with("done"); });
  }));
  EXPECT_EQ(server_->get_connection_count(), 40);
  EXPECT_FALSE(
      listen_on_threads(*loop_, {.address = server_->get_address()}, 4, handle_request).ok());
}

TEST_F(HttpTest, ConnectionThreadsTogetherHaveTheWeightOfTheHandlersThread) {
  constexpr std::size_t kThreadCount = 8;
  const int handler_niceness = ::getpriority(PRIO_PROCESS, 0);
  server_ = *listen_on_threads(*loop_, {.address = "127.0.0.1:0", .max_connection_count = 4096},
                               kThreadCount, [](auto, auto) {});
  std::size_t yielding_count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const int niceness = ::getpriority(PRIO_PROCESS, std::stoi(task.path().filename()));
    // 1.25 to the power of 9 is 7.5.
    if (niceness == std::min(handler_niceness + 9, PRIO_MAX - 1)) ++yielding_count;
  }
  EXPECT_GE(yielding_count, kThreadCount);
}

TEST_F(HttpTest, LateResponseIsNotTakenForTheNextRequest) {
  start_server();
  EXPECT_TRUE(absl::IsDeadlineExceeded(send_request({"GET", "/hang"}, 100ms).status()));
  for (HttpResponder& respond : held_responders_) respond({.body = "late"});
  EXPECT_EQ(send_request({"GET", "/next"})->body, "/next");
}

TEST_F(HttpTest, CompletionMayDestroyTheClient) {
  start_server();
  client_->send({"GET", "/hang"}, kTestTimeout, [](const auto&) { ADD_FAILURE(); });
  client_->send({"GET", "/"}, kTestTimeout, [this](const auto&) { client_.reset(); });
  EXPECT_TRUE(run_until([&] { return !client_ && server_->get_connection_count() == 0; }));
}

TEST_F(HttpTest, JoinsTheChunksOfAResponse) {
  std::unique_ptr<Stream> peer;
  const auto listener = *listen_for_streams(*loop_, {.address = "127.0.0.1:0"}, [&](auto stream) {
    peer = std::move(stream);
    peer->set_handlers({.on_data = [](const Buffer&) {}});
    peer->write(
        Buffer::copy_from("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n"));
    peer->write(Buffer::copy_from("1\r\nc\r\n0\r\n\r\n"));
  });
  client_ = create_client(listener->get_address());
  const Result<HttpResponse> response = send_request({"GET", "/"});
  ASSERT_TRUE(response.ok());
  EXPECT_EQ(response->body, "abc");
}

TEST_F(HttpTest, RefusesOversizedAndMalformedRequests) {
  start_server({.max_header_size = 1024, .max_body_size = 1024});
  EXPECT_EQ(send_request({"POST", "/", {}, std::string(kMiB, 'x')})->status, 413);
  EXPECT_EQ(send_request({"GET", "/", {{"Key", std::string(2000, 'x')}}})->status, 431);
  const RawClient& client = send_raw_bytes("not http\r\n\r\n");
  ASSERT_TRUE(run_until([&] { return !client.received.empty(); }));
  EXPECT_THAT(client.received, HasSubstr("400"));
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrder) {
  start_server({.max_header_size = 128});
  std::string requests;
  for (int index = 0; index < 100; ++index)
    requests += fmt::format("GET /{}. HTTP/1.1\r\n\r\n", index);
  const RawClient& client =
      send_raw_bytes(requests + "HEAD /last HTTP/1.1\r\nConnection: close\r\n\r\n");
  ASSERT_TRUE(run_until([&] { return client.is_closed; }));
  std::size_t offset = 0;
  for (int index = 0; index < 100; ++index) {
    offset = client.received.find(fmt::format("/{}.", index), offset);
    ASSERT_NE(offset, std::string::npos) << index;
  }
  EXPECT_THAT(client.received, Not(HasSubstr("/last")));
}

TEST_F(HttpTest, ClosesSlowClientBeforeIdleOne) {
  start_server({.idle_timeout = 1s, .transfer_timeout = 20ms});
  const RawClient& idle_client = send_raw_bytes("");
  const RawClient& slow_client = send_raw_bytes("GET / HT");
  ASSERT_TRUE(run_until([&] { return slow_client.is_closed; }));
  EXPECT_FALSE(idle_client.is_closed);
  EXPECT_TRUE(run_until([&] { return idle_client.is_closed; }));
}

TEST_F(HttpTest, EvictsIdleConnectionsButNotOneInProgress) {
  start_server({.max_connection_count = 4});
  const RawClient& busy_client = send_raw_bytes("GET /hang HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(run_until([&] { return !held_responders_.empty(); }));
  for (int index = 0; index < 20; ++index) send_raw_bytes(index % 2 == 0 ? "" : "GET");
  ASSERT_TRUE(run_until(
      [&] { return std::ranges::count(raw_clients_, true, &RawClient::is_closed) == 17; }));

  EXPECT_EQ(send_request({"GET", "/new"})->body, "/new");
  held_responders_.front()({.body = "held"});
  EXPECT_TRUE(run_until([&] { return busy_client.received.ends_with("held"); }));
}

}  // namespace
}  // namespace bulkhead
