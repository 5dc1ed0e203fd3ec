"""Usage: check_discard.py RELEASE ACTION [INITIAL_RELEASE]. A follower's file system stays full under load until that follower has
discarded its checkpoint. ACTION is free, restart (all nodes, and then free), free-restart, or stop-other (the other follower, and
then free). With INITIAL_RELEASE, the cluster stays at that release's version."""

import contextlib
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from counter_load import Cluster, CounterLoad, find_leader_id, list_shard_files, log_event, require_condition, restart_cluster, run_check
from counter_load import wait_until

SETTINGS = {"logSegmentBytes": 1 << 20, "minCheckpointIntervalBytes": 4 << 20, "minUsableDiskBytes": 16 << 20, "electionTimeoutMs": 800}
action = sys.argv[2]
if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"})


def fill_volume(directory, stop_event):
    """Leaves 6 MiB for 2 s, so that the leader pauses the follower before a write fails, and then an unwritable 1.5 MiB."""
    start_time = time.monotonic()
    with open(directory / "filler", "wb", buffering=0) as file:
        while not stop_event.wait(0.002):
            free_bytes = 6 << 20 if time.monotonic() < start_time + 2 else 3 << 19
            if (excess_bytes := shutil.disk_usage(directory).free - free_bytes) > 0:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, excess_bytes)
    (directory / "filler").unlink()


def check_discard(release, _):
    with Cluster(Path(sys.argv[3]) if len(sys.argv) > 3 else release, settings=SETTINGS) as cluster, contextlib.ExitStack() as mounts:
        for node_id in cluster.node_ids:
            volume = cluster.directory / f"volume-{node_id}"
            volume.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=250m", "tmpfs", volume], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", volume])
            (volume / "data").mkdir()
            cluster.get_data_directory(node_id).symlink_to(volume / "data")
        cluster.start_cluster()
        if cluster.release != release:
            cluster.release = release
            restart_cluster(cluster)
            require_condition(cluster.wait_until_healthy(90), "a healthy cluster after the upgrade")
        for index in range(60):
            cluster.call_until_result("putSlots", {"groupId": 7, "firstKey": 10 * index, "rowCount": 10, "contentBytes": 60_000})
        load = CounterLoad(cluster, 2, 20_000, 0.02)
        time.sleep(4)
        leader_id = find_leader_id(cluster)
        full_id, other_id = (leader_id + 1) % 3, (leader_id + 2) % 3
        stop_event, start_time = threading.Event(), time.monotonic()
        require_condition(wait_until(lambda: list_shard_files(cluster, full_id, "checkpoint"), 30), "a checkpoint")
        filler = threading.Thread(target=fill_volume, args=(cluster.directory / f"volume-{full_id}", stop_event), daemon=True)
        filler.start()
        time.sleep(2.5)
        # The leader's next checkpoint is smaller, and so fits in the space of the follower's.
        for index in range(55):
            cluster.call_until_result("putSlots", {"groupId": 7, "firstKey": 10 * index, "rowCount": 10, "contentBytes": 1})
        has_discarded = wait_until(lambda: not list_shard_files(cluster, full_id, "rows"), 40, 0.02)
        log_event(f"{leader_id=} {full_id=} {has_discarded=} gaps={load.list_gaps(start_time)}")
        time.sleep(3)
        log_event(cluster.run_cli("status").stdout)
        if action == "restart":
            restart_cluster(cluster)
            time.sleep(8)
        elif action == "stop-other":
            cluster.stop_nodes(other_id)
            time.sleep(4)
        stop_event.set()
        filler.join()
        start_time = time.monotonic()
        if action == "free-restart":
            time.sleep(0.5)
            restart_cluster(cluster)
        for node_id, process in list(cluster.processes.items()):
            if process.poll() is not None:
                log_event(f"{node_id=} exit_code={process.returncode}")
                cluster.start_node(node_id)
        has_resumed = load.wait_for_reply(45)
        log_event(f"{has_resumed=} gaps={load.list_gaps(start_time)}")
        if other_id not in cluster.processes:
            cluster.start_node(other_id)
        is_healthy = cluster.wait_until_healthy(40)
        log_event(cluster.run_cli("status").stdout)
        restart_cluster(cluster)
        has_restarted = load.wait_for_reply(40)
        load.stop_writers()
        require_condition(has_discarded, "a discarded checkpoint")
        has_failed = load.violations or not (has_resumed and is_healthy and has_restarted)
        return has_failed, f"{has_resumed=} {is_healthy=} {has_restarted=} {load.counts=} {load.violations=}"


run_check(check_discard)
