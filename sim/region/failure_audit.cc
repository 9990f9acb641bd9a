#include "sim/region/failure_audit.h"

#include <algorithm>
#include <cmath>

#include "placement/stall_forecast.h"

namespace bulkhead::region {
namespace {

constexpr double kFloorLinkShare = 0.85;

// The targets of docs/write-stall.md.
double get_stall_limit(double floor_seconds) { return 1.5 + 1.25 * floor_seconds; }
bool is_forecast_accurate(double expected_seconds, double stall_seconds) {
  return std::abs(expected_seconds - stall_seconds) <= std::max(1.0, 0.25 * stall_seconds);
}

}  // namespace

void FailureAudit::begin_failure(std::size_t server) {
  failed_at_ = zone_.get_time();
  const FluidZone::Server& state = zone_.get_servers()[server];
  for (const PairId id : state.pair_ids) {
    if (zone_.get_volume(id).writes_per_second > 0)
      written_ids_[zone_.get_owner_id(id)].push_back(id);
  }
  const placement::Scheduler& scheduler = zone_.get_scheduler();
  for (const placement::PairForecast& forecast : placement::forecast_failure(
           scheduler, {scheduler.get_zone().get_node(state.index).server}, failed_at_)) {
    expected_seconds_[forecast.replica->pair_id] = forecast.stall_seconds;
  }
}

bool FailureAudit::are_writers_recovered() const {
  return std::ranges::none_of(written_ids_ | std::views::values | std::views::join, [&](PairId id) {
    return zone_.get_volume(id).degraded_at.has_value();
  });
}

void FailureAudit::end_failure() {
  for (const auto& [volume_id, pair_ids] : std::exchange(written_ids_, {})) {
    Sample sample{.floor_seconds = compute_floor(pair_ids)};
    bool is_finished = true;
    for (const PairId id : pair_ids) {
      const FluidVolume& pair = zone_.get_volume(id);
      is_finished = is_finished && !pair.degraded_at;
      // That of a writer that never pauses. A late writer's copy became urgent that much later.
      const Duration stall =
          std::min(pair.recovered_at - failed_at_, pair.last_stall + FluidZone::kDetectionTime);
      sample.stall_seconds = std::max(sample.stall_seconds, to_seconds(stall));
      sample.expected_seconds = std::max(sample.expected_seconds, expected_seconds_[id]);
    }
    is_finished ? samples_.push_back(sample) : static_cast<void>(++unfinished_count_);
  }
  expected_seconds_.clear();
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

void FailureAudit::add_figures(std::map<std::string, double>& figures) const {
  figures["stalls_cut_off"] = static_cast<double>(unfinished_count_);
  if (samples_.empty()) return;
  const auto compute_share = [&](auto predicate) {
    return static_cast<double>(std::ranges::count_if(samples_, predicate)) /
           static_cast<double>(samples_.size());
  };
  figures["accurate_forecast_share"] = compute_share([](const Sample& sample) {
    return sample.expected_seconds &&
           is_forecast_accurate(*sample.expected_seconds, sample.stall_seconds);
  });
  figures["low_forecast_share"] = compute_share([](const Sample& sample) {
    return sample.expected_seconds && *sample.expected_seconds < sample.stall_seconds &&
           !is_forecast_accurate(*sample.expected_seconds, sample.stall_seconds);
  });
  figures["share_over_stall_limit"] = compute_share([](const Sample& sample) {
    return sample.stall_seconds > get_stall_limit(sample.floor_seconds);
  });
  const Sample longest = std::ranges::max(samples_, {}, &Sample::stall_seconds);
  figures["longest_finished_stall"] = longest.stall_seconds;
  figures["longest_finished_stall_limit"] = get_stall_limit(longest.floor_seconds);
}

}  // namespace bulkhead::region
