"""Usage: check_mixed_status.py RELEASE. Runs the commands of RELEASE and RELEASE_0_4_0 at each step of a rolling upgrade."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from result_files import Cluster, find_leader_id, increment_counter, log_event, require_condition, run_check, wait_until


def check_commands(release, _):
    old_release, failures = Path(os.environ["RELEASE_0_4_0"]), []
    with Cluster(old_release, 4, 2, {"arbiterDelayMs": 2000, "electionTimeoutMs": 1500}) as cluster:
        cluster.start_cluster()
        for node_id in (0, 1, 2, 3):
            cluster.release = (release, old_release)[node_id % 2]
            result = cluster.run_cli("prepare-stop", "--node", node_id)
            log_event(f"prepare-stop {node_id=}: {result.returncode=} {result.stdout[-200:]}")
            cluster.stop_nodes(node_id)
            increment_counter(cluster, 20, 100)
            has_arbiter = wait_until(lambda: "arbiter" in cluster.run_cli("status").stdout, 12)
            cluster.release = release
            cluster.start_node(node_id)
            require_condition(cluster.wait_until_healthy(60), "a healthy cluster")
            for cluster.release in (old_release, release):
                is_promoted = wait_until(lambda: "arbiter" not in cluster.run_cli("status").stdout, 20)
                result = cluster.run_cli("status", "--check")
                log_event(f"{node_id=} leader_id={find_leader_id(cluster)} {has_arbiter=} {is_promoted=} {result.returncode=}")
                if result.returncode != 0 or not is_promoted:
                    failures.append(result.stdout)
        return bool(failures), "\n".join(failures)


run_check(check_commands)
