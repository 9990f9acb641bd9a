#include "io/socket.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/types.h"

namespace bulkhead {
namespace {

// The bytes that wait in the kernel are bounded, so that a healed link releases no burst. The bound
// is kUnsentTime of a connection's recent traffic, because a low one throttles a fast connection.
constexpr Duration kUnsentTime = std::chrono::milliseconds(2);
constexpr double kMinUnsentLimit = 128 * kKiB;
constexpr double kMaxUnsentLimit = 4 * kMiB;
// A connection whose peer vanished ends after kDeadPeerMilliseconds.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kDeadPeerMilliseconds = 90'000;
// TCP_RTO_MAX_MS, since Linux 6.15: a connection resumes within a second of its link healing.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMaxRetransmissionMilliseconds = 1000;

// These options only tune, so a kernel that lacks one is no error.
void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace

bool SocketAddress::is_loopback() const {
  if (storage.ss_family == AF_INET) {
    const in_addr address = reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr;
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  if (storage.ss_family != AF_INET6) return is_unix();
  const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&address) ||
         (IN6_IS_ADDR_V4MAPPED(&address) && address.s6_addr[12] == IN_LOOPBACKNET);
}

std::string SocketAddress::format() const {
  if (is_unix()) return "unix";
  std::array<char, NI_MAXHOST> host{};
  ::getnameinfo(get(), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  // The port has the same offset in both IP families.
  return format_host_port(
      {host.data(), ntohs(reinterpret_cast<const sockaddr_in*>(&storage)->sin_port)});
}

std::optional<std::string> get_unix_path(std::string_view address) {
  constexpr std::string_view kPrefix = "unix:";
  if (!address.starts_with(kPrefix)) return std::nullopt;
  return std::string(address.substr(kPrefix.size()));
}

Result<SocketAddress> make_unix_socket_address(const std::string& path) {
  SocketAddress result{.size = sizeof(sockaddr_un)};
  auto* address = reinterpret_cast<sockaddr_un*>(&result.storage);
  if (path.empty() || path.size() >= sizeof(address->sun_path)) {
    return make_error(StatusCode::kInvalidArgument,
                      "the Unix socket path {:?} must have 1 to {} bytes; use a shorter directory",
                      path, sizeof(address->sun_path) - 1);
  }
  address->sun_family = AF_UNIX;
  path.copy(address->sun_path, path.size());
  return result;
}

Result<std::vector<SocketAddress>> resolve_address(const HostPort& address, bool is_numeric_only) {
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICSERV | (is_numeric_only ? AI_NUMERICHOST : 0);
  addrinfo* list = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (error != 0) {
    return make_error(StatusCode::kUnavailable, "cannot resolve the host {}: {}", address.host,
                      ::gai_strerror(error));
  }
  std::vector<SocketAddress> results;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& result = results.emplace_back();
    result.size = entry->ai_addrlen;
    std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(list);
  return results;
}

FileDescriptor create_socket(const SocketAddress& address) {
  return FileDescriptor(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void configure_tcp_socket(int socket) {
  // Also on outgoing sockets, whose ephemeral port must not keep a restarting daemon from binding.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_unsent_limit(socket, 0);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerMilliseconds);
  set_option(socket, IPPROTO_TCP, kMaxRetransmissionTimeoutOption, kMaxRetransmissionMilliseconds);
  set_reset_on_close(socket, true);
}

bool can_limit_retransmission_timeout() {
  static const bool kIsSupported = [] {
    const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    return ::setsockopt(socket.get(), IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
                        &kMaxRetransmissionMilliseconds,
                        sizeof(kMaxRetransmissionMilliseconds)) == 0;
  }();
  return kIsSupported;
}

void set_unsent_limit(int socket, double bytes_per_second) {
  const double limit =
      std::clamp(bytes_per_second * to_seconds(kUnsentTime), kMinUnsentLimit, kMaxUnsentLimit);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(limit));
}

void set_reset_on_close(int socket, bool is_enabled) {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

bool has_socket_peer_closed(int socket) {
  pollfd request{.fd = socket};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, 0)) > 0 && (request.revents & POLLHUP) != 0;
}

bool has_unacknowledged_bytes(int socket) {
  int byte_count = 0;
  return ::ioctl(socket, SIOCOUTQ, &byte_count) != 0 || byte_count > 0;
}

bool has_received_fin(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_state == TCP_CLOSE_WAIT;
}

std::optional<Duration> get_input_age(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return Duration::zero();
  if (info.tcpi_state != TCP_ESTABLISHED) return std::nullopt;
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

std::string get_local_address(int socket) {
  SocketAddress address;
  return ::getsockname(socket, address.get(), &address.size) == 0 ? address.format() : "";
}

}  // namespace bulkhead
