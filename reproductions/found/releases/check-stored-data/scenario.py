"""Usage: scenario.py EARLIER_RELEASE RELEASE VERSION APPLICATION. Opens and restores what the earlier release has written."""

import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../archive/lib"))
import harness, ledger
from ledger import *

OLD, NEW, VERSION = HOTSHARD, sys.argv[2] + "/bin/hotshard", sys.argv[3]
# Small limits make the nodes write checkpoints, several log segments and result files.
STORAGE_SETTINGS = {"logSegmentBytes": 1 << 17, "minCheckpointIntervalBytes": 1 << 18, "resultMemoryBytes": 1 << 20}
ARCHIVE, problems = WORK_DIRECTORY + "/archive", []


def record_problems(label, found):
    log_message("FAIL:" if found else "pass:", label, found or "")
    problems.extend([label] if found else [])


def send_single_calls(cluster, calls):
    """Replaces ledger.send_batch, since release 0.1.0 has no batches."""
    results = {}
    try:
        url = random.choice(cluster.read_cluster_file()["nodes"])["httpUrl"]
        connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=12)
        for index, call in enumerate(calls):
            headers = {"Authorization": "Bearer " + cluster.token, "Idempotency-Key": call["requestId"]}
            connection.request("POST", "/v1/functions/" + call["function"], json.dumps(call["arguments"]), headers)
            body = json.loads(connection.getresponse().read())
            if "status" in body:
                results[index] = body
            elif body["error"] not in ("UNAVAILABLE", "OVERLOADED", "TIMEOUT"):
                record_problems("a call gets no final error", [call, body])
                results[index] = {"status": body["error"]}
        connection.close()
    except (OSError, ValueError, http.client.HTTPException):
        pass
    return results


def wait_until_healthy(cluster):
    assert wait_until(lambda: cluster.get_status()["healthy"], 60), cluster.run_command("status").stdout


def restart_all_nodes(cluster, command, signal_number):
    cluster.signal_nodes(signal_number)
    assert wait_until(lambda: not cluster.find_pids(), 40), "the nodes have not stopped"
    harness.HOTSHARD = command
    run_cli("local", "start", "--directory", cluster.directory)
    wait_until_healthy(cluster)


def upgrade_cluster(cluster):
    if VERSION != "0.4.0":
        return restart_all_nodes(cluster, NEW, signal.SIGTERM)
    harness.HOTSHARD = NEW
    for node_id in range(3):
        cluster.signal_nodes(signal.SIGTERM, node_id)
        assert wait_until(lambda: not cluster.find_pids(node_id), 40), f"{node_id=} has not stopped"
        cluster.start_node(node_id)
        assert wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60), cluster.get_status()


def write_backup(cluster, name):
    directory, start_s = f"{WORK_DIRECTORY}/{name}", time.time()
    cluster.run_command("backup", "--directory", directory)
    return directory, start_s, time.time()


def write_cut(name, time_ms):
    run_cli("backup", "--archive", ARCHIVE, "--time", format_time(time_ms), "--directory", f"{WORK_DIRECTORY}/{name}")
    return f"{WORK_DIRECTORY}/{name}", time_ms / 1000 - 0.002, time_ms / 1000 + 0.002


def restore_backup(directory):
    target = Cluster("target-" + os.path.basename(directory), base_port=7500, node_count=1, shard_count=2)
    target.run_command("restore", "--directory", directory)
    return target


def read_changes(cluster, *options):
    lines = parse_lines(cluster.run_command("changes", "entries", "accounts", "markers", "--exit-when-idle", *options).stdout)
    return [line for line in lines if line["type"] != "CURSOR"], lines[-1]["cursor"]


