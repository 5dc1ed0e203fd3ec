package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.client.FutureCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.FunctionCall;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.HomeRedirect;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Deploys that change a computed home between a request's home record and its execution. */
final class HomeForwardingTest {
    record Visit(long accountId) {}

    record ScheduledVisit(long accountId, ScheduledCall call) {}

    record Account(@PartitionId long accountId, int visitCount) {}

    private static final Table<Account> ACCOUNTS = Table.define(1, "accounts", TallyApplication.KIND, Account.class);
    private static final Visit VISIT = new Visit(100);
    private static final long SCHEDULE_DELAY_MS = 5000;

    /** Each is deployed as soon as a shard has run the selector of the preceding version. */
    private final Queue<Catalog> nextCatalogs = new ArrayDeque<>();

    private final TransactionFunction<Visit, Account> clientFunction = defineFunction(-2, -1);

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(createCatalog(0, 0));

    private final Requests requests = cluster.cluster.getRequests();
    private final RequestId requestId = requests.createRequestId(clientFunction);

    @Test
    void executesOnceInTheHomeOfTheRunningVersion() {
        Supplier<CallOutcome<Account>> outcome = requests.submitCall(clientFunction, VISIT, requestId);
        nextCatalogs.add(createCatalog(1, 1));

        Account expectedAccount = new Account(101, 1);
        assertEquals(Result.ok(expectedAccount), outcome.get().result());

        cluster.deployCatalog(createCatalog(2, 0));
        assertSingleExecution(cluster, expectedAccount);
    }

    @Test
    void closesNoCycleAfterARollback() {
        callDuringDeployAndRollback();

        CallOutcome<Account> cancellation =
                requests.submitCancellation(clientFunction, VISIT, requestId).get();
        assertTrue(
                cancellation.error() == null || cancellation.error().getOutcome() == Outcome.NOT_APPLIED,
                cancellation::toString);
    }

    @Test
    void executesAfterTwoChangesOfItsHome() {
        assertEquals(
                Result.ok(new Account(100, 1)), callDuringDeployAndRollback().result());
    }

    @Test
    void executesOnceAfterRepeatedVisitsOfTheSameHomes() throws IOException {
        Supplier<CallOutcome<Account>> outcome = requests.submitCall(clientFunction, VISIT, requestId);
        for (long version = 1; version <= 5; version++) {
            nextCatalogs.add(createCatalog(version, version % 2));
        }

        Account expectedAccount = new Account(101, 1);
        assertEquals(Result.ok(expectedAccount), outcome.get().result());
        assertSingleExecution(cluster, expectedAccount);

        SimulatedBackup backup = new ScriptedCommand(cluster.cluster, ScriptedCommand.Interceptor.NONE).takeBackup();
        try (TallyCluster restored = new TallyCluster(createCatalog(0, 2))) {
            new ScriptedCommand(restored.cluster, ScriptedCommand.Interceptor.NONE).restoreBackup(backup);
            assertSingleExecution(restored, expectedAccount);
        }
    }

    /** Half of the shards switch one second before the others. */
    @ParameterizedTest(name = "clusterVersion={0}")
    @ValueSource(ints = {ClusterVersions.V2, ClusterVersions.V3})
    void storesNoFailureWhileShardsRunDifferentVersions(int clusterVersion) {
        try (TallyCluster mixed = new TallyCluster(createCatalog(0, 0), clusterVersion)) {
            Catalog nextCatalog = createCatalog(1, 1000);
            mixed.cluster.getShards().stream()
                    .limit(2)
                    .flatMap(shard -> shard.getHosts().stream())
                    .forEach(host -> host.deliverInput(replica -> replica.updateCatalog(nextCatalog)));
            mixed.cluster.getEvents().schedule(1_000_000_000, () -> mixed.deployCatalog(nextCatalog));
            Requests calls = mixed.cluster.getRequests();
            List<Supplier<CallOutcome<Account>>> outcomes = LongStream.range(0, 64)
                    .mapToObj(id ->
                            calls.submitCall(clientFunction, new Visit(id), calls.createRequestId(clientFunction)))
                    .toList();

            int resultCount = 0;
            for (Supplier<CallOutcome<Account>> outcome : outcomes) {
                CallException error = (CallException) outcome.get().error();
                if (error == null) {
                    resultCount++;
                } else {
                    // No request is forwarded before cluster version 3.
                    assertEquals(ClusterVersions.V2, clusterVersion, error::toString);
                    assertFalse(error.isFinal(), error::toString);
                }
            }
            assertEquals(
                    Collections.nCopies(resultCount, 1),
                    calls.exportTable(ACCOUNTS).stream()
                            .map(Account::visitCount)
                            .toList());
        }
    }

