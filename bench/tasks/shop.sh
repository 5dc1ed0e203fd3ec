#!/usr/bin/env bash
# Replaces the application with the shop, which has no warm-up calls, and times the first seconds of an on-sale after a
# restart of all nodes or after a deploy. Usage: [RATE=80000] shop.sh restart|deploy [--stock N]
# shellcheck source=bench/tasks/common.sh
source "$(dirname "$0")/common.sh"
directory=$(dirname "$HOTSHARD_CLUSTER")
# Outlasts a warm-up on two cores. A node does not report the warm-up that follows a deploy.
warm_up_seconds=60
if [[ ${1:-} != restart && ${1:-} != deploy ]]; then
  echo "The first argument must be restart or deploy" >&2
  exit 2
fi

"$hotshard" bench-shop write-application "$directory/shop.jar"
"$hotshard" deploy --allow-removals "$directory/shop.jar"
"$hotshard" bench-shop load "${@:2}"
if [[ $1 == restart ]]; then
  "$hotshard" local stop --directory "$directory" >/dev/null
  "$hotshard" local start --directory "$directory" >/dev/null
else
  "$hotshard" deploy "$directory/shop.jar"
  sleep "$warm_up_seconds"
fi
"$hotshard" bench-shop run --rate "${RATE:-80000}" "${@:2}"
