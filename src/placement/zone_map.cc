#include "placement/zone_map.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "placement/rates.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

// Two outages within one half-life of Node::outages.
constexpr double kFlappingOutageCount = 1.5;
// Reports of one outage arrive over this time.
constexpr Duration kOutageGap = std::chrono::milliseconds(500);
constexpr std::size_t kMinimumBlameCount = 3;
constexpr double kProbeFailureCount = 2;
constexpr std::size_t kMinimumCorrelatedServerCount = 3;
constexpr double kCorrelatedServerFraction = 0.01;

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

bool is_recent(const std::optional<Time>& time, Duration limit, Time now) {
  return time && now - *time < limit;
}

void sample_mirror_load(Node& node, std::uint64_t mirrored_bytes, Time now) {
  if (is_recent(node.mirrored_bytes_at, seconds(1), now)) return;
  // The counter starts again when the server restarts.
  if (node.mirrored_bytes_at && mirrored_bytes > node.mirrored_bytes) {
    const double rate = static_cast<double>(mirrored_bytes - node.mirrored_bytes) /
                        to_seconds(now - *node.mirrored_bytes_at);
    const auto bandwidth = static_cast<double>(node.description.bandwidth_bytes_per_second());
    if (rate >= kBusyBandwidthFraction * bandwidth) node.busy_at = now;
  }
  node.mirrored_bytes = mirrored_bytes;
  node.mirrored_bytes_at = now;
}

void sort_unique(std::vector<NodeIndex>& indexes) {
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

}  // namespace

NodeIndex ZoneMap::intern_index(NodeId id) {
  const auto [found, is_new] = indexes_.try_emplace(id, nodes_.size());
  if (is_new) {
    nodes_.push_back({.id = id, .index = found->second, .is_impaired = true});
    indexed_spaces_.emplace_back();
  }
  return found->second;
}

Node* ZoneMap::find_node(NodeId id) {
  const auto found = indexes_.find(id);
  return found == indexes_.end() ? nullptr : &nodes_[found->second];
}

Node& ZoneMap::describe_node(const pb::NodeDescription& description) {
  Node& node = intern_node(description.member().node_id());
  node.description = description;
  node.rack = racks_.intern_name(description.rack());
  node.server = servers_.intern_name(node.get_server_name());
  const auto mode = server_modes_.find(node.get_server_name());
  node.mode = mode == server_modes_.end() ? pb::SetServerMode::IN_SERVICE : mode->second;
  node.space.set_capacity(description.capacity_bytes());
  index_space(node);
  return node;
}

void ZoneMap::set_registered_nodes(std::span<const pb::NodeDescription> descriptions) {
  for (Node& node : nodes_) node.is_registered = false;
  bandwidth_ = rejoin_peak_rate_ = 0;
  for (const pb::NodeDescription& description : descriptions) {
    Node& node = intern_node(description.member().node_id());
    if (!node.is_reporting) describe_node(description);
    node.is_registered = true;
    bandwidth_ += description.bandwidth_bytes_per_second();
    rejoin_peak_rate_ +=
        get_peak_rate(scale_rate(description.bandwidth_bytes_per_second(), kRejoinShare));
  }
  for (const Node& node : nodes_) index_space(node);
}

void ZoneMap::set_server_modes(const std::map<std::string, ServerMode>& modes) {
  if (modes == server_modes_) return;
  server_modes_ = modes;
  for (Node& node : nodes_) {
    if (node.description.has_member()) describe_node(pb::NodeDescription(node.description));
  }
}

