"""Steps that damage result files, and repeat the requests whose results they hold."""

import http.client
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "disks/lib"))
from scenarios import SMALL_LOG_SETTINGS, Cluster, damage_files, find_leader_id, increment_counter, list_shard_files, log_event
from scenarios import read_count, require_condition, restart_cluster, run_check, wait_until

# isort: split
from cluster import BASE_PORT, create_request_id

__all__ = [
    "SMALL_LOG_SETTINGS",
    "Cluster",
    "damage_files",
    "find_leader_id",
    "increment_counter",
    "list_shard_files",
    "log_event",
    "read_count",
    "require_condition",
    "restart_cluster",
    "run_check",
    "wait_until",
]


REQUEST_COUNT = 30_000


def send_requests(cluster, requests, node_id):
    """requests holds (request_id, arguments). Returns one reply for each, without retries."""

    def send_part(part):
        connection, replies = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 2 * node_id + 1, timeout=40), []
        for request_id, arguments in part:
            headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": request_id}
            connection.request("POST", "/v1/functions/incrementCounter", json.dumps(arguments), headers)
            replies.append(json.loads(connection.getresponse().read()))
        return replies

    with ThreadPoolExecutor(32) as executor:
        parts = executor.map(send_part, [requests[index : index + 100] for index in range(0, len(requests), 100)])
        return [reply for part in parts for reply in part]


def record_increments(cluster, call_count, content_bytes):
    """Returns (request_id, arguments, reply) for each call."""
    records, arguments = [], {"groupId": 1, "contentBytes": content_bytes}
    for _ in range(call_count):
        request_id = create_request_id()
        reply = wait_until(lambda: retry_request(cluster, request_id, arguments), 30)
        records.append((request_id, arguments, require_condition(reply, "an increment")))
    return records


def retry_request(cluster, request_id, arguments, timeout_s=2):
    """Returns the result, or None."""
    reply = cluster.call_function(min(cluster.processes), "incrementCounter", arguments, request_id, timeout_s)
    return reply if "status" in reply else None


def retry_records(cluster, records, timeout_s):
    """Returns the records that have no result after timeout_s. A different result raises an AssertionError."""

    def lacks_result(record):
        reply = retry_request(cluster, record[0], record[1])
        assert reply is None or reply["count"] == record[2]["count"], f"{reply=} differs from {record=}"
        return reply is None

    deadline = time.monotonic() + timeout_s
    with ThreadPoolExecutor(32) as executor:
        while records and time.monotonic() < deadline:
            records = [record for record, is_missing in zip(records, executor.map(lacks_result, records)) if is_missing]
            time.sleep(0.5)
    return records


def log_state(cluster):
    result = cluster.run_cli("status", "--check")
    log_event(f"status --check: exit_code={result.returncode}\n{result.stdout[-1200:]}")
    for node_id in cluster.node_ids:
        log = cluster.read_log(node_id)
        counts = {text: log.count(text) for text in ("after a failed read", "will be reopened", "cannot be opened", "shardId=0 is led by")}
        log_event(f"{node_id=} {counts}")
    return result.returncode


def list_result_files(cluster, node_id):
    return sorted(list_shard_files(cluster, node_id, "results-"), key=lambda path: int(path.name.split("-")[1]))


def check_unrepaired_file(initial_release, release, node_count, is_control):
    """Damages a result file of the leader that no checkpoint lists yet. Returns (has_failed, message)."""
    settings = {"resultMemoryBytes": 1 << 20, "logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 16 << 20, "electionTimeoutMs": 1500}
    with Cluster(initial_release, node_count, settings=settings) as cluster:
        cluster.start_cluster()
        if initial_release != release:
            cluster.release = release
            restart_cluster(cluster)
            require_condition(cluster.wait_until_healthy(90), "a healthy cluster after the upgrade")
        leader_id = find_leader_id(cluster)
        requests = [(create_request_id(), {"groupId": 2 + index % 50, "contentBytes": 1}) for index in range(REQUEST_COUNT)]
        records = [(*request, reply) for request, reply in zip(requests, send_requests(cluster, requests, leader_id)) if "status" in reply]
        leader_id = find_leader_id(cluster)
        paths = list_result_files(cluster, leader_id)
        log_event(f"{leader_id=} result_count={len(records)} file_bytes={[path.stat().st_size for path in paths]}")
        require_condition(not list_shard_files(cluster, leader_id, "checkpoint"), "no checkpoint yet")
        if not is_control:
            damage_files(paths[:1])
        unanswered_count = len(retry_records(cluster, records[:4000], 25))
        log_event(f"{unanswered_count=}")
        time.sleep(5)
        log_state(cluster)
        expected_count = increment_counter(cluster, 400, 60_000)
        require_condition(wait_until(lambda: list_shard_files(cluster, leader_id, "checkpoint"), 30), "a checkpoint")
        time.sleep(3)
        require_condition(cluster.wait_until_healthy(30), "a healthy cluster before the restart")
        restart_cluster(cluster)
        count = read_count(cluster, 40)
        log_state(cluster)
        return count != expected_count or unanswered_count > 0, f"{unanswered_count=}; after the restart: {count=} {expected_count=}"
