#include "controller/nodes/node_service.h"

#include <spdlog/spdlog.h>

#include "common/injected_bug.h"
#include "controller/nodes/node_admission.h"
#include "controller/rebuild/config_order.h"
#include "controller/state/completion_counter.h"
#include "controller/status/event_recording.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/volume_policy.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMarkWriteInterval = 10s;
constexpr std::uint32_t kMarkGroupCount = 10;
// Renewals can wait, and every leadership check costs etcd processor time.
constexpr Duration kRenewalBatchInterval = 200ms;
constexpr Duration kUrgentLeaseRemainder = 450ms;
// In a large zone, sending leases is most of the leader's work. It renews at every second
// heartbeat, and sooner after it.
constexpr std::size_t kLargeZoneNodeCount = 2000;
constexpr Duration kLargeZoneLeaseRemainder = 625ms;
constexpr Duration kLargeZoneBatchInterval = 50ms;
// The reads of a lone primary wait for a lease each. These bound what they cost etcd and the
// leader.
constexpr Duration kPromptLeaseInterval = 4ms;
constexpr Duration kPromptLeaseIntervalPerNode = 20us;
// Limits the handshakes for ExitWatch to 100 a second, in a zone of any size.
constexpr std::size_t kExitWatchDelayMsPerNode = 10;
constexpr Duration kRefusalThreshold = 1250ms;
constexpr Duration kEtcdStallThreshold = 750ms;

// The pairs whose records the handling of `heartbeat` reads.
std::vector<VolumeId> list_named_ids(const pb::Heartbeat& heartbeat) {
  std::vector<VolumeId> ids;
  for (const pb::ReplicaCondition& condition : heartbeat.conditions()) {
    if (condition.state() != pb::ReplicaCondition::PAIRED) ids.emplace_back(condition.volume_id());
  }
  for (const pb::PairActivity& report : heartbeat.activities()) ids.emplace_back(report.pair_id());
  return ids;
}

}  // namespace

NodeService::NodeService(Runtime& runtime, const Network& network, LeaderElection& election,
                         ZoneState& zone, NodeListener& listener, Handlers handlers)
    : runtime_(runtime),
      network_(network),
      election_(election),
      zone_(zone),
      listener_(listener),
      handlers_(std::move(handlers)),
      detector_(runtime.get_time()),
      tick_timer_(runtime),
      mark_timer_(runtime) {}

void NodeService::start() {
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (!node.record.is_replaced()) {
      get_session(id);
    } else if (node.record.is_unreported()) {
      handlers_.on_late_report();
    }
  }
  tick_timer_.start(FailureDetector::kTickInterval, [this] { run_tick(); });
  store_some_marks();
  listener_.start({.admit_node = std::bind_front(&NodeService::check_registration, this),
                   .on_register = std::bind_front(&NodeService::handle_register, this),
                   .on_message = std::bind_front(&NodeService::handle_message, this),
                   .on_closed = std::bind_front(&NodeService::handle_closed, this),
                   .on_exited = std::bind_front(&NodeService::handle_exited, this)});
}

SessionState NodeService::Session::get_state() const {
  switch (phase) {
    case Phase::kDisconnected:
      return SessionState::kDisconnected;
    case Phase::kRegistering:
    case Phase::kRegistered:
      return SessionState::kRegistering;
    case Phase::kActive:
      return SessionState::kActive;
    case Phase::kStopped:
      return SessionState::kExited;
  }
  return SessionState::kDisconnected;
}

NodeService::Session& NodeService::get_session(NodeId id) {
  Session*& session = sessions_by_id_[id];
  if (session == nullptr) session = &sessions_.emplace_back(runtime_, zone_, id);
  return *session;
}

bool NodeService::is_large_zone() const { return sessions_.size() >= kLargeZoneNodeCount; }

void NodeService::retire_node(NodeId id, Callback on_stored) {
  zone_.nodes.get_node(id).record.set_is_removed(true);
  take_out_of_service(id, std::move(on_stored));
}

void NodeService::take_out_of_service(NodeId id, Callback on_stored) {
  listener_.disconnect_node(id);
  Session& session = get_session(id);
  session.node.record.set_is_replaced(true);
  zone_.nodes.store_record(id, [this, &session, on_stored = std::move(on_stored)]() mutable {
    announce_absence(session.node.get_id());
    if (on_stored) on_stored();
    if (session.node.record.is_unreported()) handlers_.on_late_report();
  });
  set_liveness(session, Liveness::kDown);
}

