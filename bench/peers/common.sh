# shellcheck shell=bash
# Sourced by every harness. scripts/compare-peers runs a harness as `run.sh WORKLOAD` in an empty directory, which it
# deletes afterwards. A harness starts three replicas, measures once, checks its invariants and prints one JSON object:
# {"version", "measure", "perSecond", "p99Ms", ...}. perSecond is null if no rate met the latency limit.
#
# The PostgreSQL and Redis harnesses also run on four machines, each with one of the ROLES. See README.md.
set -euo pipefail
export PRIMARY_HOST=${PRIMARY_HOST:-127.0.0.1}
: "${BASE_PORT:?}" "${DURATION_SECONDS:?}" "${SERVER_CPUS:?}" "${CLIENT_CPUS:?}"
source_directory=$(dirname "$(realpath "$0")")
# shellcheck disable=SC2034 # The harnesses read these.
readonly root=$source_directory/../../.. workload=$1 latency_limit='p99 <= 20 ms'

has_role() { [[ " ${ROLES:-node0 node1 node2 client} " == *" $1 "* ]]; }

# Keeps this machine's servers running until the harness is interrupted, unless the client runs here too.
wait_unless_client() { has_role client || sleep infinity; }

# Usage: wait_until DESCRIPTION COMMAND...
wait_until() {
  local timeout_seconds=120 start_seconds=$SECONDS
  until "${@:2}"; do
    if ((SECONDS - start_seconds > timeout_seconds)); then
      echo "timeout after $timeout_seconds s while waiting until $1" >&2
      return 1
    fi
    sleep 0.1
  done
}

# Kills the servers that the harness started as background jobs.
kill_jobs() {
  jobs -p | xargs -r kill -KILL 2>/dev/null || true
  wait 2>/dev/null
}

# Usage: build_load_client COMPILER_OPTION...
build_load_client() {
  g++ -std=c++17 -O2 -Wall -pthread -o load_client "$source_directory/load_client.cpp" "$@"
}

# Measures the closed-loop peak, or an open loop at RATE requests/s. The variable CONNECTIONS replaces CONNECTION_COUNT.
# Usage: measure_load VERSION MODE CONNECTION_COUNT MAX_BATCH_SIZE ID_ORDER
measure_load() {
  local measure=${RATE:+open loop}
  timeout --foreground $((DURATION_SECONDS + 120)) taskset -c "$CLIENT_CPUS" \
    ./load_client "$BASE_PORT" "$workload" "$2" "${CONNECTIONS:-$3}" "$4" "${RATE:-0}" "$5" "$DURATION_SECONDS" "$PRIMARY_HOST" |
    jq -c --arg version "$1" --arg measure "${measure:-peak}" '{$version, $measure} + .'
}
