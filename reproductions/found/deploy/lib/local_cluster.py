"""A cluster of server processes on loopback ports, in a temporary directory."""

import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

FIRST_PORT = 27400
# Each node has its own group, by which nftables recognizes the connections that it opens.
FIRST_GROUP_ID = 2000
SERVER_OPTIONS = "-XX:TieredStopAtLevel=1 -Xms160m -Xmn64m -XX:-AlwaysPreTouch"


class NoVerdict(Exception):
    """The script could not reach its trigger."""


def create_request_id():
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def wait_until(condition, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def run_script(check):
    """check takes the release directory and is_control, and returns whether the defect showed, and the verdict."""
    try:
        has_defect, verdict = check(Path(sys.argv[1]).resolve(), "--control" in sys.argv[2:])
    except Exception as error:
        traceback.print_exc()
        print(f"NO VERDICT: {error!r}")
        sys.exit(2)
    print(("FAIL: " if has_defect else "PASS: ") + verdict)
    sys.exit(int(has_defect))


class LocalCluster:
    def __init__(self, release_directory, node_count, init_options=(), settings=None):
        self.launcher = release_directory / "bin/hotshard"
        self.node_count = node_count
        self.init_options = [*map(str, init_options)]
        for key, value in {"warmUpMs": 0, "electionTimeoutMs": 800, **(settings or {})}.items():
            self.init_options += ["--set", f"{key}={value}"]
        self.processes = {}

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp())
        self.config_directory = self.directory / "config"
        try:
            hosts = ",".join(f"127.0.0.{node_id + 1}:{FIRST_PORT + 2 * node_id}" for node_id in range(self.node_count))
            subprocess.run(
                [self.launcher, "init", "--directory", self.config_directory, "--hosts", hosts, *self.init_options],
                check=True,
                capture_output=True,
            )
            self.token = json.loads((self.config_directory / "client.json").read_text())["token"]
            self.admin_token = json.loads((self.config_directory / "cluster.json").read_text())["adminToken"]
            for node_id in range(self.node_count):
                self.start_node(node_id)
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.directory)

    def start_node(self, node_id):
        with open(self.directory / f"node-{node_id}.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(
                [self.launcher, "server", "--config", self.config_directory / f"node-{node_id}"],
                stdout=log,
                stderr=log,
                group=FIRST_GROUP_ID + node_id,
                env={**os.environ, "HOTSHARD_SERVER_OPTS": SERVER_OPTIONS},
            )

    def partition_network(self, minority_node_ids):
        """Drops the packets between minority_node_ids and the other nodes. Clients still reach all nodes."""
        sides = [set(minority_node_ids), set(range(self.node_count)) - set(minority_node_ids)]
        rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + source_id} ip daddr 127.0.0.{destination_id + 1} tcp dport {FIRST_PORT + 2 * destination_id + offset} drop; "
            for sources, destinations in (sides, sides[::-1])
            for source_id in sources
            for destination_id in destinations
            for offset in (0, 1)
        )
        subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"], check=True)

    def heal_network(self):
        subprocess.run(["nft", "delete table ip partition"], check=True)

    def wait_until_healthy(self):
        if not wait_until(lambda: self.send_request(0, "GET", "/health")[1].get("health") == "HEALTHY", 90, 0.5):
            raise NoVerdict("the cluster is not healthy after timeout_s=90")

    def run_cli(self, *arguments):
        return subprocess.run(
            [self.launcher, *map(str, arguments), "--cluster", self.config_directory / "cluster.json"],
            capture_output=True,
            text=True,
            timeout=90,
        )

    def open_connection(self, node_id):
        return http.client.HTTPConnection(f"127.0.0.{node_id + 1}", FIRST_PORT + 2 * node_id + 1, timeout=12)

    def send_request(self, node_id, method, path, body=None, headers=None, connection=None):
        """Returns the HTTP status and the first JSON line of the body, or 0 and an empty object after a socket error."""
        used_connection = connection or self.open_connection(node_id)
        try:
            used_connection.request(
                method, path, None if body is None else json.dumps(body), {"Authorization": f"Bearer {self.token}", **(headers or {})}
            )
            response = used_connection.getresponse()
            return response.status, json.loads(response.read().splitlines()[0])
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            if connection is None:
                used_connection.close()

    def call_function(self, node_id, name, arguments, request_id=None):
        return self.send_request(
            node_id, "POST", f"/v1/functions/{name}", arguments, {"Idempotency-Key": request_id or create_request_id()}
        )[1]
