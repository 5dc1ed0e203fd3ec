#!/usr/bin/env python3
"""Usage: check_recover_selection.py RELEASE REPLICA_FAULT ARBITER_FAULT. Each fault is none, kill or restart. A demoted replica
returns after these faults. 'recover' must select the shard only if it does not resume by itself."""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/durability/lib"))
from cluster import Cluster, require_condition, run_check, wait_until

INCREMENT = {"groupId": 1, "contentBytes": 16}


def check_selection(release, _):
    with Cluster(release, 4, 1, {"electionTimeoutMs": 1000, "repairDelayMs": 600_000, "arbiterDelayMs": 2000}) as cluster:
        cluster.start_cluster()
        cluster.call_until_result("incrementCounter", INCREMENT)
        leader = require_condition(cluster.find_leader(0), "a leader")["replica"]
        replica_id, demoted_id = (follower["nodeId"] for follower in leader["followers"])
        paused_processes = {}

        def pause_node(node_id):
            paused_processes[node_id] = cluster.processes.pop(node_id)
            paused_processes[node_id].send_signal(signal.SIGSTOP)

        def list_arbiter_ids():
            return [
                node_id
                for node_id in list(cluster.processes)
                for replica in cluster.list_replicas(node_id)
                if replica["shardId"] == 0 and replica["replica"]["role"] == "ARBITER" and replica["replica"]["verified"]
            ]

        pause_node(demoted_id)
        arbiter_id = require_condition(wait_until(list_arbiter_ids, 30), "an arbiter")[0]
        time.sleep(3)
        cluster.call_until_result("incrementCounter", INCREMENT)
        pause_node(leader["leaderNodeId"])
        for node_id, fault in zip((replica_id, arbiter_id), sys.argv[2:4]):
            if fault != "none":
                cluster.stop_nodes(node_id)
            if fault == "restart":
                cluster.start_node(node_id)
        time.sleep(6)
        for node_id, process in paused_processes.items():
            cluster.processes[node_id] = process
            process.send_signal(signal.SIGCONT)
        outputs = [cluster.run_cli("recover", timeout_s=40).stdout for _ in range(2)]
        selections = ["Shard 0 is" in output for output in outputs]
        has_resumed = "status" in cluster.call_until_result("incrementCounter", INCREMENT, 12)
        return has_resumed and any(selections), f"selections={selections} has_resumed={has_resumed} {outputs}"


run_check(check_selection)
