#!/usr/bin/env python3
"""Usage: check_rollback_after_commands.py RELEASE. Upgrades a cluster of RELEASE_0_4_0, runs this release's commands before the
finalization, and rolls back. The nodes and commands of 0.4.0 must accept all that those have written."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../slices/lib"))
from slices import *
import bank, harness

NEW, OLD, problems = HOTSHARD, os.environ["RELEASE_0_4_0"] + "/bin/hotshard", []


def run_step(*arguments, target=None):
    result = (target or cluster).run_command(*arguments, check=False)
    log_message(harness.HOTSHARD == NEW, *arguments[:3], result.returncode, result.stderr[-400:] if result.returncode else "")
    problems.extend([arguments[:2]] if result.returncode else [])
    return result.stdout


def install_release(command, node_count):
    harness.HOTSHARD = command
    for node_id in range(node_count):
        cluster.signal_nodes(signal.SIGTERM, node_id)
        assert wait_until(lambda: not cluster.find_pids(node_id), 40)
        cluster.start_node(node_id)
        assert wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60), run_step("status")


harness.HOTSHARD = OLD
jars = [build_jar(f"v{version}", "Bank", bank.create_source(version)) for version in (1, 2)]
cluster = Cluster("cluster", shard_count=2, application=jars[0])
install_release(NEW, 3)
worker = start_worker(cluster, "worker")
run_step("add-node")
run_step("token", "create", "reader", "--scope", "export")
run_step("token", "rotate", "reader")
run_step("token", "rotate", "reader")
run_step("settings", "set", "resultRetentionMs=7200000")
run_step("deploy", jars[1])
run_step("function", "pause", "setTier")
run_step("isolate", "account:1")
cluster.import_rows("accounts", [{"accountId": 7, "balanceCents": 5, "tier": "GOLD"}])
request_id = create_request_id()
receipt = cluster.call_until_ok("addCredit", {"accountId": 1, "amountCents": 100}, request_id)
cursor = parse_lines(run_step("changes", "accounts", "--snapshot", "--exit-when-idle"))[-1]["cursor"]
run_step("backup", "--directory", WORK_DIRECTORY + "/backup")
assert wait_until_archived(ARCHIVE, get_time_ms(), 60)
cut_directory, _ = write_cut()
install_release(OLD, 4)
problems += [] if cluster.call_until_ok("addCredit", {"accountId": 1, "amountCents": 100}, request_id) == receipt else ["retry"]
cluster.call_until_ok("addCredit", {"accountId": 2, "amountCents": 100})
changes = parse_lines(run_step("changes", "accounts", "--cursor", cursor, "--exit-when-idle"))
problems += [] if [change["key"] for change in changes if "key" in change] == [{"accountId": 2}] else [changes]
problems += [] if "PAUSED" in str(cluster.call_function("setTier", {"accountId": 1, "tier": "GOLD"})) else ["pause"]
problems += [] if wait_until_archived(ARCHIVE, get_time_ms(), 40) else [read_log("worker")[-500:]]
worker.kill()
run_step("token", "rotate", "reader", "--finish")
run_step("deploy", "--rollback")
run_step("function", "resume", "setTier")
cluster.kill_nodes()
for index, directory in enumerate([WORK_DIRECTORY + "/backup", cut_directory]):
    target = Cluster(f"target-{index}", node_count=1)
    run_step("restore", "--directory", directory, target=target)
    problems += [] if target.call_function("addCredit", {"accountId": 1, "amountCents": 100}, request_id) == receipt else [directory]
    target.kill_nodes()
finish_test(bool(problems), f"{problems=}")
