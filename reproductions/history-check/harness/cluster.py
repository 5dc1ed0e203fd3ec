"""A Hotshard cluster with one network namespace per node. The calling process's private namespace is the router."""

import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

PORT = 26000
CLIENT_HOST_ID = 100
uses_loopback = False


@dataclass
class Environment:
    release_directory: Path
    jdk_directory: Path
    library_directory: Path
    build_directory: Path
    scenario_directory: Path


def run_command(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True)


def get_address(host_id):
    return f"127.0.{host_id}.2" if uses_loopback else f"10.77.{host_id}.2"


def set_loopback(value):
    """On loopback addresses a node reports its own CPU use and not the machine's, which automatic isolation needs. Links cannot be cut."""
    global uses_loopback
    uses_loopback = value


def create_request_id():
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def wait_until(condition, timeout_s, interval_s=0.3):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


class Cluster:
    def __init__(
        self,
        environment,
        node_count,
        settings=None,
        init_options=(),
        use_tmpfs=False,
        use_jar=True,
        server_options="",
        use_tls=False,
        reserved_count=0,
        clock_offset_s=0,
        zone_count=0,
    ):
        self.zone_count = zone_count
        self.clock_offset_s = clock_offset_s
        self.use_tls = use_tls
        self.reserved_count = reserved_count
        self.environment = environment
        self.directory = environment.scenario_directory
        self.config_directory = self.directory / "config"
        self.use_tmpfs = use_tmpfs
        self.server_options = server_options
        self.processes = {}
        self.child_processes = []
        self.mount_points = []
        self.host_ids = []
        self.blocked_links = []
        self.failures = []
        self.start_time = time.monotonic()
        self.node_count = node_count
        self.init_options = [*init_options, *(["--application", environment.build_directory / "base.jar"] if use_jar else [])]
        for key, value in {"warmUpMs": 0, "rowMemoryBytes": 3 << 30, **(settings or {})}.items():
            self.init_options += ["--set", f"{key}={value}"]

    def __enter__(self):
        try:
            addresses = [self.format_host(node_id) for node_id in range(self.node_count)]
            hosts = ",".join(addresses[: self.node_count - self.reserved_count])
            if self.reserved_count:
                self.init_options += ["--reserved-hosts", ",".join(addresses[-self.reserved_count :])]
            subprocess.run(
                [
                    self.environment.release_directory / "bin/hotshard",
                    "init",
                    "--directory",
                    self.config_directory,
                    "--hosts",
                    hosts,
                    *([] if self.use_tls else ["--transport", "plaintext"]),
                    *self.init_options,
                ],
                check=True,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL if self.node_count == 1 else None,
            )
            self.token = json.loads((self.config_directory / "client.json").read_text())["token"]
            self.admin_token = json.loads((self.config_directory / "cluster.json").read_text())["adminToken"]
            self.tls_context = ssl.create_default_context(cafile=self.config_directory / "ca.crt") if self.use_tls else None
            self.create_host(CLIENT_HOST_ID)
            for node_id in range(self.node_count):
                self.provision_node(node_id)
            if not self.wait_until_healthy(90):
                raise RuntimeError("the new cluster is not healthy after timeout_s=90")
            self.start_time = time.monotonic()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.child_processes:
            process.kill()
            process.wait()
        self.heal_network()
        for host_id in self.host_ids:
            run_command("ip", "link", "delete", f"host{host_id}")
        for mount_point in self.mount_points:
            run_command("umount", "--lazy", mount_point)
        for path in [
            *([] if self.failures and os.environ.get("KEEP_DATA") else self.config_directory.glob("node-*/data")),
            *self.directory.glob("snapshot-*"),
        ]:
            shutil.rmtree(path)

    def format_host(self, node_id):
        return f"{get_address(node_id)}:{PORT}" + (f"/zone{node_id % self.zone_count}" if self.zone_count else "")

    def log_event(self, message):
        print(f"[{time.strftime('%H:%M:%S')} {time.monotonic() - self.start_time:6.1f}] {message}")

    def check_condition(self, condition, message):
        self.log_event(("pass: " if condition else "FAIL: ") + message)
        if not condition:
            self.failures.append(message)

    def create_host(self, host_id):
        if uses_loopback:
            return
        namespace = self.directory / f"netns-{host_id}"
        namespace.touch()
        run_command("unshare", f"--net={namespace}", "true")
        self.mount_points.append(namespace)
        run_command(
            "ip", "link", "add", f"host{host_id}", "mtu", 60000, "type", "veth", "peer", "name", "eth0", "mtu", 60000, "netns", namespace
        )
        self.host_ids.append(host_id)
        run_command("ip", "address", "add", f"10.77.{host_id}.1/24", "dev", f"host{host_id}")
        run_command("ip", "link", "set", f"host{host_id}", "up")
        for command in (
            "link set lo up",
            f"address add {get_address(host_id)}/24 dev eth0",
            "link set eth0 up",
            f"route add default via 10.77.{host_id}.1",
        ):
            run_command("nsenter", f"--net={namespace}", "ip", *command.split())

    def start_process(self, host_id, command, **options):
        process = subprocess.Popen(
            [*([] if uses_loopback else ["nsenter", f"--net={self.directory}/netns-{host_id}"]), *map(str, command)], **options
        )
        self.child_processes.append(process)
        return process

    def get_data_directory(self, node_id):
        return self.config_directory / f"node-{node_id}/data"

    def provision_node(self, node_id):
        self.create_host(node_id)
        if self.use_tmpfs:
            self.get_data_directory(node_id).mkdir(exist_ok=True)
            run_command("mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", self.get_data_directory(node_id))
            self.mount_points.append(self.get_data_directory(node_id))
        self.start_node(node_id)

    def start_node(self, node_id):
        clock_variables = (
            {
                "LD_PRELOAD": os.environ["FAKETIME_LIBRARY"],
                "FAKETIME": f"+{self.clock_offset_s}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
            if self.clock_offset_s and node_id == 1
            else {}
        )
        with open(self.directory / f"node-{node_id}.log", "a") as log:
            self.processes[node_id] = self.start_process(
                node_id,
                [self.environment.release_directory / "bin/hotshard", "server", "--config", self.config_directory / f"node-{node_id}"],
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={**os.environ, **clock_variables, "HOTSHARD_SERVER_OPTS": self.server_options},
            )

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        process = self.processes.pop(node_id)
        if process.poll() is not None:
            self.check_condition(False, f"node_id={node_id} exited without a signal; exit_code={process.returncode}")
        process.send_signal(signal_number)
        process.wait(60)

    def clear_data_directory(self, node_id):
        run_command("find", self.get_data_directory(node_id), "-mindepth", 1, "-delete")

    def block_link(self, source_id, destination_id):
        """Silently drops the packets from source_id to destination_id."""
        if (source_id, destination_id) not in self.blocked_links:
            run_command("ip", "rule", "add", "from", get_address(source_id), "to", get_address(destination_id), "blackhole")
            self.blocked_links.append((source_id, destination_id))

    def heal_network(self):
        while self.blocked_links:
            source_id, destination_id = self.blocked_links.pop()
            run_command("ip", "rule", "delete", "from", get_address(source_id), "to", get_address(destination_id), "blackhole")

    def run_cli(self, *arguments, timeout_s=90):
        command = [
            self.environment.release_directory / "bin/hotshard",
            *map(str, arguments),
            "--cluster",
            self.config_directory / "cluster.json",
        ]
        # A class data archive reduces the CPU time of each command's JVM.
        options = f"-XX:+AutoCreateSharedArchive -XX:SharedArchiveFile={self.environment.build_directory}/cli.jsa -Xlog:disable"
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, env={**os.environ, "HOTSHARD_OPTS": options})
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"the command exceeded timeout_s={timeout_s}")

    def get_status(self):
        return json.loads(self.run_cli("status", "--json").stdout or '{"healthy": false}')

    def locate_partition(self, partition):
        return json.loads(self.run_cli("locate", partition, "--json").stdout)

    def wait_until_healthy(self, timeout_s):
        def is_ready():
            if not self.is_reported_healthy():
                return False
            status = self.get_status()
            return status["healthy"] and not any(node["warmingUp"] for node in status["nodes"])

        return wait_until(is_ready, timeout_s)

    def is_reported_healthy(self):
        """Asks a random node for its verdict, which costs far less CPU time than the status command."""
        connection = self.open_connection(random.choice(list(self.processes)), 2)
        try:
            connection.request("GET", "/health")
            return json.loads(connection.getresponse().read()).get("health") in ("HEALTHY", "WARNING")
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()

    def check_recovery(self, timeout_s=60):
        exited_node_ids = [node_id for node_id, process in self.processes.items() if process.poll() is not None]
        self.check_condition(not exited_node_ids, f"no node exits; exited_node_ids={exited_node_ids}")
        healthy = self.wait_until_healthy(0 if exited_node_ids else timeout_s)
        self.check_condition(healthy, "status is healthy" + ("" if healthy else "\n" + self.run_cli("status").stdout))
        return healthy

    def open_connection(self, node_id, timeout_s):
        if self.use_tls:
            return http.client.HTTPSConnection(get_address(node_id), PORT + 1, timeout=timeout_s, context=self.tls_context)
        return http.client.HTTPConnection(get_address(node_id), PORT + 1, timeout=timeout_s)

    def get_node_status(self, node_id, timeout_s=1):
        """Returns None if the node does not answer."""
        connection = self.open_connection(node_id, timeout_s)
        try:
            connection.request("GET", "/v1/admin/status", headers={"Authorization": f"Bearer {self.admin_token}"})
            status = json.loads(connection.getresponse().read())
            return status if "shards" in status else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def send_admin_command(self, node_id, name, arguments):
        connection = self.open_connection(node_id, 1)
        try:
            connection.request("POST", f"/v1/admin/commands/{name}", json.dumps(arguments), {"Authorization": f"Bearer {self.admin_token}"})
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()

    def call_function(self, node_id, name, arguments, request_id=None, timeout_s=12):
        connection = self.open_connection(node_id, timeout_s)
        try:
            connection.request(
                "POST",
                f"/v1/functions/{name}",
                arguments if isinstance(arguments, bytes) else json.dumps(arguments),
                {"Authorization": f"Bearer {self.token}", "Idempotency-Key": request_id or create_request_id()},
            )
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException) as error:
            return {"error": "SOCKET_ERROR", "message": repr(error)}
        finally:
            connection.close()

    def start_java_client(self, class_name, *arguments, **options):
        build_directory = self.environment.build_directory
        class_path = f"{self.environment.library_directory}/*:{build_directory}/base/classes:{build_directory}/clients"
        return self.start_process(
            CLIENT_HOST_ID,
            [
                self.environment.jdk_directory / "bin/java",
                "-Xms400m",
                "-Xmx1200m",
                "-XX:ParallelGCThreads=3",
                "-Djdk.virtualThreadScheduler.parallelism=3",
                "-XX:+UseParallelGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                class_path,
                f"promisecheck.{class_name}",
                self.config_directory,
                *arguments,
            ],
            text=True,
            **options,
        )

    def get_resident_mib(self, node_id):
        try:
            return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{self.processes[node_id].pid}/status").read_text())[1]) >> 10
        except (OSError, TypeError):
            return 0

    def describe_resources(self):
        node_ids = [node_id for node_id, process in sorted(self.processes.items()) if process.poll() is None]
        disk_mib = [
            int(subprocess.run(["du", "-sm", self.get_data_directory(node_id)], capture_output=True).stdout.split()[0])
            for node_id in node_ids
        ]
        descriptor_counts = [len(os.listdir(f"/proc/{self.processes[node_id].pid}/fd")) for node_id in node_ids]
        return f"resident_mib={[self.get_resident_mib(node_id) for node_id in node_ids]} {disk_mib=} {descriptor_counts=}"
