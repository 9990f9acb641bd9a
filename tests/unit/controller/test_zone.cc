#include "tests/unit/controller/test_zone.h"

#include <google/protobuf/text_format.h>
#include <spdlog/spdlog.h>

#include "controller/state/etcd_keys.h"
#include "protocol/kept_copy.h"
#include "protocol/timing.h"

namespace bulkhead {

using namespace std::chrono_literals;

LeaderOptions get_controller_options() {
  return {.addresses = {"controller-1:1", "controller-2:1"}, .zone = "a"};
}

FakeNode::FakeNode(sim::World& world, NodeId id, const std::string& name)
    : process(world, {Role::kServer, "a", name}),
      link_(process, process, get_controller_options(),
            {.on_connecting = [this] { send_registration(false); },
             .on_frame = [this](const Frame& frame) { handle_frame(frame); },
             .on_disconnected = [this](const Status&) { heartbeat_timer_.stop(); }}),
      heartbeat_timer_(process) {
  description.set_capacity_bytes(kGiB);
  description.set_rack("rack-of-" + name);
  description.set_supported_feature_level(to_number(kNewestFeatureLevel));
  description.set_controller_count(get_controller_options().addresses.size());
  description.mutable_member()->set_node_id(id);
  description.mutable_member()->set_server_name(name);
  description.mutable_member()->set_address(name + ":1");
  link_.start();
}

bool FakeNode::is_primary(VolumeId id) const {
  return configs.contains(id) &&
         configs.at(id).primary().node_id() == description.member().node_id();
}

void FakeNode::send_registration(bool includes_configs) {
  pb::NodeToController message;
  pb::Register& registration = *message.mutable_registration();
  *registration.mutable_description() = description;
  *registration.mutable_mark() = mark;
  registration.set_is_restart(is_restart);
  registration.set_feature_level(feature_level);
  registration.set_counter_floor(counter_floor);
  if (zone_identity) *registration.mutable_zone_identity() = *zone_identity;
  registration.mutable_deleted_volume_ids()->Add(deleted_volume_ids.begin(),
                                                 deleted_volume_ids.end());
  for (const auto& [id, source_id] : source_node_ids) {
    pb::CompleteCandidate& candidate = *registration.add_complete_candidates();
    candidate.set_volume_id(id);
    candidate.set_source_node_id(source_id);
  }
  for (const VolumeId id : sealed_volume_ids) registration.add_sealed_volume_ids(id);
  for (const VolumeId id : unchecked_volume_ids) registration.add_unchecked_volume_ids(id);
  for (const auto& [id, hint] : hints) *registration.add_hints() = hint;
  for (const auto& [id, config] : configs) {
    registration.add_volume_ids(id);
    registration.add_versions(config.version());
    if (is_restart) {
      registration.add_epochs(config.epoch());
      registration.add_attachment_numbers(config.attachment_number());
    }
    if (includes_configs) *registration.add_configs() = config;
  }
  link_.send(message);
  link_.expect_frame();
}

void FakeNode::send_heartbeat() {
  pb::NodeToController message;
  pb::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_number(heartbeat_times_.size());
  heartbeat_times_.push_back(process.get_time());
  *heartbeat.mutable_mark() = mark;
  heartbeat.set_applied_update_number(applied_update_number_);
  encode_health(health, heartbeat);
  heartbeat.set_is_stopped(is_stopped);
  if (space_report) *heartbeat.mutable_space() = *space_report;
  heartbeat.set_client_address(is_behind_proxy ? "proxy" : link_.get_client_address());
  for (const VolumeId id : undersized_ids) heartbeat.add_undersized_volume_ids(id);
  for (const auto& [id, copy] : kept_copies) *heartbeat.add_kept_copies() = copy;
  for (const VolumeId id : std::exchange(unkept_ids_, {})) heartbeat.add_unkept_volume_ids(id);
  for (const pb::SnapshotReport& report : std::exchange(snapshot_reports, {}))
    *heartbeat.add_snapshot_reports() = report;
  for (const auto& [id, state] : conditions_) {
    pb::ReplicaCondition& condition = *heartbeat.add_conditions();
    condition.set_volume_id(id);
    condition.set_state(state);
  }
  link_.send(message);
  link_.expect_frame();
  heartbeat_timer_.start(kHeartbeatInterval, [this] { send_heartbeat(); });
}

void FakeNode::propose(pb::Proposal::Kind kind, VolumeId id, Epoch epoch, NodeId candidate_id) {
  pb::NodeToController message;
  pb::Proposal& proposal = *message.mutable_proposal();
  proposal.set_kind(kind);
  proposal.set_volume_id(id);
  proposal.set_epoch(epoch);
  proposal.set_candidate_node_id(candidate_id);
  link_.send(message);
}

void FakeNode::set_condition(VolumeId id, pb::ReplicaCondition::State state) {
  conditions_[id] = state;
  send_heartbeat();
}

void FakeNode::handle_frame(const Frame& frame) {
  pb::ControllerToNode message;
  ASSERT_TRUE(frame.parse_into(message));
  if (!message.not_leader().refusal().empty()) refusal = message.not_leader().refusal();
  if (message.has_not_leader()) return link_.redirect();
  link_.reset_backoff();
  if (message.has_lease()) {
    lease_expires_at_ = heartbeat_times_.at(message.lease().heartbeat_number()) + kLeaseTerm;
    return;
  }
  if (message.has_copy_survey()) {
    pb::NodeToController reply;
    reply.mutable_copy_survey_reply()->set_number(message.copy_survey().number());
    reply.mutable_copy_survey_reply()->mutable_copies()->Add(copy_positions.begin(),
                                                             copy_positions.end());
    if (answers_surveys) send(reply);
    return;
  }
  if (message.has_witness_waiver()) {
    for (const std::uint64_t id : waivers.emplace_back(message.witness_waiver()).volume_ids())
      set_condition(VolumeId(id), pb::ReplicaCondition::LONE);
    return;
  }
  if (message.registered().needs_configs()) return send_registration(true);
  if (message.registered().counter_floor() != 0) {
    counter_floor = message.registered().counter_floor();
    return send_registration(false);
  }
  feature_level = std::max(message.registered().feature_level(), message.update().feature_level());
  for (const std::uint64_t id : message.update().unavailable_volume_ids())
    unavailable_volume_ids.emplace(id);
  for (const pb::AbsentNode& peer : message.update().absent_peers())
    absent_peers[NodeId(peer.node_id())] = peer;
  if (message.has_registered()) {
    zone_identity = message.registered().zone_identity();
    link_.keep_spare_connections();
    last_registered = message.registered();
    mark.set_incarnation(last_registered.incarnation());
    down_node_ids = {last_registered.down_node_ids().begin(),
                     last_registered.down_node_ids().end()};
    apply_configs(last_registered.configs());
  }
  for (const pb::VolumeConfig& hint : message.update().hints())
    hints[VolumeId(hint.volume_id())] = hint;
  for (const std::uint64_t id : message.update().released_hint_ids()) hints.erase(VolumeId(id));
  apply_configs(message.update().configs());
  std::vector<std::uint64_t> discarded_ids;
  for (const pb::KeptCopy& copy : message.update().discarded_copies()) {
    const auto listed = kept_copies.find(VolumeId(copy.volume_id()));
    if (listed != kept_copies.end() && have_same_position(listed->second, copy))
      discarded_ids.push_back(copy.volume_id());
  }
  for (const std::uint64_t id : discarded_ids) {
    kept_copies.erase(VolumeId(id));
    if (!kept_copies.insert(older_copies.extract(VolumeId(id))).inserted)
      unkept_ids_.emplace_back(id);
  }
  for (const NodeId id : convert_integers<NodeId>(message.update().down_node_ids()))
    down_node_ids.insert(id);
  for (const NodeId id : convert_integers<NodeId>(message.update().up_node_ids()))
    down_node_ids.erase(id);
  if (message.has_registered() && flush_time > Duration::zero()) {
    for (Duration delay{}; delay < flush_time; delay += kHeartbeatInterval) {
      flush_timers_.emplace_back(process).start(delay, [this] {
        pb::NodeToController keepalive;
        keepalive.mutable_query();
        link_.send(keepalive);
      });
    }
    return heartbeat_timer_.start(flush_time, [this] { send_heartbeat(); });
  }
  if (const std::uint64_t number = message.update().number(); flush_time > Duration::zero()) {
    flush_timers_.emplace_back(process).start(flush_time,
                                              [this, number] { applied_update_number_ = number; });
  } else {
    applied_update_number_ = number;
  }
  send_heartbeat();
}

void FakeNode::apply_configs(const google::protobuf::RepeatedPtrField<pb::VolumeConfig>& updates) {
  for (const pb::VolumeConfig& config : updates) {
    // The config that accompanies a hint makes no replica.
    if (const VolumeId id(config.volume_id());
        hints.contains(id) && !configs.contains(id) && !config.is_deleted() &&
        config.primary().node_id() != description.member().node_id() &&
        config.mirror().node_id() != description.member().node_id()) {
      continue;
    }
    pb::VolumeConfig& stored = configs[VolumeId(config.volume_id())];
    EXPECT_GE(config.version(), stored.version());
    stored = config;
    const VolumeId id(config.volume_id());
    if (config.history_id() == config.epoch() && is_primary(id) && kept_copies.contains(id)) {
      if (keeps_set_aside_copy) {
        kept_copies.at(id).set_is_set_aside(true);
      } else {
        kept_copies.erase(id);
        unkept_ids_.push_back(id);
      }
      conditions_[id] = pb::ReplicaCondition::LONE;
    }
    if (!config.is_deleted()) continue;
    configs.erase(id);
    deleted_volume_ids.push_back(id);
  }
}

ZoneTest::ControllerProcess::ControllerProcess(sim::World& world, sim::EtcdCluster& cluster,
                                               const std::string& name)
    : process(world, {Role::kController, "a", name}),
      etcd(process, cluster),
      controller(process, network, etcd, {name, "a", name + ":1", {"placement:1"}}) {
  EXPECT_TRUE(controller.start().ok());
}

ZoneTest::ZoneTest() : client_(api_process_, api_process_, get_controller_options()) {
  spdlog::set_level(spdlog::level::off);
  placement_listener_ = *placement_process_.listen(
      "placement:1", std::bind_front(&ZoneTest::accept_placement_client, this));
  controllers_.emplace_back(world_, etcd_, "controller-1");
  controllers_.emplace_back(world_, etcd_, "controller-2");
  for (NodeId id = NodeId(1); id <= 4; ++id)
    nodes_.emplace_back(world_, id, fmt::format("server-{}", id));
  world_.run_for(4s);
}

void ZoneTest::accept_placement_client(std::unique_ptr<Connection> connection) {
  auto answer = [this, &client = *connection](const Frame& frame) {
    pb::PlacementRequest& request = placement_requests_.emplace_back();
    ASSERT_TRUE(frame.parse_into(request));
    if (is_placement_silent_) return;
    pb::PlacementReply reply;
    reply.set_request_id(request.request_id());
    if (request.has_get_recovery_status()) {
      *reply.mutable_recovery_status() = recovery_status_;
      client.send(reply);
      return;
    }
    if (request.place_volume().has_new_holders() && new_holder_ids_) {
      reply.mutable_placed()->set_primary_node_id(new_holder_ids_->front());
      reply.mutable_placed()->set_mirror_node_id(new_holder_ids_->back());
      client.send(reply);
      return;
    }
    *reply.mutable_error() = to_wire_error(placement_status_);
    const pb::PlaceVolume& place = request.place_volume();
    const bool is_odd_segment =
        place.placement_rules().segmented_volume_id() != 0 && place.volume_id() % 2 == 1;
    reply.mutable_placed()->set_primary_node_id(is_odd_segment ? 3 : 1);
    reply.mutable_placed()->set_mirror_node_id(is_odd_segment ? 4 : 2);
    client.send(reply);
  };
  connection->set_handlers({.on_frame = answer, .on_closed = [](const Status&) {}});
  placement_connections_.push_back(std::move(connection));
}

ZoneTest::PendingReply ZoneTest::start_call(const std::string& text, Duration timeout) {
  pb::ControllerRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request)) << text;
  if (request.tenant().empty()) request.set_tenant("alice");
  if (request.has_quota()) request.mutable_quota()->mutable_limit_ceilings();  // As the API does.
  return start_call(std::move(request), timeout);
}

