"""Compares the transaction IDs of one partition of LedgerApplication with its commit order."""

import random

from cluster import Cluster, NoVerdictError, create_request_id

ROUND_COUNT = 100
BORROWING_CALL_COUNT = 4
LOCAL_CALL_COUNT = 4


def check_commit_order(release_directory, create_call):
    """create_call(account_ids) returns the name and the arguments of a call that inserts rows of those accounts."""
    with Cluster(release_directory, application_source="LedgerApplication.java") as cluster:
        commits = []
        for _ in range(ROUND_COUNT):
            calls = [create_call(random.sample(range(1, 1_000_000), 2)) for _ in range(BORROWING_CALL_COUNT)]
            calls += [("postLocal", {"bookId": 1})] * LOCAL_CALL_COUNT
            replies = cluster.call_batch([(*call, create_request_id()) for call in calls])
            commits += [(reply["position"], int(reply["transactionId"])) for reply in replies if reply and reply.get("status") == "OK"]
        if len(commits) < ROUND_COUNT * (BORROWING_CALL_COUNT + LOCAL_CALL_COUNT) * 0.9:
            raise NoVerdictError(f"commit_count={len(commits)} is too low")
        max_id = late_commit_count = 0
        for _, transaction_id in sorted(commits):
            late_commit_count += transaction_id <= max_id
            max_id = max(max_id, transaction_id)
        return late_commit_count == 0, f"{late_commit_count} of {len(commits)} calls committed after a call with a higher transaction ID"
