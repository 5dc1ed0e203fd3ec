"""Usage: check_rebuild.py RELEASE NODE_COUNT REPLICA_COUNT FAULT. The leader's result file is damaged under load, so it becomes a
follower that asks for a permit. FAULT affects the other followers that a quorum without it needs: none, slow:DELAY_MS, hang,
down, pause, flap (alternate 1.5 s of a hung disk and 0.1 s without), damage, or elections."""

import random
import signal
import sys
import time

sys.dont_write_bytecode = True
from counter_load import RESULT_FILE_SETTINGS, Cluster, CounterLoad, count_reopenings, damage_leader, find_leader_id, list_shard_files
from counter_load import log_event, prepare_result_files, restart_cluster, retry_records, run_check

FAULT_DURATION_S = 25
node_count, replica_count, fault = int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]


def check_rebuild(release, _):
    with Cluster(release, node_count, settings=RESULT_FILE_SETTINGS, init_options=["--replicas", str(replica_count)]) as cluster:
        cluster.start_cluster()
        records = prepare_result_files(cluster)
        load, leader_id = CounterLoad(cluster), find_leader_id(cluster)
        follower_ids = [node_id for node_id in cluster.node_ids if node_id != leader_id and list_shard_files(cluster, node_id, "results-")]
        faulty_ids, paused_processes = follower_ids[: replica_count // 2], {}
        for node_id in faulty_ids:
            if fault.startswith("slow") or fault == "hang":
                cluster.set_disk_fault(node_id, "hang 1" if fault == "hang" else fault.replace(":", " "))
            elif fault == "down":
                cluster.stop_nodes(node_id)
            elif fault == "pause":
                # The writers select their node from cluster.processes.
                paused_processes[node_id] = cluster.processes.pop(node_id)
                paused_processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(5)
        log_event(f"{leader_id=} {faulty_ids=}")
        start_time = time.monotonic()
        damage_leader(cluster, leader_id, records)
        while time.monotonic() < start_time + FAULT_DURATION_S:
            if fault == "flap":
                for line, duration_s in (("hang 1", 1.5), (None, 0.1)):
                    for node_id in faulty_ids:
                        cluster.set_disk_fault(node_id, line)
                    time.sleep(duration_s)
            elif fault in ("damage", "elections"):
                time.sleep(random.uniform(0, 1.5))
                victim_id = find_leader_id(cluster)
                if list_shard_files(cluster, victim_id, "results-") and victim_id != follower_ids[-1]:
                    damage_leader(cluster, victim_id, records)
                    time.sleep(random.uniform(0, 1.5))
                if fault == "elections":
                    process = cluster.processes[find_leader_id(cluster)]
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(0.5)
                    process.send_signal(signal.SIGCONT)
                time.sleep(2)
            else:
                time.sleep(0.5)
        log_event(f"during the fault: gaps={load.list_gaps(start_time)} reopenings={count_reopenings(cluster)} counts={load.counts}")
        start_time = time.monotonic()
        cluster.processes.update(paused_processes)
        for node_id in faulty_ids:
            cluster.set_disk_fault(node_id, None)
            cluster.processes[node_id].send_signal(signal.SIGCONT) if node_id in cluster.processes else cluster.start_node(node_id)
        time.sleep(6)
        is_healthy = cluster.wait_until_healthy(40)
        log_event(f"after the fault: gaps={load.list_gaps(start_time)} reopenings={count_reopenings(cluster)} {is_healthy=}")
        restart_cluster(cluster)
        has_resumed = load.wait_for_reply(40)
        missing_count = len(retry_records(cluster, records, 10))
        if not has_resumed:
            log_event(cluster.run_cli("status").stdout)
        load.stop_writers()
        has_failed = load.violations or missing_count or not (is_healthy and has_resumed)
        return has_failed, f"{is_healthy=} {has_resumed=} {missing_count=} {load.violations=}"


run_check(check_rebuild)
