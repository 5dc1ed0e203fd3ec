"""Usage: check_markers.py RELEASE_DIRECTORY MODE. Lists the markers after ordinary operations, and checks `status` after each removal.

MODE is new (this release creates the cluster), or upgrade (a rolling upgrade from 0.4.0, a rollback, and a finalized upgrade).
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "spares/lib"))
from spare_cluster import SpareCluster

# isort: split
from disk_fault_cluster import log_event, require_condition, run_check, wait_until
from release_cluster import DOCUMENTS, RESERVED_NODE_IDS, get_old_release


def list_markers(cluster):
    markers = {
        node_id: sorted(
            path.name
            for kind in ["replica", "arbiter", "tombstone"]
            for path in cluster.get_data_directory(node_id).rglob(f"{kind}-[0-9]*")
        )
        for node_id in cluster.processes
    }
    log_event(markers)
    return [name for names in markers.values() for name in names]


def restart_nodes(cluster, node_ids, empties_disk=False):
    for node_id in node_ids:
        cluster.stop_nodes(node_id)
        if empties_disk:
            cluster.empty_data_directory(node_id)
        cluster.start_ready_nodes(node_id)
        require_condition(cluster.wait_until_healthy(60), f"a healthy cluster after the restart of {node_id=}")


def check_removal(cluster, node_id, problems):
    cluster.require_command("remove-node", "--node", node_id, "--timeout", 60)
    log_event(cluster.get_verdict())
    if cluster.run_command("status", "--check").returncode != 0:
        time.sleep(10)
        problems.append((node_id, cluster.get_verdict()))
    cluster.stop_nodes(node_id)
    list_markers(cluster)


def check_markers(release, _):
    is_upgrade, problems = sys.argv[2] == "upgrade", []
    with SpareCluster(get_old_release() if is_upgrade else release, {"electionTimeoutMs": 1000, "repairDelayMs": 60_000}) as cluster:
        cluster.start_cluster()
        if is_upgrade:
            cluster.release = release
            restart_nodes(cluster, cluster.node_ids)
        cluster.isolate_documents()
        cluster.start_ready_nodes(added_node_id := cluster.add_node())
        restart_nodes(cluster, [3], empties_disk=True)
        check_removal(cluster, 1, problems)
        if is_upgrade:
            problems += [name for name in list_markers(cluster) if name.endswith("-v3")]
            cluster.release = get_old_release()
            restart_nodes(cluster, [added_node_id, 3])
            cluster.release = release
            restart_nodes(cluster, [added_node_id, 3])
            cluster.require_command("upgrade", "finalize")
            restart_nodes(cluster, [2], empties_disk=True)
        cluster.undo_isolation()
        cluster.stop_nodes(*RESERVED_NODE_IDS)
        cluster.start_ready_nodes(*RESERVED_NODE_IDS)
        list_markers(cluster)
        check_removal(cluster, 4, problems)
        is_healthy = wait_until(lambda: cluster.get_verdict().get("health") == "HEALTHY", 20)
        reply = cluster.call_until_result("measureDocuments", DOCUMENTS)
        return bool(problems) or not is_healthy or reply.get("byteCount") != 30, f"{problems=} {is_healthy=} {reply=}"


run_check(check_markers)
