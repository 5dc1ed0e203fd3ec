"""A MinIO server on the loopback interface, with dummy credentials."""

import urllib.request
from harness import *

MINIO_DIRECTORY = WORK_DIRECTORY + "/minio"
ARCHIVE_DIRECTORY = MINIO_DIRECTORY + "/backups/prod"
ARCHIVE_OPTIONS = ["--archive", "s3://backups/prod", "--s3-endpoint", "http://127.0.0.1:9000"]
os.environ.update(
    AWS_ACCESS_KEY_ID="dummy-key",
    AWS_SECRET_ACCESS_KEY="dummy-secret",
    AWS_REGION="us-east-1",
    AWS_EC2_METADATA_DISABLED="true",
    MINIO_ROOT_USER="dummy-key",
    MINIO_ROOT_PASSWORD="dummy-secret",
    MINIO_UPDATE="off",
    MINIO_BROWSER="off",
)
os.environ.pop("AWS_SESSION_TOKEN", None)


def is_minio_ready():
    try:
        return urllib.request.urlopen("http://127.0.0.1:9000/minio/health/cluster", timeout=2).status == 200
    except OSError:
        return False


def start_minio():
    os.makedirs(MINIO_DIRECTORY + "/backups", exist_ok=True)
    process = subprocess.Popen(
        ["minio", "server", "--address", "127.0.0.1:9000", "--certs-dir", WORK_DIRECTORY + "/certificates", MINIO_DIRECTORY],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    started_processes.append(process)
    assert wait_until(is_minio_ready, 60), "MinIO has not started"
    return process


def is_archived(time_ms):
    result = run_cli("archive", "status", *ARCHIVE_OPTIONS, "--json", check=False)
    intervals = json.loads(result.stdout)["restorableIntervals"] if result.returncode == 0 else []
    return bool(intervals) and int(intervals[-1]["endMs"]) >= time_ms


def read_archive_metrics(cluster):
    """Returns the greatest hotshard_archive_timestamp_seconds of each label set."""
    values = {}
    for node in cluster.read_cluster_file()["nodes"]:
        for line in urllib.request.urlopen(node["httpUrl"] + "/metrics").read().decode().splitlines():
            if line.startswith("hotshard_archive_timestamp_seconds"):
                name, value = line.rsplit(" ", 1)
                values[name] = max(values.get(name, 0), float(value))
    return values
