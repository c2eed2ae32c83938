# Prometheus rules for one store of any kind. docs/monitoring.md says what to scrape, and what to do when one fires.
groups:
  - name: shardline
    rules:
      - alert: ShardlineRunAtRisk
        # The wait lets a single failed commit be tried again.
        expr: max by (run, cause) (shardline_at_risk) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The work of run {{ $labels.run }} is at risk: {{ $labels.cause }}."
          description: Run `shardline status {{ $labels.run }}` for the cause and what to do.

      - alert: ShardlineArchiveFailing
        expr: max by (run) (shardline_archive_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The archive of run {{ $labels.run }} fails, or is too slow.

      - alert: ShardlineNoRecentCommit
        # Set the hour to about three times your `commit_every` or save interval. A run that has ended falls silent after twice that.
        # It looks back, since the series of a run in a folder or a bucket end with its agents.
        expr: |
          (time() - max by (run) (max_over_time(shardline_last_commit_timestamp_seconds[2h])) > 3600
            or max by (run) (max_over_time(shardline_checkpoints[2h])) == 0)
          and max by (run) (max_over_time(shardline_writers[2h])) > 0
          and max by (run) (max_over_time(shardline_writers[2h] offset 1h)) > 0
        labels: {severity: critical}
        annotations:
          summary: Run {{ $labels.run }} has committed nothing for an hour.

      - alert: ShardlineReducedRedundancy
        expr: max(shardline_fragments_lacking) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Fragments have been lacking for ten minutes.

      - alert: ShardlineNoRedundancy
        expr: min by (run) (shardline_tolerated_node_losses) < 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A checkpoint of run {{ $labels.run }} would not survive the loss of another failure domain.

      - alert: ShardlineDiskFilling
        # Use rises and falls with every save, so it is the peaks that count.
        expr: min_over_time(shardline_node_free_bytes[1h]) / shardline_node_size_bytes < 0.15
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} has been over 85% full.

      - alert: ShardlineSavesSkipped
        expr: sum by (run) (increase(shardline_saves_total{status="skipped"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Run {{ $labels.run }} saves more often than the store can commit.

      - alert: ShardlineSavesFailing
        expr: sum by (run) (increase(shardline_saves_total{status="failed"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A save of run {{ $labels.run }}, or the commit of a snapshot, has failed.

      - alert: ShardlineSnapshotsNotHeld
        # A job takes snapshots and none is held. The wait is longer than the window, so one stray failure is quiet.
        expr: |
          sum by (run) (increase(shardline_snapshots_total[10m])) > 0
          unless sum by (run) (increase(shardline_snapshots_total{status=~"held|unmirrored"}[10m])) > 0
        for: 11m
        labels: {severity: warning}
        annotations:
          summary: No snapshot of run {{ $labels.run }} is held, so a lost host would cost all steps since its last commit.

      - alert: ShardlineSlowHost
        # The leader has timed the host against the others already, so this does not wait.
        expr: max by (run, host) (shardline_slow_host) == 1
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} holds the snapshots of run {{ $labels.run }} back.
          description: Run `shardline status` for the cause. Mend the host, or restart the job without it.

      - alert: ShardlineNodeDown
        expr: max by (node) (shardline_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} does not answer the leader.

      - alert: ShardlineDiskSick
        expr: max by (node, fault) (shardline_node_disk_fault) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The disk of node {{ $labels.node }} is {{ $labels.fault }}.
          description: Run `shardline status` for the cause. Make room, replace the disk, or `shardline drain {{ $labels.node }}`.

      - alert: ShardlineNotServing
        # For servers. A folder or a bucket has no coordinator between jobs, and never had these other series.
        expr: |
          absent(shardline_serving{run=""} == 1)
          and on () count(last_over_time(shardline_serving{run=""}[1d]) or shardline_leading or shardline_node_size_bytes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator is serving.
