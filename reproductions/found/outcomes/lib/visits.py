"""Writes and checks requests of ProfileApplication, whose function recordVisit has a computed home."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import NoVerdictError, create_request_id

BATCH_SIZE = 64


def get_old_release():
    if "RELEASE_0_4_0" not in os.environ:
        raise NoVerdictError("RELEASE_0_4_0 must name the unpacked release 0.4.0")
    return Path(os.environ["RELEASE_0_4_0"]).resolve()


def create_calls(call_count, prefix="user"):
    return [("recordVisit", {"email": f"{prefix}{index}@example.com"}, create_request_id()) for index in range(call_count)]


def send_calls(cluster, calls, node_id=0):
    """Returns the reply to each call, and repeats those with a retryable error."""

    def send_batch(batch):
        for _ in range(10):
            replies = cluster.call_batch(batch, node_id)
            if all(reply and reply.get("error") not in ("UNAVAILABLE", "OVERLOADED", "TIMEOUT") for reply in replies):
                return replies
        raise NoVerdictError(f"a batch kept failing: replies={replies[:2]}")

    with ThreadPoolExecutor(8) as executor:
        batches = executor.map(send_batch, [calls[start : start + BATCH_SIZE] for start in range(0, len(calls), BATCH_SIZE)])
        return [reply for replies in batches for reply in replies]


def require_results(cluster, calls):
    replies = send_calls(cluster, calls)
    if any(reply.get("status") != "OK" for reply in replies):
        raise NoVerdictError(f"a call failed: {next(reply for reply in replies if reply.get('status') != 'OK')}")
    return replies


def get_identity(reply):
    """Returns the fields of reply that every retry must repeat."""
    return {key: value for key, value in reply.items() if key != "position"}


def export_visit_counts(cluster):
    rows = map(json.loads, cluster.run_cli("export", "profiles").stdout.splitlines())
    return {row["email"]: int(row["visitCount"]) for row in rows}
