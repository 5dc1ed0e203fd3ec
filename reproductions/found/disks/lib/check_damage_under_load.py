"""Usage: check_damage_under_load.py RELEASE SEED DURATION_S. Damages a leader's files before a follower catches up, pauses
nodes during the repair, and empties running nodes. Each counter must rise by one with each request."""

import random
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from scenarios import SMALL_LOG_SETTINGS, Cluster, damage_files, find_leader_id, list_shard_files, log_event, restart_cluster, run_check

generator, duration_s = random.Random(int(sys.argv[2])), int(sys.argv[3])
counts, violations, is_stopped = {}, [], threading.Event()


def send_increments(cluster, group_id):
    counts[group_id] = 0
    while not is_stopped.is_set():
        reply = cluster.call_until_result("incrementCounter", {"groupId": group_id, "contentBytes": 5000}, 600)
        if reply.get("count") != counts[group_id] + 1 or not reply.get("consistent"):
            violations.append((group_id, counts[group_id], reply))
        counts[group_id] = reply.get("count", 0)
        time.sleep(0.02)


def inject_faults(cluster):
    leader_id = find_leader_id(cluster)
    if generator.random() < 0.3:
        log_event(f"emptying the running node_id={leader_id}")
        cluster.processes[leader_id].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        cluster.empty_data_directory(leader_id)
        cluster.processes[leader_id].send_signal(signal.SIGCONT)
        time.sleep(generator.uniform(0, 8))
        log_event(sorted(path.name for path in cluster.get_data_directory(leader_id).glob("agent/*")))
        cluster.stop_nodes(leader_id)
        cluster.start_node(leader_id)
        return
    follower_id = (leader_id + generator.choice([1, 2])) % 3
    cluster.stop_nodes(follower_id)
    time.sleep(4)
    cluster.processes[leader_id].send_signal(signal.SIGSTOP)
    paths = list_shard_files(cluster, leader_id, "results-")
    damage_files([min(paths, key=lambda path: path.stat().st_mtime)])
    cluster.processes[leader_id].send_signal(signal.SIGCONT)
    cluster.start_node(follower_id)
    for _ in range(2):
        time.sleep(generator.uniform(0.5, 2.5))
        process = cluster.processes[generator.randrange(3)]
        process.send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0, 2))
        process.send_signal(signal.SIGCONT)
    log_event(f"{leader_id=} {follower_id=} reopen_count={cluster.read_log(leader_id).count('will be reopened')} {counts=}")


def check_counters(release, _):
    with Cluster(release, settings=SMALL_LOG_SETTINGS) as cluster:
        cluster.start_cluster()
        for group_id in range(4):
            threading.Thread(target=send_increments, args=(cluster, group_id), daemon=True).start()
        time.sleep(4)
        restart_cluster(cluster)
        deadline = time.monotonic() + duration_s
        while cluster.wait_until_healthy(45):
            if time.monotonic() > deadline:
                is_stopped.set()
                return bool(violations), f"{counts=} {violations=}"
            inject_faults(cluster)
        return True, f"{violations=}\n{cluster.run_cli('status').stdout}"


run_check(check_counters)
