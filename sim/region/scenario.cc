#include "sim/region/scenario.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "placement/stall_forecast.h"
#include "placement/status_reporter.h"
#include "sim/region/failure_audit.h"
#include "sim/region/sick_zone.h"
#include "sim/region/stall_bound.h"

namespace bulkhead::region {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr double kMaxVolumeBytes = 1e12;
constexpr std::uint32_t kTenantCount = 2000;
constexpr double kMaxWritesPerSecond = 2000;
constexpr double kFailedFraction = 0.3;
constexpr double kGuestTimeoutSeconds = 30;
constexpr Duration kSecondFailureDelay = seconds(20);
constexpr Duration kFlapStep = milliseconds(100);
// From a placement leader's failure until its standby leads.
constexpr Duration kTakeoverTime = seconds(2);
// The servers of a zone start within this time of its power's return.
constexpr Duration kBootSpread = seconds(3);

std::vector<FluidVolume> draw_volumes(const ScenarioOptions& options, std::mt19937_64& random) {
  std::normal_distribution<double> draw_normal;
  std::uniform_real_distribution<double> draw_fraction;
  const double sigma = options.size_sigma;
  const auto volume_count = static_cast<double>(options.volume_count);
  std::vector<double> weights(std::lround(options.writer_fraction * volume_count));
  for (std::size_t i = 0; i < weights.size(); ++i) {
    weights[i] = std::pow(static_cast<double>(i + 1), -options.writer_skew);
  }
  const double rate_per_weight = options.writes_per_second_per_volume * volume_count /
                                 std::accumulate(weights.begin(), weights.end(), 0.0);
  std::vector<FluidVolume> volumes(options.volume_count);
  for (std::size_t i = 0; i < volumes.size(); ++i) {
    const double size_bytes =
        options.mean_volume_bytes * std::exp(sigma * draw_normal(random) - sigma * sigma / 2);
    volumes[i].size_bytes =
        round_up(static_cast<std::uint64_t>(std::clamp(size_bytes, 1.0, kMaxVolumeBytes)), kMiB);
    volumes[i].stored_bytes =
        options.stored_bytes != 0
            ? options.stored_bytes
            : static_cast<std::uint64_t>(options.written_fraction *
                                         static_cast<double>(volumes[i].size_bytes));
    // Log-uniform, so that a few tenants own many volumes.
    volumes[i].tenant = static_cast<std::uint32_t>(std::pow(kTenantCount, draw_fraction(random)));
    if (i < weights.size() && options.large_volume_bytes == 0) {
      volumes[i].writes_per_second = std::min(kMaxWritesPerSecond, rate_per_weight * weights[i]);
    }
  }
  std::ranges::shuffle(volumes, random);
  for (std::size_t i = 0; i < std::min(options.largest_volume_count, volumes.size()); ++i) {
    volumes[i].size_bytes = round_up(static_cast<std::uint64_t>(kMaxVolumeBytes), kMiB);
    volumes[i].stored_bytes =
        static_cast<std::uint64_t>(options.written_fraction * kMaxVolumeBytes);
    volumes[i].writes_per_second = kMaxWritesPerSecond;
  }
  if (options.large_volume_bytes == 0) return volumes;
  FluidVolume large{.size_bytes = options.large_volume_bytes,
                    .writes_per_second = kMaxWritesPerSecond};
  if (options.has_reserved_standby) large.rules.set_standby(pb::PlacementRules::RESERVED);
  volumes.insert(volumes.begin(), large);
  return volumes;
}

// Data and writes are spread evenly over a volume.
std::vector<FluidVolume> split_volumes(const std::vector<FluidVolume>& volumes,
                                       std::uint64_t segment_bytes) {
  if (segment_bytes == 0) return volumes;
  std::vector<FluidVolume> pairs;
  for (const FluidVolume& volume : volumes) {
    const std::uint64_t volume_id = ~pairs.size();  // No pair has this id.
    for (std::uint64_t offset = 0; offset < volume.size_bytes; offset += segment_bytes) {
      FluidVolume& pair = pairs.emplace_back(volume);
      pair.size_bytes = std::min(segment_bytes, volume.size_bytes - offset);
      const double share =
          static_cast<double>(pair.size_bytes) / static_cast<double>(volume.size_bytes);
      pair.stored_bytes =
          static_cast<std::uint64_t>(share * static_cast<double>(volume.stored_bytes));
      pair.writes_per_second *= share;
      if (volume.size_bytes > segment_bytes) pair.rules.set_segmented_volume_id(volume_id);
    }
  }
  return pairs;
}

class Scenario {
 public:
  struct Definition {
    double victim_fraction;  // Of the servers; at least one.
    Duration outage;
    void (Scenario::*inject_faults)();
    bool hits_domain = false;
    bool counts_unavailable =
        hits_domain;  // Its stalls include the volumes that lose both members.
  };

