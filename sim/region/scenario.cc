#include "sim/region/scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "placement/status_reporter.h"
#include "sim/region/stall_bound.h"

namespace bulkhead::region {
namespace {

using std::chrono::seconds;

constexpr double kMaxVolumeBytes = 1e12;
constexpr std::uint32_t kTenantCount = 2000;
constexpr double kMaxWritesPerSecond = 2000;
constexpr double kFailedFraction = 0.3;
constexpr double kGuestTimeoutSeconds = 30;
constexpr Duration kFlapDuration = seconds(300);

std::vector<FluidVolume> draw_volumes(const ScenarioOptions& options, std::mt19937_64& random) {
  std::lognormal_distribution<double> draw_size(
      std::log(options.mean_volume_bytes) - options.size_sigma * options.size_sigma / 2,
      options.size_sigma);
  std::uniform_real_distribution<double> draw_fraction;
  const auto volume_count = static_cast<double>(options.volume_count);
  const double writer_count = options.writer_fraction * volume_count;
  const double busiest_rate =
      options.writes_per_second_per_volume * volume_count / std::log(writer_count + 1);
  std::vector<FluidVolume> volumes(options.volume_count);
  for (std::size_t i = 0; i < volumes.size(); ++i) {
    const auto size_bytes =
        static_cast<std::uint64_t>(std::min(draw_size(random), kMaxVolumeBytes));
    volumes[i].size_bytes = round_up(size_bytes + 1, kMiB);
    // Log-uniform, so that a few tenants own many volumes.
    volumes[i].tenant = static_cast<std::uint32_t>(std::pow(kTenantCount, draw_fraction(random)));
    if (const auto rank = static_cast<double>(i + 1); rank <= writer_count) {
      volumes[i].writes_per_second = std::min(kMaxWritesPerSecond, busiest_rate / rank);
    }
  }
  std::ranges::shuffle(volumes, random);
  return volumes;
}

class Scenario {
 public:
  explicit Scenario(const ScenarioOptions& options)
      : options_(options), random_(options.zone.seed) {}

  ScenarioResult run() {
    fill_zone();
    zone_->run_for(options_.warm_up);
    measure_quiet_zone();
    fault_at_ = zone_->get_time();
    bytes_before_fault_ = zone_->get_meter().get_total_bytes();
    const Duration scheduler_time = zone_->get_scheduler_time();

    std::vector<std::size_t> servers(options_.zone.server_count);
    std::iota(servers.begin(), servers.end(), 0);
    std::ranges::shuffle(servers, random_);
    servers.resize(options_.name == "server-failure"
                       ? 1
                       : std::lround(kFailedFraction * static_cast<double>(servers.size())));
    if (options_.name == "link-flap") {
      flap_links(servers);
    } else {
      lose_servers(servers);
    }
    if (!zone_->run_until([&] { return zone_->get_degraded_count() == 0; }, options_.timeout)) {
      add_violation("{} volumes are still degraded", zone_->get_degraded_count());
    }
    const double elapsed_seconds = to_seconds(zone_->get_time() - fault_at_);
    result_.figures["redundancy_seconds"] = elapsed_seconds;
    result_.figures["scheduler_cores"] =
        to_seconds(zone_->get_scheduler_time() - scheduler_time) / elapsed_seconds;
    measure_stalls();
    check_limits();
    return result_;
  }

 private:
  template <typename... Arguments>
  void add_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    result_.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void fill_zone() {
    const std::vector<FluidVolume> volumes = draw_volumes(options_, random_);
    double total_bytes = 0;
    for (const FluidVolume& volume : volumes) total_bytes += static_cast<double>(volume.size_bytes);
    options_.zone.server_capacity = static_cast<std::uint64_t>(
        2 * total_bytes / options_.fill_fraction / static_cast<double>(options_.zone.server_count));
    zone_.emplace(options_.zone);
    result_.figures["refused_creates"] = 0;
    for (std::size_t i = 0; i < volumes.size(); ++i) {
      if (!zone_->create_volume(volumes[i]).ok()) ++result_.figures["refused_creates"];
      if (i % (8 * options_.zone.server_count) == 0) zone_->run_for(std::chrono::milliseconds(100));
    }
  }

