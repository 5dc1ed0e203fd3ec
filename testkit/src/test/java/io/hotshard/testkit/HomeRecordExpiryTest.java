package io.hotshard.testkit;

import static io.hotshard.testkit.RequestIdentityTest.assertError;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static io.hotshard.testkit.TallyApplication.ADD_RAW_ENTRY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.TallyApplication.RawEntry;
import io.hotshard.testkit.TallyApplication.Tally;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A request's home record is on shard THIRD, whose expiry floor is above that of its home. Its row is on shard OWNER. */
@ParameterizedClass(name = "clusterVersion={0}")
@ValueSource(ints = {ClusterVersions.V2, ClusterVersions.V3})
final class HomeRecordExpiryTest {
    private static final int RETENTION_MS = 16_000;
    private static final int REMAINING_RETENTION_MS = 1500;
    private static final int FLOOR_DIFFERENCE_MS = 8000;
    private static final int GIB = 1 << 30;

    @AutoClose
    private final SimulatedCluster cluster;

    private final ScriptedNetwork network;
    private final Requests requests;
    private final RawEntry entry;

    /** An entry's amount selects its home. */
    HomeRecordExpiryTest(int clusterVersion) {
        cluster = new SimulatedCluster(
                1,
                new Catalog(TallyApplication.withHome(other -> Math.max(other.amount(), 0))),
                new ClusterOptions(3, 3, 1, 2, 0.2, 0.2, Scenario.createShardOptions(RETENTION_MS, GIB, GIB)),
                clusterVersion);
        network = new ScriptedNetwork(cluster);
        requests = cluster.getRequests();
        entry = new RawEntry(findPartitionId(OWNER), findPartitionId(HOME));
    }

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
    void executesNoRequestThatWrongClocksOfAnotherShardHaveExpired() {
        getHost(THIRD).getNode().setWallOffsetMs(FLOOR_DIFFERENCE_MS);
        cluster.runFor(FLOOR_DIFFERENCE_MS);

        assertParkedCallExpires(createRequestId(FLOOR_DIFFERENCE_MS + REMAINING_RETENTION_MS - RETENTION_MS));
    }

    @Test
    void executesNewRequestWhileClocksOfItsHomeAreFarAhead() {
        getHost(HOME).getNode().setWallOffsetMs(2 * RETENTION_MS);
        cluster.runFor(1000);

        assertNull(requests.submitCall(ADD_RAW_ENTRY, entry, createRequestId(0))
                .get()
                .error());
    }

    @Test
    void executesNoExpiredRequestInHomeThatADeployHasChanged() {
        restartHomeAfterOutage();
        long newHomeId = findPartitionId(THIRD);
        Catalog catalog = new Catalog(
                TallyApplication.withHome(other -> Math.min(other.amount(), 0) + newHomeId), 1, FunctionMonitor.NONE);

        assertParkedCallExpires(
                createRequestId(REMAINING_RETENTION_MS - RETENTION_MS),
                () -> cluster.getShards()
                        .forEach(shard ->
                                shard.getHosts().getFirst().deliverInput(replica -> replica.updateCatalog(catalog))),
                () -> {});
    }

    @Test
    void executesNoExpiredRequestAfterAnotherRestartOfItsHome() {
        restartHomeAfterOutage();

        assertParkedCallExpires(createRequestId(REMAINING_RETENTION_MS - RETENTION_MS), () -> {}, () -> {
            getHost(HOME).closeReplica();
            getHost(HOME).openReplica();
        });
    }

    @Test
    void reportsNoExpiryWhileAShardIsUnavailable() {
        getHost(HOME).closeReplica();

        assertOutcomeIsUnknownAndRetryable(createRequestId(-2 * RETENTION_MS));
    }

    @Test
    void expiresNoIdOnOtherShardsByWrongClocksOfTheRecordShard() {
        getHost(THIRD).getNode().setWallOffsetMs(2 * RETENTION_MS);
        cluster.runFor(RETENTION_MS + 1000);

        assertOutcomeIsUnknownAndRetryable(createRequestId(0));
    }

    @Test
    void confirmsExpiryUnderARaisedRetention() {
        RequestId requestId = expireOnRecordShard();
        getHost(HOME).openReplica();
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        raiseRetention(HOME);

        assertError(
                ErrorCode.REQUEST_EXPIRED,
                requests.submitCall(ADD_RAW_ENTRY, entry, requestId).get());
    }

