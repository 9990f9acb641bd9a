#include "sim/system/fault_injector.h"

#include <algorithm>

#include "protocol/peer.pb.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// Around the protocol's own time scales: a flush, a heartbeat, a lease, a hold-down.
constexpr std::array<Duration, 6> kMaxFaultDurations{10ms, 400ms, 1500ms, 3s, 5s, 12s};
constexpr std::array<Duration, 4> kMaxFaultIntervals{500ms, 1500ms, 3s, 6s};
constexpr std::array kTriggerProbabilities{0.0, 0.05, 0.2, 0.5};
constexpr std::array kKindProbabilities{0.1, 0.25, 0.5};

Medium::Options& get_disk_options(Host& server) {
  return static_cast<ServerHost&>(server).get_medium().get_options();
}

}  // namespace

const std::vector<FaultInjector::Kind>& FaultInjector::list_kinds() {
  static const std::vector<Kind> kKinds{
      {"kill", &FaultInjector::kill_process, false},
      {"power_loss", &FaultInjector::cut_power, false},
      {"zone_power_loss", &FaultInjector::cut_zone_power, false},
      {"restart", &FaultInjector::restart_process, false},
      {"leader_handover", &FaultInjector::hand_over_leadership, true},
      {"pause", &FaultInjector::pause_process, false},
      {"agent_pause", &FaultInjector::pause_agent, false},
      {"isolation", &FaultInjector::isolate_host, false},
      {"blocked_link", &FaultInjector::block_random_link, false},
      {"split", &FaultInjector::split_network, false},
      {"control_plane_cut", &FaultInjector::cut_off_control_plane, true},
      {"reset", &FaultInjector::reset_connections, false},
      {"network_delay", &FaultInjector::delay_network, false},
      {"duplicates", &FaultInjector::duplicate_requests, false},
      {"wall_clock_step", &FaultInjector::step_wall_clock, false},
      {"etcd_outage", &FaultInjector::stop_etcd, false},
      {"etcd_timeouts", &FaultInjector::disturb_etcd, false},
      {"etcd_loss", &FaultInjector::lose_etcd, false},
      {"slow_disk", &FaultInjector::slow_disk, true},
      {"hung_disk", &FaultInjector::hang_disk, true},
      {"hung_flushes", &FaultInjector::hang_flushes, true},
      {"write_errors", &FaultInjector::fail_disk_writes, true},
      {"drain", &FaultInjector::drain_server, true},
      {"server_loss", &FaultInjector::remove_server, true},
      {"empty_disk", &FaultInjector::install_empty_disk, true},
      {"old_disk", &FaultInjector::install_old_disk, true},
      {"bit_rot", &FaultInjector::damage_blocks, true},
      {"misdirected_writes", &FaultInjector::misdirect_writes, true},
  };
  return kKinds;
}

std::vector<std::string> FaultInjector::list_kind_names() {
  std::vector<std::string> names;
  for (const Kind& kind : list_kinds()) names.emplace_back(kind.name);
  return names;
}

FaultInjector::FaultInjector(Workload& workload, const std::vector<std::string>& kind_names)
    : workload_(workload),
      world_(workload.world),
      zone_(workload.zone),
      fabric_(world_.get_fabric()),
      random_(world_.get_random().draw()),
      damager_(world_, zone_),
      restorer_(workload, damager_.get_victim()),
      max_fault_interval_(random_.draw_element(kMaxFaultIntervals)),
      trigger_probability_(random_.draw_element(kTriggerProbabilities)) {
  const double kind_probability = random_.draw_element(kKindProbabilities);
  for (const Kind& kind : list_kinds()) {
    const bool is_enabled = kind_names.empty() ? random_.draw_chance(kind_probability)
                                               : std::ranges::count(kind_names, kind.name) > 0;
    weights_.push_back(is_enabled ? random_.draw_between(1, 4) : 0);
  }
  if (kind_names.empty()) ++random_.draw_element(weights_);
  for (Host* host : zone_.list_hosts()) {
    host->set_clock_drift(static_cast<double>(random_.draw_below(3)) - 1);
  }
  zone_.add_frame_observer(std::bind_front(&FaultInjector::handle_frame, this));
  zone_.add_record_observer([this](const Zone::RecordHistory& history) {
    const auto members = zone_.get_members(history.back());
    schedule_triggered_fault(random_.draw_chance(0.7)
                                 ? random_.draw_element(members)->get_name()
                                 : random_.draw_element(zone_.get_control_hosts())->get_name());
  });
}

