"""Usage: check_paused_replay.py RELEASE NODE_COUNT FULL_COUNT. All nodes restart with a log whose results exceed
resultMemoryBytes, while FULL_COUNT file systems are full. Reads must never be stale, and retries must get their first results."""

import http.client
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/limits/lib"))
from cluster import Cluster, DiskFiller, create_request_id, enter_namespaces, exit_with_verdict, get_http_port, wait_until

DEPOSIT_COUNT = 1000

release_directory, is_control = enter_namespaces()
node_count, full_count = int(sys.argv[2]), int(sys.argv[3])
request_ids = {fan_id: [create_request_id() for _ in range(DEPOSIT_COUNT)] for fan_id in range(1, 25)}
violations = []


def send_deposits(fan_id):
    connection = http.client.HTTPConnection("127.0.0.1", get_http_port(node_count - 1), timeout=40)
    body = json.dumps({"fanId": fan_id, "amountCents": 1})
    for index, request_id in enumerate(request_ids[fan_id]):
        headers, reply = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": request_id}, {}
        while "status" not in reply:
            connection.request("POST", "/v1/functions/depositFunds", body, headers)
            reply = json.loads(connection.getresponse().read())
        if reply.get("balanceCents") != index + 1:
            violations.append((fan_id, index, reply))


def send_all_deposits():
    with ThreadPoolExecutor(len(request_ids)) as executor:
        list(executor.map(send_deposits, request_ids))


def is_balance_readable():
    reply = cluster.call_function(0, "getWallet", {"fanId": 1}, timeout_s=2)
    if "status" in reply and reply.get("balanceCents") != DEPOSIT_COUNT:
        violations.append(reply)
    return "status" in reply


def log_state():
    cluster.log_event(cluster.run_cli("status").stdout)
    for node_id in range(node_count):
        log = cluster.read_log(node_id)
        cluster.log_event({text: log.count(text) for text in ("will be reopened", "cannot be opened", "shardId=0 is led by")})


settings = {"minUsableDiskBytes": 32 << 20, "logSegmentBytes": 8 << 20, "electionTimeoutMs": 1500}
settings["resultMemoryBytes"] = (32 if is_control else 1) << 20
file_systems = dict.fromkeys(range(full_count), ("xfs", 320))
with Cluster(release_directory, node_count, 1, settings, file_systems=file_systems) as cluster:
    send_all_deposits()
    time.sleep(2)
    for node_id in range(node_count):
        cluster.stop_node(node_id)
    fillers = [DiskFiller(cluster.get_volume_directory(node_id)) for node_id in file_systems]
    for node_id in range(node_count):
        cluster.start_node(node_id)
    is_readable = wait_until(is_balance_readable, 40)
    cluster.log_event(f"{is_readable=} read_count={sum(is_balance_readable() for _ in range(5))}")
    time.sleep(4)
    log_state()
    for filler in fillers:
        filler.free_space()
    is_healthy = cluster.wait_until_healthy(45)
    log_state()
    if is_healthy:
        send_all_deposits()
    exit_with_verdict(violations or not is_readable or not is_healthy, f"{is_readable=} {is_healthy=} {violations[:5]=}")
