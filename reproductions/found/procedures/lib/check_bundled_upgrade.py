#!/usr/bin/env python3
"""Usage: check_bundled_upgrade.py RELEASE RELEASE_0_4_0 SEED. Runs 'hotshard check' of both releases through an upgrade, a rollback and
the finalization. An even SEED uses the bundled application, and an odd one the jar of the check."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../operations/lib"))
import harness
from ledger import *

NEW, OLD = HOTSHARD, os.path.abspath(sys.argv[2]) + "/bin/hotshard"
seed = int(sys.argv[3])
generator, jar, stop_file, problems = random.Random(seed), WORK_DIRECTORY + "/check.jar", WORK_DIRECTORY + "/stop", []
harness.HOTSHARD = OLD
run_cli("check", "write-application", jar)
settings = {
    "repairDelayMs": 6000,
    "balanceDelayMs": 1000,
    "electionTimeoutMs": 400,
    **({"hotBorrowerRowsPerSecond": 1} if seed % 4 < 2 else {}),
}
cluster = Cluster("source", node_count=4, shard_count=4, application=jar if seed % 2 else None, settings=settings)
checks = {}
for name, harness.HOTSHARD in (("old", OLD), ("new", NEW)):
    os.environ["HOTSHARD_OPTS"] = "-Xmx2g -XX:TieredStopAtLevel=1"
    options = ["--workloads", "ticketing,list_append" if seed % 2 else "ticketing", "--concurrency", 2, "--stop-file", stop_file]
    checks[name] = cluster.start_command(name, "check", "run", "--history", f"{WORK_DIRECTORY}/{name}.jsonl", "--duration", 600, *options)


def run_logged(*arguments):
    result = cluster.run_command(*arguments, check=False)
    log_message(
        harness.HOTSHARD == NEW, *arguments, result.returncode, result.stdout[-200:], result.stderr[-400:] if result.returncode else ""
    )


def restart_node(node_id, command):
    cluster.signal_nodes(generator.choice([signal.SIGTERM, signal.SIGKILL]), node_id)
    assert wait_until(lambda: not cluster.find_pids(node_id), 30)
    harness.HOTSHARD = command
    cluster.start_node(node_id)
    log_message("started", node_id, command == NEW)
    if not wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60, 1):
        problems.append(cluster.run_command("status", check=False).stdout)
        log_message(problems[-1])


for command in (NEW, OLD, NEW):
    for node_id in generator.sample(range(4), 4):
        restart_node(node_id, command)
        choice = generator.random()
        if choice < 0.4:
            paused_id = generator.randrange(4)
            cluster.signal_nodes(signal.SIGSTOP, paused_id)
            time.sleep(generator.uniform(1, 4))
            cluster.signal_nodes(signal.SIGCONT, paused_id)
            time.sleep(3)
        elif choice < 0.6:
            run_logged("deploy", jar)
            run_logged("deploy", "--rollback")
run_logged("upgrade", "finalize")
restart_node(0, NEW)
open(stop_file, "w").close()
for name, process in checks.items():
    log_message(name, process.wait(200), read_log(name)[-1800:])
    problems += [name] if process.returncode else []
finish_test(bool(problems), f"problems={problems}")
