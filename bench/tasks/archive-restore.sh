#!/usr/bin/env bash
# Archives a history of sales, and times the cut and its restore by SLICE_COUNT processes. It starts and deletes two local
# clusters, one after the other, which the variables of scripts/with-cluster size. The history is loaded before the worker
# starts, so it is restored from bases. Usage: archive-restore.sh HISTORY_SIZE [SLICE_COUNT=1]
# shellcheck disable=SC2016
set -euo pipefail
root=$(dirname "$0")/../..
export history_size=${1:?give a size such as 10GB} slice_count=${2:-1} hotshard=$root/bin/hotshard TIMEFORMAT='%1R s'
work_directory=$(mktemp -d "${BACKUP_TMPDIR:-/var/tmp}/hotshard-archive-XXXXXX")
export work_directory
trap 'rm -rf "$work_directory"' EXIT

"$root/scripts/with-cluster" bash -ec '
  source "$0"
  "$hotshard" bench churn --step load --state-directory "$work_directory/run" --history-size "$history_size" \
    --fans 1000 --background-rate 0
  trap "jobs -p | xargs -r kill; wait" EXIT
  echo "The bases:"
  time start_archive "$work_directory/archive"' "$root/bench/tasks/common.sh"
time "$hotshard" backup --archive "$work_directory/archive" --directory "$work_directory/backup"
"$root/scripts/with-cluster" bash -ec '
  time seq 0 $((slice_count - 1)) | xargs -P "$slice_count" -I INDEX \
    "$hotshard" restore --directory "$work_directory/backup" --slice "INDEX/$slice_count"'
