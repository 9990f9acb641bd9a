#include "placement/snapshot_planner.h"

#include <algorithm>

#include "common/saturating.h"

namespace bulkhead::placement {
namespace {

constexpr double kSnapshotFraction = 0.5;
// Not 0: a former member without the space to keep its snapshots beside a copy must hand them over.
constexpr double kSnapshotFractionBesideWriters = 0.05;

}  // namespace

bool SnapshotPlanner::set_needed_rate(NodeIndex node, std::uint64_t rate) {
  return rate == 0 ? needed_rates_.erase(node) != 0
                   : std::exchange(needed_rates_[node], rate) != rate;
}

bool SnapshotPlanner::set_writers_waiting(bool are_waiting) {
  return std::exchange(are_writers_waiting_, are_waiting) != are_waiting && !needed_rates_.empty();
}

std::vector<Grant> SnapshotPlanner::plan_grants(BandwidthLimits& limits) const {
  const double fraction = are_writers_waiting_ ? kSnapshotFractionBesideWriters : kSnapshotFraction;
  std::uint64_t peak_rate = std::max(
      scale_rate(limits.zone_peak_rate, fraction),
      std::min(get_peak_rate(kMinimumRate), scale_rate(limits.zone_peak_rate, kSnapshotFraction)));
  std::vector<Grant> plan;
  std::size_t remaining_count = needed_rates_.size();
  for (const auto& [node, needed_rate] : needed_rates_) {
    const std::uint64_t equal_rate =
        std::max(kMinimumRate, get_rate_within(peak_rate / remaining_count--));
    const std::uint64_t rate = std::min({needed_rate, equal_rate, get_rate_within(peak_rate)});
    if (rate == 0) continue;
    plan.push_back({.source = node,
                    .target = node,
                    .rate = rate,
                    .is_for_rejoin = true,
                    .is_for_snapshots = true});
    peak_rate -= get_peak_rate(rate);
    limits.zone_peak_rate -= get_peak_rate(rate);
  }
  return plan;
}

}  // namespace bulkhead::placement
