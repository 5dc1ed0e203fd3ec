"""A PostgreSQL server on the loopback interface. initdb, postgres and psql must be on PATH."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster import require_condition

JDBC_URL = "jdbc:postgresql://127.0.0.1:5432/postgres?user=tester"
PSQL = ["psql", "-X", "-h", "127.0.0.1", "-U", "tester", "-d", "postgres", "-v", "ON_ERROR_STOP=1", "-At"]


def start_postgresql(cluster):
    data_directory = cluster.directory / "postgresql"
    data_directory.mkdir()
    cluster.directory.chmod(0o711)
    shutil.chown(data_directory, "postgres")
    as_owner = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
    subprocess.run(
        [*as_owner, "initdb", "--no-sync", "--auth=trust", "--username=tester", "--encoding=UTF8", "--no-locale", data_directory],
        check=True,
        capture_output=True,
        cwd=data_directory,
    )
    cluster.start_process("postgresql", [*as_owner, "postgres", "-F", "-D", data_directory, "-k", data_directory, "-h", "127.0.0.1"])
    require_condition("PostgreSQL was ready", lambda: subprocess.run([*PSQL, "-c", "SELECT 1"], capture_output=True).returncode == 0, 30)


def run_sql(statement):
    """Returns the output as bytes."""
    return subprocess.run([*PSQL, "-c", statement], check=True, stdout=subprocess.PIPE).stdout


def start_order_sync(cluster, log_name, mail_url):
    """Runs examples/order-sync as its README does, with the JDBC driver of POSTGRESQL_JAR or of the local Maven repository."""
    driver_jar = os.environ.get("POSTGRESQL_JAR") or max((Path.home() / ".m2/repository/org/postgresql/postgresql").glob("*/*[0-9].jar"))
    example = cluster.release_directory / "examples/order-sync"
    return cluster.start_process(
        log_name,
        [
            cluster.jdk_directory / "bin/java",
            "-cp",
            f"{cluster.release_directory}/lib/*:{driver_jar}",
            example / "OrderSync.java",
            cluster.cluster_file,
            example / "schema.sql",
            JDBC_URL,
            mail_url,
        ],
    )
