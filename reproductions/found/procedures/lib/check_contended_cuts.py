#!/usr/bin/env python3
"""Usage: check_contended_cuts.py RELEASE SEED CUT_COUNT. Checks the balances in cuts of a sliced archive at times when one shard could not
commit, while few accounts were lent to all shards. An odd SEED enables early grants."""

import concurrent.futures, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../operations/lib"))
from ledger import *

seed = int(sys.argv[2])
generator = random.Random(seed)


class ContendedLoad(Load):
    def create_call(self):
        call = super().create_call()
        call["arguments"].update(fromId=random.randrange(30), toId=random.randrange(30), replacedSequence=0, paddingLength=0)
        return call


settings = {"electionTimeoutMs": 500, **({"hotBorrowerRowsPerSecond": 1} if seed % 2 else {})}
cluster = Cluster("source", node_count=7, shard_count=3, application=build_jar("v1", "Ledger", SOURCE), settings=settings)
archive, times_ms = WORK_DIRECTORY + "/archive", []
for index in range(2):
    cluster.start_command("worker", "archive", "run", "--archive", archive, "--slice", f"{index}/2")
load = ContendedLoad(cluster, thread_count=4, interval_s=0.1, max_delay_ms=1000)
assert wait_until_archived(archive, get_time_ms(), 40)
pids_by_node_id = {node_id: cluster.find_pids(node_id)[0] for node_id in range(7)}
while len(times_ms) < int(sys.argv[3]):
    shard = generator.choice(cluster.get_status()["shards"])
    if len(times_ms) % 12 == 6:
        cluster.start_command("isolate", "isolate", f"account:{generator.randrange(30)}", f"branch:{generator.randrange(40)}")
    pids = [pids_by_node_id[replica["nodeId"]] for replica in shard["replicas"] if replica["nodeId"] != shard.get("leaderNodeId")]
    start_ms = get_time_ms()
    [os.kill(pid, signal.SIGSTOP) for pid in pids]
    time.sleep(generator.choice([0.2, 0.4, 1.2]))
    [os.kill(pid, signal.SIGCONT) for pid in pids]
    times_ms += [start_ms + generator.randrange(40), generator.randint(start_ms, get_time_ms()), get_time_ms() + generator.randrange(60)]
    time.sleep(0.7)
load.stop_threads()
assert wait_until_archived(archive, get_time_ms(), 40), read_log("worker")
cluster.kill_nodes()
[process.kill() for process in started_processes]


def check_cut(time_ms):
    directory = f"{WORK_DIRECTORY}/cut-{time_ms}-{time.time_ns()}"
    run_cli("backup", "--archive", archive, "--time", format_time(time_ms), "--directory", directory)
    found = load.check_snapshot(
        lambda table: [] if table == "markers" else export_backup(directory, table), time_ms / 1000 - 0.002, time_ms / 1000 + 0.002
    )[0]
    return [f"time_ms={time_ms} {problem}" for problem in found if not problem.startswith("marker")]


problems = sum(concurrent.futures.ThreadPoolExecutor(4).map(check_cut, times_ms), [])
finish_test(bool(problems), f"acknowledged_count={len(load.acknowledgments)} problems={problems}")
