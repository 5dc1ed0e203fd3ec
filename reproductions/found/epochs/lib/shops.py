"""Runs ShopApplication."""

import sys
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY / "../../follow-up/lib"))
from import_cluster import Cluster, run_scenario  # noqa: E402

__all__ = ["create_cluster", "run_scenario"]


def create_cluster(release_directory, node_count=1, **options):
    return Cluster(release_directory, node_count, application_source=str(LIBRARY_DIRECTORY / "ShopApplication.java"), **options)
