#include "placement/stall_forecast.h"

#include "placement/rates.h"

namespace bulkhead::placement {
namespace {

using ServerSet = std::set<std::uint32_t>;

struct ForecastTarget {
  const Node* node = nullptr;
  std::uint64_t missing_bytes = 0;  // What a copy would send to it.
};

// Finds the targets for the pairs of `failed_servers`, in the space that reserve_room() has left.
class TargetFinder {
 public:
  TargetFinder(const Scheduler& scheduler, const ServerSet& failed_servers)
      : scheduler_(scheduler), zone_(scheduler.get_zone()), failed_servers_(failed_servers) {}

  // The target of the pair's copy, or else the holder of a copy that lacks the least.
  [[nodiscard]] std::optional<ForecastTarget> find_prepared_target(
      const ReportedReplica& replica) const {
    const Task* task = scheduler_.get_queue().find_task(replica.pair_id);
    const auto is_reachable = [&](const Node& node) {
      return task == nullptr || !task->is_standby() || !task->unreachable_since ||
             task->move->target != node.index;
    };
    if (task != nullptr && task->assignment) {
      const Node& node = zone_.get_node(task->assignment->target);
      if (is_usable(node, replica) && is_reachable(node))
        return ForecastTarget{&node, task->assignment->remaining_bytes};
    }
    std::optional<ForecastTarget> best;
    for (const NodeIndex index : zone_.find_copy_holders(replica.pair_id)) {
      const Node& holder = zone_.get_node(index);
      if (!is_usable(holder, replica) || !is_reachable(holder)) continue;
      const std::uint64_t bytes = holder.estimate_missing_bytes(
          replica.pair_id, replica.stored_bytes, replica.last_sequence);
      if (!best || bytes < best->missing_bytes) best = ForecastTarget{&holder, bytes};
    }
    return best;
  }

  [[nodiscard]] std::optional<ForecastTarget> find_target(const ReportedReplica& replica) const {
    if (const auto target = find_prepared_target(replica)) return target;
    for (const auto& [free_bytes, index] : free_index_ ? *free_index_ : zone_.get_free_index()) {
      if (free_bytes < replica.size_bytes) break;
      const Node& node = zone_.get_node(index);
      if (is_usable(node, replica)) return ForecastTarget{&node, replica.stored_bytes};
    }
    for (const NodeIndex index : zone_.find_kept_copy_holders(replica.pair_id)) {
      const Node& node = zone_.get_node(index);
      if (is_usable(node, replica)) return ForecastTarget{&node, replica.stored_bytes};
    }
    return std::nullopt;
  }

  // Takes from the pool of `target` what the replica needs beyond the space that it holds there.
  void reserve_room(const Node& target, const ReportedReplica& replica) {
    if (!free_index_) free_index_ = zone_.get_free_index();
    const std::uint64_t needed_bytes = subtract_saturating(
        replica.size_bytes + target.space.get_free_bytes(), target.get_room_for(replica.pair_id));
    for (const NodeIndex index : zone_.get_server_nodes(target.server)) {
      const Node& node = zone_.get_node(index);
      if (index != target.index &&
          std::ranges::count(target.description.pool_node_ids(), std::uint64_t{node.id}) == 0) {
        continue;
      }
      const bool is_indexed = free_index_->erase({get_free_bytes(node), index}) > 0;
      reserved_bytes_[index] += needed_bytes;
      thin_bytes_[index] += get_thin_bytes(replica.size_bytes, replica.stored_bytes);
      if (is_indexed) free_index_->emplace(get_free_bytes(node), index);
    }
  }