  void measure_quiet_zone() {
    const double bytes = zone_->get_meter().get_total_bytes();
    zone_->run_for(seconds(1));
    result_.figures["quiet_budget_use"] =
        (zone_->get_meter().get_total_bytes() - bytes) / get_budget();
    result_.figures["standby_count"] = static_cast<double>(get_status().standby_count());
    double peer_count = 0;
    for (const placement::Node& node : zone_->get_scheduler().get_zone().get_nodes()) {
      peer_count += static_cast<double>(node.peers.size());
    }
    result_.figures["mean_peer_count"] =
        peer_count / static_cast<double>(options_.zone.server_count);
  }

  void lose_servers(const std::vector<std::size_t>& servers) {
    for (const std::size_t server : servers) zone_->set_server_up(server, false);
    // The optimal order is over the writers whose volumes got a new replica.
    std::vector<std::pair<std::size_t, CopyJob>> jobs(zone_->get_volumes().size());
    for (std::size_t i = 0; i < jobs.size(); ++i) {
      const FluidVolume& volume = zone_->get_volumes()[i];
      if (!volume.writer_at) continue;
      const double writer_seconds = to_seconds(*volume.writer_at - fault_at_);
      jobs[i] = {volume.members[zone_->get_servers()[volume.members[0]].is_up ? 0 : 1],
                 {std::max(writer_seconds, to_seconds(FluidZone::kDetectionTime)), writer_seconds,
                  static_cast<double>(volume.size_bytes)}};
    }
    const Time end = fault_at_ + (servers.size() == 1 ? options_.timeout : options_.outage);
    while (zone_->get_time() < end && zone_->get_degraded_count() > 0) run_one_second();
    compare_with_optimal_order(jobs);
    result_.figures["queued_at_return"] = static_cast<double>(get_status().queued_count());
    result_.figures["writers_queued_at_return"] =
        static_cast<double>(get_status().waiting_writer_count());
    for (const std::size_t server : servers) zone_->set_server_up(server, true);
  }

  void flap_links(const std::vector<std::size_t>& servers) {
    std::uniform_int_distribution<int> draw_seconds(3, 30);
    for (bool is_up = false; zone_->get_time() < fault_at_ + kFlapDuration; is_up = !is_up) {
      for (const std::size_t server : servers) zone_->set_link_up(server, is_up);
      for (int count = draw_seconds(random_); count > 0; --count) run_one_second();
    }
    for (const std::size_t server : servers) zone_->set_link_up(server, true);
    const Time healed_at = zone_->get_time();
    const double bytes = zone_->get_meter().get_total_bytes();
    zone_->run_until([&] { return zone_->get_degraded_count() == 0; }, options_.timeout);
    result_.figures["heal_seconds"] = to_seconds(zone_->get_time() - healed_at);
    result_.figures["bytes_after_heal"] = zone_->get_meter().get_total_bytes() - bytes;
    const std::uint32_t count =
        std::ranges::max(zone_->get_volumes(), {}, &FluidVolume::cutover_count).cutover_count;
    result_.figures["max_copies_per_volume"] = count;
    if (count > 2) add_violation("a volume was copied {} times", count);
  }

  // Measures how much of the budget is used in seconds throughout which work waits for it.
  void run_one_second() {
    const double bytes = zone_->get_meter().get_total_bytes();
    zone_->run_for(seconds(1));
    const placement::Scheduler& scheduler = zone_->get_scheduler();
    const bool is_waiting =
        std::ranges::any_of(scheduler.get_queue().get_ready_tasks(), [&](const auto& entry) {
          return entry.second->is_degraded() && !entry.second->assignment &&
                 scheduler.get_planner().get_wait_reason(*entry.second) ==
                     placement::WaitReason::kBudget;
        });
    if (std::exchange(was_waiting_, is_waiting) && is_waiting) {
      budget_uses_.push_back((zone_->get_meter().get_total_bytes() - bytes) / get_budget());
    }
  }