void NodeService::announce_feature_level() {
  for (Session& session : sessions_) session.channel.push_feature_level();
}

Time NodeService::get_synchronized_at() const {
  Time earliest = runtime_.get_time();
  for (const Session& session : sessions_) {
    if (zone_.nodes.is_in_service(session.node.get_id())) {
      earliest = std::min(earliest, session.channel.get_synchronized_at());
    }
  }
  return earliest;
}

Status NodeService::check_registration(const pb::Register& registration) {
  Status status = admit_node(zone_, registration);
  if (status.ok()) return is_superseded(registration) ? absl::UnavailableError("") : Status();
  if (!is_registered_elsewhere(zone_, registration)) return status;
  // The original registers again. Its new incarnation exposes the clone even while it is down.
  const NodeId id(registration.description().member().node_id());
  if (const Session& session = get_session(id);
      session.phase == Phase::kActive && registration.mark().incarnation() >= session.incarnation) {
    listener_.disconnect_node(id);
  }
  return status;
}

// A Register on a connection that its node has abandoned can be handled after a later one. A disk
// that was rolled back has a lower mark too, but then its earlier session is silent.
bool NodeService::is_superseded(const pb::Register& registration) const {
  const auto found = sessions_by_id_.find(NodeId(registration.description().member().node_id()));
  if (found == sessions_by_id_.end()) return false;
  const Session& session = *found->second;
  const bool is_live = session.phase == Phase::kRegistering ||
                       ((session.phase == Phase::kRegistered || session.phase == Phase::kActive) &&
                        detector_.get_running_time() - session.last_heartbeat_at < kLeaseTerm);
  return is_live && is_lower_mark(registration.mark(), session.node.record.mark());
}

void NodeService::handle_register(Connection& connection, pb::Register registration) {
  const pb::Member& member = registration.description().member();
  const NodeId id(member.node_id());
  Session& session = get_session(id);
  NodeState& node = session.node;
  session.channel.close();
  session.phase = Phase::kDisconnected;
  const bool is_unknown =
      node.record.issued_incarnation() == 0 && registration.mark().incarnation() != 0;
  if (node.record.is_unreported() || (is_unknown && zone_.is_rebuild_unaccepted)) {
    return handlers_.on_late_report();
  }
  if (is_ahead_of_etcd(node, registration)) {
    spdlog::error("server {} has seen changes that etcd lacks", member.server_name());
    return handlers_.on_lost_records();
  }

  node.has_registered = true;
  pb::Registered registered;
  registered.set_is_rolled_back(is_lower_mark(registration.mark(), node.record.mark()) &&
                                !is_bug_injected("skip_rollback_check"));
  session.is_rolled_back = registered.is_rolled_back();
  const bool has_moved = !has_same_addresses(node.get_member(), member);
  for (const NodeId replaced_id : zone_.nodes.update_description(registration.description())) {
    spdlog::warn("server {} has a new disk; node {:016x} is replaced", member.server_name(),
                 replaced_id);
    take_out_of_service(replaced_id);
  }
  if (has_moved) push_to_peers(id);

  node.raise_mark(registration.mark());
  registered.set_previous_incarnation(node.record.issued_incarnation());
  node.record.set_issued_incarnation(node.record.issued_incarnation() + 1);
  if (session.incarnation == 0 && ++registered_count_ == sessions_.size() / 2 + 1)
    detector_.shorten_first_grace();
  session.incarnation = node.record.issued_incarnation();
  if (registration.is_restart()) node.record.set_start_incarnation(session.incarnation);
  session.phase = Phase::kRegistering;
  detector_.record_registration();
  registered.set_incarnation(session.incarnation);
  registered.set_exit_watch_delay_ms(kExitWatchDelayMsPerNode * sessions_.size());
  const bool is_restart = registration.is_restart();
  CompletionCounter prerequisites([this, &session, &connection, registered = std::move(registered),
                                   registration = std::move(registration)]() mutable {
    if (session.phase != Phase::kRegistering || session.incarnation != registered.incarnation()) {
      return;
    }
    session.phase = Phase::kRegistered;
    session.last_heartbeat_at = detector_.get_sending_time();
    session.channel.open(connection, registration, std::move(registered));
  });
  // The write also proves that the marks were compared by the current leader.
  zone_.nodes.store_record(id, prerequisites.add_callback());
  if (is_restart) handlers_.settle_proposals(id, prerequisites.add_callback());
  prerequisites.finish();
}