def check_feed(cluster, changes):
    for table in ("entries", "accounts", "markers"):
        rows_by_key = {json.dumps(change["key"]): change.get("row") for change in changes if change["table"] == table}
        actual = {json.dumps(row) for row in rows_by_key.values() if row}
        expected = {json.dumps(row) for row in cluster.export_table(table)}
        record_problems(f"the feed's copy of {table} has all {len(expected)} rows", list(actual ^ expected)[:3])


def check_ledger():
    # The second jar writes another padding, which shows that it still runs.
    jars = [build_jar(f"v{letter}", "Ledger", SOURCE.replace('"p".repeat', f'"{letter}".repeat')) for letter in "ab"]
    cluster = Cluster("source", application=jars[0], settings=STORAGE_SETTINGS)
    has_archive, backups = VERSION == "0.4.0", []
    worker = cluster.start_command("worker", "archive", "run", "--archive", ARCHIVE) if has_archive else None
    load = Load(cluster, thread_count=4, interval_s=0.02, max_delay_ms=25000)
    assert wait_until(lambda: len(load.acknowledgments) > 5000, 90), "the load is too slow"
    load.interval_s = 2
    cluster.run_command("isolate", "branch:1")
    cluster.run_command("deploy", jars[1])

    def check_cluster(label, target, start_s, end_s):
        """Waits for the scheduled calls, which must run once each."""

        def is_settled():
            return all(row["settlementCount"] for row in target.export_table("entries"))

        wait_until(is_settled, 40, 1)
        found, entries = load.check_snapshot(target.export_table, start_s, end_s, must_be_settled=True)
        record_problems(f"{label} has all {len(entries)} entries and their results", found + load.check_retries(target, list(entries)))
        return entries

    def check_deployed_jar(label, target):
        arguments = {"branchId": 1, "sequence": 1 << 40, "fromId": 1, "toId": 1, "delayMs": 0, "replacedSequence": 0, "paddingLength": 1}
        target.call_until_ok("transfer", arguments)
        rows = target.export_table("entries", "--partition", "branch:1")
        last = max(rows, key=lambda row: int(row["transactionId"]))
        record_problems(
            f"{label} runs the deployed jar, with a higher ID", last if (last["sequence"], last["padding"]) != (1 << 40, "b") else []
        )

    if VERSION != "0.1.0":
        backups.append(write_backup(cluster, "earlier-backup"))
    if has_archive:
        changes, cursor = read_changes(cluster, "--snapshot")
        cut_times_ms = [get_time_ms()]
        assert wait_until_archived(ARCHIVE, cut_times_ms[0], 60), read_log("worker")
        backups.append(write_cut("earlier-cut", cut_times_ms[0]))
    file_names = [name for _, _, names in os.walk(cluster.directory + "/node-0/data") for name in names]
    log_message("files of node 0:", dict(collections.Counter("".join(c for c in name if not c.isdigit())[-12:] for name in file_names)))
    upgrade_cluster(cluster)
    ledger.send_batch = send_batch
    if has_archive:
        cut_times_ms.append(get_time_ms() - 3000)
        record_problems("the worker of 0.4.0 runs beside upgraded nodes", read_log("worker") if worker.poll() is not None else [])
        worker.terminate()
        worker.wait(30)
        worker = cluster.start_command("worker", "archive", "run", "--archive", ARCHIVE)
    record_problems("results before the finalization", load.check_retries(cluster, list(load.acknowledgments)[::7]))
    cluster.run_command("upgrade", "finalize")
    load.max_delay_ms = 1000
    if VERSION == "0.1.0":
        backups.append(write_backup(cluster, "later-backup"))
    load.stop_threads()
    restart_all_nodes(cluster, NEW, signal.SIGKILL)
    check_cluster("the upgraded cluster", cluster, time.time(), time.time())
    if has_archive:
        check_feed(cluster, changes + read_changes(cluster, "--cursor", cursor)[0])
        end_ms = get_time_ms()
        status = wait_until_archived(ARCHIVE, end_ms, 60)
        assert status, read_log("worker")
        record_problems("the archive has no gap", status if len(status["restorableIntervals"]) != 1 else [])
        worker.kill()
        run_cli("archive", "status", "--archive", ARCHIVE, "--verify-all")
        for time_ms in cut_times_ms:
            directory, start_s, end_s = write_cut(f"cut-{time_ms}", time_ms)
            record_problems(f"cut at {time_ms=}", load.check_snapshot(lambda table: export_backup(directory, table), start_s, end_s)[0])
        backups.append(write_cut("later-cut", end_ms))
    check_deployed_jar("the upgraded cluster", cluster)
    cluster.kill_nodes()
    for directory, start_s, end_s in backups:
        target = restore_backup(directory)
        check_cluster(f"the restore of {os.path.basename(directory)}", target, start_s, end_s)
        check_deployed_jar("it", target)
        target.kill_nodes()


