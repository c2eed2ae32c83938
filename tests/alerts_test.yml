# For `promtool test rules`: each alert is quiet while all is well, and fires when it should.
rule_files: [../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'shardline_last_commit_timestamp_seconds{run="stuck"}', values: 0x300}
      - {series: 'shardline_last_commit_timestamp_seconds{run="well"}', values: 0+60x300}
      - {series: 'shardline_last_commit_timestamp_seconds{run="ended"}', values: 0x300}
      - {series: 'shardline_checkpoints{run="never"}', values: 0x300}
      - {series: 'shardline_writers{run="stuck"}', values: 8x300}
      - {series: 'shardline_writers{run="well"}', values: 8x300}
      - {series: 'shardline_writers{run="never"}', values: 8x300}
      - {series: 'shardline_writers{run="ended"}', values: 8 0x300}
      - {series: shardline_fragments_lacking, values: 0x20 9x5 0x73 9x200}
      - {series: 'shardline_tolerated_node_losses{run="stuck"}', values: 2x100 0x200}
      - {series: 'shardline_node_free_bytes{instance="a"}', values: 50x150 10 50x150}
      - {series: 'shardline_node_size_bytes{instance="a"}', values: 100x300}
      - {series: 'shardline_saves_total{run="stuck",status="skipped"}', values: 0x150 1x150}
      - {series: 'shardline_saves_total{run="stuck",status="failed"}', values: 0x150 1x150}
      - {series: 'shardline_saves_total{run="well",status="committed"}', values: 0+1x300}
      - {series: 'shardline_node_up{node="a"}', values: 1x100 0x200}
      - {series: 'shardline_node_disk_fault{node="b",fault="hung"}', values: 0x100 1x200}
      - {series: 'shardline_node_disk_fault{node="b",fault="full"}', values: 0x300}
      - {series: shardline_serving, values: 1x100 0x200}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 25m, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 50m, exp_samples: []}
      - expr: sum by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 180m
        exp_samples:
          - {labels: '{alertname="ShardlineNoRecentCommit",run="stuck"}', value: 1}
          - {labels: '{alertname="ShardlineNoRecentCommit",run="never"}', value: 1}
          - {labels: '{alertname="ShardlineReducedRedundancy"}', value: 1}
          - {labels: '{alertname="ShardlineNoRedundancy",run="stuck"}', value: 1}
          - {labels: '{alertname="ShardlineDiskFilling"}', value: 1}
          - {labels: '{alertname="ShardlineSavesSkipped",run="stuck"}', value: 1}
          - {labels: '{alertname="ShardlineSavesFailing",run="stuck"}', value: 1}
          - {labels: '{alertname="ShardlineNodeDown"}', value: 1}
          - {labels: '{alertname="ShardlineDiskSick"}', value: 1}
          - {labels: '{alertname="ShardlineNotServing"}', value: 1}

  # In a folder or a bucket, a run's series come from one agent after another, and end with the job.
  - interval: 1m
    input_series:
      - {series: 'shardline_serving{run="killed",instance="a"}', values: 1x70 stale}
      - {series: 'shardline_writers{run="killed",instance="a"}', values: 8x70 stale}
      - {series: 'shardline_last_commit_timestamp_seconds{run="killed",instance="a"}', values: 0+60x70 stale}
      - {series: 'shardline_writers{run="moved",instance="a"}', values: 8x20 stale}
      - {series: 'shardline_last_commit_timestamp_seconds{run="moved",instance="a"}', values: 0+60x20 stale}
      - {series: 'shardline_writers{run="moved",instance="b"}', values: _x21 8x400}
      - {series: 'shardline_last_commit_timestamp_seconds{run="moved",instance="b"}', values: _x21 1260+60x400}
      - {series: 'shardline_at_risk{run="moved",cause="commits_failing"}', values: 0x20 1x2 0x100 1x30 0x300}
      - {series: 'shardline_archive_failing{run="moved"}', values: 0x20 1x5 0x97 1x30 0x300}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 23m, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 100m, exp_samples: []}
      - expr: sum by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 140m
        exp_samples:
          - {labels: '{alertname="ShardlineNoRecentCommit",run="killed"}', value: 1}
          - {labels: '{alertname="ShardlineRunAtRisk",run="moved"}', value: 1}
          - {labels: '{alertname="ShardlineArchiveFailing",run="moved"}', value: 1}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 300m, exp_samples: []}

  # All servers are gone.
  - interval: 1m
    input_series:
      - {series: shardline_serving, values: 1x10 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 200m
        exp_samples: [{labels: '{alertname="ShardlineNotServing"}', value: 1}]

  # A slow host is named at the first scrape, and no longer once it has kept up.
  - interval: 10s
    input_series:
      - {series: shardline_serving, values: 1x30}
      - {series: 'shardline_slow_host{run="big",host="gpu17"}', values: _x6 1x12 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 50s, exp_samples: []}
      - expr: sum by (alertname, run, host) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="ShardlineSlowHost",run="big",host="gpu17"}', value: 1}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: []}

  # Snapshots. One job skips or only stages some, one has no mirror by choice, and one died in its only snapshot.
  - interval: 1m
    input_series:
      - {series: shardline_serving, values: 1x60}
      - {series: 'shardline_snapshots_total{run="hasty",status="held"}', values: 0+1x60}
      - {series: 'shardline_snapshots_total{run="hasty",status="staged"}', values: 0+1x60}
      - {series: 'shardline_snapshots_total{run="hasty",status="skipped"}', values: 0+9x60}
      - {series: 'shardline_snapshots_total{run="frugal",status="unmirrored"}', values: 0+3x60}
      - {series: 'shardline_snapshots_total{run="died",status="failed"}', values: 0x5 1x55}
      - {series: 'shardline_snapshots_total{run="walled-in",status="held"}', values: 0x60}
      - {series: 'shardline_snapshots_total{run="walled-in",status="staged"}', values: 0+3x60}
      - {series: 'shardline_snapshots_total{run="jammed",status="held"}', values: 0+3x20 60x40}
      - {series: 'shardline_snapshots_total{run="jammed",status="skipped"}', values: 0x20 3+3x40}
      - {series: 'shardline_snapshots_total{run="unsaved",status="held"}', values: 0+3x60}
      - {series: 'shardline_saves_total{run="unsaved",status="failed"}', values: 0x30 1+1x30}
    promql_expr_test:
      - expr: sum by (alertname, run) (max_over_time(ALERTS{alertstate="firing"}[25m]))
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ShardlineSnapshotsNotHeld",run="walled-in"}', value: 1}
      - expr: sum by (alertname, run) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="ShardlineSnapshotsNotHeld",run="walled-in"}', value: 1}
          - {labels: '{alertname="ShardlineSnapshotsNotHeld",run="jammed"}', value: 1}
          - {labels: '{alertname="ShardlineSavesFailing",run="unsaved"}', value: 1}
