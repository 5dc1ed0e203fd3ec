#!/usr/bin/env python3
"""Usage: check_lost_term.py RELEASE RELEASE_0_4_0. Restores copies from before a recovery. A later cursor must get HISTORY_LOST
from each consumer, and a reset must deliver the restored rows."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../slices/lib"))
from slices import *
import bank, data_copies

cluster = Cluster("cluster", shard_count=1, application=build_jar("v1", "Bank", bank.create_source()))
data_copies.add_credits(cluster)
data_copies.restart_cluster(cluster, data_copies.create_copy)
recover_empty_shard(cluster)
for _ in range(25):
    data_copies.add_credits(cluster)
cursor = parse_lines(cluster.run_command("changes", "accounts", "--exit-when-idle").stdout)[-1]["cursor"]
data_copies.restart_cluster(cluster, data_copies.restore_copy)
settings, outputs = cluster.read_cluster_file(), {}
subprocess.run(["npm", "install", "--offline", "--silent", "--prefix", WORK_DIRECTORY, os.environ["TYPESCRIPT_PACKAGE"]], check=True)
with open(os.path.dirname(os.path.abspath(__file__)) + "/../../feed/lib/feed-consumer.mjs") as file:
    source = file.read().replace('"counters", "entries", "receipts"', '"accounts"')
with open(WORK_DIRECTORY + "/consumer.mjs", "w") as file:
    file.write(source)
request = {"cursor": cursor, "exitWhenIdle": True}
arguments = ["changes", "accounts", "--exit-when-idle", "--cursor", cursor, "--cluster", cluster.cluster_file]
commands = {
    "http": ["curl", "-sN", "-H", "Authorization: Bearer " + settings["adminToken"], "-H", "Content-Type: application/json"]
    + ["-d", json.dumps({"tables": ["accounts"], **request}), settings["nodes"][1]["httpUrl"] + "/v1/admin/changes"],
    "java": [HOTSHARD, *arguments],
    "java-0.4.0": [sys.argv[2] + "/bin/hotshard", *arguments],
    "typescript": ["node", WORK_DIRECTORY + "/consumer.mjs", cluster.cluster_file, settings["adminToken"], json.dumps(request)],
    "reset": [HOTSHARD, *arguments, "--reset"],
}
for name, command in commands.items():
    start_s = time.time()
    result = subprocess.run(["timeout", "25", *command], capture_output=True, text=True)
    outputs[name] = result.stdout + result.stderr
    log_message(name, f"duration_s={time.time() - start_s:.1f} exit_code={result.returncode}", outputs[name][-300:])
row_count = outputs.pop("reset").count('"balanceCents"')
silent_names = [name for name, output in outputs.items() if "HISTORY_LOST" not in output and "has lost commits" not in output]
finish_test(row_count != 20 or bool(silent_names), f"row_count={row_count} after the reset; no loss was reported by {silent_names}")
