package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.InjectedQuarantine;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Retries requests across versions whose differences the samples of a deploy do not show. */
final class RetryAcrossVersionsTest {
    record Payment(long senderId, long recipientId, long amount) {}

    record Total(long count) {}

    record NotedPayment(long senderId, long recipientId, long amount, String note) {}

    /** No sample has this amount, which alone moves the home partition. */
    private static final long RARE_AMOUNT = 987_654_321;

    private static final long RECIPIENT_ID = 2;
    private static final CounterJar AT_SENDER =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Payment(long senderId, long recipientId, long amount) { public Payment { /*check*/ } }
                    public record Total(long count) {}
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("pay", Payment.class, Total.class)
                            .homeIn(KIND, payment -> /*home*/payment.senderId())
                            .writes((context, payment) -> {
                                long count = readCounter(context, payment.recipientId()).count() + 1;
                                context.put(COUNTERS, new Counter(payment.recipientId(), count, Color.RED));
                                return Result.ok(new Total(count));
                            })""");
    private static final CounterJar AT_RECIPIENT =
            AT_SENDER.insertCode("home", "payment.amount() == " + RARE_AMOUNT + " ? payment.recipientId() : ");
    private static final CounterJar NORMALIZING =
            AT_SENDER.insertCode("check", "if (amount == " + RARE_AMOUNT + ") amount = 1;");
    private static final CounterJar LIMITED =
            AT_SENDER.insertCode("check", "if (amount > 1000) throw new InvalidArgumentException(\"too much\");");

    /** While it is set, the constructor of TIMING_OUT exceeds its CPU time, as a costly one can on a busier processor. */
    private static final String TIMEOUT_PROPERTY = "test.constructorTimesOut";

    private static final String FAILURE_PROPERTY = "test.constructorFails";

    private static final CounterJar TIMING_OUT =
            AT_SENDER.insertCode("check", "if (Boolean.getBoolean(\"" + TIMEOUT_PROPERTY + "\")) while (true) {}");

    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final TransactionFunction<Payment, Total> PAY_AT_SENDER = TransactionFunction.define(
                    "pay", Payment.class, Total.class)
            .homeIn(KIND, Payment::senderId)
            .writes((_, _) -> Result.ok(new Total(0)));
    private static final TransactionFunction<Payment, Total> PAY_AT_RECIPIENT = TransactionFunction.define(
                    "pay", Payment.class, Total.class)
            .homeIn(KIND, Payment::recipientId)
            .writes((_, _) -> Result.ok(new Total(0)));
    private static final Payment PAYMENT = new Payment(1, RECIPIENT_ID, RARE_AMOUNT);

    /** The request at each index got the count index + 1. */
    private final List<RequestId> requestIds = new ArrayList<>();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    /** As for a deployed copy of ticketing: an argument chose the home, and a retry can change that argument. */
    @Test
    void deploysDeclaredHomeChangeAndFindsTheResultsOfBothHomes() throws IOException {
        startCluster(
                3,
                AT_SENDER
                        .insertCode("home", "payment.amount() % 2 == 1 ? payment.recipientId() : ")
                        .buildJar(directory));
        executeRequests(PAY_AT_RECIPIENT);

        deployJar(AT_SENDER
                .replaceCode("implements Application", "implements RevisedApplication")
                .replaceCode("static Counter readCounter", """
                        public Application getPreviousRevision() {
                            return new Application() {
                                public List<Table<?>> getTables() { return List.of(); }
                                public List<TransactionFunction<?, ?>> getFunctions() {
                                    return List.of(TransactionFunction.define("pay", Payment.class, Total.class)
                                            .homeIn(KIND, Payment::recipientId).writes((context, payment) -> null));
                                }
                            };
                        }
                        static Counter readCounter""")
                .buildJar(directory));

        try (HotshardClient client = cluster.connectClient()) {
            Payment evenPayment = new Payment(1, RECIPIENT_ID, 2);
            HotshardException error = assertThrows(
                    HotshardException.class, () -> pay(client, PAY_AT_SENDER, evenPayment, requestIds.getFirst()));
            assertEquals(ErrorCode.REQUEST_ID_CONFLICT, error.getErrorCode());
        }
        assertFirstResults();
    }

    @Test
    void sharesResultsBetweenOldJavaClientAndHttpAfterAnArgumentWithDefaultIsAppended() throws IOException {
        startCluster(1, AT_SENDER.buildJar(directory));
        deployJar(AT_SENDER
                .replaceCode("long amount)", "long amount, @Nullable String currency)")
                .insertCode("check", "if (currency == null) currency = \"USD\";")
                .buildJar(directory));
        // The replaced version then counts as having executed no ID that is this far ahead.
        cluster.waitForStatus(_ -> assertDoesNotThrow(this::hasClosedVersion));
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
        long timestampMs = System.currentTimeMillis() + 59_000;
        RequestId javaFirstId = RequestId.derive(timestampMs, "java");
        RequestId httpFirstId = RequestId.derive(timestampMs, "http");

        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(1, pay(client, PAY_AT_SENDER, PAYMENT, javaFirstId));
            assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(javaFirstId));
            assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(httpFirstId));
            assertEquals(2, pay(client, PAY_AT_SENDER, PAYMENT, httpFirstId));
        }
    }

    @Test
    @ExpectedToFail(
            value = "it equals the retry of a request that the replaced version's Java client has sent",
            withExceptions = AssertionFailedError.class)
    void refusesReusedIdWhoseArgumentsOnlyTheReplacedConstructorEquates() throws IOException {
        startCluster(
                1,
                AT_SENDER.insertCode("check", "amount = Math.min(amount, 100);").buildJar(directory));
        deployJar(AT_SENDER.buildJar(directory));
        RequestId requestId = RequestId.generate();
        String firstResponse = postPayment(requestId, new Payment(1, RECIPIENT_ID, 100));
        if (!firstResponse.contains("OK")) {
            throw new IllegalStateException("firstResponse=" + firstResponse);
        }

        String response = postPayment(requestId, new Payment(1, RECIPIENT_ID, 500));

        assertTrue(response.contains(ErrorCode.REQUEST_ID_CONFLICT.name()), response);
    }

    @Test
    void returnsResultOfLargestRequestAfterArgumentsAreAppended() throws IOException {
        CounterJar withNote = AT_SENDER.replaceCode("long amount)", "long amount, String note)");
        startCluster(1, withNote.buildJar(directory));
        // Three numbers take one byte each, and the note's length takes three.
        String note = "x".repeat(Limits.MAX_ARGUMENT_BYTES - 6);
        NotedPayment payment = new NotedPayment(1, RECIPIENT_ID, 1, note);
        RequestId requestId = RequestId.generate();
        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(requestId, payment));

        deployJar(withNote.replaceCode("String note)", "String note, @Nullable String currency, @Nullable Long fee)")
                .buildJar(directory));

        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(requestId, payment));
        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(RequestId.generate(), payment));
        String response = postPayment(RequestId.generate(), new NotedPayment(1, RECIPIENT_ID, 1, note + "\0"));
        assertTrue(response.contains(ErrorCode.TOO_LARGE.name()), response);
    }

    @ParameterizedTest
    @ValueSource(strings = {"otherHome", "stricterConstructor", "noDeploy"})
    void reportsUnknownOutcomeWhileTheFirstAttemptsConstructorTimesOut(String change) throws IOException {
        startCluster(1, TIMING_OUT.buildJar(directory));
        executeRequest(PAY_AT_SENDER, 0);
        if (!change.equals("noDeploy")) {
            deployJar((change.equals("otherHome") ? AT_RECIPIENT : LIMITED).buildJar(directory));
        }

        System.setProperty(TIMEOUT_PROPERTY, "true");
        try {
            // A function's first three timeouts count as a cold start.
            for (int attemptCount = 0; attemptCount < 5; attemptCount++) {
                String response = postPayment(requestIds.getFirst());
                assertTrue(response.contains("\"outcome\":\"UNKNOWN\""), response);
            }
        } finally {
            System.clearProperty(TIMEOUT_PROPERTY);
        }

        assertFirstHttpResults();
    }

    @Test
    void executesNoJavaRetryWhileTheFirstAttemptsConstructorTimesOut() throws IOException {
        startCluster(1, TIMING_OUT.buildJar(directory));
        executeRequest(PAY_AT_SENDER, 0);
        deployJar(AT_RECIPIENT.buildJar(directory));

        System.setProperty(TIMEOUT_PROPERTY, "true");
        try (HotshardClient client = cluster.connectClient()) {
            CompletableFuture<?> retry =
                    client.callAsync(PAY_AT_RECIPIENT, PAYMENT, requestIds.getFirst(), Duration.ofSeconds(3));
            Throwable error =
                    assertThrows(CompletionException.class, retry::join).getCause();
            assertEquals(Outcome.UNKNOWN, ((HotshardException) error).getOutcome());
        } finally {
            System.clearProperty(TIMEOUT_PROPERTY);
        }

        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(1, pay(client, PAY_AT_RECIPIENT, PAYMENT, requestIds.getFirst()));
        }
    }

    @Test
    void executesNoRetryWhileTheFirstAttemptsConstructorIsQuarantined() throws IOException {
        deployAfterQuarantine(0, AT_RECIPIENT);

        assertRetryDoesNotExecute();
        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(RequestId.generate()));
    }

    @Test
    void executesNoRetryWithFutureIdWhileTheFirstAttemptsConstructorIsQuarantined() throws IOException {
        deployAfterQuarantine(55_000, AT_RECIPIENT);

        assertRetryDoesNotExecute();
    }

    /** Only the front end can find the first home, since the shards see the new constructor's values. */
    @Test
    void executesNoRetryWithFutureIdThatTheNewConstructorMoves() throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequest(PAY_AT_SENDER, 55_000);
        deployJar(AT_SENDER
                .insertCode("check", "if (amount == " + RARE_AMOUNT + ") senderId = recipientId;")
                .buildJar(directory));
        InjectedQuarantine.quarantineArgumentsBriefly(firstJarFile, "pay");

        assertRetryDoesNotExecute();
    }

    @Test
    void executesNewRequestsAfterARestartThatFollowsTheDeployThatEndsAQuarantine() throws IOException {
        deployAfterQuarantine(0, AT_RECIPIENT);
        RequestId newId = RequestId.generate();
        cluster.stopNode(0);
        cluster.startAllNodes();

        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(newId));
        assertRetryDoesNotExecute();
    }

    /** The old client sends its retry to the old home, and the running version cannot compute the new one. */
    @ParameterizedTest(name = "isQuarantined={0}")
    @ValueSource(booleans = {true, false})
    void storesNoRefusalInTheOldHomeWhileTheRunningConstructorFails(boolean isQuarantined) throws IOException {
        startCluster(1, AT_SENDER.buildJar(directory));
        Path nextJarFile = TIMING_OUT
                .insertCode("home", "payment.amount() == " + RARE_AMOUNT + " ? payment.recipientId() : ")
                .buildJar(directory);
        deployJar(nextJarFile);
        executeRequest(PAY_AT_RECIPIENT, 0);

        if (isQuarantined) {
            InjectedQuarantine.quarantineArguments(nextJarFile, 1, "pay");
        } else {
            System.setProperty(TIMEOUT_PROPERTY, "true");
        }
        try (HotshardClient client = cluster.connectClient()) {
            CompletableFuture<?> retry =
                    client.callAsync(PAY_AT_SENDER, PAYMENT, requestIds.getFirst(), TestCluster.TIMEOUT);
            HotshardException error = (HotshardException)
                    assertThrows(CompletionException.class, retry::join).getCause();
            assertEquals(isQuarantined ? ErrorCode.FUNCTION_FAILED : ErrorCode.INVALID_ARGUMENT, error.getErrorCode());
            assertEquals(Outcome.UNKNOWN, error.getOutcome());
        } finally {
            System.clearProperty(TIMEOUT_PROPERTY);
        }

        deployJar(nextJarFile);
        assertFirstResults();
    }

    @Test
    void storesNoRefusalInTheHomeOfAJarThatIsYetToBeDeployed() throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequest(PAY_AT_SENDER, 0);
        InjectedQuarantine.quarantineArguments(firstJarFile, "pay");

        try (HotshardClient client = cluster.connectClient()) {
            CompletableFuture<?> retry =
                    client.callAsync(PAY_AT_RECIPIENT, PAYMENT, requestIds.getFirst(), TestCluster.TIMEOUT);
            Throwable error =
                    assertThrows(CompletionException.class, retry::join).getCause();
            assertEquals(Outcome.UNKNOWN, ((HotshardException) error).getOutcome());
        }

        deployJar(AT_RECIPIENT.buildJar(directory));
        assertRetryDoesNotExecute();
    }

    /** The depth of a stack depends on whether the code has been compiled, and the loading of a class on the disk. */
    @ParameterizedTest(name = "statement={0} isDeployed={1}")
    @CsvSource({
        "'new Payment(senderId, recipientId, amount)', true",
        "'new Payment(senderId, recipientId, amount)', false",
        "throw new NoClassDefFoundError(), true"
    })
    void executesNoRetryWhileTheFirstAttemptsConstructorFailsTransiently(String statement, boolean isDeployed)
            throws IOException {
        String check = "if (Boolean.getBoolean(\"" + FAILURE_PROPERTY + "\")) " + statement + ";";
        startCluster(1, AT_SENDER.insertCode("check", check).buildJar(directory));
        executeRequest(PAY_AT_SENDER, 0);
        if (isDeployed) {
            deployJar(AT_RECIPIENT.buildJar(directory));
        }

        System.setProperty(FAILURE_PROPERTY, "true");
        try {
            assertRetryDoesNotExecute();
        } finally {
            System.clearProperty(FAILURE_PROPERTY);
        }

        assertFirstHttpResults();
    }

    /** If the staged jar has run before, its quarantine still concerns the IDs of that time. */
    @ParameterizedTest(name = "isRollback={0}")
    @ValueSource(booleans = {true, false})
    void executesOnlyNewRequestsWhileAStagedConstructorIsQuarantined(boolean isRollback) throws IOException {
        Path runningJarFile = AT_RECIPIENT.buildJar(directory);
        Path stagedJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, runningJarFile);
        if (isRollback) {
            deployJar(stagedJarFile);
        }
        executeRequest(isRollback ? PAY_AT_SENDER : PAY_AT_RECIPIENT, 0);
        deployJar(runningJarFile);
        stageJar(stagedJarFile);
        InjectedQuarantine.quarantineArguments(stagedJarFile, 3, "pay");

        assertRetryDoesNotExecute();
        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(RequestId.generate()));
    }

    @ParameterizedTest(name = "isStaged={0}")
    @ValueSource(booleans = {true, false})
    void executesNewRequestsWhileAnotherConstructorAlwaysOverflowsTheStack(boolean isStaged) throws IOException {
        Path runningJarFile = AT_SENDER.buildJar(directory);
        Path failingJarFile = AT_SENDER
                .insertCode("check", "if (amount == " + RARE_AMOUNT + ") new Payment(0, 0, amount);")
                .buildJar(directory);
        startCluster(1, isStaged ? runningJarFile : failingJarFile);
        if (isStaged) {
            stageJar(failingJarFile);
        } else {
            deployJar(runningJarFile);
        }

        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(RequestId.generate()));
    }

    @ParameterizedTest(name = "restartsNode={0}")
    @ValueSource(booleans = {true, false})
    void appliesNoQuarantineThatADeployOfTheSameJarHasEnded(boolean restartsNode) throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        InjectedQuarantine.quarantineArguments(firstJarFile, "pay");
        deployJar(firstJarFile);
        executeRequest(PAY_AT_SENDER, 0);
        deployJar(AT_RECIPIENT.buildJar(directory));
        if (restartsNode) {
            cluster.stopNode(0);
            cluster.startAllNodes();
        }

        assertFirstHttpResults();
    }

    /** The client has not run the constructor, so no version's encoding of the JSON matches the stored result. */
    @Test
    void executesNoHttpRetryWhoseIdConflictsInTheOldHome() throws IOException {
        startCluster(1, NORMALIZING.buildJar(directory));
        executeRequest(PAY_AT_SENDER, 0);
        deployJar(AT_SENDER
                .insertCode("check", "if (amount == " + RARE_AMOUNT + ") { amount = 1; senderId = recipientId; }")
                .buildJar(directory));

        String response = postPayment(requestIds.getFirst());

        assertTrue(response.contains("REQUEST_ID_CONFLICT"), response);
    }

    @Test
    void reportsNoConflictWhileTheNormalizingConstructorIsQuarantined() throws IOException {
        Path jarFile = NORMALIZING.buildJar(directory);
        startCluster(1, jarFile);
        RequestId requestId = RequestId.generate();
        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(requestId));
        InjectedQuarantine.quarantineArguments(jarFile, "pay");

        try (HotshardClient client = cluster.connectClient()) {
            CompletableFuture<?> retry = client.callAsync(PAY_AT_SENDER, PAYMENT, requestId, TestCluster.TIMEOUT);
            HotshardException error = (HotshardException)
                    assertThrows(CompletionException.class, retry::join).getCause();
            assertEquals(ErrorCode.FUNCTION_FAILED, error.getErrorCode());
            assertEquals(Outcome.UNKNOWN, error.getOutcome());
        }
    }

    @Test
    @ExpectedToFail(
            value = "a shard compares a retry only through the running constructor",
            withExceptions = AssertionFailedError.class)
    void returnsHttpResultToJavaRetryAfterRollbackOfNormalizingConstructor() throws IOException {
        startCluster(1, NORMALIZING.buildJar(directory));
        RequestId requestId = RequestId.generate();
        postPayment(requestId);
        deployJar(AT_SENDER.buildJar(directory));

        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(1, assertDoesNotThrow(() -> pay(client, PAY_AT_SENDER, PAYMENT, requestId)));
        }
    }

    @Test
    @ExpectedToFail(
            value = "a lookup in another home compares only the raw arguments",
            withExceptions = AssertionFailedError.class)
    void returnsHttpResultToJavaRetryIfTheConstructorNormalizesTheHome() throws IOException {
        startCluster(1, AT_SENDER.insertCode("check", "senderId = recipientId;").buildJar(directory));
        RequestId requestId = RequestId.generate();
        postPayment(requestId);

        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(1, assertDoesNotThrow(() -> pay(client, PAY_AT_SENDER, PAYMENT, requestId)));
        }
    }

    @Test
    void returnsFirstResultFromTheSameHomeAfterADeployEndsAQuarantine() throws IOException {
        deployAfterQuarantine(0, AT_SENDER.insertCode("check", "amount = Math.abs(amount);"));

        assertFirstHttpResults();
    }

    @Test
    void reportsUnknownOutcomeIfTheDeployThatEndsAQuarantineRefusesTheArguments() throws IOException {
        deployAfterQuarantine(
                0,
                AT_SENDER.insertCode(
                        "check", "if (amount == " + PAYMENT.amount() + ") throw new IllegalArgumentException();"));

        assertRetryDoesNotExecute();
    }

    @Test
    void reportsUnknownOutcomeIfTheDeployThatEndsAQuarantineChangesTheArguments() throws IOException {
        deployAfterQuarantine(0, AT_SENDER.insertCode("check", "if (amount == " + RARE_AMOUNT + ") amount = 1;"));

        assertRetryDoesNotExecute();
    }

    /** Only the front end can find the first home, since the shards see the new constructor's values. */
    @Test
    void executesNoRetryWhenTheQuarantineOfTheFirstAttemptsConstructorExpires() throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequest(PAY_AT_SENDER, 0);
        deployJar(AT_SENDER
                .insertCode("check", "if (amount == " + RARE_AMOUNT + ") senderId = recipientId;")
                .buildJar(directory));
        assertRetryDoesNotExecute();
        InjectedQuarantine.quarantineArgumentsBriefly(firstJarFile, "pay");

        assertRetryDoesNotExecute();
        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(RequestId.generate()));
    }

    /** The ID stands for one that another node's old jar has executed after this node's start. */
    @ParameterizedTest(name = "usesHttp={0}")
    @ValueSource(booleans = {true, false})
    void executesNoRetryWhileTheConstructorOfAReplacedJarIsQuarantined(boolean usesHttp) throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequest(PAY_AT_SENDER, 55_000);
        cluster.stopNode(0);
        CounterJar nextJar = usesHttp
                ? AT_SENDER.insertCode("check", "if (amount == " + RARE_AMOUNT + ") senderId = recipientId;")
                : AT_RECIPIENT;
        Files.copy(
                nextJar.buildJar(directory),
                cluster.getNodeDirectory(0).path().resolve("application.jar"),
                StandardCopyOption.REPLACE_EXISTING);
        cluster.startAllNodes();
        cluster.waitForStatus(_ ->
                assertDoesNotThrow(() -> postPayment(requestIds.getFirst())).contains("\"count\":1"));
        InjectedQuarantine.quarantineArgumentsBriefly(firstJarFile, "pay");

        if (usesHttp) {
            assertRetryDoesNotExecute();
        } else {
            // The client retries until the quarantine has expired.
            try (HotshardClient client = cluster.connectClient()) {
                assertEquals(1, pay(client, PAY_AT_RECIPIENT, PAYMENT, requestIds.getFirst()));
            }
        }
    }

    /** Executes one request whose ID is idOffsetMs ahead, quarantines its constructor, and deploys nextJar. */
    private void deployAfterQuarantine(long idOffsetMs, CounterJar nextJar) throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequest(PAY_AT_SENDER, idOffsetMs);
        InjectedQuarantine.quarantineArguments(firstJarFile, "pay");
        deployJar(nextJar.buildJar(directory));
    }

    private void assertRetryDoesNotExecute() throws IOException {
        String response = postPayment(requestIds.getFirst());
        assertTrue(response.contains("\"count\":1") || response.contains("\"outcome\":\"UNKNOWN\""), response);
    }

    private boolean hasClosedVersion() throws IOException {
        return RetainedVersions.readVersions(
                        Deployment.fetchSetting(cluster.admin),
                        VersionHistory.EMPTY,
                        new ApplicationPeers(cluster.file)::fetchPart)
                .entries()
                .stream()
                .anyMatch(RetainedVersions.Entry::closed);
    }

    @Test
    void refusesAnotherHomeForARead() throws IOException {
        String definition = """
                , TransactionFunction.define("count", Payment.class, Total.class)
                        .homeIn(KIND, Payment::%s).reads((context, payment) -> Result.ok(new Total(0)))""";
        startCluster(
                3,
                AT_SENDER
                        .insertCode("functions", definition.formatted("senderId"))
                        .buildJar(directory));
        Path changedJar = AT_SENDER
                .insertCode("functions", definition.formatted("recipientId"))
                .buildJar(directory);
        TransactionFunction<Payment, Total> countAtRecipient = TransactionFunction.define(
                        "count", Payment.class, Total.class)
                .homeIn(KIND, Payment::recipientId)
                .reads((_, _) -> Result.ok(new Total(0)));

        try (HotshardClient client = cluster.connectClient()) {
            HotshardException error =
                    assertThrows(HotshardException.class, () -> client.call(countAtRecipient, PAYMENT));
            assertEquals(ErrorCode.UNKNOWN_FUNCTION, error.getErrorCode());
        }
        assertThrows(ConfigurationException.class, () -> deployJar(changedJar));
    }

    @Test
    void returnsFirstResultAfterHomeChangeRollbackAndRestart() throws IOException {
        startCluster(3, AT_SENDER.buildJar(directory));
        executeRequests(PAY_AT_SENDER);

        deployJar(AT_RECIPIENT.buildJar(directory));
        assertFirstResults();
        executeRequests(PAY_AT_RECIPIENT);
        assertFirstResults();

        deployJar(AT_SENDER.buildJar(directory));
        assertFirstResults();
        executeRequests(PAY_AT_SENDER);

        deployJar(LIMITED.buildJar(directory));
        cluster.close();
        cluster.startAllNodes();
        assertFirstResults();
    }

    @Test
    void returnsFirstResultWhateverOneNodesClockRecorded() throws IOException {
        startCluster(1, CounterJar.BASE.buildJar(directory));
        deployJar(AT_SENDER.buildJar(directory));
        executeRequests(PAY_AT_SENDER);
        deployJar(LIMITED.buildJar(directory));
        cluster.close();

        // This is how the history looks to a node whose clock is three days ahead.
        long offsetMs = TimeUnit.DAYS.toMillis(3);
        ApplicationFiles files =
                new ApplicationFiles(cluster.getNodeDirectory(0).path().resolve("data/application"));
        VersionHistory history = files.readHistory();
        List<VersionHistory.Entry> entries = history.entries().stream()
                .map(entry -> new VersionHistory.Entry(
                        entry.version(), entry.lastUseMs() - offsetMs, entry.retainedUntilMs() - offsetMs))
                .toList();
        files.writeHistory(new VersionHistory(history.formatVersion(), entries, history.configured()));
        cluster.startAllNodes();

        assertFirstHttpResults();
    }

    @Test
    void executesNothingUnderAReplacedJarBeforeTheOtherNodesKnowIt() throws IOException {
        startCluster(3, AT_SENDER.buildJar(directory));
        cluster.stopNode(0);
        NodeDirectory node = cluster.getNodeDirectory(0);
        ApplicationCode replacement = ApplicationCode.loadFile(AT_RECIPIENT.buildJar(directory));
        Path files = node.path().resolve("data/application");

        try (ApplicationHost host = new ApplicationHost(replacement, files, cluster.file, node.readConfig(), false)) {
            assertEquals(-1, host.getEngineCatalog().getVersion());
        }
    }

    @Test
    void executesConcurrentAttemptsOnceWhileShardsRunDifferentJars() throws IOException {
        startCluster(3, AT_SENDER.buildJar(directory));
        cluster.stopNode(0);
        Files.copy(
                AT_RECIPIENT.buildJar(directory),
                cluster.getNodeDirectory(0).path().resolve("application.jar"),
                StandardCopyOption.REPLACE_EXISTING);
        cluster.startAllNodes();
        cluster.waitForStatus(_ -> findCounterLedBy(0) >= 0 && findCounterLedBy(1) >= 0);
        Payment payment = new Payment(findCounterLedBy(1), findCounterLedBy(0), RARE_AMOUNT);
        int requestCount = 100;

        try (HotshardClient client = cluster.connectClient()) {
            for (int count = 1; count <= requestCount; count++) {
                RequestId requestId = RequestId.generate();
                CompletableFuture<Long> first =
                        CompletableFuture.supplyAsync(() -> pay(client, PAY_AT_SENDER, payment, requestId));
                assertEquals(count, pay(client, PAY_AT_RECIPIENT, payment, requestId));
                assertEquals(count, first.join());
            }
        }
    }

    @Test
    void answersRetriesOfManyLargeJarsInBoundedHeap() throws IOException {
        int resourceBytes = 30 << 20;
        int versionCount = 12;
        startCluster(1, AT_SENDER.buildJar(directory));
        long initialBytes = measureLiveHeapBytes();

        for (int index = 0; index < versionCount; index++) {
            executeRequest(index % 2 == 0 ? PAY_AT_SENDER : PAY_AT_RECIPIENT, 0);
            // Half of the versions hold their bytes in a static field, and half in the jar.
            boolean isStatic = index % 4 < 2;
            Path jarFile = (index % 2 == 0 ? AT_RECIPIENT : AT_SENDER)
                    .replaceCode(
                            "static final PartitionKind",
                            "static final byte[] TABLE = new byte[%d]; static final PartitionKind"
                                    .formatted(index + (isStatic ? resourceBytes : 0)))
                    .buildJar(directory);
            try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
                Files.write(jar.getPath("table.bin"), new byte[isStatic ? 0 : resourceBytes]);
            }
            deployJar(jarFile);
        }
        long maxBytes = initialBytes + 7L * resourceBytes;
        assertLiveHeapBelow(maxBytes);

        cluster.close();
        cluster.startAllNodes();
        assertFirstResults();
        assertLiveHeapBelow(maxBytes);
    }

    private void startCluster(int nodeCount, Path jarFile) throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"), nodeCount, Transport.LOOPBACK, Map.of(), jarFile);
        cluster.startAllNodes();
    }

    private void stageJar(Path jarFile) {
        Deployer interrupted = new Deployer(cluster.file, step -> {
            if (step.startsWith("Switching the shards")) {
                throw new IllegalStateException("interrupted");
            }
        });
        assertThrows(IllegalStateException.class, () -> interrupted.deployJar(Files.readAllBytes(jarFile), true));
    }

    private void deployJar(Path jarFile) throws IOException {
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jarFile), true);
    }

    /** Uses IDs that are hours behind, current, and almost as far ahead as a shard accepts. */
    private void executeRequests(TransactionFunction<Payment, Total> function) {
        for (long offsetMs : new long[] {-TimeUnit.HOURS.toMillis(5), 0, 55_000}) {
            executeRequest(function, offsetMs);
        }
    }

    private void executeRequest(TransactionFunction<Payment, Total> function, long offsetMs) {
        RequestId requestId = RequestId.derive(System.currentTimeMillis() + offsetMs, "payment " + requestIds.size());
        requestIds.add(requestId);
        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(requestIds.size(), pay(client, function, PAYMENT, requestId));
        }
    }

    /** Retries from Java clients of both declarations, and over HTTP. */
    private void assertFirstResults() throws IOException {
        try (HotshardClient client = cluster.connectClient()) {
            for (int index = 0; index < requestIds.size(); index++) {
                RequestId requestId = requestIds.get(index);
                assertEquals(index + 1, pay(client, PAY_AT_RECIPIENT, PAYMENT, requestId));
                assertEquals(index + 1, pay(client, PAY_AT_SENDER, PAYMENT, requestId));
            }
        }
        assertFirstHttpResults();
    }

    private void assertFirstHttpResults() throws IOException {
        for (int index = 0; index < requestIds.size(); index++) {
            assertEquals("{\"status\":\"OK\",\"count\":" + (index + 1) + "}", postPayment(requestIds.get(index)));
        }
    }

    private static long pay(
            HotshardClient client, TransactionFunction<Payment, Total> function, Payment payment, RequestId requestId) {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (true) {
            try {
                return client.call(function, payment, requestId).getValue().count();
            } catch (HotshardException e) {
                if (!e.getErrorCode().isRetryable() || System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
            }
        }
    }

    private String postPayment(RequestId requestId) throws IOException {
        return postPayment(requestId, PAYMENT);
    }

    private String postPayment(RequestId requestId, Record payment) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(0),
                        "/v1/functions/pay",
                        Map.of("Idempotency-Key", requestId.toString()),
                        Deployment.MAPPER.writeValueAsString(payment))
                .getText();
    }

    /** Returns -1 if nodeId leads none of the first counters. */
    private long findCounterLedBy(int nodeId) {
        for (long id = 0; id < 20; id++) {
            String partition = "counter:" + id;
            if (Integer.valueOf(nodeId)
                    .equals(assertDoesNotThrow(() -> cluster.admin.locatePartition(partition))
                            .leaderNodeId())) {
                return id;
            }
        }
        return -1;
    }

    private static void assertLiveHeapBelow(long maxBytes) {
        long liveBytes = measureLiveHeapBytes();
        assertTrue(liveBytes < maxBytes, "liveBytes=" + liveBytes + " maxBytes=" + maxBytes);
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
