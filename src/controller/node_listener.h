#pragma once

#include <map>
#include <memory>
#include <optional>

#include "io/network.h"
#include "io/runtime.h"
#include "protocol/membership.pb.h"

namespace bulkhead {

// Owns the nodes' connections, at most one for each node. It holds registrations until start(), so
// that a takeover costs each node one handshake.
class NodeListener {
 public:
  struct Handlers {
    // The connection is valid until on_closed for the node.
    absl::AnyInvocable<void(Connection&, pb::Register)> on_register;
    absl::AnyInvocable<void(NodeId, const pb::NodeToController&)> on_message;
    absl::AnyInvocable<void(NodeId)> on_closed;
  };

  explicit NodeListener(Runtime& runtime) : runtime_(runtime) {}

  void accept(std::unique_ptr<Connection> connection);
  void start(Handlers handlers);
  // Calls on_closed if the node has a connection.
  void disconnect_node(NodeId node_id);

 private:
  struct Client {
    explicit Client(Runtime& runtime) : registration_timer(runtime) {}
    std::unique_ptr<Connection> connection;
    NodeId node_id = 0;
    std::optional<pb::Register> held_registration;
    Timer registration_timer;
  };

  void handle_frame(std::uint64_t client_id, const Frame& frame);
  void handle_register(std::uint64_t client_id, pb::Register registration);
  void reject_client(std::uint64_t client_id, std::string_view reason);
  void close_client(std::uint64_t client_id);

  Runtime& runtime_;
  std::optional<Handlers> handlers_;
  std::map<std::uint64_t, Client> clients_;
  std::map<NodeId, std::uint64_t> client_ids_;
  std::uint64_t last_client_id_ = 0;
};

}  // namespace bulkhead
