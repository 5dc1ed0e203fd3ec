"""Usage: check_import.py RELEASE_DIRECTORY    Imports long lines, and repeated keys over large stored rows."""

import base64
import json
import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "known/conformance/lib"))
from cluster import Cluster, log_event, run_scenario

MIB = 1 << 20


def check_scenario(release_directory, _):
    with Cluster(release_directory) as cluster:
        cluster.start_cluster(1, "--application", cluster.build_application(Path(__file__).with_name("Layouts.java")))
        expected_images, violations = {}, []

        def format_line(layout_id, image_bytes, line_bytes=0):
            expected_images[layout_id] = image = base64.b64encode(random.randbytes(image_bytes)).decode()
            text = json.dumps({"venueId": layout_id % 3, "layoutId": layout_id, "seats": [], "image": image})
            return text[:-1].ljust(line_bytes - 2) + "}\n"

        def check_import(name, text, expected_error=None):
            result = cluster.run_cli("import", "layouts", "-", "--on-conflict", "replace", input=text)
            log_event(f"{name}: {result.stdout.strip()} {result.stderr.strip()[-120:]}")
            images = {row["layoutId"]: row["image"] for row in map(json.loads, cluster.require_cli("export", "layouts").splitlines())}
            if images != expected_images or (expected_error not in result.stderr if expected_error else result.returncode != 0):
                violations.append(name)

        line_sizes = [2 * MIB, 2 * MIB + 1, 2 * MIB - 1, 4 * MIB, 0, 0, 64 * MIB, 0, 33 * MIB, 40 * MIB, 0, 3 * MIB, 2 * MIB]
        check_import("long lines", "".join(format_line(index % 7, 9, size) for index, size in enumerate(line_sizes))[:-1])
        text = "".join(format_line(index, 9, size) for index, size in enumerate([0, 5 * MIB, 0, 9 * MIB]))
        check_import("invalid line", text + "{}\n", "line 5")
        check_import("oversized line", format_line(1, 9, 3 * MIB) + "{" + " " * 64 * MIB + "}\n", "line 2")
        check_import("large rows", "".join(format_line(index, 40_000) for index in range(900)))
        check_import("repeated keys", "".join(format_line(random.randrange(1200), random.choice([3] * 20 + [50_000])) for _ in range(9000)))
        return bool(violations), f"{violations=}"


run_scenario(check_scenario)
