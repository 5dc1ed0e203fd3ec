#!/usr/bin/env bash
# Kills the last node of an idle cluster, and times its return from the start of its process until it has applied
# everything. Usage: restart.sh [--empty], which first deletes the node's replicas, so that it must catch up.
# To time a log replay, start the cluster with --set minCheckpointIntervalBytes=1000000000000, so that it takes no checkpoint.
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
read -r node_id pid_file data_directory < <(jq -r '.nodes[-1] | [.id, .pidFile, .dataDirectory] | @tsv' "$HOTSHARD_CLUSTER")

get_status() {
  send_request "${node_urls[-1]}/v1/admin/status"
}

# Prints the megabytes in the files of the node's replicas whose names start with $1.
get_file_size_mb() {
  find "$data_directory"/shard-* -name "$1*" -printf '%s\n' | jq --slurp 'add // 0 | . / 1e6 | round'
}

has_caught_up() {
  get_status | jq --exit-status --argjson before "$status_before" '
    def list_indexes: [.shards[].replica.appliedIndex];
    [list_indexes, ($before | list_indexes)] | transpose | all(.[0] >= .[1])' | grep -q true
}

status_before=$(get_status)
row_memory_mb=$(jq '[.shards[].rowMemoryBytes] | add / 1e6 | round' <<<"$status_before")
echo "Row memory $row_memory_mb MB; on disk: rows $(get_file_size_mb rows) MB, results $(get_file_size_mb results) MB," \
  "log $(jq '[.shards[].logBytes] | add / 1e6 | round' <<<"$status_before") MB"
kill -KILL "$(<"$pid_file")"
if [[ ${1:-} == --empty ]]; then
  sleep 1
  rm -r "$data_directory"/shard-*
fi
"$hotshard" local start-node --node "$node_id" --directory "$(dirname "$HOTSHARD_CLUSTER")" >/dev/null
start_ms=$(get_time_ms)
until has_caught_up; do sleep 0.1; done
echo "Caught up after $(($(get_time_ms) - start_ms)) ms, with $(ps -o cputimes= "$(<"$pid_file")" | xargs) s of CPU time"
