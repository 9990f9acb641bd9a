#include "transport/inbound_peers.h"

namespace bulkhead {

void InboundPeers::add_connection(std::unique_ptr<Connection> connection) {
  const std::uint64_t id = ++last_connection_id_;
  connection->set_handlers(
      {.on_frame = [this, id](Frame frame) { handle_frame(id, std::move(frame)); },
       .on_closed = [this, id](const Status&) { close_connection(id); }});
  peers_[id].connection = std::move(connection);
}

void InboundPeers::send(NodeId node_id, const pb::PeerMessage& message, Buffer payload) {
  const auto found = connection_ids_.find(node_id);
  if (found == connection_ids_.end()) return;
  peers_.at(found->second).connection->send(message, std::move(payload));
}

void InboundPeers::broadcast_message(const pb::PeerMessage& message) {
  for (const auto& [node_id, connection_id] : connection_ids_) send(node_id, message);
}

std::uint64_t InboundPeers::get_frame_count(NodeId node_id) const {
  const auto found = connection_ids_.find(node_id);
  return found != connection_ids_.end() ? peers_.at(found->second).frame_count : 0;
}

void InboundPeers::handle_frame(std::uint64_t connection_id, Frame frame) {
  Peer& peer = peers_.at(connection_id);
  ++peer.frame_count;
  pb::PeerMessage message;
  if (!frame.parse_into(message) || message.has_hello() != (peer.node_id == 0)) {
    return close_connection(connection_id);
  }
  if (!message.has_hello() && !message.has_ping()) {
    return handlers_.on_message(peer.node_id, message, std::move(frame.payload));
  }
  if (message.has_hello()) {
    const NodeId from_node_id(message.hello().from_node_id());
    if (message.hello().to_node_id() != node_id_ || from_node_id == 0 ||
        message.hello().is_for_recovery_port() != (port_ == PeerPort::kRecovery)) {
      return close_connection(connection_id);
    }
    if (const auto old = connection_ids_.find(from_node_id); old != connection_ids_.end()) {
      close_connection(old->second);
    }
    peer.node_id = from_node_id;
    connection_ids_[from_node_id] = connection_id;
    handlers_.on_connected(from_node_id);
  }
  pb::PeerMessage reply;
  reply.mutable_pong();
  peer.connection->send(reply);
}

void InboundPeers::close_connection(std::uint64_t connection_id) {
  const NodeId node_id = peers_.at(connection_id).node_id;
  peers_.erase(connection_id);
  if (connection_ids_.erase(node_id) != 0) handlers_.on_disconnected(node_id);
}

}  // namespace bulkhead
