rule_files: [../../assembly/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster with a failover and rejections raises nothing
    interval: 15s
    input_series:
      - { series: 'hotshard_leader{shard="0",instance="a"}', values: 1x5 0x15 }
      - { series: 'hotshard_leader{shard="0",instance="b"}', values: 0x6 1x14 }
      - { series: 'hotshard_replies_total{function="buy",status="SOLD_OUT"}', values: 0+1000x20 }
      - { series: hotshard_shards, values: 1x20 }
      - { series: 'hotshard_archive_timestamp_seconds{shard="0"}', values: 0+15x20 }
      - { series: 'hotshard_archive_timestamp_seconds{shard="1"}', values: 0x20 }
      - { series: 'up{job="hotshard"}', values: 1x20 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[5m])', eval_time: 5m, exp_samples: [] }
  - name: each rule fires, for a single failed call too
    interval: 15s
    input_series:
      - { series: 'hotshard_leader{shard="0"}', values: 1x3 stale }
      - { series: 'hotshard_leader{shard="1"}', values: 0x20 }
      - { series: hotshard_refusing_writes, values: 1x20 }
      - { series: hotshard_quarantined_functions, values: 1x20 }
      - { series: 'hotshard_replies_total{status="FUNCTION_FAILED"}', values: 0x10 1x10 }
      - { series: 'hotshard_http_errors_total{error="TIMEOUT"}', values: 0x10 1x10 }
      - { series: 'up{job="hotshard"}', values: 0x20 }
      - { series: hotshard_row_memory_bytes, values: 90x20 }
      - { series: hotshard_spare_row_memory_bytes, values: 10x20 }
      - { series: hotshard_verified, values: 0x20 }
      - { series: 'hotshard_reply_latency_seconds_bucket{le="0.524288"}', values: 0+10x20 }
      - { series: 'hotshard_reply_latency_seconds_bucket{le="+Inf"}', values: 0+10x20 }
      - { series: hotshard_queued_calls, values: 20000x20 }
      - { series: hotshard_failing_scheduled_calls, values: 1x20 }
      - { series: hotshard_change_lag_seconds, values: 11x20 }
      - { series: hotshard_archive_timestamp_seconds, values: 1x20 }
      - { series: hotshard_change_pages_total, values: 0+5000x4 20000x15 }
      - { series: hotshard_certificate_expiry_timestamp_seconds, values: 86400x20 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: [{ labels: "{}", value: 17 }] }
  - name: an outage of all nodes stays critical
    interval: 1m
    input_series:
      - { series: 'hotshard_leader{shard="0"}', values: 1x3 stale }
    promql_expr_test: &critical
      - expr: 'count(ALERTS{alertstate="firing",severity="critical"})'
        eval_time: 2h
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: an outage of all replicas of one shard stays critical
    interval: 1m
    input_series:
      - { series: 'hotshard_leader{shard="0"}', values: 1x3 stale }
      - { series: 'hotshard_leader{shard="1"}', values: 1x130 }
      - { series: hotshard_shards, values: 2x130 }
    promql_expr_test: *critical
  - name: a dead archive worker stays critical beyond a day, unless the shard is gone
    interval: 1m
    input_series:
      - { series: 'hotshard_leader{shard="0"}', values: 1x1700 }
      - { series: 'hotshard_leader{shard="1"}', values: 1x3 stale }
      - { series: 'hotshard_archive_timestamp_seconds{shard="0"}', values: 0+60x3 0x1600 96300+60x95 }
      - { series: 'hotshard_archive_timestamp_seconds{shard="1"}', values: 0+60x3 stale }
    promql_expr_test:
      - expr: 'count by (shard) (ALERTS{alertstate="firing"})'
        eval_time: 26h
        exp_samples: [{ labels: '{shard="0"}', value: 1 }]
      - { expr: ALERTS, eval_time: 27h, exp_samples: [] }
