"""A cluster with an empty shard on reserved nodes, as it remains after a sale."""

from harness import *
import bank

RESERVED_NODE_IDS = (3, 4, 5)


def create_cluster():
    cluster = Cluster("source", application=build_jar("v1", "Bank", bank.create_source()), settings={"repairDelayMs": 6000})
    for _ in RESERVED_NODE_IDS:
        cluster.run_command("add-node", "--reserved")
    return cluster


def run_sale(cluster):
    cluster.run_command("isolate", "account:1")
    cluster.call_until_ok("addCredit", {"accountId": 1, "amountCents": 100})
    cluster.run_command("isolate", "--undo", "account:1")
    time.sleep(4)


def stop_reserved_nodes(cluster):
    """The control leaves them running until their removal."""
    for node_id in [] if IS_CONTROL else RESERVED_NODE_IDS:
        cluster.kill_nodes(node_id)


def remove_reserved_nodes(cluster):
    for node_id in RESERVED_NODE_IDS:
        cluster.run_command("remove-node", "--node", node_id, "--timeout", 40)
    assert wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 20), "the cluster is not healthy"
