#!/usr/bin/env python3
"""Usage: check_recreated_cluster.py RELEASE MODE SLICE_COUNT. Destroys a cluster with a deploy, an isolation and a pause, while supervised
workers run. MODE markers starts it again from the output of init, and MODE recover without the markers. The latest cut must have all rows."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../slices/lib"))
from slices import *
import threading
import bank

MODE, SLICE_COUNT = sys.argv[2], int(sys.argv[3])
jars = [build_jar(f"v{version}", "Bank", bank.create_source(version)) for version in (1, 2)]
cluster, workers = Cluster("cluster", application=jars[0]), {}


def supervise_workers():
    while True:
        for index in range(SLICE_COUNT):
            if index not in workers or workers[index].poll() is not None:
                workers[index] = start_worker(cluster, f"slice-{index}", f"{index}/{SLICE_COUNT}", 15)
        time.sleep(3)


threading.Thread(target=supervise_workers, daemon=True).start()
cluster.run_command("deploy", jars[1])
cluster.run_command("isolate", "account:1")
cluster.run_command("function", "pause", "setTier")
for account_id in range(20):
    cluster.call_until_ok("addCredit", {"accountId": account_id, "amountCents": 100})
assert wait_until_archived(ARCHIVE, get_time_ms(), 60), "the archive has not started"
if MODE == "markers":
    recreate_cluster(cluster, 3)
else:
    cluster.kill_nodes()
    for node_id in range(3):
        shutil.rmtree(f"{cluster.directory}/node-{node_id}/data")
        start_cli("start", "local", "start-node", "--directory", cluster.directory, "--node", node_id)
    time.sleep(20)
    log_message(cluster.run_command("status", check=False).stdout)
    for _ in range(2):
        log_message(cluster.run_command("recover", "--accept-data-loss", check=False))
        time.sleep(8)
time.sleep(45)
log_message(run_cli("archive", "status", "--archive", ARCHIVE, check=False).stdout, read_log("slice-0")[-600:])
directory, result = write_cut()
log_message(result.stdout, result.stderr)
log_message(cluster.run_command("restore", "--directory", directory, check=False))
actual = (
    len(cluster.export_table("accounts")),
    cluster.call_until_ok("getBalance", {"accountId": 1})["version"],
    "error" in cluster.call_function("setTier", {"accountId": 1, "tier": "GOLD"}),
    "account:1" in cluster.run_command("status").stdout,
)
finish_test(actual[:3] != (20, 2, True), f"(row_count, application_version, is_paused, is_isolated)={actual}")
