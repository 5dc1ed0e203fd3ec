#!/usr/bin/env python3
"""Usage: check_operations.py RELEASE SEED DURATION_S. Checks backups, cuts and restores that are taken amid moves, repairs and crashes."""

from ledger import *

seed, duration_s = int(sys.argv[2]), int(sys.argv[3])
generator = random.Random(seed)
settings = {
    "logSegmentBytes": 1 << 20,
    "minCheckpointIntervalBytes": 2 << 20,
    "repairDelayMs": 4000,
    "balanceDelayMs": 1000,
    "resultMemoryBytes": 1 << 20,
    **({"hotBorrowerRowsPerSecond": 1} if seed % 2 else {}),
}
cluster = Cluster("source", node_count=4, shard_count=3, application=build_jar("v1", "Ledger", SOURCE), settings=settings)
documents = [{"branchId": i % 40, "documentId": i, "text": random.randbytes(2000).hex()} for i in range(12000)]
cluster.import_rows("documents", documents)
archive = WORK_DIRECTORY + "/archive"
worker = cluster.start_command("worker", "archive", "run", "--archive", archive)
load, deadline, backups, all_problems = Load(cluster), time.time() + duration_s, [], []


def report_problems(name, problems):
    log_message(name, "PROBLEMS" if problems else "ok", *problems)
    all_problems.extend(problems)


def check_documents(rows):
    return [] if sorted(rows, key=lambda row: row["documentId"]) == documents else [f"documents differ: rowCount={len(rows)}"]


def run_logged(*arguments):
    result = cluster.run_command(*arguments, check=False)
    log_message(*arguments, "exit", result.returncode, (result.stderr[-500:] if result.returncode else ""))
    return result


def take_backups():
    while time.time() < deadline:
        directory, start_s = f"{WORK_DIRECTORY}/backup-{time.time_ns()}", time.time()
        if run_logged("backup", "--directory", directory).returncode == 0:
            backups.append((directory, start_s, time.time()))
        if generator.random() < 0.25:
            result = run_logged("export", "documents")
            if result.returncode == 0:
                report_problems("export", check_documents(parse_lines(result.stdout)))
        time.sleep(3)


def change_placement():
    isolated = set()
    while time.time() < deadline:
        choice, node_ids = generator.random(), [node["id"] for node in cluster.read_cluster_file()["nodes"]]
        if choice < 0.25 and len(node_ids) < 5:
            run_logged("add-node")
        elif choice < 0.4 and len(node_ids) > 4:
            run_logged("remove-node", "--node", generator.choice(node_ids[1:]), "--timeout", 40)
        elif choice < 0.7 and seed % 2 == 0:
            names = generator.sample([f"{kind}:{index}" for kind in ("branch", "account") for index in range(10, 22)], 8)
            is_undo = generator.random() < 0.35
            run_logged(
                "isolate", "--undo" if is_undo else "--force", "--timeout", 20, *(name + ("" if is_undo else "=12000") for name in names)
            )
        else:
            name = generator.choice(["branch:1", "branch:2", "account:5"])
            run_logged("isolate", name, "--timeout", 20, *(["--undo"] if name in isolated else []))
            isolated ^= {name}


def inject_faults():
    global worker
    while time.time() < deadline - 10:
        time.sleep(generator.uniform(5, 12))
        node_id, choice = generator.choice(cluster.read_cluster_file()["nodes"])["id"], generator.random()
        log_message("fault", node_id, round(choice, 2))
        if choice < 0.2:
            worker.kill()
            worker = cluster.start_command("worker", "archive", "run", "--archive", archive)
        elif choice < 0.5:
            cluster.signal_nodes(signal.SIGSTOP, node_id)
            time.sleep(generator.uniform(1, 6))
            cluster.signal_nodes(signal.SIGCONT, node_id)
        else:
            cluster.kill_nodes(node_id)
            time.sleep(generator.uniform(0, 7))
            run_cli("local", "start-node", "--directory", cluster.directory, "--node", node_id, check=False)


threads = [threading.Thread(target=target) for target in (take_backups, change_placement, inject_faults)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
load.stop_threads()
end_ms = get_time_ms()
log_message("acknowledged", len(load.acknowledgments), "of", len(load.calls))
time.sleep(20)
report_problems("source", load.check_snapshot(cluster.export_table, time.time(), time.time(), True)[0])
log_message(cluster.run_command("status").stdout)
status = wait_until_archived(archive, end_ms, 20)
log_message(status or get_archive_status(archive), "worker", worker.poll(), read_log("worker")[-1500:])
worker.kill()
cluster.kill_nodes()
interval = get_archive_status(archive)["restorableIntervals"][-1]
for index in range(8):
    time_ms, directory = generator.randrange(int(interval["startMs"]), min(end_ms, int(interval["endMs"]))), f"{WORK_DIRECTORY}/cut-{index}"
    result = run_cli("backup", "--archive", archive, "--time", format_time(time_ms), "--directory", directory, check=False)
    if result.returncode:
        report_problems(directory, [result.stderr])
    else:
        backups.append((directory, time_ms / 1000 - 0.002, time_ms / 1000 + 0.002))


def check_backup(backup):
    directory, start_s, end_s = backup
    problems, entries = load.check_snapshot(lambda table: export_backup(directory, table), start_s, end_s)
    report_problems(
        f"{os.path.basename(directory)} entryCount={len(entries)}", problems + check_documents(export_backup(directory, "documents"))
    )
    return set(entries)


import concurrent.futures

sequence_sets = list(concurrent.futures.ThreadPoolExecutor(3).map(check_backup, backups))
for index in (generator.randrange(len(backups) - 8), len(backups) - 1):
    directory, start_s, end_s = backups[index]
    target = Cluster(f"target-{index}", base_port=7600, node_count=3, shard_count=generator.choice([2, 3, 4, 5]), settings=settings)
    for _ in range(3):
        process = target.start_command("restore", "restore", "--directory", directory)
        time.sleep(generator.uniform(2, 5))
        process.kill()
        node_id = generator.randrange(3)
        target.kill_nodes(node_id)
        target.start_node(node_id)
    result = target.run_command("restore", "--directory", directory, check=False)
    log_message("restore", directory, result.returncode, result.stdout, result.stderr[-300:])
    problems = load.check_retries(target, random.sample(sorted(sequence_sets[index]), min(5000, len(sequence_sets[index]))))
    time.sleep(5)
    more_problems, entries = load.check_snapshot(target.export_table, start_s, end_s, True)
    report_problems(
        "restored",
        problems
        + more_problems
        + check_documents(target.export_table("documents"))
        + ([] if set(entries) == sequence_sets[index] else ["entries differ"]),
    )
    target.kill_nodes()
finish_test(bool(all_problems), f"problemCount={len(all_problems)}")
