package io.hotshard.testkit;

import static io.hotshard.testkit.RequestIdentityTest.assertError;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionPause;
import io.hotshard.api.KeySelector;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.protocol.CallError;
import io.hotshard.testkit.RequestIdentityTest.Version;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Application code that changes its arguments in place. */
final class ChangedArgumentsTest {
    record Account(@PartitionId long id, long paymentCount) {}

    record Subnet(@PartitionId byte[] address, long hitCount) {}

    record Count(long value) {}

    record Payout(long payerId, List<Long> recipientIds) {
        Payout {
            recipientIds = new ArrayList<>(recipientIds);
        }
    }

    /** What an HTTP client sends. */
    @SuppressWarnings("ArrayRecordComponent")
    record Address(byte[] address) {}

    @SuppressWarnings("ArrayRecordComponent")
    record MaskedAddress(byte[] address) {
        MaskedAddress {
            maskAddress(address);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    record OverflowingAddress(byte[] address) {
        OverflowingAddress {
            if (address[3] == 7) {
                overflowStack();
            }
        }
    }

    enum Change {
        PAUSE,
        REMOVAL,
        NO_MASK
    }

    private static final PartitionKind KIND = PartitionKind.define("account");
    private static final Table<Account> ACCOUNTS = Table.defineLendable(1, "accounts", KIND, Account.class);
    private static final Table<Subnet> SUBNETS = Table.define(2, "subnets", KIND, Subnet.class);

    private static final TransactionFunction<Payout, Count> PAY = TransactionFunction.define(
                    "pay", Payout.class, Count.class)
            .homeIn(KIND, Payout::payerId)
            .writes((context, payout) -> {
                long paidCount = 0;
                for (; !payout.recipientIds().isEmpty(); paidCount++) {
                    long id = payout.recipientIds().removeFirst();
                    Account account = context.get(ACCOUNTS, id);
                    context.put(ACCOUNTS, new Account(id, account == null ? 1 : account.paymentCount() + 1));
                }
                return Result.ok(new Count(paidCount));
            });

    private static final TransactionFunction<Address, Count> HIT = defineHit(Address.class, Address::address);
    private static final Catalog MASKING_CONSTRUCTOR =
            createCatalog(0, PAY, defineHit(MaskedAddress.class, MaskedAddress::address));
    private static final Catalog MASKING_SELECTOR = createCatalog(1, defineHit(Address.class, arguments -> {
        maskAddress(arguments.address());
        return arguments.address();
    }));
    private static final Catalog OVERFLOWING_SELECTOR = createCatalog(1, defineHit(Address.class, arguments -> {
        maskAddress(arguments.address());
        overflowStack();
        return arguments.address();
    }));

    /** A selector that captures a value would have a computed home. */
    private static Runnable onMask = () -> {};

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(MASKING_CONSTRUCTOR);

    private final Requests requests = cluster.cluster.getRequests();
    private final RequestId requestId = requests.createRequestId(HIT);

    @Test
    void givesEachExecutionTheListThatWasSent() {
        List<Long> recipientIds = LongStream.range(1, 9).boxed().toList();

        CallOutcome<Count> outcome = requests.executeRequest(PAY, new Payout(0, recipientIds));

        assertEquals(Result.ok(new Count(8)), outcome.requireResult());
        assertEquals(
                Set.copyOf(recipientIds.stream().map(id -> new Account(id, 1)).toList()),
                Set.copyOf(requests.exportTable(ACCOUNTS)));
    }

    @ParameterizedTest
    @EnumSource
    void findsResultWithoutTheConstructorThatChangedItsHome(Change change) {
        assertResultSurvivesChange(MASKING_CONSTRUCTOR, change);
    }

    @ParameterizedTest
    @EnumSource
    void findsResultWithoutTheSelectorThatChangedItsHome(Change change) {
        cluster.deployCatalog(MASKING_SELECTOR);
        assertResultSurvivesChange(MASKING_SELECTOR, change);
    }

    @Test
    void executesNoRequestThatWasCancelledDuringPause() {
        cluster.deployCatalog(MASKING_CONSTRUCTOR.withPause(new FunctionPause(0, Set.of(HIT.getName()))));
        assertError(ErrorCode.REQUEST_CANCELLED, cancelHit(7));

        cluster.deployCatalog(MASKING_CONSTRUCTOR);

        assertError(ErrorCode.REQUEST_CANCELLED, sendHit(7));
        assertEquals(List.of(), requests.exportTable(SUBNETS));
    }

    /** A Java client sends the bytes that the constructor has changed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void sharesResultBetweenSentAndConstructedHome(int firstHostByte) {
        Result<Count> expectedResult = sendHit(firstHostByte).requireResult();

        assertEquals(expectedResult, cancelHit(7 - firstHostByte).requireResult());
        assertEquals(expectedResult, sendHit(7 - firstHostByte).requireResult());
    }

    /** A home record commits before its result, but the copy of its shard can end earlier. */
    @Test
    void restoresHomeRecordsThatCommittedAfterTheCopyOfTheirShardEnded() throws IOException {
        List<RequestId> requestIds = new ArrayList<>();
        SimulatedBackup backup = new ScriptedCommand(cluster.cluster, (_, _, request) -> {
                    for (int count = 0; request instanceof BackupMessage.GetBarrier && count < 16; count++) {
                        Address address = new Address(new byte[] {10, 0, (byte) requestIds.size(), 7});
                        requestIds.add(requests.executeRequest(HIT, address).requestId());
                    }
                })
                .takeBackup();

        try (TallyCluster restored = new TallyCluster(MASKING_CONSTRUCTOR)) {
            new ScriptedCommand(restored.cluster, ScriptedCommand.Interceptor.NONE).restoreBackup(backup);
            restored.deployCatalog(MASKING_CONSTRUCTOR.withPause(new FunctionPause(0, Set.of(HIT.getName()))));

            List<Subnet> subnets = restored.cluster.getRequests().exportTable(SUBNETS);
            assertNotEquals(List.of(), subnets);
            for (Subnet subnet : subnets) {
                byte index = subnet.address()[2];
                CallOutcome<Count> cancellation = restored.cluster
                        .getRequests()
                        .submitCancellation(HIT, new Address(new byte[] {10, 0, index, 7}), requestIds.get(index))
                        .get();
                assertEquals(Result.ok(new Count(1)), cancellation.requireResult());
            }
        }
    }

    /** The first call stores no home record: it has the changed bytes, or precedes cluster version 3. */
    @ParameterizedTest(name = "clusterVersion={0} hostByte={1}")
    @CsvSource({"2, 7", "3, 0"})
    void cancelsNoExecutedRequestWithoutHomeRecordDuringPause(int clusterVersion, int hostByte) {
        try (TallyCluster paused = new TallyCluster(MASKING_CONSTRUCTOR, clusterVersion)) {
            Requests calls = paused.cluster.getRequests();
            Result<Count> expectedResult = calls.submitCall(HIT, createAddress(hostByte), requestId)
                    .get()
                    .requireResult();
            paused.deployCatalog(MASKING_CONSTRUCTOR.withPause(new FunctionPause(0, Set.of(HIT.getName()))));

            assertEquals(
                    expectedResult,
                    calls.submitCancellation(HIT, createAddress(7), requestId)
                            .get()
                            .requireResult());
        }
    }

    @Test
    void reportsNoConflictWhileTheConstructorIsPaused() {
        sendHit(0).requireResult();
        sendHit(7).requireResult();
        cluster.deployCatalog(MASKING_CONSTRUCTOR.withPause(new FunctionPause(0, Set.of(HIT.getName()))));

        assertError(ErrorCode.FUNCTION_PAUSED, sendHit(7));
    }

    @Test
    void cancelsNoRequestWhileItsSelectorFailsTransiently() {
        sendHit(0).requireResult();
        cluster.deployCatalog(OVERFLOWING_SELECTOR);

        assertError(ErrorCode.INVALID_ARGUMENT, cancelHit(7));
    }

    @Test
    @ExpectedToFail(value = "only the selector can find the home", withExceptions = AssertionFailedError.class)
    void cancelsRequestWhoseFailingSelectorChangesItsHome() {
        cluster.deployCatalog(OVERFLOWING_SELECTOR);

        assertError(ErrorCode.REQUEST_CANCELLED, cancelHit(7));
    }

    @ParameterizedTest(name = "isPaused={0}")
    @ValueSource(booleans = {false, true})
    void cancelsRequestWhoseFailingConstructorOnlyReadsItsHome(boolean isPaused) {
        Catalog catalog = createCatalog(1, defineHit(OverflowingAddress.class, OverflowingAddress::address));
        cluster.deployCatalog(isPaused ? catalog.withPause(new FunctionPause(0, Set.of(HIT.getName()))) : catalog);

        assertError(ErrorCode.REQUEST_CANCELLED, cancelHit(7));

        cluster.deployCatalog(createCatalog(2, HIT));
        assertError(ErrorCode.REQUEST_CANCELLED, sendHit(7));
    }

    /** A call with the bytes of another version can have executed since the record was stored. */
    @Test
    void looksUpResultOfReplacedVersionBehindHomeRecord() {
        Queue<byte[]> replies = new ArrayDeque<>(List.of(
                new byte[0],
                new CallError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED, "the first result").encodeReply()));
        LegacyResults results = new LegacyResults() {
            {
                setLastIdMs(Long.MAX_VALUE);
            }

            @Override
            public boolean mayHaveOtherHome(FunctionSignature signature, long idTimestampMs) {
                return signature.hasArrayHome();
            }

            @Override
            public void findResult(
                    Catalog catalog, int functionId, RequestId id, byte[] arguments, Consumer<byte[]> onReply) {
                onReply.accept(replies.remove());
            }
        };
        cluster.deployCatalog(MASKING_SELECTOR.withHistory(List.of(), results));

        assertError(ErrorCode.FUNCTION_FAILED, sendHit(7));
        assertEquals(List.of(), requests.exportTable(SUBNETS));
    }

