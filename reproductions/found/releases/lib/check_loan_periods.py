#!/usr/bin/env python3
"""Usage: check_loan_periods.py RELEASE SEED. A spare shard stops with borrowed rows, and returns them during an outage of the workers.
Checks the cuts at both ends of every restorable interval."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../slices/lib"))
from slices import *
import ledger

generator = random.Random(int(sys.argv[2]))
cluster = Cluster("cluster", replica_count=1, application=build_jar("v1", "Ledger", ledger.SOURCE))
cluster.run_command("add-node", "--reserved")
cluster.run_command("isolate", "branch:1")


class BranchLoad(ledger.Load):
    """After the sale, the calls use few other accounts, so that they rarely wait for the lent rows."""

    has_sale = True

    def create_call(self):
        call = super().create_call()
        call["function"] = "transfer"
        if self.has_sale:
            call["arguments"].update(branchId=1, delayMs=0)
        else:
            call["arguments"].update(fromId=random.randrange(5000, 5050), toId=random.randrange(5000, 5050), replacedSequence=0)
        return call


workers = [start_worker(cluster, f"slice-{index}", f"{index}/2") for index in range(2)]
assert wait_until_archived(ARCHIVE, get_time_ms(), 60), "the archive has not started"
load = BranchLoad(cluster, thread_count=4, interval_s=0)
time.sleep(3)
workers[0].kill()
cluster.signal_nodes(signal.SIGSTOP, 0)
load.is_stopping = True
cluster.run_command("isolate", "--undo", "branch:1")
time.sleep(2)
cluster.kill_nodes(3)
cluster.kill_nodes(0)
cluster.start_node(0)
load.has_sale, load.is_stopping, load.interval_s = False, False, 0.2
load.threads.append(ledger.threading.Thread(target=load.run_thread, daemon=True))
load.threads[-1].start()
time.sleep(12)
workers[1].kill()
lent_ms = get_time_ms()
cluster.start_node(3)
cluster.export_table("accounts")
returned_ms = get_time_ms()
cluster.kill_nodes(3)
for index in (1, 0):
    start_worker(cluster, f"slice-{index}", f"{index}/2")
    time.sleep(generator.uniform(4, 8))
assert wait_until_archived(ARCHIVE, get_time_ms() + 5000, 60), read_log("slice-0") + read_log("slice-1")
load.stop_threads()
intervals, problems = list_intervals(), []
cluster.kill_nodes()
log_message(
    f"relative to the return, which began at {lent_ms - returned_ms}:",
    [(start_ms - returned_ms, end_ms - returned_ms) for start_ms, end_ms in intervals],
)
for start_ms, end_ms in intervals:
    for time_ms in sorted({start_ms, end_ms}):
        directory, result = write_cut("--time", format_time(time_ms))
        found = [result.stderr]
        if result.returncode == 0:
            found, _ = load.check_snapshot(lambda table: export_backup(directory, table), time_ms / 1000 - 0.002, time_ms / 1000 + 0.002)
        log_message(time_ms - returned_ms, found)
        problems += found
finish_test(bool(problems), f"{problems=}")
