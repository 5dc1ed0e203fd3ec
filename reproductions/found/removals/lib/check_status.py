"""Usage: check_status.py RELEASE_DIRECTORY. Repeats `status` during an ordinary removal, and during an outage after it."""

import json
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "follow-up/lib"))
from disk_fault_cluster import Cluster, log_event, run_check


def check_status(release, _):
    with Cluster(release, 4, 3, {"electionTimeoutMs": 1000}) as cluster:

        def get_status():
            start_s = time.monotonic()
            status = json.loads(cluster.run_cli("status", "--json").stdout)
            log_event(f"healthy={status['healthy']} node_count={len(status['nodes'])} duration_s={time.monotonic() - start_s:.1f}")
            return status

        cluster.start_cluster()
        removal = cluster.start_cli("remove-node", "--node", 3, "--timeout", 60)
        while removal.poll() is None:
            get_status()
        cluster.processes[3].send_signal(signal.SIGSTOP)
        was_healthy = get_status()["healthy"]
        cluster.stop_nodes(1, 2)
        time.sleep(4)
        status = get_status()
        node_ids = {replica["nodeId"] for shard in status["shards"] for replica in shard["replicas"]}
        return not was_healthy or status["healthy"] or 3 in node_ids, f"{removal.returncode=} {was_healthy=} {node_ids=}"


run_check(check_status)
