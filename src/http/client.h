#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "http/message.h"
#include "io/stream.h"

namespace bulkhead {

struct HttpClientOptions {
  StreamConnectOptions connect;
  // Each connection carries one request at a time. Further requests wait in order.
  std::size_t max_connection_count = 16;
  std::size_t max_body_size = 64 * kMiB;
  // Below the servers' idle timeout, so that a request rarely meets a closing connection.
  Duration idle_timeout = std::chrono::seconds(30);
};

// An HTTP/1.1 client for one address, with a pool of keep-alive connections. It never repeats a
// request. Callbacks run from the event loop, never from inside a call, and may use or destroy the
// client. Destroying it cancels all requests without a callback.
class HttpClient {
 public:
  using RequestId = std::uint64_t;
  // Receives a response of any status, kDeadlineExceeded, or the connection's error. After an
  // error the server may or may not have processed the request.
  using Completion = absl::AnyInvocable<void(Result<HttpResponse>)>;

  HttpClient(EventLoop& loop, HttpClientOptions options);
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;
  ~HttpClient();

  // `timeout` includes waiting for a connection and connecting.
  RequestId send(HttpRequest request, Duration timeout, Completion completion);
  // Drops the request without a callback. Does nothing if it has completed.
  void cancel(RequestId id);
  void close_idle_connections();

 private:
  class Pool;
  std::shared_ptr<Pool> pool_;
};

// Runs `loop` until the request completes. For command-line programs.
Result<HttpResponse> send_and_wait(EventLoop& loop, HttpClient& client, HttpRequest request,
                                   Duration timeout);

}  // namespace bulkhead