  static const std::map<std::string, Definition>& get_definitions() {
    static const std::map<std::string, Definition> kDefinitions{
        {"server-failure", {0, seconds(1800), &Scenario::lose_servers}},
        {"server-failures", {0, seconds(1800), &Scenario::pool_failures}},
        {"second-failure", {0, seconds(1800), &Scenario::lose_second_server}},
        {"rack-loss", {0, seconds(1800), &Scenario::lose_rack}},
        {"domain-loss", {0, seconds(300), &Scenario::lose_domain, true}},
        {"domain-loss-with-leaders", {0, seconds(300), &Scenario::lose_domain_with_leaders, true}},
        {"domain-flap", {0, seconds(300), &Scenario::flap_domain, true}},
        {"random-loss", {kFailedFraction, seconds(300), &Scenario::lose_domain, false, true}},
        {"link-flap", {kFailedFraction, seconds(300), &Scenario::flap_links}},
        {"link-cut", {1, seconds(60), &Scenario::cut_links}},
        {"mass-loss", {kFailedFraction, seconds(600), &Scenario::lose_servers}},
        {"placement-outage", {kFailedFraction, seconds(90), &Scenario::lose_placement}},
        {"control-plane-outage", {0, seconds(90), &Scenario::lose_control_plane}},
        {"power-blip", {1, seconds(10), &Scenario::lose_power}},
        {"gray-failure", {0, seconds(1800), &Scenario::slow_down_server}}};
    return kDefinitions;
  }

  Scenario(const ScenarioOptions& options, const Definition& definition)
      : options_(options), definition_(definition), random_(options.zone.seed) {}

  ScenarioResult run() {
    fill_zone();
    choose_victims();
    warm_up();
    measure_quiet_zone();
    fault_at_ = zone_->get_time();
    fault_ends_at_ = fault_at_ + options_.outage.value_or(definition_.outage);
    bytes_before_fault_ = zone_->get_meter().get_total_bytes();
    cutovers_before_fault_ = count_cutovers();
    const Duration scheduler_time = zone_->get_scheduler_time();

    (this->*definition_.inject_faults)();
    if (!zone_->run_until([&] { return zone_->get_degraded_count() == 0; }, options_.timeout)) {
      add_violation("{} volumes are still degraded", zone_->get_degraded_count());
    }
    const double elapsed_seconds = to_seconds(zone_->get_time() - fault_at_);
    result_.figures["redundancy_seconds"] = elapsed_seconds;
    result_.figures["scheduler_cores"] =
        to_seconds(zone_->get_scheduler_time() - scheduler_time) / elapsed_seconds;
    result_.figures["longest_scheduler_seconds"] = to_seconds(zone_->get_longest_scheduler_call());
    measure_stalls();
    measure_large_volumes();
    check_limits();
    return result_;
  }

 private:
  template <typename... Arguments>
  void add_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    result_.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void fill_zone() {
    const std::vector<FluidVolume> volumes =
        split_volumes(draw_volumes(options_, random_), options_.segment_bytes);
    double total_bytes = 0;
    for (const FluidVolume& volume : volumes) {
      const bool has_third_copy = volume.rules.standby() == pb::PlacementRules::RESERVED;
      total_bytes += static_cast<double>((has_third_copy ? 3 : 2) * volume.size_bytes);
    }
    options_.zone.server_capacity = static_cast<std::uint64_t>(
        total_bytes / options_.fill_fraction / static_cast<double>(options_.zone.server_count));
    zone_.emplace(options_.zone);
    zone_->set_copies_instant(options_.is_warm_up_instant);
    // A new volume has its data at once and evicts nothing, so earlier standbys would overfill
    // disks.
    placement::Settings settings = options_.zone.settings;
    settings.is_standby_enabled = false;
    zone_->set_settings(settings);
    result_.figures["refused_creates"] = 0;
    for (std::size_t i = 0; i < volumes.size(); ++i) {
      if (!zone_->create_volume(volumes[i]).ok()) ++result_.figures["refused_creates"];
      if (i % (8 * options_.zone.server_count) == 0) zone_->run_for(std::chrono::milliseconds(100));
    }
    zone_->run_for(kReportInterval);
    zone_->set_settings(options_.zone.settings);
  }

