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
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.InjectedQuarantine;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.SingleDelivery;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries requests, from Java and over HTTP, across versions with other constructors and computed homes. */
final class RetryAcrossVersionsTest {
    record Payment(long senderId, long recipientId, long amount) {}

    record Total(long count) {}

    record NotedPayment(long senderId, long recipientId, long amount, String note) {}

    /** Only this amount moves the home partition. */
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
    /** Computes the home that AT_SENDER declares, so that the next two can replace it. */
    private static final CounterJar COMPUTING = AT_SENDER.insertCode("home", "payment.amount() < 0 ? 0 : ");

    private static final CounterJar MOVING_CONSTRUCTOR =
            AT_SENDER.insertCode("check", "if (amount == " + RARE_AMOUNT + ") { amount = 1; senderId = recipientId; }");
    private static final CounterJar AT_RECIPIENT =
            AT_SENDER.insertCode("home", "payment.amount() == " + RARE_AMOUNT + " ? payment.recipientId() : ");
    private static final CounterJar NORMALIZING =
            AT_SENDER.insertCode("check", "if (amount == " + RARE_AMOUNT + ") amount = 1;");
    private static final String LIMIT_CHECK = "if (amount > 1000) throw new InvalidArgumentException(\"too much\");";
    private static final String FAILURE_PROPERTY = "test.constructorFails";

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

    /** As for a deployed copy of ticketing, in whose first releases an argument chose the home. */
    @Test
    void keepsHomeRecordsOfRevisedFunctionWhoseHomeIsNowDeclared() throws IOException {
        Path firstJarFile = AT_RECIPIENT.buildJar(directory);
        startCluster(3, firstJarFile);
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
        executeRequests(PAY_AT_SENDER);
        deployJar(firstJarFile);
        assertFirstResults();
    }

