"""Starts clusters of VisitApplication, and upgrades them from release 0.3.0."""

import json
import os
import sys
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY.parent.parent / "homes/lib"))
from tally import TallyCluster

SOURCE_PATH = LIBRARY_DIRECTORY / "VisitApplication.java"
ALL_FUNCTIONS = "DECLARED, COMPUTED, INVITE"


def get_release_0_3_0():
    return Path(os.environ["RELEASE_0_3_0"]).resolve()


def create_arguments(tag):
    return {"userId": tag, "hostId": tag + 500, "tag": tag}


class VisitCluster(TallyCluster):
    def __init__(self, release_directory, **options):
        super().__init__(release_directory, **{"application_source": SOURCE_PATH, **options})

    def upgrade_nodes(self, release_directory):
        for node_id in self.processes:
            self.stop_node(node_id)
        self.launcher = release_directory / "bin/hotshard"
        for node_id in range(self.node_count):
            self.start_node(node_id)
        self.wait_until_healthy()
        self.run_cli("upgrade", "finalize")

    def cancel_request(self, name, arguments, request_id):
        connection = self.open_connection(0)
        try:
            body = [{"function": name, "requestId": request_id, "arguments": arguments, "cancel": True}]
            connection.request("POST", "/v1/functions", json.dumps(body), {"Authorization": f"Bearer {self.token}"})
            line = json.loads(connection.getresponse().readline())
            return line.get("result") or line["error"]
        finally:
            connection.close()
