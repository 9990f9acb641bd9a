#include "io/threaded_network.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "io/connection_thread.h"

namespace bulkhead {
namespace {

constexpr Duration kListenRetryInterval = std::chrono::milliseconds(250);
// Twice the default, because each node has two connections to the leading controller.
constexpr std::size_t kMaxZoneConnectionCount = 32768;

using WeakThreadList = std::vector<std::weak_ptr<const ConnectionThread>>;

// Binds its port exclusively at first, so that a second process with the same address fails to
// start even when the threads share the port.
class ThreadedListener final : public Listener {
 public:
  ThreadedListener(EventLoop& loop, Encryption encryption, const ThreadedNetworkOptions& options,
                   WeakThreadList& network_threads, Network::AcceptCallback on_accept)
      : loop_(loop),
        encryption_(encryption),
        options_(options),
        network_threads_(network_threads),
        on_accept_(std::make_shared<Network::AcceptCallback>(std::move(on_accept))),
        start_timer_(loop) {}
  ~ThreadedListener() override {
    for (const auto& thread : threads_) thread->stop_listening();
  }

  Status listen(const StreamListenOptions& options) {
    BULKHEAD_ASSIGN_OR_RETURN(
        listener, listen_for_frame_connections(loop_, options, encryption_,
                                               std::bind_front(&ThreadedListener::accept, this)));
    listener_ = std::move(listener);
    shared_options_ = options;
    shared_options_.address = listener_->get_address();
    shared_options_.is_port_shared = true;
    shared_options_.max_stream_count /= options_.thread_count;
    return {};
  }

 private:
  void accept(std::unique_ptr<Connection> connection) {
    if (listener_->get_stream_count() >= options_.min_connection_count) {
      start_timer_.start(Duration::zero(), [this] { start_threads(); });
    }
    (*std::shared_ptr(on_accept_))(std::move(connection));  // It may destroy this listener.
  }

  // The peers whose handshakes are unfinished see a reset, and connect again.
  void start_threads() {
    std::vector<std::shared_ptr<ConnectionThread>> threads;
    while (threads.size() < options_.thread_count) {
      auto loop = EventLoop::create({.busy_poll_limit = Duration::zero()});
      if (!loop.ok()) {
        options_.min_connection_count = SIZE_MAX;
        return spdlog::error("cannot start network threads: {}", get_message(loop.status()));
      }
      threads.push_back(std::make_shared<ConnectionThread>(loop_, *std::move(loop)));
    }
    spdlog::info("starting {} network threads for {}", threads.size(), shared_options_.address);
    threads_ = std::move(threads);
    listener_.reset();
    start_listening();
  }

  // The process may lack descriptors or memory for a while. Its connections stay open meanwhile.
  void start_listening() {
    for (; listening_count_ < threads_.size(); ++listening_count_) {
      const Status status = threads_[listening_count_]->start_listening(
          shared_options_, encryption_,
          [on_accept = on_accept_](auto connection) { (*on_accept)(std::move(connection)); });
      if (!status.ok()) {
        spdlog::error("a network thread will try again to listen: {}", get_message(status));
        return start_timer_.start(kListenRetryInterval, [this] { start_listening(); });
      }
      network_threads_.push_back(threads_[listening_count_]);
    }
  }

  EventLoop& loop_;
  const Encryption encryption_;
  ThreadedNetworkOptions options_;
  WeakThreadList& network_threads_;
  const std::shared_ptr<Network::AcceptCallback> on_accept_;
  StreamListenOptions shared_options_;
  std::unique_ptr<StreamListener> listener_;  // Null once the threads exist.
  std::vector<std::shared_ptr<ConnectionThread>> threads_;
  std::size_t listening_count_ = 0;  // The first of `threads_`.
  Timer start_timer_;
};

class ThreadedNetwork final : public Network {
 public:
  ThreadedNetwork(EventLoop& loop, std::shared_ptr<TlsContext> tls, Encryption encryption,
                  const ThreadedNetworkOptions& options)
      : loop_(loop),
        tls_(std::move(tls)),
        encryption_(encryption),
        options_(options),
        tcp_network_(create_tcp_network(loop, tls_, encryption)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override {
    auto listener = std::make_unique<ThreadedListener>(loop_, encryption_, options_, threads_,
                                                       std::move(on_accept));
    BULKHEAD_RETURN_IF_ERROR(listener->listen(
        {.address = address, .tls = tls_, .max_stream_count = kMaxZoneConnectionCount}));
    return listener;
  }

  std::unique_ptr<Connection> connect(const ConnectOptions& options) override {
    return tcp_network_->connect(options);
  }

  void prefetch_address(const std::string& address) override {
    tcp_network_->prefetch_address(address);
  }

  [[nodiscard]] bool is_retransmission_prompt() const override {
    return tcp_network_->is_retransmission_prompt();
  }

  [[nodiscard]] Duration get_receive_delay() const override {
    Duration delay{};
    for (const auto& weak : threads_) {
      const auto thread = weak.lock();
      if (thread) delay = std::max(delay, loop_.get_time() - thread->get_delivered_until());
    }
    return delay;
  }

  [[nodiscard]] Duration get_handshake_delay() const override {
    Duration delay = loop_.get_background_delay();
    for (const auto& weak : threads_) {
      if (const auto thread = weak.lock()) delay = std::max(delay, thread->get_handshake_delay());
    }
    return delay;
  }

 private:
  EventLoop& loop_;
  const std::shared_ptr<TlsContext> tls_;
  const Encryption encryption_;
  const ThreadedNetworkOptions options_;
  const std::unique_ptr<Network> tcp_network_;  // For outgoing connections.
  WeakThreadList threads_;                      // Their connections may outlive the listener.
};

}  // namespace

std::unique_ptr<Network> create_threaded_network(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                                 Encryption encryption,
                                                 const ThreadedNetworkOptions& options) {
  BULKHEAD_CHECK(tls != nullptr && options.thread_count > 0);
  return std::make_unique<ThreadedNetwork>(loop, std::move(tls), encryption, options);
}

}  // namespace bulkhead
