"""Usage: check_abandonment.py RELEASE_DIRECTORY MODE. Two nodes of an up-to-date spare shard fail, and one is removed. Both return.

MODE is new (this release creates the cluster), or upgrade (release 0.4.0 creates the replicas, and the upgrade is finalized).
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "spares/lib"))
from spare_cluster import SpareCluster

# isort: split
from disk_fault_cluster import log_event, run_check, wait_until
from release_cluster import DOCUMENTS, RESERVED_NODE_IDS, get_old_release


def check_abandonment(release, _):
    is_upgrade = sys.argv[2] == "upgrade"
    with SpareCluster(get_old_release() if is_upgrade else release, {"electionTimeoutMs": 1000}) as cluster:

        def check_status(step):
            result = cluster.run_cli("status", "--check")
            file_names = {node_id: cluster.list_shard_files(node_id, shard_id) for node_id in RESERVED_NODE_IDS}
            log_event(f"{step}: exit_code={result.returncode} {result.stdout.split('NODE')[0].strip()} {file_names=}")
            return result.returncode

        cluster.start_cluster()
        shard_id = cluster.isolate_documents()
        if is_upgrade:
            cluster.release = release
            cluster.stop_nodes(*cluster.node_ids)
            cluster.start_cluster()
            cluster.require_command("upgrade", "finalize")
        cluster_file = cluster.config_directory / "cluster.json"
        original_content = cluster_file.read_text()
        cluster.undo_isolation()
        time.sleep(5)
        cluster.stop_nodes(4, 5)
        cluster.require_command("remove-node", "--node", 4, "--timeout", 60)
        check_status("after the removal")
        cluster.start_ready_nodes(5)
        wait_until(lambda: not cluster.list_shard_files(5, shard_id), 15)
        exit_codes = [check_status("after the return of node 5")]
        cluster.start_node(4)
        time.sleep(15)
        exit_codes.append(check_status("after the return of the removed node"))
        cluster_file.write_text(original_content)
        exit_codes.append(check_status("with the earlier cluster.json"))
        log_event([cluster.send_request(node_id, "GET", "/v1/admin/verdict") for node_id in cluster.node_ids])
        cluster.stop_nodes(4)
        reply = cluster.call_until_result("measureDocuments", DOCUMENTS)
        return any(exit_codes) or reply.get("byteCount") != 30, f"{exit_codes=} {reply=}"


run_check(check_abandonment)
