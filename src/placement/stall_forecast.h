#pragma once

#include <set>

#include "placement/scheduler.h"

namespace bulkhead::placement {

// Guests time out after this long.
inline constexpr double kLongStallSeconds = 30;

// What a failure would mean for one pair.
struct PairForecast {
  const Node* node = nullptr;  // The failed member.
  const ReportedReplica* replica = nullptr;
  bool is_written = false;
  bool has_survivor = true;
  bool has_target = true;  // Otherwise it would first wait for room to be made.
  std::uint64_t missing_bytes = 0;
  // Of a writer. Empty without a survivor or a target, or if nothing may be copied.
  std::optional<double> stall_seconds;
};

// For each pair with a member on `servers`, if those fell silent now. As in the queue, the recently
// written pairs share their sources' links and the budget, the fewest missing bytes first.
std::vector<PairForecast> forecast_failure(const Scheduler& scheduler,
                                           const std::set<std::uint32_t>& servers, Time now);

// The stall of a volume's writer if the worst of its servers fell silent now. Empty if a pair is
// degraded or has no such figure. Adds the number of replicas that it examined to `cost`.
std::optional<double> forecast_volume_stall(const Scheduler& scheduler, PairId id, Time now,
                                            std::size_t& cost);

Result<pb::StopForecast> forecast_stop(const Scheduler& scheduler, const pb::ForecastStop& request,
                                       std::size_t id_limit, Time now);

}  // namespace bulkhead::placement
