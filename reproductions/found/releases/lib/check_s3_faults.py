#!/usr/bin/env python3
"""Usage: check_s3_faults.py RELEASE PROBABILITY. Two slices, one with a standby, archive a load through a proxy that answers with conflicts
and truncates responses. The workers prune after 20 s. Every cut must be consistent, and the archive must have no damage."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from s3_proxy import *
from ledger import *

PROBABILITY, SLICES = float(sys.argv[2]), ["0/2", "1/2", "0/2"]
fault_counts, problems, workers = collections.Counter(), [], {}


def select_fault(method, path):
    if random.random() < PROBABILITY:
        faults = ["close_before_headers", "close_after_headers", "close_within_body"]
        fault = random.choice(faults + 2 * ["conflict", "conflict_after_write"] * (method == "PUT"))
        fault_counts[fault] += 1
        return fault


def supervise_workers():
    while not is_stopping:
        for index, name in enumerate(SLICES):
            if index not in workers or workers[index].poll() is not None:
                fault_counts["worker_start"] += 1
                options = [*PROXY_OPTIONS, "--slice", name, "--retention-days", 20 / 86400]
                workers[index] = cluster.start_command("worker", "archive", "run", *options)
        time.sleep(2)


def check_cut(options):
    directory = f"{WORK_DIRECTORY}/cut-{uuid.uuid4()}"
    result = run_cli("backup", *options, "--directory", directory, check=False)
    if result.returncode != 0:
        return log_message("no cut:", result.stderr[-300:])
    time_s = datetime.datetime.fromisoformat(result.stdout.split()[4].rstrip(",")).timestamp()
    try:
        found, entries = load.check_snapshot(lambda table: export_backup(directory, table), time_s - 0.002, time_s + 0.002)
    except RuntimeError as error:
        return log_message("no export:", str(error)[-300:])
    log_message(f"age_s={time.time() - time_s:.1f} entry_count={len(entries)}", found, result.stderr[-300:])
    problems.extend(found)
    return True


start_minio()
proxy = start_proxy()
proxy.select_fault = select_fault
cluster = Cluster("source", node_count=1, shard_count=3, application=build_jar("v1", "Ledger", SOURCE))
load, is_stopping = Load(cluster, thread_count=1, interval_s=0.3), False
supervisor = threading.Thread(target=supervise_workers, daemon=True)
supervisor.start()
deadline = time.time() + 150
while time.time() < deadline:
    time.sleep(8)
    check_cut(PROXY_OPTIONS)
load.stop_threads()
end_ms = get_time_ms()
problems += [] if wait_until(lambda: is_archived(end_ms), 60) else ["the archive lags"]
is_stopping = True
supervisor.join()
for worker in workers.values():
    worker.kill()
status = json.loads(run_cli("archive", "status", *ARCHIVE_OPTIONS, "--json", "--verify-all").stdout)
problems += status["damagedObjects"] + ([] if check_cut(ARCHIVE_OPTIONS) else ["the last cut fails"])
log_message(status, fault_counts, read_log("worker")[-2500:])
finish_test(bool(problems), f"{problems=}")
