"""A cluster that runs BlobApplication."""

import http.client
import re
import sys
import time
from pathlib import Path

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(LIBRARY_DIRECTORY.parents[2] / "known/rows/lib"))

from cluster import Cluster, NoVerdictError, create_request_id, run_scenario, wait_until  # noqa: E402

__all__ = ["BlobCluster", "NoVerdictError", "create_range", "run_scenario", "wait_until"]
MIB = 1 << 20


def create_range(owner_id, first_key, row_count, length, first_stride=1, second_key=0, second_stride=0, version=0):
    return {
        "ownerId": owner_id,
        "firstKey": first_key,
        "secondKey": second_key,
        "firstStride": first_stride,
        "secondStride": second_stride,
        "rowCount": row_count,
        "length": length,
        "version": version,
    }


class BlobCluster(Cluster):
    def __init__(self, release_directory, **options):
        super().__init__(release_directory, application_source=LIBRARY_DIRECTORY / "BlobApplication.java", **options)

    def call_with_retries(self, name, arguments, timeout_s=60):
        """Repeats the call with one request ID until it has a result. Returns the last reply after timeout_s."""
        request_id = create_request_id()
        deadline = time.monotonic() + timeout_s
        node_id = 0
        while True:
            try:
                reply = self.call_function(name, arguments, node_id, request_id=request_id)
            except (OSError, http.client.HTTPException, ValueError) as error:
                reply = {"error": repr(error)}
            if "status" in reply or "FUNCTION_FAILED" in str(reply) or time.monotonic() > deadline:
                return reply
            node_id = (node_id + 1) % self.node_count
            time.sleep(0.05)

    def write_ranges(self, ranges, home_id=None, is_rejected=False, timeout_s=60):
        arguments = {"homeId": home_id or ranges[0]["ownerId"], "ranges": ranges, "isRejected": is_rejected}
        return self.call_with_retries("writeRanges", arguments, timeout_s)

    def require_write(self, *ranges):
        if (reply := self.write_ranges(ranges)).get("status") != "OK":
            raise NoVerdictError(f"writeRanges returned {reply}")

    def read_rows(self, owner_id, limit=400):
        """Returns (length, version) by (first_key, second_key)."""
        rows, key = {}, (-1, 0)
        while True:
            reply = self.call_with_retries("scanRows", {"ownerId": owner_id, "firstKey": key[0], "secondKey": key[1], "limit": limit})
            if reply.get("status") != "OK":
                raise NoVerdictError(f"scanRows returned {reply}")
            page = [tuple(map(int, row.split(","))) for row in reply["rows"].split()]
            rows.update((row[:2], row[2:]) for row in page)
            if len(page) < limit:
                return rows
            key = (page[-1][0], page[-1][1] + 1)

    def read_metric(self, name, node_id=0):
        """Returns the value of each replica of the node."""
        connection = self.open_connection(node_id)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.admin_token}"})
        text = connection.getresponse().read().decode()
        return [int(float(value)) for value in re.findall(rf"^hotshard_(?:shard_)?{name}{{.*}} (\S+)$", text, re.MULTILINE)]

    def read_resident_mib(self, node_id=0):
        status = Path(f"/proc/{self.processes[node_id].pid}/status").read_text()
        return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) // 1024
