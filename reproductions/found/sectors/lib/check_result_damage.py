"""Usage: check_result_damage.py RELEASE CASE [INITIAL_RELEASE]. CASE is one, two, all, eio or none: the replicas with a faulty
result file. With INITIAL_RELEASE, the cluster stays at that release's version."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from result_files import SMALL_LOG_SETTINGS, Cluster, damage_files, find_leader_id, list_shard_files, log_event, log_state, read_count
from result_files import record_increments, require_condition, restart_cluster, retry_records, run_check

case_name = sys.argv[2]


def check_damage(release, _):
    with Cluster(Path(sys.argv[3]) if len(sys.argv) > 3 else release, settings=SMALL_LOG_SETTINGS) as cluster:
        cluster.start_cluster()
        records = record_increments(cluster, 100, 10_000)
        time.sleep(3)
        cluster.release = release
        restart_cluster(cluster)
        require_condition(cluster.wait_until_healthy(90), "a healthy cluster after the restart")
        time.sleep(2)
        leader_id = find_leader_id(cluster)
        for offset in range({"one": 1, "two": 2, "none": 0}.get(case_name, 3)):
            node_id = (leader_id + offset) % 3
            paths = sorted(list_shard_files(cluster, node_id, "results-"), key=lambda path: int(path.name.split("-")[1]))
            log_event([(path.name, path.stat().st_size) for path in paths])
            if case_name == "eio":
                cluster.set_disk_fault(node_id, "read_error 100 shard-0/results-")
            else:
                damage_files([paths[offset * (len(paths) - 1) // 2]])
        log_event(f"unanswered_count={len(retry_records(cluster, records, 25))}")
        for _ in range(4):
            time.sleep(3)
            log_event(f"count={read_count(cluster, 3)} {cluster.get_verdict().get('health')}")
        log_state(cluster)
        for node_id in cluster.node_ids:
            cluster.set_disk_fault(node_id, None)
        log_event(f"is_healthy={cluster.wait_until_healthy(20)} unanswered_count={len(retry_records(cluster, records, 8))}")
        restart_cluster(cluster)
        count = read_count(cluster, 35)
        log_state(cluster)
        return count != 100, f"{count=}"


run_check(check_damage)
