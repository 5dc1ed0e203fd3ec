# The unit could stop restarting a node, and the critical alert was wrong in both directions

**Found by** a code review, and independent testing of operations, by a model.

## How it showed
systemd gives up after five starts in 10 s. `HotshardShardUnavailable` resolved after an hour of total outage, and fired for
an hour on a healthy cluster after a shard's creation was abandoned.

## Cause
The rule knew a shard only from the last hour of its replicas' series.

## Fix
The unit sets `StartLimitIntervalSec=0`. Nodes export the number of shards that must have a leader, which a second rule
compares with the leaders; it also fires if there is none at all. A shard that is still being created exports no series.

A series for each shard on each node would name the shard, but has a million series at 1,000 nodes. systemd itself was not
run; `systemd-analyze verify` reports only that the release is not installed.

## Tests
`MetricsTest`, `alerts.test.yml`, and the unit's test in `archive.test.ts`.
