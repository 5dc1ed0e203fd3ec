"""Usage: check_kafka_large_rows.py RELEASE_DIRECTORY [--control]    Sends large and incompressible rows through the manual's settings."""

import json
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/conformance/lib"))
from cluster import Cluster, log_event, require_condition, run_scenario, wait_until
from kafka import Kafka

ROW_COUNT = int(os.environ.get("ROW_COUNT", "300"))
LARGE_ROW_INTERVAL = int(os.environ.get("LARGE_ROW_INTERVAL", "10"))


def check_scenario(release_directory, is_control):
    with Cluster(release_directory) as cluster:
        kafka = Kafka(cluster)
        kafka.start_broker()
        kafka.start_worker()
        cluster.start_cluster(1, "--application", cluster.build_application(Path(__file__).with_name("Layouts.java")))
        for layout_id in range(ROW_COUNT):
            sizes = (30_000, 0) if layout_id % LARGE_ROW_INTERVAL == 0 and not is_control else (0, 60_000)
            cluster.call_function("putLayout", {"venueId": 1, "layoutId": layout_id, "seatCount": sizes[0], "imageBytes": sizes[1]})
        kafka.put_connector({"hotshard.tables": "layouts"})
        kafka.start_consumer("shop.layouts")
        require_condition("the task had a state", kafka.get_tasks, 60)
        start_time = time.monotonic()

        def list_ids():
            return [json.loads(key)["layoutId"] for key, _ in kafka.read_records("shop.layouts")]

        wait_until(lambda: len(list_ids()) >= ROW_COUNT or kafka.get_tasks()[0]["state"] == "FAILED", 90, 3)
        task = kafka.get_tasks()[0]
        causes = [line[:250] for line in task.get("trace", "").splitlines() if not line.startswith("\t")]
        log_event(f"duration_s={time.monotonic() - start_time:.0f} worker_log={cluster.read_log('connect')[-400:]}")
        return list_ids() != list(range(ROW_COUNT)), f"the topic has {len(list_ids())} of {ROW_COUNT} rows; {task['state']} {causes}"


run_scenario(check_scenario)
