#include "tools/controller_scale/synthetic_server.h"

#include "common/check.h"
#include "protocol/feature_level.h"

namespace bulkhead {
namespace {

// Of the volumes, these have rates in their activity reports.
constexpr std::uint64_t kVolumesPerBusyWriter = 5;

pb::NodeDescription describe_server(std::size_t index, std::size_t controller_count) {
  pb::NodeDescription description;
  pb::Member& member = *description.mutable_member();
  member.set_node_id(kFirstNodeId + index);
  member.set_server_name(fmt::format("synthetic-{}", index));
  // Nothing connects to these.
  member.set_address(member.server_name() + ".invalid:7000");
  member.set_recovery_address(member.server_name() + ".invalid:7100");
  const std::size_t domain_index = get_domain_index(kFirstNodeId + index);
  description.set_rack(
      fmt::format("rack-{}-{}", domain_index, index / (kDomainCount * kServersPerRack)));
  description.set_domain(fmt::format("domain-{}", domain_index));
  description.set_supported_feature_level(to_number(kNewestFeatureLevel));
  description.set_controller_count(controller_count);
  description.set_capacity_bytes(16 * kTiB);
  description.set_bandwidth_bytes_per_second(1'250'000'000);
  return description;
}

}  // namespace

SyntheticServer::SyntheticServer(EventLoop& loop, Network& network, const Options& options,
                                 std::size_t index, FleetContext& fleet)
    : loop_(loop),
      fleet_(fleet),
      counters_(fleet.counters),
      watches_exit_(options.watches_exit),
      description_(describe_server(index, options.controller.addresses.size())),
      exit_connection_(loop, network, [this] { return lease_expires_at_ > loop_.get_time(); }),
      controller_(loop, network, options.controller,
                  {.on_connecting = [this] { send_registration(); },
                   .on_frame = [this](const Frame& frame) { handle_controller_frame(frame); },
                   .on_disconnected =
                       [this](const Status& status) {
                         if (lease_expires_at_)
                           counters_.controller_session_ends.record_end(status);
                         end_controller_session();
                       }}),
      heartbeats_(loop, NodeId(loop.get_random()), kHeartbeatInterval, kSustainedHeartbeatRate,
                  [this](std::uint64_t) { send_heartbeat(); }),
      flush_timer_(loop),
      reporter_(loop, network, options.placement, description_, counters_,
                {.fill_report = std::bind_front(&SyntheticServer::fill_report, this),
                 .describe_pair = std::bind_front(&SyntheticServer::describe_pair, this),
                 .list_pair_ids = std::bind_front(&SyntheticServer::list_pair_ids, this),
                 .on_grant_changed = std::bind_front(&SyntheticServer::update_copy, this),
                 .on_eviction = std::bind_front(&SyntheticServer::remove_candidate, this)}) {}

void SyntheticServer::start() {
  fleet_.are_running[get_node_id() - kFirstNodeId] = is_running_ = true;
  controller_.start();
  reporter_.start();
}

void SyntheticServer::stop() {
  freeze();
  controller_.stop();
  reporter_.stop();
}

void SyntheticServer::freeze() {
  fleet_.are_running[get_node_id() - kFirstNodeId] = is_running_ = false;
  end_controller_session();
  reporter_.freeze();
  std::vector<PairId> ids;
  for (const auto& [id, copy] : copies_) ids.push_back(id);
  for (const PairId id : ids) end_copy(id);
}

void SyntheticServer::set_link_fault(const LinkFault& fault) {
  link_fault_ = fault;
  if (is_running_) update_degradations();
}

std::int64_t SyntheticServer::count_primaries() const {
  return std::ranges::count_if(replicas_,
                               [](const auto& entry) { return entry.second.is_primary; });
}

std::int64_t SyntheticServer::count_pairs_with_domain(std::size_t domain_index) const {
  return std::ranges::count_if(replicas_, [&](const auto& entry) {
    return get_domain_index(entry.second.peer_id) == domain_index;
  });
}

void SyntheticServer::send_registration() {
  if (!is_running_) return;
  pb::NodeToController message;
  pb::Register& registration = *message.mutable_registration();
  *registration.mutable_description() = description_;
  *registration.mutable_mark() = heartbeat_.mark();
  registration.set_feature_level(feature_level_);
  for (const auto& [id, replica] : replicas_) {
    registration.add_volume_ids(id);
    registration.add_versions(replica.version);
  }
  controller_.send(message);
  controller_.expect_frame();
}

void SyntheticServer::handle_controller_frame(const Frame& frame) {
  if (!is_running_) return;
  pb::ControllerToNode message;
  BULKHEAD_CHECK(frame.parse_into(message));
  if (message.has_not_leader()) return controller_.redirect();
  if (message.has_lease()) return handle_lease(message.lease());
  const pb::Registered& registered = message.registered();
  const pb::ConfigUpdate& update = message.update();
  feature_level_ = std::max({feature_level_, registered.feature_level(), update.feature_level()});
  if (to_feature_level(feature_level_) >= FeatureLevel::kLevel4) reporter_.enable_changes();
  if (message.has_registered()) {
    BULKHEAD_CHECK(!registered.needs_configs() && !registered.is_rolled_back());
    controller_.reset_backoff();
    has_reported_idle_pairs_ = false;
    activity_due_at_ = loop_.get_time() + draw_jitter(loop_, activity_interval_);
    controller_.keep_spare_connections();
    if (watches_exit_) exit_watch_delay_ = to_duration(registered.exit_watch_delay_ms());
    heartbeat_.mutable_mark()->set_incarnation(registered.incarnation());
    heartbeat_.clear_conditions();
    for (const auto& [id, replica] : replicas_) {
      if (replica.degraded_at) add_condition(id, replica);
    }
    down_peer_ids_.clear();
    is_registered_ = true;
    heartbeats_.start();
  }
  for (const auto* ids : {&registered.down_node_ids(), &update.down_node_ids()}) {
    // It is only a hint, which a real server checks on its link.
    for (const NodeId id : convert_integers<NodeId>(*ids)) {
      if (!fleet_.are_running.at(id - kFirstNodeId)) down_peer_ids_.insert(id);
    }
  }
  for (const NodeId id : convert_integers<NodeId>(update.up_node_ids())) down_peer_ids_.erase(id);
  for (const pb::VolumeConfig& config : registered.configs()) apply_config(config);
  for (const pb::VolumeConfig& config : update.configs()) apply_config(config);
  if (message.has_registered() || !update.down_node_ids().empty() || !update.up_node_ids().empty())
    update_degradations();
  heartbeat_.set_applied_update_number(update.number());
  if (!update.configs().empty()) heartbeats_.schedule_send();
}

void SyntheticServer::handle_lease(const pb::Lease& lease) {
  if (exit_watch_delay_ != Duration::zero()) {
    exit_connection_.bind_session(
        {.address = controller_.get_address(), .role = Role::kController, .zone = "a"},
        get_node_id(), heartbeat_.mark().incarnation(), std::exchange(exit_watch_delay_, {}));
  }
  activity_interval_ = to_duration(lease.activity_interval_ms());
  if (!lease_expires_at_) {
    ++counters_.leased_count;
    ++counters_.first_lease_count;
  } else if (*lease_expires_at_ < loop_.get_time()) {
    ++counters_.lease_lapse_count;
  }
  lease_expires_at_ =
      heartbeat_times_.at(lease.heartbeat_number() % heartbeat_times_.size()) + kLeaseTerm;
}

bool SyntheticServer::can_reach(NodeId peer_id) const {
  return !down_peer_ids_.contains(peer_id) && !link_fault_.affects_server(peer_id) &&
         !link_fault_.affects_server(get_node_id());
}

void SyntheticServer::update_degradations() {
  std::vector<std::uint64_t> ids;
  for (auto& [id, replica] : replicas_) {
    update_degradation(id, replica);
    if (replica.degraded_at) ids.push_back(replica.peer_id);
  }
  std::vector<PairId> broken_ids;
  for (const auto& [id, copy] : copies_) {
    if (can_reach(copy.target_id) || copy.step == Copy::Step::kSealed) continue;
    ids.push_back(copy.target_id);
    broken_ids.push_back(id);
  }
  for (const PairId id : broken_ids) report_unreachable_target(id);
  std::ranges::sort(ids);
  unreachable_ids_.assign(ids.begin(), std::unique(ids.begin(), ids.end()));
}

void SyntheticServer::update_degradation(PairId id, Replica& replica) {
  const auto copy = copies_.find(id);
  const bool is_degraded = !can_reach(replica.peer_id) ||
                           (copy != copies_.end() && copy->second.step == Copy::Step::kSealed);
  if (is_degraded == replica.degraded_at.has_value()) return;
  replica.degraded_at = is_degraded ? std::optional(loop_.get_time()) : std::nullopt;
  replica.recorded_phases = 0;
  record_phase(Phase::kDetection, replica);
  add_condition(id, replica);
  heartbeats_.schedule_send();
  reporter_.mark_changed(id, /*is_urgent=*/true);
  update_copy(id);
}

void SyntheticServer::add_condition(PairId id, const Replica& replica) {
  pb::ReplicaCondition& condition = *heartbeat_.add_conditions();
  condition.set_volume_id(id);
  condition.set_epoch(replica.epoch);
  condition.set_state(replica.degraded_at ? pb::ReplicaCondition::LONE
                                          : pb::ReplicaCondition::PAIRED);
}

void SyntheticServer::record_phase(Phase phase, Replica& replica) {
  const auto index = static_cast<std::size_t>(phase);
  if (!replica.degraded_at || (replica.recorded_phases >> index & 1) != 0) return;
  replica.recorded_phases |= 1 << index;
  phase_times_.at(index).push_back(loop_.get_time());
}

void SyntheticServer::end_controller_session() {
  is_registered_ = false;
  exit_connection_.stop_connecting();
  heartbeats_.stop();
  flush_timer_.stop();
  heartbeat_flushed_at_.reset();
  if (std::exchange(lease_expires_at_, std::nullopt)) --counters_.leased_count;
}

void SyntheticServer::apply_config(const pb::VolumeConfig& config) {
  const PairId id(config.volume_id());
  const bool is_primary = config.primary().node_id() == get_node_id();
  if (!is_primary && config.mirror().node_id() != get_node_id()) return remove_replica(id);
  const auto [entry, is_new] = replicas_.try_emplace(id);
  Replica& replica = entry->second;
  if (config.version() <= replica.version) return;
  const NodeId peer_id((is_primary ? config.mirror() : config.primary()).node_id());
  if (is_new) {
    ++counters_.replica_count;
    provisioned_bytes_ += config.size_bytes();
    if (candidates_.contains(id)) {
      remove_candidate(id);
      phase_times_[static_cast<std::size_t>(Phase::kDelivery)].push_back(loop_.get_time());
      ++counters_.cutover_count;
    }
  } else if (peer_id != replica.peer_id) {
    record_phase(Phase::kCommit, replica);
  } else if (is_primary && !replica.is_primary) {
    record_phase(Phase::kFailover, replica);
    ++counters_.promotion_count;
  }
  if (!is_new && is_primary && !replica.is_primary) ++counters_.new_primary_count;
  // A later epoch lifts the seal, and the copy must seal again.
  if (const auto copy = copies_.find(id); copy != copies_.end() && config.epoch() > replica.epoch &&
                                          copy->second.step == Copy::Step::kSealed) {
    end_copy(id);
  }
  replica.version = config.version();
  replica.epoch = Epoch(config.epoch());
  replica.peer_id = peer_id;
  replica.size_bytes = config.size_bytes();
  replica.segmented_volume_id = config.placement_rules().segmented_volume_id();
  replica.is_primary = is_primary;
  reporter_.mark_changed(id, /*is_urgent=*/replica.degraded_at.has_value());
  update_degradation(id, replica);
  update_copy(id);
}

void SyntheticServer::remove_replica(PairId id) {
  const auto entry = replicas_.extract(id);
  if (!entry) return;
  --counters_.replica_count;
  provisioned_bytes_ -= entry.mapped().size_bytes;
  end_copy(id);
  reporter_.mark_changed(id, /*is_urgent=*/entry.mapped().degraded_at.has_value());
}

void SyntheticServer::send_heartbeat() {
  heartbeat_.set_number(heartbeat_.number() + 1);
  heartbeat_.mutable_mark()->set_position(heartbeat_.number());  // As if the disk were busy.
  heartbeat_times_.at(heartbeat_.number() % heartbeat_times_.size()) = loop_.get_time();
  pb::NodeToController message;
  *message.mutable_heartbeat() = heartbeat_;
  heartbeat_.clear_conditions();
  report_activity(*message.mutable_heartbeat());
  controller_.send(message);
  controller_.expect_frame();
  // Frames leave at the end of the loop's iteration, which all servers of the thread share.
  flush_timer_.start(Duration::zero(), [this] { record_heartbeat_gap(); });
}

// Like ActivityReporter: every primary once in a session, and then the busy ones.
void SyntheticServer::report_activity(pb::Heartbeat& heartbeat) {
  if (loop_.get_time() < activity_due_at_) return;
  activity_due_at_ = loop_.get_time() + activity_interval_;
  const bool skips_idle_pairs = std::exchange(has_reported_idle_pairs_, true);
  for (const auto& [id, replica] : replicas_) {
    const bool is_active = id % kVolumesPerBusyWriter == 0 && !replica.degraded_at;
    if (!replica.is_primary || (skips_idle_pairs && !is_active)) continue;
    pb::PairActivity& activity = *heartbeat.add_activities();
    activity.set_pair_id(id);
    activity.set_stored_bytes(replica.size_bytes);
    if (!is_active) continue;
    activity.mutable_rates()->set_write_iops(100);
    activity.mutable_rates()->set_write_bytes_per_second(100 * kBlockSize);
    activity.mutable_rates()->set_write_wait(0.1F);
  }
}

void SyntheticServer::record_heartbeat_gap() {
  const Time now = loop_.get_time();
  const Duration gap = now - std::exchange(heartbeat_flushed_at_, now).value_or(now);
  Duration longest = counters_.longest_heartbeat_gap;
  while (gap > longest && !counters_.longest_heartbeat_gap.compare_exchange_weak(longest, gap)) {
  }
}

}  // namespace bulkhead