bool NodeService::is_ahead_of_etcd(const NodeState& node, const pb::Register& registration) const {
  if (registration.mark().incarnation() > node.record.issued_incarnation()) return true;
  if (to_feature_level(registration.feature_level()) > zone_.feature_level) return true;
  // A rebuild has ended without this node, which may have the only configs of some volumes.
  if (node.record.is_removed() &&
      registration.mark().incarnation() > node.record.mark().incarnation() &&
      registration.mark().incarnation() < node.record.issued_incarnation() &&
      std::ranges::any_of(registration.volume_ids(), [this](std::uint64_t id) {
        return zone_.volumes.find(VolumeId(id)) == nullptr;
      })) {
    return true;
  }
  // Calls and failovers may have raised a restored record's version before this node started.
  const auto is_later = [this](const pb::VolumeConfig& config) {
    const pb::VolumeRecord* record =
        zone_.volumes.find_committed_record(VolumeId(config.volume_id()));
    // An unconfirmed record is known to be outdated, and its rebuild asks all nodes again.
    return record != nullptr && !record->is_unconfirmed() &&
           (config.version() > record->version() || config.epoch() > record->epoch() ||
            has_later_attachment(config, *record));
  };
  if (std::ranges::any_of(registration.hints(), is_later)) return true;
  if (registration.epochs().empty() && zone_.volumes.has_current_versions(registration))
    return false;
  const int count = std::min(registration.volume_ids_size(), registration.versions_size());
  zone_.volumes.prefetch_listed_records(registration);
  pb::VolumeConfig config;
  for (int index = 0; index < count; ++index) {
    config.set_volume_id(registration.volume_ids(index));
    config.set_version(registration.versions(index));
    config.set_epoch(index < registration.epochs_size() ? registration.epochs(index) : 0);
    config.set_attachment_number(index < registration.attachment_numbers_size()
                                     ? registration.attachment_numbers(index)
                                     : 0);
    if (is_later(config)) return true;
  }
  return false;
}

void NodeService::handle_message(NodeId id, const pb::NodeToController& message) {
  Session& session = get_session(id);
  if (session.phase != Phase::kRegistered && session.phase != Phase::kActive) return;
  session.channel.set_silent(false);
  if (message.has_heartbeat()) return handle_heartbeat(session, message.heartbeat());
  // Until its first heartbeat, a node whose flush is slow sends empty queries.
  if (session.phase == Phase::kRegistered) session.last_heartbeat_at = detector_.get_running_time();
  if (message.has_proposal()) return handlers_.on_proposal(id, message.proposal());
  if (message.has_holder_request())
    return holder_surveyor_.handle_request(id, message.holder_request());
  if (message.has_holder_survey())
    return holder_surveyor_.handle_answer(id, message.holder_survey());
  if (message.has_copy_survey_reply())
    return handlers_.on_survey_reply(id, message.copy_survey_reply());
  for (const VolumeId volume_id : convert_integers<VolumeId>(message.query().volume_ids())) {
    session.channel.push_config(volume_id);
  }
}

bool NodeService::try_send(NodeId id, const pb::ControllerToNode& message) {
  const auto session = sessions_by_id_.find(id);
  return session != sessions_by_id_.end() && session->second->channel.try_send(message);
}

