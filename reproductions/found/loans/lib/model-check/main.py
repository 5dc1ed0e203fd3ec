"""Runs core/lib/random-check/main.py, with its arguments, on StoreApplication and StoreChecker.

With workload=Prediction, it runs PredictionApplication and PredictionChecker instead.

With vary_settings=1, each start of a node draws the settings that need a restart, including a warm-up.
"""

import json
import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[3] / "core/lib/random-check"
sys.path.insert(0, str(HARNESS_DIRECTORY))
import cluster

VALUES_BY_SETTING = {
    "eventLoopCount": [1, 2, 3],
    "warmUpMs": [0, 0, 4000],
    "resultMemoryBytes": [1 << 20, 4 << 20, 128 << 20],
    "maxQueuedBytes": [1 << 20, 48 << 20],
    "logSegmentBytes": [1 << 16, 1 << 20, 16 << 20],
    "minCheckpointIntervalBytes": [1 << 16, 4 << 20, 64 << 20],
    "maxLogAgeMs": [1000, 5000, 86_400_000],
    "batchIntervalUs": [0, 500, 8000],
}


class VaryingCluster(cluster.Cluster):
    def start_node(self, node_id):
        path = self.config_directory / f"node-{node_id}/node.json"
        config = json.loads(path.read_text())
        config["settings"].update({key: random.choice(values) for key, values in VALUES_BY_SETTING.items()})
        path.write_text(json.dumps(config))
        super().start_node(node_id)


if "vary_settings=1" in sys.argv:
    cluster.Cluster = VaryingCluster
workload = dict(pair.split("=") for pair in sys.argv[3:]).get("workload", "Store")
source = (
    (HARNESS_DIRECTORY / "main.py")
    .read_text()
    .replace("QueueApplication", f"{workload}Application")
    .replace("QueueChecker", f"{workload}Checker")
)
exec(compile(source, HARNESS_DIRECTORY / "main.py", "exec"), {"__file__": __file__, "__name__": "__main__"})
