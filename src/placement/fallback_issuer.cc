#include "placement/fallback_issuer.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "coordination/shared_keys.h"
#include "placement/leader.h"

namespace bulkhead {

// A node's placement session inside its controller session, which bounds the unsent bytes.
class FallbackIssuer::Tunnel final : public Connection {
 public:
  Tunnel(FallbackIssuer& issuer, NodeId node_id, Identity peer)
      : issuer_(issuer), node_id_(node_id), peer_(std::move(peer)) {
    issuer_.tunnels_[node_id_] = this;
  }
  ~Tunnel() override { issuer_.tunnels_.erase(node_id_); }

  void set_handlers(ConnectionHandlers new_handlers) override {
    handlers = std::make_shared<ConnectionHandlers>(std::move(new_handlers));
  }
  void send(const google::protobuf::MessageLite& message, Buffer /*payload*/) override {
    issuer_.handlers_.send_message(node_id_, message.SerializeAsString());
  }
  void pause_reading() override { BULKHEAD_CHECK(false, "a tunnel cannot pause"); }
  void resume_reading() override {}
  [[nodiscard]] std::size_t get_unsent_bytes() const override { return 0; }
  [[nodiscard]] const Identity& get_peer() const override { return peer_; }

  std::shared_ptr<ConnectionHandlers> handlers;  // Shared, because one may destroy the tunnel.
  Time received_at;

 private:
  FallbackIssuer& issuer_;
  NodeId node_id_;
  Identity peer_;
};

FallbackIssuer::FallbackIssuer(Runtime& runtime, const Network& network, Etcd& etcd,
                               const std::string& name, Handlers handlers)
    : runtime_(runtime),
      network_(network),
      etcd_(etcd),
      handlers_(std::move(handlers)),
      election_(runtime, etcd, kPlacementElectionPrefix, name,
                {.on_elected = [this] { start_term(); },
                 .on_deposed = [this] { end_term(); },
                 .may_stand_in = [this] { return handlers_.may_lead(); }}),
      invitation_timer_(runtime) {}

FallbackIssuer::~FallbackIssuer() = default;

void FallbackIssuer::start_term() {
  spdlog::warn(
      "no placement service leads; granting bandwidth to waiting writers and standbys until one "
      "does");
  leader_ = std::make_unique<placement::Leader>(
      runtime_, network_, etcd_, election_, placement::Policy{.is_stand_in = true}, std::nullopt);
  invitation_timer_.start(placement::kCheckInterval, [this] { invite_nodes(); });
}

void FallbackIssuer::end_term() {
  invitation_timer_.stop();
  for (const auto& [node_id, tunnel] : tunnels_) disconnect_node(node_id);
  leader_.reset();
}

void FallbackIssuer::invite_nodes() {
  // The nodes must be free to find a placement service that may have been elected.
  if (!handlers_.may_lead() || !election_.is_active_leader()) return election_.step_down();
  invitation_timer_.start(kReportInterval, [this] { invite_nodes(); });
  if (!leader_->is_ready()) return;
  pb::PlacementToNode invitation;
  invitation.set_is_invitation(true);
  const Time delivered_until = runtime_.get_time() - network_.get_receive_delay();
  for (const NodeId node_id : handlers_.list_node_ids()) {
    const auto tunnel = tunnels_.find(node_id);
    if (tunnel == tunnels_.end() || delivered_until - tunnel->second->received_at > kGrantTerm) {
      handlers_.send_message(node_id, invitation.SerializeAsString());
    }
  }
}

void FallbackIssuer::disconnect_node(NodeId node_id) {
  pb::PlacementToNode message;
  message.set_is_not_leader(true);
  handlers_.send_message(node_id, message.SerializeAsString());
}

void FallbackIssuer::handle_message(NodeId node_id, const Identity& peer,
                                    std::string_view message) {
  if (leader_ == nullptr || !leader_->is_ready()) return disconnect_node(node_id);
  const Frame frame{{reinterpret_cast<const std::uint8_t*>(message.data()), message.size()}};
  // A grant names a report by a number that is valid only within its session.
  if (pb::NodeToPlacement parsed; frame.parse_into(parsed) && parsed.report().has_description()) {
    close_tunnel(node_id);
    auto tunnel = std::make_unique<Tunnel>(*this, node_id, peer);
    tunnel->received_at = runtime_.get_time();
    return leader_->add_node_connection(std::move(tunnel), frame);
  }
  const auto tunnel = tunnels_.find(node_id);
  if (tunnel == tunnels_.end()) return;
  tunnel->second->received_at = runtime_.get_time();
  std::shared_ptr(tunnel->second->handlers)->on_frame(frame);
}

void FallbackIssuer::close_tunnel(NodeId node_id) {
  if (const auto tunnel = tunnels_.find(node_id); tunnel != tunnels_.end()) {
    std::shared_ptr(tunnel->second->handlers)->on_closed(absl::UnavailableError("session ended"));
  }
}

}  // namespace bulkhead
