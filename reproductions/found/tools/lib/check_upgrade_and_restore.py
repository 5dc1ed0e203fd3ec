#!/usr/bin/env python3
"""Usage: check_upgrade_and_restore.py RELEASE RELEASE_0_4_0 SEED. Upgrades, rolls back and finalizes a cluster under load and faults, with
deploys, pauses, backups and a sliced S3 archive. Then checks cuts, and an interrupted, sliced restore."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../archive/lib"))
import harness
from ledger import *
from minio import *

NEW, OLD = HOTSHARD, os.path.abspath(sys.argv[2]) + "/bin/hotshard"
generator = random.Random(int(sys.argv[3]))
jars = [build_jar(f"v{index}", "Ledger", SOURCE.replace('"p".repeat', f'"{index}".repeat')) for index in range(2)]
start_minio()
harness.HOTSHARD = OLD
cluster = Cluster("source", application=jars[0])
workers, backups, problems = {}, [], []


def restart_workers():
    for index in range(2):
        if index in workers:
            log_message("worker exit code", workers[index].poll())
            workers[index].kill()
        workers[index] = cluster.start_command("worker", "archive", "run", *ARCHIVE_OPTIONS, "--slice", f"{index}/2")


def run_step(*arguments, target=cluster):
    result = target.run_command(*arguments, check=False)
    log_message(harness.HOTSHARD == NEW, arguments, result.returncode, result.stdout.strip()[-150:])
    if result.returncode != 0:
        problems.append(f"{arguments}: {result.stderr[-400:]}")


def take_backup():
    directory, start_s = f"{WORK_DIRECTORY}/backup-{len(backups)}", time.time()
    run_step("backup", "--directory", directory)
    backups.append((directory, start_s, time.time()))


def run_random_step():
    choice = generator.randrange(5)
    if choice == 0:
        run_step("deploy", jars[1])
        run_step("deploy", "--rollback")
    elif choice == 1:
        run_step("function", "pause", "settle")
        run_step("function", "resume", "settle")
    elif choice == 2:
        run_step("isolate", "branch:1")
        run_step("isolate", "--undo", "branch:1")
    elif choice == 3:
        take_backup()
    else:
        node_id = generator.randrange(3)
        cluster.signal_nodes(signal.SIGSTOP, node_id)
        time.sleep(3)
        cluster.signal_nodes(signal.SIGCONT, node_id)


def switch_nodes(command):
    for node_id in generator.sample(range(3), 3):
        cluster.signal_nodes(generator.choice([signal.SIGTERM, signal.SIGKILL]), node_id)
        assert wait_until(lambda: not cluster.find_pids(node_id), 40)
        harness.HOTSHARD = command
        cluster.start_node(node_id)
        log_message("switched", node_id, command == NEW)
        harness.HOTSHARD = generator.choice([OLD, NEW])
        assert wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 40), cluster.get_status()
        run_random_step()
    harness.HOTSHARD = command
    restart_workers()


restart_workers()
load = Load(cluster, thread_count=2, interval_s=0.3)
assert wait_until(lambda: is_archived(get_time_ms() - 5000), 60)
first_ms = get_time_ms()
for command in (NEW, OLD, NEW):
    switch_nodes(command)
run_step("function", "pause", "settle")
run_step("upgrade", "finalize")
run_step("function", "pause", "settle")
cluster.kill_nodes(0)
run_step("function", "resume", "settle")
cluster.start_node(0)
take_backup()
run_random_step()
last_ms = get_time_ms()
load.stop_threads()
assert wait_until(lambda: is_archived(last_ms), 60), read_log("worker")[-3000:]
problems += load.check_retries(cluster, list(load.acknowledgments)[::5])
[worker.kill() for worker in workers.values()]
cluster.kill_nodes()
log_message(run_cli("archive", "status", *ARCHIVE_OPTIONS).stdout)
for time_ms in (generator.randint(first_ms, last_ms), generator.randint(first_ms, last_ms), last_ms):
    directory = f"{WORK_DIRECTORY}/cut-{time_ms}"
    run_cli("backup", *ARCHIVE_OPTIONS, "--time", format_time(time_ms), "--directory", directory)
    backups.append((directory, time_ms / 1000 - 0.002, time_ms / 1000 + 0.002))
for directory, start_s, end_s in backups:
    found, entries = load.check_snapshot(lambda table: export_backup(directory, table), start_s, end_s)
    log_message(directory, len(entries), found)
    problems += found

directory, start_s, end_s = backups[-1]
target = Cluster("target", base_port=7500, shard_count=generator.choice([2, 3, 5]))
for attempt in range(5):
    slices = [target.start_command("restore", "restore", "--directory", directory, "--slice", f"{index}/2") for index in range(2)]
    time.sleep(generator.uniform(2, 4 + 2 * attempt))
    node_id = generator.randrange(3)
    target.kill_nodes(node_id)
    time.sleep(generator.uniform(0, 2))
    [process.kill() for process in slices]
    target.start_node(node_id)
log_message(read_log("restore")[-1500:], target.run_command("restore", "--directory", directory, check=False))
time.sleep(8)
found, entries = load.check_snapshot(target.export_table, start_s, end_s, must_be_settled=True)
problems += found + load.check_retries(target, list(entries))
finish_test(bool(problems), f"acknowledged_count={len(load.acknowledgments)} problems={problems}")
