#!/usr/bin/env python3
"""Usage: check_pruning.py RELEASE SEED DURATION_S. Checks recent cuts of an archive with a retention period of 25 s, while
its worker and its standby are paused and killed, and ranges move."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../operations/lib"))
from ledger import *

generator, deadline = random.Random(int(sys.argv[2])), time.time() + int(sys.argv[3])
cluster = Cluster("source", application=build_jar("v1", "Ledger", SOURCE))
archive, problems = WORK_DIRECTORY + "/archive", []


def start_worker(index):
    return cluster.start_command(f"worker-{index}", "archive", "run", "--archive", archive, "--retention-days", 25 / 86400)


def inject_faults():
    while time.time() < deadline:
        index, duration_s = generator.randrange(2), generator.choice([0, 4, 8, 50])
        log_message("worker", index, "exit code", workers[index].poll(), "pause_s", duration_s)
        cluster.start_command("isolate", "isolate", "branch:1", *generator.choice([[], ["--undo"]]))
        if duration_s and workers[index].poll() is None:
            workers[index].send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            workers[1 - index].kill()
            workers[index].send_signal(signal.SIGCONT)
            time.sleep(8)
            index = 1 - index
        workers[index].kill()
        workers[index] = start_worker(index)
        time.sleep(6)


workers = [start_worker(index) for index in range(2)]
load = Load(cluster, thread_count=1, interval_s=0.4, max_delay_ms=5000)
assert wait_until_archived(archive, get_time_ms(), 40)
thread = threading.Thread(target=inject_faults)
thread.start()
while thread.is_alive():
    status = get_archive_status(archive)
    log_message(status)
    if not status or len(status["restorableIntervals"]) != 1 or status["damagedObjects"] or status["lagMs"] > 15000:
        problems.append(status or run_cli("archive", "status", "--archive", archive, check=False).stderr)
    else:
        time_ms, directory = status["restorableIntervals"][0]["endMs"] - generator.choice([0, 3000]), f"{WORK_DIRECTORY}/{time.time_ns()}"
        result = run_cli("backup", "--archive", archive, "--time", format_time(time_ms), "--directory", directory, check=False)
        if result.returncode == 0:
            problems += load.check_snapshot(lambda table: export_backup(directory, table), time_ms / 1000 - 0.002, time_ms / 1000 + 0.002)[
                0
            ]
        else:
            problems.append(result.stderr)
    time.sleep(3)
finish_test(bool(problems), f"problems={problems}")
