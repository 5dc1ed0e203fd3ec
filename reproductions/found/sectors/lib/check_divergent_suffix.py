"""Usage: check_divergent_suffix.py RELEASE CASE. A deposed leader has unreplicated entries, and only a replica with a damaged
checkpoint has the later commits. CASE is large (9 MB of them, and kills during the transfer) or immediate (a crash after the first)."""

import random
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from result_files import Cluster, damage_files, find_leader_id, increment_counter, list_shard_files, log_event, read_count
from result_files import require_condition, run_check, wait_until

is_large = sys.argv[2] == "large"


def block_peer_traffic(cluster, verdict):
    ports = ", ".join(cluster.format_host(node_id).split(":")[1] for node_id in cluster.node_ids)
    rules = ["add table inet cut", "add chain inet cut input { type filter hook input priority 0; }", "flush table inet cut"]
    rules += [f"add rule inet cut input tcp flags & rst == 0 tcp {field} {{ {ports} }} {verdict}" for field in ("sport", "dport")]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def log_positions(cluster):
    for node_id in cluster.processes:
        for status in cluster.list_replicas(node_id)[:1]:
            log_event(f"{node_id=} " + str({key: status["replica"].get(key) for key in ("role", "lastTerm", "lastIndex", "commitIndex")}))


def check_recovery(release, _):
    settings = {"logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 16 << 20, "electionTimeoutMs": 1000}
    with Cluster(release, settings=settings) as cluster:
        cluster.start_cluster()
        for _ in range(40):
            if not all(list_shard_files(cluster, node_id, "checkpoint") for node_id in cluster.node_ids):
                increment_counter(cluster, 20, 60_000)
        time.sleep(4)
        deposed_id = find_leader_id(cluster)
        block_peer_traffic(cluster, "meta length > 4000 drop")
        for _ in range(4):
            cluster.call_function(deposed_id, "incrementCounter", {"groupId": 2, "contentBytes": 8000}, timeout_s=0.1)
        log_positions(cluster)
        cluster.stop_nodes(deposed_id)
        block_peer_traffic(cluster, "reject with tcp reset")
        time.sleep(3)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        expected_count = increment_counter(cluster, 150 if is_large else 1, 60_000)
        emptied_id = find_leader_id(cluster)
        damaged_id = 3 - deposed_id - emptied_id
        cluster.stop_nodes(damaged_id, emptied_id)
        cluster.empty_data_directory(emptied_id)
        damage_files(list_shard_files(cluster, damaged_id, "rows-"))
        cluster.set_disk_fault(deposed_id, "slow 150" if is_large else None)
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        for _ in range(3 if is_large else 0):
            require_condition(wait_until(lambda: all(map(cluster.list_replicas, cluster.node_ids)), 60), "open replicas")
            time.sleep(random.uniform(1, 2.5))
            log_positions(cluster)
            cluster.stop_nodes(deposed_id)
            cluster.start_node(deposed_id)
        cluster.set_disk_fault(deposed_id, None)
        require_condition(wait_until(lambda: all(map(cluster.list_replicas, cluster.node_ids)), 60), "open replicas")
        time.sleep(8)
        log_positions(cluster)
        require_condition(wait_until(lambda: cluster.run_cli("recover", "--accept-data-loss").returncode == 0, 60), "a recovery")
        count = read_count(cluster, 30)
        uncommitted_count = cluster.call_until_result("readCounter", {"groupId": 2}).get("count")
        is_healthy = cluster.wait_until_healthy(30)
        return count != expected_count or not is_healthy, f"{count=} {expected_count=} {uncommitted_count=} {is_healthy=}"


run_check(check_recovery)
