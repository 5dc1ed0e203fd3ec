"""Resizes and deletes rows with concurrent large calls, and reports elections and resident memory.

Usage: check_compaction.py RELEASE_DIRECTORY
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from blobs import MIB, BlobCluster, create_range, run_scenario

TOTAL_BYTES = 240 * MIB
CALL_BYTES = 3 * MIB


def create_strided_ranges(owner_id, old_length, new_length, stride, offsets):
    """Each call changes every stride-th row of an interval, so it leaves gaps in many slabs."""
    rows_per_call = min(CALL_BYTES // old_length, 10_000)
    interval_count = TOTAL_BYTES // old_length // rows_per_call // stride
    return [
        create_range(owner_id, index * rows_per_call * stride + offset, rows_per_call, new_length, stride)
        for offset in offsets
        for index in range(interval_count)
    ]


def check_compaction(release_directory, _):
    length = int(os.environ.get("ROW_BYTES", 12_000))
    settings = {"electionTimeoutMs": 200, "changeRetentionMs": 0}
    with BlobCluster(release_directory, shard_count=1, settings=settings) as cluster, ThreadPoolExecutor(12) as pool:
        replacements = create_strided_ranges(1, length, -1, 8, range(7)) + create_strided_ranges(2, 9000, 9000, 1, [0])
        random.shuffle(replacements)
        phases = {
            "insertion": create_strided_ranges(1, length, length, 1, [0]),
            "growth": create_strided_ranges(1, length, length * 5 // 4, 8, range(8)),
            "replacement": replacements,
        }
        terms = []
        for name, ranges in phases.items():
            futures = [pool.submit(cluster.require_write, row_range) for row_range in ranges]
            peak_mib = 0
            while not all(future.done() for future in futures):
                peak_mib = max(peak_mib, *map(cluster.read_resident_mib, range(3)))
                time.sleep(0.05)
            for future in futures:
                future.result()
            terms.append(max(cluster.read_metric("term")))
            row_mib = max(cluster.read_metric("row_memory_bytes")) // MIB
            cluster.log_event(f"{name}: term={terms[-1]} {row_mib=} {peak_mib=} resident_mib={cluster.read_resident_mib()}")
        return terms[0] == terms[-1], f"{terms=} exit_codes={cluster.list_exit_codes()}"


run_scenario(check_compaction)
