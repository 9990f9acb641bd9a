#include "placement/connectivity.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace bulkhead::placement {
namespace {

// Two outages within one half-life of Node::outages.
constexpr double kFlappingOutageCount = 1.5;
// Reports of one outage arrive over this time.
constexpr Duration kOutageGap = std::chrono::milliseconds(500);
constexpr std::size_t kMinimumBlameCount = 3;
constexpr double kProbeFailureCount = 2;

}  // namespace

void record_copy_failure(Node& node, Time now) {
  node.copy_failures.increment(now);
  derive_health(node, now);
}

void record_copy_progress(Node& node, Time now) {
  node.copy_failures.reset();
  node.copy_progressed_at = now;
  derive_health(node, now);
}

void derive_health(Node& node, Time now) {
  const auto peer_count = static_cast<double>(std::max<std::size_t>(node.peers.size(), 2));
  const double unreachable_fraction =
      std::min(1.0, static_cast<double>(node.unreachable_from_count) / peer_count);
  const bool is_impaired = !node.is_reporting || node.is_blamed || unreachable_fraction > 0.6;
  if (is_impaired && !node.is_impaired && !is_recent(node.impaired_at, kOutageGap, now)) {
    node.outages.increment(now);
  }
  node.is_impaired = is_impaired;
  if (is_impaired && node.reported_at) node.impaired_at = now;

  const double outage_count = node.outages.get_value(now);
  node.is_flapping = outage_count >= kFlappingOutageCount;
  const double failure_count = node.copy_failures.get_value(now);
  node.connectivity_penalty = (is_impaired ? 1 : unreachable_fraction) +
                              std::min(1.0, outage_count / 4) + std::min(1.0, failure_count / 4);
  const bool has_progressed = is_recent(node.copy_progressed_at, std::chrono::seconds(1), now);
  node.needs_probe = failure_count > kProbeFailureCount || (is_impaired && !has_progressed);
}

// Only links with traffic fail promptly, so the share of a node's peers that miss it says little at
// first. But of a failed link's two ends, the one with far more failed links is the cause.
void blame_link_failures(std::deque<Node>& nodes) {
  std::vector<std::pair<NodeIndex, NodeIndex>> links;
  std::vector<std::size_t> failure_counts(nodes.size());
  for (const Node& node : nodes) {
    for (const NodeIndex other : node.unreachable_nodes) {
      if (!nodes[other].is_reporting) continue;
      links.emplace_back(node.index, other);
      ++failure_counts[node.index];
      ++failure_counts[other];
    }
  }
  std::vector<std::size_t> blame_counts(nodes.size());
  for (auto [worse, better] : links) {
    if (failure_counts[worse] < failure_counts[better]) std::swap(worse, better);
    if (2 * failure_counts[worse] >= 3 * failure_counts[better]) ++blame_counts[worse];
  }
  for (Node& node : nodes) {
    node.is_blamed = blame_counts[node.index] >= kMinimumBlameCount &&
                     2 * blame_counts[node.index] > failure_counts[node.index];
  }
}

}  // namespace bulkhead::placement
