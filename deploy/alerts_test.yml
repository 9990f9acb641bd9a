# promtool test rules alerts_test.yml
#
# Zone a has each fault. Zone b comes close to it, and must raise no alert.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: volumes
    interval: 1m
    input_series:
      - {series: 'bulkhead_server_longest_write_stall_seconds{zone="a"}', values: 0 15 75 0x9}
      - {series: 'bulkhead_server_longest_write_stall_seconds{zone="b"}', values: 9x12}
      - {series: 'bulkhead_agent_longest_stall_seconds{instance="agent"}', values: 0 15+60x11}
      - {series: 'bulkhead_zone_volumes{zone="a",health="unavailable"}', values: 0 1x11}
      - {series: 'bulkhead_zone_volumes{zone="b",health="degraded"}', values: 5x12}
      - {series: 'bulkhead_server_longest_exposure_seconds{zone="a"}', values: 1000+60x12}
      - {series: 'bulkhead_server_longest_exposure_seconds{zone="b"}', values: 900x12}
      - {series: 'bulkhead_server_lost_blocks_total{zone="a"}', values: 0x5 1x6}
      - {series: 'bulkhead_server_lost_blocks_total{zone="b"}', values: 3x12}
    promql_expr_test:
      - expr: group by (alertname, zone, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="BulkheadWritesStalled",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadAgentStalled",instance="agent"}', value: 1}
          - {labels: '{alertname="BulkheadVolumesUnavailable",zone="a"}', value: 1}
      - expr: group by (alertname, zone, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="BulkheadAgentStalled",instance="agent"}', value: 1}
          - {labels: '{alertname="BulkheadVolumesUnavailable",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadVolumesExposed",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadBlocksLost",zone="a"}', value: 1}

  - name: comparisons
    interval: 5m
    input_series:
      - {series: 'bulkhead_server_conflicts{zone="a"}', values: 64x320}
      - {series: 'bulkhead_server_conflicts{zone="b"}', values: 0x320}
      - {series: 'bulkhead_server_uncompared_replicas{zone="a"}', values: 3x320}
      - {series: 'bulkhead_server_uncompared_replicas{zone="b"}', values: 3x100 0x100 1x120}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="BulkheadReplicasDiffer",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadReplicasUncompared",zone="a"}', value: 1}

  - name: awaited servers
    interval: 30s
    input_series:
      - {series: 'bulkhead_zone_awaiting_pairs{zone="a",awaited_server="a-1"}', values: 3x4}
      - {series: 'bulkhead_zone_awaiting_pairs{zone="b",awaited_server="b-1"}', values: 3 stale}
    promql_expr_test:
      - expr: group by (alertname, awaited_server) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="BulkheadServerAwaited",awaited_server="a-1"}', value: 1}

  - name: hosts
    interval: 1m
    input_series:
      - {series: 'up{job="bulkhead-agent",instance="hung"}', values: 1 0x3}
      - {series: 'bulkhead_agent_attachments{instance="hung"}', values: 2 stale}
      - {series: 'up{job="bulkhead-agent",instance="empty"}', values: 1 0x3}
      - {series: 'bulkhead_agent_attachments{instance="empty"}', values: 0 stale}
      - {series: 'up{job="bulkhead-api",instance="api-1"}', values: 0x4}
      - {series: 'up{job="bulkhead-api",instance="api-2"}', values: 1x2 0x1}
      - {series: 'bulkhead_server_longest_disk_wait_seconds{instance="a-1"}', values: 11x2 0x1}
      - {series: 'bulkhead_server_longest_disk_wait_seconds{instance="a-2"}', values: 9x4}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="BulkheadAgentDown",instance="hung"}', value: 1}
          - {labels: '{alertname="BulkheadDiskHung",instance="a-1"}', value: 1}
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BulkheadAgentDown",instance="hung"}', value: 1}
          - {labels: '{alertname="BulkheadApiDown"}', value: 1}

  - name: overcommitted disks
    interval: 1m
    input_series:
      - {series: 'bulkhead_server_capacity_bytes{instance="filling"}', values: 1e12x20}
      - {series: 'bulkhead_server_provisioned_bytes{instance="filling"}', values: 1.3e12x20}
      - {series: 'bulkhead_server_committed_bytes{instance="filling"}', values: 7e11+1e9x20}
      - {series: 'bulkhead_server_capacity_bytes{instance="idle"}', values: 1e12x20}
      - {series: 'bulkhead_server_provisioned_bytes{instance="idle"}', values: 1.3e12x20}
      - {series: 'bulkhead_server_committed_bytes{instance="idle"}', values: 7e11x20}
      - {series: 'bulkhead_server_capacity_bytes{instance="provisioned"}', values: 1e12x20}
      - {series: 'bulkhead_server_provisioned_bytes{instance="provisioned"}', values: 9e11x20}
      - {series: 'bulkhead_server_committed_bytes{instance="provisioned"}', values: 7e11+1e9x20}
      - {series: 'bulkhead_server_pairs_waiting_for_space{instance="waiting"}', values: 0x10 2x10}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="BulkheadOvercommittedDiskFilling",instance="filling"}', value: 1}
          - {labels: '{alertname="BulkheadWritesWaitForSpace",instance="waiting"}', value: 1}

  - name: thin provisioning
    interval: 1m
    input_series:
      - {series: 'bulkhead_zone_capacity_bytes{zone="a"}', values: 100x20}
      - {series: 'bulkhead_zone_stored_bytes{zone="a"}', values: 85x20}
      - {series: 'bulkhead_zone_overcommit_ratio{zone="a"}', values: 1.5x20}
      - {series: 'bulkhead_zone_capacity_bytes{zone="b"}', values: 100x20}
      - {series: 'bulkhead_zone_stored_bytes{zone="b"}', values: 85x20}
      - {series: 'bulkhead_zone_overcommit_ratio{zone="b"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertname="BulkheadThinZoneNearlyFull", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="BulkheadThinZoneNearlyFull",zone="a"}', value: 1}

  - name: an agent that stays down
    interval: 1m
    input_series:
      - {series: 'up{job="bulkhead-agent",instance="lost"}', values: 1 0x200}
      - {series: 'bulkhead_agent_attachments{instance="lost"}', values: 2 stale}
      - {series: 'up{job="bulkhead-agent",instance="emptied"}', values: 1 0x9 1 0x190}
      - {series: 'bulkhead_agent_attachments{instance="emptied"}', values: 2 stale _x9 0 stale}
    promql_expr_test:
      - expr: group by (instance) (ALERTS{alertname="BulkheadAgentDown",alertstate="firing"})
        eval_time: 3h
        exp_samples: [{labels: '{instance="lost"}', value: 1}]

  - name: snapshots
    interval: 1m
    input_series:
      - {series: 'bulkhead_zone_volumes_with_unhealthy_snapshots{zone="a",health="unavailable"}', values: 1x10}
      - {series: 'bulkhead_zone_volumes_with_unhealthy_snapshots{zone="b",health="degraded"}', values: 1x10}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="BulkheadSnapshotsUnavailable",zone="a"}', value: 1}]

  - name: schedules
    interval: 1m
    input_series:
      - {series: 'bulkhead_zone_schedules{zone="a",state="failing"}', values: 1x20 0x20}
      - {series: 'bulkhead_zone_schedules{zone="a",state="late"}', values: 0x20 1x20}
      - {series: 'bulkhead_zone_schedules{zone="b",state="failing"}', values: 0x15 1x25}
      - {series: 'bulkhead_zone_schedules{zone="b",state="current"}', values: 9x40}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="BulkheadSchedulesLate",zone="a"}', value: 1}]

  - name: group snapshots
    interval: 1m
    input_series:
      - {series: 'bulkhead_zone_longest_group_snapshot_wait_seconds{zone="a"}', values: 0+60x20}
      - {series: 'bulkhead_zone_longest_group_snapshot_wait_seconds{zone="b"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="BulkheadGroupSnapshotPending",zone="a"}', value: 1}]

  - name: kept copies
    interval: 1m
    input_series:
      - {series: 'bulkhead_server_kept_copies{zone="a",reason="later_writes"}', values: 0 1x4 0x70}
      - {series: 'bulkhead_server_kept_copies{zone="a",reason="unconfirmed"}', values: 1x75}
      - {series: 'bulkhead_server_kept_copies{zone="b",reason="unconfirmed"}', values: 9x40 0 9x33}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="BulkheadCopyKept",zone="a"}', value: 1}]
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="BulkheadCopyKept",zone="a"}', value: 1}]

  - name: purged copy
    interval: 1m
    input_series:
      - {series: 'bulkhead_server_purged_kept_copies_total{zone="a"}', values: 1x75}
      - {series: 'bulkhead_server_purged_kept_copies_total{zone="b"}', values: 0x75}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="BulkheadCopyKept",zone="a"}', value: 1}]
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []

  - name: recovery
    interval: 1m
    input_series:
      - {series: 'bulkhead_recovery_queued_volumes{zone="a",reason="no_space"}', values: 3x20}
      - {series: 'bulkhead_recovery_queued_volumes{zone="a",reason="budget"}', values: 3x20}
      - {series: 'bulkhead_recovery_stalled_volumes{zone="a"}', values: 1x20}
      - {series: 'bulkhead_recovery_queued_volumes{zone="b",reason="hold_down"}', values: 3x20}
      - {series: 'bulkhead_recovery_queued_volumes{zone="b",reason="budget"}', values: 3x20}
      - {series: 'bulkhead_recovery_stalled_volumes{zone="b"}', values: 0x20}
      - {series: 'bulkhead_zone_capacity_bytes{zone="a"}', values: 100x20}
      - {series: 'bulkhead_zone_spare_bytes{zone="a"}', values: 9x20}
      - {series: 'bulkhead_zone_capacity_bytes{zone="b"}', values: 100x20}
      - {series: 'bulkhead_zone_spare_bytes{zone="b"}', values: 9x5 11x15}
      - {series: 'bulkhead_zone_shared_rack_volumes{zone="a"}', values: 2x20}
      - {series: 'bulkhead_zone_shared_rack_volumes{zone="b"}', values: 2x5 0x15}
    promql_expr_test:
      - expr: group by (alertname, zone, reason) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="BulkheadRecoveryBlocked",zone="a",reason="no_space"}', value: 1}
          - {labels: '{alertname="BulkheadRecoveryBudgetExhausted",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadReplicasShareRack",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadSpareSpaceLow",zone="a"}', value: 1}

  - name: failure domains
    interval: 1m
    input_series:
      - {series: 'bulkhead_zone_shared_domain_volumes{zone="a"}', values: 5x70}
      - {series: 'bulkhead_zone_shared_domain_standbys{zone="a"}', values: 0x70}
      - {series: 'bulkhead_zone_shared_domain_volumes{zone="b"}', values: 500-1x70}
      - {series: 'bulkhead_zone_shared_domain_standbys{zone="b"}', values: 9x70}
      - {series: 'bulkhead_zone_shared_domain_volumes{zone="c"}', values: 0x70}
      - {series: 'bulkhead_zone_shared_domain_standbys{zone="c"}', values: 2x70}
      - {series: 'bulkhead_zone_unlabeled_servers{zone="a"}', values: 3x30 0x40}
      - {series: 'bulkhead_zone_unlabeled_servers{zone="b"}', values: 3x70}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="BulkheadReplicasShareDomain",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadReplicasShareDomain",zone="c"}', value: 1}
          - {labels: '{alertname="BulkheadServerWithoutDomain",zone="b"}', value: 1}

  - name: forecasts
    interval: 1m
    input_series:
      - {series: 'bulkhead_zone_volumes_without_target{zone="a"}', values: 2x70}
      - {series: 'bulkhead_zone_volumes_without_target{zone="b"}', values: 0x50 2x20}
      - {series: 'bulkhead_zone_expected_stall_seconds{zone="a"}', values: _x30 90x40}
      - {series: 'bulkhead_zone_expected_stall_seconds{zone="b"}', values: 90x70}
      - {series: 'bulkhead_zone_missing_standby_volumes{zone="a"}', values: 1x70}
      - {series: 'bulkhead_zone_missing_standby_volumes{zone="b"}', values: 0x50 1x20}
      - {series: 'bulkhead_recovery_standby_copies{zone="a"}', values: 100x70}
      - {series: 'bulkhead_recovery_current_standbys{zone="a"}', values: 50x70}
      - {series: 'bulkhead_recovery_standby_copies{zone="b"}', values: 100x70}
      - {series: 'bulkhead_recovery_current_standbys{zone="b"}', values: 0+1x70}
      - {series: 'bulkhead_zone_spread_violation_volumes{zone="a"}', values: 0x50 1x20}
      - {series: 'bulkhead_zone_spread_violation_volumes{zone="b"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname, zone) (ALERTS{alertstate="firing",zone!=""})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="BulkheadVolumesWithoutTarget",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadLongStallExpected",zone="b"}', value: 1}
          - {labels: '{alertname="BulkheadReservedStandbyMissing",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadStandbysBehind",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadSpreadGroupViolated",zone="b"}', value: 1}

  - name: processes
    interval: 1m
    input_series:
      - {series: 'up{job="bulkhead-controller",zone="a"}', values: 0x10}
      - {series: 'up{job="bulkhead-placement",zone="a"}', values: 1x10}
      - {series: 'bulkhead_placement_leader{zone="a"}', values: 0x10}
      - {series: 'bulkhead_healthy{job="bulkhead-placement",zone="a"}', values: 0x10}
      - {series: 'up{job="bulkhead-controller",zone="b"}', values: 1x10}
      - {series: 'bulkhead_controller_leader{zone="b",instance="1"}', values: 1x4 0x5}
      - {series: 'bulkhead_controller_leader{zone="b",instance="2"}', values: 0x4 1x5}
      - {series: 'up{job="bulkhead-placement",zone="b"}', values: 1x10}
      - {series: 'bulkhead_placement_leader{zone="b"}', values: 1x10}
      - {series: 'up{job="bulkhead-server",zone="b"}', values: 1x7 0x2}
      - {series: 'bulkhead_zone_server_conditions{zone="a",condition="slow"}', values: 1x10}
      - {series: 'bulkhead_zone_server_conditions{zone="b",condition="draining"}', values: 1x10}
      - {series: 'bulkhead_server_repaired_blocks_total{zone="a"}', values: 0+2x10}
      - {series: 'bulkhead_server_repaired_blocks_total{zone="b"}', values: 0x5 1x4}
      - {series: 'bulkhead_server_unlinked_shards{zone="a"}', values: 1x10}
      - {series: 'bulkhead_server_unlinked_shards{zone="b"}', values: 0x10}
      - {series: 'bulkhead_server_scrub_overdue_seconds{zone="a"}', values: 90000x10}
      - {series: 'bulkhead_server_scrub_overdue_seconds{zone="b"}', values: 3600x10}
      - {series: 'bulkhead_certificate_expiry_timestamp_seconds{job="a"}', values: 2500000x10}
      - {series: 'bulkhead_certificate_expiry_timestamp_seconds{job="b"}', values: 2700000x10}
    promql_expr_test:
      - expr: count by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="BulkheadNoController",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadNoPlacement",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadProcessesUnhealthy",zone="a"}', value: 2}
          - {labels: '{alertname="BulkheadServersImpaired",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadDiskCorrupting",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadDataFileDeleted",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadScrubOverdue",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadCertificatesExpiring"}', value: 1}

  - name: etcd
    interval: 1m
    input_series:
      - {series: 'bulkhead_etcd_database_bytes{zone="a"}', values: 6500000000x1}
      - {series: 'bulkhead_etcd_database_bytes{zone="b"}', values: 6400000000x1}
      - {series: 'bulkhead_etcd_full{zone="b"}', values: 0x1}
      - {series: 'bulkhead_etcd_full{zone="c"}', values: 1x1}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="BulkheadEtcdNearlyFull",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadEtcdFull",zone="c"}', value: 1}

  - name: etcd members
    interval: 1m
    input_series:
      - {series: 'bulkhead_etcd_member_up{zone="a",member="m1",instance="1"}', values: 0x6}
      - {series: 'bulkhead_etcd_member_up{zone="b",member="m2",instance="1"}', values: 0x6}
      - {series: 'bulkhead_etcd_member_up{zone="b",member="m2",instance="2"}', values: 1x6}
      - {series: 'bulkhead_etcd_certificate_expiry_timestamp_seconds{zone="a",member="m1"}', values: 2500000x6}
      - {series: 'bulkhead_etcd_certificate_expiry_timestamp_seconds{zone="b",member="m2"}', values: 2700000x6}
    promql_expr_test:
      - expr: group by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="BulkheadEtcdMemberDown",member="m1"}', value: 1}
          - {labels: '{alertname="BulkheadEtcdCertificateExpiring",member="m1"}', value: 1}

  - name: api
    interval: 1m
    input_series:
      - {series: 'bulkhead_api_failed_key_calls_total', values: 0x9 1x5}
      - {series: 'bulkhead_api_replaced_wrapping_keys', values: 0x9 1x5}
      - {series: 'bulkhead_api_shed_calls_total{zone="a"}', values: 0+600x15}
      - {series: 'bulkhead_api_shed_calls_total{zone="b"}', values: 0+6x15}
      - {series: 'bulkhead_api_call_duration_seconds_bucket{zone="a",le="0.1"}', values: 0+90x15}
      - {series: 'bulkhead_api_call_duration_seconds_bucket{zone="a",le="1"}', values: 0+100x15}
      - {series: 'bulkhead_api_call_duration_seconds_bucket{zone="a",le="+Inf"}', values: 0+100x15}
      - {series: 'bulkhead_api_call_duration_seconds_bucket{zone="b",le="0.1"}', values: 0+995x15}
      - {series: 'bulkhead_api_call_duration_seconds_bucket{zone="b",le="1"}', values: 0+1000x15}
      - {series: 'bulkhead_api_call_duration_seconds_bucket{zone="b",le="+Inf"}', values: 0+1000x15}
    promql_expr_test:
      - expr: group by (alertname, zone) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="BulkheadApiShedding",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadApiSlow",zone="a"}', value: 1}
          - {labels: '{alertname="BulkheadKeyCallsFailing"}', value: 1}
          - {labels: '{alertname="BulkheadWrappingKeyReplaced"}', value: 1}
