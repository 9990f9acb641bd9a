#include "http/client.h"

#include <list>
#include <map>
#include <optional>

#include "http/codec.h"

namespace bulkhead {

// Shared, so that it outlives a callback that destroys the client.
class HttpClient::Pool : public std::enable_shared_from_this<Pool> {
  struct Call;

 public:
  Pool(EventLoop& loop, HttpClientOptions options)
      : loop_(loop),
        options_(std::move(options)),
        host_(options_.connect.address.starts_with("unix:") ? "localhost"
                                                            : options_.connect.address) {}

  RequestId send(HttpRequest request, Duration timeout, Completion completion) {
    const RequestId id = ++last_request_id_;
    const auto call = std::make_shared<Call>(loop_, id);
    call->completion = std::move(completion);
    calls_.emplace(id, call);

    Result<std::string> bytes = serialize_request(std::move(request), host_);
    if (!bytes.ok()) {
      call->timer.start(Duration::zero(),
                        [this, id, error = bytes.status()] { fail_call(id, error); });
      return id;
    }
    call->timer.start(timeout, [this, id, timeout] {
      fail_call(id, make_error(StatusCode::kDeadlineExceeded, "no response from {} within {} ms",
                               options_.connect.address, to_milliseconds(timeout)));
    });
    waiting_requests_.emplace(id, Buffer::copy_from(*bytes));
    dispatch_requests();
    return id;
  }

  // Returns null if the call has ended. A connection with an unfinished response is closed.
  std::shared_ptr<Call> remove_call(RequestId id) {
    auto node = calls_.extract(id);
    std::shared_ptr<Call> call = node ? std::move(node.mapped()) : nullptr;
    if (call) {
      call->timer.stop();
      waiting_requests_.erase(id);
      if (call->connection) busy_connections_.erase(*call->connection);
      dispatch_requests();
    }
    return call;
  }

  void close() {
    for (auto& [id, call] : calls_) call->timer.stop();
    calls_.clear();
    waiting_requests_.clear();
    busy_connections_.clear();
    idle_connections_.clear();
  }

  void close_idle_connections() { idle_connections_.clear(); }

 private:
  struct PooledConnection {
    explicit PooledConnection(Runtime& runtime) : idle_timer(runtime) {}
    std::unique_ptr<Stream> stream;
    RequestId request_id = 0;  // 0 while idle.
    Timer idle_timer;
  };
  using ConnectionIterator = std::list<PooledConnection>::iterator;

  struct Call {
    Call(Runtime& runtime, RequestId request_id) : id(request_id), timer(runtime) {}
    RequestId id;
    Timer timer;
    Completion completion;
    std::optional<ConnectionIterator> connection;
    std::unique_ptr<HttpParser> parser = HttpParser::create_for_response();
    std::string input;
  };

  void dispatch_requests() {
    while (!waiting_requests_.empty() && busy_connections_.size() < options_.max_connection_count) {
      if (idle_connections_.empty()) open_connection();
      const auto connection = idle_connections_.begin();
      busy_connections_.splice(busy_connections_.end(), idle_connections_, connection);
      auto request = waiting_requests_.extract(waiting_requests_.begin());
      connection->idle_timer.stop();
      connection->request_id = request.key();
      connection->stream->write(std::move(request.mapped()));
      calls_.at(request.key())->connection = connection;
    }
  }

  void open_connection() {
    const auto connection = idle_connections_.emplace(idle_connections_.begin(), loop_);
    connection->stream = connect_stream(loop_, options_.connect);
    connection->stream->set_handlers(
        {.on_data = [this, connection](const Buffer& bytes) { handle_data(connection, bytes); },
         .on_closed = [this,
                       connection](const Status& status) { handle_close(connection, status); }});
  }

  // The most recently used connection is reused first, so that surplus ones time out.
  void release_connection(ConnectionIterator connection) {
    connection->request_id = 0;
    idle_connections_.splice(idle_connections_.begin(), busy_connections_, connection);
    connection->idle_timer.start(options_.idle_timeout,
                                 [this, connection] { idle_connections_.erase(connection); });
  }

  void handle_data(ConnectionIterator connection, const Buffer& bytes) {
    if (connection->request_id == 0) {
      idle_connections_.erase(connection);
      return;
    }
    const auto self = shared_from_this();
    const std::shared_ptr<Call> call = calls_.at(connection->request_id);
    call->input.append(bytes.as_string_view());
    if (const Status status = call->parser->parse(call->input); !status.ok()) {
      return fail_call(call->id, make_error(StatusCode::kUnavailable, "bad response from {}: {}",
                                            options_.connect.address, get_message(status)));
    }

    ParsedMessage& message = call->parser->get_message();
    if (message.body.size() > options_.max_body_size) {
      return fail_call(call->id, make_error(StatusCode::kResourceExhausted,
                                            "the response of {} exceeds {} bytes",
                                            options_.connect.address, options_.max_body_size));
    }
    if (!call->parser->is_complete()) return;
    if (call->parser->is_keep_alive() && call->input.empty()) {
      call->connection.reset();
      release_connection(connection);
    }
    deliver_response(call->id);
  }

  void handle_close(ConnectionIterator connection, const Status& status) {
    const RequestId id = connection->request_id;
    if (id == 0) {
      idle_connections_.erase(connection);
      return;
    }
    if (!status.ok()) return fail_call(id, status);
    HttpParser& parser = *calls_.at(id)->parser;
    parser.handle_end_of_input();
    if (parser.is_complete()) return deliver_response(id);
    fail_call(id, make_error(StatusCode::kUnavailable, "{} closed the connection before responding",
                             options_.connect.address));
  }

  void deliver_response(RequestId id) {
    const std::shared_ptr<Call> call = remove_call(id);
    ParsedMessage& message = call->parser->get_message();
    call->completion(
        HttpResponse{message.status, std::move(message.headers), std::move(message.body)});
  }

  // `error` is a copy because it may belong to the stream that this closes.
  void fail_call(RequestId id, Status error) { remove_call(id)->completion(std::move(error)); }

  EventLoop& loop_;
  HttpClientOptions options_;
  std::string host_;
  RequestId last_request_id_ = 0;
  std::map<RequestId, std::shared_ptr<Call>> calls_;
  std::map<RequestId, Buffer> waiting_requests_;
  std::list<PooledConnection> busy_connections_;
  std::list<PooledConnection> idle_connections_;
};

HttpClient::HttpClient(EventLoop& loop, HttpClientOptions options)
    : pool_(std::make_shared<Pool>(loop, std::move(options))) {}

HttpClient::~HttpClient() { pool_->close(); }

HttpClient::RequestId HttpClient::send(HttpRequest request, Duration timeout,
                                       Completion completion) {
  return pool_->send(std::move(request), timeout, std::move(completion));
}

void HttpClient::cancel(RequestId id) { pool_->remove_call(id); }

void HttpClient::close_idle_connections() { pool_->close_idle_connections(); }

Result<HttpResponse> send_and_wait(EventLoop& loop, HttpClient& client, HttpRequest request,
                                   Duration timeout) {
  Result<HttpResponse> result = absl::CancelledError("the event loop was stopped");
  const HttpClient::RequestId id =
      client.send(std::move(request), timeout, [&](Result<HttpResponse> response) {
        result = std::move(response);
        loop.stop();
      });
  loop.run();
  client.cancel(id);
  return result;
}

}  // namespace bulkhead
