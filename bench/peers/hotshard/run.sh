#!/usr/bin/env bash
# Hotshard with its default settings: three nodes and one shard. Further arguments go to `hotshard bench`.
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/../common.sh"
hotshard=$root/bin/hotshard

trap '"$hotshard" local stop --directory cluster >&2' EXIT
"$hotshard" local start --directory cluster --nodes 3 --shards 1 --base-port "$BASE_PORT" --cpu-list "$SERVER_CPUS" >&2

# Exit code 3 means that the audit passed, but no step was valid within the latency limit.
taskset -c "$CLIENT_CPUS" "$hotshard" bench "$workload" --cluster cluster/cluster.json \
  --duration "$DURATION_SECONDS" --output report.json "${@:2}" >&2 || (($? == 3))

jq -c --arg version "$(git -C "$root" describe --always --dirty)" --arg measure "$latency_limit" --arg workload "$workload" '
  (if $workload == "sales" then .hotEvent.paidOrdersPerSecond else .hotEvent.decisionsPerSecond end) as $rate
  | {$version, $measure, perSecond: (if .valid and .hotEvent.latencyMs.p99 <= 20 then $rate else null end),
     p50Ms: .hotEvent.latencyMs.p50, p99Ms: .hotEvent.latencyMs.p99, maxMs: .hotEvent.latencyMs.max,
     steps: .search, configuration}' report.json
