"""Usage: check_upgrade.py RELEASE_DIRECTORY. An abandonment waits for a leader of release 0.4.0, and a rolling upgrade ends the wait.

All nodes then return to release 0.4.0, including one with an outdated replica.
"""

from spare_cluster import DIRECTORY_SHARD_ID, SpareCluster

# isort: split
from disk_fault_cluster import log_event, require_condition, run_check, wait_until
from release_cluster import DOCUMENTS, GENERAL_NODE_IDS, USER_ID, get_old_release


def check_upgrade(release, _):
    with SpareCluster(get_old_release(), {"electionTimeoutMs": 1000, "repairDelayMs": 5000}) as cluster:
        cluster.releases_by_node_id = dict.fromkeys(cluster.node_ids[1:], release)
        cluster.start_cluster()
        shard_id = cluster.isolate_documents()
        cluster.stop_nodes(5)
        cluster.undo_isolation()
        cluster.stop_nodes(4)
        log_event([cluster.find_leader(other_id)["nodeId"] for other_id in [0, DIRECTORY_SHARD_ID]])
        cluster.release = release
        cluster.run_command("remove-node", "--node", 4, "--timeout", 12)
        cluster.run_command("status")
        cluster.run_command("prepare-stop", "--node", 0, "--timeout", 10)
        cluster.stop_nodes(0)
        cluster.start_ready_nodes(0)
        cluster.require_command("remove-node", "--node", 4, "--timeout", 40)

        cluster.release, cluster.releases_by_node_id = get_old_release(), {}
        cluster.run_command("status")
        cluster.start_ready_nodes(5)
        for node_id in [*GENERAL_NODE_IDS, 3]:
            require_condition(cluster.wait_until_healthy(30), "a healthy cluster")
            cluster.stop_nodes(node_id)
            cluster.start_ready_nodes(node_id)
        wait_until(lambda: not cluster.list_shard_files(5, shard_id), 10)
        file_names = cluster.list_shard_files(5, shard_id)
        exit_code = cluster.run_command("isolate", f"user:{USER_ID}").returncode
        reply = cluster.call_until_result("measureDocuments", DOCUMENTS)
        return bool(file_names) or exit_code != 0 or reply.get("byteCount") != 30, f"{file_names=} {exit_code=} {reply=}"


run_check(check_upgrade)
