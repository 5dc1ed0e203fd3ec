"""Deploys, pauses and rolls back under load, through an upgrade from 0.4.0. Checks each answer against the commands that had succeeded."""

import collections
import random
import sys
import tempfile
import threading
import time
from pathlib import Path

from mixed_cluster import *
from stamp_cluster import build_jar

new_release, old_release = Path(sys.argv[1]).resolve(), get_old_release()
with tempfile.TemporaryDirectory() as directory:
    jars = {variant: build_jar(old_release, Path(directory), variant) for variant in (1, 2)}
    with MixedCluster(old_release, 3, ["--shards", 3, "--application", jars[1]]) as cluster:
        history, stop_event = [], threading.Event()

        def repeat_calls(node_id):
            while not stop_event.wait(0.02):
                start_s = time.monotonic()
                answer = cluster.call_function(node_id, "addStamp", {"itemId": random.randrange(100)})
                history.append((start_s, time.monotonic(), answer.get("variant") or answer.get("error")))

        def check_command(release_directory, expected, *arguments):
            result = cluster.run_command(release_directory, *arguments)
            start_s = time.monotonic()
            time.sleep(0.7)
            counts = collections.Counter(answer for call_start_s, _, answer in history[:] if call_start_s > start_s and answer)
            is_violation = result.returncode == 0 and set(counts) - {expected}
            print("   ", "VIOLATION" if is_violation else "", dict(counts), flush=True)

        def check_cycle(release_directory):
            check_command(release_directory, 2, "deploy", jars[2])
            check_command(release_directory, "FUNCTION_PAUSED", "function", "pause", "addStamp")
            check_command(release_directory, "FUNCTION_PAUSED", "deploy", "--rollback")
            check_command(release_directory, 1, "function", "resume", "addStamp")

        def switch_nodes(node_ids, release_directory):
            for node_id in node_ids:
                cluster.switch_release(node_id, release_directory)
            print(f"== node_ids={node_ids} run {release_directory.name}", flush=True)

        def crash_node(node_id):
            cluster.stop_node(node_id, True)
            time.sleep(4)
            print(f"== node_id={node_id} is down", flush=True)

        for node_id in range(3):
            threading.Thread(target=repeat_calls, args=[node_id], daemon=True).start()
        switch_nodes([0], new_release)
        if sys.argv[2] == "rollback":
            check_cycle(new_release)
            check_cycle(old_release)
            switch_nodes([1], new_release)
            check_command(new_release, 2, "deploy", jars[2])
            check_command(new_release, "FUNCTION_PAUSED", "function", "pause", "addStamp")
            switch_nodes([0, 1], old_release)
            check_command(old_release, "FUNCTION_PAUSED", "deploy", "--rollback")
            check_command(new_release, 1, "function", "resume", "addStamp")
            crash_node(2)
            check_cycle(new_release)
        else:
            switch_nodes([1, 2], new_release)
            check_command(old_release, "FUNCTION_PAUSED", "function", "pause", "addStamp")
            check_command(new_release, "FUNCTION_PAUSED", "upgrade", "finalize")
            switch_nodes([1], new_release)
            check_command(new_release, 1, "function", "resume", "addStamp")
            crash_node(2)
            check_cycle(new_release)
            check_command(new_release, "FUNCTION_PAUSED", "function", "pause", "addStamp")
            cluster.start_release(2, new_release)
            cluster.wait_until_ready(2)
            for node_id in range(3):
                cluster.stop_node(node_id, True)
            for node_id in range(3):
                cluster.start_release(node_id, new_release)
            cluster.wait_until_healthy()
            check_command(new_release, "FUNCTION_PAUSED", "status", "--check")
            check_command(old_release, 1, "function", "resume", "addStamp")
        print(collections.Counter(answer for *_, answer in history[:]))
        stop_event.set()
