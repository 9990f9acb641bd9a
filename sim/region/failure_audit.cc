#include "sim/region/failure_audit.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>

#include "common/check.h"
#include "placement/stall_forecast.h"

namespace bulkhead::region {
namespace {

constexpr double kFloorLinkShare = 0.85;

// The targets of docs/concepts/write-stall.md.
double get_stall_limit(double floor_seconds) { return 1.5 + 1.25 * floor_seconds; }
bool is_forecast_accurate(double expected_seconds, double stall_seconds) {
  return std::abs(expected_seconds - stall_seconds) <= std::max(1.0, 0.25 * stall_seconds);
}

}  // namespace

void FailureAudit::add_failure(std::size_t server, Duration timeout) {
  if (jobs_.size() >= job_count_) collect_job();
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::tmpfile(), std::fclose);
  BULKHEAD_CHECK(file != nullptr, "tmpfile failed with errno {}", errno);
  const pid_t child = fork();
  BULKHEAD_CHECK(child >= 0, "fork failed with errno {}", errno);
  if (child == 0) {
    for (const Sample& sample : run_failure(server, timeout)) {
      BULKHEAD_CHECK(std::fwrite(&sample, sizeof(sample), 1, file.get()) == 1);
    }
    std::_Exit(std::fflush(file.get()));
  }
  jobs_.push_back({child, std::move(file)});
}

void FailureAudit::collect_job() {
  const auto [child, file] = std::move(jobs_.front());
  jobs_.pop_front();
  int status = 0;
  BULKHEAD_CHECK(waitpid(child, &status, 0) == child && status == 0, "wait status {}", status);
  std::rewind(file.get());
  for (Sample sample; std::fread(&sample, sizeof(sample), 1, file.get()) == 1;)
    samples_.push_back(sample);
}

std::vector<FailureAudit::Sample> FailureAudit::run_failure(std::size_t server, Duration timeout) {
  const Time failed_at = zone_.get_time();
  const FluidZone::Server& state = zone_.get_servers()[server];
  std::map<VolumeId, std::vector<PairId>> written_ids;
  for (const PairId id : state.pair_ids) {
    if (zone_.get_volume(id).writes_per_second > 0)
      written_ids[zone_.get_owner_id(id)].push_back(id);
  }
  const placement::Scheduler& scheduler = zone_.get_scheduler();
  std::map<PairId, std::optional<double>> expected_seconds;
  for (const placement::PairForecast& forecast : placement::forecast_failure(
           scheduler, {scheduler.get_zone().get_node(state.index).server}, failed_at)) {
    expected_seconds[forecast.replica->pair_id] = forecast.stall_seconds;
  }

  zone_.set_server_up(server, false);
  std::set<VolumeId> prompt_ids;
  for (const PairId id : state.pair_ids) {
    if (zone_.get_volume(id).writer_at.value_or(Time::max()) <=
        failed_at + FluidZone::kDetectionTime)
      prompt_ids.insert(zone_.get_owner_id(id));
  }
  const auto is_degraded = [&](PairId id) { return zone_.get_volume(id).degraded_at.has_value(); };
  zone_.run_until(
      [&] {
        return std::ranges::none_of(written_ids, [&](const auto& entry) {
          return std::ranges::any_of(entry.second, is_degraded);
        });
      },
      timeout);
  BULKHEAD_CHECK(
      zone_.get_meter().get_peak_bytes_per_second() +
              static_cast<double>(scheduler.get_rejoin_share()) <=
          static_cast<double>(std::max(scheduler.get_budget(), scheduler.get_rejoin_share())),
      "P4: one second exceeded the budget");

  std::vector<Sample> samples;
  for (const auto& [volume_id, pair_ids] : written_ids) {
    Sample sample{.floor_seconds = compute_floor(pair_ids),
                  .is_cut_off = std::ranges::any_of(pair_ids, is_degraded),
                  .has_prompt_writer = prompt_ids.contains(volume_id)};
    for (const PairId id : pair_ids) {
      const FluidVolume& pair = zone_.get_volume(id);
      // That of a writer that never pauses. A late writer's copy became urgent that much later.
      const Duration stall =
          std::min(pair.recovered_at - failed_at, pair.last_stall + FluidZone::kDetectionTime);
      sample.stall_seconds =
          std::max(sample.stall_seconds, to_seconds(is_degraded(id) ? timeout : stall));
      sample.expected_seconds = std::max(sample.expected_seconds, expected_seconds[id]);
    }
    samples.push_back(sample);
  }
  return samples;
}

double FailureAudit::compute_floor(const std::vector<PairId>& pair_ids) const {
  std::uint64_t pair_bytes = 0;
  for (const PairId id : pair_ids)
    pair_bytes = std::max(pair_bytes, zone_.get_volume(id).stored_bytes);
  const FluidVolume& first = zone_.get_volume(pair_ids.front());
  std::set<std::size_t> servers(first.members.begin(), first.members.end());
  for (const auto& [key, member] : zone_.get_scheduler().get_zone().get_groups().list_members(
           first.rules.segmented_volume_id())) {
    for (const std::size_t server : zone_.get_volume(std::get<PairId>(key)).members)
      servers.insert(server);
  }
  const std::uint64_t round_count = 1 + (pair_ids.size() - 1) / (servers.size() - 1);
  return static_cast<double>(round_count * pair_bytes) /
         (kFloorLinkShare * static_cast<double>(zone_.get_options().server_bandwidth));
}

void FailureAudit::add_figures(std::map<std::string, double>& figures) {
  while (!jobs_.empty()) collect_job();
  if (samples_.empty()) return;
  std::ranges::sort(samples_, {}, &Sample::stall_seconds);
  const auto compute_share = [&](auto predicate) {
    return static_cast<double>(std::ranges::count_if(samples_, predicate)) /
           static_cast<double>(samples_.size());
  };
  const auto is_accurate = [](const Sample& sample) {
    return sample.expected_seconds &&
           is_forecast_accurate(*sample.expected_seconds, sample.stall_seconds);
  };
  figures["accurate_forecast_share"] = compute_share(is_accurate);
  if (const double prompt_share = compute_share(&Sample::has_prompt_writer); prompt_share > 0) {
    figures["accurate_prompt_forecast_share"] =
        compute_share(
            [&](const Sample& sample) { return sample.has_prompt_writer && is_accurate(sample); }) /
        prompt_share;
  }
  figures["low_forecast_share"] = compute_share([](const Sample& sample) {
    return sample.expected_seconds && *sample.expected_seconds < sample.stall_seconds &&
           !is_forecast_accurate(*sample.expected_seconds, sample.stall_seconds);
  });
  figures["share_over_stall_limit"] = compute_share([](const Sample& sample) {
    return sample.stall_seconds > get_stall_limit(sample.floor_seconds);
  });
  figures["share_cut_off"] = compute_share(&Sample::is_cut_off);
  figures["share_over_30s"] = compute_share(
      [](const Sample& sample) { return sample.stall_seconds > placement::kLongStallSeconds; });
  figures["writer_count"] = static_cast<double>(samples_.size());
  figures["stall_p50"] = samples_[samples_.size() / 2].stall_seconds;
  figures["stall_p90"] = samples_[samples_.size() * 9 / 10].stall_seconds;
  figures["stall_p99"] = samples_[samples_.size() * 99 / 100].stall_seconds;
  figures["stall_max"] = samples_.back().stall_seconds;
  figures["stall_max_limit"] = get_stall_limit(samples_.back().floor_seconds);
}

}  // namespace bulkhead::region
