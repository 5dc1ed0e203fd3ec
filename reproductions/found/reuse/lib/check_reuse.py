"""Usage: check_reuse.py RELEASE_DIRECTORY [--faults | --upgrade]. A partition is isolated and returned repeatedly under charges.

Without --upgrade, an archive and a feed run too. --faults stops, pauses and restarts one node at a time, for long enough to get arbiters.
--upgrade replaces release 0.4.0 node by node, and then rolls back.
"""

import json
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "spares/lib"))
from spare_cluster import SpareCluster

# isort: split
from disk_fault_cluster import log_event, run_check, wait_until
from release_cluster import USER_ID, get_old_release

DURATION_S = 110


def inject_faults(cluster):
    deadline_s = time.monotonic() + DURATION_S
    while time.monotonic() < deadline_s:
        time.sleep(3)
        if "--faults" not in sys.argv:
            continue
        node_id, is_pause = random.choice([0, 1, 2, 3, 3, 4, 4, 5, 5]), random.random() < 0.5
        log_event(f"{node_id=} {is_pause=}")
        if is_pause:
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(2, 7))
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        else:
            cluster.stop_nodes(node_id)
            time.sleep(random.uniform(0, 6))
            cluster.start_ready_nodes(node_id)


def replace_releases(cluster, releases):
    for release in releases:
        for node_id in random.sample(cluster.node_ids, len(cluster.node_ids)):
            log_event(f"{node_id=} {release=}")
            cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.releases_by_node_id[node_id] = release
            cluster.start_ready_nodes(node_id)
            cluster.wait_until_healthy(30)
            time.sleep(2)


def list_history_errors(charges):
    history = sorted(charges)
    errors = [] if [charge[0] for charge in history] == list(range(1, len(history) + 1)) else ["the balances are not consecutive"]
    latest_start_s = 0
    for balance, start_s, end_s in history:
        latest_start_s = max(latest_start_s, start_s)
        if end_s < latest_start_s:
            errors.append(f"{balance=} violates the real-time order")
    return errors


def list_copy_errors(cluster, feed_lines, charge_count):
    errors = []

    def list_balances():
        return [json.loads(line)["row"]["balanceCents"] for line in feed_lines if line.startswith('{"type":"PUT"')]

    wait_until(lambda: charge_count in list_balances(), 20)
    balances = list_balances()
    log_event(f"feed_count={len(balances)}")
    if balances != sorted(set(balances)) or charge_count not in balances:
        errors.append("the feed is unordered or incomplete")
    time.sleep(12)
    cut = cluster.directory / "cut"
    run_offline_command(cluster, "archive", "status", "--archive", cluster.directory / "archive")
    run_offline_command(cluster, "backup", "--archive", cluster.directory / "archive", "--directory", cut)
    output = run_offline_command(cluster, "export", "wallets", "--backup", cut)
    if [json.loads(line)["balanceCents"] for line in output.splitlines() if line.startswith("{")] != [charge_count]:
        errors.append(f"the archive has {output=}")
    return errors


def run_offline_command(cluster, *arguments):
    result = subprocess.run([cluster.release / "bin/hotshard", *arguments], capture_output=True, text=True, check=False)
    log_event(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def check_reuse(release, _):
    is_upgrade = "--upgrade" in sys.argv
    with SpareCluster(get_old_release() if is_upgrade else release, {"electionTimeoutMs": 1000}) as cluster:
        cluster.start_cluster()
        charges, errors, durations_s, feed_lines = [], [], [], []
        is_finished = threading.Event()
        if not is_upgrade:
            archive = cluster.start_cli("archive", "run", "--archive", cluster.directory / "archive")
            threading.Thread(target=archive.stdout.read, daemon=True).start()
            feed = cluster.start_cli("changes", "wallets", "--snapshot")
            threading.Thread(target=lambda: [feed_lines.append(line) for line in feed.stdout], daemon=True).start()

        def charge_wallet():
            while not is_finished.wait(0.05):
                arguments = {"shopId": random.randrange(3), "userId": USER_ID, "amountCents": -1, "keySource": "TRANSACTION_ID"}
                start_s = time.monotonic()
                reply = cluster.call_until_result("chargeWallet", arguments, 60)
                if reply.get("status") == "OK":
                    charges.append((reply["balanceCents"], start_s, time.monotonic()))
                else:
                    errors.append(reply)

        def toggle_isolation():
            while not is_finished.is_set():
                for options in [[], ["--undo"]]:
                    start_s = time.monotonic()
                    result = cluster.run_command("isolate", *options, f"user:{USER_ID}", "--timeout", 60)
                    durations_s.append(round(time.monotonic() - start_s))
                    if result.returncode != 0:
                        errors.append(result.stdout)

        threads = [threading.Thread(target=target) for target in [toggle_isolation, *[charge_wallet] * 4]]
        for thread in threads:
            thread.start()
        replace_releases(cluster, [release, get_old_release()]) if is_upgrade else inject_faults(cluster)
        is_finished.set()
        for thread in threads:
            thread.join()

        errors += list_history_errors(charges)
        for node_id in cluster.node_ids:
            reply = cluster.call_function(node_id, "getBalance", {"userId": USER_ID}, timeout_s=12)
            if reply.get("balanceCents") != len(charges):
                errors.append(f"{node_id=} returned {reply}")
        if not is_upgrade:
            errors += list_copy_errors(cluster, feed_lines, len(charges))
        if not wait_until(lambda: cluster.get_verdict().get("health") == "HEALTHY", 30):
            errors.append("the cluster is not healthy")
        cluster.run_command("status")
        max_latency_s = max(end_s - start_s for _, start_s, end_s in charges)
        return bool(errors), f"charge_count={len(charges)} {max_latency_s=:.1f} {durations_s=} {errors=}"


run_check(check_reuse)
