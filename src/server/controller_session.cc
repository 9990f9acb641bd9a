#include "server/controller_session.h"

#include <spdlog/spdlog.h>

#include "protocol/timing.h"

namespace bulkhead {
namespace {

// A rebuild leaves a volume whose tombstone has been displaced to the operator.
constexpr int kMaxRememberedTombstoneCount = 1024;

}  // namespace

ControllerSession::ControllerSession(Runtime& runtime, Network& network, LeaderOptions leader,
                                     Store& store, ReplicaTable& replicas, PeerLinks& peers,
                                     Lease& lease, pb::NodeDescription description,
                                     Handlers handlers)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      peers_(peers),
      lease_(lease),
      zone_(leader.zone),
      description_(std::move(description)),
      handlers_(std::move(handlers)),
      exit_connection_(runtime, network, [this] { return lease_.is_valid(runtime_.get_time()); }),
      heartbeats_(runtime, store.get_node_id(), kHeartbeatInterval, kSustainedHeartbeatRate,
                  [this](std::uint64_t number) { send_heartbeat(number); }),
      link_(runtime, network, std::move(leader),
            {.on_connecting = [this] { send_registration(false); },
             .on_frame = [this](const Frame& frame) { handle_frame(frame); },
             .on_disconnected = [this](const Status& status) { handle_disconnect(status); }}) {}

Status ControllerSession::start() {
  if (!durable_state_.ParseFromString(store_.get_node_metadata())) {
    return make_error(StatusCode::kDataLoss, "the node's state record is malformed");
  }
  // The controller would conclude that etcd has lost records, and adopt the other zone's volumes.
  if (!durable_state_.zone().empty() && durable_state_.zone() != zone_) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the disk belongs to zone {}, not {}; check data_path and zone",
                      durable_state_.zone(), zone_);
  }
  if (get_feature_level() > kNewestFeatureLevel) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the disk has feature level {} and this program supports level {}: upgrade it",
        durable_state_.feature_level(), to_number(kNewestFeatureLevel));
  }
  if (!durable_state_.has_end_position()) {
    durable_state_.set_end_position(store_.get_durable_position());
    store_.set_node_metadata(durable_state_.SerializeAsString());
  }
  state_ = durable_state_;
  if (durable_state_.has_unreplaced_losses()) replicas_.get_trust().inherit_rollback();
  link_.start();
  return {};
}

pb::DiskMark ControllerSession::get_mark() const {
  pb::DiskMark mark;
  mark.set_incarnation(durable_state_.incarnation());
  mark.set_position(durable_state_.has_end_position() ? durable_state_.end_position()
                                                      : store_.get_durable_position());
  return mark;
}

void ControllerSession::send_registration(bool includes_configs) {
  // Each registration of a node whose disk hangs would resume the zone's rebuild, and miss it
  // again.
  if (durable_state_.counter_floor() < state_.counter_floor())
    return run_after_flush([this, includes_configs] { send_registration(includes_configs); });
  pb::NodeToController message;
  pb::Register& registration = *message.mutable_registration();
  *registration.mutable_description() = description_;
  *registration.mutable_mark() = get_mark();
  registration.set_feature_level(state_.feature_level());
  registration.set_counter_floor(durable_state_.counter_floor());
  if (state_.has_zone_identity()) *registration.mutable_zone_identity() = state_.zone_identity();
  // A node without replicas is not asked for its configs.
  if (includes_configs || replicas_.get_replicas().empty()) {
    *registration.mutable_deleted_volume_ids() = state_.deleted_volume_ids();
  }
  *registration.mutable_hints() = state_.hints();
  registration.set_is_restart(!replicas_.get_trust().is_disk_verified());
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    registered_instance_ = std::max(registered_instance_, replica.get_instance());
    registration.add_volume_ids(id);
    registration.add_versions(replica.get_durable_version());
    if (registration.is_restart()) {
      registration.add_epochs(replica.get_config().epoch());
      registration.add_attachment_numbers(replica.get_config().attachment_number());
    }
    if (!includes_configs) continue;
    *registration.add_configs() = replica.get_config();
    if (replica.get_record().completed_epoch() != 0 && !replica.is_member()) {
      pb::CompleteCandidate& candidate = *registration.add_complete_candidates();
      candidate.set_volume_id(id);
      candidate.set_source_node_id(replica.get_record().source_node_id());
    }
    if (replica.is_sealed()) registration.add_sealed_volume_ids(id);
    if (!replica.is_checked()) registration.add_unchecked_volume_ids(id);
  }
  link_.send(message);
  link_.expect_frame();
}

