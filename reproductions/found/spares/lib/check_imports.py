"""Usage: check_imports.py RELEASE_DIRECTORY. Imports replace and skip rows that lack many nested columns, in both directions."""

import json
import sys
from pathlib import Path

FOUND_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(FOUND_DIRECTORY / "outcomes/lib"))
from cluster import Cluster, run_scenario

SOURCE_PATH = FOUND_DIRECTORY / "imports/lib/BasketApplication.java"
COLUMN_COUNT = 12


def check_imports(release_directory, _):
    failures = []
    with Cluster(release_directory, node_count=1, shard_count=1, replica_count=1, application_source=SOURCE_PATH) as cluster:
        old_jar = cluster.build_jar(SOURCE_PATH, {})
        path = cluster.directory / "baskets.jsonl"

        def import_rows(row_count, item_count, revision, item, *options):
            rows = [{"userId": item_count << 20 | index, "revision": revision, "items": [item] * item_count} for index in range(row_count)]
            path.write_text("".join(json.dumps(row) + "\n" for row in rows))
            result = cluster.run_cli("import", "baskets", path, *options, check=False)
            cluster.log_event(f"{item_count=} {revision=} {options[:2]}: {result.stdout.strip() or result.stderr.splitlines()[-2:]}")
            if result.returncode != 0:
                failures.append((item_count, revision))

        sizes = [(3000, 40), (20, 2000)]
        for size in sizes:
            import_rows(*size, 1, {"quantity": 1})
        fields = "".join(f", @Since({index + 1}) int field{index}" for index in range(COLUMN_COUNT))
        cluster.run_cli("deploy", cluster.build_jar(SOURCE_PATH, {"/* ITEM_FIELD */": fields}))
        for size in sizes:
            import_rows(*size, 2, {"quantity": 1}, "--on-conflict", "skip", "--application", old_jar)
            import_rows(*size, 3, {"quantity": 1}, "--on-conflict", "replace", "--application", old_jar)
    return not failures, f"{failures=}"


run_scenario(check_imports)
