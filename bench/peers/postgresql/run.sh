#!/usr/bin/env bash
# PostgreSQL: a primary and two standbys. The second argument is `batch` (one transaction per client-side batch of
# purchases, the default) or `single` (one transaction per purchase).
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/../common.sh"
mode=${2:-batch}
bin_directory=$(pg_config --bindir)

# PostgreSQL refuses to run as root.
user_prefix=()
if ((EUID == 0)); then
  chown nobody .
  user_prefix=(runuser -u nobody --)
fi

run_program() { taskset -c "$SERVER_CPUS" "${user_prefix[@]}" "$bin_directory/$1" "${@:2}"; }
run_sql() { "$bin_directory/psql" -XqAt -v ON_ERROR_STOP=1 -h "$PRIMARY_HOST" -p "$BASE_PORT" -U bench postgres "$@"; }

# Usage: start_node INDEX LISTEN_ADDRESS
start_node() {
  run_program pg_ctl -s -w -D "node$1" -l "node$1.log" -o "-h $2 -p $((BASE_PORT + $1)) -c cluster_name=node$1" start
}

start_primary() {
  run_program initdb -D node0 -U bench -A trust --no-locale --no-data-checksums --no-sync >/dev/null
  cat "$source_directory/postgresql.conf" >>node0/postgresql.conf
  echo 'host all,replication bench all trust' >>node0/pg_hba.conf
  start_node 0 "$PRIMARY_HOST"
}

start_standby() {
  wait_until "the primary accepts connections" "$bin_directory/pg_isready" -q -U bench -d postgres -h "$PRIMARY_HOST" -p "$BASE_PORT"
  run_program pg_basebackup -h "$PRIMARY_HOST" -p "$BASE_PORT" -U bench -D "node$1" -R -c fast -C -S "node$1"
  start_node "$1" 127.0.0.1
}

stop_nodes() {
  for index in 2 1 0; do
    [[ ! -f node$index/postmaster.pid ]] || run_program pg_ctl -s -D "node$index" -m immediate stop || true
  done
}

have_standbys_replayed() {
  [[ $(run_sql -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= '$1'") == 2 ]]
}

wait_for_standbys() {
  wait_until "both standbys replay the WAL" have_standbys_replayed "$(run_sql -c 'SELECT pg_current_wal_flush_lsn()')"
}

trap stop_nodes EXIT
if has_role node0; then start_primary; fi
for index in 1 2; do
  if has_role "node$index"; then start_standby "$index"; fi
done
wait_unless_client

library_directory=$(pg_config --libdir)
build_load_client -I"$(pg_config --includedir)" -L"$library_directory" -Wl,-rpath,"$library_directory" -lpq
wait_until "both standbys are connected" have_standbys_replayed 0/0

# Preallocates WAL: the checkpoints recycle these segments, so that the run does not wait for zero-filling.
for _ in {1..80}; do echo "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal();"; done | run_sql >/dev/null
run_sql -c CHECKPOINT
wait_for_standbys
run_sql -f "$source_directory/schema.sql" >/dev/null
wait_for_standbys
for index in 1 2; do
  if has_role "node$index"; then run_sql -h 127.0.0.1 -p $((BASE_PORT + index)) -c CHECKPOINT; fi
done

case "$workload $mode" in
  'sellout batch') connection_count=14 max_batch_size=1000 ;;
  'sales batch') connection_count=12 max_batch_size=250 ;;
  'sellout single') connection_count=16 max_batch_size=1 ;;
  'sales single') connection_count=2 max_batch_size=1 ;;
esac
measure_load "$(run_sql -c 'SHOW server_version')" "$mode" "$connection_count" "$max_batch_size" ordered
