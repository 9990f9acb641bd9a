#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "http/message.h"
#include "io/stream.h"

namespace bulkhead {

struct HttpServerOptions {
  std::string address;              // "host:port" or "unix:PATH".
  std::shared_ptr<TlsContext> tls;  // Null for plaintext.
  // At this count a new connection evicts the one that has kept the server waiting longest.
  std::size_t max_connection_count = 1024;
  std::size_t max_handshake_count = 1024;  // Beyond max_connection_count.
  std::uint32_t max_header_size = 8 * kKiB;
  std::size_t max_body_size = 64 * kKiB;
  Duration idle_timeout = std::chrono::seconds(60);
  // For a client to send a request once it has begun, and to accept a response.
  Duration transfer_timeout = std::chrono::seconds(10);
  // Builds the response to a request that is malformed or too large. The default is plain text.
  HttpResponse (*make_error_response)(int status, const std::string& cause) = nullptr;
  bool is_port_shared = false;  // See StreamListenOptions.
  bool require_client_certificate = false;
};

// Call it once, at any time. It does nothing if the client or the server is gone.
using HttpResponder = absl::AnyInvocable<void(HttpResponse)>;
using HttpHandler = absl::AnyInvocable<void(HttpRequest, HttpResponder)>;

// An HTTP/1.1 server. Each connection has at most one request in progress, so the limits in
// HttpServerOptions bound its memory. The handler must not destroy the server.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> listen(EventLoop& loop, HttpServerOptions options,
                                                    HttpHandler handler);
  virtual ~HttpServer() = default;

  // The bound address, with the actual port.
  [[nodiscard]] virtual const std::string& get_address() const = 0;
  // Thread-safe.
  [[nodiscard]] virtual std::size_t get_connection_count() const = 0;
};

}  // namespace bulkhead