    @Test
    void sharesResultsBetweenOldJavaClientAndHttpAfterAnArgumentWithDefaultIsAppended() throws IOException {
        startCluster(1, AT_SENDER.buildJar(directory));
        deployJar(AT_SENDER
                .replaceCode("long amount)", "long amount, @Nullable String currency)")
                .insertCode("check", "if (currency == null) currency = \"USD\";")
                .buildJar(directory));
        long timestampMs = System.currentTimeMillis();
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

    static Stream<Arguments> listChanges() {
        return Stream.of(
                Arguments.argumentSet("other selector", COMPUTING, AT_RECIPIENT),
                Arguments.argumentSet("constructor that moves the home", COMPUTING, MOVING_CONSTRUCTOR),
                Arguments.argumentSet("removed function with a computed home", AT_RECIPIENT, CounterJar.BASE),
                Arguments.argumentSet("normalizing constructor", AT_SENDER, NORMALIZING),
                Arguments.argumentSet("stricter constructor", NORMALIZING, AT_SENDER.insertCode("check", LIMIT_CHECK)),
                Arguments.argumentSet("removed function", AT_SENDER, CounterJar.BASE));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void returnsFirstResultWhileItsConstructorIsQuarantined(CounterJar firstJar, CounterJar nextJar)
            throws IOException {
        Path firstJarFile = firstJar.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequests(PAY_AT_SENDER);

        InjectedQuarantine.quarantineArguments(firstJarFile, "pay");
        assertFirstResults();

        deployJar(nextJar.buildJar(directory));
        assertFirstResults();
    }

    @ParameterizedTest(name = "deploysSameJar={0}")
    @ValueSource(booleans = {false, true})
    void servesOldAndNewRequestsAfterADeployEndsAQuarantineAndAfterARestart(boolean deploysSameJar) throws IOException {
        Path firstJarFile = COMPUTING.buildJar(directory);
        startCluster(1, firstJarFile);
        executeRequest(PAY_AT_SENDER, 0);
        InjectedQuarantine.quarantineArguments(firstJarFile, "pay");

        deployJar(deploysSameJar ? firstJarFile : AT_RECIPIENT.buildJar(directory));
        executeHttpRequest();
        assertFirstResults();

        cluster.stopNode(0);
        cluster.startAllNodes();
        executeHttpRequest();
        assertFirstResults();
    }

    @Test
    void executesNewRequestsWhileAReplacedConstructorAlwaysOverflowsTheStack() throws IOException {
        String check = "if (amount == " + RARE_AMOUNT + ") new Payment(0, 0, amount);";
        startCluster(1, AT_SENDER.insertCode("check", check).buildJar(directory));

        deployJar(AT_SENDER.buildJar(directory));

        executeHttpRequest();
    }

    @ParameterizedTest(name = "hasComputedHome={0} isQuarantined={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void storesNoRefusalWhileTheRunningConstructorFails(boolean hasComputedHome, boolean isQuarantined)
            throws IOException {
        startCluster(1, (hasComputedHome ? COMPUTING : AT_SENDER).buildJar(directory));
        Path nextJarFile = (hasComputedHome ? AT_RECIPIENT : AT_SENDER)
                .insertCode("check", "if (Boolean.getBoolean(\"" + FAILURE_PROPERTY + "\")) while (true) {}")
                .buildJar(directory);
        deployJar(nextJarFile);
        executeRequest(PAY_AT_RECIPIENT, 0);
        RequestId newId = RequestId.generate();

        if (isQuarantined) {
            InjectedQuarantine.quarantineArguments(nextJarFile, 1, "pay");
        } else {
            System.setProperty(FAILURE_PROPERTY, "true");
        }
        try (HotshardClient client = cluster.connectClient()) {
            CompletableFuture<?> call = client.callAsync(PAY_AT_SENDER, PAYMENT, newId, TestCluster.TIMEOUT);
            HotshardException error = (HotshardException)
                    assertThrows(CompletionException.class, call::join).getCause();
            assertEquals(isQuarantined ? ErrorCode.FUNCTION_FAILED : ErrorCode.INVALID_ARGUMENT, error.getErrorCode());
            assertEquals(Outcome.UNKNOWN, error.getOutcome());
            assertFirstResults();
        } finally {
            System.clearProperty(FAILURE_PROPERTY);
        }

        deployJar(nextJarFile);
        assertFirstResults();
        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(newId));
    }

    @Test
    void refusesHttpArgumentsForWhichTheConstructorOrSelectorThrows() throws IOException {
        startCluster(
                1,
                AT_SENDER
                        .insertCode(
                                "check",
                                LIMIT_CHECK
                                        + "if (amount == 666) throw new ArithmeticException(\"constructor failed\");")
                        .insertCode("home", "Math.absExact(payment.recipientId()) + ")
                        .buildJar(directory));
        Map<Payment, String> expectedMessages = Map.of(
                PAYMENT,
                "too much",
                new Payment(1, RECIPIENT_ID, 666),
                "constructor failed",
                new Payment(1, Long.MIN_VALUE, 1),
                "ArithmeticException");

        for (Map.Entry<Payment, String> entry : expectedMessages.entrySet()) {
            String response = postPayment(RequestId.generate(), entry.getKey());
            assertTrue(response.matches(".*INVALID_ARGUMENT.*" + entry.getValue() + ".*NOT_APPLIED.*"), response);
        }
    }

    @Test
    void refusesDeployOfAnotherHomeForARead() throws IOException {
        CounterJar jar = AT_SENDER.insertCode("functions", """
                , TransactionFunction.define("count", Payment.class, Total.class)
                        .homeIn(KIND, Payment::senderId).reads((context, payment) -> Result.ok(new Total(0)))""");
        startCluster(1, jar.buildJar(directory));
        Path changedJarFile =
                jar.replaceCode("Payment::senderId", "Payment::recipientId").buildJar(directory);

        String message = assertThrows(ConfigurationException.class, () -> deployJar(changedJarFile))
                .getMessage();

        assertTrue(message.contains("the home partition of function count changes"), message);
    }

    @ParameterizedTest(name = "hasComputedHome={0}")
    @ValueSource(booleans = {false, true})
    void storesRefusalOfConstructorOnlyForJavaCall(boolean hasComputedHome) throws IOException {
        CounterJar unlimited = hasComputedHome ? COMPUTING : AT_SENDER;
        startCluster(1, unlimited.insertCode("check", LIMIT_CHECK).buildJar(directory));
        RequestId httpId = RequestId.generate();
        RequestId javaId = RequestId.generate();
        assertTrue(postPayment(httpId).contains("too much"));
        try (HotshardClient client = cluster.connectClient()) {
            assertThrows(HotshardException.class, () -> pay(client, PAY_AT_RECIPIENT, PAYMENT, javaId));
        }

        deployJar(unlimited.buildJar(directory));

        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(httpId));
        assertTrue(postPayment(javaId).contains("too much"));
    }

    @Test
    void findsResultOfRemovedArgumentAndRefusesItInNewRequest() throws IOException {
        Path firstJarFile = AT_SENDER.buildJar(directory);
        startCluster(1, firstJarFile);
        deployJar(AT_SENDER
                .replaceCode("long amount)", "long amount, @Nullable String note)")
                .buildJar(directory));
        NotedPayment payment = new NotedPayment(1, RECIPIENT_ID, 1, "gift");
        RequestId requestId = RequestId.generate();
        postPayment(requestId, payment);

        deployJar(firstJarFile);

        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(requestId, payment));
        String response = postPayment(RequestId.generate(), payment);
        assertTrue(response.contains("note is an unknown field"), response);
    }

