#!/usr/bin/env bash
# Runs `churn`, and prints the CPU time of the hot event's nodes from its third to its thirteenth second. The arguments go to
# `hotshard bench`. If they have --changes, it also times one `changes` process that reads the whole run again.
# HOT_SHARD_ID selects the shard of the hot event.
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
tables=(events sections seatBlocks freeRunNodes orders holds fanSeatCounts wallets fanOrders)
event_id=$((SRANDOM + 1))
while [[ -n ${HOT_SHARD_ID:-} && $("$hotshard" locate "event:$event_id" --json | jq .shardId) != "$HOT_SHARD_ID" ]]; do
  event_id=$((event_id + 1))
done
cursor=$("$hotshard" changes "${tables[@]}" --exit-when-idle | tail -n 1 | jq -r .cursor)

# Prints the CPU time of each node, in units of 10 ms.
read_cpu_ticks() {
  jq -r '.nodes[].pidFile' "$HOTSHARD_CLUSTER" | while read -r pid_file; do
    awk '{print $14 + $15}' "/proc/$(awk '{print $1; exit}' "$pid_file")/stat"
  done | jq --slurp .
}

"$hotshard" bench churn --hot-event-id "$event_id" "$@" 2>&1 | {
  while IFS= read -r line; do
    echo "$line"
    case $line in
      "     2 "*) first_ticks=$(read_cpu_ticks) ;;
      "    12 "*) last_ticks=$(read_cpu_ticks) ;;
    esac
  done
  "$hotshard" locate "event:$event_id" --json | jq -r --argjson first "$first_ticks" --argjson last "$last_ticks" \
    '"CPU, percent of a core: leaderNodeId=\(.leaderNodeId) " + (.replicaNodeIds | map("node\(.)=\(($last[.] - $first[.]) / 10)") | join(" "))'
}
if [[ " $* " == *" --changes "* ]]; then
  start_ms=$(get_time_ms)
  byte_count=$("$hotshard" changes "${tables[@]}" --cursor "$cursor" --exit-when-idle | wc -c)
  echo "changes: $((byte_count / 1000000)) MB at $((byte_count / 1000 / ($(get_time_ms) - start_ms))) MB/s"
fi
