"""Usage: check_rollback.py RELEASE_DIRECTORY. After an unproven abandonment, all nodes return to release 0.4.0."""

from release_cluster import DOCUMENTS, GENERAL_NODE_IDS, USER_ID, ReleaseCluster, get_old_release

# isort: split
from disk_fault_cluster import require_condition, run_check, wait_until


def check_rollback(release, _):
    with ReleaseCluster(get_old_release(), {"electionTimeoutMs": 1000}) as cluster:
        cluster.release = release
        cluster.start_cluster()
        cluster.isolate_documents()
        cluster.stop_nodes(5)
        require_condition(cluster.run_command("isolate", "--undo", f"user:{USER_ID}").returncode == 0, "an undone isolation")
        cluster.stop_nodes(4, *GENERAL_NODE_IDS)
        for node_id in GENERAL_NODE_IDS:
            cluster.start_node(node_id)
        require_condition(wait_until(lambda: all(map(cluster.is_ready, GENERAL_NODE_IDS)), 60), "ready general nodes")
        require_condition(cluster.run_command("remove-node", "--node", 4, "--timeout", 80).returncode == 0, "a removed node")
        cluster.start_node(5)
        require_condition(cluster.wait_until_healthy(60), "a healthy cluster")

        cluster.release = get_old_release()
        for node_id in list(cluster.processes):
            cluster.stop_nodes(node_id)
            cluster.start_node(node_id)
            require_condition(wait_until(lambda node_id=node_id: cluster.is_ready(node_id), 60), f"a ready {node_id=}")
        is_healthy = cluster.wait_until_healthy(30)
        exit_code = cluster.run_command("isolate", f"user:{USER_ID}").returncode
        reply = cluster.call_until_result("measureDocuments", DOCUMENTS)
        return not is_healthy or exit_code != 0 or reply.get("byteCount") != 30, f"{is_healthy=} {exit_code=} {reply=}"


run_check(check_rollback)
