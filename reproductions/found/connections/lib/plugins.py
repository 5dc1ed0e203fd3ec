"""Kafka Connect workers with either the plugin of CHECKOUT or that of release 0.4.0."""

import os
import subprocess
from pathlib import Path

RELEASE_COMMIT = "bff32d59"


def get_current_plugin_directory():
    return Path(os.environ["CHECKOUT"]) / "kafka/target/plugin"


def build_old_plugin(cluster):
    """Returns the directory of release 0.4.0's plugin. KAFKA_PLUGIN_0_4_0 can name one that is already built."""
    if plugin_directory := os.environ.get("KAFKA_PLUGIN_0_4_0"):
        return Path(plugin_directory)
    source_directory = cluster.directory / "source"
    source_directory.mkdir()
    archive = subprocess.check_output(["git", "-C", os.environ["CHECKOUT"], "archive", RELEASE_COMMIT])
    subprocess.run(["tar", "x"], input=archive, cwd=source_directory, check=True)
    subprocess.run(["scripts/mvn", "-o", "-q", "-pl", "kafka", "-am", "package", "-DskipTests"], cwd=source_directory, check=True)
    return source_directory / "kafka/target/plugin"
