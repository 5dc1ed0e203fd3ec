"""Sends closed-loop load to ReceiptApplication, and checks the replies."""

import collections
import http.client
import random
import sys
import threading
import time
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY / "../../../known/engine/lib"))
from cluster import Cluster, NoVerdictError, create_request_id, run_scenario  # noqa: E402

__all__ = ["Load", "NoVerdictError", "count_order_violations", "create_cluster", "run_scenario"]


def create_cluster(release_directory, **options):
    return Cluster(release_directory, application_source=str(LIBRARY_DIRECTORY / "ReceiptApplication.java"), **options)


class Load:
    """Each of client_count threads repeats the function, with one call in flight, until stop_load."""

    def __init__(self, cluster, name, book_ids, client_count, account_ids=range(100, 1_000_000), interval_s=0, node_ids=(0,)):
        self.cluster = cluster
        self.name = name
        self.commits = []
        self.latencies_ms = []
        self.error_counts = collections.Counter()
        self.stop_event = threading.Event()
        self.threads = [
            threading.Thread(target=self.send_calls, args=(book_ids, account_ids, interval_s, node_ids), daemon=True)
            for _ in range(client_count)
        ]
        for thread in self.threads:
            thread.start()

    def send_calls(self, book_ids, account_ids, interval_s, node_ids):
        connection = self.cluster.open_connection(random.choice(node_ids))
        while not self.stop_event.wait(interval_s):
            arguments = {"bookId": random.choice(book_ids), "accountId": random.choice(account_ids)}
            start_time = time.monotonic()
            try:
                reply = self.cluster.call_function(self.name, arguments, connection=connection, request_id=create_request_id())
            except (OSError, http.client.HTTPException, ValueError) as error:
                reply = {"error": type(error).__name__}
                connection = self.cluster.open_connection(random.choice(node_ids))
                time.sleep(0.05)
            self.latencies_ms.append(round(1000 * (time.monotonic() - start_time)))
            if reply.get("status") == "OK":
                self.commits.append((arguments["bookId"], reply["position"], int(reply["transactionId"])))
            else:
                self.error_counts[str(reply.get("error") or reply)[:120]] += 1

    def stop_load(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def describe_results(self):
        latencies_ms = sorted(self.latencies_ms)
        return (
            f"function={self.name} ok_count={len(self.commits)} errors={dict(self.error_counts)}"
            f" p50_ms={latencies_ms[len(latencies_ms) // 2]} max_ms={latencies_ms[-1]}"
        )


def count_order_violations(loads):
    """Counts the commits whose ID or position does not exceed that of the book's previous one."""
    commits = sorted(commit for load in loads for commit in load.commits)
    return sum(a[0] == b[0] and (a[1] >= b[1] or a[2] >= b[2]) for a, b in zip(commits, commits[1:]))