void FaultInjector::start() {
  is_active_ = true;
  restorer_.take_backup();
  schedule_random_fault();
}

void FaultInjector::stop() {
  spdlog::debug("FAULTS STOP");
  is_active_ = false;
  for (auto& [id, undo] : std::exchange(undo_callbacks_, {})) undo();
  zone_.start();
  const bool was_restored = zone_.get_etcd().get_erase_count() > 0;
  if (is_victim_lost_ && (was_restored || random_.draw_chance(0.3))) force_removal();
  // A delayed duplicate of a drain call may take effect after the call that ended the drain.
  world_.schedule(10s, [this] {
    for (const Host* server : drained_servers_)
      set_server_mode(*server, pb::SetServerMode::IN_SERVICE, [] {});
  });
}

// A rebuild waits for every node, and a late report may name a further one of the lost server.
void FaultInjector::force_removal() {
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_remove_server()->set_server_name(damager_.get_victim().get_name());
  request.mutable_remove_server()->set_is_forced(true);
  zone_.call_until_answered(request);
  world_.schedule(10s, [this] {
    if (zone_.is_rebuilding()) return force_removal();
    if (!workload_.durability.has_reinstated_members()) return;
    // Such a member is stale, so the volume needs a target besides it.
    damager_.install_empty_disk();
    damager_.get_victim().set_disabled(false);
    damager_.get_victim().start();
  });
}

void FaultInjector::schedule_random_fault() {
  world_.schedule(random_.draw_duration({}, max_fault_interval_), [this] {
    if (!is_active_) return;
    damager_.take_image();
    // A backup would keep a server's temporary mode.
    if (pending_call_count_ == 0 && random_.draw_chance(0.1)) restorer_.take_backup();
    inject_fault(nullptr);
    schedule_random_fault();
  });
}

void FaultInjector::handle_frame(const SentFrame& frame) {
  pb::PeerMessage message;
  if (!is_active_ || !is_recovery_frame(frame) || !frame.frame.parse_into(message)) return;
  if (message.has_begin_copy() || message.has_finish_copy() || message.has_copy_completed() ||
      message.catch_up().is_last_write() || message.has_fetched_block()) {
    schedule_triggered_fault(random_.draw_chance(0.5) ? frame.sender.name : frame.receiver.name);
  }
}

void FaultInjector::schedule_triggered_fault(const std::string& host_name) {
  if (!is_active_ || !random_.draw_chance(trigger_probability_)) return;
  const std::vector<Host*> hosts = zone_.list_hosts();
  Host* target = *std::ranges::find(hosts, host_name, &Host::get_name);
  world_.schedule(random_.draw_duration({}, 3ms), [this, target] {
    if (is_active_) inject_fault(target);
  });
}

void FaultInjector::inject_fault(Host* target) {
  const Kind& kind = list_kinds()[random_.draw_weighted_index(weights_)];
  if (target == nullptr && random_.draw_chance(0.3)) {
    target = random_.draw_element(zone_.get_control_hosts()).get();
  }
  if (target == nullptr || (kind.needs_server && dynamic_cast<ServerHost*>(target) == nullptr)) {
    target = random_.draw_element(zone_.get_servers()).get();
  }
  ++fault_count_;
  spdlog::debug("FAULT {} {} (victim {})", kind.name, target->get_name(),
                damager_.get_victim().get_name());
  (this->*kind.inject)(*target);
}

void FaultInjector::undo_later(Callback undo) {
  const std::uint64_t id = ++undo_count_;
  undo_callbacks_[id] = std::move(undo);
  const Duration duration = random_.draw_duration({}, random_.draw_element(kMaxFaultDurations));
  spdlog::debug("FAULT lasts until {:.6f}", to_seconds(world_.get_time() + duration));
  world_.schedule(duration, [this, id] {
    if (auto entry = undo_callbacks_.extract(id)) entry.mapped()();
  });
}

void FaultInjector::start_later(Host& host) {
  undo_later([&host] { host.start(); });
}

std::string FaultInjector::draw_host_name() {
  if (random_.draw_chance(0.1)) return kEtcdHostName;
  if (random_.draw_chance(0.2)) {
    return random_.draw_element(workload_.agents)->process.get_identity().name;
  }
  const std::vector<Host*> hosts = zone_.list_hosts();
  return random_.draw_element(hosts)->get_name();
}

