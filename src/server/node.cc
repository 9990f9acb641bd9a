#include "server/node.h"

#include "common/version.h"
#include "protocol/timing.h"
#include "replication/snapshot_sequencer.h"

namespace bulkhead {
namespace {

constexpr Duration kRoleSwapTimeout = std::chrono::milliseconds(500);
// Also the time that the last messages to clients and to the controller get to leave.
constexpr Duration kStopStepInterval = std::chrono::milliseconds(10);
// Snapshots are sent beside the server's cap on copies, with at most this part of the bandwidth.
constexpr std::uint64_t kSnapshotBandwidthDivisor = 4;

template <typename Message>
std::unique_ptr<Message> make_pong() {
  auto message = std::make_unique<Message>();
  message->mutable_pong();
  return message;
}

}  // namespace

Node::Node(Runtime& runtime, Network& network, Store& store, NodeOptions options,
           absl::AnyInvocable<NodeHealth()> check_disk_health)
    : runtime_(runtime),
      network_(network),
      store_(store),
      options_(std::move(options)),
      check_disk_health_(std::move(check_disk_health)),
      rejoin_allowance_(
          runtime, store, options_.bandwidth_bytes_per_second, options_.mtu,
          {.request_report = [this] { placement_.schedule_report(); },
           .save_standing_rate =
               [this](std::uint64_t rate) { controller_.save_standing_rejoin_rate(rate); }}),
      write_gate_(runtime, store, options_.pending_write_limit),
      peer_links_(runtime, network, store.get_node_id(), options_.zone, PeerPort::kReplication,
                  {.on_message = [this](NodeId sender, const pb::PeerMessage& message,
                                        const Buffer&) { handle_mirror_message(sender, message); },
                   .on_state_change =
                       [this](PeerLink& link) {
                         pairs_.handle_link_change(link);
                         former_members_.handle_link_change(link);
                       }}),
      recovery_links_(runtime, network, store.get_node_id(), options_.zone, PeerPort::kRecovery,
                      {.on_message = std::bind_front(&Node::handle_recovery_reply, this),
                       .on_state_change =
                           [this](PeerLink& link) {
                             catch_up_.handle_link_change(link);
                             copies_.handle_link_change(link);
                             snapshots_.handle_link_change(link);
                           }}),
      inbound_peers_(store.get_node_id(), PeerPort::kReplication,
                     {.on_message = std::bind_front(&Node::handle_primary_message, this),
                      .on_connected = [this](NodeId id) { peer_links_.retry_peer(id); },
                      .on_disconnected = [this](NodeId id) { pairs_.handle_inbound_closed(id); }}),
      inbound_recovery_(store.get_node_id(), PeerPort::kRecovery,
                        {.on_message = std::bind_front(&Node::handle_recovery_request, this),
                         .on_connected = [this](NodeId id) { recovery_links_.retry_peer(id); },
                         .on_disconnected =
                             [this](NodeId id) {
                               copy_target_.handle_inbound_closed(id);
                               snapshot_source_.handle_inbound_closed(id);
                             }}),
      replicas_(runtime, store, [this](PairId id) { update_replica(id); }),
      holder_locator_(
          runtime, store, replicas_,
          {.is_supported_by_zone =
               [this] { return controller_.get_feature_level() >= FeatureLevel::kLevel4; },
           .send_to_controller = std::bind_front(&ControllerSession::send_message, &controller_),
           .on_holders = [this] { repairer_.schedule_requests(); }}),
      repairer_(runtime, store, replicas_, recovery_links_, rejoin_allowance_.get_pacer(),
                replicator_, holder_locator_,
                [this](PairId id) { controller_.query_configs({id}); }),
      repair_source_(runtime, store, replicas_, inbound_recovery_, rejoin_allowance_.get_pacer()),
      catch_up_(
          runtime, store, replicas_, recovery_links_, rejoin_allowance_.get_pacer(),
          [this](PairId id) { return copies_.find_remirror_pacer(id); }, repairer_),
      pairs_(runtime, store, replicas_, peer_links_, inbound_peers_, controller_,
             std::bind_front(&CatchUp::start_sending, &catch_up_)),
      replicator_(runtime, store, replicas_, inbound_peers_, io_dispatcher_.get_scheduler(),
                  [this](Replica& replica) {
                    sequence_snapshot_records(runtime_, replicator_, replica);
                    clients_.advance_session(replica);
                  }),
      former_members_(runtime, replicas_, peer_links_, describe_node().member(),
                      [this](PairId id) { controller_.query_configs({id}); }),
      health_prober_(runtime, replicas_, peer_links_,
                     [this](const std::vector<PairId>& ids) { controller_.query_configs(ids); }),
      repair_scheduler_(runtime, store, replicas_, repairer_),
      scrubber_(runtime, store, replicas_, repairer_, io_dispatcher_.get_scheduler(),
                options_.scrub, std::bind_front(&CopyTarget::invalidate_blocks, &copy_target_)),
      bandwidth_account_(options_.bandwidth_account ? options_.bandwidth_account
                                                    : std::make_shared<BandwidthAccount>(
                                                          options_.bandwidth_bytes_per_second)),
      delay_prober_(runtime, peer_links_, *bandwidth_account_),
      copies_(
          runtime, store, replicas_, recovery_links_, lease_, io_dispatcher_.get_scheduler(),
          *bandwidth_account_, delay_prober_, checksum_reader_, comparison_pacer_, options_.mtu,
          {.send_proposal = [this](const auto& proposal) { controller_.send_proposal(proposal); },
           .on_report_change = [this] { placement_.schedule_report(); },
           .limit_writes = std::bind_front(&Node::limit_writes, this),
           .can_stream =
               [this] { return controller_.get_feature_level() >= FeatureLevel::kLevel4; },
           .can_compare_standbys = [this] { return can_compare_replicas(); }}),
      copy_target_(
          runtime, store, replicas_, inbound_recovery_, io_dispatcher_.get_scheduler(),
          checksum_reader_,
          [this](const std::vector<PairId>& ids) { controller_.query_configs(ids); },
          [this](const auto& proposal) { controller_.send_proposal(proposal); }),
      clients_({runtime,
                store,
                replicas_,
                replicator_,
                repairer_,
                snapshot_holders_,
                {replicator_, lease_, controller_, options_.trusts_lease_clock},
                options_.controllers,
                activity_,
                options_.pending_write_limit / 2},
               [this](const auto& proposal) { controller_.send_proposal(proposal); }),
      relays_({runtime, store, replicas_, pairs_, clients_, rejoin_allowance_, write_gate_,
               options_.address, options_.create_relay_cipher},
              {.on_message = std::bind_front(&Node::handle_relayed_message, this),
               .request_report = [this] { placement_.schedule_report(); },
               .save_stopped =
                   [this](bool is_stopped) { controller_.save_relay_stopped(is_stopped); }}),
      controller_(
          runtime, network,
          {.addresses = options_.controllers, .role = Role::kController, .zone = options_.zone},
          store, replicas_, peer_links_, lease_, describe_node(),
          {.on_lease_regained =
               [this] {
                 pairs_.refresh_unpaired_replicas();
                 if (has_reported_no_lease_) placement_.schedule_report();
                 clients_.advance_all_sessions();
               },
           .on_prompt_lease = [this] { clients_.advance_all_sessions(); },
           .on_activity_interval = [this](Duration interval) { activity_.set_interval(interval); },
           .on_registered =
               [this] {
                 placement_.start();
                 copies_.repeat_proposals();
                 activity_.restart_session();
                 snapshot_reporter_.restart_session();
                 space_reporter_.restart_session();
               },
           .on_state_stored =
               [this] {
                 if (can_compare_replicas()) member_comparer_.enable_comparisons();
               },
           .on_refused = [this] { placement_.stop(); },
           .check_health = [this] { return check_health(); },
           .fill_heartbeat =
               [this](pb::Heartbeat& heartbeat) {
                 heartbeat.set_is_disk_unlinked(is_disk_unlinked());
                 activity_.fill_heartbeat(heartbeat);
                 snapshot_reporter_.fill_heartbeat(heartbeat);
                 space_reporter_.fill_heartbeat(heartbeat);
               },
           .on_update =
               [this](const pb::ConfigUpdate& update) {
                 snapshots_.apply_update(update);
                 repairer_.apply_update(update);
                 for (const pb::ConflictChoice& choice : update.conflict_choices())
                   member_comparer_.apply_choice(choice);
                 snapshot_holders_.apply_update(update);
                 placement_.apply_update(update);
               },
           .on_placement_message =
               [this](const std::string& message) {
                 placement_.handle_controller_message(message);
               },
           .on_holder_message = std::bind_front(&HolderLocator::handle_message, &holder_locator_)}),
      placement_(
          runtime, network,
          {.addresses = options_.placements, .role = Role::kPlacement, .zone = options_.zone},
          store, replicas_, clients_, describe_node(),
          {.fill_report = std::bind_front(&Node::fill_report, this),
           .describe_copies =
               [this](PairId id, PairEntries& entries) {
                 entries.copy = copies_.describe_copy(id);
                 entries.candidate = copy_target_.describe_candidate(id);
               },
           .get_feature_level = [this] { return controller_.get_feature_level(); },
           .on_grants = std::bind_front(&Node::apply_grants, this),
           .send_to_controller =
               std::bind_front(&ControllerSession::send_placement_message, &controller_),
           .is_relay_possible = [this](PairId id) { return relays_.is_relay_possible(id); }}),
      stop_timer_(runtime) {}

Status Node::start() {
  copies_.set_compression(options_.compresses_copies);
  copies_.set_stream_memory(options_.stream_memory_limit);
  rejoin_allowance_.get_pacer().set_account(*bandwidth_account_);
  BULKHEAD_ASSIGN_OR_RETURN(
      listener, network_.listen(options_.address, std::bind_front(&Node::accept_connection, this)));
  BULKHEAD_ASSIGN_OR_RETURN(
      recovery_listener,
      network_.listen(options_.recovery_address, [this](std::unique_ptr<Connection> connection) {
        if (connection->get_peer().role == Role::kServer) {
          inbound_recovery_.add_connection(std::move(connection));
        } else if (connection->get_peer().role == Role::kAgent) {
          relays_.add_connection(std::move(connection));
        }
      }));
  listener_ = std::move(listener);
  recovery_listener_ = std::move(recovery_listener);
  // The end of the last incarnation must be logged before anything else.
  BULKHEAD_RETURN_IF_ERROR(controller_.start());
  BULKHEAD_RETURN_IF_ERROR(replicas_.load_replicas());
  placement_.start();
  return {};
}

pb::NodeDescription Node::describe_node() const {
  pb::NodeDescription description;
  pb::Member& member = *description.mutable_member();
  member.set_node_id(store_.get_node_id());
  member.set_server_name(options_.server_name);
  member.set_address(options_.address);
  member.set_recovery_address(options_.recovery_address);
  description.set_shard_index(options_.shard_index);
  description.set_supported_feature_level(to_number(kNewestFeatureLevel));
  description.set_program_version(get_program_version());
  description.set_controller_count(options_.controllers.size());
  description.mutable_server_node_ids()->Add(options_.server_node_ids.begin(),
                                             options_.server_node_ids.end());
  description.set_rack(options_.rack);
  description.set_domain(options_.domain);
  description.set_capacity_bytes(store_.get_nominal_capacity());
  description.mutable_pool_node_ids()->Add(options_.pool_node_ids.begin(),
                                           options_.pool_node_ids.end());
  description.set_bandwidth_bytes_per_second(options_.bandwidth_bytes_per_second);
  return description;
}

NodeHealth Node::check_health() {
  const NodeHealth disk_health = check_disk_health_();
  pairs_.report_disk_health(disk_health);
  if (!is_operational(disk_health)) {
    pb::PeerMessage notice;  // For the sources of copies.
    notice.set_is_disk_slow(true);
    inbound_recovery_.broadcast_message(notice);
  }
  if (!is_stopping_ && !is_disk_unlinked()) return disk_health;
  return std::max(disk_health, NodeHealth::kStopping);
}

bool Node::can_compare_replicas() const {
  return controller_.get_feature_level() >= FeatureLevel::kLevel5;
}

// The pair manager goes first: it sets the link and the degradation that the others read.
void Node::update_replica(PairId id) {
  pairs_.update_replica(id);
  former_members_.update_replica(id);
  catch_up_.update_replica(id);
  repair_scheduler_.update_replica(id);
  scrubber_.update_replica(id);
  member_comparer_.update_replica(id);
  copies_.update_replica(id);
  copy_target_.update_replica(id);
  replicator_.get_space().update_replica(id);
  replicator_.get_credits().update_replica(id);
  if (Replica* replica = replicas_.find_replica(id))
    sequence_snapshot_records(runtime_, replicator_, *replica);
  snapshots_.update_replica(id);
  snapshot_reporter_.update_replica(id);
  clients_.update_replica(id);
  relays_.update_replica(id);
  controller_.update_replica(id);
  placement_.update_replica(id);
  const Replica* replica = replicas_.find_replica(id);
  if (replica != nullptr && replica->get_link() != nullptr && !replica->is_relayed() &&
      clients_.get_writer_arrival(*replica)) {
    replica->get_direct_link()->mark_awaited();
  }
}

void Node::accept_connection(std::unique_ptr<Connection> connection) {
  const Role role = connection->get_peer().role;
  if (role == Role::kServer) {
    inbound_peers_.add_connection(
        write_gate_.wrap_connection(std::move(connection), make_pong<pb::PeerMessage>()));
  } else if (role == Role::kAgent) {
    clients_.add_connection(
        write_gate_.wrap_connection(std::move(connection), make_pong<pb::ServerMessage>()));
  }
}

void Node::handle_primary_message(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  mirrored_bytes_ += payload.size();
  if (message.has_write() || message.has_committed_sequence() || message.has_confirm() ||
      message.has_space_request() || message.has_credit_request()) {
    replicator_.handle_primary_message(message, std::move(payload));
  } else if (message.has_sync_request() || message.has_unpaired() || message.has_config() ||
             message.has_is_sync_flushing()) {
    pairs_.handle_message(sender, message);
  } else if (message.has_delay_probe_ns()) {
    inbound_peers_.send(sender, message);
  }
}

void Node::handle_mirror_message(NodeId sender, const pb::PeerMessage& message) {
  if (message.has_durable_sequence() || message.has_confirmed_number() ||
      message.has_space_grant() || message.has_credit_reply()) {
    replicator_.handle_mirror_message(message);
  } else if (message.has_sync_reply() || message.has_unpaired() || message.has_expected_sync_id() ||
             message.has_is_sync_flushing()) {
    if (!health_prober_.handle_reply(sender, message)) pairs_.handle_message(sender, message);
  } else if (message.has_delay_probe_ns()) {
    delay_prober_.handle_echo(sender, message.delay_probe_ns());
  } else if (message.has_write_limit_bytes_per_second()) {
    Replica* replica = replicas_.find_pairing(PairId(message.volume_id()), message.exchange_id());
    if (replica != nullptr && replica->is_primary())
      limit_writes(*replica, message.write_limit_bytes_per_second());
  }
}

// A relay carries both directions of the replication port, catch-up and repairs.
void Node::handle_relayed_message(const std::shared_ptr<PeerChannel>& relay,
                                  const pb::PeerMessage& message, Buffer payload) {
  const NodeId sender = relay->get_node_id();
  if (message.has_catch_up()) return catch_up_.handle_write(sender, relay.get(), message, payload);
  if (message.has_fetch_block()) return repair_source_.handle_request(sender, message, relay);
  if (message.has_fetched_block())
    return repairer_.handle_reply(sender, message, std::move(payload));
  if (message.has_sync_request()) return pairs_.handle_message(sender, message, relay);
  if (message.has_unpaired()) return pairs_.handle_message(sender, message);
  handle_primary_message(sender, message, std::move(payload));
  handle_mirror_message(sender, message);
}

void Node::handle_recovery_request(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  if (message.has_catch_up()) return catch_up_.handle_write(sender, nullptr, message, payload);
  if (message.has_fetch_former_block() &&
      copy_target_.is_refilling_chunk(PairId(message.volume_id()),
                                      message.fetch_former_block().offset())) {
    return repair_source_.send_block_if_found(sender, message);
  }
  if (message.has_fetch_block() || message.has_fetch_former_block()) {
    return repair_source_.handle_request(sender, message);
  }
  if (message.has_cut_request()) return snapshot_source_.handle_request(sender, message);
  if (message.has_checksum_request() && member_comparer_.handle_request(sender, message)) return;
  copy_target_.handle_message(sender, message, std::move(payload));
}

void Node::handle_recovery_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  if (message.has_fetched_block()) {
    return repairer_.handle_reply(sender, message, std::move(payload));
  }
  if (message.has_cut_reply()) return snapshots_.handle_reply(sender, message, std::move(payload));
  if (message.has_checksum_reply() && member_comparer_.handle_reply(sender, message, payload))
    return;
  copies_.handle_message(sender, message, std::move(payload));
}

