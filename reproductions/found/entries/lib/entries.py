"""Writes large log entries with KeyApplication, and reads them through the change feed."""

import re
from concurrent.futures import ThreadPoolExecutor

from cluster import *

LIBRARY_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_HEAP_OPTIONS = "-XX:-AlwaysPreTouch"


def create_request(owner_index, first_index, row_count, key_bytes=255):
    return {
        "owner": str(owner_index).ljust(key_bytes, "o"),
        "firstIndex": first_index,
        "rowCount": row_count,
        "keyBytes": key_bytes,
        "contentBytes": 0,
    }


def create_key_cluster(release_directory, work_directory, node_count=3, shard_count=3, server_options=DEFAULT_HEAP_OPTIONS, settings=None):
    jar_file = build_jar(release_directory, work_directory, LIBRARY_DIRECTORY / "KeyApplication.java")
    return Cluster(
        release_directory,
        work_directory,
        node_count,
        settings=settings,
        server_options=server_options,
        init_options=["--application", jar_file, "--shards", str(shard_count)],
    )


def locate_owner(cluster, owner_index, key_bytes=255):
    owner = create_request(owner_index, 0, 0, key_bytes)["owner"]
    return json.loads(cluster.run_command("locate", f"owner:{json.dumps(owner)}", "--json", verbose=False, check=True).stdout)


def compile_functions(cluster, owner_indexes, key_bytes=255):
    """Lets the JIT compile the functions, so that a large deletion stays within the CPU limit."""

    def repeat_calls(owner_index):
        for _ in range(max(6, 24 // len(owner_indexes))):
            cluster.require_call("putEntries", create_request(owner_index, 0, 500, key_bytes))
            for _ in range(3):
                cluster.require_call("deleteEntries", create_request(owner_index, 0, 2_000, key_bytes))

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(repeat_calls, owner_indexes))


def put_rows(cluster, owner_index, row_count, key_bytes=255):
    for first_index in range(0, row_count, 4_000):
        cluster.require_call("putEntries", create_request(owner_index, first_index, min(4_000, row_count - first_index), key_bytes))


def delete_rows(cluster, owner_index, row_count, key_bytes=255, rows_per_call=None):
    """Repeats a call that has exceeded the CPU limit. Returns the last response."""
    for first_index in range(0, row_count, rows_per_call or row_count):
        for _ in range(6):
            response = cluster.call_until_result(
                "deleteEntries", create_request(owner_index, first_index, rows_per_call or row_count, key_bytes)
            )
            if response.get("error") != "FUNCTION_FAILED":
                break
            time.sleep(1)
        if response.get("status") != "OK":
            break
    return response


def get_cursor(cluster):
    return parse_lines(cluster.run_command("changes", "entries", "--exit-when-idle", verbose=False, check=True).stdout)[-1]["cursor"]


def read_http_feed(cluster, node_id, cursor, timeout_s=60):
    """Returns the number of deletions, the last cursor, and the error that has ended the stream or None."""
    deletion_count, error = 0, None
    connection = http.client.HTTPConnection("127.0.0.1", cluster.ports[node_id] + 1, timeout=timeout_s)
    deadline = time.monotonic() + timeout_s
    try:
        connection.request(
            "POST",
            "/v1/admin/changes",
            json.dumps({"tables": ["entries"], "cursor": cursor, "exitWhenIdle": True}),
            {"Authorization": f"Bearer {cluster.admin_token}"},
        )
        response = connection.getresponse()
        if response.status != 200:
            return 0, cursor, response.read().decode()
        for line in response:
            if b'"DELETE"' in line:
                deletion_count += 1
            elif b'"cursor"' in line:
                cursor = json.loads(line)["cursor"]
                if time.monotonic() > deadline:
                    return deletion_count, cursor, f"no end after {timeout_s=}"
            elif b'"ERROR"' in line:
                error = line.decode()
    except (OSError, ValueError, http.client.HTTPException) as exception:
        error = repr(exception)
    finally:
        connection.close()
    return deletion_count, cursor, error


def get_exit_codes(cluster):
    return {node_id: process.returncode for node_id, process in cluster.processes.items() if process.poll() is not None}


def count_log_lines(cluster, pattern):
    return sum(len(re.findall(pattern, cluster.read_log(f"node-{node_id}"))) for node_id in cluster.ports)


def print_first_errors(cluster, pattern="OutOfMemoryError|ERROR", line_count=12):
    for node_id in cluster.ports:
        lines = cluster.read_log(f"node-{node_id}").splitlines()
        index = next((index for index, line in enumerate(lines) if re.search(pattern, line)), None)
        if index is not None:
            print("\n".join(f"  node {node_id}: {line[:220]}" for line in lines[index : index + line_count]))