    /** CPU time and the depth of a stack depend on whether the code has been compiled, and the loading of a class on the disk. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "while (true) {}",
                "new Payment(senderId, recipientId, amount);",
                "throw new NoClassDefFoundError();"
            })
    void returnsFirstResultWhileItsConstructorFailsTransiently(String statement) throws IOException {
        String check = "if (Boolean.getBoolean(\"" + FAILURE_PROPERTY + "\")) " + statement;
        startCluster(1, COMPUTING.insertCode("check", check).buildJar(directory));
        executeRequest(PAY_AT_SENDER, 0);

        System.setProperty(FAILURE_PROPERTY, "true");
        try {
            assertFirstResults();
            deployJar(AT_RECIPIENT.buildJar(directory));
            executeRequest(PAY_AT_SENDER, 0);
            assertFirstResults();
        } finally {
            System.clearProperty(FAILURE_PROPERTY);
        }
    }

    @Test
    void reportsNoConflictWhileTheNormalizingConstructorIsQuarantined() throws IOException {
        Path jarFile = NORMALIZING.buildJar(directory);
        startCluster(1, jarFile);
        RequestId requestId = RequestId.generate();
        assertEquals("{\"status\":\"OK\",\"count\":1}", postPayment(requestId, new Payment(1, RECIPIENT_ID, 1)));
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
    void returnsHttpResultToJavaRetryIfTheConstructorNormalizesTheHome() throws IOException {
        startCluster(1, AT_SENDER.insertCode("check", "senderId = recipientId;").buildJar(directory));
        RequestId requestId = RequestId.generate();
        postPayment(requestId);

        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(1, assertDoesNotThrow(() -> pay(client, PAY_AT_SENDER, PAYMENT, requestId)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Payment::senderId", "payment -> payment.senderId() % 1000"})
    void redirectsReadToTheDeployedHome(String selector) throws IOException {
        // A scan fails outside the home partition.
        String definition = """
                , TransactionFunction.define("count", Payment.class, Total.class).homeIn(KIND, %s)
                        .reads((context, payment) -> Result.ok(new Total(context.scan(ITEMS, payment.senderId(), 0, 1).size())))""".formatted(selector);
        startCluster(
                3,
                AT_SENDER
                        .replaceCode("static final Table<Counter>", """
                                public record Item(@PartitionId long id, @Key long itemId) {}
                                static final Table<Item> ITEMS = Table.define(2, "items", KIND, Item.class);
                                static final Table<Counter>""")
                        .replaceCode("List.of(COUNTERS)", "List.of(COUNTERS, ITEMS)")
                        .insertCode("functions", definition)
                        .buildJar(directory));
        TransactionFunction<Payment, Total> countAtRecipient = TransactionFunction.define(
                        "count", Payment.class, Total.class)
                .homeIn(KIND, Payment::recipientId)
                .reads((_, _) -> Result.ok(new Total(0)));

        try (HotshardClient client = cluster.connectClient()) {
            assertEquals(new Total(0), client.call(countAtRecipient, PAYMENT).getValue());
        }
        assertEquals("{\"status\":\"OK\",\"count\":0}", postCall("count", RequestId.generate(), PAYMENT));
    }

    @Test
    void returnsFirstResultAfterHomeChangeRollbackAndRestart() throws IOException {
        startCluster(3, COMPUTING.buildJar(directory));
        executeRequests(PAY_AT_SENDER);

        deployJar(AT_RECIPIENT.buildJar(directory));
        assertFirstResults();
        executeRequests(PAY_AT_RECIPIENT);
        assertFirstResults();

        deployJar(COMPUTING.buildJar(directory));
        assertFirstResults();
        executeRequests(PAY_AT_SENDER);

        deployJar(COMPUTING.insertCode("check", LIMIT_CHECK).buildJar(directory));
        cluster.close();
        cluster.startAllNodes();
        assertFirstResults();
    }

    @Test
    void executesConcurrentAttemptsOnceWhileDeploysChangeTheHome() throws IOException {
        List<Path> jarFiles = List.of(COMPUTING.buildJar(directory), AT_RECIPIENT.buildJar(directory));
        startCluster(3, jarFiles.getFirst());
        CompletableFuture<Void> deploys = CompletableFuture.runAsync(
                () -> IntStream.rangeClosed(1, 4)
                        .forEach(version -> assertDoesNotThrow(() -> deployJar(jarFiles.get(version % 2)))),
                Thread.ofPlatform()::start);

        try (HotshardClient client = cluster.connectClient()) {
            for (int count = 1; count <= 100 || !deploys.isDone(); count++) {
                Payment payment = new Payment(count, RECIPIENT_ID, RARE_AMOUNT);
                RequestId requestId = RequestId.generate();
                CompletableFuture<Long> first =
                        CompletableFuture.supplyAsync(() -> pay(client, PAY_AT_SENDER, payment, requestId));
                assertEquals(count, pay(client, PAY_AT_RECIPIENT, payment, requestId));
                assertEquals(count, first.join());
            }
        }
        deploys.join();
    }

    @Test
    void answersRetriesOfManyLargeJarsInBoundedHeap() throws IOException {
        int resourceBytes = 30 << 20;
        int versionCount = 12;
        startCluster(1, COMPUTING.buildJar(directory));
        long initialBytes = measureLiveHeapBytes();

        for (int index = 0; index < versionCount; index++) {
            executeRequest(index % 2 == 0 ? PAY_AT_SENDER : PAY_AT_RECIPIENT, 0);
            // Half of the versions hold their bytes in a static field, and half in the jar.
            boolean isStatic = index % 4 < 2;
            Path jarFile = (index % 2 == 0 ? AT_RECIPIENT : COMPUTING)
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

    private void executeHttpRequest() throws IOException {
        requestIds.add(RequestId.generate());
        assertEquals("{\"status\":\"OK\",\"count\":" + requestIds.size() + "}", postPayment(requestIds.getLast()));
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
        return postCall("pay", requestId, payment);
    }

    private String postCall(String functionName, RequestId requestId, Record payment) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(0),
                        "/v1/functions/" + functionName,
                        Map.of("Idempotency-Key", requestId.toString(), SingleDelivery.HEADER, "true"),
                        RecordJson.toTree(payment).toString())
                .getText();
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
