"""Usage: check_advice.py RELEASE_DIRECTORY REMOVED_NODE_IDS [--unrecovered]. Follows the advice of `status` for a shard on removed nodes.

With --unrecovered, shard 0 still lacks its history then.
"""

import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "removals/lib"))
from removed_voters import LAST_DOCUMENTS, RemovedVoterCluster

# isort: split
from disk_fault_cluster import log_event, require_condition, run_check, wait_until
from release_cluster import DOCUMENTS

FIRST_DOCUMENT_ID = 100


def store_documents(cluster, stop_event, document_ids):
    document_id = FIRST_DOCUMENT_ID
    while not stop_event.wait(0.02):
        reply = cluster.call_function(0, "storeDocuments", {**DOCUMENTS, "firstDocumentId": document_id, "documentCount": 1})
        if reply.get("status") == "OK":
            document_ids.append(document_id)
        document_id += 1


def measure_document(cluster, document_id):
    return cluster.call_until_result("measureDocuments", {**DOCUMENTS, "firstDocumentId": document_id, "documentCount": 1}, 5).get(
        "byteCount"
    )


def check_advice(release, _):
    removed_node_ids = [int(value) for value in sys.argv[2].split(",")]
    with RemovedVoterCluster(release) as cluster:
        cluster.remove_voters(removed_node_ids, 5)
        for node_id in [5, 3, 4]:
            require_condition(
                cluster.start_replica(node_id) or wait_until(lambda node_id=node_id: cluster.list_replicas(node_id), 30),
                f"an open replica on {node_id=}",
            )
        require_condition(wait_until(lambda: cluster.find_leader(cluster.shard_id), 30), "a leader")
        time.sleep(5)
        if "--unrecovered" not in sys.argv:
            cluster.run_command("recover", "--accept-data-loss", "--shard", 0)
        stop_event, document_ids = threading.Event(), []
        writer = threading.Thread(target=store_documents, args=(cluster, stop_event, document_ids), daemon=True)
        writer.start()
        time.sleep(10)
        has_advice = "depends on the removed nodes" in cluster.run_command("status", "--check").stdout
        cluster.stop_nodes(*removed_node_ids)
        stop_event.set()
        writer.join()
        cluster.run_command("recover", "--accept-data-loss")
        reply = cluster.call_until_result("measureDocuments", LAST_DOCUMENTS, 20)
        is_healthy = wait_until(lambda: cluster.get_verdict().get("health") == "HEALTHY", 40)
        cluster.run_command("status", "--check")
        log_event(f"{has_advice=} {is_healthy=} {reply=} write_count={len(document_ids)}")
        if not reply.get("byteCount"):
            return True, f"{reply=}"
        missing_ids = [document_id for document_id in document_ids if not measure_document(cluster, document_id)]
        return bool(missing_ids) or not is_healthy, f"{missing_ids=}"


run_check(check_advice)
