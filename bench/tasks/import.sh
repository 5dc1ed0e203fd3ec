#!/usr/bin/env bash
# Times import of generated orders as JSON Lines and as CSV, each into new events. The times include the JVM's start.
# Usage: import.sh [ROW_COUNT]
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
row_count=${1:-10000000}
input_file=$(mktemp)
trap 'rm -f "$input_file"' EXIT

# Half of the orders belong to few events.
generate_orders() {
  awk -v format="$1" -v rowCount="$row_count" -v firstEventId=$((1000000 + RANDOM * 10000)) 'BEGIN {
    template = "%d,%016x,%d,%d,\"{%d,%d}\",%d,f\n"
    if (format == "csv") print "event_id,order_id,payer_fan_id,owner_fan_id,seats,total_cents,refunded"
    else template = "{\"eventId\":%d,\"orderId\":\"%016x\",\"payerFanId\":%d,\"ownerFanId\":%d,\"seats\":[%d,%d],\"totalCents\":%d,\"refunded\":false}\n"
    for (row = 0; row < rowCount; row++) {
      fanId = int(rand() * 2000000)
      seat = int(rand() * 50000)
      eventId = firstEventId + int(row % 2 ? 5000 ^ rand() : 5000 * rand())
      printf template, eventId, row * 37, fanId, fanId, seat, seat + 1, 3000 + rand() * 37000
    }
  }'
}

for format in jsonl csv; do
  generate_orders "$format" >"$input_file"
  start_ms=$(get_time_ms)
  "$hotshard" import orders "$input_file" --format "$format" --on-conflict replace
  duration_ms=$(($(get_time_ms) - start_ms))
  echo "$format: $(($(stat -c %s "$input_file") / duration_ms / 1000)) MB/s, $((row_count * 1000 / duration_ms)) rows/s"
done
