#include "placement/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

// A node that is merely stopping resigns for at most about a second.
constexpr Duration kSlowResignationTime = std::chrono::milliseconds(1500);
// The evidence vanishes as the writers leave, so a verdict outlasts it.
constexpr Duration kSlowVerdictTime = seconds(30);
// If more nodes than this look slow, the zone is overloaded and copying would add to the load.
constexpr double kMaxSlowNodeFraction = 0.1;
// A node that mirrors this share of its bandwidth keeps its peers waiting because it is busy.
constexpr double kBusyBandwidthFraction = 0.2;
constexpr Duration kBusyTime = seconds(2);
// SlownessDetector takes this long to forget those waits.
constexpr Duration kBusyWaitExpiry = seconds(12);

}  // namespace

void SlowNodeDetector::sample_mirror_load(const Node& node, std::uint64_t mirrored_bytes,
                                          Time now) {
  MirrorLoad& load = get_mirror_load(node.index);
  if (is_recent(load.sampled_at, seconds(1), now)) return;
  // The counter starts again when the server restarts.
  if (load.sampled_at && mirrored_bytes > load.mirrored_bytes) {
    const double rate = static_cast<double>(mirrored_bytes - load.mirrored_bytes) /
                        to_seconds(now - *load.sampled_at);
    const auto bandwidth = static_cast<double>(node.description.bandwidth_bytes_per_second());
    if (rate >= kBusyBandwidthFraction * bandwidth) load.busy_at = now;
  }
  load.mirrored_bytes = mirrored_bytes;
  load.sampled_at = now;
}

SlowNodeDetector::MirrorLoad& SlowNodeDetector::get_mirror_load(NodeIndex index) {
  if (index >= mirror_loads_.size()) mirror_loads_.resize(index + 1);
  return mirror_loads_[index];
}

void SlowNodeDetector::clear_verdict(Node& node) {
  node.is_slow = false;
  slow_until_.erase(node.index);
}

void SlowNodeDetector::update_verdicts(std::deque<Node>& nodes, std::size_t server_count,
                                       std::optional<Time> correlated_at, Time now) {
  collect_evidence(nodes, /*is_storm=*/is_recent(correlated_at, kSlowVerdictTime, now), now);
  apply_verdicts(nodes, server_count, now);
}

void SlowNodeDetector::collect_evidence(std::deque<Node>& nodes, bool is_storm, Time now) {
  // Waits during short outages look like slowness. In a storm, moving every volume off the nodes
  // concerned would take the budget from the writers, and go on after the links have healed.
  const auto is_explained = [&](const Node& node) {
    return is_storm &&
           (node.unreachable_from_count > 0 || is_recent(node.impaired_at, kSlowVerdictTime, now));
  };
  std::map<NodeIndex, std::vector<const Node*>> reporters_by_node;
  for (Node& node : nodes) {
    if (is_explained(node)) {
      clear_verdict(node);
    } else {
      for (const NodeIndex index : node.slow_nodes) {
        if (!is_explained(nodes[index])) reporters_by_node[index].push_back(&node);
      }
    }
    if (node.resigned_at && now - *node.resigned_at >= kSlowResignationTime) {
      slow_until_[node.index] = now + kSlowVerdictTime;
    }
  }
  for (const auto& [index, reporters] : reporters_by_node) {
    MirrorLoad& load = get_mirror_load(index);
    if (is_recent(load.busy_at, kBusyTime, now)) load.slow_while_busy_at = load.busy_at;
    if (is_recent(load.slow_while_busy_at, kBusyWaitExpiry, now)) continue;
    // A node with a slow link finds all its peers slow. Its report counts only against a node that
    // more nodes complain about than it complains about.
    std::set<std::uint32_t> servers;
    for (const Node* reporter : reporters) {
      if (reporter->slow_nodes.size() < reporters.size()) servers.insert(reporter->server);
    }
    if (servers.size() >= 2) slow_until_[index] = now + kSlowVerdictTime;
  }
}

void SlowNodeDetector::apply_verdicts(std::deque<Node>& nodes, std::size_t server_count, Time now) {
  // Replaced disks keep their entries.
  const auto node_count = static_cast<double>(std::ranges::count_if(
      nodes, [](const Node& node) { return node.is_registered || node.is_reporting; }));
  const auto slow_node_limit = static_cast<std::int64_t>(
      std::max(node_count * kMaxSlowNodeFraction,
               node_count / static_cast<double>(std::max(server_count, 1UL))));
  const auto has_evidence = [&](const auto& verdict) {
    return verdict.second == now + kSlowVerdictTime;
  };
  // Verdicts on nodes that have recovered must not shield one that is slow now.
  const bool is_zone_slow = std::ranges::count_if(slow_until_, has_evidence) > slow_node_limit;
  const bool are_old_verdicts_valid = std::ssize(slow_until_) <= slow_node_limit;
  for (const auto& verdict : slow_until_) {
    Node& node = nodes[verdict.first];
    const bool was_slow = node.is_slow;
    node.is_slow = now < verdict.second && node.is_reporting && !is_zone_slow &&
                   (are_old_verdicts_valid || has_evidence(verdict));
    if (node.is_slow && !was_slow) {
      spdlog::warn("moving the volumes off server {}: {}", node.get_server_name(),
                   node.resigned_at ? "its disk is slow" : "its peers report it as slow");
    }
  }
  std::erase_if(slow_until_, [&](const auto& verdict) { return !(now < verdict.second); });
}

}  // namespace bulkhead::placement
