#pragma once

#include <map>
#include <memory>

#include "io/network.h"
#include "transport/peer_link.h"

namespace bulkhead {

// The accepting ends of the peers' links to one port. A peer has at most one connection: a new one
// closes the old one, so nothing that was delayed on the old one arrives afterwards.
class InboundPeers {
 public:
  struct Handlers {
    PeerMessageHandler on_message;
    absl::AnyInvocable<void(NodeId)> on_connected;
    absl::AnyInvocable<void(NodeId)> on_disconnected;
  };

  InboundPeers(NodeId node_id, PeerPort port, Handlers handlers)
      : node_id_(node_id), port_(port), handlers_(std::move(handlers)) {}

  void add_connection(std::unique_ptr<Connection> connection);
  // Drops the message if the peer is not connected.
  void send(NodeId node_id, const pb::PeerMessage& message, Buffer payload = {});
  void broadcast_message(const pb::PeerMessage& message);
  // Of the peer's present connection. 0 without one.
  [[nodiscard]] std::uint64_t get_frame_count(NodeId node_id) const;

 private:
  struct Peer {
    std::unique_ptr<Connection> connection;
    NodeId node_id;  // 0 until its Hello.
    std::uint64_t frame_count = 0;
  };

  void handle_frame(std::uint64_t connection_id, Frame frame);
  void close_connection(std::uint64_t connection_id);

  NodeId node_id_;
  PeerPort port_;
  Handlers handlers_;
  std::uint64_t last_connection_id_ = 0;
  std::map<std::uint64_t, Peer> peers_;
  std::map<NodeId, std::uint64_t> connection_ids_;
};

}  // namespace bulkhead
