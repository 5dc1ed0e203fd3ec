"""Compares all rows with a model while they are put, resized and deleted during kills, moves, backups and exports.

Usage: check_model.py RELEASE_DIRECTORY. With START_RELEASE set, each restart alternates the node between both releases.
"""

import base64
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blobs import BlobCluster, NoVerdictError, create_range, run_scenario

DURATION_S = int(os.environ.get("DURATION_S", 100))
SHORT_LENGTHS = [0, 1, 5, 9, 10, 11, 14, 20, 26, 30, 45, 60, 100, 106, 107, 108, 109, 140, 300]
LONG_LENGTHS = [2000, 8190, 8191, 8193, 8446, 12000, 16384, 20170, 21822, 21823, 30000]
OWNER_GROUPS = [[1, 2, 3], [4, 5, 6], [7, 8, 9], list(range(1000, 1030))]


def choose_range(generator, owner_id):
    is_lendable = owner_id >= 1000
    is_long = owner_id % 3 == 0 and generator.random() < 0.7
    length = -1 if generator.random() < 0.45 else generator.choice(LONG_LENGTHS if is_long else SHORT_LENGTHS)
    row_count = generator.randint(1, 20 if is_lendable else 40 if is_long else generator.choice([3, 64, 400]))
    index = generator.randrange(generator.choice([4, 100] if is_lendable else [100, 3000]))
    stride = generator.choice([1, 1, 1, 2, 3])
    version = generator.randrange(256)
    shape = generator.randrange(4)
    if shape < 2:
        return create_range(owner_id, index, row_count, length, stride, version=version)
    if shape == 2:
        return create_range(owner_id, generator.choice([70, 1 << 40]), row_count, length, 0, index, stride, version)
    return create_range(owner_id, (1 << 20) + index * 1009, row_count, length, stride * 1009, version=version)


def apply_range(rows, row_range):
    for index in range(row_range["rowCount"]):
        key = (row_range["firstKey"] + index * row_range["firstStride"], row_range["secondKey"] + index * row_range["secondStride"])
        if row_range["length"] < 0:
            rows.pop(key, None)
        else:
            rows[key] = (row_range["length"], row_range["version"] if row_range["length"] else 0)


def run_writer(cluster, owner_ids, model, stop_event, mismatches):
    generator = random.Random()
    call_count = 0
    while not stop_event.is_set():
        owner_id = generator.choice(owner_ids)
        ranges = [choose_range(generator, owner_id) for _ in range(3)]
        is_rejected = generator.random() < 0.2
        reply = cluster.write_ranges(ranges, generator.choice(owner_ids) if owner_id >= 1000 else owner_id, is_rejected)
        if reply.get("status") == "OK":
            for row_range in ranges:
                apply_range(model[owner_id], row_range)
        elif "status" not in reply and reply.get("outcome") != "NOT_APPLIED":
            raise NoVerdictError(f"writeRanges returned {reply}")
        call_count += 1
        if call_count % 150 == 0 and cluster.read_rows(owner_id) != model[owner_id]:
            mismatches.append(owner_id)
    return call_count


def check_model(release_directory, _):
    model = {owner_id: {} for owner_ids in OWNER_GROUPS for owner_id in owner_ids}
    releases = [Path(os.environ.get("START_RELEASE", release_directory)), release_directory]
    stop_event, mismatches = threading.Event(), []
    with BlobCluster(releases[0], settings={"minCheckpointIntervalBytes": 16 << 20}) as cluster, ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(run_writer, cluster, owner_ids, model, stop_event, mismatches) for owner_ids in OWNER_GROUPS]
        try:
            deadline = time.monotonic() + DURATION_S
            round_index = 0
            while time.monotonic() < deadline and not cluster.list_exit_codes():
                round_index += 1
                cluster.launcher = releases[(1 + (round_index - 1) // 4) % 2] / "bin/hotshard"
                node_ids = range(3) if round_index % 4 == 0 else [round_index % 3]
                for node_id in node_ids:
                    cluster.processes[node_id].kill()
                    cluster.processes[node_id].wait()
                time.sleep(2)
                for node_id in node_ids:
                    cluster.start_node(node_id)
                cluster.wait_until_ready()
                command = [
                    ["backup", "--directory", cluster.directory / f"backup-{round_index}"],
                    ["isolate", f"owner:{round_index % 9 + 1}", f"owner:{1000 + round_index}"],
                    ["export", "blobs"],
                ][round_index % 3]
                result = cluster.run_cli(*command, check=False)
                cluster.log_event(f"node_ids={node_ids} restarted; {command[0]} has exit_code={result.returncode} {result.stderr[-150:]}")
        finally:
            stop_event.set()
        call_counts = [writer.result() for writer in writers]
        mismatches += [owner_id for owner_id, rows in model.items() if cluster.read_rows(owner_id) != rows]
        cluster.run_cli("backup", "--directory", cluster.directory / "backup")
        backup_rows = {owner_id: {} for owner_id in model}
        for table in ("blobs", "lendableBlobs"):
            export = cluster.run_cli("export", table, "--backup", cluster.directory / "backup", has_cluster_option=False)
            for row in map(json.loads, export.stdout.splitlines()):
                content = base64.b64decode(row["content"])
                backup_rows[int(row["ownerId"])][int(row["firstKey"]), int(row["secondKey"])] = (len(content), sum(content[:1]))
        errors = cluster.search_logs("SEVERE|ERROR|SIGSEGV")[:5]
        exit_codes = cluster.list_exit_codes()
        message = f"{call_counts=} row_count={sum(map(len, model.values()))} {mismatches=} {exit_codes=} {errors=}"
        return not mismatches and not exit_codes and backup_rows == model, f"{message} backup_matches={backup_rows == model}"


run_scenario(check_model)
