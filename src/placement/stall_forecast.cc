#include "placement/stall_forecast.h"

#include "placement/rates.h"

namespace bulkhead::placement {
namespace {

// What a copy from `source` would send to its best target, or nothing if it has none.
std::optional<std::uint64_t> find_missing_bytes(const Scheduler& scheduler, const Node& source,
                                                const Node& failed,
                                                const ReportedReplica& replica) {
  const ZoneMap& zone = scheduler.get_zone();
  const auto is_usable = [&](const Node& node) {
    return node.is_in_service() && node.rack != source.rack && node.server != failed.server &&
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
  return std::nullopt;
}

}  // namespace

StallForecast forecast_stall(const Scheduler& scheduler, const Node& node,
                             const ReportedReplica& replica) {
  const Node& peer = scheduler.get_zone().get_node(replica.peer);
  const BandwidthLimits& limits = scheduler.get_limits();
  StallForecast forecast{.stall_seconds = 0};
  for (const auto& [source, failed] : {std::pair(&node, &peer), std::pair(&peer, &node)}) {
    const std::optional<std::uint64_t> bytes =
        find_missing_bytes(scheduler, *source, *failed, replica);
    const std::uint64_t rate =
        std::min(get_rate_within(limits.zone_peak_rate),
                 scale_rate(source->server_bandwidth, scheduler.get_settings().server_cap));
    if (!bytes || rate == 0) return {.has_target = bytes.has_value()};
    forecast.stall_seconds =
        std::max(*forecast.stall_seconds,
                 to_seconds(kLeaseTerm) + static_cast<double>(*bytes) / static_cast<double>(rate));
  }
  return forecast;
}

}  // namespace bulkhead::placement
