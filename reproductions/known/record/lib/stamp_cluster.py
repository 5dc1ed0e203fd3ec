"""Five nodes that run StampApplication, and the calls and commands of the scripts about deploys."""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path

from local_cluster import LocalCluster, NoVerdict

ITEM = {"itemId": 1}


def build_jar(release_directory, output_directory, variant):
    jdk_directory = Path(subprocess.check_output([release_directory / "scripts/find-jdk"], text=True).strip())
    class_directory = output_directory / f"classes-{variant}"
    (class_directory / "META-INF/services").mkdir(parents=True)
    (class_directory / "META-INF/services/io.hotshard.api.Application").write_text("stamps.StampApplication\n")
    source_file = output_directory / "StampApplication.java"
    source_file.write_text(Path(__file__).with_name(source_file.name).read_text().replace("VARIANT = 1;", f"VARIANT = {variant};"))
    subprocess.run(
        [
            jdk_directory / "bin/javac",
            "-J-XX:TieredStopAtLevel=1",
            "-J-XX:-UsePerfData",
            "-proc:none",
            "-cp",
            f"{release_directory}/lib/*",
            "-d",
            class_directory,
            source_file,
        ],
        check=True,
    )
    subprocess.run(
        [jdk_directory / "bin/jar", "-J-XX:-UsePerfData", "cf", output_directory / f"variant-{variant}.jar", "-C", class_directory, "."],
        check=True,
    )
    return output_directory / f"variant-{variant}.jar"


@contextlib.contextmanager
def start_stamp_cluster(release_directory):
    """Yields the cluster with variant 1, the jar of variant 2, and two nodes that are a majority of the shard of ITEM but not of the directory."""
    with tempfile.TemporaryDirectory() as directory:
        first_jar, second_jar = (build_jar(release_directory, Path(directory), variant) for variant in (1, 2))
        with LocalCluster(release_directory, 5, ["--shards", 1, "--application", first_jar]) as cluster:
            status = json.loads(cluster.run_cli("status", "--json").stdout)
            node_ids = [
                replica["nodeId"] for replica in status["shards"][0]["replicas"] if replica["nodeId"] != status["directory"]["leaderNodeId"]
            ]
            node_ids.sort(key=lambda node_id: node_id != status["shards"][0]["leaderNodeId"])
            yield cluster, second_jar, node_ids[:2]


def run_until_success(cluster, *arguments):
    for _ in range(3):
        if (result := cluster.run_cli(*arguments)).returncode == 0:
            return result
    raise NoVerdict(f"{arguments} failed: {result.stderr}")
