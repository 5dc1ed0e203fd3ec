"""An application whose tables must reconcile, a load generator, and a checker of snapshots."""

import collections, http.client, json, random, threading, time
from harness import *

SOURCE = """package app;
import io.hotshard.api.*;
import java.util.List;

public final class Ledger implements Application {
    public record Account(@PartitionId long accountId, long balance) {}
    public record Entry(@PartitionId long branchId, @Key long sequence, long fromId, long toId, long transactionId, int settlementCount,
            boolean isDelayed, long replacedSequence, String padding) {}
    public record Marker(@PartitionId long accountId, @Key long sequence, long branchId) {}
    public record Document(@PartitionId long branchId, @Key long documentId, String text) {}
    public record Transfer(long branchId, long sequence, long fromId, long toId, long delayMs, long replacedSequence, int paddingLength) {}
    public record Receipt(long transactionId, long balance) {}

    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final PartitionKind BRANCH = PartitionKind.define("branch");
    static final Table<Account> ACCOUNTS = Table.defineLendable(1, "accounts", ACCOUNT, Account.class);
    static final Table<Entry> ENTRIES = Table.define(2, "entries", BRANCH, Entry.class);
    static final Table<Marker> MARKERS = Table.defineLendable(3, "markers", ACCOUNT, Marker.class);
    static final Table<Document> DOCUMENTS = Table.define(4, "documents", BRANCH, Document.class);

    static long addBalance(TransactionContext context, long accountId, long amount) {
        Account account = context.get(ACCOUNTS, accountId);
        long balance = (account == null ? 0 : account.balance()) + amount;
        context.put(ACCOUNTS, new Account(accountId, balance));
        return balance;
    }

    static final TransactionFunction<Transfer, Receipt> SETTLE = TransactionFunction.define("settle", Transfer.class, Receipt.class)
            .homeIn(BRANCH, Transfer::branchId).makeInternal().writes((context, t) -> {
                Entry e = context.get(ENTRIES, t.branchId(), t.sequence());
                addBalance(context, t.fromId(), -t.sequence());
                addBalance(context, t.toId(), t.sequence());
                context.put(ENTRIES, new Entry(e.branchId(), e.sequence(), e.fromId(), e.toId(), e.transactionId(), e.settlementCount() + 1,
                        true, e.replacedSequence(), e.padding()));
                return Result.ok(new Receipt(0, 0));
            });

    static Result<Receipt> executeTransfer(TransactionContext context, Transfer t) {
        long balance = 0;
        if (t.delayMs() > 0) {
            context.schedule(context.getTimeMs() + t.delayMs(), SETTLE, t);
        } else {
            addBalance(context, t.fromId(), -t.sequence());
            balance = addBalance(context, t.toId(), t.sequence());
        }
        context.put(MARKERS, new Marker(t.toId(), t.sequence(), t.branchId()));
        if (t.replacedSequence() > 0) {
            context.delete(MARKERS, t.toId(), t.replacedSequence());
        }
        context.put(ENTRIES, new Entry(t.branchId(), t.sequence(), t.fromId(), t.toId(), context.getTransactionId(), t.delayMs() > 0 ? 0 : 1,
                t.delayMs() > 0, t.replacedSequence(), "p".repeat(t.paddingLength())));
        return Result.ok(new Receipt(context.getTransactionId(), balance));
    }

    static final TransactionFunction<Transfer, Receipt> TRANSFER = TransactionFunction.define("transfer", Transfer.class, Receipt.class)
            .homeIn(BRANCH, Transfer::branchId).writes(Ledger::executeTransfer);
    static final TransactionFunction<Transfer, Receipt> COMPUTED = TransactionFunction.define("computedTransfer", Transfer.class, Receipt.class)
            .homeIn(BRANCH, t -> Math.abs(t.branchId())).writes(Ledger::executeTransfer);

    public List<Table<?>> getTables() { return List.of(ACCOUNTS, ENTRIES, MARKERS, DOCUMENTS); }

    public List<TransactionFunction<?, ?>> getFunctions() { return List.of(TRANSFER, COMPUTED, SETTLE); }
}
"""


def log_message(*words):
    print(time.strftime("%T"), *words, flush=True)


def send_batch(cluster, calls):
    """Returns the results by index. A call without one has an unknown outcome."""
    results = {}
    try:
        url = random.choice(cluster.read_cluster_file()["nodes"])["httpUrl"]
        connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=12)
        connection.request("POST", "/v1/functions", json.dumps(calls), {"Authorization": "Bearer " + cluster.token})
        response = connection.getresponse()
        for line in response if response.status == 200 else []:
            body = json.loads(line)
            if "result" in body:
                results[body["index"]] = body["result"]
            elif body["error"]["error"] not in ("UNAVAILABLE", "OVERLOADED", "TIMEOUT"):
                log_message("ERROR", body, calls[body["index"]])
                results[body["index"]] = {"status": body["error"]["error"]}
        connection.close()
    except (OSError, ValueError, http.client.HTTPException):
        pass
    return results


