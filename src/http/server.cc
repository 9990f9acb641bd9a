#include "http/server.h"

#include <atomic>
#include <list>

#include "http/codec.h"

namespace bulkhead {
namespace {

// After refusing a request, input is discarded this long: closing a socket with unread input
// resets it, and the client would lose the response.
constexpr Duration kLingerTimeout = std::chrono::seconds(1);

int get_refusal_status(const Status& error) {
  if (error.code() == StatusCode::kOutOfRange) return 431;
  return error.code() == StatusCode::kResourceExhausted ? 413 : 400;
}

class ServerConnection;
using ConnectionList = std::list<std::shared_ptr<ServerConnection>>;

struct ServerState {
  EventLoop& loop;
  HttpServerOptions options;
  HttpHandler handler;
  std::atomic<std::size_t> connection_count = 0;
  // Connections that wait for their client, the longest wait first. They may be evicted.
  ConnectionList waiting_connections;
  // Connections that wait for the handler.
  ConnectionList busy_connections;
};

class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(ServerState& server, std::unique_ptr<Stream> stream)
      : server_(server), stream_(std::move(stream)), timer_(server.loop) {
    ++server_.connection_count;
  }
  ServerConnection(const ServerConnection&) = delete;
  ServerConnection& operator=(const ServerConnection&) = delete;
  ~ServerConnection() { --server_.connection_count; }

  void start() {
    position_ = list_->insert(list_->end(), shared_from_this());
    stream_->set_handlers({.on_data = [this](const Buffer& bytes) { handle_data(bytes); },
                           .on_drained = [this] { handle_drained(); },
                           .on_closed = [this](const Status&) { close(); }});
    enter_state(State::kIdle, server_.options.idle_timeout);
  }

 private:
  enum class State { kIdle, kReceiving, kHandling, kSending, kClosing };

  void enter_state(State state, Duration timeout) {
    state_ = state;
    timer_.start(timeout, [this] { close(); });
  }

  void move_to_end_of(ConnectionList& list) {
    list.splice(list.end(), *list_, position_);
    list_ = &list;
  }

  void close() {
    const auto self = shared_from_this();
    list_->erase(position_);
  }

  void handle_data(const Buffer& bytes) {
    if (state_ == State::kClosing) return;
    input_.append(bytes.as_string_view());
    if (state_ == State::kIdle || state_ == State::kReceiving) return parse_request();
    if (input_.size() > server_.options.max_header_size && !std::exchange(is_paused_, true)) {
      stream_->pause_reading();
    }
  }

  void parse_request() {
    const HttpServerOptions& options = server_.options;
    if (!parser_) {
      parser_ = HttpParser::create_for_request(options.max_header_size, options.max_body_size);
    }
    if (const Status status = parser_->parse(input_); !status.ok()) return refuse_request(status);
    if (parser_->is_complete()) return dispatch_request();
    if (state_ == State::kIdle) enter_state(State::kReceiving, options.transfer_timeout);
    if (std::exchange(is_paused_, false)) stream_->resume_reading();
  }

  void refuse_request(const Status& error) {
    const int status = get_refusal_status(error);
    HttpResponse response =
        server_.options.make_error_response
            ? server_.options.make_error_response(status, get_message(error))
            : HttpResponse{status, {{"Content-Type", "text/plain"}}, get_message(error)};
    stream_->write(Buffer::copy_from(serialize_response(std::move(response), false, false)));
    enter_state(State::kClosing, kLingerTimeout);
  }

  void dispatch_request() {
    const std::unique_ptr<HttpParser> parser = std::move(parser_);
    ParsedMessage& message = parser->get_message();
    is_keep_alive_ = parser->is_keep_alive();
    is_head_request_ = message.method == "HEAD";
    state_ = State::kHandling;
    timer_.stop();
    move_to_end_of(server_.busy_connections);
    const std::optional<Identity>& peer = stream_->get_peer_identity();
    const std::optional<Duration> age = stream_->get_input_age();
    server_.handler({std::move(message.method), std::move(message.target),
                     std::move(message.headers), std::move(message.body),
                     stream_->get_peer_address(), peer ? std::optional(peer->role) : std::nullopt,
                     server_.loop.get_time() - age.value_or(Duration::zero()), !age.has_value()},
                    [weak_self = weak_from_this()](HttpResponse response) {
                      if (const auto self = weak_self.lock())
                        self->send_response(std::move(response));
                    });
  }

  void send_response(HttpResponse response) {
    stream_->write(Buffer::copy_from(
        serialize_response(std::move(response), is_keep_alive_, is_head_request_)));
    move_to_end_of(server_.waiting_connections);
    enter_state(is_keep_alive_ ? State::kSending : State::kClosing,
                server_.options.transfer_timeout);
    if (!is_keep_alive_) stream_->close_after_flush();
  }

  // The next request is parsed only now, so a client that reads nothing cannot queue responses.
  void handle_drained() {
    if (state_ != State::kSending) return;
    enter_state(State::kIdle, server_.options.idle_timeout);
    if (!input_.empty()) return parse_request();
    input_.shrink_to_fit();
    if (std::exchange(is_paused_, false)) stream_->resume_reading();
  }

  ServerState& server_;
  std::unique_ptr<Stream> stream_;
  Timer timer_;
  ConnectionList* list_ = &server_.waiting_connections;
  ConnectionList::iterator position_;
  State state_ = State::kIdle;
  std::string input_;
  std::unique_ptr<HttpParser> parser_;
  bool is_paused_ = false;
  bool is_keep_alive_ = true;
  bool is_head_request_ = false;
};

class StreamHttpServer final : public HttpServer {
 public:
  StreamHttpServer(EventLoop& loop, HttpServerOptions options, HttpHandler handler)
      : state_{loop, std::move(options), std::move(handler)} {}

  Status start_listening() {
    BULKHEAD_ASSIGN_OR_RETURN(
        listener,
        listen_for_streams(
            state_.loop,
            {.address = state_.options.address,
             .tls = state_.options.tls,
             .require_client_certificate = state_.options.require_client_certificate,
             .max_stream_count =
                 state_.options.max_connection_count + state_.options.max_handshake_count,
             .is_port_shared = state_.options.is_port_shared},
            [this](std::unique_ptr<Stream> stream) { accept_stream(std::move(stream)); }));
    listener_ = std::move(listener);
    return {};
  }

  [[nodiscard]] const std::string& get_address() const override { return listener_->get_address(); }
  [[nodiscard]] std::size_t get_connection_count() const override {
    return state_.connection_count;
  }

 private:
  void accept_stream(std::unique_ptr<Stream> stream) {
    if (get_connection_count() >= state_.options.max_connection_count) {
      if (state_.waiting_connections.empty()) return;
      state_.waiting_connections.pop_front();
    }
    std::make_shared<ServerConnection>(state_, std::move(stream))->start();
  }

  ServerState state_;
  std::unique_ptr<StreamListener> listener_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::listen(EventLoop& loop, HttpServerOptions options,
                                                       HttpHandler handler) {
  auto server = std::make_unique<StreamHttpServer>(loop, std::move(options), std::move(handler));
  BULKHEAD_RETURN_IF_ERROR(server->start_listening());
  return server;
}

}  // namespace bulkhead
