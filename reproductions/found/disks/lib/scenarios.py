"""Steps that the scenarios of this directory share."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "replicas/lib"))
from cluster import Cluster, log_event, require_condition, run_check, wait_until

__all__ = ["Cluster", "log_event", "require_condition", "run_check", "wait_until"]

SMALL_LOG_SETTINGS = {"logSegmentBytes": 1 << 16, "minCheckpointIntervalBytes": 1 << 16, "electionTimeoutMs": 800}


def increment_counter(cluster, call_count, content_bytes):
    """Returns the last count."""
    for _ in range(call_count):
        reply = cluster.call_until_result("incrementCounter", {"groupId": 1, "contentBytes": content_bytes})
        require_condition(reply.get("status") == "OK", f"an increment, not {reply}")
    return reply["count"]


def read_count(cluster, timeout_s):
    return cluster.call_until_result("readCounter", {"groupId": 1}, timeout_s).get("count")


def find_leader_id(cluster):
    return require_condition(wait_until(lambda: cluster.find_leader(0), 30), "a leader of shard_id=0")["nodeId"]


def list_shard_files(cluster, node_id, prefix):
    return sorted(cluster.get_data_directory(node_id).glob(f"**/shard-0/{prefix}*"))


def damage_files(paths):
    for path in require_condition(paths, "a file to damage"):
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"XX")


def restart_cluster(cluster):
    cluster.stop_nodes(*list(cluster.processes))
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)


def check_damage_repair(release, inject_fault, detect_fault, repair_wait_s=20, restart_timeout_s=70):
    """Returns (has_failed, message). inject_fault(cluster, leader_id) precedes detect_fault(cluster, leader_id)."""
    with Cluster(release, settings=SMALL_LOG_SETTINGS) as cluster:
        cluster.start_cluster()
        expected_count = increment_counter(cluster, 100, 10_000)
        time.sleep(4)
        # After a restart, only the files hold the results.
        restart_cluster(cluster)
        require_condition(cluster.wait_until_healthy(60), "a healthy cluster after the first restart")
        leader_id = find_leader_id(cluster)
        inject_fault(cluster, leader_id)
        detect_fault(cluster, leader_id)
        time.sleep(repair_wait_s)
        if (result := cluster.run_cli("status", "--check")).returncode != 0:
            return False, f"status reports the fault:\n{result.stdout}"
        warnings = [line[:230] for line in cluster.read_log(leader_id).splitlines() if "/shard-0" in line or "damaged" in line]
        log_event(f"status --check passes; node_id={leader_id} has logged {warnings[:3]}")
        restart_cluster(cluster)
        if (count := read_count(cluster, restart_timeout_s)) == expected_count:
            return False, f"the shard serves {count=} after a restart of all nodes"
        return True, f"{count=}, {restart_timeout_s} s after a restart of all nodes:\n{cluster.run_cli('status').stdout}"


def rebuild_follower(cluster, leader_id):
    follower_id = (leader_id + 1) % 3
    cluster.stop_nodes(follower_id)
    cluster.empty_data_directory(follower_id)
    cluster.start_node(follower_id)
    require_condition(cluster.wait_until_healthy(90), "a rebuilt follower")
