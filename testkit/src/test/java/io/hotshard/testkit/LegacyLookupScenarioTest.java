package io.hotshard.testkit;

import static io.hotshard.testkit.RequestIdentityTest.assertError;
import static io.hotshard.testkit.TallyApplication.ADD_RAW_ENTRY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.client.FutureCallback;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.FunctionCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.testkit.TallyApplication.Entry;
import io.hotshard.testkit.TallyApplication.RawEntry;
import io.hotshard.testkit.TallyApplication.Tally;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A shard's part of the lookup of results from before an upgrade. The test stands in for the node's part. */
@ParameterizedClass(name = "clusterVersion={0}")
@ValueSource(ints = {ClusterVersions.V2, ClusterVersions.V3})
final class LegacyLookupScenarioTest extends LegacyResults {
    private static final Result<Tally> LEGACY_RESULT = Result.ok(new Tally(TallyCluster.ENTRY_ID, 5, 1, 77));
    private static final Catalog DECLARED =
            new Catalog(TallyApplication.withHome(Entry::entryId), 1, FunctionMonitor.NONE);

    private final int clusterVersion;

    @AutoClose
    private final TallyCluster cluster;

    private RequestId requestId;
    private final Queue<Consumer<byte[]>> pendingLookups = new ArrayDeque<>();

    LegacyLookupScenarioTest(int clusterVersion) {
        this.clusterVersion = clusterVersion;
        cluster = new TallyCluster(new Catalog(TallyApplication.withHome(Entry::entryId)), clusterVersion);
        requestId = cluster.createRequestId();
        setLastIdMs(requestId.getTimestampMs());
    }

    @Override
    public boolean mayHaveOtherHome(FunctionSignature signature, long idTimestampMs) {
        return true;
    }

    @Override
    public void findResult(Catalog catalog, int functionId, RequestId id, byte[] arguments, Consumer<byte[]> onReply) {
        pendingLookups.add(onReply);
    }

    @Test
    void answersRetryAndCancellationWithLegacyResultAndStoresNoHomeRecord() {
        upgradeTo(TallyApplication.createCatalog(1));

        assertEquals(
                LEGACY_RESULT,
                finishLookup(cluster.submitEntry(5, requestId), encodeLegacyReply())
                        .requireResult());
        assertEquals(
                LEGACY_RESULT,
                finishLookup(cluster.submitCancellation(5, requestId), encodeLegacyReply())
                        .requireResult());
        assertEquals(List.of(), cluster.exportTallies());
    }

    @Test
    void cancelsAttemptThatAwaitsItsLookup() {
        assertCancelsAttemptDuringLookup(DECLARED);
    }

    @Test
    void cancelsAttemptThatAwaitsItsLookupBeforeItsHomeRecord() {
        assertCancelsAttemptDuringLookup(TallyApplication.createCatalog(1));
    }

    @Test
    void repeatsAttemptThatAwaitedItsLookupDuringRevocation() {
        upgradeTo(DECLARED);
        Supplier<CallOutcome<Tally>> attempt = cluster.submitEntry(5, requestId);
        awaitLookup();
        cluster.cluster
                .getNodes()
                .forEach(node -> node.getRuntime().getDispatcher().recordRevocation(node.getMonotonicNs()));
        cluster.cluster.runFor(ClientConnection.REVOCATION_GRACE_NS / EventQueue.MS);
        pendingLookups.remove().accept(new byte[0]);

        // The client's token is valid, so it sends another attempt.
        awaitLookup();
        assertEquals(List.of(), cluster.exportTallies());
        assertTrue(finishLookup(attempt, new byte[0]).requireResult().isOk());
    }

    private void assertCancelsAttemptDuringLookup(Catalog catalog) {
        upgradeTo(catalog);
        Supplier<CallOutcome<Tally>> attempt = cluster.submitEntry(5, requestId);
        awaitLookup();
        Supplier<CallOutcome<Tally>> cancellation = cluster.submitCancellation(5, requestId);
        cluster.cluster.runFor(100);

        assertError(ErrorCode.REQUEST_CANCELLED, finishLookup(attempt, new byte[0]));
        assertError(ErrorCode.REQUEST_CANCELLED, cancellation.get());
        assertEquals(List.of(), cluster.exportTallies());
    }

    /** The legacy home of the executed request depends on its amount, so the first cancellation does not find it. */
    @Test
    void hidesNoLegacyResultBehindCancellationWithOtherArguments() {
        upgradeTo(DECLARED);
        assertError(ErrorCode.REQUEST_CANCELLED, finishLookup(cluster.submitCancellation(6, requestId), new byte[0]));

        assertEquals(
                LEGACY_RESULT,
                finishLookup(cluster.submitCancellation(5, requestId), encodeLegacyReply())
                        .requireResult());
        assertError(ErrorCode.REQUEST_CANCELLED, finishLookup(cluster.submitEntry(7, requestId), new byte[0]));
    }

    /** A legacy version has scoped the ID to its own home, so a call with other arguments was another request. */
    @Test
    void hidesNoLegacyResultBehindHomeRecordOfOtherArguments() {
        upgradeTo(TallyApplication.createCatalog(1));
        finishLookup(cluster.submitEntry(6, requestId), new byte[0]).requireResult();

        assertEquals(
                LEGACY_RESULT,
                finishLookup(cluster.submitEntry(5, requestId), encodeLegacyReply())
                        .requireResult());
        assertError(ErrorCode.REQUEST_ID_CONFLICT, finishLookup(cluster.submitEntry(7, requestId), new byte[0]));
    }