void ZoneMap::apply_report(Node& node, const pb::NodeReport& report, Time now) {
  node.is_reporting = true;
  node.has_exited = false;
  if (report.has_uptime_ms()) node.started_at = now - to_duration(report.uptime_ms());
  if (!report.is_resigning()) {
    node.resigned_at.reset();
  } else if (!node.resigned_at) {
    node.resigned_at = now;
  }
  node.space.apply_report(report, now);
  if (report.has_inventory()) apply_inventory(node, report.inventory(), now);
  apply_candidates(node, report);
  set_unreachable_nodes(node, intern_nodes(report.unreachable_node_ids()), now);
  node.slow_nodes = intern_nodes(report.slow_node_ids());
  sample_mirror_load(node, report.mirrored_bytes_total(), now);
  node.reported_at = now;
  derive_health(node, now);
  index_space(node);
}

void ZoneMap::apply_inventory(Node& node, const pb::Inventory& inventory, Time now) {
  // The first inventory's write counts cover an unknown time.
  const double elapsed_seconds =
      node.inventory_at ? std::max(to_seconds(now - *node.inventory_at), 1.0) : 10;
  node.inventory_at = now;
  node.replicas.clear();
  node.replicas.reserve(inventory.replicas_size());
  node.peers.clear();
  node.primary_excess = 0;
  for (const pb::ReplicaReport& replica : inventory.replicas()) {
    const NodeIndex peer = intern_index(replica.peer_node_id());
    node.replicas.push_back({.volume_id = replica.volume_id(),
                             .epoch = replica.epoch(),
                             .size_bytes = replica.size_bytes(),
                             .stored_bytes = replica.stored_bytes(),
                             .peer = peer,
                             .tenant = tenants_.intern_name(replica.tenant()),
                             .writes_per_second = static_cast<float>(
                                 static_cast<double>(replica.write_count()) / elapsed_seconds),
                             .is_primary = replica.is_primary()});
    node.peers.push_back(peer);
    node.primary_excess += replica.is_primary() ? 1 : -1;
  }
  std::ranges::sort(node.replicas, {}, &Replica::volume_id);
  sort_unique(node.peers);
}

void ZoneMap::apply_candidates(Node& node, const pb::NodeReport& report) {
  for (const Candidate& candidate : node.candidates) {
    candidate_holders_.erase({candidate.volume_id, node.index});
  }
  node.candidates.clear();
  for (const pb::CandidateReport& candidate : report.candidates()) {
    node.candidates.push_back({candidate.volume_id(), candidate.size_bytes(),
                               candidate.stored_bytes(), candidate.is_complete(),
                               candidate.is_standby()});
    candidate_holders_.emplace(candidate.volume_id(), node.index);
  }
  std::ranges::sort(node.candidates, {}, &Candidate::volume_id);
}

std::vector<NodeIndex> ZoneMap::intern_nodes(const google::protobuf::RepeatedField<NodeId>& ids) {
  std::vector<NodeIndex> indexes;
  indexes.reserve(ids.size());
  for (const NodeId id : ids) indexes.push_back(intern_index(id));
  sort_unique(indexes);
  return indexes;
}

void ZoneMap::set_unreachable_nodes(Node& node, std::vector<NodeIndex> indexes, Time now) {
  if (indexes == node.unreachable_nodes) return;
  std::swap(indexes, node.unreachable_nodes);
  for (const NodeIndex index : node.unreachable_nodes) ++nodes_[index].unreachable_from_count;
  for (const NodeIndex index : indexes) --nodes_[index].unreachable_from_count;
  for (const NodeIndex index : node.unreachable_nodes) derive_health(nodes_[index], now);
  for (const NodeIndex index : indexes) derive_health(nodes_[index], now);
}

void ZoneMap::mark_silent(Node& node, Time now) {
  node.is_reporting = false;
  node.resigned_at.reset();
  node.slow_nodes.clear();
  node.is_slow = false;
  slow_until_.erase(node.index);
  set_unreachable_nodes(node, {}, now);
  derive_health(node, now);
  index_space(node);
}

void ZoneMap::record_copy_failure(Node& node, Time now) {
  node.copy_failures.increment(now);
  derive_health(node, now);
}

