#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/file_descriptor.h"
#include "common/status.h"
#include "common/types.h"
#include "io/address.h"

namespace bulkhead {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] bool is_unix() const { return storage.ss_family == AF_UNIX; }
  [[nodiscard]] bool is_loopback() const;
  // "host:port", or "unix".
  [[nodiscard]] std::string format() const;
};

// The PATH of "unix:PATH".
std::optional<std::string> get_unix_path(std::string_view address);
Result<SocketAddress> make_unix_socket_address(const std::string& path);
// Blocks, unless `is_numeric_only`, which fails for a host name. The result is never empty.
Result<std::vector<SocketAddress>> resolve_address(const HostPort& address, bool is_numeric_only);

// Non-blocking. On failure the result is not open, and errno has the cause.
FileDescriptor create_socket(const SocketAddress& address);
// Sets the options of a TCP connection. Accepted sockets inherit them from their listener.
void configure_tcp_socket(int socket);
// Whether configure_tcp_socket() bounds the retransmission timeout, which needs Linux 6.15.
bool can_limit_retransmission_timeout();
// Bounds the bytes that wait in the kernel, for a connection that sends at the given rate.
void set_unsent_limit(int socket, double bytes_per_second);
// Whether closing `socket`, or the death of this process, discards what the peer has not received.
void set_reset_on_close(int socket, bool is_enabled);
// Whether the peer can neither send nor receive any more.
bool has_socket_peer_closed(int socket);
bool has_unacknowledged_bytes(int socket);
// A receive also returns 0 after a reset whose error another call has consumed.
bool has_received_fin(int socket);
// The time since the kernel last received data, or nothing once the peer has closed or reset the
// connection. Zero for a Unix socket.
std::optional<Duration> get_input_age(int socket);
// Empty on failure.
std::string get_local_address(int socket);

}  // namespace bulkhead
