package io.hotshard.testkit;

import static io.hotshard.testkit.RequestIdentityTest.assertError;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static io.hotshard.testkit.TallyApplication.ADD_RAW_ENTRY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.RequestId;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.TallyApplication.RawEntry;
import io.hotshard.testkit.TallyApplication.Tally;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A request's home record is on shard THIRD, whose expiry floor is above that of its home. Its row is on shard OWNER. */
final class HomeRecordExpiryTest {
    private static final int RETENTION_MS = 16_000;
    private static final int REMAINING_RETENTION_MS = 1500;
    private static final int FLOOR_DIFFERENCE_MS = 8000;
    private static final int GIB = 1 << 30;

    /** An entry's amount selects its home. */
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            TallyApplication.withHome(entry -> Math.max(entry.amount(), 0)),
            new ClusterOptions(3, 3, 1, 2, 0.2, 0.2, Scenario.createShardOptions(RETENTION_MS, GIB, GIB)));

    private final ScriptedNetwork network = new ScriptedNetwork(cluster);
    private final Requests requests = cluster.getRequests();
    private final RawEntry entry = new RawEntry(findPartitionId(OWNER), findPartitionId(HOME));

    /** The stored result keeps the home's floor from catching up at once. */
    @BeforeEach
    void storeFirstResult() {
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        requests.submitCall(ADD_RAW_ENTRY, entry, createRequestId(0)).get().requireResult();
    }

    @Test
    void executesNoExpiredRequestAfterOutageOfItsHome() {
        restartHomeAfterOutage();

        assertParkedCallExpires(createRequestId(REMAINING_RETENTION_MS - RETENTION_MS));
    }

    @Test
    void executesUnexpiredRequestAfterOutageOfItsHome() {
        restartHomeAfterOutage();
        RequestId requestId = createRequestId(REMAINING_RETENTION_MS - RETENTION_MS);

        CallOutcome<Tally> outcome =
                requests.submitCall(ADD_RAW_ENTRY, entry, requestId).get();

        assertEquals(2, outcome.requireResult().getValue().executionCount());
    }

    @Test
    @ExpectedToFail(
            value = "the home bounds the floor of the record's shard by its own time",
            withExceptions = AssertionFailedError.class)
    void executesNoRequestThatWrongClocksOfAnotherShardHaveExpired() {
        getHost(THIRD).getNode().setWallOffsetMs(FLOOR_DIFFERENCE_MS);
        cluster.runFor(FLOOR_DIFFERENCE_MS);

        assertParkedCallExpires(createRequestId(FLOOR_DIFFERENCE_MS + REMAINING_RETENTION_MS - RETENTION_MS));
    }

    @Test
    @ExpectedToFail(
            value = "the home cannot tell that its time is wrong, and assumes that the record has expired",
            withExceptions = AssertionFailedError.class)
    void executesNewRequestWhileClocksOfItsHomeAreFarAhead() {
        getHost(HOME).getNode().setWallOffsetMs(2 * RETENTION_MS);
        cluster.runFor(1000);

        assertNull(requests.submitCall(ADD_RAW_ENTRY, entry, createRequestId(0))
                .get()
                .error());
    }

    private void assertParkedCallExpires(RequestId requestId) {
        HeldFrames acquires = network.holdMessages(Acquire.class);
        Supplier<CallOutcome<Tally>> call = requests.submitCall(ADD_RAW_ENTRY, entry, requestId);
        cluster.runFor(REMAINING_RETENTION_MS + 200);
        assertEquals(1, getHost(HOME).findStatus().engine().parkedCallCount());
        assertError(
                ErrorCode.REQUEST_EXPIRED,
                requests.submitCancellation(ADD_RAW_ENTRY, entry, requestId).get());

        acquires.dropFrames();

        assertError(ErrorCode.REQUEST_EXPIRED, call.get());
        cluster.waitUntilIdle(Scenario.TIMEOUT_MS);
        assertEquals(
                1, requests.exportTable(TallyApplication.TALLIES).getFirst().executionCount());
    }

    private void restartHomeAfterOutage() {
        getHost(HOME).closeReplica();
        cluster.runFor(FLOOR_DIFFERENCE_MS);
        getHost(HOME).openReplica();
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    private ReplicaHost getHost(int shardId) {
        return cluster.getShards().get(shardId).getHosts().getFirst();
    }

    private long findPartitionId(int shardId) {
        return LongStream.range(0, TallyApplication.MAX_AMOUNT)
                .filter(id -> cluster.getDirectory().findShardId(TallyApplication.KIND.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }

    private RequestId createRequestId(long offsetMs) {
        return LongStream.iterate(0, key -> key + 1)
                .mapToObj(key -> RequestId.derive(cluster.getEvents().getWallTimeMs() + offsetMs, "key" + key))
                .filter(id -> cluster.getDirectory()
                                .findShardId(HomeRedirect.hashRecordPartition(
                                        ADD_RAW_ENTRY.getId(), id.highBits(), id.lowBits()))
                        == THIRD)
                .findFirst()
                .orElseThrow();
    }
}