void FaultInjector::kill_process(Host& target) {
  target.kill();
  start_later(target);
}

void FaultInjector::cut_power(Host& target) {
  target.power_off();
  start_later(target);
}

void FaultInjector::cut_zone_power(Host& /*target*/) {
  for (Host* host : zone_.list_hosts()) cut_power(*host);
}

void FaultInjector::restart_process(Host& target) {
  target.restart(random_.draw_duration(1ms, 2s));
}

// The target keeps its lease and its grants, while a standby takes over without a timeout.
void FaultInjector::hand_over_leadership(Host& target) {
  cut_off_control_plane(target);
  restart_process(*random_.draw_element(zone_.get_control_hosts()));
}

void FaultInjector::pause_process(Host& target) {
  if (target.get_process() == nullptr) return;
  target.get_process()->pause();
  undo_later([&target] {
    if (target.get_process() != nullptr) target.get_process()->resume();
  });
}

void FaultInjector::pause_agent(Host& /*target*/) {
  const std::shared_ptr<Agent> agent = random_.draw_element(workload_.agents);
  agent->process.pause();
  undo_later([agent] { agent->process.resume(); });
}

void FaultInjector::isolate_host(Host& target) {
  fabric_.set_isolated(target.get_name(), true);
  undo_later([this, &target] { fabric_.set_isolated(target.get_name(), false); });
}

void FaultInjector::block_links(const std::vector<std::string>& sources,
                                const std::vector<std::string>& destinations) {
  std::vector<std::pair<std::string, std::string>> links;
  const bool is_one_way = random_.draw_chance(0.4);
  const bool is_reversed = random_.draw_chance(0.5);
  for (const std::string& source : sources) {
    for (const std::string& destination : destinations) {
      if (!is_one_way || !is_reversed) links.emplace_back(source, destination);
      if (!is_one_way || is_reversed) links.emplace_back(destination, source);
    }
  }
  for (const auto& [source, destination] : links) {
    spdlog::debug("BLOCK {} -> {}", source, destination);
    fabric_.block_link(source, destination);
  }
  undo_later([this, links] {
    for (const auto& [source, destination] : links) fabric_.unblock_link(source, destination);
  });
}

void FaultInjector::block_random_link(Host& target) {
  block_links({target.get_name()}, {draw_host_name()});
}

// The target's side is the smaller one, and may have clients of its own.
void FaultInjector::split_network(Host& target) {
  std::vector<std::string> inside{target.get_name()};
  std::vector<std::string> outside{kEtcdHostName};
  for (const Host* host : zone_.list_hosts()) {
    if (host != &target) (random_.draw_chance(0.2) ? inside : outside).push_back(host->get_name());
  }
  for (const auto& agent : workload_.agents) {
    if (random_.draw_chance(0.3)) continue;
    (random_.draw_chance(0.5) ? inside : outside).push_back(agent->process.get_identity().name);
  }
  block_links(inside, outside);
}

void FaultInjector::cut_off_control_plane(Host& target) {
  std::vector<std::string> names;
  for (const auto& host : zone_.get_control_hosts()) names.push_back(host->get_name());
  block_links({target.get_name()}, names);
}

void FaultInjector::reset_connections(Host& target) {
  if (random_.draw_chance(0.5)) return fabric_.reset_connections(target.get_name());
  for (int count = 0; count < 5; ++count) fabric_.reset_random_connection();
}

void FaultInjector::delay_network(Host& /*target*/) {
  Latency& latency = fabric_.get_options().latency;
  latency.spike_probability = random_.draw_fraction() * 0.3;
  latency.max_spike = random_.draw_duration(1ms, 1500ms);
  undo_later([&latency] { latency.spike_probability = 0; });
}

// Frames are not duplicated: TCP and TLS deliver each at most once.
void FaultInjector::duplicate_requests(Host& /*target*/) {
  double& etcd_probability = zone_.get_etcd().get_options().duplicate_probability;
  workload_.duplicate_call_probability = etcd_probability = random_.draw_fraction();
  undo_later(
      [this, &etcd_probability] { workload_.duplicate_call_probability = etcd_probability = 0; });
}

void FaultInjector::step_wall_clock(Host& target) {
  if (target.get_process() == nullptr) return;
  target.get_process()->step_wall_clock(random_.draw_duration({}, 48h) - 24h);
}

