"""Usage: check_omitted_tables.py RELEASE_DIRECTORY [--control]    Resumes cursors with ever fewer tables during loans and pauses."""

import base64
import collections
import http.client
import itertools
import json
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "feed/lib"))
from cluster import Cluster, NoVerdictError, run_scenario

TABLE_NAMES = ["counters", "entries", "receipts", "flags"]
DURATION_S = 50


def read_pages(cluster, request, page_count):
    """Returns the keys of the inserted rows and the CURSOR line of each whole page."""
    connection = cluster.open_connection(random.randrange(3), 6)
    pages, keys = [], []
    try:
        connection.request("POST", "/v1/admin/changes", json.dumps(request), {"Authorization": f"Bearer {cluster.admin_token}"})
        response = connection.getresponse()
        while len(pages) < page_count and (text := response.readline()):
            line = json.loads(text)
            if line.get("error") not in (None, "UNAVAILABLE", "OVERLOADED"):
                raise AssertionError(line)
            if line.get("type") == "CURSOR":
                pages.append((keys, line))
                keys = []
            elif line.get("table") in ("entries", "receipts"):
                keys.append((line["table"], line["type"], line["key"].get("entryId", line["key"]["slot"])))
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()
    return pages


def check_scenario(release_directory, is_control):
    with Cluster(release_directory, shard_count=4, application_source="CounterApplication.java") as cluster:
        row_ids, acknowledged_keys, violations, statistics = itertools.count(1), [], [], collections.Counter()
        deadline = time.monotonic() + DURATION_S

        def send_calls():
            while time.monotonic() < deadline:
                name = random.choice(["setFlag", "setFlag", "incrementFromShop", "incrementFromAccount", "putReceipt"])
                row_id = next(row_ids)
                arguments = {"accountId": random.randint(1, 4), "paddingLength": 0}
                if name == "putReceipt":
                    arguments.update(slot=row_id, count=0)
                else:
                    arguments.update(shopId=random.randrange(8), otherAccountId=0, slot=random.randrange(4), entryId=row_id)
                try:
                    cluster.require_call(name, arguments, random.randrange(3))
                    if name != "setFlag":
                        acknowledged_keys.append(("receipts" if name == "putReceipt" else "entries", row_id))
                except (OSError, NoVerdictError):
                    statistics["failed_calls"] += 1
                time.sleep(0.01)

        def read_chains(is_snapshot):
            cursor, delivered_keys = None if is_snapshot else first_cursor, []
            while time.monotonic() < deadline:
                request = {"tables": TABLE_NAMES, **({"cursor": cursor} if cursor else {"snapshot": True})}
                for keys, line in read_pages(cluster, request, random.randint(1, 30)):
                    cursor = line["cursor"]
                    delivered_keys += keys
                if cursor:
                    check_chain(cursor, list(delivered_keys))
                if is_snapshot:
                    cursor, delivered_keys = None, []

        def check_chain(cursor, delivered_keys):
            expected_keys, tables, line = list(acknowledged_keys), TABLE_NAMES, {}
            kept_table = random.choice(["entries", "receipts"])
            while not line.get("isLast"):
                remaining_tables = [name for name in tables if name == kept_table or random.random() < 0.5]
                statistics[f"omissions_of_format_{base64.urlsafe_b64decode(cursor[:4])[0]}"] += remaining_tables != tables
                tables = remaining_tables
                for keys, line in read_pages(cluster, {"tables": tables, "cursor": cursor, "exitWhenIdle": True}, random.randint(1, 3)):
                    cursor = line["cursor"]
                    delivered_keys += keys
            counts = collections.Counter(key for key in delivered_keys if key[0] == kept_table)
            row_keys = {(table, row_id) for table, _, row_id in counts}
            missing_keys = [key for key in expected_keys if key[0] == kept_table and key not in row_keys]
            repeated_keys = [key for key, count in counts.items() if count > 1]
            statistics["chains"] += 1
            if missing_keys or repeated_keys:
                violations.append(f"missing_keys={missing_keys[:3]} repeated_keys={repeated_keys[:3]}")

        threading.excepthook = lambda failure: violations.append(repr(failure.exc_value))
        first_cursor = cluster.create_cursor(TABLE_NAMES)
        threads = [threading.Thread(target=send_calls) for _ in range(8)]
        threads += [threading.Thread(target=read_chains, args=(index == 0,)) for index in range(6)]
        for thread in threads:
            thread.start()
        while not is_control and time.monotonic() < deadline:
            process = cluster.processes[random.randrange(3)]
            process.send_signal(signal.SIGSTOP)
            time.sleep(random.choice([0.2, 0.4, 1.5]))
            process.send_signal(signal.SIGCONT)
            time.sleep(2)
        for thread in threads:
            thread.join()
        return not violations, f"row_count={len(acknowledged_keys)} {dict(statistics)} violations={violations[:5]}"


run_scenario(check_scenario)