void ControllerSession::handle_frame(const Frame& frame) {
  pb::ControllerToNode message;
  if (!frame.parse_into(message)) return link_.reconnect(absl::InternalError("malformed message"));
  if (!message.not_leader().refusal().empty())
    return handle_refusal(message.not_leader().refusal());
  if (message.has_not_leader()) return link_.redirect();
  if (message.has_registered()) handle_registered(message.registered());
  if (message.has_update()) handle_update(message.update());
  if (message.has_lease()) handle_lease(message.lease());
  if (message.has_holder_survey() || message.has_holder_list())
    handlers_.on_holder_message(message);
  if (message.has_copy_survey()) {
    pb::NodeToController reply;
    *reply.mutable_copy_survey_reply() = replicas_.get_trust().answer_survey(message.copy_survey());
    link_.send(reply);
  }
  if (message.has_witness_waiver()) replicas_.get_trust().apply_waiver(message.witness_waiver());
  if (message.has_placement_message() && is_registered_) {
    handlers_.on_placement_message(message.placement_message());
  }
}

bool ControllerSession::send_placement_message(std::string placement_message) {
  if (!is_registered_) return false;
  pb::NodeToController message;
  message.set_placement_message(std::move(placement_message));
  link_.send(message);
  return true;
}

void ControllerSession::handle_registered(const pb::Registered& registered) {
  if (registered.needs_configs()) return send_registration(true);
  if (registered.counter_floor() != 0) return store_counter_floor(registered.counter_floor());
  if (to_feature_level(registered.feature_level()) < kOldestFeatureLevel)
    return handle_refusal(kUpgradeAdvice);
  if (to_feature_level(registered.feature_level()) < to_feature_level(state_.feature_level())) {
    return handle_refusal(fmt::format(
        "the controller lacks the zone's feature level {}: upgrade it", state_.feature_level()));
  }
  last_refusal_.clear();
  link_.reset_backoff();
  link_.keep_spare_connections();
  exit_watch_delay_ = to_duration(registered.exit_watch_delay_ms());
  // A lease is valid only for the configs of its own connection.
  lease_ = {.excluded_volume_ids = {registered.unconfirmed_volume_ids().begin(),
                                    registered.unconfirmed_volume_ids().end()}};
  if (registered.is_rolled_back()) {
    spdlog::warn("this disk is older than the controller has seen it; its replicas are suspect");
  }
  replicas_.get_trust().set_previous_incarnation(registered.previous_incarnation());
  replicas_.get_trust().record_absent_peers(registered.absent_peers());
  replicas_.get_trust().set_disk_verified(registered.is_rolled_back(), lease_.excluded_volume_ids);
  for (const pb::VolumeConfig& config : registered.configs()) {
    replicas_.apply_config(config, ReplicaTable::ConfigSource::kController);
  }
  for (const NodeId node_id : convert_integers<NodeId>(registered.down_node_ids()))
    peers_.suspect_peer(node_id);

  // The log orders this after the suspect marks, so a crash cannot keep one without the other.
  state_.set_incarnation(registered.incarnation());
  state_.clear_end_position();
  state_.set_zone(zone_);
  state_.set_has_unreplaced_losses(replicas_.get_trust().settle_rollback());
  state_.set_feature_level(registered.feature_level());
  if (registered.has_zone_identity()) *state_.mutable_zone_identity() = registered.zone_identity();
  remember_tombstones(registered.configs());
  save_state();
  schedule_keepalive();
  run_after_flush([this] {
    keepalive_timer_.stop();
    spdlog::info("registered with the controller as node {:016x}, incarnation {}",
                 store_.get_node_id(), durable_state_.incarnation());
    is_registered_ = true;
    for (const auto& [id, replica] : replicas_.get_replicas()) update_replica(id);
    kept_copies_.restart_session();
    unreported_ids_.clear();
    for (const auto& [id, condition] : conditions_) unreported_ids_.insert(id);
    unreported_address_ = link_.get_client_address();
    query_unlisted_replicas();
    heartbeats_.start();
    handlers_.on_registered();
  });
}

