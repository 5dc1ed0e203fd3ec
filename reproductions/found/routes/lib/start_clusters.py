"""Clusters with a shared configuration, and with a second process of one node."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/admin/lib"))
import cluster as cluster_module
from cluster import *

ORIGINAL_ADDRESS, DUPLICATE_ADDRESS = "127.0.0.12", "127.0.0.13"
DUPLICATE_ID = 3


class WaitingCluster(Cluster):
    """Is entered once all nodes wait for the deletion of the shared marker."""

    def __init__(self, release_directory, work_directory, node_count=3):
        super().__init__(release_directory, work_directory, node_count, init_options=["--shared-config"])
        self.marker_file = self.config_directory / "shared/first-start"
        for node_id in self.ports:
            data_directory = self.get_node_directory(node_id) / "data"
            self.server_arguments[node_id] = [
                "--config",
                self.marker_file.parent,
                f"--node-id={node_id}",
                "--data-directory",
                data_directory,
            ]

    def __enter__(self):
        subprocess.run([self.launcher, "init", "--directory", self.config_directory, *self.init_options], check=True, capture_output=True)
        self.token = json.loads(self.cluster_file.read_text())["token"]
        self.start_nodes(*self.ports)
        require_condition(wait_until(lambda: all(map(self.count_waits, self.ports)), 90), "the nodes do not wait for the first start")
        return self

    def count_waits(self, node_id):
        return self.read_log(f"node-{node_id}").count("Ready for the first start")


class NamedCluster(Cluster):
    """Each process has its own hosts file. The entry DUPLICATE_ID of processes is the second process of node 2."""

    def __init__(self, release_directory, work_directory, settings=None):
        super().__init__(release_directory, work_directory, settings=settings)
        self.init_options[1] = ",".join(f"db{node_id}:{port}" for node_id, port in self.ports.items())
        self.init_options += ["--transport", "plaintext"]
        for name in (0, 1, 2, DUPLICATE_ID, "commands"):
            self.write_hosts(name, DUPLICATE_ADDRESS if name == DUPLICATE_ID else ORIGINAL_ADDRESS)

    def write_hosts(self, name, address):
        (self.directory / "hosts.tmp").write_text(f"127.0.0.1 db0 db1 db3 localhost\n{address} db2\n")
        (self.directory / "hosts.tmp").rename(self.directory / f"hosts-{name}")

    def create_environment(self, variables=None):
        return super().create_environment({"HOTSHARD_OPTS": f"{COMMAND_OPTIONS} -Djdk.net.hosts.file={self.directory}/hosts-commands"})

    def get_host(self, process_id):
        return {2: ORIGINAL_ADDRESS, DUPLICATE_ID: DUPLICATE_ADDRESS}.get(process_id, "127.0.0.1")

    def start_nodes(self, *node_ids):
        for node_id in node_ids:
            if node_id >= 2:
                config_file = self.get_node_directory(node_id) / "node.json"
                config_file.write_text(json.dumps({**json.loads(config_file.read_text()), "listenHost": self.get_host(node_id)}))
            cluster_module.SERVER_OPTIONS = f"{SERVER_OPTIONS} -Djdk.net.hosts.file={self.directory}/hosts-{node_id}"
            super().start_nodes(node_id)

    def copy_original(self):
        """Copies the directory of node 2 while it is paused, as a snapshot of its machine does."""
        shutil.rmtree(self.get_node_directory(DUPLICATE_ID), ignore_errors=True)
        os.killpg(self.processes[2].pid, signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", self.get_node_directory(2), self.get_node_directory(DUPLICATE_ID)], check=True)
        os.killpg(self.processes[2].pid, signal.SIGCONT)
        self.ports[DUPLICATE_ID] = self.ports[2]

    def send_request(self, node_id, method, path, body=None, headers=None, timeout_s=12):
        connection = http.client.HTTPConnection(self.get_host(node_id), self.ports[node_id] + 1, timeout=timeout_s)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"error": "SOCKET_ERROR", "message": repr(error), "outcome": "UNKNOWN"})
        finally:
            connection.close()