  void warm_up() {
    const Time end = zone_->get_time() + options_.warm_up;
    while (options_.is_warm_up_instant && zone_->get_time() + seconds(1) <= end) {
      zone_->run_for(seconds(1));
      zone_->complete_standbys();
    }
    zone_->run_for(end - zone_->get_time());
    zone_->set_copies_instant(false);
  }

  void choose_victims() {
    victims_.resize(options_.zone.server_count);
    std::iota(victims_.begin(), victims_.end(), 0);
    std::ranges::shuffle(victims_, random_);
    if (definition_.hits_domain) {
      // Without labels, the racks that one of three domains would have.
      const std::size_t domain_count =
          options_.zone.domain_count > 0 ? options_.zone.domain_count : 3;
      std::erase_if(victims_, [&](std::size_t server) {
        return server / options_.zone.servers_per_rack % domain_count != 0;
      });
    } else {
      victims_.resize(std::max(
          1L, std::lround(definition_.victim_fraction * static_cast<double>(victims_.size()))));
    }
    if (victims_.size() == 1 && options_.largest_volume_count > 0)
      victims_[0] = zone_->get_volume(PairId(1)).members[0];
    if (options_.affected_writer_stored_bytes == 0) return;
    for (const std::size_t server : victims_) {
      for (const PairId id : zone_->get_servers()[server].pair_ids) {
        if (zone_->get_volume(id).writes_per_second == 0) continue;
        zone_->set_stored_bytes(id, options_.affected_writer_stored_bytes);
      }
    }
  }

  void set_victims_up(bool is_up) {
    for (const std::size_t server : victims_) zone_->set_server_up(server, is_up);
  }

  void set_victim_links_up(bool is_up) {
    for (const std::size_t server : victims_) zone_->set_link_up(server, is_up);
  }

  void measure_quiet_zone() {
    const double bytes = zone_->get_meter().get_total_bytes();
    zone_->run_for(seconds(1));
    result_.figures["quiet_budget_use"] =
        (zone_->get_meter().get_total_bytes() - bytes) / get_budget();
    const pb::RecoveryStatus status = get_status();
    result_.figures["standby_count"] = static_cast<double>(status.standby_count());
    result_.figures["current_standby_count"] = static_cast<double>(status.current_standby_count());
    double standby_bytes = 0;
    for (const FluidZone::Server& server : zone_->get_servers()) {
      for (const auto& [id, copy] : server.candidates)
        standby_bytes += copy.is_standby ? copy.stored_bytes : 0;
    }
    result_.figures["standby_bytes"] = standby_bytes;
    placement::RiskSurvey survey(zone_->get_scheduler());
    survey.complete(zone_->get_time());
    result_.figures["no_target_count"] =
        static_cast<double>(survey.get_findings().no_target_ids.size());
    if (options_.zone.domain_count > 0) count_shared_domains("");
    double peer_count = 0;
    for (const placement::Node& node : zone_->get_scheduler().get_zone().get_nodes()) {
      peer_count += static_cast<double>(node.peers.size());
    }
    result_.figures["mean_peer_count"] =
        peer_count / static_cast<double>(options_.zone.server_count);
  }