// The first heartbeat waits for a flush, which may wait behind the tenants' writes. A node whose
// disk is hung stays silent, so that its primaries fail over.
void ControllerSession::schedule_keepalive() {
  keepalive_timer_.start(kHeartbeatInterval, [this] {
    schedule_keepalive();
    if (!is_operational(handlers_.check_health())) return;
    pb::NodeToController message;
    message.mutable_query();
    link_.send(message);
  });
}

// The disk may be a clone or another zone's, so it must not take its node's place with anyone else.
void ControllerSession::handle_refusal(const std::string& refusal) {
  if (std::exchange(last_refusal_, refusal) != refusal) {
    spdlog::error("this server cannot join zone {}: {}", zone_, refusal);
  }
  handlers_.on_refused();
  link_.redirect();
}

void ControllerSession::store_counter_floor(std::uint64_t counter_floor) {
  state_.set_counter_floor(std::max(state_.counter_floor(), counter_floor));
  save_state();
  send_registration(false);
}

// After a loss of etcd, they keep a node that missed a deletion from bringing the volume back.
bool ControllerSession::remember_tombstones(
    const google::protobuf::RepeatedPtrField<pb::VolumeConfig>& configs) {
  auto& ids = *state_.mutable_deleted_volume_ids();
  bool has_changed = false;
  for (const pb::VolumeConfig& config : configs) {
    if (!config.is_deleted() || std::ranges::count(ids, config.volume_id()) != 0) continue;
    if (ids.size() >= kMaxRememberedTombstoneCount) ids.erase(ids.begin());
    ids.Add(config.volume_id());
    has_changed = true;
  }
  return has_changed;
}

// The controller bounds their size. See HintTable.
bool ControllerSession::update_hints(const pb::ConfigUpdate& update) {
  absl::flat_hash_set<std::uint64_t> ids(update.released_hint_ids().begin(),
                                         update.released_hint_ids().end());
  for (const pb::VolumeConfig& hint : update.hints()) ids.insert(hint.volume_id());
  if (ids.empty()) return false;
  auto& hints = *state_.mutable_hints();
  const auto is_outdated = [&](const pb::VolumeConfig& hint) {
    return ids.contains(hint.volume_id());
  };
  hints.erase(std::remove_if(hints.begin(), hints.end(), is_outdated), hints.end());
  hints.MergeFrom(update.hints());
  return true;
}

void ControllerSession::save_standing_rejoin_rate(std::uint64_t rate) {
  state_.set_standing_rejoin_rate(rate);
  save_state();
}

void ControllerSession::save_relay_stopped(bool is_stopped) {
  state_.set_is_relay_stopped(is_stopped);
  save_state();
}

void ControllerSession::save_state() {
  store_.set_node_metadata(state_.SerializeAsString());
  store_.flush([this, state = state_] {
    durable_state_ = state;
    if (get_feature_level() >= FeatureLevel::kLevel4) replicas_.get_space().enable_credits();
    if (get_feature_level() >= FeatureLevel::kLevel5) kept_copies_.enable_segment_standbys();
    handlers_.on_state_stored();
  });
}

// A copy that began after Register was sent may have ended, and this node may have been replaced
// again, while the controller could not tell it. The answer precedes the first lease.
void ControllerSession::query_unlisted_replicas() {
  std::vector<PairId> ids;
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    if (replica.get_instance() > registered_instance_) ids.push_back(id);
  }
  if (!ids.empty()) query_configs(ids);
}

