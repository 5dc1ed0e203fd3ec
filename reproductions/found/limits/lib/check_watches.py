#!/usr/bin/env python3
"""Checks fast and slow HTTP watches under kills, pauses and cuts: no result repeats or goes back, and the last one arrives."""

import collections
import http.client
import json
import os
import random
import signal
import threading
import time
from urllib.parse import quote

from probe import LIBRARY_DIRECTORY, build_jar, create_cluster, log_event, run_scenario

ITEM_COUNT = 4
PADDING = {'item == null ? "" : item.value()': '(item == null ? "0" : item.value()) + " ".repeat(Integer.parseInt(request.text()))'}


def check_watches(release_directory, work_directory, _):
    jar_file = build_jar(release_directory, work_directory, LIBRARY_DIRECTORY / "ProbeApplication.java", PADDING)
    confirmed_values, last_values, violations, counts = [0] * ITEM_COUNT, {}, [], collections.Counter()
    writes_ended = threading.Event()
    with create_cluster(release_directory, work_directory, jar_file, 3) as cluster:

        def write_values():
            value = 0
            while not writes_ended.wait(0.1):
                value += 1
                cluster.require_call("storeValue", {"itemId": value % ITEM_COUNT, "text": str(value)}, node_ids=[0, 1, 2], timeout_s=60)
                confirmed_values[value % ITEM_COUNT] = value

        def read_stream(index, padding_length, is_slow):
            arguments = quote(json.dumps({"itemId": index % ITEM_COUNT, "text": str(padding_length)}))
            connection = http.client.HTTPConnection("127.0.0.1", cluster.ports[0 if is_slow else random.randrange(3)] + 1, timeout=60)
            min_value, previous_value = confirmed_values[index % ITEM_COUNT], None
            path = f"/v1/watch/getValue?intervalMs={1000 if is_slow else 100}&arguments={arguments}"
            connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
            response = connection.getresponse()
            if is_slow:
                writes_ended.wait(25)
            while line := response.readline():
                if not line.startswith(b"data:"):
                    continue
                event = json.loads(line[5:])
                counts[event.get("error", "result") + event.get("message", "")[:30]] += 1
                value = int(event["value"].strip()) if "value" in event else None
                if value is not None:
                    if value < min_value or value == previous_value:
                        violations.append((index, min_value, previous_value, value))
                    min_value = last_values[index] = value
                previous_value = value
                if padding_length < 1000 and not writes_ended.is_set() and random.random() < 0.1:
                    break
            connection.close()

        def watch_item(*arguments):
            while True:
                try:
                    read_stream(*arguments)
                except (OSError, http.client.HTTPException, ValueError):
                    counts["socket error"] += 1
                time.sleep(0.3)

        watches = [(index, [0, 505, 600, 5000, 100_000][index % 5], False) for index in range(40)]
        watches += [(index, 900_000 + index, True) for index in range(40, 85)]
        for arguments in watches:
            threading.Thread(target=watch_item, args=arguments, daemon=True).start()
        writer = threading.Thread(target=write_values)
        writer.start()
        time.sleep(28)
        for node_id in range(3):
            os.killpg(cluster.processes[node_id].pid, signal.SIGSTOP)
            time.sleep(2)
            os.killpg(cluster.processes[node_id].pid, signal.SIGCONT)
            time.sleep(2)
            cluster.cut_links([node_id], range(3))
            time.sleep(2)
            cluster.heal_links()
            time.sleep(2)
            if node_id > 0:
                cluster.stop_nodes(node_id)
                cluster.start_nodes(node_id)
                cluster.wait_until_ready(node_id)
        writes_ended.set()
        writer.join()
        time.sleep(20)
        stale_indexes = [index for index, *_ in watches if last_values.get(index) != confirmed_values[index % ITEM_COUNT]]
        log_event(f"{dict(counts)} confirmed_values={confirmed_values}")
    return bool(violations or stale_indexes), f"violations={violations[:10]} stale_indexes={stale_indexes}"


run_scenario(check_watches)
