"""Usage: check_partial_takeover.py RELEASE_DIRECTORY. One of five replicas is down, and the leader's link to another is cut.

A follower must take over once, and the shard must then survive a crash of its former leader.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/onsale/lib"))
from cluster import Cluster, log_event, run_check


def check_takeover(release, _):
    with Cluster(
        release, 5, shard_count=1, settings={"electionTimeoutMs": 400}, init_options=["--replicas", "5"], has_zones=False
    ) as cluster:
        leader_id = cluster.find_leader_id(0)
        stopped_id, cut_id, *other_ids = [node_id for node_id in cluster.node_ids if node_id != leader_id]
        cluster.stop_nodes(stopped_id)
        cluster.cut_links([leader_id], [cut_id])
        leader_ids, failure_count = [leader_id], 0
        deadline_s = time.monotonic() + 75
        while time.monotonic() < deadline_s:
            arguments = {"eventId": 1, "fanId": 0, "token": -time.time_ns() // 1000, "contentBytes": 10}
            failure_count += cluster.call_function(other_ids[0], "purchaseTicket", arguments).get("status") != "OK"
            if (current_id := cluster.find_leader_id(0)) not in (None, leader_ids[-1]):
                log_event(f"{current_id=} leads")
                leader_ids.append(current_id)
            time.sleep(0.3)
        cluster.stop_nodes(leader_id)
        reply = cluster.call_function(other_ids[0], "purchaseTicket", {**arguments, "token": -1})
        return len(leader_ids) != 2 or failure_count > 0 or reply.get("status") != "OK", f"{leader_ids=} {failure_count=} {reply=}"


run_check(check_takeover)
