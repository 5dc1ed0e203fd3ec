"""Usage: check_paused_readers.py RELEASE_DIRECTORY    Live readers with full receive buffers must keep their streams."""

import socket
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "feed/lib"))
from cluster import Cluster, run_scenario

PAUSE_S = 75


def check_scenario(release_directory, _):
    with Cluster(release_directory, 1, 1, application_source="CounterApplication.java") as cluster:
        responses_by_buffer_bytes = {}
        for buffer_bytes in (None, 2_048, 16_384, 65_536):
            connection = cluster.open_connection(0)
            connection.sock = socket.socket()
            connection.sock.settimeout(60)
            if buffer_bytes:
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
            connection.sock.connect((connection.host, connection.port))
            connection.request("POST", "/v1/admin/changes", '{"tables":["receipts"]}', {"Authorization": f"Bearer {cluster.admin_token}"})
            responses_by_buffer_bytes[buffer_bytes] = connection.getresponse()
        for count in range(PAUSE_S * 10):
            cluster.require_call("putReceipt", {"accountId": 1, "slot": 0, "count": count, "paddingLength": 500})
            time.sleep(0.095)
        cluster.require_call("putReceipt", {"accountId": 1, "slot": 0, "count": -1, "paddingLength": 0})
        failures = []
        for buffer_bytes, response in responses_by_buffer_bytes.items():
            try:
                if not any(b'"count":-1' in line for line in response):
                    failures.append((buffer_bytes, "the stream has ended"))
            except OSError as error:
                failures.append((buffer_bytes, repr(error)))
        return not failures, f"{failures=}"


run_scenario(check_scenario)
