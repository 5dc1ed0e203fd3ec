"""An nginx in front of a local cluster, and a project that has the TypeScript client."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from cluster import is_port_open, require_condition

PROXY_URL = "http://127.0.0.1:8080"
CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
error_log stderr;
events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream nodes { server 127.0.0.1:7401; server 127.0.0.1:7403 backup; server 127.0.0.1:7405 backup; }
  server {
    listen 127.0.0.1:8080;
    location / { proxy_pass http://nodes; DIRECTIVES }
  }
}
"""


def start_nginx(cluster, directives):
    """Sends requests to node 0, or while that is down to nodes 1 and 2."""
    (cluster.directory / "nginx.conf").write_text(CONFIGURATION.replace("DIRECTIVES", directives))
    cluster.start_process("nginx", ["nginx", "-e", "stderr", "-p", cluster.directory, "-c", "nginx.conf"])
    require_condition("nginx listened", lambda: is_port_open(8080), 10)


def install_typescript_client(cluster):
    """Unpacks TYPESCRIPT_PACKAGE, and copies its dependencies from CHECKOUT."""
    module_directory = cluster.directory / "node_modules"
    subprocess.run(["tar", "xzf", os.environ["TYPESCRIPT_PACKAGE"]], cwd=cluster.directory, check=True)
    (module_directory / "@hotshard").mkdir(parents=True)
    (cluster.directory / "package").rename(module_directory / "@hotshard/client")
    for name in json.loads((module_directory / "@hotshard/client/package.json").read_text())["dependencies"]:
        shutil.copytree(Path(os.environ["CHECKOUT"]) / "node_modules" / name, module_directory / name)
