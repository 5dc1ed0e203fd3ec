"""Usage: check_links.py RELEASE [OPTION=VALUE]... PHASE...   Needs root, nftables and a private network namespace.

A phase is FAULT[+FAULT]...@DURATION_S, and a fault is KIND:TARGET[:VALUE]. TARGET is L for the leader of shard 0, F or G for one of its
followers, or A for all nodes. KIND is link (kbit/s toward the node), pause, kill, restart, empty, or a fault of
disk_faults.c with commas between its fields.
Each writer's counts must be consecutive, a retry must return its first result, and the cluster must be healthy after each phase."""

import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sectors/lib"))
from result_files import BASE_PORT, Cluster, create_request_id, find_leader_id, log_event, require_condition, restart_cluster, run_check

BASE_GROUP_ID = 61000
OPTIONS = {"node_count": 3, "shard_count": 1, "preload_mb": 0, "bulk_kb": 0, "content_bytes": 2000, "writer_count": 6}
SETTINGS = {"resultMemoryBytes": 1 << 20, "logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 8 << 20, "electionTimeoutMs": 800}
for key, value in (argument.split("=") for argument in sys.argv[2:] if "=" in argument):
    (OPTIONS if key in OPTIONS else SETTINGS)[key] = int(value)
PHASES = [argument for argument in sys.argv[2:] if "@" in argument]


def run_tc(command):
    subprocess.run(["tc", *command.split()], check=True, capture_output=True)


class ClassifiedCluster(Cluster):
    """The packets for a node's peer connections have the traffic class of its ID plus 1. Its group ID identifies those that it dials."""

    def start_cluster(self):
        ports = ",".join(str(BASE_PORT + 2 * node_id) for node_id in self.node_ids)
        rules = ["add table ip links", "add chain ip links output { type filter hook output priority 0; }"]
        for node_id in self.node_ids:
            for rule in (
                f"meta skgid {BASE_GROUP_ID + node_id} tcp dport {{ {ports} }} ct mark set {node_id + 1}",
                f'ct mark {node_id + 1} ct direction reply meta priority set "1:{node_id + 1}"',
                f'tcp dport {BASE_PORT + 2 * node_id} meta priority set "1:{node_id + 1}"',
            ):
                rules.append(f"add rule ip links output {rule}")
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
        super().start_cluster()

    def start_node(self, node_id):
        group_id = os.getgid()
        os.setgid(BASE_GROUP_ID + node_id)
        super().start_node(node_id)
        os.setgid(group_id)


class Workload:
    def __init__(self, cluster):
        self.cluster, self.stop_event, self.violations = cluster, threading.Event(), []
        self.node_ids = list(cluster.node_ids)
        self.records_by_group_id = {group_id: [] for group_id in range(1, OPTIONS["writer_count"] + 1)}
        self.bulk_count = 0
        targets = [(self.write_counts, group_id) for group_id in self.records_by_group_id] + [(self.repeat_requests,)]
        targets += [(self.write_slots, group_id) for group_id in range(200, 204) if OPTIONS["bulk_kb"]]
        self.threads = [threading.Thread(target=target, args=arguments, daemon=True) for target, *arguments in targets]
        for thread in self.threads:
            thread.start()

    def call_function(self, name, arguments, request_id):
        """Returns None if the workload stops before a result."""
        while not self.stop_event.is_set():
            reply = self.cluster.call_function(random.choice(self.node_ids), name, arguments, request_id, 2)
            if "status" in reply:
                return reply
            if reply.get("error") not in ("SOCKET_ERROR", "OVERLOADED", "UNAVAILABLE", "TIMEOUT"):
                self.violations.append(f"{name} {arguments} returned {reply}")
            time.sleep(0.05)

    def write_counts(self, group_id):
        records, arguments = self.records_by_group_id[group_id], {"groupId": group_id, "contentBytes": OPTIONS["content_bytes"]}
        while reply := self.call_function("incrementCounter", arguments, request_id := create_request_id()):
            records.append((request_id, arguments, reply["count"], time.monotonic()))
            if reply["count"] != len(records) or not reply["consistent"]:
                self.violations.append(f"{group_id=} expected_count={len(records)} {reply=}")
            time.sleep(0.005)

    def write_slots(self, group_id):
        arguments = {"groupId": group_id, "firstKey": 0, "rowCount": OPTIONS["bulk_kb"] // 10, "contentBytes": 10_000}
        while self.call_function("putSlots", arguments, create_request_id()):
            self.bulk_count += 1
            time.sleep(0.3)

    def repeat_requests(self):
        while not self.stop_event.wait(0.02):
            if records := random.choice(list(self.records_by_group_id.values())):
                request_id, arguments, count, _ = random.choice(records)
                min_count = len(records)
                node_id = random.choice(self.node_ids)
                if (reply := self.cluster.call_function(node_id, "incrementCounter", arguments, request_id, 1)).get(
                    "count", count
                ) != count:
                    self.violations.append(f"a retry with {count=} returned {reply}")
                reply = self.cluster.call_function(node_id, "readCounter", {"groupId": arguments["groupId"]}, None, 1)
                if reply.get("count", min_count) < min_count or not reply.get("consistent", True):
                    self.violations.append(f"a read with {min_count=} returned {reply}")

    def describe_progress(self, start_time):
        write_count, max_gap_s = 0, 0
        for records in self.records_by_group_id.values():
            times = [start_time, *(record[3] for record in records if record[3] > start_time), time.monotonic()]
            write_count += len(times) - 2
            max_gap_s = max(max_gap_s, *(later - earlier for earlier, later in zip(times, times[1:])))
        leader = self.cluster.find_leader(0)
        return f"{write_count=} {max_gap_s=:.1f} bulk_count={self.bulk_count} term={leader and leader['replica']['term']}"


def inject_fault(cluster, kind, node_id, value):
    if kind == "link":
        run_tc(f"class add dev lo parent 1: classid 1:{node_id + 1} htb rate {value}kbit")
    elif kind == "pause":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    elif kind in ("kill", "restart", "empty"):
        cluster.stop_nodes(node_id)
        if kind == "empty":
            cluster.empty_data_directory(node_id)
        if kind != "kill":
            cluster.start_node(node_id)
    else:
        cluster.set_disk_fault(node_id, f"{kind} {value.replace(',', ' ')}")


def run_phase(cluster, workload, phase):
    """Returns whether the cluster is healthy afterwards."""
    faults, duration_s = phase.split("@")
    leader_id = find_leader_id(cluster)
    follower_ids = [i for i in cluster.node_ids if i != leader_id and any(replica["shardId"] == 0 for replica in cluster.list_replicas(i))]
    node_ids_by_target = {"L": [leader_id], "F": follower_ids[:1], "G": follower_ids[1:2], "A": cluster.node_ids}
    run_tc("qdisc add dev lo root handle 1: htb")
    start_time = time.monotonic()
    for kind, target, value, *_ in (fault.split(":") + [""] for fault in faults.split("+")):
        for node_id in node_ids_by_target[target]:
            if kind in ("pause", "kill", "link", "empty") and target in "FG":
                workload.node_ids = [other_id for other_id in workload.node_ids if other_id != node_id]
            inject_fault(cluster, kind, node_id, value)
    time.sleep(int(duration_s))
    statistics = subprocess.check_output("tc -s class show dev lo".split(), text=True)
    log_event(f"throttled_bytes={re.findall(r'Sent ([0-9]+)', statistics)}")
    run_tc("qdisc del dev lo root")
    for node_id in cluster.node_ids:
        cluster.set_disk_fault(node_id, None)
        cluster.processes[node_id].send_signal(signal.SIGCONT) if node_id in cluster.processes else cluster.start_node(node_id)
    log_event(f"{phase} {leader_id=}: {workload.describe_progress(start_time)}")
    workload.node_ids, start_time = list(cluster.node_ids), time.monotonic()
    is_healthy = cluster.wait_until_healthy(60)
    log_event(f"  {is_healthy=} after {time.monotonic() - start_time:.1f} s: {workload.describe_progress(start_time)}")
    workload.violations += [f"{node_id=} has exited" for node_id, process in cluster.processes.items() if process.poll() is not None]
    return is_healthy


def check_phases(release, _):
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    with ClassifiedCluster(release, OPTIONS["node_count"], OPTIONS["shard_count"], SETTINGS) as cluster:
        cluster.start_cluster()
        for index in range(OPTIONS["preload_mb"] // 2):
            arguments = {"groupId": 100 + index % 50, "firstKey": 2000 * index, "rowCount": 2000, "contentBytes": 1000}
            require_condition(cluster.call_until_result("putSlots", arguments).get("status") == "OK", "a preloaded range")
        workload = Workload(cluster)
        for phase in PHASES:
            if not run_phase(cluster, workload, phase):
                return True, f"the cluster is unhealthy 60 s after {phase=}:\n{cluster.run_cli('status').stdout}"
        workload.stop_event.set()
        for thread in workload.threads:
            thread.join()
        restart_cluster(cluster)
        for group_id, records in workload.records_by_group_id.items():
            reply = cluster.call_until_result("readCounter", {"groupId": group_id}, 60)
            if reply.get("count") not in (len(records), len(records) + 1) or not reply["consistent"]:
                return True, f"after a restart, {group_id=} with acknowledged_count={len(records)} has {reply=}"
        if OPTIONS["preload_mb"]:
            status_lines = cluster.run_cli("status").stdout.splitlines()
            log_event("\n".join(status_lines[-OPTIONS["shard_count"] - 2 :]))
        return bool(workload.violations), f"violations={workload.violations[:5]}"


run_check(check_phases)
