#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "io/network.h"
#include "io/runtime.h"
#include "protocol/membership.pb.h"

namespace bulkhead {

// Owns the nodes' connections, and allows each node one session. Connections outlast sessions and
// terms, because a zone's TLS handshakes take one process far longer than a takeover may.
class NodeListener {
 public:
  struct Handlers {
    // An error refuses the registration, and leaves any other session of the node alone. If it has
    // no message, the node only tries again.
    absl::AnyInvocable<Status(const pb::Register&)> admit_node;
    // The connection is valid until on_closed for the node.
    absl::AnyInvocable<void(Connection&, pb::Register)> on_register;
    absl::AnyInvocable<void(NodeId, const pb::NodeToController&)> on_message;
    // See Connection::has_peer_exited().
    absl::AnyInvocable<void(NodeId, bool has_exited)> on_closed;
    Callback on_fragment;  // A part of a large message has arrived. May be empty.
    // The process that had this incarnation has exited. See pb::ExitWatch. May be empty.
    absl::AnyInvocable<void(NodeId, std::uint64_t incarnation)> on_exited;
  };

  // For the placement sessions inside the nodes' sessions.
  struct TunnelHandlers {
    absl::AnyInvocable<void(NodeId, const Identity&, std::string_view message)> on_message;
    absl::AnyInvocable<void(NodeId)> on_closed;
  };

  using ContactCallback = absl::AnyInvocable<void(NodeId, bool is_in_session)>;

  // It starts by refusing sessions. `on_contact` runs for each message of a node, refused or not.
  NodeListener(Runtime& runtime, ContactCallback on_contact)
      : runtime_(runtime), on_contact_(std::move(on_contact)) {}

  void set_tunnel_handlers(TunnelHandlers handlers) { tunnel_handlers_ = std::move(handlers); }
  // Drops the message if the node has no session.
  void send_placement_message(NodeId node_id, std::string placement_message);
  [[nodiscard]] std::vector<NodeId> list_node_ids() const;

  void accept(std::unique_ptr<Connection> connection);

  // Ends all sessions with NotLeader and refuses new ones, or allows them again. Until start(),
  // registrations that are not refused are held for a short while.
  void set_refusing(bool is_refusing);
  void start(Handlers handlers);
  // Drops the handlers and refuses sessions.
  void stop();
  // Calls on_closed if the node has a session.
  void disconnect_node(NodeId node_id);
  // Ends the session, which the node must have, with NotLeader.
  void refuse_node(NodeId node_id) { refuse_client(client_ids_.at(node_id)); }

 private:
  struct Client {
    explicit Client(Runtime& runtime) : timer(runtime) {}
    std::unique_ptr<Connection> connection;
    NodeId node_id;  // 0 without a session.
    std::optional<pb::Register> held_registration;
    std::optional<pb::ExitWatch> exit_watch;
    Timer timer;  // Limits the time without a session, and the time that a registration is held.
  };

  void handle_frame(std::uint64_t client_id, const Frame& frame);
  void handle_register(std::uint64_t client_id, pb::Register registration);
  void handle_exit_watch(Client& client, const pb::ExitWatch& watch);
  void refuse_client(std::uint64_t client_id, const Status& refusal = {});
  void reject_client(std::uint64_t client_id, std::string_view reason);
  void close_client(std::uint64_t client_id);
  void start_idle_timer(std::uint64_t client_id);
  void end_session(Client& client);

  Runtime& runtime_;
  ContactCallback on_contact_;
  bool is_refusing_ = true;
  std::optional<Handlers> handlers_;
  std::optional<TunnelHandlers> tunnel_handlers_;
  absl::node_hash_map<std::uint64_t, Client> clients_;
  std::map<NodeId, std::uint64_t> client_ids_;
  std::uint64_t last_client_id_ = 0;
};

}  // namespace bulkhead
