# Shared by the scripts that time one task against the local cluster in HOTSHARD_CLUSTER. They need curl and jq.
# shellcheck shell=bash disable=SC2034
set -euo pipefail
tasks=$(dirname "${BASH_SOURCE[0]}")
hotshard=$tasks/../../bin/hotshard
token=$(jq -r .adminToken "${HOTSHARD_CLUSTER:?run this through scripts/with-cluster}")
mapfile -t node_urls < <(jq -r '.nodes[].httpUrl' "$HOTSHARD_CLUSTER")

get_time_ms() {
  date +%s%3N
}

# Sends an authorized request. The arguments are curl's.
send_request() {
  curl --silent --fail-with-body --header "Authorization: Bearer $token" "$@"
}

# Calls function $1 with the JSON arguments $2. It starts no JVM, unlike `hotshard call`.
call_function() {
  local request_id
  request_id=$(printf %012x "$(get_time_ms)" | sed 's/......../&-/')-7000-8000-$(printf %012x "$SRANDOM")
  send_request --header "Idempotency-Key: $request_id" --data-binary "$2" "${node_urls[0]}/v1/functions/$1"
}

# Starts a worker for the archive $1 in the background, sets worker_pid, and returns once the present is restorable.
start_archive() {
  "$hotshard" archive run --archive "$1" </dev/null &
  worker_pid=$!
  until "$hotshard" archive status --archive "$1" --check &>/dev/null; do
    kill -0 "$worker_pid"
    sleep 0.5
  done
}