  void lose_servers() {
    set_victims_up(false);
    // The optimal order is over the writers whose volumes got a new replica.
    std::vector<std::pair<std::size_t, CopyJob>> jobs(zone_->get_volumes().size());
    for (std::size_t i = 0; i < jobs.size(); ++i) {
      const FluidVolume& volume = zone_->get_volumes()[i];
      if (!volume.writer_at) continue;
      const double writer_seconds = to_seconds(*volume.writer_at - fault_at_);
      jobs[i] = {volume.members[zone_->get_servers()[volume.members[0]].is_up ? 0 : 1],
                 {std::max(writer_seconds, to_seconds(FluidZone::kDetectionTime)), writer_seconds,
                  static_cast<double>(volume.stored_bytes)}};
    }
    if (victims_.size() > 1) {
      zone_->run_for(seconds(6));
      zone_->set_placement_up(false);
      zone_->run_for(kTakeoverTime);
      zone_->set_placement_up(true);
    }
    if (options_.expansion_delay) {
      run_while_degraded(fault_at_ + *options_.expansion_delay);
      for (std::size_t i = 0; i < victims_.size(); ++i) zone_->add_server();
    }
    run_while_degraded(fault_ends_at_);
    compare_with_optimal_order(jobs);
    result_.figures["queued_at_return"] = static_cast<double>(get_status().queued_count());
    result_.figures["writers_queued_at_return"] =
        static_cast<double>(get_status().waiting_writer_count());
    set_victims_up(true);
  }

  void pool_failures() {
    FailureAudit audit(*zone_, options_.job_count);
    for (std::size_t count = 0; count < options_.failure_count; ++count) {
      audit.add_failure(draw_server(), fault_ends_at_ - fault_at_);
      // The next failure meets another phase of the reports and of placement's passes.
      zone_->run_for(Duration(random_() % kReportInterval.count()));
    }
    audit.add_figures(result_.figures);
  }

  std::size_t draw_server() {
    const std::uint64_t size = options_.large_volume_bytes;
    if (size == 0) return random_() % options_.zone.server_count;
    const std::uint64_t pair_count =
        options_.segment_bytes == 0 ? 1 : 1 + (size - 1) / options_.segment_bytes;
    const FluidVolume& pair = zone_->get_volumes()[random_() % pair_count];
    return pair.members[random_() % 2];
  }

  // The second is a peer of the first, so some pairs lose both of their original members.
  void lose_second_server() {
    const std::size_t first = victims_[0];
    const auto members = zone_->get_volume(*zone_->get_servers()[first].pair_ids.begin()).members;
    zone_->set_server_up(first, false);
    zone_->run_for(kSecondFailureDelay);
    victims_.push_back(members[members[0] == first ? 1 : 0]);
    zone_->set_server_up(victims_.back(), false);
    run_while_degraded(fault_ends_at_);
    set_victims_up(true);
  }

  void lose_rack() {
    const std::size_t first = round_down(victims_[0], options_.zone.servers_per_rack);
    victims_.resize(std::min(options_.zone.servers_per_rack, options_.zone.server_count - first));
    std::iota(victims_.begin(), victims_.end(), first);
    set_victims_up(false);
    run_while_degraded(fault_ends_at_);
    set_victims_up(true);
  }

  // What `domain check-stop` would have said.
  void forecast_domain_loss() {
    pb::ForecastStop request;
    request.set_domain(zone_->get_description(victims_[0]).domain());
    const auto forecast =
        placement::forecast_stop(zone_->get_scheduler(), request, 0, zone_->get_time());
    if (!forecast.ok()) return;
    result_.figures["forecast_no_target_count"] = static_cast<double>(forecast->no_target_count());
    result_.figures["forecast_long_stall_count"] =
        static_cast<double>(forecast->long_stall_count());
    result_.figures["forecast_stall_max"] = forecast->expected_stall_seconds();
  }

  // As in scenarios/faults/domain_loss.py, the whole domain follows one log-uniform schedule.
  void flap_domain() {
    std::uniform_real_distribution<double> draw_fraction;
    for (bool is_up = false; zone_->get_time() < fault_ends_at_ || is_up; is_up = !is_up) {
      for (const std::size_t server : victims_) zone_->set_server_reachable(server, is_up);
      zone_->run_for(
          from_seconds(std::pow(to_seconds(options_.max_flap_period), draw_fraction(random_))));
    }
  }

  void lose_domain() {
    if (definition_.hits_domain && options_.zone.domain_count > 0) forecast_domain_loss();
    set_victims_up(false);
    end_domain_loss();
  }

  void lose_domain_with_leaders() {
    set_victims_up(false);
    zone_->pause_controller(kTakeoverTime);
    zone_->set_placement_up(false);
    zone_->run_for(kTakeoverTime);
    zone_->set_placement_up(true);
    end_domain_loss();
  }

