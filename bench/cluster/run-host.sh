#!/usr/bin/env bash
# Runs one host's part of a benchmark on an empty cluster. Start it on all hosts at once, with the same arguments.
#
# CONFIGURATION is a directory that `hotshard init` wrote for the servers. The hosts whose HOST_INDEX is a node ID run
# that node, and replace the one of the previous run. The next GENERATOR_COUNT hosts generate the load, and the first of
# them, whose name is COORDINATOR, audits it. OUTPUT_DIRECTORY gets the logs, report.json, and each host's usage.txt.
#
# Usage: HOST_INDEX=N GENERATOR_COUNT=N COORDINATOR=HOST DATA_DIRECTORY=DIR OUTPUT_DIRECTORY=DIR [HOTSHARD=COMMAND] \
#     [INTERFACE=eth0] bench/cluster/run-host.sh CONFIGURATION WORKLOAD [BENCH_OPTION...]
set -euo pipefail
configuration=${1:?CONFIGURATION is required}
hotshard=${HOTSHARD:-$(dirname "$0")/../../bin/hotshard}
node_directory=${DATA_DIRECTORY:?}/benchmark-node
node_configurations=("$configuration"/node-[0-9]*)
network_statistics=/sys/class/net/${INTERFACE:-eth0}/statistics
export HOTSHARD_CLUSTER=$configuration/cluster.json
mkdir -p "${OUTPUT_DIRECTORY:?}"

# Prints the time, the busy and stolen cores and the packets of each second, while process $1 runs.
sample_usage() {
  while kill -0 "$1" 2>/dev/null; do
    echo "$EPOCHSECONDS $(head -n 1 /proc/stat) $(<"$network_statistics/rx_packets") $(<"$network_statistics/tx_packets")"
    sleep 1
  done | while read -r time _ user nice system _ _ irq softirq steal _ _ received sent; do
    busy=$((user + nice + system + irq + softirq))
    [[ -z ${last_busy:-} ]] || echo "time=$time busyPercent=$((busy - last_busy))" \
      "stealPercent=$((steal - last_steal)) packets=$((received + sent - last_packets))"
    last_busy=$busy last_steal=$steal last_packets=$((received + sent))
  done
}

run_server() {
  local pid
  if [[ -e $node_directory/pid ]] && pid=$(<"$node_directory/pid") && grep -qs "$node_directory" "/proc/$pid/cmdline"; then
    kill -KILL "$pid"
    while grep -qs "$node_directory" "/proc/$pid/cmdline"; do sleep 0.1; done
    # The other hosts' previous nodes must have stopped too.
    sleep 2
  fi
  rm -rf "$node_directory"
  cp -a "$configuration/node-$HOST_INDEX" "$node_directory"
  "$hotshard" server --config "$node_directory" &>"$OUTPUT_DIRECTORY/server.log" &
  echo $! >"$node_directory/pid"
  sample_usage $! >"$OUTPUT_DIRECTORY/usage.txt"
}

wait_until_warm() {
  local status
  until status=$("$hotshard" status 2>&1) && [[ $status == *"cluster is healthy"* && $status != *"warming up"* ]]; do
    ((SECONDS < 300)) || { echo "The cluster is not ready after $SECONDS s: $status" && exit 1; }
    sleep 2
  done
}

run_generator() {
  # The previous run's nodes may still be answering.
  sleep 5
  wait_until_warm
  if ((HOST_INDEX == ${#node_configurations[@]})); then
    "$hotshard" bench "$@" --generators "${GENERATOR_COUNT:?}" --listen 0.0.0.0:7399 \
      --output "$OUTPUT_DIRECTORY/report.json" &>"$OUTPUT_DIRECTORY/bench.log" &
  fi
  "$hotshard" bench-generator --coordinator "${COORDINATOR:?}:7399" &>"$OUTPUT_DIRECTORY/generator.log" &
  sample_usage $! >"$OUTPUT_DIRECTORY/usage.txt"
  wait
}

if ((${HOST_INDEX:?} < ${#node_configurations[@]})); then
  run_server
else
  run_generator "${@:2}"
fi
