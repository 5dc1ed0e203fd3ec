#!/usr/bin/env bash
# Deploys examples/numbered-seats, imports fans with string keys as JSON Lines and orders as CSV, and finds every fan by
# e-mail address during a sale. Fails unless the exports then equal the inputs. Usage: migration.sh [FAN_COUNT] [ORDER_COUNT]
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
fan_count=${1:-2000000}
order_count=${2:-5000000}
root=$(readlink -f "$tasks/../..")
jdk=$("$root/scripts/find-jdk")/bin
libraries=$root/target/builds/current/lib
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

build_application() {
  local example=$root/examples/numbered-seats/src/main
  mkdir "$work_directory/classes"
  (cd "$work_directory/classes" && "$jdk/jar" --extract --file "$libraries"/*hotshard-ticketing*.jar io)
  "$jdk/javac" -cp "$libraries/*" -d "$work_directory/classes" "$example"/java/com/example/seats/*.java
  "$jdk/jar" --create --file "$work_directory/application.jar" -C "$work_directory/classes" . -C "$example/resources" .
}

# Writes each order as PostgreSQL's CSV, and as the JSON that export must print. Event 1 is left for the sale.
generate_inputs() {
  awk -v fanCount="$fan_count" -v orderCount="$order_count" -v directory="$work_directory" 'BEGIN {
    for (fanId = 0; fanId < fanCount; fanId++) {
      printf "{\"email\":\"fan%d@example.com\",\"fanId\":%d,\"name\":\"Fan %d\"}\n", fanId, fanId, fanId >(directory "/fans.jsonl")
    }
    print "event_id,order_id,email,seats,total_cents" >(directory "/seatOrders.csv")
    for (row = 0; row < orderCount; row++) {
      eventId = 2 + int(row % 2 ? 5000 ^ rand() : 5000 * rand())
      fanId = int(rand() * fanCount)
      seat = int(rand() * 50000)
      cents = 3000 + int(rand() * 37000)
      printf "%d,%016x,fan%d@example.com,\"{%d,%d}\",%d\n", eventId, row * 37, fanId, seat, seat + 1, cents >(directory "/seatOrders.csv")
      printf "{\"eventId\":%d,\"orderId\":\"%016x\",\"email\":\"fan%d@example.com\",\"seats\":[%d,%d],\"totalCents\":%d}\n",
        eventId, row * 37, fanId, seat, seat + 1, cents >(directory "/seatOrders.jsonl")
    }
  }'
}

import_table() {
  local start_ms
  start_ms=$(get_time_ms)
  "$hotshard" import "$1" "$work_directory/$1.$2" --format "$2"
  echo "$1.$2: $(($(stat -c %s "$work_directory/$1.$2") / ($(get_time_ms) - start_ms) / 1000)) MB/s"
}

compare_export() {
  "$hotshard" export "$1" | grep -v '^{"eventId":1,' | LC_ALL=C sort >"$work_directory/export"
  LC_ALL=C sort "$work_directory/$1.jsonl" | cmp - "$work_directory/export"
  echo "$1: the export equals the input, with $(wc -l <"$work_directory/export") rows"
}

build_application
"$hotshard" deploy --allow-removals "$work_directory/application.jar"
generate_inputs
import_table fans jsonl
import_table seatOrders csv
"$jdk/java" --enable-native-access=ALL-UNNAMED -cp "$work_directory/application.jar:$libraries/*" \
  "$tasks/MigrationSale.java" "$HOTSHARD_CLUSTER" "$fan_count"
compare_export fans
compare_export seatOrders
