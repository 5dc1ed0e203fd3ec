package io.hotshard.bench.audit;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.history.Violations.Kind;
import io.hotshard.bench.measurement.Report.AuditCounts;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.HistorySize;
import io.hotshard.bench.workload.Operation;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.Tables;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks a finished run, or one scope of it: the answers against each other, and against the exported tables. */
public final class Audit {
    /** Holds expire within 200 ms of their time; the rest allows for the difference between wall clocks. */
    private static final Duration EXPIRY_WAIT = Duration.ofMillis(500);

    private final Dataset dataset;
    private final AuditScope scope;
    private final History history;
    private final Violations violations;
    private final Ledger ledger;
    private final StateAudit state;

    /** Checks the answers against each other, which needs no cluster. */
    public Audit(Dataset dataset, AuditScope scope, History history, Violations violations) {
        this.dataset = dataset;
        this.scope = scope;
        this.history = history;
        this.violations = violations;
        ledger = new Ledger(dataset, scope, history, violations);
        ledger.streamEventIndexes()
                .parallel()
                .forEach(index -> new SeatAudit(ledger, index).auditCalls(ledger.getCallIndexes(index)));
        state = new StateAudit(ledger, new WalletAudit(ledger).auditWallets());
    }

    /** Checks the tables, after the {@link RetryAudit} of every generator's calls. Returns what it has checked. */
    public AuditCounts auditCluster(HotshardClient client, long startWallMs) throws InterruptedException {
        endRemainingHolds(
                client, new TicketingCalls(dataset, startWallMs, violations), System.currentTimeMillis() - startWallMs);
        HistorySize historySize = dataset.getWorkload().history();
        auditTables(historySize.isEnabled() || !scope.isWhole() ? selectRunPartitions(client) : client::exportTable);
        if (historySize.isEnabled() && scope.auditorIndex() == 0) {
            new HistoryAudit(client, historySize.createSales(), violations).auditSample();
        }
        return new AuditCounts(
                0,
                state.getOrderCount(),
                ledger.streamFanIndexes().count(),
                0,
                streamHotEventIndexes().mapToLong(state::getSoldSeatCount).sum());
    }

    private IntStream streamHotEventIndexes() {
        return IntStream.range(0, dataset.getHotEventCount()).filter(scope::includesEvent);
    }

    private TableSource selectRunPartitions(HotshardClient client) {
        return new TableSource() {
            @Override
            public <R extends Record> void exportTable(Table<R> table, Consumer<? super R> consumer) {
                LongStream partitionIds = table.getPartitionKind().equals(Tables.FAN)
                        ? ledger.streamFanIndexes().mapToLong(dataset::getFanId)
                        : ledger.streamEventIndexes().mapToLong(dataset::getEventId);
                client.exportPartitions(table, partitionIds, consumer);
            }
        };
    }

    void auditTables(TableSource tables) {
        state.auditTables(tables);
        for (int index : streamHotEventIndexes().toArray()) {
            if (dataset.getWorkload().expectSellOut() && state.getSoldSeatCount(index) != dataset.getSeatCount(index)) {
                violations.addViolation(
                        Kind.NOT_SOLD_OUT,
                        "eventId=" + dataset.getEventId(index) + " sold " + state.getSoldSeatCount(index) + " of "
                                + dataset.getSeatCount(index) + " seats");
            }
        }
    }

    /** The exports are not one snapshot, so no hold may expire during them. Expired holds must vanish unaided. */
    private void endRemainingHolds(HotshardClient client, TicketingCalls calls, long nowMs)
            throws InterruptedException {
        CallPipeline pipeline = new CallPipeline(client);
        RandomGenerator random = RandomGenerator.getDefault();
        history.streamCallIndexes().forEach(index -> {
            CallRecord hold = history.getCall(index);
            if (hold.operation == Operation.HOLD_SEATS
                    && hold.isOk()
                    && scope.includesEvent(hold.eventIndex)
                    && !ledger.hasEnded(index)
                    && hold.expiresAtMs > nowMs) {
                CallRecord release = createRelease(hold, RequestId.create(System.currentTimeMillis(), random));
                pipeline.<Result<?>>submitCall(
                        callback -> calls.submitCall(client::submitCall, release, callback), _ -> {});
            }
        });
        pipeline.waitUntilDrained();
        Thread.sleep(EXPIRY_WAIT);
    }

    private static CallRecord createRelease(CallRecord hold, RequestId requestId) {
        CallRecord release = new CallRecord(Operation.RELEASE_HOLD);
        release.requestIdHigh = requestId.highBits();
        release.requestIdLow = requestId.lowBits();
        release.eventIndex = hold.eventIndex;
        release.fanIndex = hold.fanIndex;
        release.subjectId = hold.resultValue;
        return release;
    }
}
