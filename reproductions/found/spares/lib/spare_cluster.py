"""Steps that lead to the abandonment of a spare shard."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "abandonment/lib"))
from release_cluster import USER_ID, ReleaseCluster

# isort: split
from disk_fault_cluster import require_condition, wait_until

DIRECTORY_SHARD_ID = 1_000_000


class SpareCluster(ReleaseCluster):
    def require_command(self, *arguments):
        require_condition(self.run_command(*arguments).returncode == 0, f"exit code 0 of {arguments}")

    def undo_isolation(self):
        self.require_command("isolate", "--undo", f"user:{USER_ID}")

    def start_ready_nodes(self, *node_ids):
        for node_id in node_ids:
            self.start_node(node_id)
        require_condition(wait_until(lambda: all(map(self.is_ready, node_ids)), 60), f"ready {node_ids=}")

    def list_shard_files(self, node_id, shard_id):
        return sorted(path.name for path in self.get_data_directory(node_id).glob(f"shard-{shard_id}/*"))
