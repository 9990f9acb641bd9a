#include "tools/controller_scale/experiment.h"

#include <csignal>
#include <iostream>

#include "dev/polling.h"
#include "io/wait_for_value.h"
#include "protocol/placement.pb.h"
#include "tools/controller_scale/process_meter.h"
#include "tools/controller_scale/seeding.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStageTimeout = 120s;
constexpr Duration kCallTimeout = 30s;
constexpr Duration kLoadDuration = 10s;
// For a new standby to load the volumes, and for the servers to connect to it.
constexpr Duration kStandbyStartDuration = 40s;
constexpr int kConcurrentCreateCount = 2000;
constexpr std::int64_t kLinkGroupCount = 25;
// A real server suspects a link after this long, and probes twice as often.
constexpr Duration kLinkSuspicionTime = 500ms;
constexpr int kStartGroupsPerSecond = 10;

template <typename Predicate>
Status wait_for(const char* condition, Predicate predicate) {
  if (wait_until(kStageTimeout, predicate, 2ms)) return {};
  return make_error(StatusCode::kDeadlineExceeded, "timed out waiting until {}", condition);
}

pb::ControllerRequest make_status_request() {
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_list_nodes();
  return request;
}

pb::ControllerRequest make_list_request() {
  pb::ControllerRequest request;
  request.mutable_list_volumes();
  return request;
}

pb::ControllerRequest make_create_request(std::int64_t index, std::int64_t segment_count) {
  pb::ControllerRequest request;
  request.set_tenant(fmt::format("tenant-{}", index % kTenantCount));
  request.set_idempotency_key(std::to_string(index));
  request.mutable_create_volume()->set_name(fmt::format("database-volume-{}", index));
  const std::int64_t pair_count = count_pairs(index, segment_count);
  request.mutable_create_volume()->set_size_bytes(kVolumeSize * pair_count);
  if (pair_count > 1) request.mutable_create_volume()->set_segment_size_bytes(kVolumeSize);
  return request;
}

std::int64_t sum_pairs(std::int64_t volume_count, std::int64_t segment_count) {
  return volume_count + (volume_count + kSegmentedVolumeInterval - 1) / kSegmentedVolumeInterval *
                            (segment_count - 1);
}

}  // namespace

Experiment::Experiment(ExperimentOptions options, const Supervisor& cluster, Fleet& fleet,
                       BorrowedIdentity api)
    : options_(std::move(options)),
      cluster_(cluster),
      fleet_(fleet),
      counters_(fleet.get_counters()),
      api_(std::move(api)),
      client_(*api_.loop, *api_.network, get_leader_options(cluster, Role::kController)) {
  if (!fleet.has_all_connections())
    stopped_standby_ = cluster.get_layout().region.list_processes(Role::kPlacement).back();
}

const std::vector<Experiment::Stage>& Experiment::get_optional_stages() {
  static const std::vector<Stage> stages{
      {"create", &Experiment::create_volumes},
      {"idle", &Experiment::measure_load},
      {"failover", &Experiment::fail_servers},
      {"takeover", &Experiment::kill_leader},
      {"placement_takeover", &Experiment::kill_placement_leader},
      {"link_cut", &Experiment::cut_links},
      {"domain_loss", &Experiment::lose_domain},
      {"domain_and_leader_loss", &Experiment::lose_domain_and_leaders},
      {"power_blip", &Experiment::restart_servers}};
  return stages;
}

std::vector<std::string> Experiment::list_stage_names() {
  std::vector<std::string> names;
  for (const auto& [name, function] : get_optional_stages()) names.push_back(name);
  return names;
}

Status Experiment::run() {
  std::vector<Stage> stages{{"seed", &Experiment::seed_volumes},
                            {"cold_start", &Experiment::start_controllers},
                            {"connect", &Experiment::connect_servers},
                            {"placement_start", &Experiment::start_placement},
                            {"standbys", &Experiment::wait_for_standbys}};
  for (const std::string& name : options_.stages) {
    stages.push_back(*std::ranges::find(get_optional_stages(), name, &Stage::first));
  }
  for (const Stage& stage : stages) BULKHEAD_RETURN_IF_ERROR(run_stage(stage));
  return {};
}

