"""Usage: check_moves_under_load.py RELEASE_DIRECTORY. Isolations of shops and users start and end under charges that borrow rows.

Half of the nodes, and so their clients, run release 0.4.0. Meanwhile, the directory's fsyncs hang, or nodes pause or crash.
"""

import random
import signal
import threading
import time

from release_cluster import ReleaseCluster, get_old_release

# isort: split
from disk_fault_cluster import log_event, run_check

DURATION_S = 100
PARTITION_IDS = [1, 2, 3]


def inject_fault(cluster):
    kind = random.choice(["directory", "directory", "pause", "crash"])
    node_id = random.choice(cluster.node_ids)
    log_event(f"{kind=} {node_id=}")
    if kind == "directory":
        for other_id in cluster.node_ids:
            cluster.set_disk_fault(other_id, "hang 1 /shard-1000000/")
        time.sleep(5)
        for other_id in cluster.node_ids:
            cluster.set_disk_fault(other_id, None)
    elif kind == "pause":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(3)
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    else:
        cluster.stop_nodes(node_id)
        cluster.start_node(node_id)
        time.sleep(5)


def check_moves(release, _):
    with ReleaseCluster(get_old_release(), {"electionTimeoutMs": 1000, "balanceDelayMs": 500}, 2) as cluster:
        cluster.releases_by_node_id = dict.fromkeys([0, 3, 4], release)
        cluster.start_cluster()
        log_event(f"files={sorted(path.name for path in cluster.get_data_directory(0).iterdir())}")
        deadline_s = time.monotonic() + DURATION_S
        charges, errors, exit_codes = [], [], []

        def charge_wallets():
            while time.monotonic() < deadline_s:
                user_id = random.choice(PARTITION_IDS)
                arguments = {"shopId": random.choice(PARTITION_IDS), "userId": user_id, "amountCents": -1, "keySource": "TRANSACTION_ID"}
                start_s = time.monotonic()
                reply = cluster.call_until_result("chargeWallet", arguments, 60)
                if reply.get("status") == "OK":
                    charges.append((user_id, reply["balanceCents"], start_s, time.monotonic()))
                else:
                    errors.append(reply)
                time.sleep(0.03)

        def toggle_isolations(kind):
            while time.monotonic() < deadline_s:
                partitions = [f"{kind}:{partition_id}" for partition_id in random.sample(PARTITION_IDS, 2)]
                arguments = random.choice([partitions, ["--undo", *partitions], ["--force", *(f"{name}=500" for name in partitions)]])
                exit_codes.append(cluster.run_cli("isolate", *arguments, "--timeout", 20).returncode)

        threads = [threading.Thread(target=charge_wallets) for _ in range(8)]
        threads += [threading.Thread(target=toggle_isolations, args=[kind]) for kind in ["shop", "user"]]
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline_s:
            time.sleep(random.uniform(2, 5))
            inject_fault(cluster)
        for thread in threads:
            thread.join()

        if not cluster.wait_until_healthy(40):
            errors.append(cluster.run_command("status").stdout)
        for user_id in PARTITION_IDS:
            history = sorted(charge[1:] for charge in charges if charge[0] == user_id)
            if [balance for balance, _, _ in history] != list(range(1, len(history) + 1)):
                errors.append(f"the balances of {user_id=} are not consecutive")
            latest_start_s = 0
            for balance, start_s, end_s in history:
                latest_start_s = max(latest_start_s, start_s)
                if end_s < latest_start_s:
                    errors.append(f"{balance=} of {user_id=} violates the real-time order")
            for node_id in cluster.node_ids:
                reply = cluster.call_function(node_id, "getBalance", {"userId": user_id}, timeout_s=12)
                if reply.get("balanceCents") != len(history):
                    errors.append(f"{node_id=} returned {reply} for {user_id=}, not {len(history)}")
        max_latency_s = max(end_s - start_s for _, _, start_s, end_s in charges)
        return bool(errors), f"charge_count={len(charges)} {max_latency_s=:.1f} {exit_codes=} {errors=}"


run_check(check_moves)
