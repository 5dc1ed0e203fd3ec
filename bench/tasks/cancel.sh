#!/usr/bin/env bash
# Sells 60,000 seats in as many orders, and cancels the event after the third second of the standard background traffic.
# The arguments go to the background's `hotshard bench`.
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
event_id=$SRANDOM

cancel_event() {
  local start_ms
  start_ms=$(get_time_ms)
  call_function cancelEvent "{\"eventId\": $event_id}" >/dev/null
  until [[ $(call_function getAvailability "{\"eventId\": $event_id}") == *'"soldCount":0,'* ]]; do sleep 0.1; done
  echo "All orders were refunded $(($(get_time_ms) - start_ms)) ms after cancelEvent"
}

"$hotshard" bench sales --hot-event-id "$event_id" --seats 60000 --rate 25000 --duration 3 --fans 200000 \
  --set expectSellOut=true --set warmUpSeconds=1 --set maxSendLagMs=1000 >/dev/null 2>&1
call_function getAvailability "{\"eventId\": $event_id}"
echo
"$hotshard" bench churn --rate 0 --duration 8 "$@" 2>&1 | while IFS= read -r line; do
  echo "$line"
  if [[ $line == "     3 "* ]]; then cancel_event & fi
done
