"""Usage: check_deletion.py RELEASE_DIRECTORY. Node 5 returns repeatedly from one copy, with an outdated replica of an abandoned shard.

Each start has another disk fault, which ends after 4 s. The node must delete the replica each time.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "spares/lib"))
from spare_cluster import SpareCluster

# isort: split
from disk_fault_cluster import log_event, run_check, wait_until
from release_cluster import GENERAL_NODE_IDS

FAULTS = [None, "slow 100", "slow 500", "hang 1", "read_error 100", "read_error 20", "write_error 100", "sync_error 100", "sync_error 40"]


def check_deletion(release, _):
    with SpareCluster(release, {"electionTimeoutMs": 1000, "repairDelayMs": 8000, "logSegmentBytes": 1 << 20}) as cluster:
        cluster.start_cluster()
        shard_id = cluster.isolate_documents()
        cluster.stop_nodes(5)
        copy = cluster.copy_data_directory(5, "copy")
        cluster.undo_isolation()
        cluster.stop_nodes(4, *GENERAL_NODE_IDS)
        cluster.start_ready_nodes(*GENERAL_NODE_IDS)
        cluster.require_command("remove-node", "--node", 4, "--timeout", 80)
        failed_faults = []
        for fault in FAULTS * 2:
            cluster.restore_data_directory(5, copy)
            cluster.set_disk_fault(5, fault and f"{fault} /shard-{shard_id}")
            cluster.start_ready_nodes(5)
            wait_until(lambda: not cluster.list_shard_files(5, shard_id), 4)
            cluster.set_disk_fault(5, None)
            if not wait_until(lambda: not cluster.list_shard_files(5, shard_id), 10):
                failed_faults.append(fault)
            log_event(f"{fault=} file_names={cluster.list_shard_files(5, shard_id)}")
            cluster.stop_nodes(5)
            time.sleep(0.2)
        return bool(failed_faults), f"{failed_faults=}"


run_check(check_deletion)
