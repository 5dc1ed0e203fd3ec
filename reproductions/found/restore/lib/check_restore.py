#!/usr/bin/env python3
"""Usage: check_restore.py RELEASE [--faults] [--short-retention]. Compares restores and exports with a model of each client's calls."""

import sys, threading, concurrent.futures
from harness import *

SOURCE = """package app;
import io.hotshard.api.*;
import java.util.*;
public final class Cells implements Application {
    public record Actor(@PartitionId long actorId, long sequence) {}
    public record Cell(@PartitionId long partitionId, @Key long key, String text) {}
    public record Timer(@PartitionId long actorId, @Key long key, ScheduledCall call) {}
    public record Firing(@PartitionId long actorId, @Key long sequence, long count) {}
    public record Write(long partitionId, long key, int length) {}
    public record Step(long actorId, long sequence, List<Write> writes, long timeMs, long cancelledSequence) {}
    public record Fire(long actorId, long sequence) {}
    public record Receipt(long sequence, long transactionId) {}
    static final PartitionKind KIND = PartitionKind.define("p");
    static final Table<Actor> ACTORS = Table.define(1, "actors", KIND, Actor.class);
    static final Table<Cell> CELLS = Table.defineLendable(2, "cells", KIND, Cell.class);
    static final Table<Timer> TIMERS = Table.define(3, "timers", KIND, Timer.class);
    static final Table<Firing> FIRINGS = Table.define(4, "firings", KIND, Firing.class);
    static final TransactionFunction<Fire, Receipt> FIRE = TransactionFunction.define("fire", Fire.class, Receipt.class).homeIn(KIND, Fire::actorId)
        .writes((c, a) -> { Firing f = c.get(FIRINGS, a.actorId(), a.sequence());
            c.put(FIRINGS, new Firing(a.actorId(), a.sequence(), f == null ? 1 : f.count() + 1)); return Result.ok(new Receipt(0, 0)); });
    static final TransactionFunction<Step, Receipt> STEP = TransactionFunction.define("step", Step.class, Receipt.class).homeIn(KIND, Step::actorId)
        .writes((c, a) -> {
            for (Write w : a.writes()) c.prefetch(CELLS, w.partitionId(), w.key());
            for (Write w : a.writes()) {
                c.get(CELLS, w.partitionId(), w.key());
                if (w.length() < 0) c.delete(CELLS, w.partitionId(), w.key());
                else c.put(CELLS, new Cell(w.partitionId(), w.key(), (a.sequence() + ",").repeat(w.length()).substring(0, w.length())));
            }
            c.put(ACTORS, new Actor(a.actorId(), a.sequence()));
            if (a.timeMs() > 0) c.put(TIMERS, new Timer(a.actorId(), a.sequence(), c.schedule(a.timeMs(), FIRE, new Fire(a.actorId(), a.sequence()))));
            Timer t = c.get(TIMERS, a.actorId(), a.cancelledSequence());
            if (t != null) { c.cancel(t.call()); c.delete(TIMERS, a.actorId(), a.cancelledSequence()); }
            return Result.ok(new Receipt(a.sequence(), c.getTransactionId()));
        });
    public List<Table<?>> getTables() { return List.of(ACTORS, CELLS, TIMERS, FIRINGS); }
    public List<TransactionFunction<?, ?>> getFunctions() { return List.of(STEP, FIRE); }
}
"""
HAS_FAULTS, HAS_SHORT_RETENTION = "--faults" in sys.argv, "--short-retention" in sys.argv
START_MS, ACTOR_COUNT = get_time_ms(), 8


def log_message(*words):
    print(f"[{(get_time_ms() - START_MS) / 1000:.0f}]", *words, flush=True)


