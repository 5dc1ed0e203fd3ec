#!/usr/bin/env python3
"""Usage: check_read_faults.py RELEASE. Stops one of two slices for longer than the retention period, and fails the other worker's
reads and listings of each kind of object in turn. The last restorable time must remain."""

import glob, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../slices/lib"))
from slices import *
import bank

RETENTION_S = 8
cluster = Cluster("cluster", node_count=1, shard_count=2, application=build_jar("v1", "Bank", bank.create_source()))
workers = [start_worker(cluster, f"slice-{index}", f"{index}/2", RETENTION_S) for index in range(2)]
for account_id in range(20):
    cluster.call_until_ok("addCredit", {"accountId": account_id, "amountCents": 100})
assert wait_until_archived(ARCHIVE, get_time_ms(), 60), "the archive has not started"
workers[1].kill()
time.sleep(RETENTION_S + 5)
for pattern, system_call, error in (
    ("slice-1/log/*/*", "read,pread64", "EIO"),
    ("slice-1/log/*", "openat", "ENOENT"),
    ("slice-0/log/*/*", "openat", "ENOENT"),
    ("slice-0/bases/*/*", "read,pread64", "EIO"),
    ("applications/*", "openat", "EIO"),
):
    paths = sorted(glob.glob(f"{ARCHIVE}/{pattern}"))
    options = ["-f", "-qq", "-o", "/dev/null", "-e", f"trace={system_call}", "-e", f"inject={system_call}:error={error}"]
    injector = subprocess.Popen(["strace", *options, "-p", str(workers[0].pid), *(word for path in paths for word in ("-P", path))])
    time.sleep(20)
    injector.terminate()
    injector.wait()
    log_message(pattern, error, f"exit_code={workers[0].poll()}", list_intervals(), read_log("slice-0")[-300:])
    if workers[0].poll() is not None:
        workers[0] = start_worker(cluster, "slice-0", "0/2", RETENTION_S)
time.sleep(20)
directory, result = write_cut()
finish_test(result.returncode != 0 or len(export_backup(directory, "accounts")) != 20, f"{list_intervals()} {result.stderr}")
