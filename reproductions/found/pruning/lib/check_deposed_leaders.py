#!/usr/bin/env python3
"""Usage: check_deposed_leaders.py RELEASE DURATION_S [RELEASE_OF_NODE_0]. Leaves Java, HTTP and TypeScript consumers and an archive
worker, whose cursors are of a later term, with only a deposed leader or a lagging follower. None may report a loss or stall."""

import json, os, random, shutil, signal, subprocess, sys, time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../../feed/lib"))
from cluster import Cluster, LIBRARY_DIRECTORY

release_directory, duration_s = Path(sys.argv[1]).resolve(), int(sys.argv[2])
first_directory = Path(sys.argv[3]).resolve() if sys.argv[3:] else release_directory
launcher = release_directory / "bin/hotshard"
with Cluster(first_directory, 3, 3, None, {}, "CounterApplication.java") as cluster:

    def restart_node(node_id):
        cluster.processes[node_id].kill()
        cluster.processes[node_id].wait()
        cluster.launcher = launcher if node_id else first_directory / "bin/hotshard"
        cluster.start_node(node_id)
        cluster.wait_until_ready()

    def signal_nodes(signal_number, node_ids):
        for node_id in node_ids:
            cluster.processes[node_id].send_signal(signal_number)

    for node_id in (1, 2) if first_directory != release_directory else ():
        restart_node(node_id)
    subprocess.run(["npm", "install", "--offline", "--silent", "--prefix", cluster.directory, os.environ["TYPESCRIPT_PACKAGE"]], check=True)
    cluster_file, archive = cluster.config_directory / "cluster.json", cluster.directory / "archive"
    properties = {
        "cluster": cluster_file,
        "token": cluster.admin_token,
        "script": shutil.copy(LIBRARY_DIRECTORY / "feed-consumer.mjs", cluster.directory),
        "launcher": launcher,
        "consumers": "java:all:100000,http:all:100000,ts:all:100000,java:all:5,http:all:5",
        "threads": 4,
        "pauseMs": 20,
        **({"lenient": 1} if first_directory != release_directory else {}),
    }
    class_path = f"{release_directory}/lib/*:{cluster.directory}/CounterApplication.jar"
    options = ["-Xmx1g", "-XX:+UseSerialGC", "-cp", class_path, *(f"-D{key}={value}" for key, value in properties.items())]
    load = subprocess.Popen([cluster.jdk_directory / "bin/java", *options, LIBRARY_DIRECTORY / "FeedLoad.java"], stdin=subprocess.PIPE)
    with open(cluster.directory / "worker.log", "w") as log:
        worker = subprocess.Popen([launcher, "archive", "run", "--archive", archive, "--cluster", cluster_file], stdout=log, stderr=log)
    time.sleep(15)
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        node_id, *other_node_ids = random.sample(range(3), 3)
        cluster.log_event(f"depose node_id={node_id}")
        signal_nodes(signal.SIGSTOP, [node_id])
        time.sleep(random.uniform(3, 7))
        signal_nodes(signal.SIGSTOP, other_node_ids)
        signal_nodes(signal.SIGCONT, [node_id])
        time.sleep(random.uniform(0.2, 3))
        for other_node_id in other_node_ids:
            signal_nodes(signal.SIGCONT, [other_node_id])
            time.sleep(random.uniform(0, 1.5))
        if random.random() < 0.3:
            restart_node(other_node_ids[0])
        time.sleep(3)
    load.stdin.close()
    exit_code = load.wait()
    time.sleep(5)
    status = json.loads(cluster.run_cli("archive", "status", "--archive", archive, "--json", has_cluster_option=False).stdout)
    worker.kill()
    print(status, flush=True)
    subprocess.run(
        f'grep -h -A2 -E "] ERROR|lacks the cursor|lost|No later" {cluster.directory}/*.log | cut -c1-300 | head -30', shell=True
    )
sys.exit(exit_code or int(len(status["restorableIntervals"]) != 1 or int(status["lagMs"]) > 10_000))
