# Alert rules for Prometheus. They expect the jobs "nereid-node" and "nereid-mount",
# as in docs/monitoring.md. `nereid status` explains most alerts in more detail.
groups:
  - name: nereid-availability
    rules:
      - alert: NereidRangesUnavailable
        # Every live node reports a range without a live replica. If no node is live, the series are absent.
        expr: max(nereid_replicas_unavailable) > 0 or max(nereid_ranges_unavailable) > 0 or absent(nereid_replicas_unavailable)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some ranges have no leader or no majority, so calls fail with EIO.
          action: Run `nereid status`, and start or reconnect the nodes that it names.
      - alert: NereidNodeDown
        expr: up{job="nereid-node"} == 0 or nereid_node_is_member == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} is down or belongs to no cluster."
          action: Check its process, its log and its network.
      - alert: NereidNodeStartBlocked
        # A node exports its own series only once its store is open.
        expr: up{job="nereid-node"} == 1 unless on (job, instance) nereid_node_is_member
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has not finished its start."
          action: Read its log, which names what it waits for or verifies.
      - alert: NereidMountDown
        expr: up{job="nereid-mount"} unless on (job, instance) nereid_mount_read_bytes_total
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The mount {{ $labels.instance }} is down or has not finished its start."
          action: Check its process and its log, and mount again.
      - alert: NereidRangesUnderReplicated
        expr: sum(nereid_ranges_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have a replica on a node that is down."
          action: Run `nereid status` to see whether the repair can proceed.
      - alert: NereidChunksWithoutRedundancy
        expr: min(nereid_chunks_tolerated_failures) < 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some chunks are unreadable, or would be after one more lost disk.
          action: Start the nodes that are down, and stop no other. `nereid status` counts the chunks.
      - alert: NereidSnapshotScheduleFailing
        expr: max(nereid_snapshots_schedule_failing) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A scheduled snapshot is due and could not be created.
          action: Run `nereid status`, which names the cause.
      - alert: NereidFrequentElections
        # Splits and transfers also count, so the limit is relative to the number of ranges.
        expr: sum(increase(nereid_elections_won_total[10m])) > 2 * sum(nereid_ranges_led)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Leadership changes far more often than restarts explain.
          action: Look for packet loss, and for nodes that are overloaded or restart repeatedly.
      - alert: NereidMountCallsFail
        expr: increase(nereid_mount_faults_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Calls on the mount {{ $labels.instance }} fail with {{ $labels.errno }}."
          action: Run `nereid status` on that worker, and read the log of the mount.
      - alert: NereidSessionsExpire
        expr: sum(increase(nereid_sessions_expired_total[10m])) > 0
        labels: {severity: info}
        annotations:
          summary: A client was killed, paused or disconnected, and has lost its file locks.
          action: Look for workers that have crashed.

  - name: nereid-nodes
    rules:
      - alert: NereidNodeFull
        expr: nereid_disk_available_bytes < 16 * 2^20 or (nereid_disk_engine_available_bytes < 16 * 2^20 and nereid_disk_engine_capacity_bytes > 0)
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} is full, so large writes to its ranges fail with ENOSPC."
          action: Delete files, free space on its disk, or add a node.
      - alert: NereidNodeNearlyFull
        expr: nereid_disk_available_bytes / nereid_disk_capacity_bytes < 0.1 or nereid_disk_engine_available_bytes / nereid_disk_engine_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has {{ $value | humanizePercentage }} of its space available."
          action: Delete files, free space on its disk, or add a node.
      - alert: NereidDriveStalled
        expr: nereid_drive_stalled == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The data drive of node {{ $labels.instance }} does not answer."
          action: Check the drive, and stop no other node.
      - alert: NereidNodeOverloaded
        expr: avg_over_time(nereid_saturated[10m]) > 0.5
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Node {{ $labels.instance }} has a saturated {{ $labels.resource }}, so calls are slower."
          action: Find the busiest clients with `nereid top`, or add nodes.
      - alert: NereidDiskSlow
        expr: >
          (nereid_disk_slow == 1 or histogram_quantile(0.99, rate(nereid_log_sync_duration_seconds_bucket[5m])) > 0.5)
          unless on (job, instance) nereid_saturated{resource="processor"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has slow syncs."
          action: Check its disk, or decommission it.
      - alert: NereidEngineStalls
        expr: rate(nereid_engine_stall_duration_seconds_sum[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The engine of {{ $labels.instance }} accepts no write for {{ $value | humanizePercentage }} of the time."
          action: Check its disk, raise --cache-size, or add nodes.
      - alert: NereidChecksumFailures
        # The failures that a start finds are in the first sample, so they show as no increase.
        expr: >
          increase(nereid_payload_checksum_failures_total[1h]) > 0
          or (nereid_payload_checksum_failures_total > 0 unless nereid_payload_checksum_failures_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has read corrupt bytes from its disk."
          action: Check its disk, and run `nereid fsck`.
      - alert: NereidClockSkewed
        expr: nereid_clock_skewed == 1 or abs(nereid_clock_offset_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from those of its peers."
          action: Synchronize it with NTP.
      - alert: NereidMaintenanceBacklog
        expr: min_over_time(nereid_maintenance_backlog[30m]) > 100000
        labels: {severity: warning}
        annotations:
          summary: "Background work on {{ $labels.kind }} is behind on {{ $labels.instance }}, so space is freed late."
          action: Look for unavailable ranges and overloaded nodes.

  # These cover every problem of `nereid status`. The window outlasts a change of the node that exports them.
  - name: nereid-status
    rules:
      - alert: NereidStatusCritical
        expr: max by (kind) (max_over_time(nereid_problems{severity="critical"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The cluster is unavailable, with the problem {{ $labels.kind }}."
          action: Run `nereid status`, which names the nodes and the remedy.
      - alert: NereidStatusError
        expr: max by (kind) (max_over_time(nereid_problems{severity="error"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is degraded, with the problem {{ $labels.kind }}."
          action: Run `nereid status`, which names the nodes and the remedy, and stop no other node.
      - alert: NereidStatusWarning
        expr: max by (kind) (max_over_time(nereid_problems{severity="warning"}[2m])) > 0
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "The cluster has the warning {{ $labels.kind }}."
          action: Run `nereid status`, which names the nodes and the remedy.
