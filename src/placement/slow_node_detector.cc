#include "placement/slow_node_detector.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <set>

namespace bulkhead::placement {
namespace {

// The evidence vanishes as the writers leave, so a verdict outlasts it by this time.
constexpr Duration kVerdictTime = std::chrono::seconds(30);
// A server's SlownessDetector forgets a wait within this time.
constexpr Duration kWaitMemory = std::chrono::seconds(12);
// If more servers than this look slow, the zone is overloaded and copying would add to the load.
constexpr double kMaxSlowServerFraction = 0.1;
// A node is busy if it mirrors this share of its bandwidth, or this many bytes a second for each
// peer that complains. It is also busy with that many bytes queued for its disk: a disk that is
// slow for its load makes the node resign.
constexpr double kBusyBandwidthFraction = 0.2;
constexpr std::uint64_t kBusyLinkBytes = 4 * kMiB;
// Half of the wait that makes a link slow, because loss delays only some round trips.
constexpr Duration kSlowRoundTripGap = std::chrono::milliseconds(50);

}  // namespace

void SlowNodeDetector::sample_load(const Node& node, const pb::NodeReport& report, Time now) {
  History& history = get_history(node.index);
  history.pending_write_bytes = report.pending_write_bytes();
  history.round_trip.reset();
  if (report.has_round_trip_ms())
    history.round_trip = std::chrono::milliseconds(report.round_trip_ms());
  if (is_recent(history.sampled_at, kReportTimeout, now)) return;
  // The counter starts again when the server restarts.
  const auto byte_count = static_cast<double>(
      subtract_saturating(report.mirrored_bytes_total(), history.mirrored_bytes));
  if (history.sampled_at) {
    history.mirrored_bytes_per_second = byte_count / to_seconds(now - *history.sampled_at);
  }
  history.mirrored_bytes = report.mirrored_bytes_total();
  history.sampled_at = now;
}

SlowNodeDetector::History& SlowNodeDetector::get_history(NodeIndex index) {
  if (index >= histories_.size()) histories_.resize(index + 1);
  return histories_[index];
}

void SlowNodeDetector::clear_verdict(Node& node) {
  node.is_slow = false;
  evidence_times_.erase(node.index);
}

void SlowNodeDetector::collect_evidence(const std::deque<Node>& nodes, Time now) {
  std::map<NodeIndex, std::vector<const Node*>> reporters_by_node;
  for (const Node& node : nodes) {
    for (const NodeIndex index : node.slow_nodes) reporters_by_node[index].push_back(&node);
    // A node that is merely stopping has exited by then.
    if (node.resigned_at && now - *node.resigned_at >= 2 * kReportTimeout) {
      evidence_times_[node.index] = now;
    }
  }
  for (const auto& [index, reporters] : reporters_by_node) {
    History& history = get_history(index);
    const double busy_rate =
        std::min(kBusyBandwidthFraction * static_cast<double>(nodes[index].get_bandwidth()),
                 static_cast<double>(kBusyLinkBytes * reporters.size()));
    if (history.mirrored_bytes_per_second > busy_rate ||
        history.pending_write_bytes >= kBusyLinkBytes) {
      history.explained_until = now + kWaitMemory;
    }
    if (now < history.explained_until) continue;
    // A node with a slow link finds all its peers slow. Its report counts only against a node that
    // more nodes complain about than it complains about.
    std::set<std::uint32_t> servers;
    for (const Node* reporter : reporters) {
      if (reporter->slow_nodes.size() < reporters.size()) servers.insert(reporter->server);
    }
    if (servers.size() > 1) evidence_times_[index] = now;
    for (const Node* reporter : reporters) attribute_slow_link(reporter->index, index, now);
  }
}

// One slow link does not show which end is at fault. The ends' round trips to this leader may.
void SlowNodeDetector::attribute_slow_link(NodeIndex first, NodeIndex second, Time now) {
  const std::optional<Duration> first_trip = get_history(first).round_trip;
  const std::optional<Duration> second_trip = get_history(second).round_trip;
  if (!first_trip || !second_trip || abs(*first_trip - *second_trip) < kSlowRoundTripGap) return;
  const NodeIndex index = *first_trip > *second_trip ? first : second;
  if (now >= get_history(index).explained_until) evidence_times_[index] = now;
}

void SlowNodeDetector::update_verdicts(std::deque<Node>& nodes, bool is_failure_correlated,
                                       Time now) {
  absl::flat_hash_set<std::uint32_t> servers;
  for (Node& node : nodes) {
    // Replaced disks keep their entries.
    if (node.is_registered || node.is_reporting) servers.insert(node.server);
    // Waits during short outages look like slowness. In a storm, moving every volume off the nodes
    // concerned would take the budget from the writers, and go on after the links have healed.
    if (is_failure_correlated && (node.is_impaired || node.failed_link_count > 0)) {
      get_history(node.index).explained_until = now + kVerdictTime;
      if (!node.resigned_at) clear_verdict(node);
    }
  }
  collect_evidence(nodes, now);

  const std::size_t slow_server_limit = std::max(
      1UL, static_cast<std::size_t>(static_cast<double>(servers.size()) * kMaxSlowServerFraction));
  const auto is_current = [&](const auto& evidence) { return evidence.second == now; };
  std::set<std::uint32_t> slow_servers;
  std::set<std::uint32_t> recently_slow_servers;
  for (const auto& evidence : evidence_times_) {
    recently_slow_servers.insert(nodes[evidence.first].server);
    if (is_current(evidence)) slow_servers.insert(nodes[evidence.first].server);
  }
  // Verdicts on nodes that have recovered must not shield one that is slow now.
  const bool is_zone_slow = slow_servers.size() > slow_server_limit;
  const bool are_old_verdicts_valid = recently_slow_servers.size() <= slow_server_limit;
  const auto is_expired = [&](const auto& evidence) {
    return now - evidence.second >= kVerdictTime;
  };
  for (const auto& evidence : evidence_times_) {
    Node& node = nodes[evidence.first];
    const bool was_slow = node.is_slow;
    node.is_slow = !is_expired(evidence) && node.is_reporting && !is_zone_slow &&
                   (are_old_verdicts_valid || is_current(evidence));
    if (node.is_slow && !was_slow) {
      node.slow_since = now;
      spdlog::warn("moving the volumes off server {}: {}", node.get_server_name(),
                   node.resigned_at ? "its disk is slow" : "its peers report it as slow");
    }
  }
  std::erase_if(evidence_times_, is_expired);
}

}  // namespace bulkhead::placement
