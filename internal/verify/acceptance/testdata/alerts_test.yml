# No alert fires in the first hour, which is healthy. Every alert fires at the end of the second.
rule_files: [../../../../examples/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'nereid_replicas_unavailable{job="nereid-node"}', values: 0x60 3x60}
      - {series: 'up{job="nereid-node"}', values: 1x60 0x60}
      - {series: 'nereid_node_is_member{job="nereid-node"}', values: 1x60}
      - {series: 'nereid_ranges_under_replicated{job="nereid-node"}', values: 0x60 3x60}
      - {series: 'nereid_elections_won_total{job="nereid-node"}', values: 40x60 40+20x60}
      - {series: 'nereid_ranges_led{job="nereid-node"}', values: 40x121}
      - {series: 'nereid_mount_faults_total{job="nereid-node"}', values: 0x60 0+1x60}
      - {series: 'nereid_sessions_expired_total{job="nereid-node"}', values: 0x60 0+1x60}
      - {series: 'nereid_disk_available_bytes{job="nereid-node"}', values: 500000000x60 3000000x60}
      - {series: 'nereid_disk_capacity_bytes{job="nereid-node"}', values: 1000000000x121}
      - {series: 'nereid_disk_slow{job="nereid-node"}', values: 0x60 1x60}
      - {series: 'nereid_engine_stall_duration_seconds_sum{job="nereid-node"}', values: 0x60 0+1x60}
      - {series: 'nereid_payload_checksum_failures_total{job="nereid-node"}', values: 0x100 1x20}
      - {series: 'nereid_clock_offset_seconds{job="nereid-node"}', values: 0.001x60 -0.7x60}
      - {series: 'nereid_maintenance_backlog{job="nereid-node"}', values: 500x60 200000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 60m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 120m
        exp_samples: [{labels: "{}", value: 13}]
  # First all nodes of some ranges are down, and then all nodes.
  - interval: 1m
    input_series:
      - {series: 'nereid_replicas_unavailable{job="nereid-node"}', values: 0x20}
      - {series: 'nereid_ranges_unavailable{job="nereid-node"}', values: 2x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", severity="critical"})', eval_time: 10m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: 'count(ALERTS{alertstate="firing", severity="critical"})', eval_time: 40m, exp_samples: [{labels: "{}", value: 1}]}
  # Only the second node has its engine on a separate device, which is full.
  - interval: 1m
    input_series:
      - {series: 'nereid_disk_engine_available_bytes{instance="first"}', values: 0x20}
      - {series: 'nereid_disk_engine_capacity_bytes{instance="first"}', values: 0x20}
      - {series: 'nereid_disk_engine_available_bytes{instance="second"}', values: 0x20}
      - {series: 'nereid_disk_engine_capacity_bytes{instance="second"}', values: 1000000000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname=~".*Full"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="second"}', value: 2}]
  # One node and one mount never finish their start, one mount is dead, and one node has found corrupt bytes during its start.
  - interval: 1m
    input_series:
      - {series: 'up{job="nereid-node", instance="blocked node"}', values: 1x120}
      - {series: 'up{job="nereid-mount", instance="blocked mount"}', values: 1x120}
      - {series: 'up{job="nereid-mount", instance="dead mount"}', values: 0x120}
      - {series: 'up{job="nereid-mount", instance="healthy mount"}', values: 1x120}
      - {series: 'nereid_mount_read_bytes_total{job="nereid-mount", instance="healthy mount"}', values: 0x120}
      - {series: 'up{job="nereid-node", instance="damaged node"}', values: 1x120}
      - {series: 'nereid_node_is_member{job="nereid-node", instance="damaged node"}', values: _x2 1x118}
      - {series: 'nereid_replicas_unavailable{job="nereid-node", instance="damaged node"}', values: _x2 0x118}
      - {series: 'nereid_payload_checksum_failures_total{job="nereid-node", instance="damaged node"}', values: _x2 7x118}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NereidNodeStartBlocked", instance="blocked node"}', value: 1}
          - {labels: '{alertname="NereidMountDown", instance="blocked mount"}', value: 1}
          - {labels: '{alertname="NereidMountDown", instance="dead mount"}', value: 1}
          - {labels: '{alertname="NereidChecksumFailures", instance="damaged node"}', value: 1}
      - {expr: 'ALERTS{instance="damaged node"}', eval_time: 100m, exp_samples: []}
  # The syncs of a node are slow because its processor is saturated.
  - interval: 1m
    input_series:
      - {series: 'nereid_disk_slow{instance="busy"}', values: 1x30}
      - {series: 'nereid_saturated{instance="busy", resource="processor"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", instance="busy"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="NereidNodeOverloaded"}', value: 1}]
  # Each severity of status has an alert, also while the node that exports the problem changes.
  - interval: 1m
    input_series:
      - {series: 'nereid_problems{instance="first"}', values: 0x40}
      - {series: 'nereid_problems{instance="first", kind="marker_failed", severity="error"}', values: 1x36 stale}
      - {series: 'nereid_problems{instance="second", kind="marker_failed", severity="error"}', values: _x38 1x2}
      - {series: 'nereid_problems{instance="first", kind="ranges_unavailable", severity="critical"}', values: 1x40}
      - {series: 'nereid_problems{instance="first", kind="links_relayed", severity="warning"}', values: 1x40}
    promql_expr_test:
      - expr: count by (kind, severity) (ALERTS{alertstate="firing", alertname=~"NereidStatus.*"})
        eval_time: 40m
        exp_samples:
          - {labels: '{kind="ranges_unavailable", severity="critical"}', value: 1}
          - {labels: '{kind="marker_failed", severity="warning"}', value: 1}
          - {labels: '{kind="links_relayed", severity="info"}', value: 1}
