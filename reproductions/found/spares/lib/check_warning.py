"""Usage: check_warning.py RELEASE_DIRECTORY. A controller of release 0.4.0 abandons a shard while the other nodes run this release.

The outdated replica of node 5 must be reported, and the advice of status must end the warning.
"""

import shutil
import time

from spare_cluster import SpareCluster

# isort: split
from disk_fault_cluster import log_event, run_check, wait_until
from release_cluster import DOCUMENTS, GENERAL_NODE_IDS, RESERVED_NODE_IDS, get_old_release


def check_warning(release, _):
    with SpareCluster(get_old_release(), {"electionTimeoutMs": 1000, "repairDelayMs": 5000}) as cluster:
        cluster.releases_by_node_id = dict.fromkeys([0, *RESERVED_NODE_IDS], release)
        cluster.start_cluster()
        shard_id = cluster.isolate_documents()
        cluster.stop_nodes(5)
        cluster.undo_isolation()
        cluster.stop_nodes(4)
        cluster.require_command("remove-node", "--node", 4, "--timeout", 40)
        cluster.release = release
        cluster.start_ready_nodes(5)
        for node_id in GENERAL_NODE_IDS[1:]:
            cluster.stop_nodes(node_id)
            cluster.start_ready_nodes(node_id)
        cluster.wait_until_healthy(30)
        cluster.run_command("upgrade", "finalize")
        time.sleep(3)
        cluster.run_command("status", "--check")
        for node_id in [3, 5]:
            if cluster.list_shard_files(node_id, shard_id):
                log_event(f"{node_id=} keeps {cluster.list_shard_files(node_id, shard_id)}")
                cluster.stop_nodes(node_id)
                shutil.rmtree(cluster.get_data_directory(node_id) / f"shard-{shard_id}")
                cluster.start_ready_nodes(node_id)
        is_healthy = wait_until(lambda: cluster.get_verdict().get("health") == "HEALTHY", 30)
        cluster.run_command("status")
        reply = cluster.call_until_result("measureDocuments", DOCUMENTS)
        return not is_healthy or reply.get("byteCount") != 30, f"{is_healthy=} {reply=}"


run_check(check_warning)
