#!/usr/bin/env bash
# Aeron Cluster: three replica JVMs, each on a third of SERVER_CPUS, and one client JVM.
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/../common.sh"

"$root/scripts/mvn" --quiet --file "$source_directory/pom.xml" compile >&2
classes=$source_directory/target
java=("$("$root/scripts/find-jdk")/bin/java" "@$source_directory/jvm-options" -cp "$classes/classes:$classes/dependency/*")
buffer_directory=$(mktemp -d -p /dev/shm)
trap 'kill_jobs; rm -rf "$buffer_directory"' EXIT

first_cpu=${SERVER_CPUS%-*}
cpus_per_node=$(((${SERVER_CPUS#*-} - first_cpu + 1) / 3))
for index in 0 1 2; do
  mkdir "node$index"
  taskset -c "$((first_cpu + index * cpus_per_node))-$((first_cpu + (index + 1) * cpus_per_node - 1))" "${java[@]}" \
    io.hotshard.peers.AeronReplica "$index" "$BASE_PORT" "node$index" "$buffer_directory/$index" >"node$index.log" 2>&1 &
done
for index in 0 1 2; do wait_until "replica $index starts" grep -qsx ready "node$index.log"; done

taskset -c "$CLIENT_CPUS" "${java[@]}" -Xms1g -Xmx1g -Xmn256m io.hotshard.peers.LoadClient \
  "$BASE_PORT" "$buffer_directory/client" "$workload" "$DURATION_SECONDS" | tee client.log >&2

has_client_audits() { cmp -s <(grep auditId client.log) <(grep auditId "$1"); }
for index in 0 1 2; do wait_until "replica $index prints the client's audits" has_client_audits "node$index.log"; done

jar=$(basename "$classes"/dependency/aeron-all-*.jar .jar)
grep '^{"step"' client.log | jq -cs --arg version "${jar#aeron-all-}" --arg measure "$latency_limit" '
  {$version, $measure} + (last | {perSecond: (if .step == "search" and .passed then .perSecond else null end), p50Ms, p99Ms, maxMs})
  + {steps: .}'
