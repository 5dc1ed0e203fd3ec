"""Usage: MODE=NAME check_upgrade.py RELEASE_DIRECTORY. Upgrades from 0.3.0 after the removal of `invite`.

It retries all requests after each step, and prints each command's exit code, for a comparison between releases.
MODE is fields, configured, rollback or missing. With missing, the backup and its restore fail on release 0.4.0 too.
"""

import json
import os
import shutil
import sys
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "retentions/lib"))
from retentions import ALL_FUNCTIONS, SOURCE_PATH, VisitCluster, create_arguments, get_release_0_3_0

# isort: split
from cluster import create_request_id, run_scenario

MODE = os.environ["MODE"]
APPENDED_FIELD = {"Ticket(long transactionId)": "Ticket(long transactionId, long build)", "call.tag())": "call.tag()), 2"}
REMOVAL = {ALL_FUNCTIONS: "DECLARED"}


class UpgradeCluster(VisitCluster):
    def build_jar(self, source_name, replacements=None):
        """Release 0.3.0 accepts a configured jar without a function only as a rollback, so the first jar lacks it too."""
        return super().build_jar(source_name, REMOVAL if replacements is None and MODE == "configured" else replacements)


def check_upgrade(release, _):
    calls, results, problems = [], [], []
    node_count = 3 if MODE == "configured" else 1
    with UpgradeCluster(
        get_release_0_3_0(), node_count=node_count, replica_count=node_count, settings={"electionTimeoutMs": 1000}
    ) as cluster:

        def send_calls():
            batch = [
                (name, create_arguments(len(calls) + index), create_request_id()) for index, name in enumerate(["invite", "computed"] * 3)
            ]
            calls.extend(batch)
            results.extend(cluster.call_batch(batch))

        def run_step(*arguments):
            result = cluster.run_cli(*arguments, check=False)
            cluster.log_event(f"{arguments} has {result.returncode=} {result.stderr.strip()[-300:]}")
            if result.returncode:
                problems.append(arguments)
            retries = cluster.call_batch(calls)
            problems.extend((arguments, old, new) for old, new in zip(results, retries) if not old.items() <= new.items())

        def restart_nodes(next_release, jars=()):
            for node_id in cluster.processes:
                cluster.stop_node(node_id)
            for node_id, jar in enumerate(jars):
                shutil.copy(jar, cluster.config_directory / f"node-{node_id}/application.jar")
            cluster.launcher = next_release / "bin/hotshard"
            for node_id in range(node_count):
                cluster.start_node(node_id)
            cluster.wait_until_healthy()

        jars = [cluster.build_jar(SOURCE_PATH, replacements) for replacements in [{}, APPENDED_FIELD, REMOVAL]]
        if MODE == "configured":
            restart_nodes(get_release_0_3_0(), [jars[0], jars[1], jars[0]])
            send_calls()
            restart_nodes(get_release_0_3_0(), [jars[2]] * 3)
        else:
            send_calls()
            cluster.run_cli("deploy", jars[1])
            send_calls()
            cluster.run_cli("deploy", "--allow-removals", jars[2])
        if MODE == "missing":
            cluster.stop_node(0)
            for path in cluster.get_data_directory(0).rglob("*"):
                if path.is_file() and path.read_bytes() == jars[1].read_bytes():
                    cluster.log_event(f"deleting {path.name}")
                    path.unlink()
        restart_nodes(release, [jars[2], jars[2], jars[0]] if MODE == "configured" else [])
        run_step("status")
        cluster.log_event(cluster.cancel_request("invite", create_arguments(99), create_request_id()))
        if MODE == "rollback":
            restart_nodes(Path(os.environ["RELEASE_0_4_0"]))
            run_step("status")
        backup = cluster.directory / "backup"
        run_step("backup", "--directory", backup)
        for jar in jars:
            run_step("deploy", "--allow-removals", jar)
        run_step("deploy", "--rollback")
        tag_counts = Counter(json.loads(line)["tag"] for line in cluster.run_cli("export", "visits").stdout.splitlines())
        problems += [(tag, count) for tag, count in tag_counts.items() if count > 1]
        for node_id in cluster.processes:
            cluster.stop_node(node_id)
        with VisitCluster(release, node_count=1, replica_count=1) as cluster:
            run_step("restore", "--directory", backup)
            for jar in jars:
                run_step("deploy", "--allow-removals", jar)
    return not problems, f"problem_count={len(problems)} {problems[:3]}"


run_scenario(check_upgrade)
