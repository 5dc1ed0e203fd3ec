"""A cluster of InboxApplication with disk faults, and a consumer of its change feed."""

import http.client
import json
import sys
import time
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "follow-up/lib"))
import disk_fault_cluster
from disk_fault_cluster import BASE_PORT, Cluster, require_condition


class InboxCluster(Cluster):
    def __init__(self, release, node_count, shard_count, settings, init_options=()):
        super().__init__(release, node_count, shard_count, settings, init_options, application_class="inbox.InboxApplication")

    def build_application(self):
        with mock.patch.object(disk_fault_cluster, "LIBRARY_DIRECTORY", Path(__file__).resolve().parent):
            return super().build_application()

    def read_feed(self, node_id, cursor, duration_s=None):
        """Returns the changes of whole pages, and the cursor after them. Without duration_s, it reads until the feed is idle."""
        options = {"tables": ["wallets", "messages"], "exitWhenIdle": duration_s is None, **({"cursor": cursor} if cursor else {})}
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 2 * node_id + 1, timeout=30)
        connection.request("POST", "/v1/admin/changes", json.dumps(options), {"Authorization": f"Bearer {self.admin_token}"})
        response = connection.getresponse()
        deadline = time.monotonic() + (duration_s or 60)
        changes = []
        while True:
            line = json.loads(response.readline())
            require_condition(line.get("type") in ("PUT", "DELETE", "CURSOR"), f"a change or a cursor instead of {line}")
            if line["type"] != "CURSOR":
                changes.append(line)
            elif line["isLast"] or time.monotonic() > deadline:
                connection.close()
                require_condition(line["isLast"] or duration_s, "the end of the feed")
                return changes, line["cursor"]
