"""A cluster with three general and three reserved nodes, each of which can run another release."""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "follow-up/lib"))
from disk_fault_cluster import Cluster, log_event, require_condition

GENERAL_NODE_IDS = [0, 1, 2]
RESERVED_NODE_IDS = [3, 4, 5]
USER_ID = 7
DOCUMENTS = {"shopId": 0, "userId": USER_ID, "firstDocumentId": 1, "documentCount": 3, "contentBytes": 10}


def get_old_release():
    return Path(os.environ["RELEASE_0_4_0"]).resolve()


class ReleaseCluster(Cluster):
    """release runs init and the commands, and each node that releases_by_node_id omits."""

    def __init__(self, release, settings, shard_count=1):
        reserved_hosts = ",".join(map(Cluster.format_host, RESERVED_NODE_IDS))
        super().__init__(release, 3, shard_count, settings, ["--reserved-hosts", reserved_hosts], application_class="loans.LoanApplication")
        self.releases_by_node_id = {}

    def __enter__(self):
        super().__enter__()
        self.node_ids += RESERVED_NODE_IDS
        return self

    def start_node(self, node_id):
        command_release = self.release
        self.release = self.releases_by_node_id.get(node_id, command_release)
        super().start_node(node_id)
        self.release = command_release

    def run_command(self, *arguments):
        result = self.run_cli(*arguments)
        log_event(f"{arguments} exited with {result.returncode}: {result.stdout.strip()}")
        return result

    def isolate_documents(self):
        """Returns the ID of the dedicated shard."""
        result = self.run_command("isolate", f"user:{USER_ID}")
        require_condition(result.returncode == 0, "a completed isolation")
        require_condition(self.call_until_result("storeDocuments", DOCUMENTS).get("status") == "OK", "stored documents")
        return int(re.search(r"shard (\d+)", result.stdout)[1])