Experiment::Json Experiment::read_counts(const Json& first_counts) const {
  Json counts{{"failover_count", counters_.promotion_count.load()},
              {"cutover_count", counters_.cutover_count.load()},
              {"lease_lapse_count", counters_.lease_lapse_count.load()},
              {"controller_session_count", counters_.first_lease_count.load()},
              {"placement_session_count", counters_.first_grant_count.load()},
              {"report_count", counters_.report_count.load()},
              {"report_entry_count", counters_.report_entry_count.load()},
              {"report_bytes", counters_.report_bytes.load()},
              {"grant_entry_count", counters_.grant_entry_count.load()},
              {"grant_bytes", counters_.grant_bytes.load()}};
  for (const auto& [name, count] : first_counts.items())
    counts[name] = counts[name].get<std::int64_t>() - count.get<std::int64_t>();
  return counts;
}

Status Experiment::run_stage(const Stage& stage) {
  const Json first_counts = read_counts();
  BULKHEAD_ASSIGN_OR_RETURN(figures, (this->*stage.second)());
  Json result{{"stage", stage.first}};
  result.update(figures);
  result.update(read_counts(first_counts));
  result["standby_count"] = counters_.standby_count.load();
  result["controller_session_ends"] = counters_.controller_session_ends.take_counts();
  result["placement_session_ends"] = counters_.placement_session_ends.take_counts();
  result["longest_heartbeat_gap_seconds"] =
      round_to_thousandths(to_seconds(counters_.longest_heartbeat_gap.exchange({})));
  std::cout << result << std::endl;
  return {};
}

double Experiment::get_seconds_since(Time start) const {
  return round_to_thousandths(to_seconds(api_.loop->get_time() - start));
}

Status Experiment::start_process(const ProcessSpec& process) {
  return run_program({options_.program, "dev", "start", "--dir", options_.directory, process.name})
      .status();
}

Result<Experiment::Json> Experiment::seed_volumes() {
  const ProcessList controllers = cluster_.get_layout().region.list_processes(Role::kController);
  BULKHEAD_RETURN_IF_ERROR(cluster_.stop_processes(controllers, 5s));
  BULKHEAD_RETURN_IF_ERROR(
      cluster_.stop_processes(cluster_.get_layout().region.list_processes(Role::kPlacement), 5s));
  const Time start = api_.loop->get_time();
  BULKHEAD_RETURN_IF_ERROR(seed_zone(cluster_, fleet_, options_.server_count, options_.volume_count,
                                     options_.segment_count));
  return Json{{"volume_count", options_.volume_count}, {"seconds", get_seconds_since(start)}};
}

// Until the leader answers, which takes a load of all records.
Result<Experiment::Json> Experiment::start_controllers() {
  const Time start = api_.loop->get_time();
  for (const ProcessSpec* process :
       cluster_.get_layout().region.list_processes(Role::kController)) {
    BULKHEAD_RETURN_IF_ERROR(start_process(*process));
  }
  BULKHEAD_RETURN_IF_ERROR(
      wait_for("a controller answers", [&] { return call_leader(make_list_request()).ok(); }));
  return Json{{"seconds", get_seconds_since(start)}};
}

void Experiment::start_servers() {
  // The servers share a few threads for their ends of the TLS handshakes, so they start in groups.
  for (std::int64_t count = 0; count < options_.server_count;) {
    count =
        std::min(count + options_.start_rate / kStartGroupsPerSecond + 1, options_.server_count);
    fleet_.visit_servers(0, count, &SyntheticServer::start);
    std::this_thread::sleep_for(Duration(1s) / kStartGroupsPerSecond);
  }
}

Result<Experiment::Json> Experiment::connect_servers() {
  const Time start = api_.loop->get_time();
  start_servers();
  BULKHEAD_RETURN_IF_ERROR(wait_for(
      "all servers have a lease", [&] { return counters_.leased_count == options_.server_count; }));
  return Json{{"server_count", options_.server_count}, {"seconds", get_seconds_since(start)}};
}

// After the servers, or it would replace the standbys of those that start late.
Result<Experiment::Json> Experiment::start_placement() {
  const Time start = api_.loop->get_time();
  for (const ProcessSpec* process : cluster_.get_layout().region.list_processes(Role::kPlacement)) {
    if (process != stopped_standby_) BULKHEAD_RETURN_IF_ERROR(start_process(*process));
  }
  BULKHEAD_RETURN_IF_ERROR(wait_until_connected());
  return Json{{"seconds", get_seconds_since(start)}};
}

Status Experiment::wait_until_connected() {
  return wait_for("all servers are connected", [&] {
    return counters_.leased_count == options_.server_count &&
           counters_.placement_count == options_.server_count;
  });
}