void ControllerSession::handle_update(const pb::ConfigUpdate& update) {
  const bool is_new_level = update.feature_level() > state_.feature_level();
  if (is_new_level) state_.set_feature_level(update.feature_level());
  const bool has_new_hints = update_hints(update);
  if (remember_tombstones(update.configs()) || has_new_hints || is_new_level) save_state();
  using enum VolumeHealth;
  SpaceManager& space = replicas_.get_space();
  for (const pb::VolumeConfig& config : update.configs())
    space.set_volume_health(PairId(config.volume_id()), kHealthy);
  for (const PairId id : convert_integers<PairId>(update.degraded_volume_ids()))
    space.set_volume_health(id, kDegraded);
  for (const PairId id : convert_integers<PairId>(update.unavailable_volume_ids()))
    space.set_volume_health(id, kUnavailable);
  for (const pb::VolumeConfig& config : update.configs()) {
    replicas_.apply_config(config, ReplicaTable::ConfigSource::kController);
    space.resolve_pending_eviction(PairId(config.volume_id()));
  }
  for (const NodeId node_id : convert_integers<NodeId>(update.down_node_ids()))
    peers_.suspect_peer(node_id);
  for (const NodeId node_id : convert_integers<NodeId>(update.up_node_ids()))
    peers_.retry_peer(node_id);
  replicas_.get_trust().record_absent_peers(update.absent_peers());
  for (const pb::KeptCopy& copy : update.discarded_copies()) {
    kept_copies_.discard_listed_copy(copy);
    update_replica(PairId(copy.volume_id()));
  }
  handlers_.on_update(update);
  const bool is_awaited = !update.configs().empty() || !update.discarded_copies().empty() ||
                          (update.down_node_ids().empty() && update.up_node_ids().empty());
  run_after_flush([this, number = update.number(), is_awaited] {
    applied_update_number_ = number;
    if (is_awaited) heartbeats_.schedule_send();
  });
}

void ControllerSession::handle_lease(const pb::Lease& lease) {
  const std::optional<Time> sent_at = heartbeats_.find_sending_time(lease.heartbeat_number());
  if (!sent_at || is_stopped_) return;
  if (exit_watch_delay_ != Duration::zero()) {
    exit_connection_.bind_session(
        {.address = link_.get_address(), .role = Role::kController, .zone = zone_},
        store_.get_node_id(), state_.incarnation(), std::exchange(exit_watch_delay_, {}));
  }
  handlers_.on_activity_interval(to_duration(lease.activity_interval_ms()));
  const bool was_valid = lease_.is_valid(runtime_.get_time());
  lease_.expires_at = std::max(lease_.expires_at, *sent_at + kLeaseTerm);
  const bool was_awaited = lease_.heartbeat_number < awaited_heartbeat_number_;
  lease_.heartbeat_number = std::max(lease_.heartbeat_number, lease.heartbeat_number());
  if (!was_valid) {
    handlers_.on_lease_regained();
  } else if (was_awaited) {
    handlers_.on_prompt_lease();
  }
}

// One request is outstanding at a time, so that a slow controller gets fewer. Its answer makes the
// reads that it does not cover ask again.
void ControllerSession::request_prompt_lease(std::uint64_t heartbeat_number) {
  awaited_heartbeat_number_ = std::max(awaited_heartbeat_number_, heartbeat_number);
  if (lease_.heartbeat_number >= prompt_heartbeat_number_ &&
      lease_.heartbeat_number < awaited_heartbeat_number_) {
    heartbeats_.schedule_send();
  }
}

void ControllerSession::handle_disconnect(const Status& status) {
  if (is_registered_) spdlog::warn("lost the controller: {}", get_message(status));
  connection_scope_.cancel();
  is_registered_ = false;
  applied_update_number_ = 0;
  keepalive_timer_.stop();
  exit_connection_.stop_connecting();
  heartbeats_.stop();
}

void ControllerSession::run_after_flush(Callback callback) {
  store_.flush(connection_scope_.wrap(std::move(callback)));
}

