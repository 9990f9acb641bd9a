#include "placement/rejoin_planner.h"

#include <algorithm>

#include "common/saturating.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

// The part of the budget for standing rates. The default budget gives each node its whole share.
constexpr double kStandingFraction = kRejoinShare / Budget().value;
// Includes the one block that each node may send at any rate, and leaves copies 90% of the budget.
constexpr double kStandingPeakFraction = 0.06;

std::uint64_t get_whole_share(const Node& node) {
  return scale_rate(node.description.bandwidth_bytes_per_second(), kRejoinShare);
}

}  // namespace

void RejoinPlanner::set_budget(std::uint64_t budget, std::uint64_t copy_limit) {
  budget_ = budget;
  copy_limit_ = copy_limit;
}

bool RejoinPlanner::apply_report(const Node& node, const pb::NodeReport& report) {
  if (node.index >= reported_rates_.size()) reported_rates_.resize(node.index + 1);
  std::uint64_t rate = get_whole_share(node);
  if (report.has_standing_rejoin_rate()) rate = std::min(rate, report.standing_rejoin_rate());
  const Demand demand{.is_rejoin_waiting = report.is_rejoin_waiting(),
                      .relay_rate = std::min(report.needed_relay_rate(),
                                             node.description.bandwidth_bytes_per_second())};
  const bool has_demand_changed = demand == Demand()
                                      ? demands_.erase(node.index) != 0
                                      : std::exchange(demands_[node.index], demand) != demand;
  return std::exchange(reported_rates_[node.index], rate) != rate || has_demand_changed;
}

void RejoinPlanner::remove_reports(const Node& node) {
  if (node.index < reported_rates_.size()) reported_rates_[node.index] = 0;
  demands_.erase(node.index);
}

std::uint64_t RejoinPlanner::get_standing_rate(const Node& node) const {
  const std::uint64_t whole_share = get_whole_share(node);
  if (budget_ == 0) return whole_share;
  const double weight =
      std::min(1.0, static_cast<double>(node.description.bandwidth_bytes_per_second()) /
                        static_cast<double>(std::max<std::uint64_t>(zone_.get_bandwidth(), 1)));
  // Rounded up, so that the default budget yields exactly the whole share.
  const std::uint64_t fixed_rate =
      std::min(scale_rate(budget_, kStandingFraction * weight) + 1,
               get_rate_within(scale_rate(budget_, kStandingPeakFraction * weight)));
  const std::uint64_t rate_beyond_copies =
      get_rate_within(scale_rate(subtract_saturating(budget_, copy_limit_), weight));
  return std::min(whole_share, std::max(fixed_rate, rate_beyond_copies));
}

// A node that seems down keeps its rate: it may yet be sending. A lowered rate counts until the
// node has confirmed the change.
std::uint64_t RejoinPlanner::sum_standing_peak_rates() const {
  std::uint64_t total = 0;
  for (const Node& node : zone_.get_nodes()) {
    const std::uint64_t reported_rate =
        node.index < reported_rates_.size() ? reported_rates_[node.index] : 0;
    total +=
        get_peak_rate(std::max(reported_rate, node.is_registered ? get_standing_rate(node) : 0));
  }
  return total;
}

std::vector<Grant> RejoinPlanner::plan_grants(std::uint64_t peak_rate) const {
  std::vector<std::pair<std::uint64_t, NodeIndex>> needed_rates;
  for (const auto& [index, demand] : demands_) {
    const Node& node = zone_.get_node(index);
    const std::uint64_t rejoin_rate =
        demand.is_rejoin_waiting ? get_whole_share(node) - get_standing_rate(node) : 0;
    needed_rates.emplace_back(rejoin_rate + demand.relay_rate, index);
  }
  std::ranges::sort(needed_rates);
  std::vector<Grant> plan;
  std::size_t remaining_count = needed_rates.size();
  for (const auto& [needed_rate, index] : needed_rates) {
    const std::uint64_t equal_rate =
        std::max(kMinimumRate, get_rate_within(peak_rate / remaining_count--));
    const std::uint64_t rate = std::min({needed_rate, equal_rate, get_rate_within(peak_rate)});
    if (rate == 0) continue;
    plan.push_back({.source = index, .target = index, .rate = rate, .is_for_rejoin = true});
    peak_rate -= get_peak_rate(rate);
  }
  return plan;
}

}  // namespace bulkhead::placement
