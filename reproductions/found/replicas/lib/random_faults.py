"""Usage: random_faults.py RELEASE SEED DURATION_S [INITIAL_RELEASE]. Runs admin commands during outages, and checks counters and leftover replicas."""

import random, signal, sys, threading, time
from pathlib import Path
from cluster import Cluster, log_event

release, seed, duration_s = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
initial_release = Path(sys.argv[4]) if len(sys.argv) > 4 else release
generator = random.Random(seed)
reserved_hosts = ",".join(Cluster.format_host(node_id, zone) for node_id, zone in zip((5, 6), "bc"))
with Cluster(
    initial_release, 5, 2, {"electionTimeoutMs": 800, "repairDelayMs": 6000}, ["--reserved-hosts", reserved_hosts], zones="abcab"
) as cluster:
    cluster.node_ids += [5, 6]
    cluster.start_cluster()
    cluster.release = release
    counts, violations, removed_ids, is_running = {}, [], set(), True

    def run_load(group_id):
        from cluster import create_request_id

        counts[group_id] = 0
        while is_running:
            request_id, reply = create_request_id(), {}
            while "status" not in reply:
                reply = cluster.call_function(
                    random.choice([n for n in list(cluster.processes) if n not in removed_ids] or [0]),
                    "incrementCounter",
                    {"groupId": group_id, "contentBytes": 5000},
                    request_id,
                )
                time.sleep(0.05)
            if reply.get("count") != counts[group_id] + 1 or not reply.get("consistent"):
                violations.append((group_id, counts[group_id], reply))
            counts[group_id] = reply.get("count", 0)

    threads = [threading.Thread(target=run_load, args=(group_id,), daemon=True) for group_id in range(4)]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        active_ids = [node_id for node_id in cluster.node_ids if node_id not in removed_ids]
        victim_ids = generator.sample(active_ids, generator.choice([1, 2, 2]))
        is_pause = generator.random() < 0.3
        log_event(f"victim_ids={victim_ids} is_pause={is_pause}")
        if is_pause:
            for node_id in victim_ids:
                cluster.processes[node_id].send_signal(signal.SIGSTOP)
        else:
            cluster.stop_nodes(*victim_ids)
        time.sleep(generator.uniform(3, 7))
        for _ in range(2):
            action, node_id = generator.choice(["remove", "remove", "isolate", "undo", "prepare"]), generator.choice(active_ids)
            if action == "remove" and len(cluster.node_ids) - len(removed_ids) <= 5:
                new_node_id = len(list(cluster.config_directory.glob("node-[0-9]*")))
                result = cluster.run_cli("add-node", "--host", Cluster.format_host(new_node_id, generator.choice("abc")), timeout_s=30)
                if result.returncode == 0:
                    cluster.node_ids.append(new_node_id)
                    cluster.start_node(new_node_id)
            else:
                partition = f"group:{generator.randrange(2)}"
                result = cluster.run_cli(
                    *{
                        "remove": ["remove-node", "--node", node_id],
                        "isolate": ["isolate", partition],
                        "undo": ["isolate", "--undo", partition],
                        "prepare": ["prepare-stop", "--node", node_id],
                    }[action],
                    "--timeout",
                    4,
                    timeout_s=20,
                )
                if action == "remove" and (result.returncode == 0 or "continue" in result.stdout):
                    removed_ids.add(node_id)
            log_event(f"{result.args} exit_code={result.returncode} {result.stdout[-200:]!r}")
        for node_id in victim_ids:
            cluster.processes[node_id].send_signal(signal.SIGCONT) if is_pause else cluster.start_node(node_id)
        time.sleep(generator.uniform(3, 8))
    time.sleep(25)
    is_running = False
    for thread in threads:
        thread.join(10)
    print(cluster.run_cli("status").stdout)
    for node_id in cluster.node_ids:
        print(
            node_id,
            node_id in removed_ids,
            [replica["shardId"] for replica in cluster.list_replicas(node_id)],
            {path.name: len(list(path.iterdir())) for path in cluster.get_data_directory(node_id).glob("shard-*") if path.is_dir()},
            list(cluster.get_data_directory(node_id).glob("*/abandoned*")),
            [line[:250] for line in cluster.read_log(node_id).splitlines() if " ERROR " in line][:3],
        )
    print(f"counts={counts} violations={violations} blocked={[thread.is_alive() for thread in threads]}")