void NodeService::handle_heartbeat(Session& session, const pb::Heartbeat& heartbeat) {
  NodeState& node = session.node;
  if (heartbeat.mark().incarnation() != session.incarnation) {
    spdlog::warn("server {} sent a heartbeat with incarnation {}, expected {}",
                 node.get_member().server_name(), heartbeat.mark().incarnation(),
                 session.incarnation);
    return listener_.disconnect_node(node.get_id());
  }
  const Time now = runtime_.get_time();
  const bool is_first = std::exchange(session.phase, Phase::kActive) == Phase::kRegistered;
  session.last_heartbeat_at = detector_.get_running_time();
  node.raise_mark(heartbeat.mark());
  if (heartbeat.is_disk_unlinked()) {
    const std::string& name = node.get_member().server_name();
    zone_.notices.post_notice(
        "disk of " + name,
        fmt::format("A data file of server {} has been deleted. Do not stop that server until its "
                    "volumes have been copied to others.",
                    name));
  }
  if (is_first) store_mark(node);
  // Only a heartbeat shows that the Register was not from an abandoned connection.
  if (std::exchange(session.is_rolled_back, false)) {
    spdlog::warn("the disk of server {} is older than it was; its replicas are suspect",
                 node.get_member().server_name());
  }
  if (heartbeat.is_stopped()) {
    record_exit(session);
    session.phase = Phase::kStopped;
    set_liveness(session, Liveness::kDown);
    session.channel.handle_acknowledgement(heartbeat.applied_update_number());
    return session.channel.release_lease();
  }

  const Time lease_expiry = is_first ? now : session.channel.get_lease_expiry();
  if (heartbeat.needs_prompt_lease()) schedule_prompt_leases(now);
  if (!is_large_zone() || heartbeat.needs_prompt_lease() ||
      lease_expiry < now + kLargeZoneLeaseRemainder) {
    session.lease_request = {node.get_id(), session.incarnation, heartbeat.number(), now};
  }
  session.is_lease_expiring = lease_expiry < now + kUrgentLeaseRemainder;
  if (is_first) {
    node.conditions.clear();
    node.bad_block_counts.clear();
    node.conflict_counts.clear();
    node.relayed_ids.clear();
    session.has_direct_connection =
        !heartbeat.client_address().empty() &&
        heartbeat.client_address() == session.channel.get_client_address();
  }
  resigning_node_count_ += (heartbeat.is_resigning() ? 1 : 0) - (node.is_resigning() ? 1 : 0);
  const NodeHealth previous_health = std::exchange(node.reported_health, decode_health(heartbeat));
  zone_.volumes.prefetch_records(list_named_ids(heartbeat));
  const std::vector<VolumeId> changed_ids = update_conditions(node, heartbeat);
  record_purged_copies(zone_, node, heartbeat);
  if (update_kept_copies(node, heartbeat, is_first)) zone_.nodes.store_record(node.get_id());
  for (const auto& report : heartbeat.activities()) record_activity(zone_, node.get_id(), report);
  zone_.snapshots.apply_heartbeat(node.get_id(), heartbeat, is_first);
  zone_.snapshot_usages.apply_heartbeat(node.get_id(), heartbeat, is_first);
  node.is_awaiting_space = heartbeat.is_awaiting_space();
  node.undersized_ids.clear();
  for (const std::uint64_t id : heartbeat.undersized_volume_ids()) node.undersized_ids.emplace(id);
  if (!node.is_up()) {
    set_liveness(session, Liveness::kUp);
  } else if (is_first || previous_health != node.reported_health) {
    report_node_changed(node.get_id());
  } else {
    for (const VolumeId id : changed_ids) handlers_.on_member_changed(id);
  }
  session.channel.handle_acknowledgement(heartbeat.applied_update_number());
}

std::vector<VolumeId> NodeService::update_conditions(NodeState& node,
                                                     const pb::Heartbeat& heartbeat) {
  using Condition = pb::ReplicaCondition;
  std::vector<VolumeId> changed_ids;
  for (const Condition& condition : heartbeat.conditions()) {
    const VolumeId id(condition.volume_id());
    const bool is_paired = condition.state() == Condition::PAIRED;
    const pb::VolumeRecord* record = is_paired ? nullptr : zone_.volumes.find(id);
    const bool has_unproven_primary =
        record != nullptr && record->mirror_node_id() == node.get_id() &&
        zone_.nodes.get_node(NodeId(record->primary_node_id())).get_condition(id) ==
            Condition::UNPROVEN;
    // In a link failure, a million replicas only change between paired and lone.
    if (!is_usable_state(condition.state()) || !is_usable_state(node.get_condition(id)) ||
        has_unproven_primary || (is_paired && resigning_node_count_ > 0)) {
      changed_ids.push_back(id);
    }
    node.bad_block_counts.erase(id);
    if (condition.bad_block_count() > 0) node.bad_block_counts[id] = condition.bad_block_count();
    node.conflict_counts.erase(id);
    if (condition.conflict_count() > 0) node.conflict_counts[id] = condition.conflict_count();
    node.relayed_ids.erase(id);
    if (condition.is_relayed()) node.relayed_ids.insert(id);
    if (is_paired) node.conditions.erase(id);
    // A new member may hear of its epoch from the old primary before it is published.
    if (record != nullptr &&
        (is_member(*record, node.get_id()) || condition.epoch() > record->epoch())) {
      node.conditions[id] = condition.state();
    }
  }
  return changed_ids;
}

