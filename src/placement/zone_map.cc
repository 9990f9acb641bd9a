#include "placement/zone_map.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "common/injected_bug.h"
#include "placement/reported_list.h"

namespace bulkhead::placement {
namespace {

constexpr std::size_t kCorrelatedServerCount = 3;
constexpr Duration kRecentWriteTime = std::chrono::minutes(30);
// How long an outage counts against a node.
constexpr Duration kOutageMemory = std::chrono::minutes(2);

void sort_unique(std::vector<NodeIndex>& indexes) {
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

Candidate to_candidate(const pb::CandidateReport& report) {
  return {PairId(report.volume_id()),   report.size_bytes(),           report.stored_bytes(),
          report.watermark(),           report.is_complete(),          report.is_standby(),
          report.is_reserved_standby(), report.has_consistent_prefix()};
}

Candidate to_candidate(const pb::CachedCopyReport& report) {
  // Without a watermark nothing of it can be reused.
  return {PairId(report.volume_id()), report.size_bytes(),
          report.watermark() == 0 ? 0 : report.stored_bytes(), report.watermark()};
}

KeptCopy to_candidate(const pb::KeptCopyReport& report) {
  return {PairId(report.volume_id()), report.size_bytes(), report.stored_bytes(), report.content(),
          report.awaits_only_audits()};
}

template <typename Copy, typename Reports, typename OnChange>
void apply_copies(const Node& node, std::vector<Copy>& copies, HolderIndex& holders,
                  const Reports& reports, const RemovedIds* removed_ids, OnChange on_change) {
  std::vector<Copy> updates;
  updates.reserve(reports.size());
  for (const auto& report : reports) updates.push_back(to_candidate(report));
  apply_list(copies, std::move(updates), removed_ids, [&](const Copy* previous, Copy* current) {
    if (current == nullptr) holders.remove_holder(previous->pair_id, node.index);
    if (previous == nullptr) holders.add_holder(current->pair_id, node.index);
    on_change(previous, current);
  });
}

}  // namespace

NodeIndex ZoneMap::intern_index(NodeId id) {
  const auto [found, is_new] = indexes_.try_emplace(id, nodes_.size());
  if (is_new) {
    nodes_.push_back({.id = id, .index = found->second, .is_impaired = true});
    indexed_spaces_.emplace_back();
    node_states_.emplace_back();
    member_versions_.emplace_back();
  }
  return found->second;
}

Node* ZoneMap::find_node(NodeId id) {
  const auto found = indexes_.find(id);
  return found == indexes_.end() ? nullptr : &nodes_[found->second];
}

Node& ZoneMap::describe_node(const pb::NodeDescription& description) {
  Node& node = intern_node(NodeId(description.member().node_id()));
  if (node.description.has_member()) std::erase(server_nodes_[node.server], node.index);
  if (node.description.member().SerializeAsString() != description.member().SerializeAsString())
    member_versions_[node.index] = ++member_version_;
  node.description = description;
  node.rack = racks_.intern_name(absl::AsciiStrToLower(description.rack()));
  node.domain = description.domain().empty()
                    ? kNoDomain
                    : 1 + domains_.intern_name(absl::AsciiStrToLower(description.domain()));
  node.server = servers_.intern_name(node.get_server_name());
  server_nodes_.resize(servers_.get_size());
  server_nodes_[node.server].push_back(node.index);
  const auto mode = server_modes_.find(node.get_server_name());
  node.mode = mode == server_modes_.end() ? pb::SetServerMode::IN_SERVICE : mode->second;
  node.space.set_capacity(description.capacity_bytes(), overcommit_ratio_);
  index_space(node);
  return node;
}

void ZoneMap::set_registered_nodes(std::span<const pb::NodeDescription> descriptions) {
  for (Node& node : nodes_) node.is_registered = false;
  bandwidth_ = 0;
  for (const pb::NodeDescription& description : descriptions) {
    Node& node = intern_node(NodeId(description.member().node_id()));
    if (!node.has_session) describe_node(description);
    node.is_registered = true;
    bandwidth_ += description.bandwidth_bytes_per_second();
  }
  for (const Node& node : nodes_) index_space(node);
}

void ZoneMap::sum_server_bandwidths() {
  std::vector<std::uint64_t> bandwidths(servers_.get_size());
  for (const Node& node : nodes_) {
    if (node.is_registered) bandwidths[node.server] += node.get_bandwidth();
  }
  for (Node& node : nodes_) {
    node.server_bandwidth = node.is_registered ? bandwidths[node.server] : node.get_bandwidth();
  }
}

void ZoneMap::set_server_modes(const std::map<std::string, ServerMode>& modes) {
  if (modes == server_modes_) return;
  server_modes_ = modes;
  for (Node& node : nodes_) {
    if (node.description.has_member()) describe_node(pb::NodeDescription(node.description));
  }
}

bool ZoneMap::set_overcommit_ratio(double ratio) {
  if (std::exchange(overcommit_ratio_, ratio) == ratio) return false;
  for (Node& node : nodes_) node.space.set_capacity(node.description.capacity_bytes(), ratio);
  for (const Node& node : nodes_) index_space(node);
  return true;
}

void ZoneMap::apply_report(Node& node, const pb::NodeReport& report, Time now) {
  node.is_reporting = true;
  node.reported_health = decode_health(report);
  if (report.is_resigning() && is_bug_injected("exclude_slow_target"))
    node.reported_health = NodeHealth::kHung;
  node.reported_peer_count = report.peer_count();
  node.has_no_lease = report.has_no_lease();
  node.is_down_at_controller &= node.has_no_lease;
  if (!node.is_down_at_controller) node.controller_reached_at = now;
  if (!report.is_resigning()) {
    node.resigned_at.reset();
  } else if (!node.resigned_at) {
    node.resigned_at = now;
  }
  node.space.apply_report(report, now);
  node.is_snapshot_space_low = report.is_snapshot_space_low();
  node.blocked_fetch_ids.clear();
  for (const std::uint64_t id : report.blocked_fetch_ids()) node.blocked_fetch_ids.emplace_back(id);
  node.awaited_revert_bytes = report.awaited_revert_bytes();
  was_snapshot_space_low_ |= node.is_snapshot_space_low;
  changed_pair_ids_.clear();
  if (report.has_inventory()) apply_inventory(node, report, now);
  apply_candidates(node, report);
  if (!report.changes().are_unreachable_nodes_omitted())
    node.reported_unreachable_nodes = intern_nodes(report.unreachable_node_ids());
  set_unreachable_nodes(node, node.reported_unreachable_nodes, now);
  node.slow_nodes = intern_nodes(report.slow_node_ids());
  slow_node_detector_.sample_load(node, report, now);
  node.reported_at = now;
  derive_health(node, now);
  index_space(node);
}

void ZoneMap::apply_candidates(Node& node, const pb::NodeReport& report) {
  apply_copies(node, node.candidates, candidate_holders_, report.candidates(),
               report.has_changes() ? &report.changes().removed_candidate_ids() : nullptr,
               [&](const Candidate* previous, Candidate* current) {
                 if (previous != nullptr && previous->is_standby)
                   node.space.remove_standby(previous->size_bytes, previous->stored_bytes);
                 if (current != nullptr && current->is_standby)
                   node.space.add_standby(current->size_bytes, current->stored_bytes);
                 if (previous != nullptr && current != nullptr)
                   current->lag_bytes = previous->lag_bytes;
               });
}

ReportedReplica ZoneMap::to_replica(const pb::ReplicaReport& report, double default_write_seconds,
                                    Time now) {
  const double write_seconds =
      report.write_period_ms() == 0
          ? default_write_seconds
          : std::max(to_seconds(to_duration(report.write_period_ms())), 1.0);
  ReportedReplica replica{.pair_id = PairId(report.volume_id()),
                          .epoch = Epoch(report.epoch()),
                          .size_bytes = report.size_bytes(),
                          .stored_bytes = report.stored_bytes(),
                          .peer = intern_index(NodeId(report.peer_node_id())),
                          .tenant = tenants_.intern_name(report.tenant()),
                          .writes_per_second = static_cast<float>(
                              static_cast<double>(report.write_count()) / write_seconds),
                          .is_primary = report.is_primary()};
  replica.last_sequence = report.last_sequence();
  replica.pinned_bytes = report.pinned_bytes();
  replica.shares_origin = report.shares_origin();
  replica.rules = PairRules::decode(report.tenant(), report.placement_rules());
  if (report.write_count() > 0) replica.written_at = now;
  if (report.is_relayed()) replica.relayed_since = now;
  return replica;
}

void ZoneMap::apply_inventory(Node& node, const pb::NodeReport& report, Time now) {
  const pb::Inventory& inventory = report.inventory();
  const pb::ReportChanges& changes = report.changes();
  const auto if_changes = [&](const RemovedIds& ids) {
    return report.has_changes() ? &ids : nullptr;
  };
  // The first inventory's write counts cover an unknown time.
  const double elapsed_seconds =
      node.inventory_at ? std::max(to_seconds(now - *node.inventory_at), 1.0) : 10;
  const bool is_first = !std::exchange(node.inventory_at, now);
  std::vector<ReportedReplica> updates;
  updates.reserve(inventory.replicas_size());
  for (const pb::ReplicaReport& replica : inventory.replicas()) {
    updates.push_back(to_replica(replica, elapsed_seconds, now));
  }
  bool has_pair_changed = is_first;
  const auto follow_change = [&](const ReportedReplica* previous, ReportedReplica* current) {
    groups_.replace_replica(node.index, previous, current);
    has_pair_changed |=
        previous == nullptr || current == nullptr || previous->epoch != current->epoch;
    if (current == nullptr) return;
    if (!is_first && (previous == nullptr || previous->peer != current->peer ||
                      previous->size_bytes != current->size_bytes)) {
      changed_pair_ids_.push_back(current->pair_id);
    }
    if (previous == nullptr) return;
    if (!current->written_at) current->written_at = previous->written_at;
    if (current->relayed_since && previous->relayed_since)
      current->relayed_since = previous->relayed_since;
  };
  apply_list(node.replicas, std::move(updates), if_changes(changes.removed_replica_ids()),
             follow_change);
  const auto ignore_change = [](const auto* /*previous*/, auto* /*current*/) {};
  apply_copies(node, node.cached_copies, cache_holders_, inventory.cached_copies(),
               if_changes(changes.removed_cached_copy_ids()), ignore_change);
  apply_copies(node, node.kept_copies, kept_copy_holders_, inventory.kept_copies(),
               if_changes(changes.removed_kept_copy_ids()), ignore_change);
  if (has_pair_changed) changed_nodes_.insert(node.index);
  if (has_pair_changed || !report.has_changes()) count_peers(node);
}

void ZoneMap::count_peers(Node& node) const {
  std::vector<std::uint8_t> is_peer(nodes_.size());
  node.peers.clear();
  node.primary_excess = 0;
  for (const ReportedReplica& replica : node.replicas) {
    if (std::exchange(is_peer[replica.peer], 1) == 0) node.peers.push_back(replica.peer);
    node.primary_excess += replica.is_primary ? 1 : -1;
  }
  std::ranges::sort(node.peers);
}

std::vector<NodeIndex> ZoneMap::intern_nodes(
    const google::protobuf::RepeatedField<std::uint64_t>& ids) {
  std::vector<NodeIndex> indexes;
  indexes.reserve(ids.size());
  for (const NodeId id : convert_integers<NodeId>(ids)) indexes.push_back(intern_index(id));
  sort_unique(indexes);
  return indexes;
}

void ZoneMap::set_unreachable_nodes(Node& node, const std::vector<NodeIndex>& indexes, Time now) {
  if (indexes == node.unreachable_nodes) return;
  for (const NodeIndex index : node.unreachable_nodes) {
    if (std::ranges::binary_search(indexes, index) || !nodes_[index].is_reporting) continue;
    for (Node* end : {&node, &nodes_[index]}) {
      end->failed_link_count = subtract_saturating(end->failed_link_count, 1);
      derive_health(*end, now);
    }
  }
  for (const NodeIndex index : indexes) {
    if (std::ranges::binary_search(node.unreachable_nodes, index) || !nodes_[index].is_reporting) {
      continue;
    }
    for (Node* end : {&node, &nodes_[index]}) {
      ++end->failed_link_count;
      derive_health(*end, now);
    }
  }
  node.unreachable_nodes = indexes;
}

// A link counts once for each end that reports it.
void ZoneMap::derive_health(Node& node, Time now) {
  const bool is_impaired = !node.is_reporting ||
                           node.failed_link_count > std::max<std::size_t>(node.get_peer_count(), 2);
  if (!is_recent(node.impaired_at, kOutageMemory, now)) node.impaired_at.reset();
  // The reports of one outage arrive at different times.
  const bool is_new_outage =
      is_impaired && !node.is_impaired && !is_recent(node.impaired_at, kReportTimeout, now);
  node.is_flapping = node.impaired_at && (node.is_flapping || is_new_outage);
  node.is_impaired = is_impaired;
  if (is_impaired && node.reported_at) node.impaired_at = now;

  const NodeState state(node.is_reporting, node.is_registered, node.reported_health,
                        node.get_health(), node.mode);
  if (std::exchange(node_states_[node.index], state) != state) changed_nodes_.insert(node.index);
}

std::vector<NodeIndex> ZoneMap::take_changed_nodes() {
  const absl::btree_set<NodeIndex> nodes = std::exchange(changed_nodes_, {});
  return {nodes.begin(), nodes.end()};
}

void ZoneMap::mark_silent(Node& node, Time now) {
  node.is_reporting = false;
  node.reported_health = NodeHealth::kHealthy;
  node.resigned_at.reset();
  node.slow_nodes.clear();
  slow_node_detector_.clear_verdict(node);
  set_unreachable_nodes(node, {}, now);
  derive_health(node, now);
  index_space(node);
}

void ZoneMap::refresh_health(Time now, Duration receive_delay) {
  receive_delay_ = receive_delay;
  groups_.expire_members(now);
  // The counts have not followed the nodes that fell silent or returned.
  for (Node& node : nodes_) node.failed_link_count = 0;
  for (Node& node : nodes_) {
    for (const NodeIndex index : node.unreachable_nodes) {
      if (!nodes_[index].is_reporting) continue;
      ++node.failed_link_count;
      ++nodes_[index].failed_link_count;
    }
  }
  // If most nodes have no lease, it is the controller that has failed.
  std::int64_t lease_majority = 0;
  for (const Node& node : nodes_) {
    if (node.is_reporting) lease_majority += node.has_no_lease ? -1 : 1;
  }
  std::set<std::uint32_t> failed_servers;
  std::set<std::uint32_t> cut_off_servers;
  for (Node& node : nodes_) {
    node.is_down_at_controller = node.has_no_lease && lease_majority >= 0;
    if (!node.is_down_at_controller) node.controller_reached_at = now;
    derive_health(node, now);
    if (node.is_reporting && (node.is_impaired || node.is_down_at_controller))
      cut_off_servers.insert(node.server);
    if (node.is_impaired && !node.missed_pair_ids.empty()) failed_servers.insert(node.server);
  }
  is_failure_correlated_ = failed_servers.size() >= kCorrelatedServerCount;
  are_many_servers_cut_off_ = cut_off_servers.size() >= kCorrelatedServerCount;
  slow_node_detector_.update_verdicts(nodes_, is_failure_correlated_, now);
  slow_free_bytes_ = 0;
  for (const Node& node : nodes_) {
    if (node.is_slow || node.resigned_at)
      slow_free_bytes_ += indexed_spaces_[node.index].free_share;
  }
}

void ZoneMap::reserve_space(Node& node, PairId pair_id, std::uint64_t size_bytes, Time now,
                            SpaceAccount::Purpose purpose) {
  node.space.reserve(pair_id, size_bytes, now, purpose);
  index_space(node);
}

void ZoneMap::reserve_growth(Node& node, const SpaceAccount::Growth& growth, Time now) {
  node.space.reserve_growth(growth, now);
  index_space(node);
}

void ZoneMap::release_space(Node& node, PairId pair_id) {
  node.space.release(pair_id);
  index_space(node);
}

void ZoneMap::set_cleared_volume(const Node& node, PairId pair_id) {
  for (const NodeIndex index : list_pool_nodes(node)) nodes_[index].cleared_for_volume_id = pair_id;
  index_space(node);
}

std::vector<NodeIndex> ZoneMap::list_pool_nodes(const Node& node) {
  std::vector<NodeIndex> indexes = {node.index};
  for (const std::uint64_t id : node.description.pool_node_ids()) {
    if (const Node* other = find_node(NodeId(id)); other != nullptr && other != &node)
      indexes.push_back(other->index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

void ZoneMap::set_candidate_lag(Node& node, PairId pair_id, std::optional<std::uint64_t> bytes) {
  const auto found = std::ranges::lower_bound(node.candidates, pair_id, {}, &Candidate::pair_id);
  if (found != node.candidates.end() && found->pair_id == pair_id) found->lag_bytes = bytes;
}

void ZoneMap::add_peer(Node& node, NodeIndex peer) {
  if (!node.has_peer(peer)) node.peers.insert(std::ranges::lower_bound(node.peers, peer), peer);
}

void ZoneMap::index_space(const Node& node) {
  std::vector<Node*> pool;
  std::uint64_t used_bytes = 0;
  std::uint64_t provisioned_bytes = 0;
  for (const std::uint64_t id : node.description.pool_node_ids()) {
    if (Node* member = find_node(NodeId(id))) {
      pool.push_back(member);
      used_bytes += member->space.get_used_bytes();
      provisioned_bytes += member->space.get_provisioned_bytes();
    }
  }
  for (Node* member : pool) {
    member->space.set_pool(pool.size(), used_bytes - member->space.get_used_bytes(),
                           provisioned_bytes - member->space.get_provisioned_bytes());
    if (member != &node) index_node_space(*member);
  }
  index_node_space(node);
}

void ZoneMap::index_node_space(const Node& node) {
  IndexedSpace current;
  if (node.is_in_service() && node.cleared_for_volume_id == 0) {
    current = {true, node.space.get_free_bytes(), node.space.get_free_share(),
               node.space.get_capacity(), node.space.get_overcommitted_share()};
  }
  domain_index_.update_node(node,
                            current.is_indexed ? std::optional(current.free_bytes) : std::nullopt);
  const IndexedSpace previous = std::exchange(indexed_spaces_[node.index], current);
  free_bytes_ += current.free_share - previous.free_share;
  overcommitted_bytes_ += current.overcommitted_share - previous.overcommitted_share;
  capacity_bytes_ += current.capacity_bytes - previous.capacity_bytes;
  if (previous.is_indexed == current.is_indexed && previous.free_bytes == current.free_bytes) {
    return;
  }
  if (previous.is_indexed) free_index_.erase({previous.free_bytes, node.index});
  if (current.is_indexed) free_index_.emplace(current.free_bytes, node.index);
}

std::vector<NodeIndex> ZoneMap::list_spare_nodes(std::size_t rack_count, Distance distance) const {
  std::vector<NodeIndex> spare_nodes;
  for (const Distance minimum : {distance, Distance::kSameDomain}) {
    for (const auto& entry : free_index_) {
      const auto is_apart = [&](NodeIndex other) {
        return nodes_[entry.second].get_distance(nodes_[other]) >= minimum;
      };
      if (std::ranges::all_of(spare_nodes, is_apart)) spare_nodes.push_back(entry.second);
      if (spare_nodes.size() == rack_count) return spare_nodes;
    }
  }
  return {};
}

Result<std::map<std::string, std::uint32_t>> ZoneMap::find_servers(
    const std::string& server_name, const std::string& rack, const std::string& domain) const {
  std::map<std::string, std::uint32_t> servers;
  for (const Node& node : nodes_) {
    const bool is_named = !domain.empty()
                              ? absl::EqualsIgnoreCase(node.description.domain(), domain)
                          : !rack.empty() ? absl::EqualsIgnoreCase(node.description.rack(), rack)
                                          : node.get_server_name() == server_name;
    if (is_named && node.is_registered) servers.emplace(node.get_server_name(), node.server);
  }
  if (!servers.empty()) return servers;
  const auto [kind, name] = !domain.empty() ? std::pair("domain", domain)
                            : !rack.empty() ? std::pair("rack", rack)
                                            : std::pair("server", server_name);
  return make_error(StatusCode::kNotFound, "the zone has no {} named \"{}\"", kind, name);
}

bool ZoneMap::are_all_nodes_reporting() const {
  return std::ranges::all_of(
      nodes_, [](const Node& node) { return node.is_reporting || !node.is_registered; });
}

bool ZoneMap::has_all_inventories() const {
  return std::ranges::all_of(
      nodes_, [](const Node& node) { return node.inventory_at || !node.is_reporting; });
}

std::vector<const ReportedReplica*> ZoneMap::list_replicas_in_shared_rack(const Node& node) const {
  const auto shares_rack = [&](NodeIndex peer) { return node.shares_rack(nodes_[peer]); };
  std::vector<const ReportedReplica*> replicas;
  if (!node.is_reporting || std::ranges::none_of(node.peers, shares_rack)) return replicas;
  for (const ReportedReplica& replica : node.replicas) {
    if (shares_rack(replica.peer)) replicas.push_back(&replica);
  }
  return replicas;
}

std::vector<NodeIndex> ZoneMap::find_candidate_holders(PairId pair_id) const {
  std::vector<NodeIndex> holders;
  candidate_holders_.append_holders(pair_id, holders);
  return holders;
}

std::vector<NodeIndex> ZoneMap::find_copy_holders(PairId pair_id) const {
  std::vector<NodeIndex> holders = find_candidate_holders(pair_id);
  cache_holders_.append_holders(pair_id, holders);
  return holders;
}

std::vector<NodeIndex> ZoneMap::find_delta_targets(PairId pair_id) const {
  std::vector<NodeIndex> holders = find_kept_copy_holders(pair_id);
  std::erase_if(holders, [&](NodeIndex index) { return !nodes_[index].has_audited_copy(pair_id); });
  candidate_holders_.append_holders(pair_id, holders);
  cache_holders_.append_holders(pair_id, holders);
  return holders;
}

std::vector<NodeIndex> ZoneMap::find_kept_copy_holders(PairId pair_id) const {
  std::vector<NodeIndex> holders;
  kept_copy_holders_.append_holders(pair_id, holders);
  return holders;
}

// Only a primary is sure to count the writes, and the roles may have changed.
bool ZoneMap::is_recently_written(const ReportedReplica& replica, Time now) const {
  const ReportedReplica* other = nodes_[replica.peer].find_replica(replica.pair_id);
  return is_recent(replica.written_at, kRecentWriteTime, now) ||
         (other != nullptr && is_recent(other->written_at, kRecentWriteTime, now));
}

}  // namespace bulkhead::placement
