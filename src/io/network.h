#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"
#include "security/identity.h"

namespace bulkhead {

inline constexpr std::size_t kMaxMessageSize = 16 * kMiB;
inline constexpr std::size_t kMaxPayloadSize = kMaxIoSize;

// One protobuf message and its bulk data. `message` is valid only during the callback. `payload`
// may be a slice of a receive buffer, so its address is not always aligned for O_DIRECT.
struct Frame {
  std::span<const std::uint8_t> message;
  Buffer payload;

  [[nodiscard]] bool parse_into(google::protobuf::MessageLite& result) const {
    return result.ParseFromArray(message.data(), static_cast<int>(message.size()));
  }
};

// Byte counts since the start of a connection, which also advance within a frame.
struct TransferCounts {
  // What `delivered_bytes` will be once all frames so far have arrived. It may be slightly more.
  std::uint64_t queued_bytes = 0;
  std::uint64_t delivered_bytes = 0;  // To the peer's host, whose process may be paused.
  std::uint64_t received_bytes = 0;
};

// Callbacks run from the event loop, never from inside a call to Connection or Network.
struct ConnectionHandlers {
  absl::AnyInvocable<void(Frame)> on_frame;
  // The last callback: the connection failed, timed out while connecting, or the peer closed it.
  absl::AnyInvocable<void(const Status&)> on_closed;
};

// A mutually authenticated stream of frames: the peer receives a prefix of what was sent, in
// order. Noticing a silent peer takes over a minute. Destroying it, which its own callbacks may do,
// stops the callbacks and discards unsent frames.
class Connection {
 public:
  virtual ~Connection() = default;

  // Call before returning to the event loop. A later call replaces the handlers.
  virtual void set_handlers(ConnectionHandlers handlers) = 0;
  // Queues a frame, also while connecting. Frames of one loop iteration share a system call.
  virtual void send(const google::protobuf::MessageLite& message, Buffer payload) = 0;
  void send(const google::protobuf::MessageLite& message) { send(message, Buffer()); }
  // While paused, no frame is delivered, and the peer's frames back up to it.
  virtual void pause_reading() = 0;
  virtual void resume_reading() = 0;
  // Bytes that send() accepted and the kernel has not.
  [[nodiscard]] virtual std::size_t get_unsent_bytes() const = 0;
  // All zero if the connection cannot tell. Costs system calls. See TransferMonitor.
  [[nodiscard]] virtual TransferCounts read_transfer_counts() const { return {}; }
  // Valid on an accepted connection, and on any connection once a frame has arrived.
  [[nodiscard]] virtual const Identity& get_peer() const = 0;
  // In a controller's on_closed: whether the stream has ended with a FIN. A running process resets
  // its connections to a controller, so a FIN is from the kernel of one that has exited, unless a
  // proxy sent it. A reset or a timeout proves nothing.
  [[nodiscard]] virtual bool has_peer_exited() const { return false; }
  // The connecting side's socket address, or empty. The ends disagree on it if a proxy or a NAT is
  // between them. Valid when get_peer() is.
  [[nodiscard]] virtual std::string get_client_address() const { return {}; }
};

// Destroying it stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;
};

struct ConnectOptions {
  std::string address;  // "host:port"
  // The connection fails unless the peer's certificate has this role and zone.
  Role role = Role::kServer;
  std::string zone;
  // For reaching the peer. A short one replaces TCP's SYN backoff with the caller's retry policy.
  // The handshake with a peer that was reached has its own, longer timeout.
  Duration timeout = std::chrono::seconds(1);
  // Connections to any ports of one process may share a key, so that each resumes the TLS session
  // of the last. Empty means `address`.
  std::string session_key;
};

class Network {
 public:
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  // `on_accept` sees only authenticated peers, either of this process's zone or regional. The
  // caller authorizes them by role.
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptCallback on_accept) = 0;
  // Failures are reported through on_closed.
  virtual std::unique_ptr<Connection> connect(const ConnectOptions& options) = 0;
  // Announces a later connect() to `address`, which then need not wait for DNS.
  virtual void prefetch_address(const std::string& /*address*/) {}
  // Whether a connection resumes within about a second of its link healing, however long the
  // outage was. Otherwise the delay grows with the outage.
  [[nodiscard]] virtual bool is_retransmission_prompt() const = 0;
  // Frames that reached this host within this time may not have been delivered yet, so it is no
  // evidence of a peer's silence.
  [[nodiscard]] virtual Duration get_receive_delay() const { return {}; }
  // How long a step of an accepted connection's TLS handshake currently waits for this process. A
  // peer that does not continue its handshake adds nothing.
  [[nodiscard]] virtual Duration get_handshake_delay() const { return {}; }
};

}  // namespace bulkhead