source = Cluster(
    "source", application=build_jar("v1", "Cells", SOURCE), settings={"resultRetentionMs": 15000} if HAS_SHORT_RETENTION else {}
)
archive = WORK_DIRECTORY + "/archive"
source.run_command("function", "pause", "fire")
histories, is_stopped, errors = {actor: [] for actor in range(ACTOR_COUNT)}, False, []


def run_actor(actor):
    history = histories[actor]
    while not is_stopped:
        sequence = len(history) + 1
        writes = [
            {
                "partitionId": random.randrange(16),
                "key": actor * 1000 + random.choice([random.randrange(3), random.randrange(150)]),
                "length": random.choice(
                    [
                        -1,
                        -1,
                        0,
                        8,
                        random.randrange(102, 112),
                        random.randrange(300),
                        2 ** random.randrange(7, 13) + random.randrange(-24, 3),
                        random.randrange(9000),
                    ]
                ),
            }
            for _ in range(6)
        ]
        arguments = {
            "actorId": actor,
            "sequence": sequence,
            "writes": writes,
            "timeMs": random.choice([0, START_MS, START_MS + sequence]),
            "cancelledSequence": max(0, sequence - random.randrange(30)),
        }
        entry = {"arguments": arguments, "id": create_request_id()}
        history.append(entry)
        while "body" not in entry:
            try:
                entry["body"] = source.call_until_ok("step", arguments, entry["id"])
            except RuntimeError as error:
                log_message("actor stops", error)
                return
            except Exception:
                time.sleep(0.2)
        entry["endMs"] = get_time_ms()
        time.sleep(0.02)


def run_moves():
    while not is_stopped:
        partition = f"p:{random.randrange(12)}"
        for options in ([], ["--undo"]):
            log_message("isolate", partition, options, source.run_command("isolate", partition, *options, check=False).returncode)
            if is_stopped:
                return


def run_faults():
    while not is_stopped:
        time.sleep(6)
        node = random.choice([1, 2])
        source.kill_nodes(node)
        time.sleep(2)
        source.start_node(node)
        log_message("restarted", node)


threads = (
    [threading.Thread(target=run_actor, args=(actor,), daemon=True) for actor in histories]
    + [threading.Thread(target=run_moves, daemon=True)]
    + ([threading.Thread(target=run_faults, daemon=True)] if HAS_FAULTS else [])
)
[thread.start() for thread in threads]
time.sleep(3)
worker = source.start_command("worker", "archive", "run", "--archive", archive)
backups = []
for index in range(3):
    time.sleep(5)
    time_ms = get_time_ms()
    source.run_command("backup", "--directory", f"{WORK_DIRECTORY}/backup{index}")
    backups.append((f"{WORK_DIRECTORY}/backup{index}", time_ms))
time.sleep(3)
is_stopped = True
[thread.join() for thread in threads]
status = wait_until_archived(archive, get_time_ms(), 40)
log_message(status["restorableIntervals"], sum(map(len, histories.values())), "calls")
worker.kill()
source.kill_nodes()
for index, time_ms in enumerate([backups[1][1] + 1234, backups[2][1] + 1500]):
    result = run_cli(
        "backup", "--archive", archive, "--directory", f"{WORK_DIRECTORY}/cut{index}", "--time", format_time(time_ms), check=False
    )
    if result.returncode:
        log_message(result.stderr)
    else:
        backups.append((f"{WORK_DIRECTORY}/cut{index}", time_ms))


def check_equal(label, expected, actual):
    if expected != actual:
        errors.append(label)
        log_message(
            "MISMATCH",
            label,
            len(expected),
            len(actual),
            str(
                [
                    (key, str(expected.get(key))[:20], str(actual.get(key))[:20])
                    for key in {*expected, *actual}
                    if expected.get(key) != actual.get(key)
                ][:5]
            ),
        )


