"""Usage: check_read_errors.py RELEASE CASE. Runs check_damage_repair with other files and other readers."""

import sys

sys.dont_write_bytecode = True
from scenarios import check_damage_repair, damage_files, list_shard_files, log_event, rebuild_follower, run_check

fault_name, prefix, reader_name = sys.argv[2].split(":")


def inject_fault(cluster, leader_id):
    for node_id in [leader_id]:
        path = max(list_shard_files(cluster, node_id, prefix), key=lambda path: path.stat().st_size)
        if fault_name == "eio":
            cluster.set_disk_fault(node_id, f"read_error 100 shard-0/{path.name}")
        else:
            damage_files([path])


def take_backup(cluster, _leader_id):
    result = cluster.run_cli("backup", "--directory", cluster.directory / "backup")
    log_event(f"exit_code={result.returncode} {result.stdout}")


run_check(lambda release, _: check_damage_repair(release, inject_fault, rebuild_follower if reader_name == "rebuild" else take_backup))