def check_ticketing():
    cluster, calls = Cluster("source", settings=STORAGE_SETTINGS), []

    def call_function(name, **arguments):
        request_id = create_request_id()
        calls.append((name, arguments, request_id, cluster.call_until_ok(name, arguments, request_id)))
        return calls[-1][-1]

    for event_id in range(4):
        call_function("createEvent", eventId=event_id, sections=[{"name": "floor", "rowCount": 50, "seatsPerRow": 50, "priceCents": 90}])
    holds, orders = [], []
    for fan_id in range(80):
        seats = {"eventId": fan_id % 4, "fanId": fan_id}
        call_function("depositFunds", fanId=fan_id, amountCents=5000)
        orders.append({"eventId": fan_id % 4, "orderId": call_function("purchaseSeats", **seats, quantity=2)["orderId"]})
        holds.append({**seats, "holdId": call_function("holdSeats", **seats, quantity=1)["holdId"]})
        call_function("transferFunds", fromFanId=fan_id, toFanId=fan_id // 2 + 1000, amountCents=7)
    for order in orders[:20]:
        call_function("refundOrder", **order)
    reads = [("getOrder", order) for order in orders] + [(name, {"fanId": i}) for i in range(80) for name in ("getWallet", "listOrders")]
    reads += [(name, {"eventId": event_id}) for event_id in range(4) for name in ("getAvailability", "getSeatMap")]
    calls += [(name, arguments, None, cluster.call_until_ok(name, arguments)) for name, arguments in reads]
    directory = write_backup(cluster, "earlier-backup")[0] if VERSION != "0.1.0" else None

    def check_calls(label, target):
        replies = [(call, target.call_until_ok(*call[:3])) for call in calls]
        record_problems(f"{label} repeats {len(calls)} results and reads", [pair for pair in replies if pair[0][3] != pair[1]][:2])

    def check_writes(label, target):
        for hold in holds[:20]:
            target.call_until_ok("checkoutHold", hold)
        for order in orders[20:40]:
            target.call_until_ok("refundOrder", order)
        totals = [
            sum(row[key] for row in target.export_table(table))
            for table, key in (("events", "revenueCents"), ("wallets", "refundableCents"))
        ]
        record_problems(f"{label} checks out old holds and refunds old orders", totals if totals != [40 * 180 + 20 * 90] * 2 else [])

    upgrade_cluster(cluster)
    check_calls("the upgraded cluster", cluster)
    cluster.run_command("upgrade", "finalize")
    restart_all_nodes(cluster, NEW, signal.SIGKILL)
    check_calls("the finalized cluster", cluster)
    check_writes("the finalized cluster", cluster)
    cluster.kill_nodes()
    if directory:
        target = restore_backup(directory)
        check_calls("the restored cluster", target)
        check_writes("the restored cluster", target)


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
ledger.send_batch = send_single_calls if VERSION == "0.1.0" else send_batch
{"ledger": check_ledger, "ticketing": check_ticketing}[sys.argv[4]]()
finish_test(bool(problems), f"version={VERSION} {problems=}")
