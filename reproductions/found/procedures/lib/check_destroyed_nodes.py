#!/usr/bin/env python3
"""Usage: check_destroyed_nodes.py RELEASE SEED ROUND_COUNT. Kills all nodes amid a change of the placement, destroys one, and follows
recover.md. Then checks the cluster and its archive."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../operations/lib"))
from ledger import *

seed = int(sys.argv[2])
generator = random.Random(seed)
settings = {"repairDelayMs": 4000, "balanceDelayMs": 500, **({"hotBorrowerRowsPerSecond": 1} if seed % 2 else {})}
cluster = Cluster("source", node_count=4, shard_count=3, application=build_jar("v1", "Ledger", SOURCE), settings=settings)
cluster.import_rows("documents", [{"branchId": i % 40, "documentId": i, "text": random.randbytes(2000).hex()} for i in range(6000)])
archive, problems = WORK_DIRECTORY + "/archive", []
worker = cluster.start_command("worker", "archive", "run", "--archive", archive)
load = Load(cluster, thread_count=2, interval_s=0.1, max_delay_ms=5000)


def run_logged(*arguments):
    result = cluster.run_command(*arguments, check=False)
    log_message(*arguments, "exit", result.returncode, result.stdout[-600:], result.stderr[-600:] if result.returncode else "")
    return result


def list_node_ids():
    return [node["id"] for node in cluster.read_cluster_file()["nodes"]]


def start_node(node_id):
    start_cli("start", "local", "start-node", "--directory", cluster.directory, "--node", node_id)


for round_index in range(int(sys.argv[3])):
    if len(list_node_ids()) < 5:
        run_logged("add-node")
    leaving_id, action = generator.choice(list_node_ids()), generator.choice(["remove", "remove", "isolate", "repair", "cancel"])
    process = None
    if action == "isolate":
        process = cluster.start_command("change", "isolate", f"branch:{round_index}")
    elif action == "repair":
        cluster.kill_nodes(leaving_id)
        time.sleep(generator.uniform(1, 3.5))
    else:
        process = cluster.start_command("change", "remove-node", "--node", leaving_id)
        if action == "cancel":
            time.sleep(0.5)
            cluster.start_command("change", "remove-node", "--node", leaving_id, "--cancel")
    time.sleep(generator.uniform(0.8, 2.2))
    cluster.kill_nodes()
    if process:
        process.kill()
    destroyed_id = generator.choice([generator.choice(list_node_ids()), leaving_id])
    log_message(f"round={round_index} action={action} leaving_id={leaving_id} destroyed_id={destroyed_id} node_ids={list_node_ids()}")
    shutil.rmtree(f"{cluster.directory}/node-{destroyed_id}/data", ignore_errors=True)
    [start_node(node_id) for node_id in list_node_ids() if node_id != destroyed_id]
    time.sleep(5)
    wait_until(
        lambda: (
            sum(node["reachable"] for node in json.loads(cluster.run_command("status", "--json", check=False).stdout)["nodes"])
            >= len(list_node_ids()) - 1
        ),
        30,
    )
    result = run_logged("recover", "--destroyed-nodes", destroyed_id)
    if result.returncode and "is not one of" not in result.stderr:
        problems.append(cluster.run_command("status").stdout)
        log_message(problems[-1])
    if destroyed_id in list_node_ids():
        if generator.random() < 0.5 and "is not one of" not in result.stderr:
            start_node(destroyed_id)
        else:
            run_logged("add-node")
            run_logged("remove-node", "--node", destroyed_id, "--timeout", 60)
    if action in ("remove", "cancel") and leaving_id in list_node_ids():
        run_logged("remove-node", "--node", leaving_id, "--timeout", 60)
    if not wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60, 1):
        problems.append(cluster.run_command("status").stdout)
        log_message("UNHEALTHY", problems[-1])
        break
load.stop_threads()
end_ms = get_time_ms()
time.sleep(7)
problems += load.check_snapshot(cluster.export_table, time.time(), time.time(), True)[0]
wait_until_archived(archive, end_ms, 20)
intervals = get_archive_status(archive)["restorableIntervals"]
log_message(len(load.acknowledgments), intervals, worker.poll())
problems += [] if len(intervals) == 1 and int(intervals[0]["endMs"]) >= end_ms else [str(intervals)]
cluster.kill_nodes()
for index in range(6):
    time_ms, directory = generator.randint(int(intervals[-1]["startMs"]), int(intervals[-1]["endMs"])), f"{WORK_DIRECTORY}/cut-{index}"
    run_cli("backup", "--archive", archive, "--time", format_time(time_ms), "--directory", directory)
    problems += load.check_snapshot(lambda table: export_backup(directory, table), time_ms / 1000 - 0.002, time_ms / 1000 + 0.002)[0]
finish_test(bool(problems), f"problems={problems}")
