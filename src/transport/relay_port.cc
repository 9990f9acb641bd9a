#include "transport/relay_port.h"

#include "protocol/relay_timing.h"

namespace bulkhead {
namespace {

// A client that acknowledges bytes without reading them must not fill the server's memory.
constexpr std::size_t kMaxUnsentRelayBytes = 512 * kMiB;
constexpr std::size_t kMaxRelayMessageSize = 1024;

}  // namespace

void RelayPort::add_connection(std::unique_ptr<Connection> connection) {
  const ClientId id = ++last_client_id_;
  connection->set_handlers(
      {.on_frame = [this, id](Frame frame) { handle_frame(id, std::move(frame)); },
       .on_closed = [this, id](const Status&) { close_connection(id); }});
  connections_[id] = std::move(connection);
}

void RelayPort::handle_frame(ClientId client_id, Frame frame) {
  Connection& connection = *connections_.at(client_id);
  pb::ClientMessage message;
  if (frame.message.size() > kMaxRelayMessageSize || !frame.parse_into(message) ||
      !(message.has_ping() || message.has_relay()) ||
      connection.get_unsent_bytes() > kMaxUnsentRelayBytes) {
    return close_connection(client_id);
  }
  if (message.has_ping()) {
    pb::ServerMessage reply;
    reply.mutable_pong();
    return connection.send(reply);
  }
  const StreamKey key(client_id, PairId(message.volume_id()));
  if (message.relay().has_open()) return open_stream(key, message.session_id(), message.relay());
  const auto found = streams_.find(key);
  if (found != streams_.end() && found->second.stream_id == message.session_id()) {
    found->second.stream->handle_message(message.relay(), std::move(frame.payload));
  }
  if (message.relay().has_close()) close_timers_.erase({client_id, message.session_id()});
}

void RelayPort::open_stream(StreamKey key, std::uint64_t stream_id, const pb::Relay& request) {
  if (const auto old = streams_.find(key); old != streams_.end()) {
    old->second.stream->fail(absl::UnavailableError("the client replaced the stream"));
  }
  std::optional<std::string> address = handlers_.authorize_stream(key.second, request);
  if (!address) return send_close(key, stream_id);
  auto stream = std::make_unique<RelayStream>(
      runtime_, scheduler_, create_cipher_,
      RelayStream::Options{
          .is_initiator = request.is_initiator(),
          .address = *std::move(address),
          .send_to_client = std::bind_front(&RelayPort::send_message, this, key, stream_id),
          .on_ended = std::bind_front(&RelayPort::end_stream, this, key, stream_id)});
  streams_[key] = {stream_id, stream.get()};
  handlers_.on_stream(key.second, request, std::move(stream));
}

void RelayPort::send_message(StreamKey key, std::uint64_t stream_id, pb::Relay relay,
                             Buffer payload) {
  pb::ServerMessage message;
  message.set_volume_id(key.second);
  message.set_session_id(stream_id);
  *message.mutable_relay() = std::move(relay);
  connections_.at(key.first)->send(message, std::move(payload));
}

void RelayPort::send_close(StreamKey key, std::uint64_t stream_id) {
  if (!connections_.contains(key.first)) return;
  pb::Relay relay;
  relay.set_close(true);
  send_message(key, stream_id, std::move(relay), {});
}

// Only a reset discards the pieces that wait in a stalled connection.
void RelayPort::end_stream(StreamKey key, std::uint64_t stream_id, bool has_abandoned_pieces) {
  streams_.erase(key);
  send_close(key, stream_id);
  if (!has_abandoned_pieces || !connections_.contains(key.first)) return;
  close_timers_.try_emplace({key.first, stream_id}, runtime_)
      .first->second.start(kRelayDeliveryTimeout, [this, key] { close_connection(key.first); });
}

void RelayPort::close_connection(ClientId client_id) {
  connections_.erase(client_id);
  close_timers_.erase(close_timers_.lower_bound({client_id, 0}),
                      close_timers_.lower_bound({client_id + 1, 0}));
  while (true) {
    const auto next = streams_.lower_bound({client_id, PairId()});
    if (next == streams_.end() || next->first.first != client_id) return;
    next->second.stream->fail(absl::UnavailableError("the client's connection closed"));
  }
}

void RelayPort::close_connections() {
  while (!connections_.empty()) close_connection(connections_.begin()->first);
}

std::uint64_t RelayPort::sum_backlog() const {
  std::uint64_t sum = 0;
  for (const auto& [key, entry] : streams_) {
    if (entry.stream->is_awaiting_turn()) sum += entry.stream->get_unsent_bytes();
  }
  return sum;
}

}  // namespace bulkhead
