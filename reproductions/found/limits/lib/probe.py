"""Builds variants of ProbeApplication, and starts clusters with them and the default JVM options."""

import sys
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY.parent.parent / "deploy/lib"))
from cluster import Cluster, build_jar, log_event, require_condition, run_scenario

__all__ = ["LIBRARY_DIRECTORY", "build_jar", "build_probe_jar", "create_cluster", "log_event", "require_condition", "run_scenario"]


def build_probe_jar(release_directory, work_directory, declarations="", body="return text;", top_level_classes=""):
    replacements = {"/* DECLARATIONS */": declarations, "return text; /* BODY */": body, "/* TOP-LEVEL CLASSES */": top_level_classes}
    return build_jar(release_directory, work_directory, LIBRARY_DIRECTORY / "ProbeApplication.java", replacements)


def create_cluster(release_directory, work_directory, jar_file, node_count=1, settings=None):
    init_options = ["--shards", "1", "--application", str(jar_file)]
    return Cluster(release_directory, work_directory, node_count, settings, init_options, server_options="")
