"""Records client histories under random faults and administrative commands, and checks them."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import itertools
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from cluster import CLIENT_HOST_ID, Cluster, get_address, run_command, set_loopback, wait_until

SMALL_STORAGE_SETTINGS = {
    "logSegmentBytes": 1 << 18,
    "minCheckpointIntervalBytes": 1 << 20,
    "resultMemoryBytes": 1 << 20,
    "minUsableDiskBytes": 16 << 20,
    "balanceDelayMs": 1000,
    "repairDelayMs": 6000,
    "controlPollIntervalMs": 300,
}
HOT_PATH_SETTINGS = {"hotBorrowerRowsPerSecond": 50, "hotCallsPerSecond": 1000, "isolationDelayMs": 3000, "eventLoopCount": 3}


class SkippedFault(Exception):
    """The fault would exceed the documented fault model in the cluster's current state."""


class FaultInjector:
    """Stays within docs/guarantees.md: a data directory is altered only while status is healthy."""

    def __init__(self, cluster, seed, has_jar, recorder_input):
        self.recorder_input = recorder_input
        self.recorder_lock = threading.Lock()
        self.has_jar = has_jar
        self.has_altered_disk = False
        self.added_node_ids = []
        # Continuous moves keep the verdict DEGRADED, so they stop once a wait for health has lasted 10 s.
        self.toggle_deadline = math.inf
        self.cluster = cluster
        self.random = random.Random(seed)
        self.counts = collections.Counter()
        self.node_lock = threading.Lock()
        self.stop_event = threading.Event()

    def draw_nodes(self, count):
        node_ids = self.random.sample(sorted(self.cluster.processes), count)
        self.cluster.log_event(f"  {node_ids=}")
        return node_ids

    def sleep_randomly(self):
        time.sleep(self.random.choice([0.15, 0.25, 0.3, 0.4, 0.6, 1, 1.5, 4]))

    def restart_nodes(self, node_ids):
        if self.has_altered_disk and not self.require_health():
            return
        for node_id in node_ids:
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        for node_id in node_ids:
            self.cluster.stop_node(node_id)
        self.sleep_randomly()
        for node_id in node_ids:
            self.cluster.start_node(node_id)

    def kill_node(self):
        self.restart_nodes(self.draw_nodes(1))

    def kill_several_nodes(self):
        self.restart_nodes(self.draw_nodes(self.random.choice([2, len(self.cluster.processes)])))
        self.require_health()

    def pause_nodes(self, take_snapshot=False):
        for _ in range(3):
            [node_id] = self.draw_nodes(1)
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
            self.sleep_randomly()
            if take_snapshot:
                shutil.rmtree(self.cluster.directory / f"snapshot-{node_id}", ignore_errors=True)
                shutil.copytree(self.cluster.get_data_directory(node_id), self.cluster.directory / f"snapshot-{node_id}")
            self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    def block_links(self, links):
        for source_id, destination_id in links:
            self.cluster.block_link(source_id, destination_id)
        self.sleep_randomly()
        self.cluster.heal_network()

    def draw_cut_links(self):
        minority = self.draw_nodes(self.random.choice([1, 2]))
        others = set(self.cluster.processes) - set(minority) | set(self.random.choice([[], [CLIENT_HOST_ID]]))
        return list(itertools.product(minority, others))

    def partition_both_ways(self):
        links = self.draw_cut_links()
        self.block_links(links + [link[::-1] for link in links])

    def partition_one_way(self):
        direction = self.random.choice([1, -1])
        self.block_links([link[::direction] for link in self.draw_cut_links()])

    def partition_partially(self):
        links = list(itertools.permutations([*self.cluster.processes, CLIENT_HOST_ID], 2))
        self.block_links(self.random.sample(links, len(links) // 6))

    def drop_packets(self):
        """Drops a random share of the packets to two nodes."""
        addresses = ", ".join(map(get_address, self.draw_nodes(2)))
        run_command(
            "nft",
            f"table ip faults {{ chain forward {{ type filter hook forward priority 0; ip daddr {{ {addresses} }} "
            f"numgen random mod 100 < {self.random.choice([2, 10, 30])} drop; }}; }}",
        )
        time.sleep(3)
        run_command("nft", "delete table ip faults")

    def reset_connections(self):
        """Closes a node's established TCP connections from the other side, as a firewall does."""
        [node_id] = self.draw_nodes(1)
        rules = (
            f"table ip faults {{ chain forward {{ type filter hook forward priority 0; ip daddr {get_address(node_id)} meta l4proto tcp reject with tcp reset; "
            f"ip saddr {get_address(node_id)} meta l4proto tcp reject with tcp reset; }}; }}"
        )
        run_command("nft", rules)
        time.sleep(self.random.choice([0.02, 0.1, 0.5]))
        run_command("nft", "delete table ip faults")

    def lose_node_until_repair(self):
        if not self.cluster.wait_until_healthy(3):
            raise SkippedFault
        [node_id] = self.draw_nodes(1)
        process = self.cluster.processes[node_id]
        is_paused = self.random.random() < 0.5
        process.send_signal(signal.SIGSTOP) if is_paused else self.cluster.stop_node(node_id)
        time.sleep(self.random.uniform(6, 11))
        process.send_signal(signal.SIGCONT) if is_paused else self.cluster.start_node(node_id)

    @contextlib.contextmanager
    def disable_nodes(self, node_ids):
        """Kills, pauses or cuts off the nodes for the duration of the block, and yields the IDs of the other nodes."""
        mode = self.random.choice(["kill", "pause", "cut"])
        other_ids = sorted(set(self.cluster.processes) - set(node_ids))
        self.cluster.log_event(f"  {mode=} {node_ids=}")
        for node_id in node_ids:
            if mode == "kill":
                self.cluster.stop_node(node_id)
            elif mode == "pause":
                self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
            else:
                for other_id in [*other_ids, CLIENT_HOST_ID]:
                    self.cluster.block_link(node_id, other_id)
                    self.cluster.block_link(other_id, node_id)
        try:
            yield other_ids
        finally:
            self.cluster.log_event(f"  {node_ids=} return")
            self.cluster.heal_network()
            for node_id in node_ids:
                self.cluster.start_node(node_id) if mode == "kill" else self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    def list_unserved_shards(self, node_ids):
        statuses = [status for node_id in node_ids if (status := self.cluster.get_node_status(node_id))]
        shards = [shard for status in statuses for shard in status["shards"]]
        served_ids = {shard["shardId"] for shard in shards if shard["serving"] and shard["history"]["witnesses"]["state"] == "CHECKED"}
        return sorted({shard["shardId"] for shard in shards} - served_ids) if statuses else ["all"]

    def check_service(self, node_ids, reason):
        """Requires that each shard with a replica on node_ids serves at some time within 30 s."""
        unserved_ids = set(self.list_unserved_shards(node_ids))

        def update_unserved_ids():
            self.start_added_nodes()
            unserved_ids.intersection_update(self.list_unserved_shards(node_ids))
            return not unserved_ids

        start_time = time.monotonic()
        is_served = wait_until(update_unserved_ids, 30)
        self.cluster.check_condition(
            is_served,
            f"all shards serve {reason}, after {time.monotonic() - start_time:.1f} s"
            + ("" if is_served else f"; {unserved_ids=}\n" + self.cluster.run_cli("status").stdout),
        )

    def restart_during_outage(self):
        """Restarts one, two or all other nodes before, while or after arbiters take the votes of a lost node or zone."""
        if self.has_altered_disk and not self.require_health():
            return
        with self.disable_nodes(self.draw_zone() if self.random.random() < 0.5 else self.draw_nodes(1)) as other_ids:
            time.sleep(self.random.uniform(1.5, 7))
            node_ids = self.random.sample(other_ids, self.random.choice([1, 1, 2, len(other_ids)]))
            self.cluster.log_event(f"  restarts {node_ids=}")
            self.restart_nodes(node_ids)
            time.sleep(self.random.uniform(1, 9))

    def draw_zone(self):
        [node_id] = self.draw_nodes(1)
        zone_count = self.cluster.zone_count
        return [
            other_id
            for other_id in self.cluster.processes
            if other_id == node_id or (zone_count and other_id % zone_count == node_id % zone_count)
        ]

    def lose_zone(self):
        """Requires service without a zone, and then without a further node for which prepare-stop has returned."""
        if not self.require_health():
            return
        with self.disable_nodes(self.draw_zone()) as other_ids:
            time.sleep(3)
            self.check_service(other_ids, "without one zone")
            node_id = self.random.choice(other_ids)
            if self.run_admin_command("prepare-stop", "--node", node_id, "--timeout", 25):
                self.cluster.stop_node(node_id, self.random.choice([signal.SIGTERM, signal.SIGKILL]))
                self.check_service([other_id for other_id in other_ids if other_id != node_id], f"after prepare-stop of {node_id=}")
                self.cluster.start_node(node_id)
                self.sleep_randomly()

    def interrupt_replica_change(self):
        """Loses a node until its arbiters or its repair begin, and adds short faults while the replicas change and change back."""
        if self.has_altered_disk and not self.require_health():
            return
        with self.disable_nodes(self.draw_nodes(1)) as other_ids:
            time.sleep(self.random.choice([2, 6]) + self.random.random())
            for _ in range(3):
                self.pause_node(self.random.choice(other_ids))
        for _ in range(3):
            self.random.choice([self.pause_nodes, self.partition_partially, self.partition_both_ways, self.kill_node])()

    def overlap_outages(self):
        """Starts and ends outages of up to three nodes at random times, so that each interrupts the replica changes of the others. Then requires service."""
        if self.has_altered_disk and not self.require_health():
            return
        resumers_by_node_id = {}
        for _ in range(self.random.randint(4, 12)):
            if len(resumers_by_node_id) == 3 or (resumers_by_node_id and self.random.random() < 0.35):
                node_id = self.random.choice(list(resumers_by_node_id))
                self.cluster.log_event(f"  {node_id=} returns")
                resumers_by_node_id.pop(node_id)()
            else:
                node_id = self.random.choice(sorted(set(self.cluster.processes) - set(resumers_by_node_id)))
                process, is_paused = self.cluster.processes[node_id], self.random.random() < 0.5
                self.cluster.log_event(f"  {node_id=} {is_paused=}")
                process.send_signal(signal.SIGSTOP) if is_paused else self.cluster.stop_node(node_id)
                resumers_by_node_id[node_id] = (
                    functools.partial(process.send_signal, signal.SIGCONT)
                    if is_paused
                    else functools.partial(self.cluster.start_node, node_id)
                )
            time.sleep(self.random.choice([0.1, 0.5, 1, 1.5, 2.5, 4]) * self.random.uniform(0.7, 1.3))
        for resume_node in resumers_by_node_id.values():
            resume_node()
        wait_until(lambda: all(map(self.cluster.get_node_status, list(self.cluster.processes))), 30)
        self.check_service(list(self.cluster.processes), "once all nodes are back")

    def pause_node(self, node_id):
        self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        self.sleep_randomly()
        self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    def fill_disks(self):
        """Leaves no free block, so that writes fail with ENOSPC."""
        directories = [
            self.cluster.get_data_directory(node_id) for node_id in self.draw_nodes(self.random.choice([1, 2, len(self.cluster.processes)]))
        ]
        for directory in directories:
            while subprocess.run(
                ["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + 8192}", directory], capture_output=True
            ).returncode:
                time.sleep(0.01)
        self.sleep_randomly()
        for directory in directories:
            run_command("mount", "-o", "remount,size=1500m", directory)

    def start_added_nodes(self):
        while self.added_node_ids:
            self.cluster.provision_node(self.added_node_ids.pop())

    def require_health(self):
        self.toggle_deadline = time.monotonic() + 10
        is_healthy = self.cluster.wait_until_healthy(60)
        self.toggle_deadline = math.inf
        if not is_healthy:
            self.cluster.check_condition(
                False,
                f"status is healthy within timeout_s=60, with unstarted node_ids={self.added_node_ids}\n"
                + self.cluster.run_cli("status").stdout,
            )
            self.stop_event.set()
        self.has_altered_disk = False
        return not self.stop_event.is_set()

    def alter_data_directory(self, node_id, alter):
        if not self.cluster.wait_until_healthy(3):
            raise SkippedFault
        self.cluster.stop_node(node_id)
        alter(self.cluster.get_data_directory(node_id))
        self.has_altered_disk = True
        self.cluster.start_node(node_id)

    def empty_disk(self):
        [node_id] = self.draw_nodes(1)
        self.alter_data_directory(node_id, lambda _: self.cluster.clear_data_directory(node_id))

    def restore_disk(self):
        while not (
            node_ids := [node_id for node_id in list(self.cluster.processes) if (self.cluster.directory / f"snapshot-{node_id}").exists()]
        ):
            self.pause_nodes(True)
        node_id = self.random.choice(node_ids)
        self.cluster.log_event(f"  {node_id=}")

        def copy_snapshot(directory):
            self.cluster.clear_data_directory(node_id)
            shutil.copytree(self.cluster.directory / f"snapshot-{node_id}", directory, dirs_exist_ok=True)

        self.alter_data_directory(node_id, copy_snapshot)

    def damage_files(self):
        """Truncates, deletes or corrupts a random subset of all the files of one node."""

        def damage_directory(directory):
            probability = self.random.choice([0.03, 0.2, 1])
            mode = self.random.choice(["truncate", "truncate", "delete", "corrupt"])
            paths = [path for path in directory.rglob("*") if path.is_file() and path.stat().st_size and self.random.random() < probability]
            self.cluster.log_event(f"  {mode=} {probability=} file_count={len(paths)}")
            for path in paths:
                offset = self.random.randrange(path.stat().st_size)
                if mode == "truncate":
                    os.truncate(path, offset)
                elif mode == "delete":
                    path.unlink()
                else:
                    content = bytearray(path.read_bytes())
                    content[offset] ^= 0x10
                    path.write_bytes(content)

        self.alter_data_directory(self.draw_nodes(1)[0], damage_directory)

    def restart_gracefully(self):
        for node_id in self.draw_nodes(2):
            if self.require_health():
                self.cluster.stop_node(node_id, signal.SIGTERM)
                self.cluster.start_node(node_id)
                self.partition_partially()

    def inject_faults(self, duration_s, fault_kinds):
        faults_by_kind = {
            "network": [
                self.pause_nodes,
                self.pause_nodes,
                self.partition_both_ways,
                self.partition_one_way,
                self.partition_partially,
                self.reset_connections,
            ],
            "pause": [self.pause_nodes],
            "loss": [self.drop_packets],
            "kill": [self.kill_node, self.kill_node],
            "restart": [self.kill_several_nodes, self.restart_gracefully],
            "empty": [self.empty_disk],
            "damage": [self.restore_disk, self.damage_files],
            "repair": [self.lose_node_until_repair],
            "full": [self.fill_disks],
            "arbiter": [self.restart_during_outage, self.interrupt_replica_change],
            "zone": [self.lose_zone],
            "overlap": [self.overlap_outages],
        }
        faults = [fault for kind in fault_kinds.split("+") if kind != "none" for fault in faults_by_kind[kind]]
        if not faults:
            return time.sleep(duration_s)
        deadline = time.monotonic() + duration_s
        while True:
            for fault in self.random.sample(faults, len(faults)):
                if time.monotonic() > deadline or self.stop_event.wait(self.random.uniform(0.2, 2)):
                    return
                with self.node_lock:
                    self.cluster.log_event(fault.__name__)
                    try:
                        fault()
                        self.counts[fault.__name__] += 1
                    except SkippedFault:
                        self.cluster.log_event("  skipped, because status is not healthy")

    def run_admin_command(self, *arguments, **history_fields):
        """With history_fields, adds the command to the history. It is complete if it succeeded and named no unreached node."""
        start_fields = {"start": time.monotonic_ns(), "startMs": time.time_ns() // 10**6}
        result = self.cluster.run_cli(*arguments)
        if history_fields:
            line = {
                **history_fields,
                **start_fields,
                "end": time.monotonic_ns(),
                "endMs": time.time_ns() // 10**6,
                "isComplete": result.returncode == 0 and "unreachable" not in result.stderr,
                "output": result.stdout + result.stderr,
            }
            if deployed := re.search(r"as version (\d+)\.", result.stdout):
                statuses = [self.cluster.get_node_status(node_id, 5) for node_id in list(self.cluster.processes)]
                line["hasOutdatedNode"] = any(status is None or status["applicationVersion"] < int(deployed[1]) for status in statuses)
                line["confirmationNs"] = time.monotonic_ns() - line["end"]
            with self.recorder_lock:
                print(json.dumps(line), file=self.recorder_input, flush=True)
        self.counts[f"{arguments[0]}.{'failed' if result.returncode else 'completed'}"] += 1
        self.cluster.log_event(f"    {' '.join(map(str, arguments))[-60:]}: exit_code={result.returncode} {result.stderr.strip()[-200:]!r}")
        if result.returncode:
            # Commands that fail at once would otherwise take the CPU time of the starting nodes.
            time.sleep(3)
        return result.returncode == 0

    def isolate_partitions(self):
        partitions = 4 * ["event:5"] + [f"{kind}:{group}{offset}" for kind in ("event", "fan") for group in "123" for offset in "01"]
        if self.has_jar:
            partitions += (
                6 * ["counter:50"]
                + [f"counter:{index}" for index in range(8)]
                + [f'named:"n\u00e4me-{200 + index % 12}"' for index in range(16)]
            )
        while True:
            partition = random.choice(partitions)
            for options in ([], ["--undo"]):
                if self.stop_event.wait(1):
                    return
                self.run_admin_command("isolate", *options, partition, "--timeout", 15)

    def deploy_variants(self):
        """Alternates between the variants, by rollback or by deploy. After a failed command, the target of a rollback is not known."""
        build_directory, is_base_previous = self.cluster.environment.build_directory, True
        while not self.stop_event.wait(random.uniform(0.5, 5)):
            is_base_previous &= self.run_admin_command("deploy", build_directory / "appended.jar", command="deploy", variant=2)
            if self.stop_event.wait(random.uniform(0.5, 5)):
                return
            arguments = ["--rollback"] if is_base_previous and random.random() < 0.7 else ["--allow-removals", build_directory / "base.jar"]
            is_base_previous = self.run_admin_command("deploy", *arguments, command="deploy", variant=1)

    def pause_functions(self):
        for name in itertools.cycle(["updateNamedCounters", "runTimer", "updateComputedCounters", "updateCounters"]):
            if self.stop_event.wait(random.uniform(3, 10)):
                return
            self.run_admin_command("function", "pause", name, command="pause", target=name)
            time.sleep(random.uniform(0.5, 4))
            self.cluster.check_condition(
                wait_until(lambda: self.run_admin_command("function", "resume", name, command="resume", target=name), 240),
                f"function resume {name} succeeds",
            )

    def toggle_retention(self, retention_ms):
        """Raises and lowers resultRetentionMs, which must let no expired ID execute again."""
        for value in itertools.cycle([10 * retention_ms, retention_ms]):
            if self.stop_event.wait(random.uniform(4, 12)):
                return
            self.run_admin_command("settings", "set", f"resultRetentionMs={value}")

    def toggle_isolations(self):
        """Sends the requests of isolate and isolate --undo without waiting for their moves, as an interrupted command does."""
        partitions, isolated_partitions = (
            ["event:5", "counter:50", "fan:10000000", "counter:3", "event:10"][:: 1 if self.has_jar else 2],
            set(),
        )
        partitions += [f'named:"n\u00e4me-{200 + index}"' for index in range(2 * self.has_jar)]
        while not self.stop_event.wait(random.uniform(0.1, 1.5)):
            if time.monotonic() > self.toggle_deadline:
                continue
            partition = random.choice(partitions)
            name = "EndIsolation" if partition in isolated_partitions else "Isolate"
            if self.cluster.send_admin_command(random.choice(list(self.cluster.processes) or [0]), name, {"partition": partition}):
                isolated_partitions ^= {partition}
                self.counts[name] += 1

    def end_automatic_isolations(self):
        """Undoes each automatic isolation soon after it starts, so that the controller starts another."""
        while not self.stop_event.wait(4):
            for isolation in self.cluster.get_status().get("isolations", []):
                self.cluster.log_event(f"    {isolation=}")
                self.counts["automaticIsolation"] += 1
                self.run_admin_command("isolate", "--undo", isolation["partition"], "--timeout", 15)

    def replace_nodes(self):
        node_id = self.cluster.node_count
        while not self.stop_event.wait(5):
            if not self.run_admin_command("add-node", "--host", self.cluster.format_host(node_id)):
                continue
            self.added_node_ids.append(node_id)
            with self.node_lock:
                self.start_added_nodes()
            node_id += 1
            if self.stop_event.wait(15):
                return
            removed_id = random.choice(list(self.cluster.processes))
            while not self.stop_event.wait(1):
                if self.run_admin_command("remove-node", "--node", removed_id, "--timeout", 20):
                    with self.node_lock:
                        self.cluster.processes.pop(removed_id).kill()
                    break


def sample_status(cluster, stop_event, evidence):
    """Records which rarely active paths were active, and writes the replicas' states to replicas.log."""
    while not stop_event.wait(1.5):
        for node_id, process in list(cluster.processes.items()):
            status = cluster.get_node_status(node_id, 0.4)
            if status is None:
                continue
            evidence["max.shardId"] = max(
                [evidence["max.shardId"], *(shard["shardId"] for shard in status["shards"] if shard["shardId"] < 1_000_000)]
            )
            evidence["samplesWithRelays"] += bool(status["relayNodeIds"])
            for shard in status["shards"]:
                with open(cluster.directory / "replicas.log", "a") as log:
                    print(
                        time.strftime("%H:%M:%S"),
                        f"{node_id=}",
                        json.dumps({key: shard[key] for key in ("shardId", "serving", "replica", "history")}),
                        file=log,
                    )
                grants = shard["engine"]["earlyGrants"]
                for key in ("earlyGrantCount", "restoredLoanCount"):
                    evidence[f"max.{key}"] = max(evidence[f"max.{key}"], grants[key])
                evidence["max.rowMemoryBytes"] = max(evidence["max.rowMemoryBytes"], shard["rowMemoryBytes"])
                evidence["samplesWithFence"] += bool(grants["awaitedShardIds"])
                evidence["samplesWithHotPartition"] += bool(shard["engine"]["hotPartitions"])
                evidence["samplesWithWriteRefusal"] += bool(shard.get("writeRefusal"))
            try:
                evidence["samplesWithDecoder"] += any(
                    "decoder" in path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/comm")
                )
            except OSError:
                pass


def describe_unsettled_state(cluster):
    """Returns the rows that are lent, the calls that are parked, and the shards whose replicas differ in their row counts."""
    problems, row_counts = [], collections.defaultdict(set)
    for node_id in list(cluster.processes):
        status = cluster.get_node_status(node_id, 5)
        if status is None:
            problems.append(f"{node_id=} does not answer")
            continue
        problems += [f"{node_id=} {closed}" for closed in status["closedShards"]] + status["quarantines"]
        for shard in status["shards"]:
            row_counts[shard["shardId"]].add(shard["rowCount"])
            problems += [
                f"{node_id=} shard_id={shard['shardId']} {key}={shard['engine'][key]}"
                for key in ("queuedCallCount", "parkedCallCount", "lentRowCount", "borrowedRowCount", "unacknowledgedReturnCount")
                if shard["engine"][key]
            ]
    problems += [f"{shard_id=} has row_counts={counts}" for shard_id, counts in row_counts.items() if len(counts) > 1]
    status = cluster.get_status()
    # A zone is avoided for five minutes after its last fault.
    operations = [operation for operation in status.get("operations", []) if "out of zone" not in operation]
    return problems + [f"{operation=}" for operation in operations] + ["unhealthy"] * (not status["healthy"])


def raise_row_memory(cluster, row_memory_bytes):
    """Lets the refused requests complete."""
    node_ids = list(cluster.processes)
    for node_id in node_ids:
        cluster.stop_node(node_id)
        path = cluster.config_directory / f"node-{node_id}/node.json"
        config = json.loads(path.read_text())
        config["settings"]["rowMemoryBytes"] = row_memory_bytes
        path.write_text(json.dumps(config))
    for node_id in node_ids:
        cluster.start_node(node_id)


def summarize_logs(cluster):
    patterns = collections.Counter()
    for path in cluster.directory.glob("node-*.log"):
        for line in path.read_text(errors="replace").splitlines():
            if re.search(r"ERROR|Exception|Error\b", line) and not re.search(r"Failed call|Slow call|Connection (refused|reset)", line):
                patterns[re.sub(r"[0-9a-f-]{16,}|\d+", "N", line)[:230]] += 1
    for pattern, count in patterns.most_common(12):
        cluster.log_event(f"log: {count=} {pattern}")


def create_aot_cache(environment, jvm_options):
    """Returns the JVM option of an AOT cache, which shortens each start of a node. The first call trains it on one node."""
    path = environment.build_directory / "server.aot"
    if not path.exists():
        training_directory = environment.scenario_directory / "training"
        training_directory.mkdir()
        with Cluster(
            dataclasses.replace(environment, scenario_directory=training_directory),
            1,
            {"warmUpMs": 3000},
            server_options=f"{jvm_options} -XX:AOTCacheOutput={path}",
        ) as cluster:
            cluster.call_function(0, "depositFunds", {"fanId": 1, "amountCents": 1})
            cluster.stop_node(0, signal.SIGTERM)
    return f"-XX:AOTCache={path}"


def run_fault_scenario(
    environment,
    seed=1,
    duration_s=100,
    node_count=5,
    replica_count=3,
    shard_count=4,
    reserved_count=0,
    resize=1,
    isolate=1,
    tls=0,
    jar=1,
    deploy=1,
    pause=1,
    toggle_retention=0,
    zone_count=0,
    faults="network+loss+kill+restart+empty+repair+arbiter",
    controls=0,
    compiler_level=1,
    loopback=0,
    clock_offset_s=0,
    final_row_memory_bytes=0,
    **overrides,
):
    """An override whose key is in RECORDER_OPTIONS goes to the recorder, and any other is a node setting."""
    set_loopback(loopback)
    recorder_options = {"hasJar": jar, **{key: overrides.pop(key) for key in RECORDER_OPTIONS if key in overrides}}
    settings = {**SMALL_STORAGE_SETTINGS, **HOT_PATH_SETTINGS, "resultRetentionMs": 86_400_000, **overrides}
    settings = {key: value for key, value in settings.items() if value != "default"}
    history_file = environment.scenario_directory / "history.jsonl"
    evidence = collections.Counter()
    # Without C2, the restarts of many JVMs on few cores leave CPU time for the workload.
    jvm_options = f"-XX:TieredStopAtLevel={compiler_level} -Xms160m -Xmn64m -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages"
    jvm_options += " " + create_aot_cache(environment, jvm_options)
    with Cluster(
        environment,
        node_count,
        settings,
        ["--replicas", str(replica_count), "--shards", str(shard_count)],
        use_tmpfs="full" in faults,
        use_jar=jar,
        use_tls=tls,
        reserved_count=reserved_count,
        clock_offset_s=clock_offset_s,
        zone_count=zone_count,
        server_options=jvm_options,
    ) as cluster:
        with open(environment.scenario_directory / "recorder.log", "w") as recorder_log:
            recorder = cluster.start_java_client(
                "HistoryRecorder",
                environment.build_directory / "typescript/bridge.mjs",
                history_file,
                json.dumps(recorder_options),
                stdin=subprocess.PIPE,
                stderr=recorder_log,
            )
        time.sleep(6)
        injector = FaultInjector(cluster, seed, jar, recorder.stdin)
        targets = (
            [lambda: sample_status(cluster, injector.stop_event, evidence)]
            + [injector.isolate_partitions] * (isolate & 1)
            + [injector.toggle_isolations] * (isolate >> 1)
        )
        targets += [injector.end_automatic_isolations] * loopback + [injector.replace_nodes] * resize
        targets += [injector.deploy_variants] * (deploy & jar) + [injector.pause_functions] * (pause & jar)
        targets += [lambda: injector.toggle_retention(settings["resultRetentionMs"])] * toggle_retention
        threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in threads:
            thread.start()
        try:
            injector.inject_faults(duration_s, faults)
        finally:
            injector.stop_event.set()
        for thread in threads:
            thread.join()
        if final_row_memory_bytes and cluster.check_recovery():
            raise_row_memory(cluster, final_row_memory_bytes)
        cluster.check_recovery()
        recorder.stdin.close()
        cluster.check_condition(recorder.wait(300) == 0, "the recorder reads the final state")
        is_settled = wait_until(lambda: not describe_unsettled_state(cluster), 45, 1)
        cluster.check_condition(
            is_settled, f"nothing is lent, parked or in progress: {[] if is_settled else describe_unsettled_state(cluster)}"
        )
        if cluster.failures:
            (cluster.directory / "status.json").write_text(
                json.dumps([cluster.get_status(), *map(cluster.get_node_status, cluster.processes)], indent=1)
            )
        evidence["fileKinds"] = collections.Counter(
            re.sub(r"[0-9a-f]{8,}|\d+", "N", path.name)
            for path in cluster.config_directory.glob("node-*/data/shard-*/**/*")
            if path.is_file()
        )
        log_text = "".join(path.read_text(errors="replace") for path in cluster.directory.glob("node-*.log"))
        evidence["arbiterLogLineCount"] = log_text.lower().count("arbiter")
        evidence["electionCount"], evidence["moveCount"] = log_text.count("is led by this node"), log_text.count("Moved ")
        cluster.log_event(f"fault_counts={json.dumps(injector.counts)}")
        cluster.log_event(f"evidence={json.dumps(evidence)}")
        summarize_logs(cluster)
    command = [
        environment.build_directory / "checker",
        f"-retention-ms={settings['resultRetentionMs']}",
        *os.environ.get("CHECKER_OPTIONS", "").split(),
    ]
    command += ["-allow-cursor-expiry"] * ("changeRetentionMs" in settings or "full" in faults)
    result = subprocess.run([*command, history_file], capture_output=True, text=True)
    (cluster.directory / "verdict.json").write_text(result.stdout)
    verdict = json.loads(result.stdout or "{}")
    verdict.pop("coverage", None)
    cluster.check_condition(result.returncode == 0, f"the history is valid: {json.dumps(verdict)}{result.stderr[:2000]}")

    def check_negative_control(mutation):
        violations = json.loads(subprocess.run([*command, f"-mutate={mutation}", history_file], capture_output=True).stdout)["violations"]
        cluster.check_condition(
            NEGATIVE_CONTROLS[mutation] in violations, f"the checker reports {mutation=} as {NEGATIVE_CONTROLS[mutation]}: {violations}"
        )

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(check_negative_control, NEGATIVE_CONTROLS if controls else []))
    if not cluster.failures and not os.environ.get("KEEP_HISTORY"):
        history_file.unlink()
    return cluster.failures


NEGATIVE_CONTROLS = {
    "balance": "notLinearizable",
    "notApplied": "notLinearizable",
    "staleRead": "dependencyCycle",
    "retry": "retryAnswerDiffers",
    "timer": "timer",
    "wallet": "walletDiffers",
    "page": "orderNotListed",
    "holdTime": "notLinearizable",
    "lostCancellation": "notLinearizable",
    "idOrder": "claimIdOrder",
    "cancelledResult": "retryAnswerDiffers",
    "cancelledEffect": "effectWithoutCommit",
    "cancellationOutcome": "cancellationOutcome",
    "rejectedEffect": "effectWithoutCommit",
    "lostCommittedRejection": "effectLost",
    "computedTwice": "executedTwice",
    "staleMergedRead": "dependencyCycle",
    "staleWatch": "dependencyCycle",
    "watchOrder": "watchWentBack",
    "feedGap": "feedMissesRow",
    "feedDeletion": "feedCopyDiffers",
    "feedPartialCommit": "feedSplitsCommit",
    "feedRepetition": "feedRepeatsChange",
    "feedUncommitted": "uncommittedRead",
    "feedOrder": "feedOrder",
    "feedCommitId": "feedCommitIdDecreased",
    "refusedRetry": "retryRefusedAfterDeploy",
    "storedError": "storedErrorAndResult",
    "expiredExecution": "executedAfterExpiry",
    "feedVersion": "feedWentBack",
    "feedPhantom": "feedHasUncommittedRow",
    "feedTime": "feedTimeInFuture",
    "feedEnd": "feedNotCaughtUp",
    "feedError": "feedError",
    "feedSlice": "feedSlicesOverlap",
    "effectValues": "effectDiffers",
    "storedOutcome": "storedErrorOutcome",
    "unrequestedCancellation": "cancelledWithoutCancellation",
    "resultWithoutCall": "resultBeforeCall",
    "refusedFunction": "refusedAfterDeploy",
    "pausedEarly": "pausedAfterResume",
    "pausedTimer": "timerRanWhilePaused",
    "appendedField": "appendedFieldChanged",
    "variant": "wrongVariant",
    "pausedCall": "executedWhilePaused",
    "pausedRetry": "retryRefusedByPause",
}
RECORDER_OPTIONS = [
    "appendedLoopCount",
    "namedLoopCount",
    "sharedLoopCount",
    "cancelPercent",
    "javaClientCount",
    "groupLoopCount",
    "counterLoopCount",
    "pairLoopCount",
    "saleLoopCount",
    "spreadPercent",
    "maxBurstSize",
    "burstCallsPerSecond",
    "hotCounterCount",
    "timeoutSpreadMs",
    "largeLoopCount",
    "largeDelayMs",
    "oldIdPercent",
    "busyFanPercent",
    "maxIdAgeMs",
]
run_feature_scenario = functools.partial(
    run_fault_scenario,
    node_count=4,
    resize=0,
    saleLoopCount=0,
    pairLoopCount=0,
    groupLoopCount=1,
    counterLoopCount=2,
    namedLoopCount=24,
    faults="network+kill+empty",
)
SCENARIOS = {
    "controls": functools.partial(
        run_fault_scenario, duration_s=45, resize=0, isolate=0, faults="pause", burstCallsPerSecond=100, maxBurstSize=100, controls=1
    ),
    "faults": run_fault_scenario,
    "relays": functools.partial(
        run_fault_scenario, node_count=7, shard_count=3, javaClientCount=40, spreadPercent=70, relayFramesPerSecond=100
    ),
    "five_replicas": functools.partial(run_fault_scenario, node_count=6, replica_count=5, shard_count=3),
    "expiry": functools.partial(run_fault_scenario, resultRetentionMs=40_000, maxIdAgeMs=15_000),
    "features": run_feature_scenario,
    "short_retention": functools.partial(
        run_feature_scenario, resultRetentionMs=3000, maxIdAgeMs=3500, oldIdPercent=40, toggle_retention=1, pause=0
    ),
    "feed_reset": functools.partial(
        run_feature_scenario, changeRetentionMs=0, logSegmentBytes=1 << 16, minCheckpointIntervalBytes=1 << 17, isolate=3, pause=0
    ),
    "zones": functools.partial(run_fault_scenario, node_count=6, zone_count=3, shard_count=3, resize=0, faults="zone+arbiter+pause"),
    "replica_changes": functools.partial(run_fault_scenario, isolate=2, faults="arbiter+repair+empty+kill"),
    "overlapping_outages": functools.partial(
        run_feature_scenario,
        node_count=6,
        shard_count=8,
        isolate=2,
        deploy=0,
        pause=0,
        faults="overlap",
        namedLoopCount=2,
        sharedLoopCount=1,
        appendedLoopCount=0,
        groupLoopCount=0,
        arbiterDelayMs=500,
        repairDelayMs=2500,
        balanceDelayMs=500,
    ),
    "large_rows": functools.partial(
        run_fault_scenario,
        largeLoopCount=6,
        saleLoopCount=1,
        pairLoopCount=1,
        burstCallsPerSecond=300,
        isolate=2,
        logSegmentBytes="default",
        minCheckpointIntervalBytes=32 << 20,
        resultMemoryBytes=16 << 20,
    ),
    "automatic_isolation": functools.partial(
        run_fault_scenario,
        node_count=7,
        reserved_count=3,
        shard_count=3,
        isolate=0,
        resize=0,
        loopback=1,
        jar=0,
        faults="pause+kill",
        eventLoopCount=1,
        saleLoopCount=3,
        burstCallsPerSecond=1200,
        relayFramesPerSecond=1_000_000,
    ),
}
