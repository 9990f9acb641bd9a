#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <map>

#include "io/release_wait.h"
#include "io/socket_listener.h"
#include "io/socket_stream.h"

namespace bulkhead {
namespace {

constexpr int kMaxAcceptsPerIteration = 32;
// How long accepting pauses at max_stream_count, or without descriptors or memory.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(10);
// At max_stream_count, a handshake at least this old gives way to a new connection.
constexpr Duration kMinEvictionAge = std::chrono::seconds(1);

struct ListeningSocket {
  FileDescriptor descriptor;
  std::string address;
};

bool is_stale_unix_socket(const std::string& path, const SocketAddress& address) {
  struct stat attributes {};
  return ::lstat(path.c_str(), &attributes) == 0 && S_ISSOCK(attributes.st_mode) &&
         ::connect(create_socket(address).get(), address.get(), address.size) != 0 &&
         errno == ECONNREFUSED;
}

Result<SocketAddress> resolve_listen_address(const std::string& address) {
  if (const auto path = get_unix_path(address)) return make_unix_socket_address(*path);
  BULKHEAD_ASSIGN_OR_RETURN(host_port, parse_host_port(address));
  BULKHEAD_ASSIGN_OR_RETURN(candidates, resolve_address(host_port, false));
  return candidates.front();
}

Result<ListeningSocket> open_listening_socket(const std::string& text, bool is_port_shared) {
  BULKHEAD_ASSIGN_OR_RETURN(address, resolve_listen_address(text));
  const std::optional<std::string> path = get_unix_path(text);
  FileDescriptor socket = create_socket(address);
  // Linux creates the socket file with the mode of the descriptor.
  if (!socket.is_open() || (path && ::fchmod(socket.get(), 0600) != 0)) {
    return make_system_error(errno, "cannot create a socket for {}", text);
  }
  if (!path) configure_tcp_socket(socket.get());
  if (const int value = 1; is_port_shared && ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT,
                                                          &value, sizeof(value)) != 0) {
    return make_system_error(errno, "cannot share the port of {}", text);
  }
  int error = retry_until_released(EADDRINUSE, [&] {
    if (path && is_stale_unix_socket(*path, address)) ::unlink(path->c_str());
    return ::bind(socket.get(), address.get(), address.size);
  });
  // The kernel lowers the backlog to net.core.somaxconn.
  if (error == 0 && ::listen(socket.get(), INT32_MAX) != 0) error = errno;
  if (error != 0) return make_system_error(error, "cannot listen on {}", text);
  if (!path) ::getsockname(socket.get(), address.get(), &address.size);
  return ListeningSocket{std::move(socket), path ? text : address.format()};
}

// Accepts connections and owns them during their TLS handshakes.
class Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(EventLoop& loop, StreamListenOptions options, FileDescriptor socket,
           absl::AnyInvocable<void(SocketStreamHandle)> on_accept)
      : loop_(loop),
        options_(std::move(options)),
        socket_(std::move(socket)),
        on_accept_(std::move(on_accept)),
        retry_timer_(loop) {}

  void wait_for_connections() {
    poll_id_ = loop_.get_ring().start_poll(socket_.get(), POLLIN,
                                           [weak = weak_from_this()](int, std::uint32_t) {
                                             if (const auto self = weak.lock())
                                               self->accept_connections();
                                           });
  }

  void stop() {
    if (std::exchange(is_stopped_, true)) return;
    handshakes_.clear();
    if (const auto path = get_unix_path(options_.address)) ::unlink(path->c_str());
    // This frees the port at once, although the poll still refers to the socket.
    ::shutdown(socket_.get(), SHUT_RDWR);
    loop_.get_ring().cancel_operation(poll_id_);
  }

  FileDescriptor release_socket() {
    is_stopped_ = true;
    handshakes_.clear();
    retry_timer_.stop();
    loop_.get_ring().cancel_operation(poll_id_);
    return std::move(socket_);
  }

  SocketStreamHandle adopt_stream(FileDescriptor socket, std::string_view input) {
    SocketStreamHandle stream(loop_);
    stream->adopt(std::move(socket), input, admission_);
    return stream;
  }

  [[nodiscard]] std::size_t get_stream_count() const { return admission_.use_count() - 1; }

  // If it is set, it receives each socket, and no stream is created.
  absl::AnyInvocable<void(FileDescriptor)> on_socket;

 private:
  struct Handshake {
    SocketStreamHandle stream;
    Time started_at;
  };

