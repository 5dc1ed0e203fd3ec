"""Helpers for WaitlistApplication.java."""

import json

SOURCE_NAME = "WaitlistApplication.java"
VERSION_2_REPLACEMENTS = {
    "/* appended field */": ", @Since(2) String email",
    "/* appended value */": ", request.email()",
    "new Version(1)": "new Version(2)",
}


def create_request(room_id, guest_count=0, email="", home_id=None):
    return {"homeId": room_id if home_id is None else home_id, "roomId": room_id, "guestCount": guest_count, "email": email}


def export_rows(cluster, table_name):
    return [json.loads(line) for line in cluster.run_cli("export", table_name).stdout.splitlines()]
