#include "placement/stall_forecast.h"

#include "placement/rates.h"

namespace bulkhead::placement {
namespace {

using ServerSet = std::set<std::uint32_t>;

// What a copy from `source` would send to its best target, or nothing if it has none.
std::optional<std::uint64_t> find_missing_bytes(const Scheduler& scheduler, const Node& source,
                                                const ServerSet& failed_servers,
                                                const ReportedReplica& replica) {
  const ZoneMap& zone = scheduler.get_zone();
  const auto is_usable = [&](const Node& node) {
    return node.is_in_service() && node.rack != source.rack &&
           !failed_servers.contains(node.server) &&
           node.get_room_for(replica.pair_id) >= replica.size_bytes;
  };
  const Task* task = scheduler.get_queue().find_task(replica.pair_id);
  if (task != nullptr && task->assignment && is_usable(zone.get_node(task->assignment->target))) {
    return task->assignment->remaining_bytes;
  }
  std::optional<std::uint64_t> missing_bytes;
  for (const NodeIndex index : zone.find_copy_holders(replica.pair_id)) {
    const Node& holder = zone.get_node(index);
    if (!is_usable(holder)) continue;
    missing_bytes = std::min(missing_bytes.value_or(replica.stored_bytes),
                             holder.estimate_missing_bytes(replica.pair_id, replica.stored_bytes,
                                                           replica.last_sequence));
  }
  if (missing_bytes) return missing_bytes;
  for (const auto& [free_bytes, index] : zone.get_free_index()) {
    if (free_bytes < replica.size_bytes) break;
    if (is_usable(zone.get_node(index))) return replica.stored_bytes;
  }
  for (const NodeIndex index : zone.find_kept_copy_holders(replica.pair_id)) {
    if (is_usable(zone.get_node(index))) return replica.stored_bytes;
  }
  return std::nullopt;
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

}  // namespace

std::vector<PairForecast> forecast_failure(const Scheduler& scheduler, const ServerSet& servers,
                                           Time now) {
  const ZoneMap& zone = scheduler.get_zone();
  std::vector<PairForecast> forecasts;
  absl::flat_hash_set<PairId> lost_ids;
  for (const std::uint32_t server : servers) {
    for (const NodeIndex index : zone.get_server_nodes(server)) {
      const Node& node = zone.get_node(index);
      for (const ReportedReplica& replica : node.replicas) {
        const Node& peer = zone.get_node(replica.peer);
        if (has_left(node, peer, replica)) continue;
        PairForecast forecast{
            &replica, zone.is_recently_written(replica, now),
            is_survivor(scheduler, peer, replica.pair_id) && !servers.contains(peer.server)};
        if (forecast.has_survivor) {
          const auto bytes = find_missing_bytes(scheduler, peer, servers, replica);
          forecast.has_target = bytes.has_value();
          forecast.missing_bytes = bytes.value_or(0);
        } else if (!lost_ids.insert(replica.pair_id).second) {
          continue;
        }
        forecasts.push_back(forecast);
      }
    }
  }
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
  BULKHEAD_ASSIGN_OR_RETURN(named_servers,
                            zone.find_servers(request.server_name(), request.rack()));
  for (const auto& [name, server] : named_servers) {
    result.add_server_names(name);
    servers.insert(server);
  }
  std::uint64_t free_bytes = 0;
  for (const Node& node : zone.get_nodes()) {
    if (node.is_in_service() && !servers.contains(node.server))
      free_bytes += node.space.get_free_share();
  }
  for (const PairForecast& forecast : forecast_failure(scheduler, servers, now)) {
    const ReportedReplica& replica = *forecast.replica;
    if (!servers.contains(zone.get_node(replica.peer).server) &&
        is_peer_unconfirmed(scheduler, replica))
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
    const std::uint64_t needed_bytes =
        replica.rules.has_reserved_standby() ? 0 : replica.size_bytes;
    if (!forecast.stall_seconds || needed_bytes > free_bytes) {
      result.set_no_target_count(result.no_target_count() + 1);
      continue;
    }
    free_bytes -= needed_bytes;
    result.set_expected_stall_seconds(
        std::max(result.expected_stall_seconds(), *forecast.stall_seconds));
    if (forecast.stall_seconds > kLongStallSeconds) {
      result.set_long_stall_count(result.long_stall_count() + 1);
    }
  }
  return result;
}

}  // namespace bulkhead::placement