 private:
  [[nodiscard]] std::uint64_t get_reserved_bytes(const Node& node) const {
    const auto found = reserved_bytes_.find(node.index);
    return found != reserved_bytes_.end() ? found->second : 0;
  }
  [[nodiscard]] std::uint64_t get_free_bytes(const Node& node) const {
    return subtract_saturating(node.space.get_free_bytes(), get_reserved_bytes(node));
  }
  [[nodiscard]] bool is_usable(const Node& node, const ReportedReplica& replica) const {
    return node.is_in_service() && node.rack != zone_.get_node(replica.peer).rack &&
           !failed_servers_.contains(node.server) &&
           (node.get_room_for(replica.pair_id) >= replica.size_bytes + get_reserved_bytes(node) ||
            can_promote_thin(node, replica));
  }
  // Recovery also overcommits a node without a copy, as its last resort. The forecast does not
  // count on that.
  [[nodiscard]] bool can_promote_thin(const Node& node, const ReportedReplica& replica) const {
    const auto taken = thin_bytes_.find(node.index);
    return node.find_copy(replica.pair_id) != nullptr &&
           node.space.get_thin_room_bytes() >=
               get_thin_bytes(replica.size_bytes, replica.stored_bytes) +
                   (taken != thin_bytes_.end() ? taken->second : 0);
  }