def check_rows(label, export_rows, time_ms):
    sequences = {int(row["actorId"]): int(row["sequence"]) for row in export_rows("actors")}
    cells, timers, entries = {}, {}, []
    for actor, history in histories.items():
        count = sequences.get(actor, 0)
        if any(entry.get("endMs", 1e18) < time_ms for entry in history[count:]):
            errors.append(label + " lacks calls")
        for entry in history[:count]:
            entries.append(entry)
            arguments = entry["arguments"]
            for write in arguments["writes"]:
                key = write["partitionId"], write["key"]
                if write["length"] < 0:
                    cells.pop(key, None)
                else:
                    cells[key] = (f"{arguments['sequence']}," * write["length"])[: write["length"]]
            if arguments["timeMs"]:
                timers[actor, arguments["sequence"]] = 1
            timers.pop((actor, arguments["cancelledSequence"]), None)
    rows = export_rows("cells")
    check_equal(label + " cells", cells, {(int(row["partitionId"]), int(row["key"])): row["text"] for row in rows})
    if len(rows) != len(cells):
        errors.append(label + " row count")
    log_message(label, len(rows), "rows", len(entries), "calls", len(timers), "timers")
    return sequences, timers, entries


for index, (directory, time_ms) in enumerate(backups):
    exported = check_rows("export " + directory[-7:], lambda table: export_backup(directory, table), time_ms)
    if index == 0:
        continue
    node_count, shard_count, slice_count = [(1, 2, 2), (3, 3, 1), (4, 4, 3), (1, 3, 1)][index - 1]
    target = Cluster(
        f"target{index}",
        base_port=7500 + 100 * index,
        node_count=node_count,
        shard_count=shard_count,
        settings={"rowMemoryBytes": 64 << 20} if node_count == 4 else {},
    )

    def run_slice(slice_index):
        command = ["restore", "--directory", directory] + (["--slice", f"{slice_index}/{slice_count}"] if slice_count > 1 else [])
        for attempt in range(2):
            name = f"restore-{index}-{slice_index}-{attempt}"
            process = target.start_command(name, *command)
            wait_until(lambda: "Loading" in read_log(name) or process.poll() is not None, 100, 0.01)
            time.sleep(random.random() * 0.2)
            if HAS_FAULTS and node_count > 1 and slice_index == attempt == 0:
                target.kill_nodes(1)
                threading.Thread(target=target.start_node, args=(1,)).start()
            process.kill()
            log_message(name, process.wait(), repr(read_log(name)[-200:]))
        result = target.run_command(*command, check=False)
        log_message("restore", slice_index, result.returncode, result.stdout.strip(), repr(result.stderr[-300:]))

    list(concurrent.futures.ThreadPoolExecutor(3).map(run_slice, range(slice_count)))
    sequences, timers, entries = check_rows(f"target{index}", target.export_table, time_ms)
    check_equal("sequences", exported[0], sequences)

    def retry_call(entry):
        for _ in range(20):
            body = target.call_function("step", entry["arguments"], entry["id"])
            if "UNAVAILABLE" not in str(body):
                break
            time.sleep(0.3)
        return "expired" if "REQUEST_EXPIRED" in str(body) else "equal" if body == entry.get("body", body) else f"{body} != {entry['body']}"

    outcomes = list(concurrent.futures.ThreadPoolExecutor(8).map(retry_call, entries))
    wrong = [outcome for outcome in outcomes if outcome != "equal" and not (HAS_SHORT_RETENTION and outcome == "expired")]
    log_message("results equal", outcomes.count("equal"), "expired", outcomes.count("expired"), "wrong", len(wrong), wrong[:2])
    errors += wrong[:1]
    if target.export_table("firings"):
        errors.append("a paused function ran")
    target.run_command("function", "resume", "fire")

    def read_firings():
        return {(int(row["actorId"]), int(row["sequence"])): int(row["count"]) for row in target.export_table("firings")}

    wait_until(lambda: read_firings() == timers, 15)
    check_equal(f"target{index} firings", timers, read_firings())
    target.kill_nodes()
finish_test(bool(errors), str(errors))