void ZoneMap::record_copy_progress(Node& node, Time now) {
  node.copy_failures.reset();
  node.copy_progressed_at = now;
  derive_health(node, now);
}

void ZoneMap::derive_health(Node& node, Time now) {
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
  const bool has_progressed = is_recent(node.copy_progressed_at, seconds(1), now);
  node.needs_probe = failure_count > kProbeFailureCount || (is_impaired && !has_progressed);
}

// Only links with traffic fail promptly, so the share of a node's peers that miss it says little at
// first. But of a failed link's two ends, the one with far more failed links is the cause.
void ZoneMap::blame_link_failures() {
  std::vector<std::pair<NodeIndex, NodeIndex>> links;
  std::vector<std::size_t> failure_counts(nodes_.size());
  for (const Node& node : nodes_) {
    for (const NodeIndex other : node.unreachable_nodes) {
      if (!nodes_[other].is_reporting) continue;
      links.emplace_back(node.index, other);
      ++failure_counts[node.index];
      ++failure_counts[other];
    }
  }
  std::vector<std::size_t> blame_counts(nodes_.size());
  for (auto [worse, better] : links) {
    if (failure_counts[worse] < failure_counts[better]) std::swap(worse, better);
    if (2 * failure_counts[worse] >= 3 * failure_counts[better]) ++blame_counts[worse];
  }
  for (Node& node : nodes_) {
    node.is_blamed = blame_counts[node.index] >= kMinimumBlameCount &&
                     2 * blame_counts[node.index] > failure_counts[node.index];
  }
}

void ZoneMap::refresh_health(Time now) {
  blame_link_failures();
  std::set<std::uint32_t> failed_servers;
  for (Node& node : nodes_) {
    derive_health(node, now);
    if (node.is_impaired && node.missed_replica_count > 0) failed_servers.insert(node.server);
  }
  is_failure_correlated_ = failed_servers.size() >= kMinimumCorrelatedServerCount &&
                           static_cast<double>(failed_servers.size()) >=
                               kCorrelatedServerFraction * static_cast<double>(servers_.get_size());
  if (is_failure_correlated_) correlated_at_ = now;
  detect_slow_nodes(now);
}

void ZoneMap::detect_slow_nodes(Time now) {
  // Waits during short outages look like slowness. In a storm, moving every volume off the nodes
  // concerned would take the budget from the writers, and go on after the links have healed.
  const bool is_storm = is_recent(correlated_at_, kSlowVerdictTime, now);
  const auto is_explained = [&](const Node& node) {
    return is_storm &&
           (node.unreachable_from_count > 0 || is_recent(node.impaired_at, kSlowVerdictTime, now));
  };
  std::map<NodeIndex, std::vector<const Node*>> reporters;
  for (Node& node : nodes_) {
    if (is_explained(node)) {
      node.is_slow = false;
      slow_until_.erase(node.index);
    } else {
      for (const NodeIndex index : node.slow_nodes) {
        if (!is_explained(nodes_[index])) reporters[index].push_back(&node);
      }
    }
    if (node.resigned_at && now - *node.resigned_at >= kSlowResignationTime) {
      slow_until_[node.index] = now + kSlowVerdictTime;
    }
  }
  for (const auto& [index, nodes] : reporters) {
    Node& reported = nodes_[index];
    if (is_recent(reported.busy_at, kBusyTime, now)) reported.slow_while_busy_at = reported.busy_at;
    if (is_recent(reported.slow_while_busy_at, kBusyWaitExpiry, now)) continue;
    // A node with a slow link finds all its peers slow. Its report counts only against a node that
    // more nodes complain about than it complains about.
    std::set<std::uint32_t> servers;
    for (const Node* reporter : nodes) {
      if (reporter->slow_nodes.size() < nodes.size()) servers.insert(reporter->server);
    }
    if (servers.size() >= 2) slow_until_[index] = now + kSlowVerdictTime;
  }

  const auto node_count = static_cast<double>(nodes_.size());
  const auto slow_node_limit = static_cast<std::int64_t>(
      std::max(node_count * kMaxSlowNodeFraction,
               node_count / static_cast<double>(std::max(servers_.get_size(), 1UL))));
  const auto has_evidence = [&](const auto& verdict) {
    return verdict.second == now + kSlowVerdictTime;
  };
  // Verdicts on nodes that have recovered must not shield one that is slow now.
  const bool is_zone_slow = std::ranges::count_if(slow_until_, has_evidence) > slow_node_limit;
  const bool are_old_verdicts_valid = std::ssize(slow_until_) <= slow_node_limit;
  slow_free_bytes_ = 0;
  for (const auto& verdict : slow_until_) {
    Node& node = nodes_[verdict.first];
    const bool was_slow = node.is_slow;
    node.is_slow = now < verdict.second && node.is_reporting && !is_zone_slow &&
                   (are_old_verdicts_valid || has_evidence(verdict));
    if (node.is_slow) slow_free_bytes_ += indexed_spaces_[node.index].free_bytes;
    if (node.is_slow && !was_slow) {
      spdlog::warn("moving the volumes off server {}: {}", node.get_server_name(),
                   node.resigned_at ? "its disk is slow" : "its peers report it as slow");
    }
  }
  std::erase_if(slow_until_, [&](const auto& verdict) { return !(now < verdict.second); });
}