// Until placement has granted all seeded standbys, or has granted no further one for a while.
Result<Experiment::Json> Experiment::wait_for_standbys() {
  const Time start = api_.loop->get_time();
  const std::int64_t pair_count = sum_pairs(options_.volume_count, options_.segment_count);
  for (std::int64_t count = 0; count < pair_count; count = counters_.standby_count) {
    if (!wait_until(
            kStandbyStartDuration, [&] { return counters_.standby_count > count; }, 100ms))
      break;
  }
  return Json{{"seconds", get_seconds_since(start)}};
}

Result<Experiment::Json> Experiment::create_volumes() {
  const Time start = api_.loop->get_time();
  Time progressed_at = start;
  std::int64_t started_count = 0;
  std::int64_t created_count = 0;
  std::int64_t retry_count = 0;
  Status status;
  std::function<void(std::int64_t)> create_volume = [&](std::int64_t index) {
    client_.call(make_create_request(index, options_.segment_count), kCallTimeout,
                 [&, index](const auto& reply) {
                   if (reply.ok()) {
                     progressed_at = api_.loop->get_time();
                     if (++created_count == options_.create_count) api_.loop->stop();
                     if (started_count < options_.create_count) create_volume(started_count++);
                   } else if (api_.loop->get_time() - progressed_at < kStageTimeout) {
                     ++retry_count;
                     create_volume(index);
                   } else {
                     status = reply.status();
                     api_.loop->stop();
                   }
                 });
  };
  while (started_count < std::min<std::int64_t>(kConcurrentCreateCount, options_.create_count)) {
    create_volume(started_count++);
  }
  api_.loop->run();
  BULKHEAD_RETURN_IF_ERROR(status);
  BULKHEAD_RETURN_IF_ERROR(wait_for("all replicas exist", [&] {
    return counters_.replica_count ==
           2 * (sum_pairs(options_.volume_count, options_.segment_count) +
                sum_pairs(options_.create_count, options_.segment_count));
  }));
  created_count_ = created_count;
  return Json{{"volume_count", created_count},
              {"seconds", get_seconds_since(start)},
              {"retry_count", retry_count}};
}

Result<Experiment::Json> Experiment::measure_load() {
  BULKHEAD_ASSIGN_OR_RETURN(meter, ProcessMeter::start(cluster_));
  std::this_thread::sleep_for(kLoadDuration);
  BULKHEAD_ASSIGN_OR_RETURN(usage, meter.read_usage());
  return Json{{"usage", usage}};
}

void Experiment::spread_link_fault(const LinkFault& fault, Duration duration) {
  const auto start = std::chrono::steady_clock::now();
  for (std::int64_t group = 0; group < kLinkGroupCount; ++group) {
    std::this_thread::sleep_until(start + duration * group / kLinkGroupCount);
    fleet_.visit_servers(options_.server_count * group / kLinkGroupCount,
                         options_.server_count * (group + 1) / kLinkGroupCount,
                         [&](SyntheticServer& server) { server.set_link_fault(fault); });
  }
}

// It degrades half of the zone's volumes. No client relays, so those with a way out are copied.
Result<Experiment::Json> Experiment::cut_links() {
  take_phase_times({});
  BULKHEAD_ASSIGN_OR_RETURN(meter, ProcessMeter::start(cluster_));
  const Time start = api_.loop->get_time();
  spread_link_fault({LinkFault::Kind::kLinkCut}, 1s);
  std::this_thread::sleep_for(kLoadDuration);
  BULKHEAD_ASSIGN_OR_RETURN(usage, meter.read_usage());
  const Json result{{"phases", take_phase_times(start)}, {"usage", usage}};
  spread_link_fault({}, 1s);
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  return result;
}

Result<Experiment::Json> Experiment::lose_domain_and_leaders() {
  if (stopped_standby_ != nullptr) {
    return absl::FailedPreconditionError(
        "domain_and_leader_loss needs five descriptors for each server; raise `ulimit -n`");
  }
  // The servers open their idle connections to the standbys within 20 s.
  std::this_thread::sleep_for(20s);
  BULKHEAD_ASSIGN_OR_RETURN(controller, find_controller_leader());
  BULKHEAD_ASSIGN_OR_RETURN(placement, find_placement_leader());
  return measure_domain_loss({controller, placement});
}

