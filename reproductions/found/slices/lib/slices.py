"""Starts the workers of an archive, and reads its restorable times."""

import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../archive/lib"))
from harness import *
import harness

ARCHIVE = WORK_DIRECTORY + "/archive"


def log_message(*words):
    print(time.strftime("%T"), *words, flush=True)


def start_worker(cluster, log_name, slice_name="0/1", retention_s=7 * 86400, release=RELEASE):
    command = [release + "/bin/hotshard", "archive", "run", "--archive", ARCHIVE, "--cluster", cluster.cluster_file]
    with open(f"{WORK_DIRECTORY}/{log_name}.log", "a") as log:
        process = subprocess.Popen([*command, "--slice", slice_name, "--retention-days", str(retention_s / 86400)], stdout=log, stderr=log)
    harness.started_processes.append(process)
    return process


def list_intervals():
    return [(int(interval["startMs"]), int(interval["endMs"])) for interval in get_archive_status(ARCHIVE)["restorableIntervals"]]


def write_cut(*options):
    """Returns the directory of the cut, and the result of the command."""
    directory = f"{WORK_DIRECTORY}/cut-{uuid.uuid4()}"
    return directory, run_cli("backup", "--archive", ARCHIVE, "--directory", directory, *options, check=False)


def recreate_cluster(cluster, node_count):
    """Destroys all data, and starts the nodes from the kept output of init."""
    cluster.kill_nodes()
    for node_id in range(node_count):
        node_directory = f"{cluster.directory}/node-{node_id}"
        shutil.rmtree(node_directory + "/data")
        os.rename(node_directory + "/first-start.done", node_directory + "/first-start")
    run_cli("local", "start", "--directory", cluster.directory)


def recover_empty_shard(cluster):
    """Destroys all replicas of shard 0 on nodes 0 to 2, and accepts the loss."""
    cluster.kill_nodes()
    for node_id in range(3):
        shutil.rmtree(f"{cluster.directory}/node-{node_id}/data/shard-0")
    for process in [start_cli("start", "local", "start-node", "--directory", cluster.directory, "--node", node_id) for node_id in range(3)]:
        process.wait(90)

    def recover_shard():
        cluster.run_command("recover", "--accept-data-loss", check=False)
        return cluster.run_command("status", "--check", check=False).returncode == 0

    assert wait_until(recover_shard, 60), "the cluster is not healthy"
