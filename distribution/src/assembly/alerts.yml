# Prometheus alert rules for one cluster, whose nodes are scraped as the job "hotshard". See docs/operate/monitor.md.
groups:
  - name: hotshard
    rules:
      - alert: HotshardShardUnavailable
        # The range keeps a shard known after all its replicas have stopped.
        expr: max by (shard) (max_over_time(hotshard_leader[1h])) unless max by (shard) (hotshard_leader) == 1
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "Shard {{ $labels.shard }} has no leader. Run 'hotshard status'." }
      - alert: HotshardClusterUnavailable
        # The rule above forgets a shard an hour after all its replicas have stopped.
        expr: absent(hotshard_leader == 1) or min(hotshard_shards) > count(max by (shard) (hotshard_leader) == 1)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Not every shard has a leader. Run 'hotshard status'." }
      - alert: HotshardWritesRefused
        expr: hotshard_refusing_writes == 1
        labels: { severity: critical }
        annotations: { summary: "Shard {{ $labels.shard }} is out of memory or disk space on {{ $labels.instance }}." }
      - alert: HotshardFunctionQuarantined
        expr: max(hotshard_quarantined_functions) > 0
        labels: { severity: critical }
        annotations: { summary: "A function is quarantined. Deploy a fixed jar." }
      - alert: HotshardCallsFailing
        expr: >
          sum by (function, status)
          (increase(hotshard_replies_total{status=~"FUNCTION_FAILED|OVERLOADED"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          { summary: "{{ $labels.function }} ends with {{ $labels.status }}. Search the logs for 'Failed call'." }
      - alert: HotshardHttpCallsFailing
        expr: sum by (error) (increase(hotshard_http_errors_total{error=~"OVERLOADED|UNAVAILABLE|TIMEOUT"}[5m])) > 0
        labels: { severity: critical }
        annotations: { summary: "HTTP calls end with {{ $labels.error }}. Search the logs for 'Failed HTTP call'." }
      - alert: HotshardNodeDown
        expr: up{job="hotshard"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is down. Restart no node that 'hotshard status' calls unsafe." }
      - alert: HotshardReplicaBehind
        expr: hotshard_verified == 0 or hotshard_follower_lag_entries > 1000 or hotshard_closed_replicas > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports a replica that is closed, unverified or behind." }
      - alert: HotshardRowMemoryLow
        expr: hotshard_spare_row_memory_bytes < 0.2 * hotshard_row_memory_bytes
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Shard {{ $labels.shard }} will soon fill {{ $labels.instance }}. Add nodes." }
      - alert: HotshardCallsSlow
        expr: >
          histogram_quantile(0.99, sum by (shard, function, le)
          (rate(hotshard_reply_latency_seconds_bucket[1m]))) > 0.25
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.function }} is slow on shard {{ $labels.shard }}. Search for 'Slow call'." }
      - alert: HotshardShardOverloaded
        expr: max by (shard) (hotshard_queued_calls) > 10000
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "Calls queue up for shard {{ $labels.shard }}. See docs/operate/overload.md." }
      - alert: HotshardScheduledCallsFailing
        expr: max by (shard) (hotshard_failing_scheduled_calls) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Scheduled calls fail on shard {{ $labels.shard }}. 'hotshard status' has the error." }
      - alert: HotshardChangeFeedBehind
        expr: max by (shard) (hotshard_change_lag_seconds) > 10
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A consumer of the change feed is over 10 s behind on shard {{ $labels.shard }}." }
      - alert: HotshardChangeFeedStopped
        # A consumer that has stopped reports no lag. The threshold ignores those that ran for only a few minutes.
        expr: >
          count(sum by (shard) (increase(hotshard_change_pages_total[2m])) == 0
          and sum by (shard) (increase(hotshard_change_pages_total[6h])) > 10000) > 0
        labels: { severity: warning }
        annotations:
          { summary: "A consumer has stopped reading the change feed. Restart it before its cursor expires." }
      - alert: HotshardArchiveBehind
        # The limit allows for the interval between scrapes. After a day without a time, the alert continues itself
        # while its shard exists.
        expr: |
          time() - (max by (shard) (max_over_time(hotshard_archive_timestamp_seconds[1d])) > 0) > 60
          or (
            max by (shard) (max_over_time(ALERTS{alertname="HotshardArchiveBehind"}[1h]))
            and on (shard) max_over_time(hotshard_leader[1h])
            unless on (shard) max_over_time(hotshard_archive_timestamp_seconds[1d]) > 0
          )
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The archive of shard {{ $labels.shard }} is over 60 s behind. Check its worker." }
      - alert: HotshardCertificateExpiring
        expr: hotshard_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          { summary: "A certificate of {{ $labels.instance }} expires soon. Run 'hotshard renew-certificates'." }
