#!/usr/bin/env python3
"""Usage: check_hung_store.py RELEASE. Pauses MinIO under an active worker, a standby and a status command, which must all exit. Then checks for a gap."""

from minio import *
import bank

minio = start_minio()
cluster = Cluster("source", node_count=1, application=build_jar("v1", "Bank", bank.create_source()))
processes = {name: cluster.start_command(name, "archive", "run", *ARCHIVE_OPTIONS) for name in ("first", "second")}
assert wait_until(lambda: is_archived(get_time_ms() - 3000), 60), "the archive has not started"
processes["status"] = start_cli("status", "archive", "status", *ARCHIVE_OPTIONS, "--interval-ms", 2000)
time.sleep(6)
minio.send_signal(signal.SIGSTOP)
start_s, exits = time.time(), {}
while len(exits) < 3 and time.time() - start_s < 180:
    cluster.call_until_ok("addCredit", {"accountId": 1, "amountCents": 100})
    exits.update(
        {
            name: (process.poll(), round(time.time() - start_s))
            for name, process in processes.items()
            if name not in exits and process.poll() is not None
        }
    )
    time.sleep(1)
minio.send_signal(signal.SIGCONT)
cluster.start_command("third", "archive", "run", *ARCHIVE_OPTIONS)
has_resumed = wait_until(lambda: is_archived(get_time_ms() - 3000), 60)
print(*(read_log(name)[-500:] for name in processes), run_cli("archive", "status", *ARCHIVE_OPTIONS).stdout, sep="\n")
finish_test(len(exits) < 3 or not has_resumed, f"exit codes and seconds: {exits}")