void FaultInjector::stop_etcd(Host& /*target*/) {
  zone_.get_etcd().get_options().is_available = false;
  undo_later([this] { zone_.get_etcd().get_options().is_available = true; });
}

void FaultInjector::disturb_etcd(Host& /*target*/) {
  zone_.get_etcd().compact();
  EtcdCluster::Options& options = zone_.get_etcd().get_options();
  options.lost_request_probability = random_.draw_fraction() * 0.1;
  options.lost_reply_probability = random_.draw_fraction() * 0.2;
  options.late_request_probability = random_.draw_fraction() * 0.2;
  options.latency.spike_probability = random_.draw_fraction() * 0.3;
  options.latency.max_spike = 800ms;
  undo_later([&options] { options = {}; });
}

void FaultInjector::lose_etcd(Host& /*target*/) {
  restorer_.restore_backup();
  for (const auto& host : zone_.get_control_hosts()) {
    if (host->get_process() == nullptr) start_later(*host);
  }
}

void FaultInjector::slow_disk(Host& target) {
  Latency& latency = get_disk_options(target).latency;
  latency.spike_probability = random_.draw_fraction();
  latency.max_spike = random_.draw_duration(5ms, 500ms);
  undo_later([&latency] { latency.spike_probability = 0; });
}

void FaultInjector::hang_disk(Host& target) {
  get_disk_options(target).is_hung = true;
  undo_later([&target] { get_disk_options(target).is_hung = false; });
}

// Checkpoints stop while the log goes on, until it is full.
void FaultInjector::hang_flushes(Host& target) {
  auto& server = static_cast<ServerHost&>(target);
  get_disk_options(server).is_flush_hung = true;
  undo_later([this, &server] {
    if (!server.is_damaged()) workload_.durability.audit_server(server);
    get_disk_options(server).is_flush_hung = false;
  });
}

void FaultInjector::fail_disk_writes(Host& target) {
  Medium::Options& options = get_disk_options(target);
  options.write_error_probability = 0.05;
  options.flush_error_probability = 0.3;
  undo_later([&options] { options.write_error_probability = options.flush_error_probability = 0; });
}

void FaultInjector::drain_server(Host& target) {
  // One call at a time, so that the last one that was sent decides the mode.
  if (pending_call_count_ > 0) return;
  ++pending_call_count_;
  drained_servers_.push_back(&target);
  const auto mode =
      random_.draw_chance(0.8) ? pb::SetServerMode::DRAINING : pb::SetServerMode::MAINTENANCE;
  set_server_mode(target, mode, [this, &target] {
    const auto undo = [this, &target] {
      set_server_mode(target, pb::SetServerMode::IN_SERVICE, [this] { --pending_call_count_; });
    };
    is_active_ ? undo_later(undo) : undo();
  });
}

void FaultInjector::set_server_mode(const Host& server, pb::SetServerMode::Mode mode,
                                    std::function<void()> on_done) {
  pb::PlacementRequest request;
  request.mutable_set_server_mode()->set_server_name(server.get_name());
  request.mutable_set_server_mode()->set_mode(mode);
  zone_.get_placement_client().call(
      request, 5s, [this, &server, mode, on_done = std::move(on_done)](const auto& reply) {
        // Placement does not know a server that has never registered.
        if (reply.ok() || absl::IsNotFound(reply.status())) return on_done();
        world_.schedule(100ms, [=, this, &server] { set_server_mode(server, mode, on_done); });
      });
}

void FaultInjector::remove_server(Host& /*target*/) {
  is_victim_lost_ = true;
  damager_.get_victim().mark_damaged();
  damager_.get_victim().set_disabled(true);
  damager_.get_victim().power_off();
}

void FaultInjector::install_empty_disk(Host& /*target*/) {
  damager_.install_empty_disk();
  start_later(damager_.get_victim());
}

void FaultInjector::install_old_disk(Host& /*target*/) {
  damager_.install_old_disk();
  start_later(damager_.get_victim());
}

void FaultInjector::damage_blocks(Host& /*target*/) { damager_.damage_blocks(); }

void FaultInjector::misdirect_writes(Host& /*target*/) {
  damager_.set_misdirecting(true);
  undo_later([this] { damager_.set_misdirecting(false); });
}

}  // namespace bulkhead::sim
