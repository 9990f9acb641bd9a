#include "placement/risk_survey.h"

#include "placement/stall_forecast.h"

namespace bulkhead::placement {

const Node* find_standby_node(const Scheduler& scheduler, PairId pair_id) {
  const Task* task = scheduler.get_queue().find_task(pair_id);
  if (task == nullptr || !task->is_standby()) return nullptr;
  const Node& node = scheduler.get_zone().get_node(*task->move->target);
  return node.is_in_service() && node.find_candidate(pair_id) != nullptr ? &node : nullptr;
}

void RiskSurvey::advance(Time now) {
  if (now < next_step_at_) return;
  const std::size_t server_count = scheduler_.get_zone().get_server_count();
  std::size_t item_count = 0;
  while (surveyed_count_ < server_count && item_count < kMaxItemsPerTurn) {
    item_count += 1 + survey_server(surveyed_count_++, now);
  }
  next_step_at_ = now + get_work_interval(item_count);
  if (surveyed_count_ == server_count) complete(now);
}

void RiskSurvey::complete(Time now) {
  while (surveyed_count_ < scheduler_.get_zone().get_server_count())
    survey_server(surveyed_count_++, now);
  surveyed_count_ = 0;
  findings_ = std::exchange(partial_findings_, {});
  findings_.long_stalls.assign(partial_long_stalls_.begin(), partial_long_stalls_.end());
  std::ranges::stable_sort(findings_.long_stalls, std::greater(),
                           &std::pair<VolumeId, double>::second);
  partial_long_stalls_.clear();
}

void RiskSurvey::survey_domains(const Node& primary, const ReportedReplica& replica) {
  const Node& mirror = scheduler_.get_zone().get_node(replica.peer);
  if (primary.domain == kNoDomain && mirror.domain == kNoDomain) return;
  if (primary.get_distance(mirror) == Distance::kSameDomain)
    ++partial_findings_.shared_domain_count;
  const Node* standby = find_standby_node(scheduler_, replica.pair_id);
  if (standby != nullptr && CopyHolders{&primary, &mirror}.count_in_domain(standby->domain) > 0) {
    ++partial_findings_.shared_domain_standby_count;
  }
}

std::size_t RiskSurvey::survey_server(std::uint32_t server, Time now) {
  const ZoneMap& zone = scheduler_.get_zone();
  bool is_reporting = false;
  for (const NodeIndex index : zone.get_server_nodes(server)) {
    const Node& node = zone.get_node(index);
    if (!node.is_reporting) continue;
    is_reporting = true;
    for (const ReportedReplica& replica : node.replicas) {
      const VolumeId id = replica.rules.get_volume_id(replica.pair_id);
      if (violates_spread_group(zone, node, replica)) {
        partial_findings_.spread_violation_ids.insert(id);
      }
      if (replica.is_primary) survey_domains(node, replica);
      if (replica.rules.has_reserved_standby() &&
          find_standby_node(scheduler_, replica.pair_id) == nullptr) {
        partial_findings_.missing_standby_ids.insert(id);
      }
    }
  }
  if (!is_reporting) return 0;
  const std::vector<PairForecast> forecasts = forecast_failure(scheduler_, {server}, now);
  for (const PairForecast& forecast : forecasts) {
    const VolumeId id = forecast.replica->rules.get_volume_id(forecast.replica->pair_id);
    if (!forecast.has_target) partial_findings_.no_target_ids.insert(id);
    if (forecast.is_written && forecast.stall_seconds > kLongStallSeconds) {
      double& seconds = partial_long_stalls_[id];
      seconds = std::max(seconds, *forecast.stall_seconds);
    }
  }
  return forecasts.size();
}

}  // namespace bulkhead::placement
