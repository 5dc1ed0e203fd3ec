"""Usage: remove_files_under_load.py RELEASE SEED DURATION_S. Removes one running node's files at a time, and expects its rebuild."""

import random, shutil, sys, threading, time
from cluster import Cluster, log_event, wait_until

generator = random.Random(int(sys.argv[2]))
with Cluster(sys.argv[1], 3, 1, {"electionTimeoutMs": 800, "changeRetentionMs": 0}) as cluster:
    cluster.start_cluster()
    violations = []

    def run_load():
        count = 0
        while True:
            reply = cluster.call_until_result("incrementCounter", {"groupId": 1, "contentBytes": 1000}, 600)
            if reply.get("count") != count + 1 or not reply.get("consistent"):
                violations.append((count, reply))
            count = reply.get("count", count)
            cluster.call_until_result("putSlots", {"groupId": 2, "firstKey": count % 20 * 40, "rowCount": 40, "contentBytes": 40_000}, 5)
            time.sleep(0.1)

    threading.Thread(target=run_load, daemon=True).start()
    deadline = time.monotonic() + int(sys.argv[3])
    while time.monotonic() < deadline:
        node_id, mode = generator.randrange(3), generator.choice(["shard", "data", "transfer", "transfer"])
        directory = cluster.get_data_directory(node_id)
        if mode == "transfer":
            cluster.stop_nodes(node_id)
            shutil.rmtree(directory / "shard-0")
            cluster.start_node(node_id)
            wait_until(lambda: list(directory.glob("shard-0/rows*")), 15, 0.005)
            time.sleep(generator.uniform(0, 0.5))
        for path in list(directory.iterdir()) if mode == "data" else [directory / "shard-0"]:
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()
        time.sleep(2)
        is_healthy = cluster.wait_until_healthy(50)
        log_event(f"node_id={node_id} mode={mode} is_healthy={is_healthy} violations={violations}")
        if not is_healthy:
            print(
                cluster.run_cli("status").stdout,
                cluster.read_log(node_id)[-3000:],
                cluster.list_replicas(node_id),
                list(directory.glob("shard-0/*")),
            )
            break
