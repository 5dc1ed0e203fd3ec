"""Copies and restores the data directories of nodes 0 to 2, as recover.md describes."""

from harness import *


def restart_cluster(cluster, action):
    cluster.signal_nodes(signal.SIGTERM)
    assert wait_until(lambda: not cluster.find_pids(), 20), "the nodes have not stopped"
    for node_id in range(3):
        action(f"{cluster.directory}/node-{node_id}/data")
    run_cli("local", "start", "--directory", cluster.directory)
    assert wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60), "the cluster is not healthy"


def create_copy(directory):
    subprocess.run(["cp", "-a", "--sparse=always", directory, directory + "-copy"], check=True)


def restore_copy(directory):
    shutil.rmtree(directory)
    os.rename(directory + "-copy", directory)


def add_credits(cluster):
    for account_id in range(20):
        cluster.call_until_ok("addCredit", {"accountId": account_id, "amountCents": 100})
