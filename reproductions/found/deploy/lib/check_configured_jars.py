"""Upgrades the bundled application from 0.4.0, replaces a node's jar, and rolls back to the bundled application in a mixed cluster."""

import json
import sys
import zipfile

from mixed_cluster import *

new_release, old_release = Path(sys.argv[1]).resolve(), get_old_release()
with MixedCluster(old_release, 3, ["--shards", 3]) as cluster:

    def print_versions(label):
        status = json.loads(cluster.run_command(new_release, "status", "--json").stdout)
        print(
            "==",
            label,
            status.get("health"),
            {key: value for key, value in status.items() if "appl" in key.lower() or "deploy" in key.lower()},
            [{key: value for key, value in node.items() if "appl" in key.lower()} for node in status["nodes"]],
            flush=True,
        )

    def switch_node(node_id, release_directory):
        start_s = time.monotonic()
        cluster.switch_release(node_id, release_directory)
        print_versions(f"node_id={node_id} release={release_directory.name} ready_s={time.monotonic() - start_s:.1f}")

    switch_node(0, new_release)
    jar_file = cluster.directory / "ticketing.jar"
    jar_file.write_bytes(next(old_release.glob("lib/*ticketing*.jar")).read_bytes())
    with zipfile.ZipFile(jar_file, "a") as jar:
        jar.writestr("name.txt", "second")
    config_file = next((cluster.config_directory / "node-0").glob("node.json"))
    config_file.write_text(json.dumps({**json.loads(config_file.read_text()), "applicationJar": str(jar_file)}))
    switch_node(0, new_release)
    cluster.run_command(new_release, "deploy", "--rollback")
    print_versions("after the rollback")
    switch_node(0, new_release)
    switch_node(0, old_release)
    switch_node(1, old_release)
    cluster.run_command(old_release, "deploy", jar_file)
    cluster.run_command(new_release, "deploy", "--rollback")
    switch_node(0, new_release)
