#!/usr/bin/env python3
"""Usage: check_rollback.py RELEASE RELEASE_0_4_0. New workers record loan periods of a cluster of RELEASE_0_4_0, whose commands
and workers must then read and continue the archive."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../slices/lib"))
from slices import *
import harness, ledger

old_release = os.path.abspath(sys.argv[2])
jar = build_jar("v1", "Ledger", ledger.SOURCE)
harness.HOTSHARD = old_release + "/bin/hotshard"
cluster = Cluster("cluster", replica_count=1, application=jar)
cluster.run_command("add-node", "--reserved")
cluster.run_command("isolate", "branch:1")
workers, times_ms, problems = [], [], []


def restart_workers(release):
    for worker in workers:
        worker.kill()
    workers.extend(start_worker(cluster, f"slice-{index}", f"{index}/2", release=release) for index in range(2))
    assert wait_until_archived(ARCHIVE, get_time_ms() + 2000, 60), read_log("slice-0")[-500:]
    times_ms.append(get_time_ms())


class BranchLoad(ledger.Load):
    def create_call(self):
        call = super().create_call()
        call["function"] = "transfer"
        call["arguments"].update(branchId=1, delayMs=0)
        return call


load = BranchLoad(cluster, thread_count=2, interval_s=0.005)
restart_workers(RELEASE)
time.sleep(2)
for worker in workers:
    worker.kill()
load.stop_threads()
times_ms.append(get_time_ms())
cluster.run_command("isolate", "--undo", "branch:1")
for release in (RELEASE, old_release, RELEASE):
    restart_workers(release)
assert wait_until_archived(ARCHIVE, get_time_ms(), 30), "the archive lags"
for harness.HOTSHARD in (old_release + "/bin/hotshard", RELEASE + "/bin/hotshard"):
    log_message(list_intervals())
    for time_ms in times_ms:
        directory, result = write_cut("--time", format_time(time_ms))
        if result.returncode != 0:
            problems.append(result.stderr)
        else:
            problems += load.check_snapshot(lambda table: export_backup(directory, table), time_ms / 1000 - 0.002, time_ms / 1000 + 0.002)[
                0
            ]
finish_test(bool(problems), f"problems={problems}")