    /** OWNER no longer had the short retention when the ID was created, and learns of it from the range that it gets. */
    @Test
    void confirmsExpiryUnderTheShorterRetentionOfAnEarlierOwner() {
        raiseRetention(OWNER);
        cluster.runFor(ShardMetadata.MAX_ID_LEAD_MS + 1000);
        RequestId requestId = createRequestId(0);
        cluster.runFor(RETENTION_MS + 1000);
        List.of(HOME, THIRD).forEach(this::raiseRetention);
        ShardRange range = getHost(HOME).findStatus().ranges().owned().getFirst();
        getHost(HOME).deliverInput(replica -> assertTrue(replica.startMove(range.withShardId(OWNER))));
        cluster.runFor(1000);

        assertError(
                ErrorCode.REQUEST_EXPIRED,
                requests.submitCall(ADD_RAW_ENTRY, entry, requestId).get());
    }

    @Test
    @ExpectedToFail(
            value = "HOME cannot tell a shorter retention from wrong clocks",
            withExceptions = AssertionFailedError.class)
    void confirmsExpiryOnShardThatHadALongerRetention() {
        raiseRetention(HOME);
        cluster.runFor(ShardMetadata.MAX_ID_LEAD_MS + 1000);
        RequestId requestId = createRequestId(0);
        cluster.runFor(RETENTION_MS + 1000);

        assertError(
                ErrorCode.REQUEST_EXPIRED,
                requests.submitCall(ADD_RAW_ENTRY, entry, requestId).get());
    }

    /** THIRD learns of the raised retention late, as after a pause, and has expired the timestamp of both IDs. */
    @Test
    void expiresNoResultUnderTheOutdatedRetentionOfAnotherShard() {
        List.of(HOME, OWNER).forEach(this::raiseRetention);
        cluster.runFor(ShardMetadata.MAX_ID_LEAD_MS + 1000);
        RequestId expiredId = createRequestId(0);
        RequestId retainedId = createRequestId(0, HOME);
        Result<Tally> expectedResult =
                requests.submitCall(ADD_RAW_ENTRY, entry, retainedId).get().requireResult();
        cluster.runFor(RETENTION_MS + 1000);
        raiseRetention(THIRD);

        assertNotNull(requests.submitCall(ADD_RAW_ENTRY, entry, expiredId).get().error());

        assertEquals(
                expectedResult,
                requests.submitCall(ADD_RAW_ENTRY, entry, retainedId).get().result());
    }

    /** Returns an ID that is below the floors of all shards but HOME, which is closed. The others have a raised retention. */
    private RequestId expireOnRecordShard() {
        RequestId requestId = createRequestId(0);
        getHost(HOME).closeReplica();
        cluster.runFor(RETENTION_MS + 1000);
        raiseRetention(OWNER);
        raiseRetention(THIRD);
        return requestId;
    }

    private void raiseRetention(int shardId) {
        getHost(shardId)
                .deliverInput(
                        replica -> replica.updateOptions(Scenario.createShardOptions(100 * RETENTION_MS, GIB, GIB)));
    }

    private void assertOutcomeIsUnknownAndRetryable(RequestId requestId) {
        HotshardException error =
                requests.submitCall(ADD_RAW_ENTRY, entry, requestId).get().error();

        assertNotNull(error);
        assertTrue(error.getErrorCode().isRetryable(), error::toString);
        assertEquals(Outcome.UNKNOWN, error.getOutcome());
    }

    private void assertParkedCallExpires(RequestId requestId) {
        assertParkedCallExpires(requestId, () -> {}, () -> {});
    }

    private void assertParkedCallExpires(RequestId requestId, Runnable beforeCancellation, Runnable afterCancellation) {
        HeldFrames acquires = network.holdMessages(Acquire.class);
        Supplier<CallOutcome<Tally>> call = requests.submitCall(ADD_RAW_ENTRY, entry, requestId);
        cluster.runFor(REMAINING_RETENTION_MS + 200);
        assertEquals(1, getHost(HOME).findStatus().engine().parkedCallCount());
        beforeCancellation.run();
        assertError(
                ErrorCode.REQUEST_EXPIRED,
                requests.submitCancellation(ADD_RAW_ENTRY, entry, requestId).get());

        afterCancellation.run();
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
        return createRequestId(offsetMs, THIRD);
    }

    private RequestId createRequestId(long offsetMs, int recordShardId) {
        return LongStream.iterate(0, key -> key + 1)
                .mapToObj(key -> RequestId.derive(cluster.getEvents().getWallTimeMs() + offsetMs, "key" + key))
                .filter(id -> cluster.getDirectory()
                                .findShardId(HomeRedirect.hashRecordPartition(
                                        ADD_RAW_ENTRY.getId(), id.highBits(), id.lowBits()))
                        == recordShardId)
                .findFirst()
                .orElseThrow();
    }
}
