"""Runs history-check's fault scenario on release 0.4.0, with an upgrade, a rollback, a second upgrade and its finalization."""

import dataclasses
import http.client
import os
import resource
import shutil
import signal
import sys
import threading
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "history-check/harness"))
import faults
from cluster import Cluster, Environment, run_command, wait_until

RELEASE, PREVIOUS_RELEASE, JDK_DIRECTORY, OUTPUT_DIRECTORY = map(Path, sys.argv[1:5])
SEED = int(sys.argv[5])
NODE_COUNT = 4


class MixedCluster(Cluster):
    """Each node has its own release. Commands use environment.release_directory."""

    def __init__(self, environment, *arguments, **options):
        super().__init__(dataclasses.replace(environment), *arguments, **options)
        self.initial_release = environment.release_directory
        self.releases_by_node_id = {}

    def start_node(self, node_id):
        release = self.releases_by_node_id.get(node_id, self.initial_release)
        options = self.server_options.replace("/build/", "/build/current/") if release != self.initial_release else self.server_options
        with open(self.directory / f"node-{node_id}.log", "a") as log:
            print(f"--- starting {release}", file=log, flush=True)
            self.processes[node_id] = self.start_process(
                node_id,
                [release / "bin/hotshard", "server", "--config", self.config_directory / f"node-{node_id}"],
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={**os.environ, "HOTSHARD_SERVER_OPTS": options},
            )

    def is_restart_safe(self):
        return self.is_reported_healthy() and self.run_cli("status", "--check").returncode == 0

    def is_node_ready(self, node_id):
        connection = self.open_connection(node_id, 2)
        try:
            connection.request("GET", "/health/ready")
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()


class UpgradeInjector(faults.FaultInjector):
    def run_admin_command(self, *arguments, **history_fields):
        """Spaces the isolations, since status --check waits for each move."""
        is_successful = super().run_admin_command(*arguments, **history_fields)
        if arguments[0] == "isolate":
            self.stop_event.wait(12)
        return is_successful

    def require_condition(self, condition, message):
        is_met = wait_until(condition, 60)
        self.cluster.check_condition(is_met, message + ("" if is_met else "\n" + self.cluster.run_cli("status").stdout))
        if not is_met:
            self.stop_event.set()

    def inject_fault_series(self):
        network_faults = [self.partition_both_ways, self.partition_one_way, self.partition_partially, self.reset_connections]
        series = [self.random.choice(network_faults), self.random.choice([self.kill_node, self.pause_nodes])]
        for fault in self.random.sample(series, len(series)):
            self.cluster.log_event(fault.__name__)
            fault()
            self.counts[fault.__name__] += 1
            time.sleep(self.random.uniform(0.2, 1.5))

    def install_release(self, release):
        """Steps 2 to 4 of docs/operate/upgrades.md, with faults after each node."""
        cluster = self.cluster
        for node_id in self.random.sample(range(NODE_COUNT), NODE_COUNT):
            self.require_condition(cluster.is_restart_safe, "status --check exits with 0")
            if self.stop_event.is_set():
                return
            cluster.stop_node(node_id, signal.SIGTERM)
            cluster.releases_by_node_id[node_id] = release
            cluster.start_node(node_id)
            if self.random.random() < 0.5:
                self.partition_partially()
            self.require_condition(lambda: cluster.is_node_ready(node_id), f"{node_id=} is ready on {release}")
            self.inject_fault_series()

    def read_upgrade_status(self):
        output = self.cluster.run_cli("upgrade", "status").stdout
        self.cluster.log_event(output.strip())
        return output

    def inject_faults(self, duration_s, fault_kinds):
        cluster = self.cluster
        self.inject_fault_series()
        for release in (RELEASE, PREVIOUS_RELEASE, RELEASE):
            self.install_release(release)
            if self.stop_event.is_set():
                return
            cluster.environment.release_directory = RELEASE
            self.read_upgrade_status()
        self.require_condition(lambda: self.run_admin_command("upgrade", "finalize"), "upgrade finalize exits with 0")
        self.inject_fault_series()
        # The changelog forbids a deploy that changes a computed home while a node runs 0.4.0.
        deployer = threading.Thread(target=self.deploy_variants, daemon=True)
        deployer.start()
        super().inject_faults(duration_s, fault_kinds)
        self.stop_event.set()
        deployer.join()
        cluster.check_recovery()
        cluster.check_condition("The cluster version is 3." in self.read_upgrade_status(), "the cluster version is 3")


def run_check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run_command("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    build_directory, scenario_directory = OUTPUT_DIRECTORY / "build", OUTPUT_DIRECTORY / f"upgrade-{SEED}"
    for directory in (build_directory / "current", scenario_directory):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
    shutil.copy(build_directory / "base.jar", build_directory / "current")
    current_environment = Environment(RELEASE, JDK_DIRECTORY, RELEASE / "lib", build_directory / "current", build_directory / "current")
    faults.create_aot_cache(
        current_environment, "-XX:TieredStopAtLevel=1 -Xms160m -Xmn64m -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages"
    )
    faults.Cluster, faults.FaultInjector = MixedCluster, UpgradeInjector
    print(f"seed={SEED}")
    return faults.run_fault_scenario(
        Environment(PREVIOUS_RELEASE, JDK_DIRECTORY, PREVIOUS_RELEASE / "lib", build_directory, scenario_directory),
        seed=SEED,
        duration_s=20,
        node_count=NODE_COUNT,
        resize=0,
        deploy=0,
        faults="network+kill",
        electionTimeoutMs=500,
        burstCallsPerSecond=60,
        maxBurstSize=100,
        javaClientCount=4,
        namedLoopCount=4,
        sharedLoopCount=1,
        groupLoopCount=1,
        counterLoopCount=4,
        pairLoopCount=1,
        saleLoopCount=1,
    )


try:
    failures = run_check()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{'FAIL' if failures else 'PASS'}: seed={SEED} failure_count={len(failures)}")
sys.exit(bool(failures))
