#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/file_descriptor.h"
#include "common/status.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "security/tls_context.h"

namespace bulkhead {

// Callbacks run from the event loop, never from inside a call to Stream. Each is optional.
struct StreamHandlers {
  // An outgoing stream has connected and finished its TLS handshake.
  Callback on_connected;
  // See Stream::set_read_size. The buffer may be kept.
  absl::AnyInvocable<void(Buffer)> on_data;
  // The count of unsent bytes has returned to zero.
  Callback on_drained;
  // The peer has finished sending, and all its data was delivered. If this handler is set, the
  // stream stays writable until close_after_flush(); otherwise it closes at once.
  Callback on_end_of_input;
  // The last callback. The status is OK if the peer closed in an orderly way, or if
  // close_after_flush() has finished.
  absl::AnyInvocable<void(const Status&)> on_closed;
};

// An open socket without its stream, which another process may continue.
struct ReleasedSocket {
  FileDescriptor descriptor;
  std::string input;           // Received, and not delivered.
  std::vector<Buffer> output;  // Queued, and not sent.
};

// A byte stream over TCP or a Unix socket, optionally inside TLS. Destroying it, which its own
// callbacks may do, stops the callbacks and discards unsent and unacknowledged bytes.
class Stream {
 public:
  virtual ~Stream() = default;

  // Call before returning to the event loop, and not from this stream's own callbacks.
  virtual void set_handlers(StreamHandlers handlers) = 0;

  // With a nonzero `size`, each later on_data carries exactly that many bytes: a slice of the
  // receive buffer if they arrived together, otherwise a new buffer that the kernel fills directly.
  // With 0, the default, on_data carries whatever has arrived. Call it before the first on_data or
  // from inside on_data, after checking `size` against a limit.
  virtual void set_read_size(std::size_t size) = 0;
  // While paused, no on_data runs and the peer meets TCP's flow control.
  virtual void pause_reading() = 0;
  virtual void resume_reading() = 0;

  // Queues bytes, also while connecting. The writes of one loop iteration form one gather write.
  virtual void write(Buffer bytes) = 0;
  // Like write(), but copies `bytes`, which is cheaper for small headers.
  virtual void write_copy(std::span<const std::uint8_t> bytes) = 0;
  // Bytes that were queued and that the kernel has not accepted.
  [[nodiscard]] virtual std::size_t get_unsent_bytes() const = 0;
  // Those bytes, of a plaintext stream.
  [[nodiscard]] virtual std::vector<Buffer> list_unsent_buffers() const = 0;
  // Stops reading, sends what is queued, closes in an orderly way and then calls on_closed. Keep
  // the stream until then.
  virtual void close_after_flush() = 0;
  // Ends an open plaintext stream without affecting its peer. `on_released` is the only further
  // callback. Keep the stream until then.
  virtual void release_socket(absl::AnyInvocable<void(ReleasedSocket)> on_released) = 0;

  // Whether the peer can neither send nor receive any more. It asks the kernel, so it knows before
  // any callback does, also while reading is paused.
  [[nodiscard]] virtual bool has_peer_closed() const = 0;

  // "host:port", or "unix". Valid once connected.
  [[nodiscard]] virtual const std::string& get_peer_address() const = 0;
  // What the peer's certificate proves, if it sent one with an identity. Valid once connected.
  [[nodiscard]] virtual const std::optional<Identity>& get_peer_identity() const = 0;
  // When the peer's certificate expires, if it sent one. Valid once connected.
  [[nodiscard]] virtual std::optional<WallTime> get_peer_expiry() const { return std::nullopt; }
  // The time since this host received the latest input, which includes a pause of this process.
  // Empty once the peer has closed the connection. Costs a system call.
  [[nodiscard]] virtual std::optional<Duration> get_input_age() const { return Duration::zero(); }
};

struct StreamListenOptions {
  // "host:port" (port 0 picks a free one), or "unix:PATH". A Unix socket is owner-only, replaces a
  // stale socket file, and is removed with the listener.
  std::string address;
  std::shared_ptr<TlsContext> tls;  // Null for plaintext.
  bool require_client_certificate = true;
  // Further connections wait in the kernel's backlog while this many accepted streams exist.
  std::size_t max_stream_count = 16384;
  Duration handshake_timeout = std::chrono::seconds(10);
  // Listeners that all set this divide one TCP port's connections among them.
  bool is_port_shared = false;
};

// Destroying it stops accepting. Streams that on_accept received live on.
class StreamListener : public Listener {
 public:
  // The bound address, with the actual port.
  [[nodiscard]] virtual const std::string& get_address() const = 0;
  // The accepted streams that are open or in their handshake.
  [[nodiscard]] virtual std::size_t get_stream_count() const = 0;

  // Stops accepting. The socket keeps its address and its backlog, for adopt_listener().
  virtual FileDescriptor release_socket() = 0;
  // Continues a ReleasedSocket as one of this listener's streams. The caller writes its output.
  virtual std::unique_ptr<Stream> adopt_stream(FileDescriptor socket, std::string_view input) = 0;
};

// `on_accept` receives each stream after its TLS handshake, if any.
Result<std::unique_ptr<StreamListener>> listen_for_streams(
    EventLoop& loop, const StreamListenOptions& options,
    absl::AnyInvocable<void(std::unique_ptr<Stream>)> on_accept);

// Like listen_for_streams(), on a socket that listens on `options.address` already.
std::unique_ptr<StreamListener> adopt_listener(
    EventLoop& loop, const StreamListenOptions& options, FileDescriptor socket,
    absl::AnyInvocable<void(std::unique_ptr<Stream>)> on_accept);

struct StreamConnectOptions {
  std::string address;              // "host:port", "[IPv6]:port" or "unix:PATH".
  std::shared_ptr<TlsContext> tls;  // Null for plaintext.
  // Whether the peer's certificate must name the host of `address`.
  bool verify_host = true;
  // If set, the peer's certificate must have this role and `zone`.
  std::optional<Role> role;
  std::string zone;
  // For resolving the host and reaching the peer.
  Duration timeout = std::chrono::seconds(5);
  Duration handshake_timeout = std::chrono::seconds(10);
  // Reverses the default: the death of this process sends a FIN, and an abort always a reset.
  bool sends_fin_on_exit = false;
  std::string session_key;  // Of the TLS session to resume. Empty means `address`.
};

// Failures are reported through on_closed: kUnavailable, kDeadlineExceeded, kUnauthenticated (TLS)
// or kInvalidArgument (the address).
std::unique_ptr<Stream> connect_stream(EventLoop& loop, const StreamConnectOptions& options);

inline std::string make_unix_address(const std::filesystem::path& path) {
  return "unix:" + path.string();
}

}  // namespace bulkhead
