#include "tools/controller_scale/experiment.h"

#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>
#include <iostream>

#include "dev/polling.h"
#include "io/wait_for_value.h"
#include "protocol/placement.pb.h"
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
constexpr std::int64_t kLinkGroupSize = 100;
constexpr int kStartGroupsPerSecond = 10;

template <typename Predicate>
Status wait_for(const char* condition, Predicate predicate) {
  if (wait_until(kStageTimeout, predicate, 2ms)) return {};
  return make_error(StatusCode::kDeadlineExceeded, "timed out waiting until {}", condition);
}

double read_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

double read_main_thread_cpu_seconds(pid_t pid) {
  std::int64_t nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds;
  return to_seconds(Duration(nanoseconds));
}

std::uint64_t read_resident_bytes(pid_t pid) {
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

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
      client_(*api_.loop, *api_.network, get_leader_options(cluster, Role::kController)),
      stopped_standby_(cluster.get_layout().region.list_processes(Role::kPlacement).back()) {}

Status Experiment::run() {
  using Stage = std::pair<const char*, Result<Json> (Experiment::*)()>;
  std::vector<Stage> stages{{"seed", &Experiment::seed_volumes},
                            {"cold_start", &Experiment::start_controllers},
                            {"connect", &Experiment::connect_servers},
                            {"create", &Experiment::create_volumes},
                            {"idle", &Experiment::measure_load}};
  for (int index = 0; index < options_.repeat_count; ++index) {
    stages.emplace_back("failover", &Experiment::fail_servers);
    stages.emplace_back("takeover", &Experiment::kill_leader);
    stages.emplace_back("placement_takeover", &Experiment::kill_placement_leader);
  }
  stages.emplace_back("link_cut", &Experiment::cut_links);
  for (const auto& [name, run_stage] : stages) {
    const std::int64_t lapse_count = counters_.lease_lapse_count;
    const std::int64_t promotion_count = counters_.promotion_count;
    BULKHEAD_ASSIGN_OR_RETURN(figures, (this->*run_stage)());
    Json result{{"stage", name}};
    result.update(figures);
    result["failover_count"] = counters_.promotion_count - promotion_count;
    result["lease_lapse_count"] = counters_.lease_lapse_count - lapse_count;
    result["longest_heartbeat_gap_seconds"] =
        round_to_thousandths(to_seconds(counters_.longest_heartbeat_gap.exchange({})));
    std::cout << result << std::endl;
  }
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
  BULKHEAD_RETURN_IF_ERROR(cluster_.stop_processes({stopped_standby_}, 5s));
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

Result<Experiment::Json> Experiment::connect_servers() {
  const Time start = api_.loop->get_time();
  // The servers share a few threads for their ends of the TLS handshakes, so they start in groups.
  for (std::int64_t count = 0; count < options_.server_count;) {
    count =
        std::min(count + options_.start_rate / kStartGroupsPerSecond + 1, options_.server_count);
    fleet_.visit_servers(0, count, &SyntheticServer::start);
    std::this_thread::sleep_for(Duration(1s) / kStartGroupsPerSecond);
  }
  BULKHEAD_RETURN_IF_ERROR(wait_for("all servers are connected", [&] {
    return counters_.leased_count == options_.server_count &&
           counters_.placement_count == options_.server_count;
  }));
  return Json{{"server_count", options_.server_count}, {"seconds", get_seconds_since(start)}};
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
  return Json{{"volume_count", created_count},
              {"seconds", get_seconds_since(start)},
              {"retry_count", retry_count}};
}

Result<Experiment::Json> Experiment::measure_load() {
  std::this_thread::sleep_for(kLoadDuration);
  std::map<std::string, std::tuple<pid_t, double, double>> processes;
  for (const Role role : {Role::kController, Role::kPlacement, Role::kEtcd}) {
    for (const ProcessSpec* process : cluster_.get_layout().region.list_processes(role)) {
      if (process == stopped_standby_) continue;
      BULKHEAD_RETURN_IF_ERROR(cluster_.check_running(*process));
      const pid_t pid = cluster_.find_pid(*process).value_or(0);
      processes[process->name] = {pid, read_cpu_seconds(pid), read_main_thread_cpu_seconds(pid)};
    }
  }
  std::this_thread::sleep_for(kLoadDuration);
  Json result;
  for (const auto& [name, sample] : processes) {
    const auto& [pid, cpu_seconds, main_thread_seconds] = sample;
    const auto to_cores = [](double seconds) {
      return round_to_thousandths(seconds / to_seconds(kLoadDuration));
    };
    result[name] = {
        {"cores", to_cores(read_cpu_seconds(pid) - cpu_seconds)},
        {"main_thread_cores", to_cores(read_main_thread_cpu_seconds(pid) - main_thread_seconds)},
        {"resident_mib", read_resident_bytes(pid) / kMiB}};
  }
  return result;
}

// The servers make no copies, so placement keeps offering grants for half of the zone's volumes.
Result<Experiment::Json> Experiment::cut_links() {
  const auto set_links_cut = [&](bool is_cut) {
    // Real servers notice within about a second, and do not share threads.
    for (std::int64_t begin = 0; begin < options_.server_count; begin += kLinkGroupSize) {
      fleet_.visit_servers(begin, std::min(begin + kLinkGroupSize, options_.server_count),
                           [&](SyntheticServer& server) { server.set_links_cut(is_cut); });
      std::this_thread::sleep_for(Duration(1s) * kLinkGroupSize / options_.server_count);
    }
  };
  const std::int64_t session_count = counters_.first_grant_count;
  set_links_cut(true);
  BULKHEAD_ASSIGN_OR_RETURN(result, measure_load());
  set_links_cut(false);
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  result["placement_reconnection_count"] = counters_.first_grant_count - session_count;
  return result;
}

// The time runs from the kill until every mirror knows that it is the primary, so it includes the
// lease term. Each round stops the next servers, as few as have enough primaries.
Result<Experiment::Json> Experiment::fail_servers() {
  std::atomic<std::int64_t> primary_count = 0;
  const std::size_t begin = next_victim_index_;
  std::size_t& end = next_victim_index_;
  while (primary_count < options_.failover_count) {
    if (++end > static_cast<std::size_t>(options_.server_count)) {
      return absl::InvalidArgumentError(
          "the servers have too few primaries for --failovers and --repeats");
    }
    primary_count = 0;
    fleet_.visit_servers(begin, end, [&](const SyntheticServer& server) {
      primary_count += server.count_failovers(begin, end);
    });
  }
  const std::int64_t promotion_count = counters_.promotion_count;
  const Time start = api_.loop->get_time();
  fleet_.visit_servers(begin, end, &SyntheticServer::stop);
  BULKHEAD_RETURN_IF_ERROR(
      wait_for("a failover", [&] { return counters_.promotion_count > promotion_count; }));
  const double first_seconds = get_seconds_since(start);
  BULKHEAD_RETURN_IF_ERROR(wait_for("all volumes have failed over", [&] {
    return counters_.promotion_count >= promotion_count + primary_count;
  }));
  const double seconds = get_seconds_since(start);
  fleet_.visit_servers(begin, end, &SyntheticServer::start);
  BULKHEAD_RETURN_IF_ERROR(wait_until_healthy());
  return Json{
      {"server_count", end - begin}, {"first_seconds", first_seconds}, {"seconds", seconds}};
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

Result<Experiment::Json> Experiment::kill_leader() {
  BULKHEAD_ASSIGN_OR_RETURN(leader, (find_leader<pb::ControllerRequest, pb::ControllerReply>(
                                        Role::kController, make_list_request())));
  return measure_takeover(*leader, counters_.first_lease_count, counters_.leased_count);
}

Result<Experiment::Json> Experiment::kill_placement_leader() {
  pb::PlacementRequest request;
  request.mutable_get_recovery_status();
  BULKHEAD_ASSIGN_OR_RETURN(
      leader, (find_leader<pb::PlacementRequest, pb::PlacementReply>(Role::kPlacement, request)));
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
  BULKHEAD_RETURN_IF_ERROR(start_process(*std::exchange(stopped_standby_, &leader)));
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
                              options_.volume_count + options_.create_count;
  });
}

}  // namespace bulkhead