void NodeService::handle_closed(NodeId id, bool has_exited) {
  Session& session = get_session(id);
  session.channel.close();
  // Before its first heartbeat, the session may be an old one whose Register was delayed.
  if (std::exchange(session.phase, Phase::kDisconnected) != Phase::kActive) return;
  if (has_exited && session.has_direct_connection) {
    record_exit(session);
  } else {
    store_mark(session.node);
  }
  has_exited |= is_bug_injected("release_lease_on_reset");
  if (has_exited && session.has_direct_connection) release_exited_lease(session);
}

// The session's own connection may end before or after this, with a FIN or with a reset.
void NodeService::handle_exited(NodeId id, std::uint64_t incarnation) {
  const auto found = sessions_by_id_.find(id);
  if (found == sessions_by_id_.end()) return;
  Session& session = *found->second;
  if (incarnation == 0 || session.incarnation != incarnation ||
      session.node.record.exited_incarnation() == incarnation) {
    return;
  }
  if (session.phase == Phase::kActive) listener_.disconnect_node(id);
  if (session.phase != Phase::kDisconnected) return;
  record_exit(session);
  release_exited_lease(session);
}

void NodeService::release_exited_lease(Session& session) {
  session.phase = Phase::kStopped;
  session.last_heartbeat_at -= kLeaseTerm;
  session.channel.release_lease();
}

// It stores the node's last mark too.
void NodeService::record_exit(const Session& session) {
  session.node.record.set_exited_incarnation(session.incarnation);
  zone_.nodes.store_record(session.node.get_id());
  announce_absence(session.node.get_id());
}

void NodeService::announce_absence(NodeId id) {
  for (const auto& [peer_id, count] : zone_.volumes.get_node_usage(id).volume_counts_by_peer) {
    get_channel(peer_id).push_absence(id);
  }
}

void NodeService::store_mark(const NodeState& node) {
  if (is_lower_mark(node.stored_mark, node.record.mark())) zone_.nodes.store_record(node.get_id());
}

// A tenth of the nodes each time, so that their writes share a few transactions.
void NodeService::store_some_marks() {
  mark_timer_.start(kMarkWriteInterval / kMarkGroupCount, [this] { store_some_marks(); });
  mark_group_ = (mark_group_ + 1) % kMarkGroupCount;
  for (const Session& session : sessions_) {
    if (session.node.get_id() % kMarkGroupCount == mark_group_) store_mark(session.node);
  }
}

void NodeService::set_liveness(Session& session, Liveness liveness) {
  NodeState& node = session.node;
  const bool was_presumed_down = node.is_presumed_down();
  const Liveness previous = std::exchange(node.liveness, liveness);
  if (previous == liveness) return;
  if (previous == Liveness::kDown || liveness == Liveness::kDown) {
    spdlog::info("server {} is {}", node.get_member().server_name(), node.is_up() ? "up" : "down");
    record_server_event(zone_, node);
  }
  if (!was_presumed_down && node.is_presumed_down()) {
    const VolumeTable::NodeUsage& usage = zone_.volumes.get_node_usage(node.get_id());
    for (const auto& [id, count] : usage.volume_counts_by_peer) get_channel(id).push_liveness(node);
  } else if (was_presumed_down && node.is_up()) {
    for (const NodeId id : std::exchange(node.notified_ids, {}))
      get_channel(id).push_liveness(node);
  }
  if (liveness != Liveness::kSuspected) report_node_changed(node.get_id());
}

void NodeService::report_node_changed(NodeId id) {
  const VolumeTable::NodeUsage& usage = zone_.volumes.get_node_usage(id);
  const auto may_fail_over = [this](NodeId node_id) {
    return may_lose_primaries(zone_.nodes.get_node(node_id));
  };
  if (!may_fail_over(id) &&
      std::ranges::none_of(usage.volume_counts_by_peer,
                           [&](const auto& peer) { return may_fail_over(peer.first); })) {
    return;
  }
  const std::vector<VolumeId> volume_ids(usage.volume_ids.begin(), usage.volume_ids.end());
  zone_.volumes.prefetch_records(volume_ids);
  for (const VolumeId volume_id : volume_ids) handlers_.on_member_changed(volume_id);
}

