#!/usr/bin/env python3
"""Damages a replica and an arbiter while a third replica is down, and checks that no read misses an acknowledged write.

Usage: check_damaged_arbiter.py RELEASE_DIRECTORY empty|restore both|replica|none kill|pause [--intact-first]
The second option names what is damaged; "none" damages the replica of a shard that gets no arbiter.
The third is the fault of the first replica. The output shows which operator steps the shard needs.
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/durability/lib"))
from cluster import Cluster, log_event, require_condition, run_check, wait_until

INCREMENT = {"groupId": 1, "contentBytes": 16}


def check_damage(release, damage, target, fault, resumes_intact_first=False):
    settings = {"electionTimeoutMs": 1000, "repairDelayMs": 600_000, "arbiterDelayMs": 600_000 if target == "none" else 2000}
    with Cluster(release, 5, 1, settings) as cluster:
        cluster.start_cluster()
        acknowledged_count = 0
        stale_replies = []
        paused_processes = {}

        def increment_counter():
            nonlocal acknowledged_count
            for _ in range(20):
                reply = cluster.call_until_result("incrementCounter", INCREMENT)
                require_condition(reply.get("status") == "OK", f"a result: {reply}")
                acknowledged_count += 1

        def pause_node(node_id):
            paused_processes[node_id] = cluster.processes.pop(node_id)
            paused_processes[node_id].send_signal(signal.SIGSTOP)

        def resume_node(node_id):
            cluster.processes[node_id] = paused_processes.pop(node_id)
            cluster.processes[node_id].send_signal(signal.SIGCONT)

        def probe_shard(phase, timeout_s=10):
            reply = cluster.call_until_result("readCounter", {"groupId": 1}, timeout_s)
            log_event(f"{phase}: acknowledged_count={acknowledged_count}, reply={str(reply)[:120]}")
            if "status" in reply and reply["count"] < acknowledged_count:
                stale_replies.append((phase, reply))
            return "status" in reply

        def run_command(*arguments):
            result = cluster.run_cli(*arguments, timeout_s=25)
            log_event(f"{arguments}: exit_code={result.returncode}\n{result.stdout}")

        def find_arbiter():
            for node_id in list(cluster.processes):
                for replica in cluster.list_replicas(node_id):
                    if replica["shardId"] == 0 and replica["replica"]["role"] == "ARBITER" and replica["replica"]["verified"]:
                        return [node_id]

        increment_counter()
        leader = require_condition(cluster.find_leader(0), "a leader")["replica"]
        intact_id = leader["leaderNodeId"]
        replica_id, down_id = (follower["nodeId"] for follower in leader["followers"])
        cluster.stop_nodes(down_id) if fault == "kill" else pause_node(down_id)
        arbiter_ids = [] if target == "none" else require_condition(wait_until(find_arbiter, 30), "an arbiter")
        time.sleep(3)
        damaged_ids = [replica_id, *(arbiter_ids if target == "both" else [])]
        log_event(f"intact_id={intact_id}, down_id={down_id}, damaged_ids={damaged_ids}, {cluster.find_leader(0)['replica']['membership']}")
        copies = {}
        for node_id in damaged_ids:
            pause_node(node_id)
            copies[node_id] = cluster.copy_data_directory(node_id, f"copy-{node_id}")
            resume_node(node_id)
        increment_counter()

        pause_node(intact_id)
        cluster.stop_nodes(*damaged_ids)
        for node_id in damaged_ids:
            cluster.empty_data_directory(node_id) if damage == "empty" else cluster.restore_data_directory(node_id, copies[node_id])
            cluster.start_node(node_id)
        probe_shard("the only current replica is paused", 8)
        if resumes_intact_first:
            resume_node(intact_id)
            if probe_shard("the current replica runs, and the first is still down", 15):
                return bool(stale_replies), f"no operator; stale_replies={stale_replies}"
            run_command("status")
        cluster.start_node(down_id) if fault == "kill" else resume_node(down_id)
        if intact_id in paused_processes:
            probe_shard("the first replica is back, and the only current one is paused", 10)
            resume_node(intact_id)
        step = "no operator"
        if not probe_shard("all nodes run", 15):
            run_command("status")
            step = "--destroyed-nodes"
            run_command("recover", "--destroyed-nodes", ",".join(map(str, damaged_ids)))
            if not probe_shard(step):
                step = "--accept-data-loss"
                run_command("recover", step)
                if not probe_shard(step):
                    run_command("recover", step, "--shard", 0)
                    return True, f"'recover {step}' did not resume the shard; with --shard, is_serving={probe_shard('--shard')}"
        increment_counter()
        probe_shard("further writes")
        return bool(stale_replies), f"{step}; stale_replies={stale_replies}"


if __name__ == "__main__":
    run_check(lambda release, _: check_damage(release, *sys.argv[2:5], "--intact-first" in sys.argv))
