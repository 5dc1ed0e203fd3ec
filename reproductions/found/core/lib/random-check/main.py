"""Usage: main.py RELEASE_DIRECTORY OUTPUT_DIRECTORY [KEY=VALUE]...   Needs private network, mount and PID namespaces.

A key that starts with "check." goes to QueueChecker, and one that starts with "set." is a node setting.
"""

import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import cluster as cluster_module
import faults
from cluster import Cluster, Environment, run_command, wait_until

release_directory, output_directory = Path(sys.argv[1]), Path(sys.argv[2])
options = dict(pair.split("=") for pair in sys.argv[3:])
source_directory = Path(__file__).resolve().parent
jdk_directory = Path(subprocess.check_output([release_directory / "scripts/find-jdk"], text=True).strip())
build_directory, scenario_directory = output_directory / "build", output_directory / f"run-{options.get('seed', 1)}"
shutil.rmtree(scenario_directory, ignore_errors=True)
scenario_directory.mkdir(parents=True)
class_directory = build_directory / "base/classes"
(class_directory / "META-INF/services").mkdir(parents=True, exist_ok=True)
(class_directory / "META-INF/services/io.hotshard.api.Application").write_text("promisecheck.QueueApplication\n")
run_command(
    jdk_directory / "bin/javac",
    "-proc:none",
    "-cp",
    f"{release_directory}/lib/*",
    "-d",
    class_directory,
    source_directory / "QueueApplication.java",
)
run_command(jdk_directory / "bin/jar", "cf", build_directory / "base.jar", "-C", class_directory, ".")
run_command(
    jdk_directory / "bin/javac",
    "-proc:none",
    "-cp",
    f"{release_directory}/lib/*:{class_directory}",
    "-d",
    build_directory / "clients",
    source_directory / "QueueChecker.java",
)
run_command("ip", "link", "set", "lo", "up")
Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
cluster_module.set_loopback(int(options.get("loopback", 0)))


class SkewedCluster(Cluster):
    def set_clock_offset(self, node_id, offset_s):
        path = self.directory / f"clock-{node_id}"
        path.with_suffix(".new").write_text(f"{offset_s:+.3f}\n")
        path.with_suffix(".new").rename(path)

    def start_process(self, host_id, command, **keywords):
        if "clocks" in options and host_id != cluster_module.CLIENT_HOST_ID:
            if not (self.directory / f"clock-{host_id}").exists():
                self.set_clock_offset(host_id, 0)
            keywords["env"].update(
                LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1",
                FAKETIME_TIMESTAMP_FILE=str(self.directory / f"clock-{host_id}"),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
        return super().start_process(host_id, command, **keywords)


def step_clocks():
    """clocks=skew keeps each clock within skew_s. clocks=A+B+... steps the clock of node 1 among those offsets in seconds."""
    while not injector.stop_event.wait(random.uniform(2, 8)):
        if options["clocks"] == "fixed":
            cluster.set_clock_offset(1, float(options["skew_s"]))
        elif options["clocks"] == "skew":
            for node_id in range(cluster.node_count):
                cluster.set_clock_offset(node_id, random.uniform(-1, 1) * float(options.get("skew_s", 0.45)))
        else:
            offset_s = float(random.choice(options["clocks"].split("+")))
            cluster.log_event(f"  clock {offset_s=}")
            cluster.set_clock_offset(1, offset_s)


def toggle_isolations():
    isolated_partitions = set()
    while not injector.stop_event.wait(random.uniform(0.1, 1.5)):
        partition = random.choice((cluster.config_directory / "sites.txt").read_text().split())
        name = "EndIsolation" if partition in isolated_partitions else "Isolate"
        if time.monotonic() < injector.toggle_deadline and cluster.send_admin_command(
            random.choice(list(cluster.processes) or [0]), name, {"partition": partition}
        ):
            isolated_partitions ^= {partition}


def cut_leaders():
    """Cuts leaders off from their followers only, so that their early grants still reach other shards."""
    while not injector.stop_event.wait(random.uniform(0.5, 1.5)):
        replicas = [
            (node_id, shard)
            for node_id in list(cluster.processes)
            for shard in (cluster.get_node_status(node_id) or {"shards": []})["shards"]
        ]
        for key in ("earlyGrantCount", "restoredLoanCount"):
            evidence[key] = max([evidence.get(key, 0), *(shard["engine"]["earlyGrants"][key] for _, shard in replicas)])
        leaders = [(node_id, shard["shardId"]) for node_id, shard in replicas if shard["serving"] and shard["shardId"] < 1_000_000]
        for leader_id, shard_id in random.sample(leaders, min(len(leaders), random.choice([1, 1, 2]))):
            for node_id in {node_id for node_id, shard in replicas if shard["shardId"] == shard_id} - {leader_id}:
                cluster.block_link(leader_id, node_id)
            time.sleep(random.uniform(0, 0.5))
        time.sleep(random.uniform(0.4, 1))
        cluster.heal_network()


def select_options(prefix):
    return {key.removeprefix(prefix): value for key, value in options.items() if key.startswith(prefix)}


evidence = {}
settings = {
    **faults.SMALL_STORAGE_SETTINGS,
    "eventLoopCount": 1,
    "electionTimeoutMs": 400,
    "logSegmentBytes": 1 << 20,
    "minCheckpointIntervalBytes": 4 << 20,
    **select_options("set."),
}
jvm_options = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xms160m -Xmn64m -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages " + " ".join(
    ["-ea"] * int(options.get("assertions", 0))
)
jvm_options += f" -Xmx{options.get('heap_mib', 1000)}m"
environment = Environment(release_directory, jdk_directory, release_directory / "lib", build_directory, scenario_directory)
with SkewedCluster(
    environment,
    int(options.get("node_count", 4)),
    settings,
    ["--shards", options.get("shard_count", "4"), "--replicas", options.get("replica_count", "3")],
    server_options=jvm_options,
    use_tmpfs="full" in options.get("faults", ""),
    reserved_count=int(options.get("reserved_count", 0)),
) as cluster:
    checker = cluster.start_java_client(
        "QueueChecker", *(f"{key}={value}" for key, value in select_options("check.").items()), stdin=subprocess.PIPE
    )
    injector = faults.FaultInjector(cluster, int(options.get("seed", 1)), True, None)
    time.sleep(3)
    for target in (
        [step_clocks] * ("clocks" in options)
        + [cut_leaders] * int(options.get("leader_cuts", 0))
        + [toggle_isolations] * int(options.get("moves", 0))
        + [injector.replace_nodes] * int(options.get("resize", 0))
    ):
        threading.Thread(target=target, daemon=True).start()
    injector.inject_faults(int(options.get("duration_s", 30)), options.get("faults", "none"))
    injector.stop_event.set()
    cluster.check_recovery()
    checker.stdin.close()
    cluster.check_condition(checker.wait(200) == 0, "the history is valid")
    cluster.check_condition(
        wait_until(lambda: not faults.describe_unsettled_state(cluster), 30, 1),
        f"nothing is lent or parked: {faults.describe_unsettled_state(cluster)}",
    )
    faults.summarize_logs(cluster)
    log_text = "".join(path.read_text(errors="replace") for path in cluster.directory.glob("node-*.log"))
    cluster.log_event(f"election_count={log_text.count('is led by this node')} move_count={log_text.count('Moved ')} {evidence=}")
sys.exit(bool(cluster.failures))
