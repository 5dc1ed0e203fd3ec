#!/usr/bin/env bash
# Runs an audited churn while another process reads its hot event, and prints what each of them achieved.
# KIND is availability, seat-map, distinct-seat-maps (14 KB each), distinct-sections (2 KB) or distinct-orders.
# Usage: [DURATION=20] reads.sh KIND READS_PER_SECOND READER_COUNT [BENCH_OPTION...]
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
duration_seconds=${DURATION:-20}
event_id=$((RANDOM + 1))
java=$("$tasks/../../scripts/find-jdk")/bin/java

"$java" -XX:+UseSerialGC -Xmx2g --enable-native-access=ALL-UNNAMED -Dorg.slf4j.simpleLogger.defaultLogLevel=off \
  --class-path "$tasks/../../target/builds/current/lib/*" "$tasks/ReadLoad.java" \
  "$HOTSHARD_CLUSTER" "$event_id" "$1" "$2" "$3" "$duration_seconds" &
reader_pid=$!
trap 'kill "$reader_pid" 2>/dev/null || true' EXIT
"$hotshard" bench churn --hot-event-id "$event_id" --duration "$duration_seconds" --set allowRefusals=true "${@:4}" ||
  (($? == 3))
wait "$reader_pid"
