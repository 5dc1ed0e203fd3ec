"""Starts clusters with TaskApplication, and calls its functions."""

import sys
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY / "../../ids/lib"))
from link_delay import LinkDelay  # noqa: E402
from receipts import Cluster, Load, NoVerdictError, run_scenario  # noqa: E402

__all__ = ["LinkDelay", "Load", "NoVerdictError", "create_cluster", "get_counts", "run_scenario", "schedule_tasks"]


def create_cluster(release_directory, **options):
    return Cluster(release_directory, application_source=str(LIBRARY_DIRECTORY / "TaskApplication.java"), **options)


def schedule_tasks(cluster, book_id, count, delay_ms, account_ids=(0, 0), node_id=0):
    arguments = {
        "bookId": book_id,
        "count": count,
        "delayMs": delay_ms,
        "firstAccountId": account_ids[0],
        "secondAccountId": account_ids[1],
    }
    cluster.require_call("scheduleTasks", arguments, node_id)


def get_counts(cluster, book_id, node_id=0):
    result = cluster.require_call("getCounts", {"bookId": book_id}, node_id)
    counts = {name: int(value) for name, value in result.items() if name.endswith(("Count", "Ms"))}
    counts["pendingCount"] = counts["scheduledCount"] - counts["completedCount"] - counts["cancelledCount"]
    return counts
