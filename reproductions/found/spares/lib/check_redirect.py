"""Usage: check_redirect.py RELEASE_DIRECTORY. Node 3 knows a partition's owner only from a redirect, because the directory hangs.

The owner pauses for one timeout, and the former owner then fails. Later calls must reach the owner, also beside calls to the former one.
"""

import signal
import threading
import time

from spare_cluster import DIRECTORY_SHARD_ID, SpareCluster

# isort: split
from disk_fault_cluster import log_event, require_condition, run_check, wait_until
from release_cluster import DOCUMENTS, GENERAL_NODE_IDS, USER_ID


def check_redirect(release, _):
    with SpareCluster(release, {"electionTimeoutMs": 2000, "eventLoopCount": 1}) as cluster:
        cluster.start_cluster()
        cluster.call_until_result("storeDocuments", DOCUMENTS)

        def measure_documents(user_id=USER_ID):
            reply = cluster.call_function(3, "measureDocuments", {**DOCUMENTS, "userId": user_id}, timeout_s=15)
            log_event(f"{user_id=} {reply}")
            return reply.get("byteCount")

        for node_id in GENERAL_NODE_IDS:
            cluster.set_disk_fault(node_id, "slow 500 /shard-0/")
        cluster.start_cli("isolate", f"user:{USER_ID}")
        require_condition(wait_until(lambda: (cluster.find_leader(0) or {}).get("ranges", {}).get("outgoing"), 30, 0.02), "a move")
        for node_id in GENERAL_NODE_IDS:
            cluster.set_disk_fault(node_id, f"hang 1 /shard-{DIRECTORY_SHARD_ID}/")
        require_condition(wait_until(lambda: (cluster.find_leader(1) or {}).get("ranges", {}).get("owned"), 20), "a moved range")
        require_condition(measure_documents() == 30, "a redirected call")
        for node_id in [4, 5]:
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(3)
        require_condition(measure_documents() is None, "a timeout")
        cluster.stop_nodes(1, 2)
        for node_id in [4, 5]:
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        time.sleep(3)
        threading.Thread(target=lambda: [measure_documents(USER_ID + 1) for _ in range(3)], daemon=True).start()
        byte_counts = [measure_documents() for _ in range(3)]
        return byte_counts[-1] != 30, f"{byte_counts=}"


run_check(check_redirect)