    @ParameterizedTest(name = "throwsError={0}")
    @ValueSource(booleans = {false, true})
    void executesCallWhoseHintSelectorThrows(boolean throwsError) {
        TransactionFunction<Count, Count> echo = TransactionFunction.define("echo", Count.class, Count.class)
                .homeIn(KIND, Count::value)
                .alsoAccesses(KIND, count -> {
                    if (throwsError) {
                        throw new AssertionError("no hint");
                    }
                    return 1 / count.value();
                })
                .writes((_, count) -> Result.ok(count));
        cluster.deployCatalog(createCatalog(1, echo));

        assertEquals(
                Result.ok(new Count(0)),
                requests.executeRequest(echo, new Count(0)).requireResult());
    }

    /** The result does not name the partition of the raw bytes, so only their home record leads to it. */
    @Test
    void restoresHomeRecordOfRetry() throws IOException {
        sendHit(0).requireResult();
        sendHit(7).requireResult();

        assertResultSurvivesRestores();
    }

    @ParameterizedTest(name = "secondHostByte={0}")
    @ValueSource(ints = {1, 7})
    void executesOnceIfDeployChangesTheRecordedHome(int secondHostByte) throws IOException {
        // The mask maps 7 to 0, and this selector to secondHostByte. With 7, that is the declared home.
        Catalog secondCatalog = secondHostByte == 7
                ? createCatalog(2, HIT)
                : createCatalog(2, defineHit(Address.class, arguments -> {
                    setHostByte(arguments.address(), 1);
                    return arguments.address();
                }));
        cluster.deployCatalog(createCatalog(1, defineHit(Address.class, arguments -> {
            maskAndNotify(arguments.address());
            return arguments.address();
        })));
        onMask = () -> cluster.cluster.getEvents().schedule(0, () -> cluster.deployCatalog(secondCatalog));
        try {
            sendHit(7).requireResult();
        } finally {
            onMask = () -> {};
        }

        assertEquals(secondHostByte, requests.exportTable(SUBNETS).getFirst().address()[3]);
        assertResultSurvivesRestores();
    }

