#include "server/placement_session.h"

#include "protocol/timing.h"

namespace bulkhead {
namespace {

// Each sample has this inverse weight in the average round trip.
constexpr int kRoundTripSmoothing = 8;

}  // namespace

PlacementSession::PlacementSession(Runtime& runtime, Network& network, LeaderOptions leader,
                                   Store& store, ReplicaTable& replicas,
                                   const ClientService& clients, pb::NodeDescription description,
                                   Handlers handlers)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      clients_(clients),
      description_(std::move(description)),
      handlers_(std::move(handlers)),
      encoder_(runtime.get_wall_time().time_since_epoch().count() | 1),
      reports_(runtime, store.get_node_id(), kReportInterval, kSustainedReportRate,
               [this](std::uint64_t number) { send_report(number); }),
      link_(runtime, network, std::move(leader),
            {.on_connecting = [this] { is_with_controller_ ? send_probe() : begin_session(); },
             .on_frame = [this](const Frame& frame) { handle_frame(frame); },
             .on_disconnected =
                 [this](const Status&) {
                   if (!is_with_controller_) reports_.stop();
                 }}) {}

void PlacementSession::start() {
  // The session begins at the link's next attempt, on a connection that the probes may have opened.
  if (std::exchange(is_with_controller_, false)) {
    reports_.stop();
    link_.reset_backoff();
  }
  link_.start();
}

void PlacementSession::stop() {
  is_with_controller_ = false;
  link_.stop();
  reports_.stop();
}

// A placement service that the controller has replaced as unreachable waits for these.
void PlacementSession::send_probe() {
  pb::NodeToPlacement message;
  message.set_probing_node_id(store_.get_node_id());
  link_.send(message);
  link_.expect_frame();
}

void PlacementSession::begin_session() {
  is_first_report_ = true;
  has_leader_answered_ = false;
  encoder_.begin_session(is_with_controller_);
  applied_grants_number_ = 0;
  reports_.start();
}

void PlacementSession::handle_controller_message(const std::string& serialized) {
  pb::PlacementToNode message;
  if (!message.ParseFromString(serialized)) return;
  if (message.is_invitation()) {
    if (!is_with_controller_) record_initial_sequences();
    stop();
    is_with_controller_ = true;
    begin_session();
    link_.start();
  } else if (is_with_controller_ && !(message.has_grants() && apply_grants(message.grants()))) {
    start();
  }
}

void PlacementSession::record_initial_sequences() {
  initial_sequences_.clear();
  for (const auto& [id, replica] : replicas_.get_replicas())
    initial_sequences_[id] = replica.get_stored().last_sequence;
}

// The controller needs a replica only to keep its standby current, and an idle one's stays
// complete.
bool PlacementSession::is_listed(const Replica& replica) const {
  if (!replicas_.get_trust().has_no_known_loss(replica)) return false;
  if (!is_with_controller_) return true;
  const auto initial = initial_sequences_.find(replica.get_id());
  return handlers_.get_feature_level() >= FeatureLevel::kLevel5 &&
         (initial == initial_sequences_.end() ||
          initial->second != replica.get_stored().last_sequence);
}

void PlacementSession::update_replica(PairId id) {
  encoder_.mark_changed(id);
  const Replica* replica = replicas_.find_replica(id);
  update_member_size(id, replica);
  if (replica == nullptr || !replicas_.get_trust().is_trusted(*replica) ||
      !replica->is_degraded()) {
    if (degraded_replicas_.erase(id) != 0) reports_.schedule_send();
    return;
  }
  const Urgency urgency{.epoch = replica->get_epoch(),
                        .has_waiting_writer = clients_.get_writer_arrival(*replica).has_value(),
                        .is_peer_unusable = replica->is_peer_unusable(),
                        .is_relay_possible = handlers_.is_relay_possible(id),
                        .size_bytes = replica->get_stored().size};
  if (std::exchange(degraded_replicas_[id], urgency) != urgency) reports_.schedule_send();
}

// A volume can be purged while its replica still waits for space, and then no growth would end
// placement's reservation.
void PlacementSession::apply_update(const pb::ConfigUpdate& update) {
  for (const pb::VolumeConfig& config : update.configs()) {
    if (!config.is_deleted() || !has_leader_answered_) continue;
    grown_sizes_[PairId(config.volume_id())] = kMaxVolumeSize;
    reports_.schedule_send();
  }
}

void PlacementSession::update_member_size(PairId id, const Replica* replica) {
  if (replica == nullptr || !replica->is_member()) {
    // A create may be waiting for the space of a purged volume.
    if (member_sizes_.erase(id) != 0 && replica == nullptr) reports_.schedule_send();
    return;
  }
  const std::uint64_t size = replica->get_stored().size;
  if (std::exchange(member_sizes_[id], size) < size && has_leader_answered_)
    grown_sizes_[id] = size;
}

void PlacementSession::send_report(std::uint64_t number) {
  const Time now = runtime_.get_time();
  pb::NodeToPlacement message;
  pb::NodeReport& report = *message.mutable_report();
  report.set_number(number);
  SpaceManager& space = replicas_.get_space();
  // With the rows of last copies, the sizes may no longer fit, and placement then unloads the disk.
  report.set_provisioned_bytes(space.compute_reported_bytes() +
                               space.compute_last_copy_row_bytes() +
                               space.get_pins().compute_expected_bytes());
  report.set_committed_bytes(space.compute_stored_bytes());
  if (space.has_credits()) {
    report.set_thin_room_bytes(space.compute_reported_room());
  } else {
    report.set_unwritten_bytes(space.compute_unwritten_bytes());
  }
  for (const auto& [id, size] : std::exchange(grown_sizes_, {})) {
    report.add_grown_volume_ids(id);
    report.add_grown_size_bytes(size);
  }
  report.set_pending_write_bytes(store_.get_pending_bytes());
  if (round_trip_) report.set_round_trip_ms(to_milliseconds(*round_trip_));
  report.set_applied_grants_number(applied_grants_number_);
  if (std::exchange(is_first_report_, false)) *report.mutable_description() = description_;
  handlers_.fill_report(report);
  if (!is_with_controller_) report.clear_peer_count();
  if (handlers_.get_feature_level() >= FeatureLevel::kLevel4) encoder_.enable_changes();
  const auto list_pair_ids = [this] {
    std::vector<PairId> ids;
    for (const auto& [id, replica] : replicas_.get_replicas()) ids.push_back(id);
    return ids;
  };
  encoder_.encode_report({std::bind_front(&PlacementSession::describe_pair, this), list_pair_ids},
                         report, now);
  if (!is_with_controller_) {
    link_.send(message);
    link_.expect_frame();
  } else if (!handlers_.send_to_controller(message.SerializeAsString())) {
    start();
  }
}

pb::KeptCopyReport::Content PlacementSession::classify_kept_copy(const Replica& replica) const {
  const Disposal disposal = replica.decide_release();
  if (disposal >= Disposal::kKeepLaterWrites) return pb::KeptCopyReport::WRITES;
  return disposal == Disposal::kKeepMissingBlocks || replica.get_record().may_hold_missing_blocks()
             ? pb::KeptCopyReport::BLOCKS
             : pb::KeptCopyReport::RELEASABLE;
}

void PlacementSession::describe_pair(PairId id, ReportEncoder::Section section,
                                     PairEntries& entries) const {
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr) return;
  if (section == ReportEncoder::Section::kInventory) return describe_inventory(*replica, entries);
  entries.degraded_replica = describe_degraded_replica(*replica, runtime_.get_time());
  handlers_.describe_copies(id, entries);
}