  void end_domain_loss() {
    run_while_degraded(fault_ends_at_);
    const bool observes_return = options_.restoration_time > Duration();
    if (observes_return) zone_->run_for(fault_ends_at_ - zone_->get_time());
    const pb::RecoveryStatus status = get_status();
    const auto no_space = status.queued_count_by_reason().find("no_space");
    auto& figures = result_.figures;
    figures["writers_queued_at_return"] = static_cast<double>(status.waiting_writer_count());
    figures["no_space_at_return"] = no_space == status.queued_count_by_reason().end()
                                        ? 0
                                        : static_cast<double>(no_space->second);
    const double bytes = zone_->get_meter().get_total_bytes();
    set_victims_up(true);
    if (!observes_return) return;
    zone_->run_for(options_.restoration_time);
    figures["bytes_after_return"] = zone_->get_meter().get_total_bytes() - bytes;
    figures["final_standby_count"] = static_cast<double>(get_status().standby_count());
    count_shared_domains("final_");
    figures["final_overcommitted_count"] = static_cast<double>(
        std::ranges::count_if(zone_->get_servers(), [&](const FluidZone::Server& server) {
          return server.provisioned_bytes > options_.zone.server_capacity;
        }));
  }

  // Placement's own counts, of the pairs and of the standbys.
  void count_shared_domains(const std::string& prefix) {
    placement::RiskSurvey survey(zone_->get_scheduler());
    survey.complete(zone_->get_time());
    const placement::RiskSurvey::Findings& findings = survey.get_findings();
    result_.figures[prefix + "shared_domain_count"] =
        static_cast<double>(findings.shared_domain_count);
    result_.figures[prefix + "shared_domain_standby_count"] =
        static_cast<double>(findings.shared_domain_standby_count);
  }

  void lose_placement() {
    set_victims_up(false);
    zone_->set_placement_up(false);
    zone_->run_for(fault_ends_at_ - fault_at_);
    zone_->set_placement_up(true);
    const auto has_copy = [&] {
      return std::ranges::any_of(zone_->get_servers(), [&](const FluidZone::Server& server) {
        return server.granted_count > 0 && server.grants_expire_at > fault_ends_at_;
      });
    };
    if (!zone_->run_until(has_copy, options_.timeout)) add_violation("placement granted nothing");
    result_.figures["first_grant_seconds"] = to_seconds(zone_->get_time() - fault_ends_at_);
    run_while_degraded(fault_ends_at_ + seconds(30));
    set_victims_up(true);
  }

  void lose_control_plane() {
    zone_->set_placement_up(false);
    zone_->run_for(seconds(25));
    set_victims_up(false);
    zone_->run_for(seconds(5));
    set_victims_up(true);
    zone_->run_for(std::max(Duration(), fault_ends_at_ - zone_->get_time()));
    zone_->set_placement_up(true);
    zone_->run_for(seconds(15));
  }

  // Placement returns first, which is the worst case.
  void lose_power() {
    zone_->set_placement_up(false);
    set_victims_up(false);
    zone_->run_for(fault_ends_at_ - fault_at_);
    zone_->set_placement_up(true);
    for (const std::size_t server : victims_) {
      zone_->set_server_up(server, true);
      zone_->run_for(kBootSpread / std::ssize(victims_));
    }
    zone_->run_until([&] { return zone_->get_degraded_count() == 0; }, options_.timeout);
    result_.figures["heal_seconds"] = to_seconds(zone_->get_time() - fault_ends_at_);
    zone_->run_for(seconds(15));
  }

  // The peers report the server at once, so the time leaves out their detection.
  void slow_down_server() {
    const FluidZone::Server& server = zone_->get_servers()[victims_[0]];
    zone_->set_server_slow(victims_[0], true);
    const auto has_no_writer = [&] {
      return std::ranges::none_of(
          server.pair_ids, [&](PairId id) { return zone_->get_volume(id).writes_per_second > 0; });
    };
    if (!zone_->run_until(has_no_writer, fault_ends_at_ - fault_at_)) {
      add_violation("the slow server still has volumes with a writer");
    }
    result_.figures["evacuation_seconds"] = to_seconds(zone_->get_time() - fault_at_);
    zone_->set_server_slow(victims_[0], false);
  }