// Times run from the loss of power. The domain stays down until the stage's figures are taken.
Result<Experiment::Json> Experiment::measure_domain_loss(const ProcessList& victims) {
  const LinkFault fault{LinkFault::Kind::kDomainLoss, next_domain_index_++ % kDomainCount};
  const auto visit_domain = [&](bool is_lost, const std::function<void(SyntheticServer&)>& visit) {
    fleet_.visit_servers(0, options_.server_count, [&](SyntheticServer& server) {
      if (fault.affects_server(server.get_node_id()) == is_lost) visit(server);
    });
  };
  std::atomic<std::int64_t> pair_count = 0;
  visit_domain(false, [&](const SyntheticServer& server) {
    pair_count += server.count_pairs_with_domain(fault.domain_index);
  });
  take_phase_times({});
  const Json first_counts = read_counts();
  const std::int64_t final_cutover_count = counters_.cutover_count + pair_count;
  BULKHEAD_ASSIGN_OR_RETURN(meter, ProcessMeter::start(cluster_));

  const Time start = api_.loop->get_time();
  for (const ProcessSpec* victim : victims) {
    if (const std::optional<pid_t> pid = cluster_.find_pid(*victim)) kill(*pid, SIGSTOP);
  }
  visit_domain(true, &SyntheticServer::freeze);
  std::this_thread::sleep_for(start + kLinkSuspicionTime - api_.loop->get_time());
  spread_link_fault(fault, kLinkSuspicionTime / 2);
  wait_until(
      kStageTimeout, [&] { return counters_.cutover_count >= final_cutover_count; }, 2ms);
  BULKHEAD_ASSIGN_OR_RETURN(usage, meter.read_usage());
  const Json result{{"pair_count", pair_count.load()},
                    {"phases", take_phase_times(start)},
                    {"usage", usage},
                    {"counts_before_return", read_counts(first_counts)}};

  BULKHEAD_RETURN_IF_ERROR(cluster_.stop_processes(victims, 0s));
  for (const ProcessSpec* victim : victims) BULKHEAD_RETURN_IF_ERROR(start_process(*victim));
  visit_domain(true, &SyntheticServer::stop);
  spread_link_fault({}, {});
  start_servers();
  BULKHEAD_RETURN_IF_ERROR(wait_until_connected());
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  return result;
}

Experiment::Json Experiment::take_phase_times(Time start) {
  PhaseTimes all_times;
  std::mutex mutex;
  fleet_.visit_servers(0, options_.server_count, [&](SyntheticServer& server) {
    const PhaseTimes times = server.take_phase_times();
    const std::lock_guard lock(mutex);
    for (std::size_t phase = 0; phase < times.size(); ++phase) {
      std::ranges::copy(times.at(phase), std::back_inserter(all_times.at(phase)));
    }
  });
  Json result;
  for (std::size_t phase = 0; phase < all_times.size(); ++phase) {
    std::vector<Time>& times = all_times.at(phase);
    if (times.empty()) continue;
    std::ranges::sort(times);
    const auto get_percentile = [&](std::size_t percent) {
      return round_to_thousandths(to_seconds(times[(times.size() - 1) * percent / 100] - start));
    };
    result[kPhaseNames.at(phase)] = {{"count", times.size()},
                                     {"first", get_percentile(0)},
                                     {"p50", get_percentile(50)},
                                     {"p90", get_percentile(90)},
                                     {"last", get_percentile(100)}};
  }
  return result;
}

// All servers stop, and start again in the same moment.
Result<Experiment::Json> Experiment::restart_servers() {
  fleet_.visit_servers(0, options_.server_count, &SyntheticServer::stop);
  std::this_thread::sleep_for(kLoadDuration);
  BULKHEAD_ASSIGN_OR_RETURN(meter, ProcessMeter::start(cluster_));
  const Time start = api_.loop->get_time();
  fleet_.visit_servers(0, options_.server_count, &SyntheticServer::start);
  BULKHEAD_RETURN_IF_ERROR(wait_until_connected());
  const double connected_seconds = get_seconds_since(start);
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  BULKHEAD_ASSIGN_OR_RETURN(usage, meter.read_usage());
  return Json{{"connected_seconds", connected_seconds},
              {"seconds", get_seconds_since(start)},
              {"usage", usage}};
}