    /** Restores a backup, and a backup of the restored cluster, under a version that selects a partition without a result. */
    private void assertResultSurvivesRestores() throws IOException {
        Catalog catalog = createCatalog(0, defineHit(Address.class, arguments -> {
            setHostByte(arguments.address(), 2);
            return arguments.address();
        }));
        SimulatedBackup backup = new ScriptedCommand(cluster.cluster, ScriptedCommand.Interceptor.NONE).takeBackup();
        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            try (TallyCluster restored = new TallyCluster(catalog)) {
                new ScriptedCommand(restored.cluster, ScriptedCommand.Interceptor.NONE).restoreBackup(backup);
                backup = new ScriptedCommand(restored.cluster, ScriptedCommand.Interceptor.NONE).takeBackup();
                Requests calls = restored.cluster.getRequests();
                CallOutcome<Count> retry =
                        calls.submitCall(HIT, createAddress(7), requestId).get();
                if (retry.error() != null) {
                    // The result can have only the fingerprint of bytes that this version does not produce.
                    assertError(ErrorCode.REQUEST_ID_CONFLICT, retry);
                }
                assertEquals(
                        List.of(1L),
                        calls.exportTable(SUBNETS).stream()
                                .map(Subnet::hitCount)
                                .toList());
            }
        }
    }

