#!/usr/bin/env bash
# Alternates `churn` without consumers and with a feed reader and the archive, three times, with the hot event on one shard.
# The arguments go to `hotshard bench`, and must give a run at least 14 s.
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
export HOT_SHARD_ID=${HOT_SHARD_ID:-1}

exit_code=0
for round in 1 2 3; do
  echo "round=$round, without consumers:"
  "$tasks/changes.sh" "$@" || exit_code=$?
  echo "round=$round, with the feed and the archive:"
  "$tasks/archive.sh" --changes "$@" || exit_code=$?
done
exit "$exit_code"