  void compare_with_optimal_order(const std::vector<std::pair<std::size_t, CopyJob>>& jobs) {
    std::vector<CopyJob> zone_jobs;
    std::map<std::size_t, std::vector<CopyJob>> jobs_by_source;
    double stall_seconds = 0;
    for (std::size_t i = 0; i < jobs.size(); ++i) {
      const FluidVolume& volume = zone_->get_volumes()[i];
      if (jobs[i].second.bytes == 0 || volume.degraded_at) continue;
      zone_jobs.push_back(jobs[i].second);
      jobs_by_source[jobs[i].first].push_back(jobs[i].second);
      stall_seconds += to_seconds(*volume.longest_stall);
    }
    if (zone_jobs.empty()) return;
    const double source_rate = FluidZone::kWireEfficiency * options_.zone.settings.server_cap *
                               static_cast<double>(options_.zone.server_bandwidth);
    double source_bound = 0;
    for (auto& [source, source_jobs] : jobs_by_source) {
      source_bound += get_optimal_stall_seconds(source_jobs, source_rate);
    }
    const double zone_bound =
        get_optimal_stall_seconds(zone_jobs, FluidZone::kWireEfficiency * get_budget());
    result_.figures["stall_over_optimal"] = stall_seconds / std::max(source_bound, zone_bound);
  }

  void measure_stalls() {
    std::vector<double> stalls;
    double unavailable_count = 0;
    double write_rate = 0;
    double timed_out_write_rate = 0;
    for (const FluidVolume& volume : zone_->get_volumes()) {
      const std::optional<Duration> stall = zone_->get_longest_stall(volume);
      if (volume.was_unavailable) ++unavailable_count;
      if (!stall || volume.was_unavailable) continue;
      stalls.push_back(to_seconds(*stall));
      write_rate += volume.writes_per_second;
      if (stalls.back() > kGuestTimeoutSeconds) timed_out_write_rate += volume.writes_per_second;
    }
    auto& figures = result_.figures;
    figures["unavailable_count"] = unavailable_count;
    figures["exposure_volume_seconds"] = zone_->get_exposure_seconds();
    figures["copied_bytes"] = zone_->get_meter().get_total_bytes() - bytes_before_fault_;
    if (stalls.empty()) return;
    std::ranges::sort(stalls);
    const auto count = static_cast<double>(stalls.size());
    figures["writer_count"] = count;
    figures["stall_mean"] = std::accumulate(stalls.begin(), stalls.end(), 0.0) / count;
    figures["stall_p50"] = stalls[stalls.size() / 2];
    figures["stall_p99"] = stalls[stalls.size() * 99 / 100];
    figures["stall_max"] = stalls.back();
    figures["share_over_30s"] =
        static_cast<double>(stalls.end() - std::ranges::upper_bound(stalls, kGuestTimeoutSeconds)) /
        count;
    figures["write_share_over_30s"] = timed_out_write_rate / write_rate;
  }

  void check_limits() {
    // Rejoins are not modeled, so their whole share counts as used.
    const double peak_use = (zone_->get_meter().get_peak_bytes_per_second() +
                             static_cast<double>(zone_->get_scheduler().get_rejoin_share())) /
                            get_budget();
    result_.figures["peak_budget_use"] = peak_use;
    if (peak_use > 1) add_violation("P4: one second carried {:.3f} times the budget", peak_use);
    if (!budget_uses_.empty()) {
      result_.figures["budget_use_while_waiting"] =
          std::accumulate(budget_uses_.begin(), budget_uses_.end(), 0.0) /
          static_cast<double>(budget_uses_.size());
    }
    if (std::ranges::any_of(zone_->get_servers(), [&](const FluidZone::Server& server) {
          return server.provisioned_bytes > options_.zone.server_capacity;
        })) {
      add_violation("a server holds more than its capacity");
    }
  }

  [[nodiscard]] double get_budget() const {
    return static_cast<double>(zone_->get_scheduler().get_budget());
  }
  [[nodiscard]] pb::RecoveryStatus get_status() const {
    return placement::StatusReporter(zone_->get_scheduler()).get_status({}, zone_->get_time());
  }

  ScenarioOptions options_;
  std::mt19937_64 random_;
  std::optional<FluidZone> zone_;
  Time fault_at_;
  double bytes_before_fault_ = 0;
  bool was_waiting_ = false;
  std::vector<double> budget_uses_;
  ScenarioResult result_;
};

}  // namespace

Result<ScenarioResult> run_scenario(const ScenarioOptions& options) {
  if (options.name != "server-failure" && options.name != "link-flap" &&
      options.name != "mass-loss") {
    return make_error(StatusCode::kInvalidArgument,
                      "scenario \"{}\" is unknown; use server-failure, link-flap or mass-loss",
                      options.name);
  }
  return Scenario(options).run();
}

}  // namespace bulkhead::region
