#!/usr/bin/env python3
"""Usage: check_mixed_workers.py RELEASE RELEASE_0_4_0 SEED DURATION_S. Archives a cluster of RELEASE_0_4_0 with two slices, whose active and standby
workers change releases, amid crashes, pauses, moves and damage. Then checks the ends and random times of all restorable intervals."""

import concurrent.futures, glob
import harness
from ledger import *

new_command, old_command = HOTSHARD, os.path.abspath(sys.argv[2]) + "/bin/hotshard"
generator, duration_s = random.Random(int(sys.argv[3])), int(sys.argv[4])
jar = build_jar("v1", "Ledger", SOURCE)
harness.HOTSHARD = old_command
cluster = Cluster("source", node_count=3, shard_count=3, application=jar)
archive, workers = WORK_DIRECTORY + "/archive", {}


def start_worker(key, command):
    with open(f"{WORK_DIRECTORY}/worker-{key[0]}-{key[1]}.log", "a") as log:
        workers[key] = subprocess.Popen(
            [command, "archive", "run", "--archive", archive, "--slice", f"{key[0]}/2", "--cluster", cluster.cluster_file],
            stdout=log,
            stderr=log,
        )
    started_processes.append(workers[key])


for key in ((0, 0), (1, 0), (0, 1), (1, 1)):
    start_worker(key, new_command if key[1] else old_command)
load = Load(cluster, thread_count=2)
assert wait_until_archived(archive, get_time_ms(), 60), "the archive has not started"
deadline, is_isolated = time.time() + duration_s, False
while time.time() < deadline:
    time.sleep(generator.uniform(1, 4))
    choice, key = generator.random(), generator.choice(sorted(workers))
    if choice < 0.3:
        log_message("restart", key, "previous exit code", workers[key].poll())
        workers[key].kill()
        start_worker(key, generator.choice([old_command, new_command, new_command]))
    elif choice < 0.45:
        log_message("pause", key)
        workers[key].send_signal(signal.SIGSTOP)
        time.sleep(7)
        workers[key].send_signal(signal.SIGCONT)
    elif choice < 0.6:
        log_message(
            "isolate",
            cluster.run_command("isolate", "branch:1", "--timeout", 20, *(["--undo"] if is_isolated else []), check=False).returncode,
        )
        is_isolated = not is_isolated
    elif choice < 0.7:
        node_id = generator.randrange(3)
        log_message("crash", node_id)
        cluster.kill_nodes(node_id)
        cluster.start_node(node_id)
    else:
        # A starting worker cannot repair the objects since the last checkpoint.
        paths = (
            sorted(glob.glob(f"{archive}/slice-{key[0]}/log/*/*"))[-40:-22]
            + glob.glob(f"{archive}/slice-{key[0]}/bases/*/*")[:3]
            + glob.glob(f"{archive}/applications/*")
        )
        path = generator.choice(paths)
        log_message("damage", path)
        os.truncate(path, os.path.getsize(path) // 2) if generator.random() < 0.5 else os.unlink(path)
harness.HOTSHARD = new_command
for key in workers:
    log_message("exit code", key, workers[key].poll())
    workers[key].kill()
    start_worker(key, new_command)
load.stop_threads()
problems = [] if wait_until_archived(archive, get_time_ms() + 15_000, 60) else ["the archive has not resumed"]
[worker.kill() for worker in workers.values()]
cluster.kill_nodes()
status = get_archive_status(archive)
log_message(status, "acknowledged", len(load.acknowledgments))
subprocess.run(f"cat {WORK_DIRECTORY}/worker-*.log | grep -v 'Archiving slice\\|Standing by' | cut -c1-250 | tail -40", shell=True)
intervals = [(int(interval["startMs"]), int(interval["endMs"])) for interval in status["restorableIntervals"]]


def check_time(time_ms):
    directory = f"{WORK_DIRECTORY}/cut-{time_ms}-{uuid.uuid4()}"
    try:
        run_cli("backup", "--archive", archive, "--time", format_time(time_ms), "--directory", directory)
        found, entries = load.check_snapshot(lambda table: export_backup(directory, table), time_ms / 1000 - 0.002, time_ms / 1000 + 0.002)
    except RuntimeError as error:
        found, entries = [str(error)], []
    log_message(time_ms, len(entries), found)
    problems.extend(found)


times_ms = {time_ms for start, end in intervals for time_ms in (start, end, generator.randint(start, end))}
list(concurrent.futures.ThreadPoolExecutor(3).map(check_time, sorted(times_ms)))
harness.HOTSHARD = old_command
check_time(intervals[-1][1])
finish_test(bool(problems), f"problem_count={len(problems)}")
