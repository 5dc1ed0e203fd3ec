"""Sends requests of TallyApplication over HTTP and with Java clients, and checks their outcomes against the rows."""

import base64
import http.client
import itertools
import json
import subprocess
import sys
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HOMES_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(HOMES_DIRECTORY.parent.parent / "outcomes/lib"))
from cluster import Cluster, create_request_id, wait_until

SOURCE_PATH = HOMES_DIRECTORY / "TallyApplication.java"
SERVER_OPTIONS = "-Xmx512m -XX:-UsePerfData -XX:TieredStopAtLevel=1"
REFUSALS = ("UNAVAILABLE", "OVERLOADED", "TIMEOUT", "FUNCTION_PAUSED", "UNKNOWN_FUNCTION")


class TallyCluster(Cluster):
    def start_node(self, node_id, environment=None):
        super().start_node(node_id, {"HOTSHARD_SERVER_OPTS": SERVER_OPTIONS, **(environment or {})})

    def build_variant(self, variant, build):
        return self.build_jar(SOURCE_PATH, {"VARIANT = 0": f"VARIANT = {variant}", "BUILD = 0": f"BUILD = {build}"})

    def wait_until_healthy(self):
        wait_until(lambda: self.run_cli("status", "--check", check=False).returncode == 0, 90, "the cluster was healthy")

    def kill_node(self, node_id):
        self.processes[node_id].kill()
        self.processes[node_id].wait()


class History:
    """Has the requests, as (function_name, request_id) by tag, and all final outcomes that any client has received."""

    def __init__(self):
        self.requests, self.outcomes, self.refusals = {}, defaultdict(set), {}
        self.tags = itertools.count(1)

    def create_request(self, function_name):
        tag = next(self.tags)
        self.requests[tag] = function_name, create_request_id()
        return tag

    def record_outcome(self, tag, text):
        outcome = text.split()[0]
        if outcome in REFUSALS:
            self.refusals[tag] = text
        else:
            self.outcomes[tag].add(outcome)

    def send_batch(self, cluster, attempts, node_id=0, timeout_s=15):
        """attempts has (tag, is_cancellation) tuples."""
        body = []
        for tag, is_cancellation in attempts:
            name, request_id = self.requests[tag]
            address = {"address": base64.b64encode(bytes([10, tag >> 8 & 255, tag & 255, 9])).decode()} if name == "array" else {}
            body.append({"function": name, "requestId": request_id, "arguments": {**address, "tag": tag}, "cancel": is_cancellation})
        connection = cluster.open_connection(node_id, timeout_s)
        try:
            connection.request("POST", "/v1/functions", json.dumps(body), {"Authorization": f"Bearer {cluster.token}"})
            response = connection.getresponse()
            while response.status == 200 and (text := response.readline()):
                line = json.loads(text)
                self.record_outcome(attempts[line["index"]][0], describe_reply(line.get("result") or line["error"]))
        except (OSError, http.client.HTTPException, ValueError):
            pass
        finally:
            connection.close()

    def send_all(self, cluster, tags, is_cancellation=False):
        attempts = [(tag, is_cancellation) for tag in tags]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda start: self.send_batch(cluster, attempts[start : start + 64]), range(0, len(attempts), 64)))

    def find_violations(self, cluster):
        executions = defaultdict(list)
        for table_name in ("users", "subnets"):
            for row in map(json.loads, cluster.run_cli("export", table_name).stdout.splitlines()):
                executions[int(row["tag"])].append(f"OK:{row['transactionId']}")
        violations = [
            (tag, name, sorted(self.outcomes[tag]), executions[tag], None if self.outcomes[tag] else self.refusals.get(tag))
            for tag, (name, _) in self.requests.items()
            if len(executions[tag]) > 1 or sorted(self.outcomes[tag]) != (executions[tag] or ["REQUEST_CANCELLED"])
        ]
        outcome_counts = Counter(outcome.split(":")[0] for values in self.outcomes.values() for outcome in values)
        cluster.log_event(f"outcome_counts={dict(outcome_counts)} violation_count={len(violations)} {violations[:6]}")
        return violations


def describe_reply(reply):
    if "cancelled" in reply:
        return "REQUEST_CANCELLED" if reply["cancelled"] else describe_reply(reply["result"])
    return f"OK:{reply['transactionId']}" if reply.get("status") == "OK" else f"{reply['error']} {reply['outcome']} {reply['message']}"


class JavaClient:
    """Runs TallyClient with the client library of release_directory and the classes of jar_path."""

    def __init__(self, cluster, history, release_directory, jar_path):
        self.history, self.lock, self.sent_count, self.reply_count = history, threading.Lock(), 0, 0
        options = ["-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-Xmx256m", "-cp", f"{release_directory}/lib/*:{jar_path}"]
        self.process = subprocess.Popen(
            [cluster.jdk_directory / "bin/java", *options, HOMES_DIRECTORY / "TallyClient.java", cluster.config_directory / "client.json"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        threading.Thread(target=self.read_outcomes, daemon=True).start()

    def read_outcomes(self):
        for line in self.process.stdout:
            tag, _, text = line.strip().partition(" ")
            if tag.isdigit():
                self.history.record_outcome(int(tag), text)
                self.reply_count += 1

    def send_attempts(self, attempts, timeout_ms):
        with self.lock:
            for tag, is_cancellation in attempts:
                name, request_id = self.history.requests[tag]
                self.process.stdin.write(f"{name} {tag} {request_id} {is_cancellation} {timeout_ms}\n")
                self.sent_count += 1
            self.process.stdin.flush()

    def wait_for_replies(self):
        wait_until(lambda: self.reply_count == self.sent_count, 60, "the Java client had all replies")

    def stop_process(self):
        self.process.kill()
        self.process.wait()
