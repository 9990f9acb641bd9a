#include "http/threaded_server.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <list>
#include <thread>
#include <tuple>

namespace bulkhead {
namespace {

// The kernel assigns connections to threads by a hash, which is even only over many of them.
constexpr std::size_t kMinConnectionsPerThread = 256;

// Each step of niceness divides a thread's weight by 1.25. When processors are scarce, the
// connection threads together then get about the share of the handler's thread, which every call
// needs.
int compute_niceness_increment(std::size_t thread_count) {
  return static_cast<int>(std::lround(std::log(thread_count) / std::log(1.25)));
}

using Poster = absl::AnyInvocable<void(Callback)>;

// An HttpServer on its own thread, which passes each request to the handler's thread.
class ServerThread {
 public:
  // `handler` is called only through `post_to_handler`, and only while it exists.
  ServerThread(Poster post_to_handler, std::weak_ptr<HttpHandler> handler)
      : post_to_handler_(std::move(post_to_handler)), handler_(std::move(handler)) {}
  ServerThread(const ServerThread&) = delete;
  ServerThread& operator=(const ServerThread&) = delete;
  ~ServerThread() {
    if (post_to_server_) (*post_to_server_)([this] { loop_->stop(); });
  }

  // Returns once the thread listens.
  Status start(const HttpServerOptions& options, int niceness_increment) {
    std::promise<Status> listening;
    std::future<Status> status = listening.get_future();
    thread_ = std::jthread(
        [this, &options, niceness_increment, listening = std::move(listening)]() mutable {
          // On Linux it applies to the calling thread, and only a negative increment can fail.
          std::ignore = ::nice(niceness_increment);
          const Status result = start_listening(options);
          listening.set_value(result);
          if (result.ok()) loop_->run();
          server_.reset();
          loop_.reset();
        });
    return status.get();
  }

  [[nodiscard]] std::size_t get_connection_count() const { return server_->get_connection_count(); }

 private:
  Status start_listening(const HttpServerOptions& options) {
    BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create({.busy_poll_limit = Duration::zero()}));
    loop_ = std::move(loop);
    BULKHEAD_ASSIGN_OR_RETURN(
        server,
        HttpServer::listen(*loop_, options, std::bind_front(&ServerThread::pass_request, this)));
    server_ = std::move(server);
    post_to_server_ = std::make_shared<Poster>(loop_->create_poster());
    return {};
  }

  void pass_request(HttpRequest request, HttpResponder responder) {
    HttpResponder pass_response =
        [post = post_to_server_, responder = std::move(responder)](HttpResponse response) mutable {
          (*post)([responder = std::move(responder), response = std::move(response)]() mutable {
            responder(std::move(response));
          });
        };
    post_to_handler_([weak_handler = handler_, request = std::move(request),
                      pass_response = std::move(pass_response)]() mutable {
      if (const auto handler = weak_handler.lock()) {
        (*handler)(std::move(request), std::move(pass_response));
      }
    });
  }

  Poster post_to_handler_;
  std::weak_ptr<HttpHandler> handler_;
  std::shared_ptr<Poster> post_to_server_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<HttpServer> server_;
  std::jthread thread_;  // Last, so that it is joined first.
};

class ThreadedHttpServer final : public HttpServer {
 public:
  ThreadedHttpServer(std::string address, HttpHandler handler)
      : address_(std::move(address)), handler_(std::make_shared<HttpHandler>(std::move(handler))) {}

  Status add_thread(EventLoop& handler_loop, const HttpServerOptions& options,
                    int niceness_increment) {
    return threads_.emplace_back(handler_loop.create_poster(), handler_)
        .start(options, niceness_increment);
  }

  [[nodiscard]] const std::string& get_address() const override { return address_; }
  [[nodiscard]] std::size_t get_connection_count() const override {
    std::size_t count = 0;
    for (const ServerThread& thread : threads_) count += thread.get_connection_count();
    return count;
  }

 private:
  std::string address_;
  std::shared_ptr<HttpHandler> handler_;
  std::list<ServerThread> threads_;
};

// Fails if the port is in use, even by a listener that would share it.
Result<std::string> find_free_address(EventLoop& loop, const std::string& address) {
  BULKHEAD_ASSIGN_OR_RETURN(listener, listen_for_streams(loop, {.address = address}, [](auto) {}));
  return listener->get_address();
}

}  // namespace

Result<std::unique_ptr<HttpServer>> listen_on_threads(EventLoop& loop, HttpServerOptions options,
                                                      std::size_t thread_count,
                                                      HttpHandler handler) {
  BULKHEAD_ASSIGN_OR_RETURN(address, find_free_address(loop, options.address));
  thread_count = std::max<std::size_t>(
      1, std::min(thread_count, options.max_connection_count / kMinConnectionsPerThread));
  options.address = address;
  options.is_port_shared = true;
  options.max_connection_count /= thread_count;
  options.max_handshake_count /= thread_count;

  auto server = std::make_unique<ThreadedHttpServer>(address, std::move(handler));
  for (std::size_t index = 0; index < thread_count; ++index) {
    BULKHEAD_RETURN_IF_ERROR(
        server->add_thread(loop, options, compute_niceness_increment(thread_count)));
  }
  return server;
}

}  // namespace bulkhead
