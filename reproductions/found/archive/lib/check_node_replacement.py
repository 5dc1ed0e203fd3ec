#!/usr/bin/env python3
"""Usage: check_node_replacement.py RELEASE. Replaces every node under running commands whose cluster file is a copy, and then deploys."""

from harness import *
import bank

cluster = Cluster("source", application=build_jar("v1", "Bank", bank.create_source()), settings={"repairDelayMs": 3000})
archive, copy_path = WORK_DIRECTORY + "/archive", shutil.copy(cluster.cluster_file, WORK_DIRECTORY + "/copy.json")
workers = {name: start_cli(name, "archive", "run", "--archive", archive, "--cluster", copy_path) for name in ("first", "second")}
feed = start_cli("changes", "changes", "payments", "--cluster", copy_path)
paused_feed = cluster.start_command("paused", "changes", "payments")
importer = subprocess.Popen(
    [HOTSHARD, "import", "payments", "-", "--cluster", copy_path],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
started_processes.append(importer)
assert wait_until_archived(archive, get_time_ms() + 5000, 60), "the archive has not started"
paused_feed.send_signal(signal.SIGSTOP)
for node_id in range(3):
    cluster.run_command("add-node")
    if node_id == 1:
        cluster.kill_nodes(node_id)
    cluster.run_command("remove-node", "--node", node_id, "--timeout", 90)
    cluster.kill_nodes(node_id)
cluster.run_command("deploy", build_jar("v2", "Bank", bank.create_source(2)))
paused_feed.send_signal(signal.SIGCONT)
output = importer.communicate(
    "".join(json.dumps({"accountId": index, "paymentId": 1, "amountCents": 777}) + "\n" for index in range(50)), 90
)[0]
active_name = max(workers, key=lambda name: "Standing by" not in read_log(name).splitlines()[-1])
workers.pop(active_name).kill()
status = wait_until_archived(archive, get_time_ms() + 1000, 30)
print(
    "seconds until the paused feed has all changes:",
    (start_s := time.time()) and wait_until(lambda: read_log("paused").count('"amountCents":777') == 50, 40) and time.time() - start_s,
)
print(*(line[:260] for line in read_log("paused").splitlines() if "CURSOR" not in line and "777" not in line), sep="\n")
counts = [read_log(name).count('"amountCents":777') for name in ("changes", "paused")]
print(output, status, *(read_log(name)[-400:] for name in ("first", "second", "paused")), sep="\n")
finish_test(
    importer.returncode != 0 or not status or len(status["restorableIntervals"]) != 1 or counts != [50, 50],
    f"import exit code={importer.returncode}, change counts={counts}, feed exit codes={feed.poll(), paused_feed.poll()}",
)