  const Scheduler& scheduler_;
  const ZoneMap& zone_;
  const ServerSet& failed_servers_;
  absl::flat_hash_map<NodeIndex, std::uint64_t> reserved_bytes_;
  absl::flat_hash_map<NodeIndex, std::uint64_t> thin_bytes_;  // Of the physical space.
  std::optional<ZoneMap::FreeIndex> free_index_;              // The zone's, less `reserved_bytes_`.
};

void set_target(PairForecast& forecast, const std::optional<ForecastTarget>& target) {
  forecast.has_target = target.has_value();
  forecast.missing_bytes = target ? target->missing_bytes : 0;
}

// Gives each written pair room of its own. Prepared targets go first, as in the queue. The other
// pairs go by falling size, because placement moves small volumes away to make room for a large
// one.
void assign_targets(const Scheduler& scheduler, const ServerSet& failed_servers,
                    std::vector<PairForecast>& forecasts) {
  TargetFinder finder(scheduler, failed_servers);
  std::vector<PairForecast*> unassigned;
  std::ranges::stable_sort(forecasts, {}, &PairForecast::missing_bytes);
  for (PairForecast& forecast : forecasts) {
    if (!forecast.is_written || !forecast.has_survivor) continue;
    if (const auto target = finder.find_prepared_target(*forecast.replica)) {
      set_target(forecast, target);
      finder.reserve_room(*target->node, *forecast.replica);
    } else {
      unassigned.push_back(&forecast);
    }
  }
  std::ranges::stable_sort(unassigned, std::greater(), [](const PairForecast* forecast) {
    return forecast->replica->size_bytes;
  });
  for (PairForecast* forecast : unassigned) {
    const auto target = finder.find_target(*forecast->replica);
    set_target(*forecast, target);
    if (target) finder.reserve_room(*target->node, *forecast->replica);
  }
}

// An inventory includes replicas that wait for a witness, but a list of degraded replicas has only
// those that can serve alone.
bool is_survivor(const Scheduler& scheduler, const Node& node, PairId pair_id) {
  if (!node.is_reporting || node.find_replica(pair_id) == nullptr) return false;
  const Task* task = scheduler.get_queue().find_task(pair_id);
  if (task == nullptr || !task->is_degraded()) return true;
  return std::ranges::count(task->survivors, node.index, &Survivor::node) > 0 &&
         std::ranges::none_of(task->survivors, [&](const Survivor& survivor) {
           return survivor.peer == node.index && survivor.is_peer_unusable;
         });
}

// Whether the peer's inventory shows that the pair has left `node`, or has been deleted.
bool has_left(const Node& node, const Node& peer, const ReportedReplica& replica) {
  const ReportedReplica* other = peer.find_replica(replica.pair_id);
  if (other == nullptr) return !node.is_reporting && (peer.is_reporting || node.is_replaced());
  return other->peer != node.index && other->epoch > replica.epoch;
}

// Inventories arrive at different times. If the peer had lost the replica, the pair would be
// reported as degraded next.
bool is_peer_unconfirmed(const Scheduler& scheduler, const ReportedReplica& replica) {
  const Node& peer = scheduler.get_zone().get_node(replica.peer);
  const Task* task = scheduler.get_queue().find_task(replica.pair_id);
  return peer.is_reporting && peer.find_replica(replica.pair_id) == nullptr &&
         (task == nullptr || !task->is_degraded());
}

void estimate_stalls(const Scheduler& scheduler, std::vector<PairForecast>& forecasts) {
  const std::uint64_t zone_rate = get_rate_within(scheduler.get_limits().zone_peak_rate);
  std::ranges::sort(forecasts, {}, &PairForecast::missing_bytes);
  double zone_bytes = 0;
  absl::flat_hash_map<std::uint32_t, double> source_bytes;
  for (PairForecast& forecast : forecasts) {
    if (!forecast.has_survivor || !forecast.has_target) continue;
    const Node& source = scheduler.get_zone().get_node(forecast.replica->peer);
    const std::uint64_t source_rate =
        scale_rate(source.server_bandwidth, scheduler.get_settings().server_cap);
    if (zone_rate == 0 || source_rate == 0) continue;
    const auto bytes = static_cast<double>(forecast.missing_bytes);
    forecast.stall_seconds =
        to_seconds(kLeaseTerm) +
        std::max((zone_bytes + bytes) / static_cast<double>(zone_rate),
                 (source_bytes[source.server] + bytes) / static_cast<double>(source_rate));
    if (!forecast.is_written) continue;
    zone_bytes += bytes;
    source_bytes[source.server] += bytes;
  }
}

// The servers of the pair, or of all segments of the volume that has this id.
ServerSet list_member_servers(const ZoneMap& zone, PairId id) {
  ServerSet servers;
  for (const auto& [key, member] : zone.get_groups().list_members(id)) {
    const Node& node = zone.get_node(std::get<2>(key));
    if (node.is_reporting && !member.expires_at) servers.insert(node.server);
  }
  if (!servers.empty()) return servers;
  for (const Node& node : zone.get_nodes()) {
    if (node.is_reporting && node.find_replica(id) != nullptr) servers.insert(node.server);
  }
  return servers;
}

bool is_server_absent(const ZoneMap& zone, const Node& node) {
  return node.mode == pb::SetServerMode::MAINTENANCE ||
         std::ranges::none_of(zone.get_server_nodes(node.server),
                              [&](NodeIndex index) { return zone.get_node(index).is_reporting; });
}

double compute_remaining_fill(const ZoneMap& zone, const ServerSet& stopped_servers) {
  double stored_bytes = 0;
  double capacity_bytes = 0;
  for (const Node& node : zone.get_nodes()) {
    if (!node.is_reporting) continue;
    stored_bytes += static_cast<double>(node.space.get_committed_bytes());
    if (node.is_in_service() && !stopped_servers.contains(node.server))
      capacity_bytes += static_cast<double>(node.space.get_physical_capacity());
  }
  return capacity_bytes > 0 ? stored_bytes / capacity_bytes : 0;
}

// Without their stalls, and each with the target that it would have alone.
std::vector<PairForecast> list_affected_pairs(const Scheduler& scheduler, const ServerSet& servers,
                                              Time now) {
  const ZoneMap& zone = scheduler.get_zone();
  const TargetFinder finder(scheduler, servers);
  std::vector<PairForecast> forecasts;
  absl::flat_hash_set<PairId> lost_ids;
  for (const std::uint32_t server : servers) {
    for (const NodeIndex index : zone.get_server_nodes(server)) {
      const Node& node = zone.get_node(index);
      for (const ReportedReplica& replica : node.replicas) {
        const Node& peer = zone.get_node(replica.peer);
        if (has_left(node, peer, replica)) continue;
        PairForecast forecast{
            &node, &replica, zone.is_recently_written(replica, now),
            is_survivor(scheduler, peer, replica.pair_id) && !servers.contains(peer.server)};
        if (forecast.has_survivor) {
          set_target(forecast, finder.find_target(replica));
        } else if (!lost_ids.insert(replica.pair_id).second) {
          continue;
        }
        forecasts.push_back(forecast);
      }
    }
  }
  return forecasts;
}

}  // namespace

std::vector<PairForecast> forecast_failure(const Scheduler& scheduler, const ServerSet& servers,
                                           Time now) {
  std::vector<PairForecast> forecasts = list_affected_pairs(scheduler, servers, now);
  estimate_stalls(scheduler, forecasts);
  return forecasts;
}

std::optional<double> forecast_volume_stall(const Scheduler& scheduler, PairId id, Time now,
                                            std::size_t& cost) {
  std::optional<double> seconds;
  for (const std::uint32_t server : list_member_servers(scheduler.get_zone(), id)) {
    for (const PairForecast& forecast : forecast_failure(scheduler, {server}, now)) {
      ++cost;
      const ReportedReplica& replica = *forecast.replica;
      if (replica.pair_id != id && replica.rules.segment_group != id) continue;
      const Task* task = scheduler.get_queue().find_task(replica.pair_id);
      if (!forecast.stall_seconds || (task != nullptr && task->is_degraded())) return std::nullopt;
      seconds = std::max(seconds, forecast.stall_seconds);
    }
  }
  return seconds;
}

Result<pb::StopForecast> forecast_stop(const Scheduler& scheduler, const pb::ForecastStop& request,
                                       std::size_t id_limit, Time now) {
  const ZoneMap& zone = scheduler.get_zone();
  if (scheduler.is_waiting_for_old_grants() || !zone.has_all_inventories()) {
    return absl::UnavailableError("placement does not know all replicas yet; retry in 1 second");
  }
  pb::StopForecast result;
  ServerSet servers;
  BULKHEAD_ASSIGN_OR_RETURN(
      named_servers, zone.find_servers(request.server_name(), request.rack(), request.domain()));
  for (const auto& [name, server] : named_servers) {
    result.add_server_names(name);
    servers.insert(server);
  }
  // A server in maintenance may stop at any moment. The pairs of absent servers compete for the
  // space and the budget, but only those of the named servers are reported.
  ServerSet stopped_servers = servers;
  for (const Node& node : zone.get_nodes()) {
    if (node.is_registered && is_server_absent(zone, node) &&
        stopped_servers.insert(node.server).second) {
      result.add_absent_server_names(node.get_server_name());
    }
  }
  result.set_remaining_fill(compute_remaining_fill(zone, stopped_servers));
  std::vector<PairForecast> forecasts = list_affected_pairs(scheduler, stopped_servers, now);
  assign_targets(scheduler, stopped_servers, forecasts);
  estimate_stalls(scheduler, forecasts);
  for (const PairForecast& forecast : forecasts) {
    const ReportedReplica& replica = *forecast.replica;
    const std::uint32_t peer_server = zone.get_node(replica.peer).server;
    if (!servers.contains(forecast.node->server) && !servers.contains(peer_server)) continue;
    if (!stopped_servers.contains(peer_server) && is_peer_unconfirmed(scheduler, replica))
      return absl::UnavailableError(
          "a volume has just been created, moved or deleted; retry in 1 second");
    result.set_pair_count(result.pair_count() + 1);
    if (forecast.is_written) result.set_written_count(result.written_count() + 1);
    if (!forecast.has_survivor) {
      result.set_unavailable_count(result.unavailable_count() + 1);
      if (result.unavailable_count() <= id_limit) {
        result.add_unavailable_volume_ids(replica.rules.get_volume_id(replica.pair_id));
      }
    }
    if (!forecast.is_written || !forecast.has_survivor) continue;
    if (!forecast.stall_seconds) {
      result.set_no_target_count(result.no_target_count() + 1);
      continue;
    }
    if (forecast.missing_bytes >= replica.stored_bytes && replica.stored_bytes > 0)
      result.set_full_copy_count(result.full_copy_count() + 1);
    result.set_expected_stall_seconds(
        std::max(result.expected_stall_seconds(), *forecast.stall_seconds));
    if (forecast.stall_seconds > kLongStallSeconds) {
      result.set_long_stall_count(result.long_stall_count() + 1);
    }
  }
  return result;
}

}  // namespace bulkhead::placement
