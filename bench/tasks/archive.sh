#!/usr/bin/env bash
# Runs changes.sh while an archive's worker runs, and prints the archive's lag and the worker's CPU time. The arguments go to
# `hotshard bench`. The archive is written under BACKUP_TMPDIR, by default on the nodes' own disk, and then deleted.
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
work_directory=$(mktemp -d "${BACKUP_TMPDIR:-/var/tmp}/hotshard-archive-XXXXXX")
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work_directory"' EXIT

start_archive "$work_directory/archive"
"$hotshard" archive status --archive "$work_directory/archive" --json --interval-ms 50 >"$work_directory/status.jsonl" &
exit_code=0
"$tasks/changes.sh" "$@" || exit_code=$?
jq --slurp --raw-output 'map(.lagMs) as $lags | ($lags | sort) as $sorted | ($lags | length) as $count
  | "archive: lagMs p50=\($sorted[$count / 2 | floor]) p99=\($sorted[$count * 0.99 | floor]) max=\($sorted[-1]) of \($count) samples;"
  + " intervalCount=\(.[-1].restorableIntervals | length)"' "$work_directory/status.jsonl"
echo "archive: $(du -sm "$work_directory/archive" | cut -f 1) MiB; the worker used $(ps -o cputimes= "$worker_pid" | xargs) CPU seconds"
exit "$exit_code"
