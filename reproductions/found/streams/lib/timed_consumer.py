"""Runs timed-consumer.mjs with TYPESCRIPT_PACKAGE against a cluster of CounterApplication."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from cluster import wait_until


class TimedConsumer:
    def __init__(self, cluster, table_name, listed_node_ids):
        subprocess.run(
            ["npm", "install", "--offline", "--silent", "--prefix", cluster.directory, os.environ["TYPESCRIPT_PACKAGE"]], check=True
        )
        script_path = shutil.copy(Path(__file__).with_name("timed-consumer.mjs"), cluster.directory)
        settings = json.loads((cluster.config_directory / "client.json").read_text())
        settings["nodes"] = [node for node in settings["nodes"] if node["id"] in listed_node_ids]
        settings_path = cluster.directory / "consumer.json"
        settings_path.write_text(json.dumps(settings))
        self.output_path = cluster.directory / "consumer.jsonl"
        with self.output_path.open("w") as output:
            self.process = subprocess.Popen(
                ["node", script_path, settings_path, cluster.admin_token, table_name], stdin=subprocess.PIPE, stdout=output
            )
        wait_until(lambda: self.list_events("READY"), 20, "the consumer's call had a result")

    def open_feed(self):
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()

    def list_events(self, *types):
        events = map(json.loads, self.output_path.read_text().split("\n")[:-1])
        return [event for event in events if event["type"] in types]
