#include "controller/controller.h"

#include "controller/state/etcd_keys.h"

namespace bulkhead {

Controller::Controller(Runtime& runtime, Network& network, Etcd& etcd, ControllerOptions options)
    : runtime_(runtime),
      network_(network),
      etcd_(etcd),
      options_(std::move(options)),
      admin_server_(runtime,
                    {.is_leader = [this] { return is_serving() || election_->is_etcd_full(); },
                     .on_call = std::bind_front(&Controller::handle_call, this)}),
      node_listener_(runtime, [this](NodeId id, bool is_in_session) {
        election_->record_node_contact(id);
        if (is_in_session) fallback_issuer_->record_node_contact(id);
      }) {}

Status Controller::start() {
  BULKHEAD_ASSIGN_OR_RETURN(
      listener, network_.listen(options_.address, std::bind_front(&Controller::accept, this)));
  listener_ = std::move(listener);
  follower_ = std::make_unique<VolumeFollower>(runtime_, etcd_);
  election_ = std::make_unique<LeaderElection>(
      runtime_, etcd_, kControllerElectionPrefix, options_.name,
      LeaderElection::Handlers{.on_elected = [this] { start_term(); },
                               .on_deposed = [this] { end_term(); },
                               .network = &network_,
                               .awaits_feature_level = true});
  feature_level_monitor_.emplace(
      runtime_, etcd_, kControllerSupportPrefix + options_.name,
      [this](FeatureLevel level) { election_->set_feature_level(level); });
  start_fallback_issuer();
  return {};
}

void Controller::start_fallback_issuer() {
  fallback_issuer_.emplace(
      runtime_, network_, etcd_, options_.name,
      FallbackIssuer::Handlers{
          .may_lead = [this] { return is_serving(); },
          .list_node_ids = std::bind_front(&NodeListener::list_node_ids, &node_listener_),
          .send_message = std::bind_front(&NodeListener::send_placement_message, &node_listener_)});
  node_listener_.set_tunnel_handlers(
      {.on_message = std::bind_front(&FallbackIssuer::handle_message, &*fallback_issuer_),
       .on_closed = std::bind_front(&FallbackIssuer::close_tunnel, &*fallback_issuer_)});
}

void Controller::stop(Callback on_stopped) {
  listener_.reset();
  election_->stop(std::move(on_stopped));
}

bool Controller::is_serving() const {
  return term_ && term_->is_ready() && election_->is_active_leader();
}

void Controller::accept(std::unique_ptr<Connection> connection) {
  const Identity& peer = connection->get_peer();
  if (peer.role == Role::kApi || peer.role == Role::kAgent) {
    admin_server_.accept(std::move(connection));
  } else if (peer.role == Role::kServer && peer.zone == options_.zone) {
    node_listener_.accept(std::move(connection));
  }
}

// While etcd is full there may be no leader, so a standby names the cause too.
void Controller::handle_call(const AdminCallPointer& call) {
  // Only an API of 0.2.0 sends such a quota. Its deletions would be taken for purges.
  if (call->get_request().has_quota() && !call->get_request().quota().has_limit_ceilings()) {
    return call->send_reply(make_error(StatusCode::kFailedPrecondition,
                                       "this API instance is refused: {}", kUpgradeAdvice));
  }
  const bool is_locate = call->get_request().has_locate_volume();
  if (is_serving() && (is_locate || !election_->is_etcd_full())) return term_->handle_call(call);
  // An attached client must keep trying.
  call->send_reply(
      make_error(is_locate ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition,
                 "the etcd of zone {} is full: an operator must run `bulkhead etcd defragment`",
                 options_.zone));
}

void Controller::start_term() {
  node_listener_.set_refusing(false);
  etcd_.set_minimum_revision(election_->get_fence().mod_revision);
  term_ = std::make_unique<LeaderTerm>(runtime_, network_, etcd_, *election_, node_listener_,
                                       LeaderOptions{.addresses = options_.placement_addresses,
                                                     .role = Role::kPlacement,
                                                     .zone = options_.zone},
                                       std::move(follower_), options_.backlog_queue_size,
                                       options_.max_clones_per_holder, options_.zone_identity);
}

void Controller::end_term() {
  admin_server_.disconnect_clients();
  node_listener_.stop();
  etcd_.set_minimum_revision(0);
  follower_ = std::make_unique<VolumeFollower>(runtime_, etcd_);
  term_->pass_volumes_to(*follower_);
  term_.reset();
}

}  // namespace bulkhead
