"""Keeps a consumer of the table counters open while a backup with other table IDs is restored."""

import subprocess
import sys
import time
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY / "../../clients/lib"))
from cluster import Cluster, build_jar, find_jdk, require_condition, run_scenario, wait_until  # noqa: E402

__all__ = ["LIBRARY_DIRECTORY", "consume_during_restore", "find_jdk", "run_scenario"]

SOURCE_FILE = LIBRARY_DIRECTORY / "../../consumers/lib/NoteApplication.java"
NOTE_ID = 1
COUNTER_ID = 2


def consume_during_restore(release_directory, work_directory, backup_replacements, create_command):
    """Returns the output of create_command(cluster), and whether that is still running. After the restore, a call writes each table."""

    def create_cluster(replacements):
        jar_file = build_jar(release_directory, work_directory, SOURCE_FILE, replacements)
        return Cluster(release_directory, work_directory, 1, init_options=["--application", str(jar_file), "--replicas", "1"])

    backup_directory = work_directory / "backup"
    with create_cluster(backup_replacements) as cluster:
        cluster.run_command("backup", "--directory", backup_directory, verbose=False, check=True)
    with create_cluster(None) as cluster:
        with open(cluster.directory / "consumer.log", "w") as output:
            consumer = subprocess.Popen(create_command(cluster), stdout=output, stderr=subprocess.STDOUT)
        cluster.commands.append(consumer)
        require_condition(wait_until(lambda: "CURSOR" in cluster.read_log("consumer"), 30), "the consumer has not started")
        cluster.run_command("restore", "--directory", backup_directory, verbose=False, check=True)
        cluster.require_call("putNote", {"id": NOTE_ID, "text": "confidential"})
        cluster.require_call("putCounter", {"id": COUNTER_ID})
        time.sleep(8)
        return cluster.read_log("consumer"), consumer.poll() is None
