#include "controller/nodes/node_listener.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/arena_message.h"
#include "protocol/fragmenting_connection.h"

namespace bulkhead {
namespace {

// Frees a spare connection that its server keeps open and never uses.
constexpr Duration kNodeIdleTimeout = std::chrono::hours(1);
// Longer than a new leader's wait, and shorter than a node's silence timeout.
constexpr Duration kHoldTimeout = std::chrono::milliseconds(1500);
constexpr std::size_t kMaxUnsentBytesPerNode = 4 * kMaxMessageSize;
constexpr std::size_t kMaxDescriptionSize = 2 * kKiB;

bool is_valid_description(const pb::NodeDescription& description) {
  const pb::Member& member = description.member();
  return member.node_id() != 0 && !member.server_name().empty() && !member.address().empty() &&
         description.ByteSizeLong() <= kMaxDescriptionSize;
}

}  // namespace

void NodeListener::accept(std::unique_ptr<Connection> connection) {
  const std::uint64_t id = ++last_client_id_;
  Client& client = clients_.try_emplace(id, runtime_).first->second;
  client.connection = std::make_unique<FragmentingConnection>(std::move(connection), [this] {
    if (handlers_ && handlers_->on_fragment) handlers_->on_fragment();
  });
  client.connection->set_handlers(
      {.on_frame = [this, id](const Frame& frame) { handle_frame(id, frame); },
       .on_closed = [this, id](const Status&) { close_client(id); }});
  start_idle_timer(id);
}

void NodeListener::set_refusing(bool is_refusing) {
  is_refusing_ = is_refusing;
  while (is_refusing_ && !client_ids_.empty()) refuse_client(client_ids_.begin()->second);
}

void NodeListener::stop() {
  handlers_.reset();
  set_refusing(true);
  // After a loss of etcd, a later term may issue the same incarnations again.
  std::vector<std::uint64_t> watch_ids;
  for (const auto& [id, client] : clients_) {
    if (client.exit_watch) watch_ids.push_back(id);
  }
  std::ranges::sort(watch_ids);  // For the simulator's determinism.
  for (const std::uint64_t id : watch_ids) clients_.erase(id);
}

void NodeListener::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  for (const auto& [node_id, client_id] : std::map(client_ids_)) {
    const auto iterator = clients_.find(client_id);
    if (iterator == clients_.end()) continue;  // An earlier registration replaced the node.
    Client& client = iterator->second;
    client.timer.stop();
    // The session was provisional: no handler has seen it.
    client_ids_.erase(std::exchange(client.node_id, NodeId()));
    handle_register(client_id, *std::exchange(client.held_registration, {}));
  }
}

void NodeListener::disconnect_node(NodeId node_id) {
  if (const auto iterator = client_ids_.find(node_id); iterator != client_ids_.end()) {
    close_client(iterator->second);
  }
}

void NodeListener::handle_frame(std::uint64_t client_id, const Frame& frame) {
  Client& client = clients_.at(client_id);
  ArenaMessage<pb::NodeToController, 16 * kKiB> storage;
  pb::NodeToController& message = *storage;
  if (!frame.parse_into(message)) return reject_client(client_id, "malformed message");
  if (client.connection->get_unsent_bytes() > kMaxUnsentBytesPerNode) {
    return reject_client(client_id, "it does not read its messages");
  }
  if (message.has_exit_watch() ? client.node_id != 0 : client.exit_watch.has_value())
    return reject_client(client_id, "a session and an exit watch share the connection");
  if (message.has_exit_watch()) {
    return handlers_ ? handle_exit_watch(client, message.exit_watch()) : close_client(client_id);
  }
  if (message.has_registration()) {
    return handle_register(client_id, std::move(*message.mutable_registration()));
  }
  if (client.node_id == 0 || !handlers_) return;
  on_contact_(client.node_id, /*is_in_session=*/true);
  if (message.has_placement_message() && tunnel_handlers_) {
    return tunnel_handlers_->on_message(client.node_id, client.connection->get_peer(),
                                        message.placement_message());
  }
  handlers_->on_message(client.node_id, message);
}

void NodeListener::send_placement_message(NodeId node_id, std::string placement_message) {
  const auto client_id = client_ids_.find(node_id);
  if (client_id == client_ids_.end()) return;
  pb::ControllerToNode message;
  message.set_placement_message(std::move(placement_message));
  clients_.at(client_id->second).connection->send(message);
}

std::vector<NodeId> NodeListener::list_node_ids() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(client_ids_.size());
  for (const auto& [node_id, client_id] : client_ids_) node_ids.push_back(node_id);
  return node_ids;
}

void NodeListener::handle_register(std::uint64_t client_id, pb::Register registration) {
  Client& client = clients_.at(client_id);
  const NodeId node_id(registration.description().member().node_id());
  if (!is_valid_description(registration.description()) ||
      (client.node_id != 0 && client.node_id != node_id)) {
    return reject_client(client_id, "invalid node description");
  }
  on_contact_(node_id, /*is_in_session=*/false);
  if (is_refusing_) return refuse_client(client_id);
  if (const Status status = handlers_ ? handlers_->admit_node(registration) : Status();
      !status.ok()) {
    return refuse_client(client_id, status);
  }
  if (client.node_id == 0) {
    disconnect_node(node_id);
    client.node_id = node_id;
    client_ids_[node_id] = client_id;
    client.timer.stop();
  }
  if (handlers_) {
    handlers_->on_register(*client.connection, std::move(registration));
  } else {
    client.held_registration = std::move(registration);
    client.timer.start(kHoldTimeout, [this, client_id] { refuse_client(client_id); });
  }
}

void NodeListener::handle_exit_watch(Client& client, const pb::ExitWatch& watch) {
  if (watch.client_address().empty()) return client.connection->send(pb::ControllerToNode());
  // A proxy sends FINs of its own.
  if (watch.client_address() != client.connection->get_client_address()) return;
  client.exit_watch = watch;
  client.timer.stop();
}

void NodeListener::refuse_client(std::uint64_t client_id, const Status& refusal) {
  Client& client = clients_.at(client_id);
  end_session(client);
  pb::ControllerToNode message;
  message.mutable_not_leader()->set_refusal(get_message(refusal));
  client.connection->send(message);
  start_idle_timer(client_id);
}

void NodeListener::reject_client(std::uint64_t client_id, std::string_view reason) {
  spdlog::warn("closing the connection of server {}: {}",
               clients_.at(client_id).connection->get_peer().name, reason);
  close_client(client_id);
}

void NodeListener::close_client(std::uint64_t client_id) {
  const auto entry = clients_.extract(client_id);
  Client& client = entry.mapped();
  end_session(client);
  if (client.exit_watch && client.connection->has_peer_exited() && handlers_ &&
      handlers_->on_exited)
    handlers_->on_exited(NodeId(client.exit_watch->node_id()), client.exit_watch->incarnation());
}

void NodeListener::start_idle_timer(std::uint64_t client_id) {
  clients_.at(client_id).timer.start(kNodeIdleTimeout + draw_jitter(runtime_, kNodeIdleTimeout),
                                     [this, client_id] { close_client(client_id); });
}

void NodeListener::end_session(Client& client) {
  const NodeId node_id = std::exchange(client.node_id, {});
  client.held_registration.reset();
  if (tunnel_handlers_) tunnel_handlers_->on_closed(node_id);
  if (client_ids_.erase(node_id) > 0 && handlers_) {
    handlers_->on_closed(node_id, client.connection->has_peer_exited());
  }
}

}  // namespace bulkhead
