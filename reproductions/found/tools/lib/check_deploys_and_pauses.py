#!/usr/bin/env python3
"""Usage: check_deploys_and_pauses.py RELEASE SEED DURATION_S. Deploys, rolls back, pauses and resumes amid crashes, partitions and moves.
No call may run a replaced version or a paused function, and the payments must match the results."""

import os, sys, threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../archive/lib"))
import bank
from harness import *

generator, end_s = random.Random(int(sys.argv[2])), time.time() + int(sys.argv[3])
jars = {version: build_jar(f"v{version}", "Bank", bank.create_source(version)) for version in (1, 2, 3)}
cluster = Cluster("source", node_count=4, application=jars[1])
calls, version_intervals, pause_intervals = [], [], []


def send_post(node_id, path, body, headers):
    connection = http.client.HTTPConnection(f"127.0.0.1:{7401 + 2 * node_id}", timeout=3)
    try:
        connection.request("POST", path, body, headers)
        return json.loads(connection.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {}
    finally:
        connection.close()


def send_calls():
    while time.time() < end_s:
        headers = {"Authorization": "Bearer " + cluster.token, "Idempotency-Key": create_request_id()}
        account_id, start_s, body = random.randrange(12), time.time(), {}
        while "status" not in body and time.time() < end_s + 40:
            arguments = json.dumps({"accountId": account_id, "amountCents": 1})
            body = send_post(random.randrange(4), "/v1/functions/addCredit", arguments, headers)
            time.sleep(0.05)
            if body.get("error") == "FUNCTION_PAUSED" and body.get("outcome") == "NOT_APPLIED" and time.time() - start_s < 0.3:
                break
        calls.append((start_s, time.time(), account_id, body))


def inject_faults():
    while time.time() < end_s:
        choice, node_id = generator.randrange(4), generator.randrange(4)
        if choice == 0:
            cluster.kill_nodes(node_id)
            time.sleep(generator.uniform(0, 8))
            cluster.start_node(node_id)
        elif choice == 1:
            headers = {"Authorization": "Bearer " + cluster.read_cluster_file()["adminToken"]}
            send_post(node_id, "/v1/admin/partition-node?durationMs=8000", None, headers)
            time.sleep(8)
        elif choice == 2:
            cluster.signal_nodes(signal.SIGSTOP, node_id)
            time.sleep(generator.uniform(1, 8))
            cluster.signal_nodes(signal.SIGCONT, node_id)
        else:
            cluster.run_command("isolate", f"account:{node_id % 2}", "--timeout", 15, *generator.choice([[], ["--undo"]]), check=False)
        time.sleep(generator.uniform(1, 3))


def run_until_success(*arguments):
    """Returns the time of the success."""
    for _ in range(5):
        result = cluster.run_command(*arguments, check=False)
        print(time.strftime("%T"), arguments[-1][-12:], result.returncode, result.stderr[-200:] if result.returncode else "", flush=True)
        if result.returncode == 0:
            return time.time()
    raise RuntimeError(f"arguments={arguments} failed five times")


threads = [threading.Thread(target=target, daemon=True) for target in [inject_faults] + [send_calls] * 8]
[thread.start() for thread in threads]
while time.time() < end_s:
    version = random.choice([2, 3])
    deployed_s = run_until_success("deploy", jars[version])
    time.sleep(2)
    paused_s = run_until_success("function", "pause", "addCredit")
    version_intervals.append((deployed_s, time.time(), version))
    restored_s = run_until_success("deploy", *random.choice([["--rollback"], [jars[1]]]))
    time.sleep(1)
    pause_intervals.append((paused_s, time.time()))
    run_until_success("function", "resume", "addCredit")
    time.sleep(2)
    version_intervals.append((paused_s, time.time(), 1))
[thread.join() for thread in threads]
receipts = [(start_s, stop_s, account_id, body) for start_s, stop_s, account_id, body in calls if body.get("status") == "OK"]
problems = [call for call in calls if call[3].get("status", "OK") != "OK"]
for start_s, stop_s, _, receipt in receipts:
    problems += [("paused", receipt) for first_s, last_s in pause_intervals if first_s < start_s and stop_s < last_s]
    problems += [
        ("version", receipt)
        for first_s, last_s, version in version_intervals
        if first_s < start_s and stop_s < last_s and receipt["version"] != version
    ]
expected = {(account_id, int(receipt["paymentId"])) for _, _, account_id, receipt in receipts}
problems += expected ^ {(row["accountId"], int(row["paymentId"])) for row in cluster.export_table("payments")}
finish_test(bool(problems), f"call_count={len(calls)} receipt_count={len(receipts)} problem_count={len(problems)} {problems[:5]}")
