#!/usr/bin/env python3
"""Usage: check_concurrent_procedures.py RELEASE RELEASE_0_4_0 SEED. Upgrades, rolls back and finalizes a cluster under load and faults, while
other threads change nodes, deploy, pause, change tokens and take backups. Then checks the cluster, backups, cuts and a restore."""

import concurrent.futures, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../operations/lib"))
import harness
from ledger import *

NEW, OLD = HOTSHARD, os.path.abspath(sys.argv[2]) + "/bin/hotshard"
seed = int(sys.argv[3])
generator = random.Random(seed)
jars = [build_jar(f"v{index}", "Ledger", SOURCE.replace('"p".repeat', f'"{index}".repeat')) for index in range(3)]
settings = {"logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 2 << 20, "repairDelayMs": 5000, "balanceDelayMs": 1000}
harness.HOTSHARD = OLD
cluster = Cluster("source", node_count=4, shard_count=3, application=jars[0], settings=settings)
harness.HOTSHARD = NEW
archive, backups, problems, deploys = WORK_DIRECTORY + "/archive", [], [], []
releases, node_lock, is_done = collections.defaultdict(lambda: OLD), threading.Lock(), False
current_release = OLD


def run_logged(*arguments, command=NEW):
    start_s = time.time()
    options = [] if arguments[0] == "local" else ["--cluster", cluster.cluster_file]
    result = subprocess.run([command, *map(str, arguments), *options], capture_output=True, text=True)
    log_message(
        "new" if command == NEW else "old",
        *arguments,
        f"exit={result.returncode} {time.time() - start_s:.0f}s",
        result.stderr[-400:] if result.returncode else "",
    )
    return result


def report_problems(name, found):
    log_message(name, "PROBLEMS" if found else "ok", *found)
    problems.extend(found)


def list_node_ids():
    return [node["id"] for node in cluster.read_cluster_file()["nodes"]]


def wait_until_healthy():
    if not wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60, 1):
        report_problems("health", [cluster.run_command("status", check=False).stdout])


def restart_node(node_id, command):
    cluster.signal_nodes(generator.choice([signal.SIGTERM, signal.SIGKILL]), node_id)
    wait_until(lambda: not cluster.find_pids(node_id), 30)
    if generator.random() < 0.25:
        log_message("emptying", node_id)
        shutil.rmtree(f"{cluster.directory}/node-{node_id}/data")
    time.sleep(generator.choice([0, 0, 3, 7]))
    releases[node_id] = command
    run_logged("local", "start-node", "--directory", cluster.directory, "--node", node_id, command=command)
    wait_until_healthy()


def probe_nodes(token, function):
    """Returns each node's answer to a new call."""
    answers = {}
    for node in cluster.read_cluster_file()["nodes"]:
        call = load.create_call()
        try:
            connection = http.client.HTTPConnection(node["httpUrl"].removeprefix("http://"), timeout=2)
            headers = {"Authorization": "Bearer " + token, "Idempotency-Key": call["requestId"]}
            connection.request("POST", "/v1/functions/" + function, json.dumps(call["arguments"]), headers)
            body = json.loads(connection.getresponse().read())
            answers[node["id"]] = body.get("status") or body.get("error")
        except (OSError, ValueError, http.client.HTTPException):
            pass
    return answers


def run_random_commands():
    while not is_done:
        choice = generator.random()
        if choice < 0.25:
            index, start_s = generator.randrange(3), time.time()
            is_ok = run_logged("deploy", jars[index]).returncode == 0
            deploys.append((start_s, time.time(), str(index) if is_ok else None))
        elif choice < 0.4:
            run_logged("function", "pause", "settle")
            time.sleep(2)
            while run_logged("function", "resume", "settle").returncode:
                time.sleep(1)
        elif choice < 0.6:
            name = f"token{time.time_ns()}"
            result = run_logged("token", "create", name, "--scope", "write")
            if result.returncode == 0:
                revocation = run_logged("token", "revoke", name)
                for _ in range(4 if revocation.returncode == 0 else 0):
                    answers = probe_nodes(result.stdout.split()[0], "transfer")
                    if "OK" in answers.values():
                        report_problems("revoked token", [f"{answers} {revocation.stderr}"])
                    time.sleep(1)
        elif choice < 0.8:
            directory, start_s = f"{WORK_DIRECTORY}/backup-{len(backups)}-{time.time_ns()}", time.time()
            if run_logged("backup", "--directory", directory, command=generator.choice([NEW, current_release])).returncode == 0:
                backups.append((directory, start_s, time.time()))
        else:
            name = generator.choice(["branch:1", "account:5"])
            run_logged("isolate", name, "--timeout", 20, *generator.choice([[], ["--undo"]]))