    private static void overflowStack() {
        throw new StackOverflowError();
    }

    private static void maskAndNotify(byte[] address) {
        maskAddress(address);
        onMask.run();
    }

    private static void setHostByte(byte[] address, int hostByte) {
        address[3] = (byte) hostByte;
    }

    private void assertResultSurvivesChange(Catalog catalog, Change change) {
        Result<Count> expectedResult = sendHit(7).requireResult();

        cluster.deployCatalog(
                switch (change) {
                    case PAUSE -> catalog.withPause(new FunctionPause(0, Set.of(HIT.getName())));
                    case REMOVAL -> createCatalog(2).withHistory(List.of(catalog.getSchema()), LegacyResults.NONE);
                    case NO_MASK -> createCatalog(2, HIT);
                });

        assertEquals(expectedResult, sendHit(7).requireResult());
        assertEquals(expectedResult, cancelHit(7).requireResult());
        assertEquals(
                List.of(1L),
                requests.exportTable(SUBNETS).stream().map(Subnet::hitCount).toList());
    }

    private CallOutcome<Count> sendHit(int hostByte) {
        return requests.submitCall(HIT, createAddress(hostByte), requestId).get();
    }

    private CallOutcome<Count> cancelHit(int hostByte) {
        return requests.submitCancellation(HIT, createAddress(hostByte), requestId)
                .get();
    }

    private static Address createAddress(int hostByte) {
        return new Address(new byte[] {10, 0, 0, (byte) hostByte});
    }

    private static void maskAddress(byte[] address) {
        address[3] = 0;
    }

    private static <A extends Record> TransactionFunction<A, Count> defineHit(Class<A> type, KeySelector<A> selector) {
        return TransactionFunction.define("hit", type, Count.class)
                .homeInKey(KIND, selector)
                .writes((context, arguments) -> {
                    byte[] address = (byte[]) selector.selectKey(arguments);
                    Subnet subnet = context.get(SUBNETS, address);
                    long hitCount = subnet == null ? 1 : subnet.hitCount() + 1;
                    context.put(SUBNETS, new Subnet(address, hitCount));
                    return Result.ok(new Count(hitCount));
                });
    }

    private static Catalog createCatalog(long version, TransactionFunction<?, ?>... functions) {
        return new Catalog(new Version(List.of(ACCOUNTS, SUBNETS), List.of(functions)), version, FunctionMonitor.NONE);
    }
}
