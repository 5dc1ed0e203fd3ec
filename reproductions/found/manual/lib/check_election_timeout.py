#!/usr/bin/env python3
"""Lowers electionTimeoutMs below the heartbeat interval while a shard's leader is cut from all but its followers, and counts elections.

CUT_DURATION_S sets how long the cut outlasts the change. The control does not change the setting.
"""

import http.client
import json
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/feed/lib"))
from cluster import Cluster, log_event, run_scenario

CUT_DURATION_S = float(os.environ.get("CUT_DURATION_S", 8))
# A cut node asks its peers for the settings after a few of these intervals.
POLL_INTERVAL_MS = 2000


def check_timeout(release, directory, is_control):
    with Cluster(
        release, directory, 5, {"electionTimeoutMs": 7000, "controlPollIntervalMs": POLL_INTERVAL_MS}, ["--shards", "5"]
    ) as cluster:

        def map_leaders():
            headers = {"Authorization": f"Bearer {cluster.admin_token}"}
            return {
                replica["shardId"]: (node_id, replica["replica"]["term"], replica["replica"]["membership"]["voterNodeIds"])
                for node_id in cluster.ports
                for replica in json.loads(cluster.send_request(node_id, "GET", "/v1/admin/status", headers=headers)[1])["shards"]
                if replica["serving"]
            }

        def has_setting(node_id):
            connection = http.client.HTTPConnection("127.0.0.1", cluster.ports[node_id] + 1, timeout=10)
            connection.request("GET", "/v1/admin/cluster-state", headers={"Authorization": f"Bearer {cluster.admin_token}"})
            return b"electionTimeoutMs" in connection.getresponse().read()

        time.sleep(8)
        leaders = map_leaders()
        controller_id = leaders[1_000_000][0]
        shard_id = next(shard_id for shard_id, leader in leaders.items() if controller_id not in leader[2])
        cluster.cut_links(set(cluster.ports) - set(leaders[shard_id][2]), [leaders[shard_id][0]])
        if not is_control:
            cluster.start_command("settings", "settings", "set", "electionTimeoutMs=600")
        deadline = time.monotonic() + 20
        while not is_control and not has_setting(controller_id) and time.monotonic() < deadline:
            time.sleep(0.05)
        for _ in range(int(CUT_DURATION_S * 2)):
            log_event(f"has_setting={[has_setting(node_id) for node_id in cluster.ports]}")
            time.sleep(0.5)
        cluster.heal_links()
        time.sleep(10)
        log_event(f"leaders={leaders}, later={map_leaders()}")
        if not is_control:
            log_event(cluster.read_log("settings"))
        election_count = map_leaders()[shard_id][1] - leaders[shard_id][1]
        return election_count > 0, f"shard_id={shard_id} had election_count={election_count}"


run_scenario(check_timeout)