  void accept_connections() {
    if (is_stopped_) return;
    for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
      // Only for the first connection is it known that one is waiting.
      if (is_full() && count > 0) break;
      if (is_full() && !evict_oldest_handshake()) return retry_later();
      ConnectedSocket socket;
      const int descriptor = ::accept4(socket_.get(), socket.peer.get(), &socket.peer.size,
                                       SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor < 0) {
        if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) break;
        if (!std::exchange(is_failing_, true)) {
          spdlog::warn("cannot accept on {}: {}", options_.address,
                       std::generic_category().message(errno));
        }
        return retry_later();
      }
      is_failing_ = false;
      socket.descriptor = FileDescriptor(descriptor);
      admit_socket(std::move(socket));
      if (is_stopped_) return;
    }
    wait_for_connections();
  }

  void admit_socket(ConnectedSocket socket) {
    if (on_socket) return on_socket(std::move(socket.descriptor));
    SocketStreamHandle stream(loop_);
    stream->accept(std::move(socket), options_, admission_);
    if (!options_.tls) return on_accept_(std::move(stream));
    const std::uint64_t id = next_handshake_id_++;
    stream->set_handlers({.on_connected = [this, id] { finish_handshake(id); },
                          .on_closed =
                              [this, id](const Status& status) {
                                const bool is_refusal =
                                    status.code() == StatusCode::kUnauthenticated;
                                spdlog::log(is_refusal ? spdlog::level::warn : spdlog::level::debug,
                                            "dropped a connection: {}", get_message(status));
                                handshakes_.erase(id);
                              }});
    handshakes_.emplace(id, Handshake{std::move(stream), loop_.get_time()});
  }

  void finish_handshake(std::uint64_t id) {
    const auto self = shared_from_this();
    SocketStreamHandle stream = std::move(handshakes_.extract(id).mapped().stream);
    stream->set_handlers({});
    on_accept_(std::move(stream));
  }

  bool evict_oldest_handshake() {
    if (handshakes_.empty() ||
        loop_.get_time() - handshakes_.begin()->second.started_at < kMinEvictionAge) {
      return false;
    }
    handshakes_.erase(handshakes_.begin());
    return true;
  }

  void retry_later() {
    retry_timer_.start(kAcceptRetryDelay, [this] { wait_for_connections(); });
  }

  [[nodiscard]] bool is_full() const { return get_stream_count() >= options_.max_stream_count; }

  EventLoop& loop_;
  StreamListenOptions options_;
  FileDescriptor socket_;
  absl::AnyInvocable<void(SocketStreamHandle)> on_accept_;
  std::shared_ptr<void> admission_ = std::make_shared<bool>();  // Each open stream holds a copy.
  std::map<std::uint64_t, Handshake> handshakes_;               // Oldest first.
  std::uint64_t next_handshake_id_ = 0;
  Ring::OperationId poll_id_ = 0;
  Timer retry_timer_;
  bool is_failing_ = false;
  bool is_stopped_ = false;
};

class SocketListener final : public StreamListener {
 public:
  SocketListener(std::shared_ptr<Acceptor> acceptor, std::string address)
      : acceptor_(std::move(acceptor)), address_(std::move(address)) {
    acceptor_->wait_for_connections();
  }
  ~SocketListener() override { acceptor_->stop(); }

  [[nodiscard]] const std::string& get_address() const override { return address_; }
  [[nodiscard]] std::size_t get_stream_count() const override {
    return acceptor_->get_stream_count();
  }
  FileDescriptor release_socket() override { return acceptor_->release_socket(); }
  std::unique_ptr<Stream> adopt_stream(FileDescriptor socket, std::string_view input) override {
    return wrap_socket_stream(acceptor_->adopt_stream(std::move(socket), input));
  }

 private:
  std::shared_ptr<Acceptor> acceptor_;  // Shared, because on_accept may destroy the listener.
  std::string address_;
};

auto wrap_accept_handler(absl::AnyInvocable<void(std::unique_ptr<Stream>)> on_accept) {
  return [on_accept = std::move(on_accept)](SocketStreamHandle stream) mutable {
    on_accept(wrap_socket_stream(std::move(stream)));
  };
}

}  // namespace

Result<std::unique_ptr<StreamListener>> listen_for_streams(
    EventLoop& loop, const StreamListenOptions& options,
    absl::AnyInvocable<void(std::unique_ptr<Stream>)> on_accept) {
  return listen_for_socket_streams(loop, options, wrap_accept_handler(std::move(on_accept)));
}

std::unique_ptr<StreamListener> adopt_listener(
    EventLoop& loop, const StreamListenOptions& options, FileDescriptor socket,
    absl::AnyInvocable<void(std::unique_ptr<Stream>)> on_accept) {
  return std::make_unique<SocketListener>(
      std::make_shared<Acceptor>(loop, options, std::move(socket),
                                 wrap_accept_handler(std::move(on_accept))),
      options.address);
}

Result<FileDescriptor> open_unix_listener(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(socket, open_listening_socket(make_unix_address(path), false));
  return std::move(socket.descriptor);
}

std::unique_ptr<StreamListener> adopt_socket_listener(
    EventLoop& loop, std::string address, FileDescriptor socket,
    absl::AnyInvocable<void(FileDescriptor)> on_accept) {
  auto acceptor = std::make_shared<Acceptor>(loop, StreamListenOptions{.address = address},
                                             std::move(socket), nullptr);
  acceptor->on_socket = std::move(on_accept);
  return std::make_unique<SocketListener>(std::move(acceptor), std::move(address));
}

Result<std::unique_ptr<StreamListener>> listen_for_socket_streams(
    EventLoop& loop, const StreamListenOptions& options,
    absl::AnyInvocable<void(SocketStreamHandle)> on_accept) {
  BULKHEAD_ASSIGN_OR_RETURN(socket, open_listening_socket(options.address, options.is_port_shared));
  return std::make_unique<SocketListener>(
      std::make_shared<Acceptor>(loop, options, std::move(socket.descriptor), std::move(on_accept)),
      std::move(socket.address));
}

}  // namespace bulkhead
