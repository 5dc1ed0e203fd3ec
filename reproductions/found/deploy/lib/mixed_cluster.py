"""A cluster whose nodes and commands can be of different releases."""

import os
import time
from pathlib import Path

from local_cluster import LocalCluster, NoVerdict, wait_until


def get_old_release():
    return Path(os.environ["RELEASE_0_4_0"]).resolve()


class MixedCluster(LocalCluster):
    def stop_node(self, node_id, is_crash=False):
        process = self.processes[node_id]
        process.kill() if is_crash else process.terminate()
        process.wait()

    def start_release(self, node_id, release_directory):
        self.launcher = release_directory / "bin/hotshard"
        self.start_node(node_id)

    def wait_until_ready(self, node_id, timeout_s=60):
        return wait_until(lambda: self.send_request(node_id, "GET", "/health/ready")[0] == 200, timeout_s)

    def switch_release(self, node_id, release_directory):
        self.stop_node(node_id)
        self.start_release(node_id, release_directory)
        if not self.wait_until_ready(node_id):
            raise NoVerdict(
                f"node_id={node_id} is not ready: {self.send_request(node_id, 'GET', '/health/ready')} {self.read_log(node_id)[-2500:]}"
            )

    def read_log(self, node_id):
        return (self.directory / f"node-{node_id}.log").read_text()

    def run_command(self, release_directory, *arguments):
        self.launcher = release_directory / "bin/hotshard"
        start_s = time.monotonic()
        result = self.run_cli(*arguments)
        if "--json" not in arguments:
            print(
                f"{release_directory.name} {' '.join(Path(str(argument)).name for argument in arguments)}: exit_code={result.returncode} "
                f"duration_s={time.monotonic() - start_s:.1f} {result.stdout.strip()[-120:]!r} {result.stderr.strip()[-330:]!r}",
                flush=True,
            )
        return result