// The time runs from the kill until every mirror knows that it is the primary, so it includes the
// lease term. Each round stops the next servers of one domain, as few as have enough primaries.
Result<Experiment::Json> Experiment::fail_servers() {
  std::vector<std::size_t> victims;
  const auto visit_victims = [&](const std::function<void(SyntheticServer&)>& visit) {
    fleet_.visit_servers(victims.front(), victims.back() + 1, [&](SyntheticServer& server) {
      if (std::ranges::binary_search(victims, server.get_node_id() - kFirstNodeId)) visit(server);
    });
  };
  std::int64_t primary_count = 0;
  for (; primary_count < options_.failover_count; next_victim_index_ += kDomainCount) {
    if (std::cmp_greater_equal(next_victim_index_, options_.server_count)) {
      return absl::InvalidArgumentError("a domain has too few primaries for --failovers");
    }
    victims.push_back(next_victim_index_);
    fleet_.visit_servers(victims.back(), victims.back() + 1, [&](const SyntheticServer& server) {
      primary_count += server.count_primaries();
    });
  }
  const std::int64_t first_count = counters_.new_primary_count;
  const Time start = api_.loop->get_time();
  visit_victims(&SyntheticServer::stop);
  BULKHEAD_RETURN_IF_ERROR(
      wait_for("a failover", [&] { return counters_.new_primary_count > first_count; }));
  const double first_seconds = get_seconds_since(start);
  BULKHEAD_RETURN_IF_ERROR(wait_for("all volumes have a new primary", [&] {
    return counters_.new_primary_count >= first_count + primary_count;
  }));
  const double seconds = get_seconds_since(start);
  visit_victims(&SyntheticServer::start);
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  return Json{
      {"server_count", victims.size()}, {"first_seconds", first_seconds}, {"seconds", seconds}};
}

template <typename Request, typename Reply>
Result<const ProcessSpec*> Experiment::find_leader(Role role, const Request& request) {
  for (const ProcessSpec* process : cluster_.get_layout().region.list_processes(role)) {
    if (process == stopped_standby_) continue;
    RpcClient<Request, Reply> client(*api_.loop, *api_.network,
                                     {{process->get_address()}, role, "a"});
    const auto reply = wait_for_value<Result<Reply>>(
        *api_.loop, [&](auto completion) { client.call(request, 2s, std::move(completion)); });
    if (reply.ok()) return process;
  }
  return make_error(StatusCode::kUnavailable, "no {} leads", get_role_name(role));
}

Result<const ProcessSpec*> Experiment::find_controller_leader() {
  return find_leader<pb::ControllerRequest, pb::ControllerReply>(Role::kController,
                                                                 make_list_request());
}

Result<const ProcessSpec*> Experiment::find_placement_leader() {
  pb::PlacementRequest request;
  request.mutable_get_recovery_status();
  return find_leader<pb::PlacementRequest, pb::PlacementReply>(Role::kPlacement, request);
}

Result<Experiment::Json> Experiment::kill_leader() {
  BULKHEAD_ASSIGN_OR_RETURN(leader, find_controller_leader());
  return measure_takeover(*leader, counters_.first_lease_count, counters_.leased_count);
}

Result<Experiment::Json> Experiment::kill_placement_leader() {
  BULKHEAD_ASSIGN_OR_RETURN(leader, find_placement_leader());
  return measure_takeover(*leader, counters_.first_grant_count, counters_.placement_count);
}

Result<Experiment::Json> Experiment::measure_takeover(
    const ProcessSpec& leader, const std::atomic<std::int64_t>& started_session_count,
    const std::atomic<std::int64_t>& session_count) {
  const std::optional<pid_t> pid = cluster_.find_pid(leader);
  if (!pid) return cluster_.check_running(leader);
  const std::int64_t previous_count = started_session_count;
  const Time start = api_.loop->get_time();
  kill(*pid, SIGKILL);
  BULKHEAD_RETURN_IF_ERROR(
      wait_for("the new leader answers", [&] { return started_session_count > previous_count; }));
  const double first_seconds = get_seconds_since(start);
  BULKHEAD_RETURN_IF_ERROR(wait_for("the new leader has answered all servers",
                                    [&] { return session_count == options_.server_count; }));
  const double seconds = get_seconds_since(start);
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  BULKHEAD_RETURN_IF_ERROR(start_process(
      stopped_standby_ == nullptr ? leader : *std::exchange(stopped_standby_, &leader)));
  std::this_thread::sleep_for(kStandbyStartDuration);
  return Json{{"first_seconds", first_seconds}, {"seconds", seconds}};
}

Result<pb::ControllerReply> Experiment::call_leader(const pb::ControllerRequest& request) {
  return wait_for_value<Result<pb::ControllerReply>>(*api_.loop, [&](auto completion) {
    client_.call(request, kCallTimeout, std::move(completion));
  });
}

Status Experiment::wait_until_healthy() {
  return wait_for("all volumes are healthy", [&] {
    std::this_thread::sleep_for(500ms);
    const Result<pb::ControllerReply> status = call_leader(make_status_request());
    return status.ok() && static_cast<std::int64_t>(status->zone_status().healthy_count()) ==
                              options_.volume_count + created_count_;
  });
}

}  // namespace bulkhead
