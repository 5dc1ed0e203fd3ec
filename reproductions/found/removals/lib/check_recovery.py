"""Usage: MODE=NAME check_recovery.py RELEASE_DIRECTORY. Recovers a shard of nodes 3, 4 and 5, of which 3 and 4 are removed.

MODE is both (3 and 4 run), old (3 runs, and lacks the last write), empty (3 runs without data) change (3 runs, and the directory changes),
destroyed (3 runs, and 4 is declared) or foreign (another cluster's node 3 has the address).
"""

import contextlib
import os
import sys
import time

sys.dont_write_bytecode = True
from removed_voters import LAST_DOCUMENTS, RemovedVoterCluster

# isort: split
from disk_fault_cluster import log_event, run_check

MODE = os.environ["MODE"]


def check_recovery(release, _):
    with RemovedVoterCluster(release) as cluster, contextlib.ExitStack() as stack:
        cluster.remove_voters([4, 3], 3 if MODE in ("old", "empty", "foreign") else 5)
        if MODE == "empty":
            cluster.empty_data_directory(3)
        if MODE == "foreign":
            foreign_cluster = stack.enter_context(RemovedVoterCluster(release))
            foreign_cluster.start_node(3)
        for node_id in {"both": [5, 3, 4], "foreign": [5]}.get(MODE, [5, 3]):
            cluster.start_replica(node_id)
        time.sleep(8)
        if MODE == "change":
            cluster.run_command("token", "create", "reader", "--scope", "monitor")
            cluster.run_command("settings", "set", "repairDelayMs=6000")
        log_event(cluster.list_directory_versions())
        cluster.run_command("status")
        if MODE == "both":
            cluster.run_command("recover", "--destroyed-nodes", "3,4")
        if MODE == "destroyed":
            cluster.run_command("recover", "--destroyed-nodes", "4")
        exit_code = cluster.run_command("recover", "--accept-data-loss").returncode
        reply = cluster.call_until_result("measureDocuments", LAST_DOCUMENTS, 10)
        log_event(reply)
        time.sleep(8)
        cluster.run_command("status")
        log_event(cluster.list_directory_versions())
        return not reply.get("byteCount"), f"{exit_code=} {reply=}"


run_check(check_recovery)
