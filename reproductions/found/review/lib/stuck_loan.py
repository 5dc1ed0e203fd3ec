"""Leaves one row of CounterApplication lent to a shard that is down. The cluster must have one replica of each shard."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor


def call_increment(cluster, name, account_id, node_id, shop_id=0, entry_id=1):
    arguments = {"shopId": shop_id, "accountId": account_id, "otherAccountId": 0, "slot": 0, "entryId": entry_id, "paddingLength": 0}
    return cluster.require_call(name, arguments, node_id)


def locate_node(cluster, partition):
    location = cluster.locate_partition(partition)
    return location["leaderNodeId"]


def find_partition_id(cluster, kind, first_id, condition):
    return next(partition_id for partition_id in range(first_id, 60) if condition(locate_node(cluster, f"{kind}:{partition_id}")))


def kill_borrower(cluster, account_id, shop_id, owner_node_id, borrower_node_id, has_loan, function_name="incrementFromShop"):
    """A short pause of the owner makes the crash fall between the request for the row and its return."""

    def send_call():
        try:
            cluster.call_function(
                function_name,
                {"shopId": shop_id, "accountId": account_id, "otherAccountId": 0, "slot": 0, "entryId": 2, "paddingLength": 0},
                borrower_node_id,
            )
        except OSError:
            pass

    cluster.processes[owner_node_id].send_signal(signal.SIGSTOP)
    if has_loan:
        threading.Thread(target=send_call, daemon=True).start()
    time.sleep(0.15)
    cluster.processes[borrower_node_id].send_signal(signal.SIGSTOP)
    cluster.processes[owner_node_id].send_signal(signal.SIGCONT)
    time.sleep(0.5)
    cluster.processes[borrower_node_id].kill()
    cluster.processes[borrower_node_id].wait()


def overwrite_receipts(cluster, account_id, node_id, call_count, padding_length=50_000):
    def send_calls(slot):
        connection = cluster.open_connection(node_id)
        for count in range(call_count // 8):
            cluster.require_call(
                "putReceipt",
                {"accountId": account_id, "slot": slot, "count": count, "paddingLength": padding_length},
                connection=connection,
            )

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(send_calls, range(8)))
