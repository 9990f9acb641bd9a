#include "tools/controller_scale/synthetic_server.h"

#include "common/check.h"
#include "protocol/feature_level.h"
#include "protocol/segment_layout.h"
#include "protocol/timing.h"
#include "tools/controller_scale/seeding.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNewsDelay = 5ms;
constexpr std::uint64_t kVolumesPerWriter = 5;
// As on a server whose volumes are being written.
constexpr Duration kInventoryInterval = 5s;

}  // namespace

SyntheticServer::SyntheticServer(EventLoop& loop, Network& network, const LeaderOptions& controller,
                                 const LeaderOptions& placement, std::size_t index,
                                 FleetCounters& counters)
    : loop_(loop),
      counters_(counters),
      exit_connection_(loop, network, [this] { return lease_expires_at_ > loop_.get_time(); }),
      controller_(loop, network, controller,
                  {.on_connecting = [this] { send_registration(); },
                   .on_frame = [this](const Frame& frame) { handle_controller_frame(frame); },
                   .on_disconnected = [this](const Status&) { end_controller_session(); }}),
      heartbeat_timer_(loop),
      flush_timer_(loop),
      placement_(loop, network, placement,
                 {.on_connecting = [this] { send_report(); },
                  .on_frame = [this](const Frame& frame) { handle_placement_frame(frame); },
                  .on_disconnected = [this](const Status&) { end_placement_session(); }}),
      report_timer_(loop) {
  pb::Member& member = *description_.mutable_member();
  member.set_node_id(kFirstNodeId + index);
  member.set_server_name(fmt::format("synthetic-{}", index));
  // Nothing connects to these.
  member.set_address(member.server_name() + ".invalid:7000");
  member.set_recovery_address(member.server_name() + ".invalid:7100");
  description_.set_rack(fmt::format("rack-{}", index / kServersPerRack));
  description_.set_supported_feature_level(to_number(kNewestFeatureLevel));
  description_.set_controller_count(controller.addresses.size());
  description_.set_capacity_bytes(16 * kTiB);
  description_.set_bandwidth_bytes_per_second(1'250'000'000);
}

void SyntheticServer::start() {
  controller_.start();
  placement_.start();
}

void SyntheticServer::stop() {
  controller_.stop();
  placement_.stop();
  end_controller_session();
  end_placement_session();
}

void SyntheticServer::set_links_cut(bool is_cut) {
  const auto is_victim = [](NodeId id) { return id % 10 < 3; };
  absl::flat_hash_set<NodeId> peer_ids;
  for (const auto& [id, replica] : replicas_) peer_ids.insert(replica.peer_id);
  for (const NodeId id : peer_ids) {
    if (is_victim(id) || is_victim(NodeId(description_.member().node_id())))
      set_peer_down(id, is_cut);
  }
}

std::int64_t SyntheticServer::count_failovers(std::size_t begin, std::size_t end) const {
  return std::ranges::count_if(replicas_, [&](const auto& entry) {
    const std::size_t peer_index = entry.second.peer_id - kFirstNodeId;
    return entry.second.is_primary && (peer_index < begin || peer_index >= end);
  });
}

void SyntheticServer::send_registration() {
  pb::NodeToController message;
  pb::Register& registration = *message.mutable_registration();
  *registration.mutable_description() = description_;
  *registration.mutable_mark() = heartbeat_.mark();
  for (const auto& [id, replica] : replicas_) {
    registration.add_volume_ids(id);
    registration.add_versions(replica.version);
  }
  controller_.send(message);
  controller_.expect_frame();
}

void SyntheticServer::handle_controller_frame(const Frame& frame) {
  pb::ControllerToNode message;
  BULKHEAD_CHECK(frame.parse_into(message));
  if (message.has_not_leader()) return controller_.redirect();
  if (message.has_lease()) return handle_lease(message.lease());
  if (message.has_registered()) {
    BULKHEAD_CHECK(!message.registered().needs_configs() && !message.registered().is_rolled_back());
    controller_.reset_backoff();
    has_reported_idle_pairs_ = false;
    activity_due_at_ = loop_.get_time() + draw_jitter(loop_, activity_interval_);
    controller_.keep_spare_connections();
    exit_watch_delay_ = to_duration(message.registered().exit_watch_delay_ms());
    heartbeat_.mutable_mark()->set_incarnation(message.registered().incarnation());
  }
  for (const pb::VolumeConfig& config : message.registered().configs()) apply_config(config);
  for (const pb::VolumeConfig& config : message.update().configs()) apply_config(config);
  for (const NodeId id : convert_integers<NodeId>(message.registered().down_node_ids()))
    set_peer_down(id, true);
  for (const NodeId id : convert_integers<NodeId>(message.update().down_node_ids()))
    set_peer_down(id, true);
  for (const NodeId id : convert_integers<NodeId>(message.update().up_node_ids()))
    set_peer_down(id, false);
  heartbeat_.set_applied_update_number(message.update().number());
  if (message.has_registered() || !message.update().configs().empty() ||
      !heartbeat_.conditions().empty()) {
    const Time sent_at = heartbeat_times_.at(heartbeat_.number() % heartbeat_times_.size());
    heartbeat_timer_.start(std::max(Duration::zero(), sent_at + kNewsDelay - loop_.get_time()),
                           [this] { send_heartbeat(); });
  }
}

void SyntheticServer::handle_lease(const pb::Lease& lease) {
  if (exit_watch_delay_ != Duration::zero()) {
    exit_connection_.bind_session(
        {.address = controller_.get_address(), .role = Role::kController, .zone = "a"},
        NodeId(description_.member().node_id()), heartbeat_.mark().incarnation(),
        std::exchange(exit_watch_delay_, {}));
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

void SyntheticServer::set_peer_down(NodeId peer_id, bool is_down) {
  for (auto& [id, replica] : replicas_) {
    if (replica.peer_id != peer_id || replica.degraded_at.has_value() == is_down) continue;
    is_degraded_list_outdated_ = true;
    if (is_down) {
      replica.degraded_at = loop_.get_time();
      degraded_ids_.insert(id);
    } else {
      replica.degraded_at.reset();
      degraded_ids_.erase(id);
    }
    pb::ReplicaCondition& condition = *heartbeat_.add_conditions();
    condition.set_volume_id(id);
    condition.set_epoch(replica.epoch);
    condition.set_state(is_down ? pb::ReplicaCondition::LONE : pb::ReplicaCondition::PAIRED);
  }
}

void SyntheticServer::end_controller_session() {
  is_degraded_list_outdated_ = true;
  for (const VolumeId id : std::exchange(degraded_ids_, {})) replicas_.at(id).degraded_at.reset();
  heartbeat_.clear_conditions();
  exit_connection_.stop_connecting();
  heartbeat_timer_.stop();
  flush_timer_.stop();
  heartbeat_flushed_at_.reset();
  if (std::exchange(lease_expires_at_, std::nullopt)) --counters_.leased_count;
}

void SyntheticServer::apply_config(const pb::VolumeConfig& config) {
  const auto [iterator, is_new] = replicas_.try_emplace(VolumeId(config.volume_id()));
  inventory_.Clear();
  is_degraded_list_outdated_ = true;
  const bool is_primary = config.primary().node_id() == description_.member().node_id();
  if (is_new) {
    ++counters_.replica_count;
    provisioned_bytes_ += config.size_bytes();
  } else if (is_primary && !iterator->second.is_primary) {
    ++counters_.promotion_count;
  }
  iterator->second = {config.version(),
                      Epoch(config.epoch()),
                      NodeId((is_primary ? config.mirror() : config.primary()).node_id()),
                      config.size_bytes(),
                      is_primary,
                      iterator->second.degraded_at,
                      config.placement_rules().segmented_volume_id()};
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
  heartbeat_timer_.start(kHeartbeatInterval, [this] { send_heartbeat(); });
  // Frames leave at the end of the loop's iteration, which all servers of the thread share.
  flush_timer_.start(Duration::zero(), [this] { record_heartbeat_gap(); });
}

// Like ActivityReporter: every primary once in a session, and then those with a writer.
void SyntheticServer::report_activity(pb::Heartbeat& heartbeat) {
  if (loop_.get_time() < activity_due_at_) return;
  activity_due_at_ = loop_.get_time() + activity_interval_;
  const bool skips_idle_pairs = std::exchange(has_reported_idle_pairs_, true);
  for (const auto& [id, replica] : replicas_) {
    const bool is_active = id % kVolumesPerWriter == 0 && !replica.degraded_at;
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

bool SyntheticServer::is_inventory_due() const {
  return has_placement_reply_ && inventory_due_at_ <= loop_.get_time();
}

// A real server has its own thread. Here, the inventories for a new placement leader would hold up
// the heartbeats of all the thread's servers for longer than their leases.
void SyntheticServer::handle_report_timer() {
  if (!is_inventory_due()) return send_report();
  loop_.schedule_background([this] {
    if (is_inventory_due()) send_report();
  });
}

void SyntheticServer::send_report() {
  pb::NodeReport& report = *report_message_.mutable_report();
  report.set_number(++report_number_);
  report.set_provisioned_bytes(provisioned_bytes_);
  report.set_applied_grants_number(applied_grants_number_);
  report.clear_description();
  if (report_number_ == 1) *report.mutable_description() = description_;
  if (std::exchange(is_degraded_list_outdated_, false)) list_degraded_replicas(report);
  const bool has_inventory = is_inventory_due();
  if (has_inventory) {
    inventory_due_at_ = loop_.get_time() + kInventoryInterval;
    if (inventory_.replicas().empty()) {
      for (const auto& [id, replica] : replicas_) {
        describe_replica(id, replica, *inventory_.add_replicas());
      }
    }
    report.mutable_inventory()->Swap(&inventory_);
  }
  placement_.send(report_message_);
  if (has_inventory) report.mutable_inventory()->Swap(&inventory_);
  report.clear_inventory();
  placement_.expect_frame();
  report_timer_.start(kReportInterval, [this] { handle_report_timer(); });
}

// The ages stay as they are until the list changes. Placement reads them only the first time.
void SyntheticServer::list_degraded_replicas(pb::NodeReport& report) const {
  report.clear_degraded_replicas();
  absl::flat_hash_set<NodeId> unreachable_ids;
  for (const VolumeId id : degraded_ids_) {
    const SyntheticReplica& replica = replicas_.at(id);
    unreachable_ids.insert(replica.peer_id);
    pb::ReplicaReport& entry = *report.add_degraded_replicas();
    describe_replica(id, replica, entry);
    entry.set_degraded_ms(to_milliseconds(loop_.get_time() - *replica.degraded_at));
    if (!replica.is_primary || id % kVolumesPerWriter != 0) continue;
    entry.set_has_waiting_writer(true);
    entry.set_writer_wait_ms(entry.degraded_ms());
  }
  report.mutable_unreachable_node_ids()->Assign(unreachable_ids.begin(), unreachable_ids.end());
}

void SyntheticServer::describe_replica(VolumeId id, const SyntheticReplica& replica,
                                       pb::ReplicaReport& report) {
  report.set_volume_id(id);
  report.set_epoch(replica.epoch);
  report.set_tenant("tenant-" +
                    std::to_string(get_segmented_volume_id(id) / kMaxSegmentCount % kTenantCount));
  report.set_size_bytes(replica.size_bytes);
  report.set_stored_bytes(replica.size_bytes);
  report.set_is_primary(replica.is_primary);
  report.set_peer_node_id(replica.peer_id);
  if (replica.segmented_volume_id != 0)
    report.mutable_placement_rules()->set_segmented_volume_id(replica.segmented_volume_id);
}

void SyntheticServer::handle_placement_frame(const Frame& frame) {
  pb::PlacementToNode message;
  BULKHEAD_CHECK(frame.parse_into(message));
  if (message.is_not_leader()) return placement_.redirect();
  placement_.reset_backoff();
  applied_grants_number_ = message.grants().number();
  if (std::exchange(has_placement_reply_, true)) return;
  placement_.keep_spare_connections();
  inventory_due_at_ = loop_.get_time();
  ++counters_.placement_count;
  ++counters_.first_grant_count;
}

void SyntheticServer::end_placement_session() {
  report_timer_.stop();
  report_number_ = 0;
  applied_grants_number_ = 0;
  if (std::exchange(has_placement_reply_, false)) --counters_.placement_count;
}

}  // namespace bulkhead
