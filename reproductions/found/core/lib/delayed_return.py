"""Scans a lendable table after another shard's deletion has been acknowledged, and before its return has arrived. Needs nftables."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from cluster import BASE_PORT, Cluster

OWNER_NODE_ID, BORROWER_NODE_ID = 0, 1


def list_dialing_ports(process, destination_node_id):
    """Returns the source ports of the connections from process to another node's peer port."""
    lines = subprocess.check_output(["ss", "-Htnp", f"dport = :{BASE_PORT + 2 * destination_node_id}"], text=True).splitlines()
    return [line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={process.pid}," in line]


def scan_after_deletion(release_directory, code, statement):
    """Stores a voucher with code, deploys statement as the row's constructor, and returns the reply to the scan."""
    with (
        Cluster(release_directory, node_count=2, shard_count=2, replica_count=1, application_source="VoucherApplication.java") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        account_id, shop_id = (
            cluster.find_partition_id("account", lambda shard_id: cluster.get_shard_status(shard_id)["leaderNodeId"] == node_id)
            for node_id in (OWNER_NODE_ID, BORROWER_NODE_ID)
        )
        owner, borrower = cluster.processes[OWNER_NODE_ID], cluster.processes[BORROWER_NODE_ID]
        arguments = {"homeId": shop_id, "accountId": account_id, "code": code}
        cluster.require_call("issueVoucher", arguments, BORROWER_NODE_ID)
        cluster.run_cli("deploy", cluster.build_jar("VoucherApplication.java", {"/*CONSTRUCTOR*/": statement}))
        cluster.require_call("deleteVoucher", {**arguments, "code": "absent"}, BORROWER_NODE_ID)
        cluster.call_function("listVouchers", {"accountId": account_id, "limit": 1}, OWNER_NODE_ID)

        # The pauses place a brief network partition between the grant and the return.
        owner.send_signal(signal.SIGSTOP)
        deletion = executor.submit(cluster.require_call, "deleteVoucher", arguments, BORROWER_NODE_ID)
        time.sleep(0.3)
        borrower.send_signal(signal.SIGSTOP)
        owner.send_signal(signal.SIGCONT)
        time.sleep(0.4)
        ports = ", ".join(list_dialing_ports(owner, BORROWER_NODE_ID) + list_dialing_ports(borrower, OWNER_NODE_ID))
        subprocess.run(
            [
                "nft",
                f"table ip faults {{ chain input {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}; }}",
            ]
        )
        try:
            borrower.send_signal(signal.SIGCONT)
            deletion.result(5)
            scan = executor.submit(cluster.call_function, "listVouchers", {"accountId": account_id, "limit": 1}, OWNER_NODE_ID)
            wait([scan], 1)
        finally:
            subprocess.run(["nft", "delete table ip faults"], check=True)
        return scan.result()
