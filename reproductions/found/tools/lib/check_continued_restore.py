#!/usr/bin/env python3
"""Usage: check_continued_restore.py RELEASE FIRST_RELEASE. FIRST_RELEASE creates the clusters and begins the restore of a cut. RELEASE
continues it after each of several interruptions, and upgrades the nodes between two of them."""

import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../archive/lib"))
import harness
from ledger import *

NEW, FIRST = HOTSHARD, os.path.abspath(sys.argv[2]) + "/bin/hotshard"
jar, archive, directory = build_jar("v1", "Ledger", SOURCE), WORK_DIRECTORY + "/archive", WORK_DIRECTORY + "/cut"
harness.HOTSHARD = FIRST
source, documents = Cluster("source", node_count=1, shard_count=2, application=jar), {}


def import_documents():
    rows = [
        {"branchId": key % 40, "documentId": key, "text": uuid.uuid4().hex * random.choice([1, 10, 300])}
        for key in random.sample(range(9000), 5000)
    ]
    source.import_rows("documents", rows, "--on-conflict", "replace")
    documents.update((row["documentId"], row) for row in rows)


load = Load(source, thread_count=3, interval_s=0.05, max_delay_ms=40_000)
import_documents()
worker = source.start_command("worker", "archive", "run", "--archive", archive)
assert wait_until_archived(archive, get_time_ms(), 60), "the archive has not started"
import_documents()
source.run_command("isolate", "branch:1")
import_documents()
cut_ms = get_time_ms()
assert wait_until_archived(archive, cut_ms, 60), "the archive lags"
load.stop_threads()
worker.kill()
source.kill_nodes()
run_cli("backup", "--archive", archive, "--time", format_time(cut_ms), "--directory", directory)

target = Cluster("target", base_port=7500, node_count=1, shard_count=3)
for attempt, percent in enumerate((15, 35, 55, 75)):
    connection = http.client.HTTPConnection("127.0.0.1:7501")
    token = target.read_cluster_file()["adminToken"]
    connection.request("POST", "/v1/admin/slow-disk?delayMs=250&durationMs=60000", headers={"Authorization": "Bearer " + token})
    assert connection.getresponse().status < 300
    process = target.start_command(f"restore-{attempt}", "restore", "--directory", directory)
    wait_until(
        lambda: (
            process.poll() is not None
            or any(int(text) >= percent for text in re.findall(r"Loading: (\d+)", read_log(f"restore-{attempt}")))
        ),
        90,
        0.05,
    )
    process.kill()
    log_message(process.wait(), read_log(f"restore-{attempt}")[-120:])
    harness.HOTSHARD = NEW
    if attempt > 0:
        target.kill_nodes()
        target.start_node(0)
        assert wait_until(lambda: target.run_command("status", check=False).returncode == 0, 40), "the node has not started"
        time.sleep(3)
    if attempt == 2:
        target.run_command("upgrade", "finalize")
log_message(target.run_command("restore", "--directory", directory, check=False))
time.sleep(5)
problems, entries = load.check_snapshot(target.export_table, cut_ms / 1000 - 0.002, cut_ms / 1000 + 0.002, must_be_settled=True)
problems += load.check_retries(target, list(entries))
if {row["documentId"]: row for row in target.export_table("documents")} != documents:
    problems.append("the documents differ")
finish_test(bool(problems), f"entry_count={len(entries)} problems={problems}")
