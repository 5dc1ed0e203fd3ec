"""Usage: check_suffix_transfers.py RELEASE CASE [INITIAL_RELEASE]. Only a replica with a damaged checkpoint has the last commits.
CASE is large, restored, finalized or mixed. The last two start with INITIAL_RELEASE."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from scenarios import Cluster, damage_files, find_leader_id, increment_counter, list_shard_files, log_event, read_count
from scenarios import require_condition, run_check, wait_until

case_name = sys.argv[2]


def restart_node(cluster, node_id):
    cluster.stop_nodes(node_id)
    cluster.start_node(node_id)
    require_condition(cluster.wait_until_healthy(60), f"a healthy cluster after the restart of {node_id=}")


def check_transfer(release, _):
    initial_release = Path(sys.argv[3]) if len(sys.argv) > 3 else release
    settings = {"logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 16 << 20, "electionTimeoutMs": 800}
    with Cluster(initial_release, settings=settings) as cluster:
        cluster.start_cluster()
        damaged_id = find_leader_id(cluster)
        lagging_id, emptied_id = (damaged_id + 1) % 3, (damaged_id + 2) % 3
        for _ in range(30):
            if not all(list_shard_files(cluster, node_id, "checkpoint") for node_id in cluster.node_ids):
                increment_counter(cluster, 20, 60_000)
        cluster.release = release
        if case_name == "finalized":
            for node_id in cluster.node_ids:
                restart_node(cluster, node_id)
            log_event(cluster.run_cli("upgrade", "finalize").stdout)
        time.sleep(3)
        cluster.stop_nodes(lagging_id)
        if case_name == "restored":
            copy = cluster.copy_data_directory(lagging_id, "copy")
            cluster.start_node(lagging_id)
            require_condition(cluster.wait_until_healthy(60), "a healthy cluster after the copy")
            cluster.stop_nodes(lagging_id)
            cluster.restore_data_directory(lagging_id, copy)
        expected_count = increment_counter(cluster, 150 if case_name == "large" else 10, 60_000)
        cluster.stop_nodes(damaged_id, emptied_id)
        cluster.empty_data_directory(emptied_id)
        damage_files(list_shard_files(cluster, damaged_id, "rows-"))
        for node_id in cluster.node_ids:
            cluster.release = initial_release if case_name == "mixed" and node_id == lagging_id else release
            cluster.start_node(node_id)
        cluster.release = release
        require_condition(wait_until(lambda: all(map(cluster.list_replicas, cluster.node_ids)), 60), "open replicas")
        time.sleep(5)
        for _ in range(3):
            result = cluster.run_cli("recover", "--accept-data-loss")
            log_event(result.stdout[-500:])
            if result.returncode == 0:
                break
        count = read_count(cluster, 30)
        is_healthy = cluster.wait_until_healthy(30)
        log_event([line[:200] for node_id in cluster.node_ids for line in cluster.read_log(node_id).splitlines() if " ERROR " in line][:6])
        # Version 2 has no LogSuffix, so its commits are lost.
        return not is_healthy or (count != expected_count and case_name != "mixed"), f"{count=} {expected_count=} {is_healthy=}"


run_check(check_transfer)
