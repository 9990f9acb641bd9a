#include "controller/status/metrics.h"

#include <map>

#include "controller/nodes/awaited_servers.h"
#include "controller/snapshots/group_rules.h"
#include "controller/status/zone_views.h"

namespace bulkhead {
namespace {

void collect_zone_metrics(const pb::ZoneStatus& zone, MetricSet& metrics) {
  for (const auto& [health, count] : {std::pair{"healthy", zone.healthy_count()},
                                      {"degraded", zone.degraded_count()},
                                      {"unavailable", zone.unavailable_count()}}) {
    metrics.add_gauge("zone_volumes", "The zone's volumes.", count, {{"health", health}});
  }
  for (const auto& [health, count] : {std::pair{"degraded", zone.degraded_snapshot_volume_count()},
                                      {"unavailable", zone.unavailable_snapshot_volume_count()}}) {
    metrics.add_gauge("zone_volumes_with_unhealthy_snapshots",
                      "Volumes with a snapshot that a member lacks, by their worst snapshot.",
                      count, {{"health", health}});
  }
  metrics.add_gauge("zone_stalled_volumes", "Volumes whose client reports a waiting request.",
                    zone.stalled_count());
  std::map<std::string_view, bool> is_up_by_server;
  for (const pb::NodeStatus& node : zone.nodes()) {
    is_up_by_server.try_emplace(node.description().member().server_name(), true).first->second &=
        node.is_up();
  }
  for (const bool is_up : {true, false}) {
    metrics.add_gauge(
        "zone_servers", "The zone's servers. One is up if all its shards are.",
        std::ranges::count(is_up_by_server, is_up, [](const auto& entry) { return entry.second; }),
        {{"state", is_up ? "up" : "down"}});
  }
}

}  // namespace

void collect_controller_metrics(const Controller& controller, MetricSet& metrics) {
  if (!controller.has_etcd_contact()) metrics.add_problem("etcd does not answer");
  metrics.add_gauge("controller_leader", "Whether this controller leads and answers calls.",
                    controller.is_serving());
  metrics.add_counter("controller_shed_calls_total", "Calls refused because of overload.",
                      controller.get_shed_count());
  if (!controller.is_serving()) return;
  const LeaderTerm& term = *controller.get_term();
  if (term.get_zone().needs_rebuild) metrics.add_problem("the zone's records are being rebuilt");
  const ConfigManager::Counters counters = term.get_counters();
  metrics.add_counter("controller_failovers_total", "Changes of a volume's primary, in this term.",
                      counters.failover_count);
  metrics.add_counter("controller_cutovers_total", "Changes of a volume's members, in this term.",
                      counters.cutover_count);
  collect_zone_metrics(describe_zone(term.get_zone()), metrics);
  metrics.add_gauge("zone_longest_group_snapshot_wait_seconds",
                    "The age of the oldest attempt at a pending group snapshot.",
                    to_seconds(find_longest_group_wait(term.get_zone().volumes,
                                                       std::chrono::system_clock::now())));
  for (const auto& [name, state] : {std::pair{"current", pb::ScheduleStatus::CURRENT},
                                    {"failing", pb::ScheduleStatus::FAILING},
                                    {"late", pb::ScheduleStatus::LATE}}) {
    metrics.add_gauge("zone_schedules", "The zone's schedules of snapshots and backups.",
                      term.count_schedules(state), {{"state", name}});
  }
  std::map<std::string, std::uint64_t> awaiting_counts = count_awaiting_pairs(term.get_zone());
  if (awaiting_counts.empty()) awaiting_counts[""] = 0;  // So that the metric always exists.
  for (const auto& [name, count] : awaiting_counts) {
    metrics.add_gauge("zone_awaiting_pairs",
                      "Pairs whose restarted member needs this absent server as its witness.",
                      count, {{"awaited_server", name}});
  }
}

}  // namespace bulkhead
