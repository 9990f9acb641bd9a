#include "placement/placement_service.h"

#include <spdlog/spdlog.h>

#include "coordination/shared_keys.h"
#include "placement/leader.h"
#include "protocol/fragmenting_connection.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxUnsentSpareBytes = 4 * kKiB;

}  // namespace

PlacementService::PlacementService(Runtime& runtime, Network& network, Etcd& etcd,
                                   PlacementOptions options)
    : runtime_(runtime), network_(network), etcd_(etcd), options_(std::move(options)) {}

PlacementService::~PlacementService() = default;

Status PlacementService::start() {
  BULKHEAD_RETURN_IF_ERROR(parse_budget(options_.recovery_budget).status());
  BULKHEAD_ASSIGN_OR_RETURN(
      listener, network_.listen(options_.address, [this](std::unique_ptr<Connection> connection) {
        accept_connection(std::move(connection));
      }));
  listener_ = std::move(listener);
  election_.emplace(runtime_, etcd_, kPlacementElectionPrefix, options_.name,
                    LeaderElection::Handlers{.on_elected = [this] { start_term(); },
                                             .on_deposed = [this] { end_term(); },
                                             .network = &network_,
                                             .awaits_feature_level = true});
  feature_level_monitor_.emplace(runtime_, etcd_, kPlacementSupportPrefix + options_.name,
                                 [this](FeatureLevel level) {
                                   election_->set_feature_level(level);
                                   if (is_leader()) leader_->store_feature_level(level);
                                 });
  return {};
}

void PlacementService::stop(Callback on_done) {
  listener_.reset();
  leader_.reset();
  election_->stop(std::move(on_done));
}

bool PlacementService::is_leader() const { return leader_ != nullptr && leader_->is_ready(); }

const placement::Scheduler* PlacementService::find_scheduler() const {
  return is_serving() ? &leader_->get_scheduler() : nullptr;
}

std::optional<pb::RecoveryStatus> PlacementService::get_status(
    const pb::GetRecoveryStatus& request) {
  if (!is_leader()) return std::nullopt;
  return leader_->get_status(request);
}

void PlacementService::start_term() {
  spdlog::info("leading placement of zone {}", options_.zone);
  leader_ = std::make_unique<placement::Leader>(runtime_, network_, etcd_, *election_,
                                                options_.policy, options_.recovery_budget);
}

void PlacementService::end_term() {
  spdlog::info("no longer leading placement of zone {}", options_.zone);
  leader_.reset();
}

bool PlacementService::is_serving() const { return is_leader() && election_->is_active_leader(); }

void PlacementService::accept_connection(std::unique_ptr<Connection> connection) {
  const Identity& peer = connection->get_peer();
  const bool is_in_zone = peer.zone == options_.zone;
  if (peer.role == Role::kServer && is_in_zone) {
    const std::uint64_t id = ++last_spare_id_;
    connection = std::make_unique<FragmentingConnection>(std::move(connection));
    connection->set_handlers(
        {.on_frame = [this, id](const Frame& frame) { handle_spare_frame(id, frame); },
         .on_closed = [this, id](const Status&) { spare_connections_.erase(id); }});
    spare_connections_[id] = std::move(connection);
  } else if (is_serving() &&
             (peer.role == Role::kApi || (peer.role == Role::kController && is_in_zone))) {
    leader_->add_caller_connection(std::move(connection));
  }
}

void PlacementService::handle_spare_frame(std::uint64_t id, const Frame& frame) {
  Connection& connection = *spare_connections_.at(id);
  pb::NodeToPlacement request;
  if (!frame.parse_into(request) || connection.get_unsent_bytes() > kMaxUnsentSpareBytes) {
    spare_connections_.erase(id);
    return;
  }
  const bool is_probe = request.has_probing_node_id();
  // Otherwise it follows a first report that was refused.
  if (!is_probe && !request.report().has_description()) return;
  election_->record_node_contact(NodeId(
      is_probe ? request.probing_node_id() : request.report().description().member().node_id()));
  if (!is_probe && is_serving()) {
    return leader_->add_node_connection(std::move(spare_connections_.extract(id).mapped()), frame);
  }
  pb::PlacementToNode reply;
  reply.set_is_not_leader(true);
  connection.send(reply);
}

}  // namespace bulkhead