void ZoneMap::reserve_space(Node& node, VolumeId volume_id, std::uint64_t size_bytes, Time now) {
  node.space.reserve(volume_id, size_bytes, now);
  index_space(node);
}

void ZoneMap::release_space(Node& node, VolumeId volume_id) {
  node.space.release(volume_id);
  index_space(node);
}

void ZoneMap::set_cleared_volume(Node& node, VolumeId volume_id) {
  node.cleared_for_volume_id = volume_id;
  index_space(node);
}

void ZoneMap::add_peer(Node& node, NodeIndex peer) {
  if (!node.has_peer(peer)) node.peers.insert(std::ranges::lower_bound(node.peers, peer), peer);
}

void ZoneMap::index_space(const Node& node) {
  IndexedSpace current;
  if (node.is_in_service() && node.cleared_for_volume_id == 0) {
    current = {true, node.space.get_free_bytes(), node.space.get_capacity()};
  }
  const IndexedSpace previous = std::exchange(indexed_spaces_[node.index], current);
  free_bytes_ += current.free_bytes - previous.free_bytes;
  capacity_bytes_ += current.capacity_bytes - previous.capacity_bytes;
  if (previous.is_indexed == current.is_indexed && previous.free_bytes == current.free_bytes) {
    return;
  }
  if (previous.is_indexed) free_index_.erase({previous.free_bytes, node.index});
  if (current.is_indexed) free_index_.emplace(current.free_bytes, node.index);
}

bool ZoneMap::has_server(const std::string& server_name) const {
  return std::ranges::any_of(nodes_, [&](const Node& node) {
    return node.is_registered && node.get_server_name() == server_name;
  });
}

bool ZoneMap::is_server_reporting(const Node& node) const {
  return node.is_reporting ||
         (node.description.has_member() && std::ranges::any_of(nodes_, [&](const Node& other) {
            return other.is_reporting && other.server == node.server;
          }));
}

bool ZoneMap::are_all_nodes_reporting() const {
  return std::ranges::all_of(
      nodes_, [](const Node& node) { return node.is_reporting || !node.is_registered; });
}

std::vector<NodeIndex> ZoneMap::find_candidate_holders(VolumeId volume_id) const {
  std::vector<NodeIndex> holders;
  for (auto holder = candidate_holders_.lower_bound({volume_id, 0});
       holder != candidate_holders_.end() && holder->first == volume_id; ++holder) {
    holders.push_back(holder->second);
  }
  return holders;
}

}  // namespace bulkhead::placement
