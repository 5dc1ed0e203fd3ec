"""Deploys a jar on release 0.4.0, which RELEASE_0_4_0 names, and restarts its node with the release under test."""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "limits/lib"))
from probe import build_probe_jar, create_cluster, log_event, run_scenario

__all__ = ["check_upgrade", "run_scenario"]

READY_TIMEOUT_S = 45


def check_upgrade(release_directory, work_directory, **jar_options):
    """Returns (has_bug, verdict). jar_options are those of build_probe_jar."""
    old_directory = Path(os.environ["RELEASE_0_4_0"]).resolve()
    jar_file = build_probe_jar(old_directory, work_directory, **jar_options)
    with create_cluster(old_directory, work_directory, build_probe_jar(old_directory, work_directory)) as cluster:
        cluster.run_command("deploy", jar_file, check=True)
        expected_value = cluster.require_call("storeValue", {"itemId": 1, "text": ""})["value"]
        log_event(f"release 0.4.0 has stored value={expected_value}")
        cluster.stop_nodes(0, signal_number=signal.SIGTERM)
        log_offset = len(cluster.read_log("node-0"))
        cluster.launcher = release_directory / "bin/hotshard"
        cluster.start_nodes(0)
        is_ready = cluster.wait_until_ready(0, READY_TIMEOUT_S)
        response = cluster.call_until_result("getValue", {"itemId": 1, "text": ""}, timeout_s=5)
        if response.get("value") == expected_value:
            return False, "the upgraded node serves the stored row"
        log_event(cluster.read_log("node-0")[log_offset:][:2500])
        return (
            True,
            f"the upgraded node has is_ready={is_ready} and exit_code={cluster.processes[0].poll()}, and a read returned {response}",
        )
