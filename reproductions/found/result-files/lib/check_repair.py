"""Usage: check_repair.py RELEASE NODE_COUNT listed|unlisted FAULT stopped|running [INITIAL_RELEASE].

FAULT is damage, damage-all, eio:PERCENT:DURATION_S:PATH_PART on all nodes, or eio-leader with the same fields.
With `stopped`, a follower is down during the fault.
With INITIAL_RELEASE, the cluster stays at that release's version. A writer checks every count throughout."""

import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sectors/lib"))
from result_files import Cluster, create_request_id, damage_files, find_leader_id, increment_counter, list_result_files, list_shard_files
from result_files import log_event, log_state, read_count, require_condition, restart_cluster, retry_records, run_check, send_requests
from result_files import wait_until

SETTINGS = {"resultMemoryBytes": 1 << 20, "logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 8 << 20, "electionTimeoutMs": 1500}
node_count, listing, fault, follower_state = int(sys.argv[2]), *sys.argv[3:6]


def get_checkpoint_times(cluster):
    return [max((path.stat().st_mtime for path in list_shard_files(cluster, node_id, "rows")), default=0) for node_id in cluster.node_ids]


def force_checkpoints(cluster):
    """Returns whether every replica has written a rows file."""
    start_time = time.time()
    increment_counter(cluster, 250, 60_000)
    return wait_until(lambda: min(get_checkpoint_times(cluster)) > start_time, 15)


def write_counts(cluster, counts, stop_event):
    while not stop_event.wait(0.05):
        counts.append(cluster.call_until_result("incrementCounter", {"groupId": 99, "contentBytes": 1}, 150).get("count"))


def check_repair(release, _):
    with Cluster(Path(sys.argv[6]) if len(sys.argv) > 6 else release, node_count, settings=SETTINGS) as cluster:
        cluster.start_cluster()
        if cluster.release != release:
            cluster.release = release
            restart_cluster(cluster)
            require_condition(cluster.wait_until_healthy(90), "a healthy cluster after the upgrade")
        if listing == "unlisted":
            require_condition(force_checkpoints(cluster), "a first checkpoint")
        old_paths = {path for node_id in cluster.node_ids for path in list_result_files(cluster, node_id)}
        requests = [(create_request_id(), {"groupId": 2 + index % 50, "contentBytes": 1}) for index in range(26_000)]
        replies = send_requests(cluster, requests, find_leader_id(cluster))
        records = [(*request, reply) for request, reply in zip(requests, replies) if "status" in reply][:6000:4]
        if listing == "listed":
            require_condition(force_checkpoints(cluster), "a checkpoint that lists the results")
        leader_id = find_leader_id(cluster)
        if follower_state == "stopped":
            cluster.stop_nodes((leader_id + 1) % node_count)
        expected_count = increment_counter(cluster, 5, 1)
        counts, stop_event = [], threading.Event()
        writer = threading.Thread(target=write_counts, args=(cluster, counts, stop_event))
        writer.start()
        duration_s = 15
        for node_id in [leader_id] if fault == "damage" or fault.startswith("eio-leader") else list(cluster.processes):
            paths = [path for path in list_result_files(cluster, node_id) if path not in old_paths]
            log_event(f"{node_id=} {[(path.name, path.stat().st_size) for path in paths]}")
            if fault.startswith("eio"):
                _, percent, duration_s, path_part = fault.split(":")
                cluster.set_disk_fault(node_id, f"read_error {percent} {path_part}")
            else:
                damage_files(paths[:2])
        deadline = time.monotonic() + int(duration_s)
        while time.monotonic() < deadline:
            missing_count = sum(len(retry_records(cluster, records[offset::12], 1)) for offset in range(12) if time.monotonic() < deadline)
            log_event(f"{missing_count=} write_count={len(counts)}")
        log_state(cluster)
        for node_id in cluster.node_ids:
            cluster.set_disk_fault(node_id, None)
            if node_id not in cluster.processes:
                cluster.start_node(node_id)
        is_healthy = cluster.wait_until_healthy(40)
        log_state(cluster)
        if not is_healthy:
            stop_event.set()
            return True, "the cluster is unhealthy 40 s after the fault"
        missing_count = len(retry_records(cluster, records, 15))
        has_checkpoints = force_checkpoints(cluster)
        stop_event.set()
        writer.join()
        time.sleep(2)
        restart_cluster(cluster)
        count = read_count(cluster, 30)
        log_state(cluster)
        is_sequential = counts == list(range(1, len(counts) + 1))
        is_correct = is_sequential and count == expected_count + 250 and not retry_records(cluster, records, 10)
        return missing_count or not (is_correct and has_checkpoints), f"{missing_count=} {has_checkpoints=} {is_sequential=} {is_correct=}"


run_check(check_repair)