    /** It reads only the target and the first hash, and would execute again in the home under the unsalted ID. */
    @Test
    void keepsClientOfEarlierReleaseInThePartitionOfASaltedRecord() {
        HomeRedirect redirect =
                new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, 7, 2, HomeRedirect.computeKeySalt(2));
        byte[] reply = redirect.encodeReply(5);

        assertEquals(redirect, HomeRedirect.decode(new ByteReader(reply, 1, reply.length - 1)));
        assertEquals(
                new HomeRedirect(HomeRedirect.Target.RECORDED_HOME, 5),
                HomeRedirect.decode(new ByteReader(reply, 1, 1 + Long.BYTES)));
    }

    /** It sends neither a HomeLink nor MAY_FORWARD. The client of a node follows the remaining records. */
    @Test
    void looksUpResultBehindSaltedRecordForClientOfEarlierRelease() {
        Result<Account> expectedResult = callDuringDeployAndRollback().requireResult();
        long recordHash = TallyApplication.KIND.hashPartition(101);
        List<EncodedCall> lookups = new ArrayList<>();
        cluster.deployCatalog(createCatalog(3, 0).withHistory(List.of(), new LegacyResults() {
            @Override
            public void followHomeRecord(
                    long partitionHash, RequestId id, List<Long> fingerprints, Consumer<byte[]> onReply) {
                lookups.add(EncodedCall.createLegacyLookup(partitionHash, fingerprints)
                        .withFlags(CallFlags.LOOKUP));
                onReply.accept(new CallError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED, "the node's reply")
                        .encodeReply());
            }
        }));
        ByteWriter arguments = new ByteWriter();
        clientFunction.getArgumentCodec().encode(VISIT, arguments);

        CompletableFuture<Result<Account>> reply = sendCall(new EncodedCall(
                clientFunction.getId(),
                Priority.NORMAL,
                false,
                recordHash,
                arguments.toByteArray(),
                CallFlags.FOLLOWS_HOME_RECORD));

        assertEquals(1, lookups.size());
        assertEquals(ErrorCode.FUNCTION_FAILED, ((CallException) reply.exceptionNow()).getErrorCode());
        assertEquals(expectedResult, sendCall(lookups.getFirst()).resultNow());
    }

    @Test
    @ExpectedToFail(value = "a scheduled call stays in its earlier home", withExceptions = AssertionFailedError.class)
    void executesScheduledCallInTheHomeOfTheRunningVersion() {
        scheduleVisits(List.of(VISIT));

        cluster.deployCatalog(createCatalog(2, 1));
        cluster.cluster.runFor(2 * SCHEDULE_DELAY_MS);

        assertEquals(List.of(new Account(101, 1)), requests.exportTable(ACCOUNTS));
    }

    /** A cancellation in the new home finds no call there and stores nothing, so no later transfer could respect it. */
    @Test
    void executesNoScheduledCallInTheHomeThatHasCancelledIt() {
        List<ScheduledVisit> visits =
                scheduleVisits(LongStream.range(0, 64).mapToObj(Visit::new).toList());
        TransactionFunction<ScheduledVisit, Empty> cancelVisit = TransactionFunction.define(
                        "cancelVisit", ScheduledVisit.class, Empty.class)
                .homeIn(TallyApplication.KIND, visit -> visit.accountId() + 1)
                .writes((context, visit) -> {
                    context.cancel(visit.call());
                    return Result.ok();
                });
        cluster.deployCatalog(createCatalog(2, List.of(defineFunction(2, 1), cancelVisit)));

        visits.forEach(visit -> requests.executeRequest(cancelVisit, visit));
        assertTrue(cluster.cluster.getEvents().getWallTimeMs()
                < visits.getFirst().call().timeMs());
        cluster.cluster.runFor(2 * SCHEDULE_DELAY_MS);

        assertEquals(List.of(), requests.exportTable(ACCOUNTS));
    }

    /** Deploys version 1, in which the home of a visit is its account. */
    private List<ScheduledVisit> scheduleVisits(List<Visit> visits) {
        TransactionFunction<Visit, Account> countVisit = defineFunction(0, 0);
        List<ScheduledVisit> scheduledVisits = new ArrayList<>();
        TransactionFunction<Visit, Empty> scheduleVisit = TransactionFunction.define(
                        "scheduleVisit", Visit.class, Empty.class)
                .homeIn(TallyApplication.KIND, Visit::accountId)
                .writes((context, visit) -> {
                    ScheduledCall call = context.schedule(context.getTimeMs() + SCHEDULE_DELAY_MS, countVisit, visit);
                    scheduledVisits.add(new ScheduledVisit(visit.accountId(), call));
                    return Result.ok();
                });
        cluster.deployCatalog(createCatalog(1, List.of(countVisit, scheduleVisit)));
        visits.forEach(visit -> requests.executeRequest(scheduleVisit, visit));
        return scheduledVisits;
    }

    /** Returns a completed future. */
    private CompletableFuture<Result<Account>> sendCall(EncodedCall call) {
        CompletableFuture<Result<Account>> reply = new CompletableFuture<>();
        new SimulatedClient(
                        cluster.cluster, cluster.cluster.getClientEndpoints().getFirst(), new SplittableRandom(1))
                .submitCall(
                        new FunctionCall<>(
                                call, clientFunction.getResultCodec(), requestId, new FutureCallback<>(reply)),
                        Scenario.TIMEOUT_MS * EventQueue.MS);
        cluster.cluster.getEvents().runUntil(reply::isDone, Scenario.TIMEOUT_MS, () -> "the call has no reply");
        return reply;
    }

    private void assertSingleExecution(TallyCluster target, Account expectedAccount) {
        Requests calls = target.cluster.getRequests();
        assertEquals(
                Result.ok(expectedAccount),
                calls.submitCall(clientFunction, VISIT, requestId).get().result());
        assertEquals(
                Result.ok(expectedAccount),
                calls.submitCancellation(clientFunction, VISIT, requestId).get().result());
        assertEquals(List.of(expectedAccount), calls.exportTable(ACCOUNTS));
    }

    private CallOutcome<Account> callDuringDeployAndRollback() {
        Supplier<CallOutcome<Account>> outcome = requests.submitCall(clientFunction, VISIT, requestId);
        nextCatalogs.add(createCatalog(1, 1));
        nextCatalogs.add(createCatalog(2, 0));
        return outcome.get();
    }

    private Catalog createCatalog(long version, long offset) {
        return createCatalog(version, List.of(defineFunction(version, offset)));
    }

    private static Catalog createCatalog(long version, List<TransactionFunction<?, ?>> functions) {
        return new Catalog(
                new RequestIdentityTest.Version(List.of(ACCOUNTS), functions), version, FunctionMonitor.NONE);
    }

    /** The table is not lendable, so the function fails in any partition but its version's home. */
    private TransactionFunction<Visit, Account> defineFunction(long version, long offset) {
        return TransactionFunction.define("countVisit", Visit.class, Account.class)
                .homeIn(TallyApplication.KIND, visit -> {
                    Catalog nextCatalog = nextCatalogs.peek();
                    if (nextCatalog != null && nextCatalog.getVersion() == version + 1) {
                        nextCatalogs.remove();
                        cluster.cluster.getEvents().schedule(0, () -> cluster.deployCatalog(nextCatalog));
                    }
                    return visit.accountId() + offset;
                })
                .writes((context, visit) -> {
                    Account old = context.get(ACCOUNTS, visit.accountId() + offset);
                    Account account = new Account(visit.accountId() + offset, old == null ? 1 : old.visitCount() + 1);
                    context.put(ACCOUNTS, account);
                    return Result.ok(account);
                });
    }
}