    @Test
    void looksUpIdInTheFutureBeforeItRefusesIt() {
        requestId = RequestId.derive(getLastIdMs() + Scenario.HOUR_MS, "future");
        setLastIdMs(requestId.getTimestampMs());
        upgradeTo(DECLARED);

        assertEquals(ErrorCode.UNKNOWN_FUNCTION, fetchLegacyResult(5));
        assertEquals(
                LEGACY_RESULT,
                finishLookup(cluster.submitEntry(5, requestId), encodeLegacyReply())
                        .requireResult());
        assertError(ErrorCode.INVALID_REQUEST_ID, finishLookup(cluster.submitEntry(6, requestId), new byte[0]));
    }

    @Test
    void looksUpNoIdAboveTheBound() {
        upgradeTo(DECLARED);

        cluster.addEntry(5, RequestId.derive(getLastIdMs() + 1, "new")).requireResult();

        assertEquals(0, pendingLookups.size());
    }

    /** The node's lookup reaches the partition in which the retry is waiting for it. */
    @Test
    void reportsConflictWithLegacyResultOnlyAfterTheLookup() {
        assumeTrue(
                clusterVersion < ClusterVersions.V3,
                "each new result has a tag, so none can stand in for a legacy one");
        Result<Tally> storedResult = cluster.addEntry(5, requestId).requireResult();
        upgradeTo(DECLARED);
        assertEquals(storedResult, cluster.addEntry(5, requestId).requireResult());

        Supplier<CallOutcome<Tally>> retry = cluster.submitEntry(6, requestId);
        awaitLookup();

        assertEquals(storedResult, fetchLegacyResult(5));
        assertEquals(ErrorCode.REQUEST_ID_CONFLICT, fetchLegacyResult(6));
        assertError(ErrorCode.REQUEST_ID_CONFLICT, finishLookup(retry, new byte[0]));
    }

    @Test
    void comparesNoNewResultThroughLegacyVersions() {
        upgradeTo(DECLARED);
        finishLookup(cluster.submitEntry(5, requestId), new byte[0]).requireResult();

        assertError(ErrorCode.REQUEST_ID_CONFLICT, finishLookup(cluster.submitEntry(6, requestId), new byte[0]));
        assertEquals(ErrorCode.UNKNOWN_FUNCTION, fetchLegacyResult(5));
    }

    @Test
    @ExpectedToFail(value = "no schema has the function's home", withExceptions = AssertionFailedError.class)
    void cancelsRequestOfFunctionThatWasRemovedBeforeTheUpgrade() {
        cluster.deployCatalog(
                new Catalog(new RequestIdentityTest.Version(List.of(), List.of()), 1, FunctionMonitor.NONE)
                        .withHistory(List.of(DECLARED.getSchema().removeHomes()), this));

        assertError(ErrorCode.REQUEST_CANCELLED, finishLookup(cluster.submitCancellation(5, requestId), new byte[0]));
    }

    private void upgradeTo(Catalog catalog) {
        cluster.deployCatalog(catalog.withHistory(List.of(), this));
    }

    private void awaitLookup() {
        cluster.cluster
                .getEvents()
                .runUntil(() -> !pendingLookups.isEmpty(), Scenario.TIMEOUT_MS, () -> "no lookup has started");
    }

    private CallOutcome<Tally> finishLookup(Supplier<CallOutcome<Tally>> call, byte[] reply) {
        awaitLookup();
        pendingLookups.remove().accept(reply);
        return call.get();
    }

    /** Returns the result or the error code with which the declared home answers a node's lookup. */
    private Object fetchLegacyResult(long amount) {
        ByteWriter arguments = new ByteWriter();
        ADD_RAW_ENTRY.getArgumentCodec().encode(new RawEntry(TallyCluster.ENTRY_ID, amount), arguments);
        long fingerprint =
                Fingerprints.computeFingerprint(ADD_RAW_ENTRY.getId(), arguments.getArray(), 0, arguments.getLength());
        EncodedCall lookup = EncodedCall.createLegacyLookup(
                TallyApplication.KIND.hashPartition(TallyCluster.ENTRY_ID), List.of(0L, fingerprint));
        CompletableFuture<Result<Tally>> reply = new CompletableFuture<>();
        new SimulatedClient(
                        cluster.cluster, cluster.cluster.getClientEndpoints().getFirst(), new SplittableRandom(1))
                .submitCall(
                        new FunctionCall<>(
                                lookup, ADD_RAW_ENTRY.getResultCodec(), requestId, new FutureCallback<>(reply)),
                        Scenario.TIMEOUT_MS * EventQueue.MS);
        cluster.cluster.getEvents().runUntil(reply::isDone, Scenario.TIMEOUT_MS, () -> "the lookup has no reply");
        return reply.isCompletedExceptionally()
                ? ((HotshardException) reply.exceptionNow()).getErrorCode()
                : reply.resultNow();
    }

    private static byte[] encodeLegacyReply() {
        ByteWriter reply = new ByteWriter();
        reply.writeByte(ReplyFrame.RESULT);
        ADD_RAW_ENTRY.getResultCodec().encode(LEGACY_RESULT, reply);
        return reply.toByteArray();
    }
}
