#!/usr/bin/env bash
# Times a backup of a history of sales, an export of its orders, and its restore. It starts and deletes two local clusters,
# one after the other, which the variables of scripts/with-cluster size. Usage: backup.sh HISTORY_SIZE
# shellcheck disable=SC2016
set -euo pipefail
root=$(dirname "$0")/../..
export history_size=${1:?give a size such as 4GB} hotshard=$root/bin/hotshard TIMEFORMAT='%1R s'
work_directory=$(mktemp -d "${BACKUP_TMPDIR:-/var/tmp}/hotshard-backup-XXXXXX")
export work_directory
trap 'rm -rf "$work_directory"' EXIT

"$root/scripts/with-cluster" bash -ec '
  "$hotshard" bench churn --step load --state-directory "$work_directory/run" --history-size "$history_size" \
    --fans 1000 --background-rate 0
  time "$hotshard" backup --directory "$work_directory/backup"'
time echo "Exported $("$hotshard" export orders --backup "$work_directory/backup" | wc --lines) orders."
"$root/scripts/with-cluster" bash -ec 'time "$hotshard" restore --directory "$work_directory/backup"'