void NodeService::push_to_peers(NodeId id) {
  for (const VolumeId volume_id : zone_.volumes.get_node_usage(id).volume_ids) {
    get_channel(get_peer_id(*zone_.volumes.find(volume_id), id)).push_config(volume_id);
  }
}

void NodeService::run_tick() {
  tick_timer_.start(FailureDetector::kTickInterval, [this] { run_tick(); });
  const Time now = runtime_.get_time();
  const Duration receive_delay = network_.get_receive_delay();
  const Duration stall = now - unconfirmed_since_.value_or(now);
  const bool is_active = election_.is_active_leader() || is_bug_injected("skip_leadership_check");
  detector_.advance(now, receive_delay, is_active && stall < kEtcdStallThreshold);
  detector_.record_handshake_delay(now, network_.get_handshake_delay());
  // The standby may lead by now. The nodes try it, and keep their connections to this process.
  listener_.set_refusing(!is_active ||
                         stall >= kRefusalThreshold + election_.get_takeover_extension());

  bool is_lease_urgent = false;
  // By index, because a change of liveness may add the session of a peer.
  for (std::size_t index = 0; index < sessions_.size();
       ++index) {  // NOLINT(modernize-loop-convert)
    Session& session = sessions_[index];
    // A node that waits for the controller is not silent.
    if (session.phase == Phase::kRegistering)
      session.last_heartbeat_at = detector_.get_running_time();
    const Liveness liveness = detector_.classify_node(
        session.node.liveness, session.last_heartbeat_at, session.get_state());
    if (liveness != session.node.liveness &&
        detector_.try_admit_verdict(
            zone_.volumes.get_node_usage(session.node.get_id()).volume_ids.size())) {
      session.channel.set_silent(liveness == Liveness::kDown);
      set_liveness(session, liveness);
    }
    if (receive_delay >= kHeartbeatInterval) session.channel.repeat_lease(now);
    is_lease_urgent |= session.can_get_lease() && session.is_lease_expiring;
  }
  if (zone_.needs_rebuild) return;
  const Duration interval = is_large_zone() ? kLargeZoneBatchInterval : kRenewalBatchInterval;
  if (is_lease_urgent || now - leases_requested_at_ >= interval) request_leases(now);
}

void NodeService::schedule_prompt_leases(Time now) {
  if (prompt_lease_timer_.is_pending()) return;
  const Time due_at = leases_requested_at_ + kPromptLeaseInterval +
                      kPromptLeaseIntervalPerNode * std::ssize(sessions_);
  prompt_lease_timer_.start(std::max(due_at, now) - now, [this] {
    if (!zone_.needs_rebuild) request_leases(runtime_.get_time());
  });
}

void NodeService::request_leases(Time now) {
  std::vector<LeaseRequest> requests;
  bool needs_verdict = false;  // It takes a recent reply from etcd.
  for (Session& session : sessions_) {
    needs_verdict |= !session.node.is_up() && session.node.liveness != Liveness::kDown;
    if (session.can_get_lease()) requests.push_back(*std::exchange(session.lease_request, {}));
  }
  if (requests.empty() && !unconfirmed_since_ && !needs_verdict) return;
  leases_requested_at_ = now;
  if (!unconfirmed_since_) unconfirmed_since_ = now;
  auto on_reply = [this, requests = std::move(requests),
                   sent_at = detector_.get_running_time()](bool is_confirmed) {
    if (!is_confirmed) return;
    detector_.record_etcd_reply(sent_at);
    unconfirmed_since_.reset();
    grant_leases(requests);
  };
  if (is_bug_injected("skip_leadership_check")) return on_reply(true);
  election_.confirm_leadership(std::move(on_reply));
}

void NodeService::grant_leases(const std::vector<LeaseRequest>& requests) {
  for (const LeaseRequest& request : requests) {
    Session& session = get_session(request.node_id);
    if (session.phase == Phase::kActive && session.incarnation == request.incarnation) {
      session.channel.send_lease(request.heartbeat_number, request.received_at);
    }
  }
}

}  // namespace bulkhead
