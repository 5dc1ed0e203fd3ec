"""Usage: check_slow_learners.py RELEASE_DIRECTORY. A replica must be rebuilt, although each fsync of both candidates takes 11 s."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "follow-up/lib"))
from disk_fault_cluster import Cluster, log_event, require_condition, run_check, wait_until


def list_replica_node_ids(cluster):
    return [node_id for node_id in cluster.processes if any(replica["shardId"] == 0 for replica in cluster.list_replicas(node_id))]


def check_repair(release, _):
    with Cluster(release, 5, 1, {"electionTimeoutMs": 1000}) as cluster:
        cluster.start_cluster()
        node_ids = list_replica_node_ids(cluster)
        require_condition(len(node_ids) == 3, f"three replicas, not {node_ids=}")
        for node_id in set(cluster.node_ids) - set(node_ids):
            cluster.set_disk_fault(node_id, "slow 11000 /shard-0")
        cluster.stop_nodes(node_ids[-1])
        process = cluster.start_cli("remove-node", "--node", node_ids[-1], "--timeout", 330)
        while wait_until(lambda: process.poll() is not None, 20) is False:
            log_event([line for line in cluster.run_cli("status").stdout.splitlines() if line.startswith("0  ")][-1:])
        return process.returncode != 0, f"remove-node printed {process.communicate()[0]!r}"


run_check(check_repair)