void PlacementSession::describe_inventory(const Replica& replica, PairEntries& entries) const {
  const PairId id = replica.get_id();
  if (replica.is_former_member()) {
    pb::KeptCopyReport& copy = entries.kept_copy.emplace();
    copy.set_volume_id(id);
    copy.set_size_bytes(replica.get_stored().size);
    copy.set_stored_bytes(store_.get_stored_bytes(id));
    copy.set_content(classify_kept_copy(replica));
    copy.set_awaits_only_audits(
        copy.content() == pb::KeptCopyReport::BLOCKS &&
        awaits_only_audits(replica.collect_disposal_facts(DisposalFacts::Cause::kRelease)));
  }
  if (is_listed(replica)) entries.replica = describe_replica(replica);
  if (replica.is_cached()) {
    pb::CachedCopyReport& copy = entries.cached_copy.emplace();
    copy.set_volume_id(id);
    copy.set_size_bytes(replica.get_stored().size);
    copy.set_stored_bytes(store_.get_stored_bytes(id));
    copy.set_watermark(replica.get_watermarks().get_highest());
  }
}

pb::ReplicaReport PlacementSession::describe_replica(const Replica& replica) const {
  pb::ReplicaReport report;
  report.set_volume_id(replica.get_id());
  report.set_epoch(replica.get_epoch());
  report.set_tenant(replica.get_config().tenant());
  report.set_size_bytes(replica.get_stored().size);
  report.set_stored_bytes(store_.get_stored_bytes(replica.get_id()));
  report.set_last_sequence(replica.get_stored().last_sequence);
  report.set_is_primary(replica.is_primary());
  report.set_peer_node_id(replica.get_peer().node_id());
  report.set_write_count(replica.get_load().write_count);
  report.set_is_relayed(replica.is_relayed());
  report.set_pinned_bytes(store_.get_pinned_bytes(replica.get_id()));
  report.set_shares_origin(replicas_.get_snapshots().get_origin_cut_id(replica.get_id()) != 0);
  if (replica.get_config().has_placement_rules()) {
    *report.mutable_placement_rules() = replica.get_config().placement_rules();
  }
  return report;
}

