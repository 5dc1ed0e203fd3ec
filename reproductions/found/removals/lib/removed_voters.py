"""Steps that leave removed nodes in the record of a dedicated shard."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "spares/lib"))
from spare_cluster import SpareCluster

# isort: split
from disk_fault_cluster import require_condition, wait_until
from release_cluster import DOCUMENTS, GENERAL_NODE_IDS

LAST_DOCUMENTS = {**DOCUMENTS, "firstDocumentId": 10}


class RemovedVoterCluster(SpareCluster):
    def __init__(self, release):
        super().__init__(release, {"electionTimeoutMs": 1000, "repairDelayMs": 5000})

    def remove_voters(self, removed_node_ids, lagging_node_id):
        """Restores the general nodes from copies that precede an isolation, whose last write lagging_node_id misses."""
        self.start_cluster()
        self.shard_id = self.isolate_documents()
        self.undo_isolation()
        time.sleep(2)
        self.stop_nodes(*self.node_ids)
        copies = [self.copy_data_directory(node_id, f"copy-{node_id}") for node_id in GENERAL_NODE_IDS]
        self.start_cluster()
        require_condition(self.isolate_documents() == self.shard_id, f"a second use of {self.shard_id=}")
        time.sleep(1)
        self.stop_nodes(lagging_node_id)
        require_condition(self.call_until_result("storeDocuments", LAST_DOCUMENTS).get("status") == "OK", "an acknowledged write")
        self.stop_nodes(*self.processes)
        for node_id, copy in zip(GENERAL_NODE_IDS, copies, strict=True):
            self.restore_data_directory(node_id, copy)
        self.start_ready_nodes(*GENERAL_NODE_IDS)
        require_condition(wait_until(lambda: "--destroyed-nodes" in str(self.get_verdict()), 30), "advice to declare nodes")
        self.require_command("recover", "--destroyed-nodes", "3,4,5", "--shard", 0)
        for node_id in removed_node_ids:
            self.require_command("remove-node", "--node", node_id, "--timeout", 60)

    def start_replica(self, node_id):
        self.start_node(node_id)
        return wait_until(lambda: any(replica["shardId"] == self.shard_id for replica in self.list_replicas(node_id)), 15)

    def list_directory_versions(self):
        return {node_id: self.send_request(node_id, "GET", "/v1/admin/status").get("directoryVersion") for node_id in self.processes}