class Load:
    def __init__(self, cluster, thread_count=4, interval_s=0.15, max_delay_ms=20000):
        self.cluster, self.interval_s, self.max_delay_ms = cluster, interval_s, max_delay_ms
        self.calls, self.acknowledgments, self.last_sequences = {}, {}, {}
        self.sequences = iter(range(1, 1 << 40))
        self.is_stopping = False
        self.threads = [threading.Thread(target=self.run_thread, daemon=True) for _ in range(thread_count)]
        for thread in self.threads:
            thread.start()

    def create_call(self):
        sequence, to_id = next(self.sequences), random.randrange(2000)
        arguments = {
            "branchId": random.randrange(40),
            "sequence": sequence,
            "fromId": random.randrange(2000),
            "toId": to_id,
            "delayMs": random.choice([0, 0, random.randrange(1, self.max_delay_ms)]),
            "replacedSequence": self.last_sequences.get(to_id, 0) if random.random() < 0.7 else 0,
            "paddingLength": random.choice([0, 0, 0, 100, 1000]),
        }
        call = {
            "function": random.choice(["transfer", "transfer", "computedTransfer"]),
            "requestId": create_request_id(),
            "arguments": arguments,
        }
        self.calls[sequence] = (time.time(), call)
        return call

    def run_thread(self):
        pending = []
        while pending or not self.is_stopping:
            while len(pending) < 32 and not self.is_stopping:
                pending.append(self.create_call())
            results = send_batch(self.cluster, pending)
            for index, result in results.items():
                arguments = pending[index]["arguments"]
                if result["status"] == "OK":
                    self.acknowledgments[arguments["sequence"]] = (time.time(), result)
                    self.last_sequences[arguments["toId"]] = arguments["sequence"]
            pending = [call for index, call in enumerate(pending) if index not in results]
            time.sleep(self.interval_s)

    def stop_threads(self):
        self.is_stopping = True
        for thread in self.threads:
            thread.join(60)

    def check_snapshot(self, export_table, start_s, end_s, must_be_settled=False):
        """Returns the problems and the entries. The snapshot must have all calls acknowledged before start_s, and none begun after end_s."""
        rows = export_table("entries")
        entries, problems = {row["sequence"]: row for row in rows}, []

        def report_items(name, items):
            items = list(items)
            if items:
                problems.append(f"{name}: count={len(items)} {items[:3]}")

        if len(rows) != len(entries):
            problems.append("duplicate entries")
        acknowledgments = dict(self.acknowledgments)
        report_items("missing", ((s, round(start_s - t, 3)) for s, (t, _) in acknowledgments.items() if t < start_s and s not in entries))
        report_items("late", ((s, round(self.calls[s][0] - end_s, 3)) for s in entries if self.calls[s][0] > end_s))
        report_items(
            "transactionId",
            (
                s
                for s, row in entries.items()
                if s in acknowledgments and int(acknowledgments[s][1]["transactionId"]) != int(row["transactionId"])
            ),
        )
        report_items("settlementCount", (s for s, row in entries.items() if not must_be_settled <= row["settlementCount"] <= 1))
        balances = collections.Counter()
        for s, row in entries.items():
            balances[row["fromId"]] -= s * row["settlementCount"]
            balances[row["toId"]] += s * row["settlementCount"]
        actual = {row["accountId"]: row["balance"] for row in export_table("accounts")}
        report_items("balance", ((a, balances[a], actual.get(a)) for a in {*balances, *actual} if balances[a] != actual.get(a, 0)))
        expected_markers = set(entries) - {row["replacedSequence"] for row in rows}
        report_items("marker", expected_markers ^ {row["sequence"] for row in export_table("markers")})
        return problems, entries

    def check_retries(self, cluster, sequences):
        calls, problems = [self.calls[s][1] for s in sequences if s in self.acknowledgments], []
        deadline = time.time() + 60
        while calls and time.time() < deadline:
            batch, calls = calls[:64], calls[64:]
            results = send_batch(cluster, batch)
            calls += [call for index, call in enumerate(batch) if index not in results]
            problems += [(batch[i], r) for i, r in results.items() if r != self.acknowledgments[batch[i]["arguments"]["sequence"]][1]]
        return [f"retry: count={len(problems)} unansweredCount={len(calls)} {problems[:2]}"] if problems or calls else []