  // As in scenarios/faults/link_flap.py, each server has its own log-uniform periods.
  void flap_links() {
    set_victim_links_up(false);
    run_while_degraded(fault_at_ + options_.cut_duration);
    std::uniform_real_distribution<double> draw_fraction;
    std::multimap<Time, std::size_t> changes;
    for (const std::size_t server : victims_) {
      changes.emplace(zone_->get_time() + from_seconds(draw_fraction(random_)), server);
    }
    while (zone_->get_time() < fault_ends_at_ - options_.cut_duration) {
      while (changes.begin()->first <= zone_->get_time()) {
        const std::size_t server = changes.extract(changes.begin()).mapped();
        zone_->set_link_up(server, !zone_->get_servers()[server].is_link_up);
        const double period =
            std::pow(to_seconds(options_.max_flap_period), draw_fraction(random_));
        changes.emplace(zone_->get_time() + from_seconds(period), server);
      }
      zone_->run_for(kFlapStep);
    }
    cut_links();
  }

  void cut_links() {
    set_victim_links_up(false);
    run_while_degraded(fault_ends_at_);
    set_victim_links_up(true);
    const Time healed_at = zone_->get_time();
    const double bytes = zone_->get_meter().get_total_bytes();
    zone_->run_until([&] { return zone_->get_degraded_count() == 0; }, options_.timeout);
    result_.figures["heal_seconds"] = to_seconds(zone_->get_time() - healed_at);
    result_.figures["bytes_after_heal"] = zone_->get_meter().get_total_bytes() - bytes;
    const std::uint32_t count =
        std::ranges::max(zone_->get_volumes(), {}, &FluidVolume::cutover_count).cutover_count;
    result_.figures["max_copies_per_volume"] = count;
  }

  void run_while_degraded(Time end) {
    while (zone_->get_time() + seconds(1) <= end && zone_->get_degraded_count() > 0)
      run_one_second();
    if (zone_->get_degraded_count() > 0 && zone_->get_time() < end) {
      zone_->run_for(end - zone_->get_time());
    }
  }