void Node::limit_writes(Replica& replica, std::uint64_t bytes_per_second) {
  if (replica.is_primary()) {
    return replica.get_load().write_limit.renew(bytes_per_second, runtime_.get_time());
  }
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  message.set_write_limit_bytes_per_second(bytes_per_second);
  inbound_peers_.send(NodeId(replica.get_peer().node_id()), message);
}

void Node::fill_report(pb::NodeReport& report) {
  rejoin_allowance_.fill_report(report);
  relays_.fill_report(report);
  if (snapshot_source_.is_active())
    report.set_needed_snapshot_rate(options_.bandwidth_bytes_per_second /
                                    kSnapshotBandwidthDivisor);
  const SnapshotSpace& space = replicator_.get_space();
  report.set_is_snapshot_space_low(space.is_low());
  for (const PairId id : space.get_blocked_fetch_ids()) report.add_blocked_fetch_ids(id);
  report.set_awaited_revert_bytes(space.compute_awaited_revert_bytes());
  report.set_copied_bytes_total(copies_.get_copied_bytes() + snapshot_source_.get_sent_bytes());
  report.set_copy_wire_bytes_total(copies_.get_wire_bytes());
  absl::btree_set<NodeId> unreachable_ids;
  for (const PeerLinks* links : {&peer_links_, &recovery_links_}) {
    for (const NodeId id : links->list_failing_peers()) unreachable_ids.insert(id);
  }
  report.mutable_unreachable_node_ids()->Add(unreachable_ids.begin(), unreachable_ids.end());
  report.set_peer_count(peer_links_.get_link_count());
  for (const NodeId id : peer_links_.list_slow_peers()) report.add_slow_node_ids(id);
  report.set_mirrored_bytes_total(mirrored_bytes_);
  encode_health(check_health(), report);
  const Time now = runtime_.get_time();
  has_reported_no_lease_ = !lease_.is_valid(now) && now >= started_at_ + kLeaseTerm;
  report.set_has_no_lease(has_reported_no_lease_);
  report.set_rejoin_bytes_total(catch_up_.get_sent_bytes() +
                                repairer_.get_repaired_count() * kBlockSize);
}

