"""Creates a cluster with a spare shard that has been used, on three reserved nodes."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../known/archive/lib"))
import venue
from harness import WORK_DIRECTORY, Cluster, build_jar

SPARE_NODE_IDS = (3, 4, 5)
ARCHIVE = WORK_DIRECTORY + "/archive"


def create_cluster():
    cluster = Cluster("source", shard_count=1, application=build_jar("v1", "Venue", venue.SOURCE))
    for _ in SPARE_NODE_IDS:
        cluster.run_command("add-node", "--reserved")
    cluster.run_command("isolate", "event:1")
    venue.put_documents(cluster, 1, "sale")
    cluster.run_command("isolate", "--undo", "event:1")
    return cluster


def stop_spare_nodes(cluster):
    for node_id in SPARE_NODE_IDS:
        cluster.kill_nodes(node_id)


def start_worker(cluster, retention_s=7 * 86400):
    return cluster.start_command("worker", "archive", "run", "--archive", ARCHIVE, "--retention-days", retention_s / 86400)


def stop_worker(worker):
    worker.terminate()
    worker.wait(30)
