"""Usage: check_reassignment.py RELEASE_DIRECTORY. A node's deletion of a replica keeps failing, until the shard is assigned to it again.

The new replica must keep its files, and the wallet every charge.
"""

import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "follow-up/lib"))
from disk_fault_cluster import Cluster, log_event, require_condition, run_check, wait_until

CHARGE = {"shopId": 0, "userId": 7, "amountCents": -1, "keySource": "TRANSACTION_ID"}


def list_data_node_ids(cluster):
    replicas = [(node_id, replica) for node_id in cluster.processes for replica in cluster.list_replicas(node_id)]
    return [node_id for node_id, replica in replicas if replica["shardId"] == 0 and replica["replica"]["role"] in ("LEADER", "FOLLOWER")]


def check_reassignment(release, _):
    errors, charge_count = [], 0
    with Cluster(release, 4, 1, {"electionTimeoutMs": 1000, "repairDelayMs": 2000}, application_class="loans.LoanApplication") as cluster:
        cluster.start_cluster()
        node_id = list_data_node_ids(cluster)[0]
        cluster.stop_nodes(node_id)
        for fault in ["sync_error 100", "sync_error 100", "sync_error 70", "sync_error 100"]:
            require_condition(wait_until(lambda: len(list_data_node_ids(cluster)) == 3, 40), "a repair")
            time.sleep(3)
            cluster.set_disk_fault(node_id, f"{fault} /shard-0")
            cluster.start_node(node_id)
            wait_until(lambda node_id=node_id: cluster.is_ready(node_id), 20)
            time.sleep(4)
            next_node_id = random.choice([other for other in cluster.processes if other != node_id])
            cluster.stop_nodes(next_node_id)
            time.sleep(random.uniform(2, 7))
            cluster.set_disk_fault(node_id, None)
            require_condition(wait_until(lambda: len(list_data_node_ids(cluster)) == 3, 40), "a reassignment")
            for _ in range(20):
                charge_count += 1
                reply = cluster.call_until_result("chargeWallet", CHARGE)
                file_names = [path.name for path in cluster.get_data_directory(node_id).glob("shard-0/*")]
                if reply.get("balanceCents") != charge_count or not any("log" in name for name in file_names):
                    errors.append((node_id, reply, file_names))
                time.sleep(0.1)
            failure_count = cluster.read_log(node_id).count("delete the files of shardId=0")
            log_event(f"{node_id=} {fault=} {failure_count=} {file_names=}")
            node_id = next_node_id
    return bool(errors), f"{charge_count=} {errors[:3]}"


run_check(check_reassignment)
