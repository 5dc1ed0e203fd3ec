"""Usage: check_streams.py RELEASE. HTTP streams on all nodes must survive deploys, rollbacks, and restarts of other nodes."""

import http.client
import json
import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
FOUND_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(FOUND_DIRECTORY / "clients/lib"))
from cluster import Cluster, build_jar, log_event, run_scenario  # noqa: E402

SOURCE_FILE = FOUND_DIRECTORY / "consumers/lib/NoteApplication.java"


def open_stream(cluster, node_id, table_name, errors):
    """Continues from the last cursor whenever the stream ends."""

    def read_lines():
        request = {"tables": [table_name]}
        while cluster.processes:
            try:
                connection = http.client.HTTPConnection("127.0.0.1", cluster.ports[node_id] + 1, timeout=30)
                connection.request("POST", "/v1/admin/changes", json.dumps(request), {"Authorization": f"Bearer {cluster.admin_token}"})
                for line in connection.getresponse():
                    value = json.loads(line) if line.strip() else {}
                    if "error" in value:
                        errors.append(value)
                        log_event(f"{node_id=} {table_name=} {value}")
                    elif "cursor" in value:
                        request["cursor"] = value["cursor"]
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.5)
            log_event(f"{node_id=} {table_name=} has_cursor={'cursor' in request} reconnects") if node_id == 0 else None

    threading.Thread(target=read_lines, daemon=True).start()


def check_streams(release_directory, work_directory, _):
    def create_jar(table_id, name):
        tables = f'List.of(COUNTERS, NOTES, Table.define({table_id}, "{name}", USER, Note.class))'
        return build_jar(release_directory, work_directory, SOURCE_FILE, {"List.of(COUNTERS, NOTES)": tables})

    def run_deploy(*arguments):
        cluster.run_command("deploy", *arguments)
        time.sleep(1.2)

    errors, base_jar, extended_jar = [], build_jar(release_directory, work_directory, SOURCE_FILE), create_jar(3, "orders")
    with Cluster(release_directory, work_directory, 1, init_options=["--replicas", "1"]) as cluster:
        open_stream(cluster, 0, "orders", errors)
        run_deploy("--allow-removals", extended_jar)
    with Cluster(release_directory, work_directory, init_options=["--application", str(base_jar)]) as cluster:
        for node_id in range(3):
            open_stream(cluster, node_id, "notes", errors)
        run_deploy(extended_jar)
        for node_id in range(3):
            open_stream(cluster, node_id, "orders", errors)
        cluster.require_call("putNote", {"id": 1, "text": "first"})
        run_deploy("--rollback")
        run_deploy(create_jar(4, "orders"))
        run_deploy(create_jar(3, "invoices"))
        cluster.stop_nodes(2, signal_number=signal.SIGTERM)
        run_deploy(extended_jar)
        cluster.start_nodes(2)
        cluster.require_healthy()
        cluster.stop_nodes(1)
        cluster.clear_data_directory(1)
        cluster.start_nodes(1)
        cluster.require_healthy()
        run_deploy("--allow-removals", base_jar)
        cluster.require_call("putNote", {"id": 1, "text": "second"})
        run_deploy("--rollback")
    fatal_errors = [error for error in errors if error["error"] not in ("UNAVAILABLE", "OVERLOADED")]
    return bool(fatal_errors), f"error_count={len(errors)} {fatal_errors[:3]=}"


run_scenario(check_streams)
