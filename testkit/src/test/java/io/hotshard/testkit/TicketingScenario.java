package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.WalletRequest;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A healthy simulated cluster of the ticketing application, for scripted scenarios. All durations are simulated. */
final class TicketingScenario implements AutoCloseable {
    static final long PRICE_CENTS = 100;
    static final long BALANCE_CENTS = 100_000_000;
    static final long MIB = 1024 * 1024;
    static final long DAY_MS = 24 * 3_600_000L;
    static final long MIN_USABLE_DISK_BYTES = 4 * MIB;

    final SimulatedCluster cluster;
    final Requests requests;
    private long nextPartitionId;

    /** Shard s is on the three nodes from s on. A frame takes up to 0.2 ms, and a disk task up to 0.5 ms. */
    TicketingScenario(long seed, int nodeCount, int shardCount, long retentionMs, long maxRowMemoryBytes) {
        this(new TicketingApplication(), seed, nodeCount, shardCount, retentionMs, maxRowMemoryBytes);
    }

    /** application must include the ticketing tables and functions. */
    TicketingScenario(
            Application application,
            long seed,
            int nodeCount,
            int shardCount,
            long retentionMs,
            long maxRowMemoryBytes) {
        ShardOptions shardOptions = new ShardOptions(
                EventQueue.START_WALL_TIME_MS,
                retentionMs,
                maxRowMemoryBytes,
                4 * MIB,
                8 * MIB,
                MIN_USABLE_DISK_BYTES,
                256 * 1024,
                4 * MIB,
                200,
                1_000);
        cluster = new SimulatedCluster(
                seed, application, new ClusterOptions(nodeCount, shardCount, 3, 4, 0.2, 0.25, shardOptions));
        requests = cluster.getRequests();
        cluster.waitUntilHealthy(10_000);
    }

    TicketingScenario(long seed, int nodeCount, int shardCount) {
        this(seed, nodeCount, shardCount, DAY_MS, 1024 * MIB);
    }

    int countLeaders(SimulatedNode node) {
        return (int) cluster.getShards().stream()
                .map(SimulatedShard::findLeader)
                .filter(leader -> leader != null && leader.getNode() == node)
                .count();
    }

    /** Creates an event of 100,000 seats on shardId, and returns its ID. */
    long createEvent(int shardId) {
        long eventId = findUnusedId(Tables.EVENT, shardId);
        List<SectionSpec> sections = List.of(new SectionSpec("floor", 1_000, 100, PRICE_CENTS));
        requireOk(requests.executeRequest(Functions.CREATE_EVENT, new CreateEventRequest(eventId, sections)));
        return eventId;
    }

    /** Creates wallets of BALANCE_CENTS on shardId, and returns their fans' IDs. */
    long[] createWallets(int shardId, int count) {
        long[] fanIds = LongStream.generate(() -> findUnusedId(Tables.FAN, shardId))
                .limit(count)
                .toArray();
        LongStream.of(fanIds)
                .mapToObj(fanId -> submitCall(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, BALANCE_CENTS)))
                .toList()
                .forEach(call -> requireOk(call.get()));
        return fanIds;
    }

    long readBalance(long fanId) {
        return requireOk(requests.executeRequest(Functions.GET_WALLET, new WalletRequest(fanId)))
                .balanceCents();
    }

    <A extends Record, V extends Record> Supplier<CallOutcome<V>> submitCall(
            TransactionFunction<A, V> function, A arguments) {
        return requests.submitCall(function, arguments, requests.createRequestId(function));
    }

    CallOutcome<?> depositOneCent(long fanId, RequestId requestId) {
        return requests.submitCall(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1), requestId)
                .get();
    }

    /** Runs action once in each millisecond, whatever has become of earlier calls. */
    void runOpenLoop(int durationMs, IntConsumer action) {
        for (int ms = 0; ms < durationMs; ms++) {
            action.accept(ms);
            cluster.runFor(1);
        }
    }

    /** Waits for calls, which must all return OK, and returns the longest latency. */
    static <V extends Record> double awaitMaxLatencyMs(List<Supplier<CallOutcome<V>>> calls) {
        long maxLatencyNs = 0;
        for (Supplier<CallOutcome<V>> call : calls) {
            CallOutcome<V> outcome = call.get();
            requireOk(outcome);
            maxLatencyNs = Math.max(maxLatencyNs, outcome.endNs() - outcome.startNs());
        }
        return (double) maxLatencyNs / EventQueue.MS;
    }

    static <V extends Record> V requireOk(CallOutcome<V> outcome) {
        assertEquals("OK", outcome.requireResult().getStatus());
        return outcome.requireResult().getValue();
    }

    static HotshardException assertError(ErrorCode expectedCode, String expectedText, CallOutcome<?> outcome) {
        HotshardException error = outcome.error();
        assertTrue(error != null && error.getErrorCode() == expectedCode, outcome::toString);
        assertTrue(error.getMessage().contains(expectedText), error.getMessage());
        return error;
    }

    static void assertAtMost(double limit, double value, String name) {
        assertTrue(value <= limit, name + "=" + value + " exceeds " + limit);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private long findUnusedId(PartitionKind kind, int shardId) {
        do {
            nextPartitionId++;
        } while (cluster.getDirectory().findShardId(kind.hashPartition(nextPartitionId)) != shardId);
        return nextPartitionId;
    }
}
