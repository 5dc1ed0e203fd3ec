"""Usage: check_full_file_systems.py RELEASE SEED DURATION_S. Fills XFS volumes completely, cuts their power and kills leaders
under load. Checks that each wallet's balance equals its acknowledged deposits, and that no term has two leaders."""

import fcntl
import os
import random
import re
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/limits/lib"))
from cluster import Cluster, DiskFiller, create_request_id, enter_namespaces, exit_with_verdict, wait_until

XFS_IOC_GOINGDOWN = 0x8004587D
NO_LOG_FLUSH = 2
LOOP_DEVICE_MAJOR = 7

release_directory, _ = enter_namespaces()
generator, duration_s = random.Random(int(sys.argv[2])), int(sys.argv[3])
balances, violations, fillers, is_stopped = {}, [], {}, threading.Event()


def send_deposits(fan_id):
    balances[fan_id] = 0
    while not is_stopped.is_set():
        request_id, reply = create_request_id(), {}
        while "status" not in reply:
            reply = cluster.call_function(random.randrange(3), "depositFunds", {"fanId": fan_id, "amountCents": 1}, request_id, 3)
            time.sleep(0.01)
        if reply.get("balanceCents") != balances[fan_id] + 1:
            violations.append((fan_id, balances[fan_id], reply))
        balances[fan_id] = reply.get("balanceCents", 0)


def stop_filler(node_id):
    """Keeps the filler's file."""
    filler = fillers.pop(node_id)
    filler.is_stopped = True
    filler.thread.join()
    os.fsync(filler.descriptor)
    os.close(filler.descriptor)


def cut_power(node_id):
    is_full, volume = node_id in fillers, cluster.get_volume_directory(node_id)
    if is_full:
        stop_filler(node_id)
    cluster.processes[node_id].send_signal(signal.SIGSTOP)
    descriptor = os.open(volume, os.O_RDONLY)
    # Without the mount, the ioctl would shut down the file system that contains the volume's directory.
    assert os.path.ismount(volume) and os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
    fcntl.ioctl(descriptor, XFS_IOC_GOINGDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    cluster.stop_node(node_id)
    assert wait_until(lambda: subprocess.run(["umount", volume]).returncode == 0, 10)
    subprocess.run(["mount", "-o", "loop", cluster.directory / f"volume-{node_id}.img", volume], check=True)
    if is_full:
        fillers[node_id] = DiskFiller(volume)


settings = {"minUsableDiskBytes": 32 << 20, "logSegmentBytes": 2 << 20}
with Cluster(release_directory, shard_count=2, settings=settings, file_systems=dict.fromkeys(range(3), ("xfs", 320))) as cluster:
    threads = [threading.Thread(target=send_deposits, args=(fan_id,), daemon=True) for fan_id in range(1, 7)]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        full_ids = generator.sample(range(3), generator.choice([1, 1, 2, 3]))
        for node_id in full_ids:
            fillers[node_id] = DiskFiller(cluster.get_volume_directory(node_id))
        for _ in range(2):
            time.sleep(generator.uniform(0, 1))
            victim_ids = generator.sample(range(3), generator.choice([1, 1, 3]))
            for node_id in victim_ids:
                generator.choice([cut_power, cut_power, cluster.stop_node])(node_id)
            for node_id in victim_ids:
                cluster.start_node(node_id)
            is_readable = wait_until(lambda: "status" in cluster.call_function(0, "getWallet", {"fanId": 1}, timeout_s=1), 9)
            time.sleep(generator.uniform(0, 3))
            cluster.log_event(f"{full_ids=} {victim_ids=} {is_readable=} exit_codes={cluster.get_exit_codes()}")
        for node_id in full_ids:
            fillers.pop(node_id).free_space()
        for node_id in cluster.get_exit_codes():
            cluster.start_node(node_id)
        if not cluster.wait_until_healthy(40):
            violations.append(cluster.run_cli("status").stdout)
            break
        time.sleep(1)
    is_stopped.set()
    for thread in threads:
        thread.join(10)
    leader_ids = {}
    for node_id in range(3):
        for key in re.findall(r"shardId=(\d+) is led by this node in term=(\d+)", cluster.read_log(node_id)):
            if leader_ids.setdefault(key, node_id) != node_id:
                violations.append(f"two leaders of (shard_id, term)={key}")
    cluster.print_first_error("cannot be opened|damaged", 2)
    is_blocked = any(thread.is_alive() for thread in threads)
    exit_with_verdict(violations or is_blocked, f"{balances=} term_count={len(leader_ids)} {is_blocked=} {violations=}")
