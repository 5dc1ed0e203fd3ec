"""Usage: check_hung_follower.py RELEASE_DIRECTORY. A slow follower's disk hangs while a damaged follower is excluded from commits."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "permits/lib"))
from counter_load import RESULT_FILE_SETTINGS, Cluster, CounterLoad, count_reopenings, damage_leader, find_leader_id, log_event
from counter_load import prepare_result_files, require_condition, retry_records, run_check, wait_until

HANG_DURATION_S = 25


def check_hang(release, _):
    with Cluster(release, settings={**RESULT_FILE_SETTINGS, "electionTimeoutMs": 500}) as cluster:
        cluster.start_cluster()
        records = prepare_result_files(cluster)
        load, leader_id = CounterLoad(cluster), find_leader_id(cluster)
        slow_node_id = (leader_id + 1) % 3
        cluster.set_disk_fault(slow_node_id, "slow 3000")
        time.sleep(5)
        require_condition(find_leader_id(cluster) == leader_id, "an unchanged leader")
        start_time = time.monotonic()
        damage_leader(cluster, leader_id, records)
        time.sleep(2)
        require_condition(wait_until(lambda: time.monotonic() - load.reply_times[-1] > 1, 20, 0.05), "a stall")
        cluster.set_disk_fault(slow_node_id, "hang 1")
        log_event(f"{slow_node_id=} hangs at offset_s={time.monotonic() - start_time:.1f}")
        time.sleep(HANG_DURATION_S)
        log_event(f"{leader_id=} gaps={load.list_gaps(start_time)} {count_reopenings(cluster)}\n{cluster.run_cli('status').stdout}")
        start_time = time.monotonic()
        cluster.set_disk_fault(slow_node_id, None)
        has_resumed = load.wait_for_reply(20)
        time.sleep(5)
        is_healthy = cluster.wait_until_healthy(40)
        log_event(f"after the fault: gaps={load.list_gaps(start_time)} {count_reopenings(cluster)}")
        load.stop_writers()
        missing_count = len(retry_records(cluster, records, 10))
        has_failed = load.violations or missing_count or not (is_healthy and has_resumed)
        return has_failed, f"{is_healthy=} {has_resumed=} {missing_count=} {load.violations=}"


run_check(check_hang)