void Node::apply_grants(const pb::Grants& grants, Time expires_at) {
  replicas_.get_space().set_overcommit_ratio(grants.overcommit_ratio());
  copies_.apply_grants(grants, expires_at);
  rejoin_allowance_.apply_grants(grants, expires_at);
  relays_.apply_grants(grants);
  snapshot_source_.apply_grant(grants.granted_snapshot_rate(), expires_at);
  for (const NodeId id : convert_integers<NodeId>(grants.suspected_node_ids()))
    peer_links_.suspect_peer(id);
  for (const PairId id : convert_integers<PairId>(grants.evicted_volume_ids()))
    replicas_.get_space().request_eviction(id);
  if (!grants.evicted_volume_ids().empty()) placement_.schedule_report();
  for (const PairId id : convert_integers<PairId>(grants.role_swap_volume_ids())) {
    const Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr || !replica->is_primary() || !replica->is_paired()) continue;
    pb::Proposal proposal;
    proposal.set_kind(pb::Proposal::SWAP_ROLES);
    proposal.set_volume_id(id);
    proposal.set_epoch(replica->get_epoch());
    controller_.send_proposal(proposal);
  }
}

void Node::stop(Callback on_stopped) {
  if (std::exchange(is_stopping_, true)) return;
  on_stopped_ = std::move(on_stopped);
  controller_.schedule_heartbeat();
  placement_.schedule_report();
  wait_for_role_swaps(runtime_.get_time() + kRoleSwapTimeout);
}

