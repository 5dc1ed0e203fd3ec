#!/usr/bin/env python3
"""Usage: check_upgrade.py RELEASE RELEASE_0_4_0 MODE. Restores across releases, and after a raised retention."""

import harness, bank
from harness import *

NEW, OLD, MODE = harness.HOTSHARD, sys.argv[2] + "/bin/hotshard", sys.argv[3]
jar = build_jar("v1", "Bank", bank.create_source())
source = Cluster("source", node_count=1, shard_count=2, application=jar)
calls = []
for index in range(200):
    request_id = create_request_id(get_time_ms() - (3_000_000 if index % 2 else 0))
    arguments = {"accountId": index, "amountCents": 5}
    calls.append((arguments, request_id, source.call_until_ok("addCredit", arguments, request_id)))
source.run_command("function", "pause", "setTier")
directory = WORK_DIRECTORY + "/backup"
source.run_command("backup", "--directory", directory)
source.kill_nodes()
harness.HOTSHARD = OLD if MODE == "old-nodes" else NEW
target = Cluster("target", base_port=7500, shard_count=2, settings={"resultRetentionMs": 60000} if MODE == "retention" else {})
harness.HOTSHARD = NEW


def restore_backup(program, *options):
    harness.HOTSHARD = program
    result = target.run_command("restore", "--directory", directory, *options, check=False)
    harness.HOTSHARD = NEW
    print(program == NEW, options, result.returncode, result.stdout, result.stderr[-300:], flush=True)


if MODE == "retention":
    print(target.run_command("isolate", "account:1").stderr)
    time.sleep(2)
    target.run_command("settings", "set", "resultRetentionMs=86400000")
    restore_backup(NEW, "--slice", "0/2")
    target.kill_nodes(0)
    time.sleep(2)
    target.start_node(0)
    restore_backup(NEW, "--slice", "1/2")
elif MODE == "old-nodes":
    restore_backup(OLD, "--slice", "0/2")
    restore_backup(NEW, "--slice", "1/2")
    restore_backup(NEW, "--slice", "0/2")


def check_results(label):
    wrong = []
    for arguments, request_id, body in calls:
        for _ in range(40):
            try:
                actual = target.call_function("addCredit", arguments, request_id)
            except OSError:
                actual = "UNAVAILABLE"
            if "UNAVAILABLE" not in str(actual):
                break
            time.sleep(0.3)
        if actual != body:
            wrong.append(actual)
    print(label, len(wrong), wrong[:2], target.call_function("setTier", {"accountId": 1, "tier": "GOLD"}), flush=True)


check_results("restored")
if MODE == "retention":
    for node in (1, 2, 0):
        target.kill_nodes(node)
        time.sleep(3)
        target.start_node(node)
        check_results(f"killed {node}")
    target.run_command("isolate", "account:1", "--undo")
    target.run_command("isolate", "account:3")
    check_results("moved")
    target.kill_nodes()
    [start_cli("start", "local", "start-node", "--directory", target.directory, "--node", node) for node in range(3)]
    time.sleep(12)
    check_results("restarted")