def change_nodes():
    if len(list_node_ids()) < 5:
        run_logged("add-node", command=current_release)
        releases[max(list_node_ids())] = current_release
    else:
        node_id = generator.choice(list_node_ids()[1:])
        process = cluster.start_command("remove", "remove-node", "--node", node_id)
        time.sleep(generator.uniform(1.5, 3))
        process.kill()
        other_id = generator.choice([i for i in list_node_ids() if i != node_id])
        restart_node(other_id, current_release)
        run_logged("remove-node", "--node", node_id, "--timeout", 60)


def start_worker(command):
    with open(WORK_DIRECTORY + "/worker.log", "a") as log:
        return subprocess.Popen(
            [command, "archive", "run", "--archive", archive, "--cluster", cluster.cluster_file], stdout=log, stderr=log
        )


worker = start_worker(OLD)
load = Load(cluster, thread_count=2, interval_s=0.2, max_delay_ms=10000)
thread = threading.Thread(target=run_random_commands)
thread.start()
for current_release in (NEW, OLD, NEW):
    for index, node_id in enumerate(generator.sample(list_node_ids(), len(list_node_ids()))):
        if node_id in list_node_ids():
            restart_node(node_id, current_release)
        if index == 1:
            change_nodes()
    log_message("worker exit code", worker.poll())
    worker.kill()
    worker = start_worker(current_release)
finalization = cluster.start_command("finalize", "upgrade", "finalize")
time.sleep(generator.uniform(1, 2.5))
restart_node(generator.choice(list_node_ids()), NEW)
log_message(finalization.poll(), read_log("finalize"))
run_logged("upgrade", "finalize")
change_nodes()
restart_node(generator.choice(list_node_ids()), NEW)
is_done = True
thread.join()
load.stop_threads()
end_ms = get_time_ms()
time.sleep(12)
log_message("acknowledged", len(load.acknowledgments), "of", len(load.calls))
found, entries = load.check_snapshot(cluster.export_table, time.time(), time.time(), True)
report_problems("source", found + load.check_retries(cluster, list(load.acknowledgments)[::7]))
for (_, end_s, version), next_start_s in zip(deploys, [deploy[0] for deploy in deploys[1:]] + [time.time()]):
    sequences = [s for s, (t, _) in load.acknowledgments.items() if load.calls[s][0] > end_s and t < next_start_s]
    stale = [s for s in sequences if version and entries[s]["padding"][:1] not in ("", version)]
    if stale:
        report_problems("deploy", [f"version={version} staleCount={len(stale)}"])
wait_until_archived(archive, end_ms, 20)
log_message(run_cli("archive", "status", "--archive", archive, "--verify-all", check=False).stdout, read_log("worker")[-2500:])
worker.kill()
cluster.kill_nodes()
intervals = get_archive_status(archive)["restorableIntervals"]
report_problems("intervals", [] if len(intervals) == 1 and int(intervals[0]["endMs"]) >= end_ms else [str(intervals)])
for index in range(5):
    interval = generator.choice(intervals)
    time_ms, directory = generator.randint(int(interval["startMs"]), min(end_ms, int(interval["endMs"]))), f"{WORK_DIRECTORY}/cut-{index}"
    run_cli("backup", "--archive", archive, "--time", format_time(time_ms), "--directory", directory)
    backups.append((directory, time_ms / 1000 - 0.002, time_ms / 1000 + 0.002))


def check_backup(backup):
    directory, start_s, end_s = backup
    found, entries = load.check_snapshot(lambda table: export_backup(directory, table), start_s, end_s)
    report_problems(f"{os.path.basename(directory)} entryCount={len(entries)}", found)


list(concurrent.futures.ThreadPoolExecutor(3).map(check_backup, backups))
directory, start_s, end_s = backups[-1]
target = Cluster("target", base_port=7600, shard_count=generator.choice([2, 3, 5]), settings=settings)
log_message(target.run_command("restore", "--directory", directory).stdout)
target.run_command("function", "resume", "settle")
time.sleep(5)
found, entries = load.check_snapshot(target.export_table, start_s, end_s, True)
report_problems("restored", found + load.check_retries(target, list(entries)[::5]))
finish_test(bool(problems), f"problemCount={len(problems)}")
