"""A MinIO server on the loopback interface, and a TCP proxy in front of it."""

import socket
import threading

from cluster import require_condition, send_request

MINIO_PORT = 9000
PROXY_PORT = 9100


def start_minio(cluster):
    """Creates the bucket "backups", and adds dummy credentials to cluster.environment."""
    cluster.environment.update(
        AWS_ACCESS_KEY_ID="dummy-key",
        AWS_SECRET_ACCESS_KEY="dummy-secret",
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
        MINIO_ROOT_USER="dummy-key",
        MINIO_ROOT_PASSWORD="dummy-secret",
        MINIO_UPDATE="off",
        MINIO_BROWSER="off",
    )
    cluster.environment.pop("AWS_SESSION_TOKEN", None)
    (cluster.directory / "minio/backups").mkdir(parents=True)
    process = cluster.start_process(
        "minio",
        [
            "minio",
            "server",
            "--address",
            f"127.0.0.1:{MINIO_PORT}",
            "--certs-dir",
            cluster.directory / "minio-certificates",
            cluster.directory / "minio",
        ],
    )
    require_condition("MinIO was ready", lambda: send_request(MINIO_PORT, "GET", "/minio/health/cluster")[0] == 200, 60)
    return process


class StallingProxy:
    """Forwards all connections to MinIO. Once armed, it stops reading one connection within a large upload, and leaves it open."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
        self.lock = threading.Lock()
        self.path_fragment = None
        self.min_content_bytes = 0
        self.matched_request = None
        self.is_stalling = True
        self.stalled_sockets = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", MINIO_PORT))
            for source, destination in ((client, server), (server, client)):
                threading.Thread(target=self.copy_bytes, args=(source, destination), daemon=True).start()

    def match_request(self, data):
        lines = data.partition(b"\r\n\r\n")[0].decode("latin-1").lower().split("\r\n")
        content_bytes = next((int(line.split(":")[1]) for line in lines if line.startswith("content-length:")), 0)
        with self.lock:
            if (
                self.path_fragment
                and not self.matched_request
                and self.path_fragment in lines[0]
                and content_bytes >= self.min_content_bytes
            ):
                self.matched_request = f"{lines[0].split()[1]} with content_bytes={content_bytes}"
                return True
        return False

    def copy_bytes(self, source, destination):
        remaining_bytes = None
        try:
            while data := source.recv(65536):
                if data.startswith(b"PUT /") and self.match_request(data) and self.is_stalling:
                    remaining_bytes = 100_000
                if remaining_bytes is not None and (remaining_bytes := remaining_bytes - len(data)) < 0:
                    self.stalled_sockets += [source, destination]
                    return
                destination.sendall(data)
            if destination not in self.stalled_sockets:
                destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass
