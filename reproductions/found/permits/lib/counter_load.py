"""Writers that check each acknowledged count, and record when it arrived."""

import sys
import threading
import time
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sectors/lib"))
from result_files import Cluster, damage_files, find_leader_id, list_result_files, list_shard_files, log_event, record_increments
from result_files import require_condition, restart_cluster, retry_records, retry_request, run_check, wait_until

__all__ = [
    "RESULT_FILE_SETTINGS",
    "Cluster",
    "CounterLoad",
    "count_reopenings",
    "damage_files",
    "damage_leader",
    "find_leader_id",
    "list_shard_files",
    "log_event",
    "prepare_result_files",
    "require_condition",
    "restart_cluster",
    "retry_records",
    "run_check",
    "wait_until",
]

RESULT_FILE_SETTINGS = {"logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 4 << 20}


class CounterLoad:
    def __init__(self, cluster, writer_count=4, content_bytes=1, interval_s=0.01):
        self.reply_times, self.violations, self.counts, self.stop_event = [], [], {}, threading.Event()
        self.threads = [
            threading.Thread(target=self.send_increments, args=(cluster, 100 + index, content_bytes, interval_s), daemon=True)
            for index in range(writer_count)
        ]
        for thread in self.threads:
            thread.start()

    def send_increments(self, cluster, group_id, content_bytes, interval_s):
        self.counts[group_id] = 0
        while not self.stop_event.wait(interval_s):
            reply = cluster.call_until_result("incrementCounter", {"groupId": group_id, "contentBytes": content_bytes}, 600)
            if reply.get("count") != self.counts[group_id] + 1 or not reply.get("consistent"):
                self.violations.append((group_id, self.counts[group_id], reply))
            self.counts[group_id] = reply.get("count", 0)
            self.reply_times.append(time.monotonic())

    def list_gaps(self, start_time, min_gap_s=1):
        """Returns (offset_s, duration_s) for each time of at least min_gap_s without a reply, from start_time until now."""
        times = [start_time, *sorted(value for value in self.reply_times if value > start_time), time.monotonic()]
        return [(round(start - start_time, 1), round(end - start, 1)) for start, end in pairwise(times) if end - start >= min_gap_s]

    def wait_for_reply(self, timeout_s):
        reply_count = len(self.reply_times) + len(self.threads)
        return wait_until(lambda: len(self.reply_times) > reply_count, timeout_s, 0.05)

    def stop_writers(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join(20)


def prepare_result_files(cluster):
    """Returns records whose results are only in the files that a checkpoint lists."""
    records = record_increments(cluster, 160, 60_000)
    require_condition(wait_until(lambda: all(list_result_files(cluster, node_id) for node_id in cluster.node_ids[:3]), 15), "result files")
    time.sleep(2)
    restart_cluster(cluster)
    require_condition(cluster.wait_until_healthy(60), "a healthy cluster after the restart")
    time.sleep(2)
    return records


def damage_leader(cluster, leader_id, records):
    """Damages the first result file. The retries make the leader read it."""
    damage_files(list_result_files(cluster, leader_id)[:1])
    for request_id, arguments, _ in records:
        threading.Thread(target=retry_request, args=(cluster, request_id, arguments), daemon=True).start()


def count_reopenings(cluster):
    return {node_id: cluster.read_log(node_id).count("will be reopened") for node_id in cluster.node_ids}