std::optional<pb::ReplicaReport> PlacementSession::describe_degraded_replica(const Replica& replica,
                                                                             Time now) const {
  if (!replicas_.get_trust().is_trusted(replica) || !replica.is_degraded()) return std::nullopt;
  const std::optional<Time> arrival = clients_.get_writer_arrival(replica);
  if (is_with_controller_ && !arrival) return std::nullopt;
  pb::ReplicaReport report = describe_replica(replica);
  report.set_degraded_ms(to_milliseconds(now - *replica.get_degraded_at()));
  report.set_is_peer_unusable(replica.is_peer_unusable());
  report.set_is_unpaired_since_start(!replica.has_paired_since_start());
  if (arrival) {
    report.set_has_waiting_writer(true);
    report.set_is_relay_possible(handlers_.is_relay_possible(replica.get_id()));
    report.set_writer_wait_ms(to_milliseconds(now - *arrival));
    // For the tenant, the outage has lasted as long as its wait, also across a failover.
    report.set_degraded_ms(std::max(report.degraded_ms(), report.writer_wait_ms()));
  }
  return report;
}

void PlacementSession::handle_frame(const Frame& frame) {
  pb::PlacementToNode message;
  if (!frame.parse_into(message)) return link_.reconnect(absl::InternalError("malformed message"));
  if (message.is_not_leader()) return link_.redirect();
  if (!message.has_grants()) return;
  link_.reset_backoff();
  if (!std::exchange(has_leader_answered_, true)) link_.keep_spare_connections();
  if (!apply_grants(message.grants()))
    link_.reconnect(absl::InternalError("the grants are changes to an unknown message"));
}

bool PlacementSession::apply_grants(const pb::Grants& grants) {
  const std::optional<GrantDecoder::Difference> difference = grants_.apply_grants(grants);
  if (!difference) return false;
  // Any Grants may start a copy whose grant was void before.
  for (const PairId id : difference->pair_ids) encoder_.mark_recovery_changed(id);
  for (const auto& [id, grant] : grants_.get_copy_grants()) encoder_.mark_recovery_changed(id);
  const std::optional<Time> sent_at = reports_.find_sending_time(grants.report_number());
  handlers_.on_grants(grants_.expand_grants(grants), sent_at ? *sent_at + kGrantTerm : Time::min());
  if (sent_at && grants.has_report_age_ms()) {
    const Duration sample =
        std::max(Duration::zero(), runtime_.get_time() - *sent_at -
                                       std::chrono::milliseconds(grants.report_age_ms()));
    const Duration average = round_trip_.value_or(Duration::zero());
    round_trip_ = average + (sample - average) / kRoundTripSmoothing;
  }
  applied_grants_number_ = grants.number();
  reports_.record_handled_number(get_handled_report_number(grants));
  const bool is_full_report_due = encoder_.apply_grants(grants);
  if (is_full_report_due || difference->is_any_rate_lowered) reports_.schedule_send();
  return true;
}

}  // namespace bulkhead
