#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "coordination/leader_election.h"
#include "io/network.h"

namespace bulkhead {

namespace placement {
class Leader;
}

// Lets a controller grant bandwidth while no placement service leads. It is the last candidate in
// placement's election, and so shares its fence, its settings and its wait for earlier grants. The
// nodes' messages travel inside their sessions with the controller, and name only the members that
// are being written, and the copies that are no members.
class FallbackIssuer {
 public:
  struct Handlers {
    // Whether the controller serves the nodes, and every placement service would displace it.
    absl::AnyInvocable<bool()> may_lead;
    absl::AnyInvocable<std::vector<NodeId>()> list_node_ids;
    // Drops the serialized PlacementToNode if the node has no session.
    absl::AnyInvocable<void(NodeId, std::string)> send_message;
  };

  FallbackIssuer(Runtime& runtime, const Network& network, Etcd& etcd, const std::string& name,
                 Handlers handlers);
  ~FallbackIssuer();

  // `message` is a serialized NodeToPlacement.
  void handle_message(NodeId node_id, const Identity& peer, std::string_view message);
  // Call for each message in a node's session with the controller.
  void record_node_contact(NodeId node_id) { election_.record_node_contact(node_id); }
  // Call when the node's session with the controller ends.
  void close_tunnel(NodeId node_id);
  [[nodiscard]] bool is_leader() const { return leader_ != nullptr; }

 private:
  class Tunnel;

  void start_term();
  void end_term();
  void invite_nodes();
  void disconnect_node(NodeId node_id);

  Runtime& runtime_;
  const Network& network_;
  Etcd& etcd_;
  Handlers handlers_;
  LeaderElection election_;
  std::map<NodeId, Tunnel*> tunnels_;  // Owned by `leader_`.
  std::unique_ptr<placement::Leader> leader_;
  Timer invitation_timer_;
};

}  // namespace bulkhead
