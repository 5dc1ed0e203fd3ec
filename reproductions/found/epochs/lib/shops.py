"""Runs ShopApplication."""

import sys
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY / "../../follow-up/lib"))
from import_cluster import Cluster, NoVerdictError, run_scenario, wait_until  # noqa: E402

__all__ = ["NoVerdictError", "create_cluster", "create_orders", "export_restored_orders", "run_scenario", "wait_until"]

SHOP_COUNT = 12


def create_cluster(release_directory, node_count=1, **options):
    return Cluster(release_directory, node_count, application_source=str(LIBRARY_DIRECTORY / "ShopApplication.java"), **options)


def create_orders(cluster):
    """Returns the IDs of one new order in each shop."""
    return [int(cluster.require_call("createOrder", {"shopId": shop_id})["orderId"]) for shop_id in range(SHOP_COUNT)]


def export_restored_orders(release_directory, work_directory, restore_count):
    """Returns the JSON Lines of the orders of a cluster that descends from restore_count restores."""
    for index in range(restore_count + 1):
        with create_cluster(release_directory) as cluster:
            if index > 0:
                cluster.run_cli("restore", "--directory", work_directory / f"source-backup-{index - 1}")
            create_orders(cluster)
            if index == restore_count:
                return cluster.run_cli("export", "orders").stdout
            cluster.run_cli("backup", "--directory", work_directory / f"source-backup-{index}")