ZoneTest::PendingReply ZoneTest::start_call(pb::ControllerRequest request, Duration timeout) {
  auto pending = std::make_shared<PendingReply::element_type>();
  client_.call(std::move(request), timeout,
               [pending](Result<pb::ControllerReply> reply) { *pending = std::move(reply); });
  return pending;
}

Result<pb::ControllerReply> ZoneTest::wait_for_reply(const PendingReply& reply) {
  wait_until([&] { return reply->has_value(); });
  return reply->value_or(absl::UnknownError("no reply"));
}

pb::Volume ZoneTest::call_for_volume(const std::string& text) {
  const Result<pb::ControllerReply> reply = call(text);
  EXPECT_TRUE(reply.ok()) << text << ": " << reply.status();
  return reply.value_or(pb::ControllerReply()).volume();
}

VolumeId ZoneTest::create_volume(const std::string& name) {
  const pb::Volume volume =
      call_for_volume(fmt::format("create_volume {{name: '{}' size_bytes: 4096}}", name));
  world_.run_for(10ms);
  return VolumeId(volume.config().volume_id());
}

pb::Volume ZoneTest::get_volume(const std::string& name) {
  return call_for_volume(fmt::format("volume {{name: '{}'}} get_volume {{}}", name));
}

std::vector<Etcd::Entry> ZoneTest::read_all_keys() {
  return etcd_.read_range({.start_key = "a", .end_key = "z"})->entries;
}

