package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.BALANCE_CENTS;
import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static io.hotshard.testkit.TicketingScenario.requireOk;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SeatRequest;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A backlog of scheduled calls is spread over time, but the calls that clients schedule never fall behind. */
final class ScheduledCallPacingTest {
    record Counter(@PartitionId long id, long count) {}

    private static final int EVENT_SHARD_ID = 0;
    private static final int WALLET_SHARD_ID = 3;
    private static final int ORDER_COUNT = 8_000;

    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final Table<Counter> COUNTERS = Table.define(1, "counters", KIND, Counter.class);
    private static final TransactionFunction<Counter, Empty> INCREMENT = TransactionFunction.define(
                    "increment", Counter.class, Empty.class)
            .homeIn(KIND, Counter::id)
            .writes((context, request) -> {
                Counter counter = context.get(COUNTERS, request.id());
                context.put(COUNTERS, new Counter(request.id(), counter == null ? 1 : counter.count() + 1));
                return Result.ok();
            });
    private static final TransactionFunction<Counter, Empty> SCHEDULE_INCREMENTS = TransactionFunction.define(
                    "scheduleIncrements", Counter.class, Empty.class)
            .homeIn(KIND, Counter::id)
            .writes((context, request) -> {
                for (int index = 0; index < request.count(); index++) {
                    context.schedule(context.getTimeMs(), INCREMENT, request);
                }
                return Result.ok();
            });

    private static final long DELAY_MS = 2_000;
    private static final TransactionFunction<Counter, Empty> SCHEDULE_DELAYED_INCREMENTS = TransactionFunction.define(
                    "scheduleDelayedIncrements", Counter.class, Empty.class)
            .homeIn(KIND, Counter::id)
            .writes((context, request) -> {
                for (int index = 0; index < request.count(); index++) {
                    context.schedule(context.getTimeMs() + DELAY_MS, INCREMENT, request);
                }
                return Result.ok();
            });

    @Test
    void runsDelayedBurstWithin200MsOfItsTime() {
        checkDelayedBurst(false);
    }

    @Test
    void runsDelayedBurstWithin200MsOfItsTimeAfterRestart() {
        checkDelayedBurst(true);
    }

    /** Like the holds of a sell-out, the calls become due after the clients have stopped scheduling others. */
    private static void checkDelayedBurst(boolean restartsLeader) {
        long callsPerMs = 500;
        int durationMs = 300;
        var application =
                new CatalogUpdateTest.Version(List.of(COUNTERS), List.of(INCREMENT, SCHEDULE_DELAYED_INCREMENTS));
        try (SimulatedCluster cluster = new SimulatedCluster(1, application, ClusterOptions.createUnreplicated(1))) {
            Requests requests = cluster.getRequests();
            requests.executeRequest(SCHEDULE_DELAYED_INCREMENTS, new Counter(1, 0));
            for (int ms = 0; ms < durationMs; ms++) {
                var _ = requests.submitCall(
                        SCHEDULE_DELAYED_INCREMENTS,
                        new Counter(1, callsPerMs),
                        requests.createRequestId(SCHEDULE_DELAYED_INCREMENTS));
                cluster.runFor(1);
            }
            cluster.runFor(100);
            if (restartsLeader) {
                SimulatedNode node = cluster.getShards().getFirst().findLeader().getNode();
                node.crashProcess(false);
                node.startProcess();
            }
            cluster.runFor(DELAY_MS + 100);

            assertEquals(List.of(new Counter(1, callsPerMs * durationMs)), requests.exportTable(COUNTERS));
        }
    }

    @Test
    void boundsLoansOfCancellation() {
        try (TicketingScenario scenario = new TicketingScenario(1, 6, 4)) {
            long eventId = scenario.createEvent(EVENT_SHARD_ID);
            long[] fanIds = scenario.createWallets(WALLET_SHARD_ID, ORDER_COUNT);
            LongStream.of(fanIds)
                    .mapToObj(fanId ->
                            scenario.submitCall(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(eventId, fanId, 1)))
                    .toList()
                    .forEach(purchase -> requireOk(purchase.get()));
            scenario.cluster.runFor(100);
            ReplicaHost lender =
                    scenario.cluster.getShards().get(WALLET_SHARD_ID).findLeader();

            var cancellation = scenario.submitCall(Functions.CANCEL_EVENT, new EventRequest(eventId));
            IntSummaryStatistics lentRowCounts = new IntSummaryStatistics();
            scenario.runOpenLoop(
                    500, _ -> lentRowCounts.accept(lender.findStatus().engine().lentRowCount()));

            requireOk(cancellation.get());
            assertAtMost(1_000, lentRowCounts.getMax(), "lentRowCount");
            assertEquals(BALANCE_CENTS, scenario.readBalance(fanIds[ORDER_COUNT - 1]));
        }
    }

    /** The calls come at twice the rate that the shard allows a backlog. */
    @Test
    void keepsUpWithCallsThatClientsSchedule() {
        long callsPerMs = 500;
        int durationMs = 200;
        var application = new CatalogUpdateTest.Version(List.of(COUNTERS), List.of(INCREMENT, SCHEDULE_INCREMENTS));
        try (SimulatedCluster cluster = new SimulatedCluster(1, application, ClusterOptions.createUnreplicated(1))) {
            Requests requests = cluster.getRequests();
            requests.executeRequest(SCHEDULE_INCREMENTS, new Counter(1, 0));
            for (int ms = 0; ms < durationMs; ms++) {
                var _ = requests.submitCall(
                        SCHEDULE_INCREMENTS, new Counter(1, callsPerMs), requests.createRequestId(SCHEDULE_INCREMENTS));
                cluster.runFor(1);
            }
            cluster.runFor(20);

            assertEquals(List.of(new Counter(1, callsPerMs * durationMs)), requests.exportTable(COUNTERS));
        }
    }
}