  // Measures how much of the budget is used in seconds throughout which work waits for it.
  void run_one_second() {
    const double bytes = zone_->get_meter().get_total_bytes();
    zone_->run_for(seconds(1));
    const placement::Scheduler& scheduler = zone_->get_scheduler();
    const bool is_waiting =
        std::ranges::any_of(scheduler.get_queue().list_ready_tasks(), [&](const auto* task) {
          return task->is_degraded() && !task->assignment &&
                 scheduler.get_planner().get_wait_reason(*task) == placement::WaitReason::kBudget;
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

  struct VolumeOutcome {
    std::optional<Duration> stall;  // The longest of its pairs.
    double writes_per_second = 0;
    std::uint64_t size_bytes = 0;
    bool was_unavailable = false;
  };

  [[nodiscard]] std::map<VolumeId, VolumeOutcome> collect_outcomes() const {
    std::map<VolumeId, VolumeOutcome> outcomes;
    for (PairId id(1); id <= zone_->get_volumes().size(); id = PairId(id + 1)) {
      const FluidVolume& pair = zone_->get_volume(id);
      VolumeOutcome& outcome = outcomes[zone_->get_owner_id(id)];
      outcome.stall = std::max(outcome.stall, zone_->get_longest_stall(pair));
      outcome.writes_per_second += pair.writes_per_second;
      outcome.size_bytes += pair.size_bytes;
      outcome.was_unavailable |= pair.was_unavailable;
    }
    return outcomes;
  }

  // Of the volumes that segments of the recommended size would divide.
  void measure_large_volumes() {
    std::vector<double> stalls;
    double count = 0;
    double unavailable_count = 0;
    for (const auto& [id, volume] : collect_outcomes()) {
      if (volume.size_bytes <= 64 * kGiB) continue;
      ++count;
      unavailable_count += volume.was_unavailable ? 1 : 0;
      if (volume.stall && !volume.was_unavailable) stalls.push_back(to_seconds(*volume.stall));
    }
    if (count > 0) result_.figures["large_unavailable_share"] = unavailable_count / count;
    if (stalls.empty()) return;
    result_.figures["large_stall_mean"] =
        std::accumulate(stalls.begin(), stalls.end(), 0.0) / static_cast<double>(stalls.size());
  }

  void measure_stalls() {
    std::vector<double> stalls;
    double unavailable_count = 0;
    double write_rate = 0;
    double timed_out_write_rate = 0;
    for (const auto& [id, volume] : collect_outcomes()) {
      if (volume.was_unavailable) ++unavailable_count;
      const bool is_counted = !volume.was_unavailable || definition_.victim_fraction == 1 ||
                              definition_.counts_unavailable;
      if (!volume.stall || !is_counted) continue;
      stalls.push_back(to_seconds(*volume.stall));
      write_rate += volume.writes_per_second;
      if (stalls.back() > kGuestTimeoutSeconds) timed_out_write_rate += volume.writes_per_second;
    }
    auto& figures = result_.figures;
    figures["unavailable_count"] = unavailable_count;
    if (definition_.hits_domain && unavailable_count > 0) {
      add_violation("{} volumes lost both members", unavailable_count);
    }
    figures["exposure_volume_seconds"] = zone_->get_exposure_seconds();
    figures["copied_bytes"] = zone_->get_meter().get_total_bytes() - bytes_before_fault_;
    figures["cutover_count"] = count_cutovers() - cutovers_before_fault_;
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
    // Rejoins need no grant, so their whole share counts as used.
    const double peak_use = (zone_->get_meter().get_peak_bytes_per_second() +
                             static_cast<double>(zone_->get_scheduler().get_rejoin_share())) /
                            get_budget();
    result_.figures["peak_budget_use"] = peak_use;
    TrafficMeter all_traffic = zone_->get_meter();
    all_traffic.add_meter(zone_->get_rejoin_meter());
    result_.figures["recovery_bytes"] = all_traffic.get_total_bytes() - bytes_before_fault_;
    result_.figures["peak_bytes_per_second"] = all_traffic.get_peak_bytes_per_second();
    if (peak_use > 1) add_violation("P4: one second carried {:.3f} times the budget", peak_use);
    if (!budget_uses_.empty()) {
      result_.figures["budget_use_while_waiting"] =
          std::accumulate(budget_uses_.begin(), budget_uses_.end(), 0.0) /
          static_cast<double>(budget_uses_.size());
    }
    if (std::ranges::any_of(zone_->get_servers(), [&](const FluidZone::Server& server) {
          return (options_.zone.is_thin ? server.stored_bytes : server.provisioned_bytes) >
                 options_.zone.server_capacity;
        })) {
      add_violation("a server holds more than its capacity");
    }
  }

  [[nodiscard]] double count_cutovers() const {
    double count = 0;
    for (const FluidVolume& volume : zone_->get_volumes()) count += volume.cutover_count;
    return count;
  }
  [[nodiscard]] double get_budget() const {
    const placement::Scheduler& scheduler = zone_->get_scheduler();
    // A budget of 0 leaves rejoin its share.
    return static_cast<double>(scheduler.get_budget() > 0 ? scheduler.get_budget()
                                                          : scheduler.get_rejoin_share());
  }
  [[nodiscard]] pb::RecoveryStatus get_status() const {
    return placement::StatusReporter(zone_->get_scheduler()).get_status({}, zone_->get_time());
  }

  ScenarioOptions options_;
  const Definition definition_;
  std::mt19937_64 random_;
  std::optional<FluidZone> zone_;
  std::vector<std::size_t> victims_;
  Time fault_at_;
  Time fault_ends_at_;
  double cutovers_before_fault_ = 0;
  double bytes_before_fault_ = 0;
  bool was_waiting_ = false;
  std::vector<double> budget_uses_;
  ScenarioResult result_;
};

}  // namespace

std::vector<std::string> list_scenario_names() {
  std::vector<std::string> names{"sick-zone"};
  for (const auto& [name, definition] : Scenario::get_definitions()) names.push_back(name);
  return names;
}

Result<ScenarioResult> run_scenario(const ScenarioOptions& options) {
  if (options.name == "sick-zone") return run_sick_zone(options);
  const auto definition = Scenario::get_definitions().find(options.name);
  if (definition == Scenario::get_definitions().end()) {
    return make_error(StatusCode::kInvalidArgument, "scenario \"{}\" is unknown; use one of {}",
                      options.name, fmt::join(list_scenario_names(), ", "));
  }
  return Scenario(options, definition->second).run();
}

}  // namespace bulkhead::region
