#!/usr/bin/env bash
# Redis: a primary and two replicas, and one Lua call per batch of purchases.
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/../common.sh"

# Transparent huge pages reduce TLB misses. They are safe here because the server does not fork under load.
export JE_MALLOC_CONF=thp:always,metadata_thp:always

run_command() { redis-cli -e -h "$PRIMARY_HOST" -p "$BASE_PORT" "$@"; }

start_node() {
  mkdir "node$1"
  taskset -c "$SERVER_CPUS" redis-server --port $((BASE_PORT + $1)) --dir "node$1" \
    --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --save '' --disable-thp no \
    --repl-diskless-sync-delay 0 --client-output-buffer-limit 'replica 0 0 0' --busy-reply-threshold 60000 \
    "${@:2}" >"node$1.log" &
}

are_replicas_synced() {
  [[ $(printf 'INCR barrier\nWAITAOF 1 2 100\n' | run_command 2>/dev/null | tail -n 1) == 2 ]]
}

trap kill_jobs EXIT
if has_role node0; then
  start_node 0 --bind "$PRIMARY_HOST" --protected-mode no
  # The log, unlike the port, proves that the server that answers is this one.
  wait_until "the primary listens on port $BASE_PORT" grep -qs 'Ready to accept connections' node0.log
fi
for index in 1 2; do
  if has_role "node$index"; then start_node "$index" --bind 127.0.0.1 --replicaof "$PRIMARY_HOST" "$BASE_PORT"; fi
done
wait_unless_client

# shellcheck disable=SC2119 # No compiler options are needed.
build_load_client
wait_until "both replicas confirm an fsync" are_replicas_synced
run_command -x FUNCTION LOAD <"$source_directory/purchase.lua" >/dev/null
run_command FCALL create_state 0 2000000 100000 >/dev/null
wait_until "both replicas have the wallets" are_replicas_synced
measure_load "$(redis-server --version | grep -oP 'v=\K\S+')" batch 8 1000 random