void Node::stop_after_disk_failure(Callback on_stopped) {
  is_stopping_ = true;
  stop_serving();
  controller_.announce_stop();
  stop_timer_.start(kStopStepInterval, std::move(on_stopped));
}

// Each of its pairs is then degraded, and a node that resigns is the member to be replaced.
void Node::handle_unlinked_disk() {
  pairs_.mark_disk_volatile();
  controller_.schedule_heartbeat();
  placement_.schedule_report();
}

void Node::stop_serving() {
  listener_.reset();
  recovery_listener_.reset();
  clients_.close_connections();
  relays_.close_connections();
  replicas_.get_trust().leave_pairs();
}

void Node::wait_for_role_swaps(Time deadline) {
  const Time now = runtime_.get_time();
  const bool has_primary = std::ranges::any_of(replicas_.get_replicas(), [](const auto& entry) {
    return entry.second.is_primary() && entry.second.is_paired();
  });
  if (has_primary && now < deadline && lease_.is_valid(now)) {
    return stop_timer_.start(kStopStepInterval,
                             [this, deadline] { wait_for_role_swaps(deadline); });
  }
  stop_serving();
  controller_.record_clean_stop();
  const auto finish_after = [this](Duration delay) {
    stop_timer_.start(delay, [this] {
      if (on_stopped_) std::exchange(on_stopped_, nullptr)();
    });
  };
  finish_after(kRoleSwapTimeout);  // In case the disk hangs.
  store_.flush([this, finish_after] {
    controller_.announce_stop();
    finish_after(kStopStepInterval);
  });
}

}  // namespace bulkhead