void ZoneTest::roll_back_etcd(const std::vector<Etcd::Entry>& backup) {
  for (const Etcd::Entry& entry : read_all_keys()) {
    ASSERT_TRUE(etcd_.commit({.operations = {{.key = entry.key, .is_delete = true}}}).ok());
  }
  for (const Etcd::Entry& entry : backup) {
    if (entry.key.starts_with(kControllerElectionPrefix)) continue;
    ASSERT_TRUE(etcd_.commit({.operations = {{entry.key, entry.value}}}).ok());
  }
}

void ZoneTest::lose_etcd(std::vector<Etcd::Entry> backup) {
  backup.push_back({kRebuildKey, ""});
  roll_back_etcd(backup);
  world_.run_for(15s);
}

StatusCode ZoneTest::control_rebuild(const char* action, VolumeId id) {
  const std::string text =
      fmt::format("is_operator: true control_rebuild {{action: {} volume_id: {}}}", action, id);
  StatusCode code = StatusCode::kUnavailable;
  for (int attempt = 0; attempt < 30 && code == StatusCode::kUnavailable; ++attempt) {
    code = get_code(text);
    world_.run_for(1s);
  }
  return code;
}

void ZoneTest::force_removal(NodeId id) {
  const auto reply =
      call(fmt::format("is_operator: true remove_server {{server_name: '{}' is_forced: true}}",
                       get_node(id).description.member().server_name()));
  EXPECT_EQ(reply.status(), Status());
  world_.run_for(15s);
}

pb::ZoneStatus ZoneTest::get_zone_status() {
  return call("is_operator: true list_nodes {}").value_or(pb::ControllerReply()).zone_status();
}

ZoneTest::ControllerProcess& ZoneTest::get_leader() {
  return controllers_[0].controller.is_serving() ? controllers_[0] : controllers_[1];
}

void ZoneTest::set_node_capacity(std::uint64_t capacity_bytes) {
  for (FakeNode& node : nodes_) {
    node.description.set_capacity_bytes(capacity_bytes);
    node.reconnect();
  }
  world_.run_for(1s);
}

void ZoneTest::replace_leader() {
  get_leader().controller.stop([] {});
  world_.run_for(3s);
}

Duration ZoneTest::wait_until(absl::FunctionRef<bool()> predicate) {
  const Duration start = world_.get_time();
  EXPECT_TRUE(world_.run_until(predicate));
  return world_.get_time() - start;
}

}  // namespace bulkhead
