# Each alert has a section of the same name in docs/operating/runbooks.md, and a test in alerts_test.yml.
groups:
  - name: bulkhead-volumes
    rules:
      - alert: BulkheadWritesStalled
        expr: max by (zone) (bulkhead_server_longest_write_stall_seconds) > 10
        labels: {severity: page}
        annotations:
          summary: A write in zone {{ $labels.zone }} has waited over 10 s for a second replica.
      - alert: BulkheadVolumesUnavailable
        expr: max by (zone) (bulkhead_zone_volumes{health="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Zone {{ $labels.zone }} has volumes without a usable replica.
      - alert: BulkheadSnapshotsUnavailable
        expr: max by (zone) (bulkhead_zone_volumes_with_unhealthy_snapshots{health="unavailable"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Zone {{ $labels.zone }} has snapshots that no running member holds intact.
      - alert: BulkheadSchedulesLate
        expr: sum by (zone) (bulkhead_zone_schedules{state=~"late|failing"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: In zone {{ $labels.zone }}, {{ $value }} schedules of snapshots or backups are late or failing.
      - alert: BulkheadGroupSnapshotPending
        expr: max by (zone) (bulkhead_zone_longest_group_snapshot_wait_seconds) > 600
        labels: {severity: ticket}
        annotations:
          summary: A group snapshot in zone {{ $labels.zone }} has waited over 10 minutes for one of its volumes.
      - alert: BulkheadServerAwaited
        expr: max by (zone, awaited_server) (bulkhead_zone_awaiting_pairs) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            Volumes of zone {{ $labels.zone }} cannot serve without server {{ $labels.awaited_server }}.
            Start it first.
      - alert: BulkheadAgentStalled
        expr: bulkhead_agent_longest_stall_seconds > 30
        labels: {severity: page}
        annotations:
          summary: A request on {{ $labels.instance }} has waited over 30 s.
      - alert: BulkheadAgentDown
        # A hung agent cannot report its stalls. The alert sustains itself after the last sample.
        expr: >-
          up{job="bulkhead-agent"} == 0
          and on (instance) (last_over_time(bulkhead_agent_attachments[1h]) > 0
          or (last_over_time(ALERTS{alertname="BulkheadAgentDown"}[1h])
          unless on (instance) last_over_time(bulkhead_agent_attachments[1h])))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The agent {{ $labels.instance }} has attached volumes and does not answer.
      - alert: BulkheadVolumesExposed
        expr: max by (zone) (bulkhead_server_longest_exposure_seconds) > 1200
        labels: {severity: page}
        annotations:
          summary: A volume in zone {{ $labels.zone }} has had one copy for over 20 minutes.
      - alert: BulkheadBlocksLost
        expr: sum by (zone) (increase(bulkhead_server_lost_blocks_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: A block in zone {{ $labels.zone }} is bad on both replicas.
      - alert: BulkheadReplicasDiffer
        expr: sum by (zone) (bulkhead_server_conflicts) > 0
        labels: {severity: page}
        annotations:
          summary: The members of a volume in zone {{ $labels.zone }} differ, and some of its reads fail.
      - alert: BulkheadReplicasUncompared
        expr: max by (zone) (min_over_time(bulkhead_server_uncompared_replicas[1d])) > 0
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: Replicas in zone {{ $labels.zone }} await their comparison, which lengthens a failover.
      - alert: BulkheadCopyKept
        # The other reasons end when the members recover, unless one has been away for long.
        expr: >-
          sum by (zone) (bulkhead_server_kept_copies{reason=~"later_writes|other_history"}) > 0
          or sum by (zone) (min_over_time(bulkhead_server_kept_copies[1h])
            and bulkhead_server_kept_copies offset 1h) > 0
          or sum by (zone) (bulkhead_server_purged_kept_copies_total
            unless bulkhead_server_purged_kept_copies_total
              == bulkhead_server_purged_kept_copies_total offset 1h) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: A former member in zone {{ $labels.zone }} may hold data that its volume lacks.

  - name: bulkhead-recovery
    rules:
      - alert: BulkheadRecoveryBlocked
        expr: >-
          max by (zone, reason) (bulkhead_recovery_queued_volumes{
            reason=~"paused|zero_budget|no_space|space_reserved|no_target|kept_copy|unreachable"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Copies in zone {{ $labels.zone }} cannot start ({{ $labels.reason }}).
      - alert: BulkheadVolumesWithoutTarget
        expr: max by (zone) (bulkhead_zone_volumes_without_target) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: In zone {{ $labels.zone }}, {{ $value }} volumes would fit on no other server after a failure.
      - alert: BulkheadLongStallExpected
        expr: max by (zone) (bulkhead_zone_expected_stall_seconds) > 30
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Writes to a volume of zone {{ $labels.zone }} would wait {{ $value | humanizeDuration }} if one of its servers failed.
      - alert: BulkheadReservedStandbyMissing
        expr: max by (zone) (bulkhead_zone_missing_standby_volumes) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: In zone {{ $labels.zone }}, {{ $value }} volumes lack their reserved standby.
      - alert: BulkheadStandbysBehind
        expr: >-
          max by (zone) (bulkhead_recovery_current_standbys) < 0.9 * max by (zone) (bulkhead_recovery_standby_copies)
          unless max by (zone) (delta(bulkhead_recovery_current_standbys[1h])) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: In zone {{ $labels.zone }}, over a tenth of the standbys are not current, and they do not catch up.
      - alert: BulkheadSpreadGroupViolated
        expr: max by (zone) (bulkhead_zone_spread_violation_volumes) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: In zone {{ $labels.zone }}, {{ $value }} volumes share a server within their spread group.
      - alert: BulkheadRecoveryBudgetExhausted
        expr: >-
          max by (zone) (bulkhead_recovery_queued_volumes{reason=~"budget|copy_count"}) > 0
          and max by (zone) (bulkhead_recovery_stalled_volumes) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Writers in zone {{ $labels.zone }} wait while copies use the whole budget.
      - alert: BulkheadReplicasShareRack
        expr: max by (zone) (bulkhead_zone_shared_rack_volumes) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Volumes in zone {{ $labels.zone }} have both replicas in one rack.
      - alert: BulkheadReplicasShareDomain
        expr: >-
          max by (zone) (bulkhead_zone_shared_domain_volumes + bulkhead_zone_shared_domain_standbys) > 0
          unless max by (zone) (delta(bulkhead_zone_shared_domain_volumes[1h]) + delta(bulkhead_zone_shared_domain_standbys[1h])) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Volumes in zone {{ $labels.zone }} have two copies in one failure domain, and their number does not fall.
      - alert: BulkheadServerWithoutDomain
        expr: max by (zone) (bulkhead_zone_unlabeled_servers) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Zone {{ $labels.zone }} has failure domains, but some of its servers are in none.
      - alert: BulkheadSpareSpaceLow
        expr: min by (zone) (bulkhead_zone_spare_bytes / bulkhead_zone_capacity_bytes) < 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Zone {{ $labels.zone }} has less than 10% spare space.

  - name: bulkhead-processes
    rules:
      - alert: BulkheadNoController
        expr: >-
          group by (zone) (up{job="bulkhead-controller"})
          unless on (zone) bulkhead_controller_leader == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Zone {{ $labels.zone }} has no controller leader, so it cannot fail over.
      - alert: BulkheadNoPlacement
        expr: >-
          group by (zone) (up{job="bulkhead-placement"})
          unless on (zone) bulkhead_placement_leader == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Zone {{ $labels.zone }} has no placement leader, so only volumes with a waiting writer are copied.
      - alert: BulkheadEtcdMemberDown
        expr: max by (zone, member) (bulkhead_etcd_member_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The etcd member {{ $labels.member }} of zone {{ $labels.zone }} is down.
      - alert: BulkheadEtcdFull
        expr: max by (zone) (bulkhead_etcd_full) > 0
        labels: {severity: page}
        annotations:
          summary: The etcd of zone {{ $labels.zone }} is full, so the zone cannot fail over.
      - alert: BulkheadEtcdNearlyFull
        expr: max by (zone) (bulkhead_etcd_database_bytes) > 6 * 2^30
        labels: {severity: ticket}
        annotations:
          summary: The etcd database of zone {{ $labels.zone }} has over 6 of its 8 GiB.
      - alert: BulkheadProcessesUnhealthy
        expr: up{job=~"bulkhead-.*"} == 0 or bulkhead_healthy == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or unhealthy."
      - alert: BulkheadServersImpaired
        expr: max by (zone, condition) (bulkhead_zone_server_conditions{condition=~"slow|flapping"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Zone {{ $labels.zone }} has {{ $labels.condition }} servers.
      - alert: BulkheadOvercommittedDiskFilling
        expr: >-
          clamp_min(0.98 * bulkhead_server_capacity_bytes - bulkhead_server_committed_bytes, 0)
          / clamp_min(deriv(bulkhead_server_committed_bytes[10m]), 1) < 6 * 3600
          and bulkhead_server_provisioned_bytes > bulkhead_server_capacity_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is overcommitted, and will be full in {{ $value | humanizeDuration }}."
      - alert: BulkheadThinZoneNearlyFull
        expr: >-
          max by (zone) (bulkhead_zone_stored_bytes / bulkhead_zone_capacity_bytes
          and bulkhead_zone_overcommit_ratio > 1) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Zone {{ $labels.zone }} is thinly provisioned, and stores {{ $value | humanizePercentage }} of its capacity.
      - alert: BulkheadWritesWaitForSpace
        expr: bulkhead_server_pairs_waiting_for_space > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Writes of {{ $value }} volumes on {{ $labels.instance }} wait for space on a member's disk.
      - alert: BulkheadDiskHung
        expr: bulkhead_server_longest_disk_wait_seconds > 10
        labels: {severity: ticket}
        annotations:
          summary: A disk of {{ $labels.instance }} has not completed an operation in 10 s.
      - alert: BulkheadDiskCorrupting
        expr: increase(bulkhead_server_repaired_blocks_total[1h]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has repaired over 10 blocks in an hour."
      - alert: BulkheadDataFileDeleted
        expr: bulkhead_server_unlinked_shards > 0
        labels: {severity: page}
        annotations:
          summary: A data file of {{ $labels.instance }} has been deleted. Do not stop that server.
      - alert: BulkheadScrubOverdue
        expr: bulkhead_server_scrub_overdue_seconds > 86400
        labels: {severity: ticket}
        annotations:
          summary: A scrub pass of {{ $labels.instance }} is more than a day overdue.
      - alert: BulkheadCertificatesExpiring
        expr: count by (job) (bulkhead_certificate_expiry_timestamp_seconds - time() < 30 * 86400)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} certificates of {{ $labels.job }} expire within 30 days."
      - alert: BulkheadEtcdCertificateExpiring
        expr: >-
          max by (zone, member) (bulkhead_etcd_certificate_expiry_timestamp_seconds) - time()
          < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of etcd member {{ $labels.member }} expires within 30 days.

  - name: bulkhead-api
    rules:
      - alert: BulkheadApiDown
        expr: max(up{job="bulkhead-api"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No API process answers, so no volume can be created, attached or detached.
      - alert: BulkheadApiShedding
        expr: sum by (zone) (rate(bulkhead_api_shed_calls_total[2m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The API refuses calls to zone {{ $labels.zone }}.
      - alert: BulkheadApiSlow
        expr: >-
          histogram_quantile(0.99, sum by (zone, le) (
            rate(bulkhead_api_call_duration_seconds_bucket{bulkhead!="listing"}[5m]))) > 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The p99 latency of calls to zone {{ $labels.zone }} is over 200 ms.
      - alert: BulkheadWrappingKeyReplaced
        expr: max(bulkhead_api_replaced_wrapping_keys) > 0
        labels: {severity: page}
        annotations:
          summary: The key file of an API instance was overwritten, and that instance may have the last copy of a wrapping key.
      - alert: BulkheadKeyCallsFailing
        expr: sum(increase(bulkhead_api_failed_key_calls_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: The API could not wrap or unwrap a data key, so an encrypted volume was not created or attached.