pb::ReplicaCondition ControllerSession::derive_condition(PairId id) const {
  pb::ReplicaCondition condition;
  condition.set_volume_id(id);
  const Replica* replica = replicas_.find_replica(id);
  if (const pb::VolumeConfig* missing = replicas_.get_space().find_missing_replica(id)) {
    condition.set_epoch(missing->epoch());
    condition.set_state(pb::ReplicaCondition::UNUSABLE);
  } else if (replica != nullptr) {
    condition.set_epoch(replica->get_epoch());
    if (replica->is_member()) condition.set_bad_block_count(replica->get_bad_block_count());
    if (replica->is_member()) condition.set_conflict_count(replicas_.count_conflicts(*replica));
    condition.set_is_relayed(replica->is_paired() && replica->is_relayed());
    if (replica->is_member() && !replicas_.get_trust().has_no_known_loss(*replica)) {
      condition.set_state(pb::ReplicaCondition::UNUSABLE);
    } else if (replica->is_awaiting_witness() && !replicas_.get_trust().is_trusted(*replica)) {
      condition.set_state(pb::ReplicaCondition::UNPROVEN);
    } else if (replica->is_member() && replica->is_in_outage()) {
      condition.set_state(pb::ReplicaCondition::LONE);
    }
  }
  return condition;
}

void ControllerSession::update_replica(PairId id) {
  if (kept_copies_.update_replica(id)) heartbeats_.schedule_send();
  const pb::ReplicaCondition condition = derive_condition(id);
  if (condition.state() == pb::ReplicaCondition::PAIRED && condition.bad_block_count() == 0 &&
      condition.conflict_count() == 0 && !condition.is_relayed()) {
    if (conditions_.erase(id) == 0) return;
  } else {
    const pb::ReplicaCondition old = std::exchange(conditions_[id], condition);
    if (old.state() == condition.state() && old.epoch() == condition.epoch() &&
        old.is_relayed() == condition.is_relayed()) {
      // A new count waits for the next regular heartbeat.
      if (old.bad_block_count() != condition.bad_block_count() ||
          old.conflict_count() != condition.conflict_count()) {
        unreported_ids_.insert(id);
      }
      return;
    }
  }
  unreported_ids_.insert(id);
  heartbeats_.schedule_send();
}

void ControllerSession::send_heartbeat(std::uint64_t number) {
  pb::NodeToController message;
  pb::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_number(number);
  *heartbeat.mutable_mark() = get_mark();
  heartbeat.set_applied_update_number(applied_update_number_);
  for (const PairId id : std::exchange(unreported_ids_, {})) {
    const auto found = conditions_.find(id);
    *heartbeat.add_conditions() = found != conditions_.end() ? found->second : derive_condition(id);
  }
  kept_copies_.fill_heartbeat(heartbeat);
  handlers_.fill_heartbeat(heartbeat);
  for (const PairId id : replicas_.get_space().list_undersized_ids())
    heartbeat.add_undersized_volume_ids(id);
  heartbeat.set_is_awaiting_space(replicas_.get_space().is_awaiting_space());
  encode_health(handlers_.check_health(), heartbeat);
  if (lease_.heartbeat_number < awaited_heartbeat_number_) {
    heartbeat.set_needs_prompt_lease(true);
    prompt_heartbeat_number_ = number;
  }
  heartbeat.set_is_stopped(is_stopped_);
  heartbeat.set_client_address(std::exchange(unreported_address_, {}));
  link_.send(message);
  link_.expect_frame();
}

void ControllerSession::record_clean_stop() {
  replicas_.get_trust().record_clean_stop(state_.incarnation());
}

void ControllerSession::announce_stop() {
  is_stopped_ = true;
  lease_ = {};
  if (is_registered_) heartbeats_.start();
}

void ControllerSession::send_proposal(const pb::Proposal& proposal) {
  pb::NodeToController message;
  *message.mutable_proposal() = proposal;
  if (is_registered_) link_.send(message);
}

void ControllerSession::query_configs(const std::vector<PairId>& ids) {
  pb::NodeToController message;
  message.mutable_query()->mutable_volume_ids()->Add(ids.begin(), ids.end());
  if (is_registered_) link_.send(message);
}

}  // namespace bulkhead
