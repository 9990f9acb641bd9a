#include "placement/metrics.h"

#include <map>

#include "common/saturating.h"
#include "protocol/credit_limits.h"

namespace bulkhead {
namespace {

void collect_queue_metrics(const pb::RecoveryStatus& status, MetricSet& metrics) {
  const auto& counts = status.queued_count_by_reason();
  for (const auto& [reason, count] :
       std::map<std::string, std::uint64_t>(counts.begin(), counts.end())) {
    metrics.add_gauge("recovery_queued_volumes", "Copies that wait. Absent for a count of 0.",
                      count, {{"reason", reason}});
  }
  metrics.add_gauge("recovery_active_copies", "Copies with a grant.", status.active_count());
  metrics.add_gauge("recovery_standby_copies", "Volumes with a standby.", status.standby_count());
  metrics.add_gauge("recovery_current_standbys", "Standbys that follow their volume's writes.",
                    status.current_standby_count());
  metrics.add_gauge("recovery_remaining_bytes", "What the active and queued copies have to send.",
                    status.remaining_bytes());
  metrics.add_gauge("recovery_stalled_volumes", "Degraded volumes with a waiting writer.",
                    status.waiting_writer_count());
  metrics.add_counter("recovery_exposure_seconds_total",
                      "The time that volumes have been degraded.", status.exposure_seconds_total());
  metrics.add_gauge("recovery_longest_write_stall_seconds", "The wait of the oldest such writer.",
                    status.longest_writer_wait_seconds());
}

void collect_budget_metrics(const pb::RecoveryStatus& status, MetricSet& metrics) {
  metrics.add_gauge("recovery_paused", "Whether an operator has paused recovery.",
                    status.settings().is_paused());
  metrics.add_gauge("recovery_budget_bytes_per_second", "The configured budget.",
                    status.budget_bytes_per_second());
  metrics.add_gauge("recovery_granted_bytes_per_second", "The sum of the grants in force.",
                    status.granted_bytes_per_second());
  metrics.add_counter("recovery_copied_bytes_total", "Data bytes of copies.",
                      status.copied_bytes_total());
  metrics.add_counter("recovery_rejoin_bytes_total", "Data bytes of rejoins and repairs.",
                      status.rejoin_bytes_total());
}

void collect_server_metrics(const pb::RecoveryStatus& status, MetricSet& metrics) {
  metrics.add_gauge("zone_capacity_bytes", "Of the servers that report.", status.capacity_bytes());
  const double ratio = status.settings().overcommit_ratio();
  metrics.add_gauge("zone_overcommit_ratio", "The multiple of that which may be provisioned.",
                    ratio);
  metrics.add_gauge("zone_provisioned_bytes", "The sizes of the replicas, and what snapshots pin.",
                    status.provisioned_bytes());
  metrics.add_gauge("zone_spare_bytes", "What may still be provisioned.",
                    subtract_saturating(get_provisioning_limit(status.capacity_bytes(), ratio),
                                        status.provisioned_bytes()));
  metrics.add_gauge("zone_stored_bytes", "The physical space in use, without standbys and caches.",
                    status.stored_bytes());
  metrics.add_gauge("zone_overcommitted_disks",
                    "Disks whose provisioned bytes exceed their capacity.",
                    status.overcommitted_disk_count());
  if (status.has_seconds_until_full()) {
    metrics.add_gauge("zone_seconds_until_disk_full", "For the first of those, at its recent rate.",
                      status.seconds_until_full());
  }
  metrics.add_gauge("zone_shared_rack_volumes", "Volumes with both replicas in one rack.",
                    status.shared_rack_count());
  metrics.add_gauge("zone_domains", "The failure domains of the zone's servers.",
                    status.domain_count());
  metrics.add_gauge("zone_unlabeled_servers", "Servers without a domain, in a zone with domains.",
                    status.unlabeled_server_count());
  metrics.add_gauge("zone_shared_domain_volumes",
                    "Volumes with both replicas in one of several domains.",
                    status.shared_domain_count());
  metrics.add_gauge("zone_shared_domain_standbys",
                    "Standbys in the domain of a replica, in a zone with a third domain.",
                    status.shared_domain_standby_count());
  metrics.add_gauge("zone_volumes_without_target",
                    "Volumes that would fit on no other server if one of theirs failed.",
                    status.no_target_count());
  metrics.add_gauge("zone_long_stall_volumes",
                    "Written volumes that would stall over 30 s if one of their servers failed.",
                    status.long_stall_count());
  metrics.add_gauge("zone_expected_stall_seconds", "The longest of those stalls, or 0.",
                    status.long_stall_seconds().empty() ? 0 : status.long_stall_seconds(0));
  metrics.add_gauge("zone_spread_violation_volumes",
                    "Volumes that share a server with another of their spread group.",
                    status.spread_violation_count());
  metrics.add_gauge("zone_missing_standby_volumes", "Volumes that lack their reserved standby.",
                    status.missing_standby_count());
  const auto count_servers = [&](const char* condition, auto has_condition) {
    metrics.add_gauge("zone_server_conditions", "Servers that are not plainly in service.",
                      std::ranges::count_if(status.servers(), has_condition),
                      {{"condition", condition}});
  };
  count_servers("slow", &pb::ServerCondition::is_slow);
  count_servers("flapping", &pb::ServerCondition::is_flapping);
  count_servers("maintenance",
                [](const auto& server) { return server.mode() == pb::SetServerMode::MAINTENANCE; });
  count_servers("draining",
                [](const auto& server) { return server.mode() == pb::SetServerMode::DRAINING; });
}

}  // namespace

void collect_placement_metrics(PlacementService& service, MetricSet& metrics) {
  const bool has_etcd_contact = service.has_etcd_contact();
  if (!has_etcd_contact) metrics.add_problem("etcd does not answer");
  const auto status = has_etcd_contact ? service.get_status() : std::nullopt;
  metrics.add_gauge("placement_leader", "Whether this placement service leads.",
                    status.has_value());
  if (!status) return;
  collect_queue_metrics(*status, metrics);
  collect_budget_metrics(*status, metrics);
  collect_server_metrics(*status, metrics);
}

}  // namespace bulkhead
