package io.hotshard.server.http;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.ApplicationCode;
import io.hotshard.server.deploy.ApplicationHost;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Retries a request during a rolling replacement of application.jar whose constructor changes the home key. Each shard
 * has one replica, so its leader is fixed.
 */
final class ReplacedJarRetryTest {
    /** No sample of the compatibility check has an ID in the ID_COUNT from here. */
    private static final long FIRST_ALIAS_ID = 987_654_321;

    /** Counts the executions. Node 2 does not lead it. */
    private static final long COUNTER_ID = 3;

    private static final int ID_COUNT = 100;
    private static final String IS_ALIAS =
            "senderId >= %d && senderId < %d".formatted(FIRST_ALIAS_ID, FIRST_ALIAS_ID + ID_COUNT);
    private static final CounterJar PLAIN = CounterJar.BASE
            .replaceCode("public record Selection", """
                    public record Payment(long senderId) { public Payment { /*check*/ } }
                    public record Total(long count) {}
                    public record Selection""")
            .insertCode("functions", """
                    , TransactionFunction.define("pay", Payment.class, Total.class)
                            .homeIn(KIND, payment -> /*home*/payment.senderId())
                            .writes((context, payment) -> {
                                long count = readCounter(context, %1$d).count() + 1;
                                context.put(COUNTERS, new Counter(%1$d, count, Color.RED));
                                return Result.ok(new Total(count));
                            })""".formatted(COUNTER_ID));
    private static final CounterJar NORMALIZING =
            PLAIN.insertCode("check", "if (" + IS_ALIAS + ") senderId -= " + FIRST_ALIAS_ID + ";");
    private static final CounterJar REFUSING =
            PLAIN.insertCode("check", "if (" + IS_ALIAS + ") throw new InvalidArgumentException(\"alias\");");
    private static final CounterJar AT_NORMALIZED_ID = PLAIN.insertCode(
            "home",
            IS_ALIAS.replace("senderId", "payment.senderId()") + " ? payment.senderId() - " + FIRST_ALIAS_ID + " : ");

    private final RequestId requestId = RequestId.generate();
    private final List<ApplicationHost> detachedHosts = new ArrayList<>();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private HotshardClient client;

    /** Node 0 leads its partition, and node 1 that of its normalized value. */
    private long aliasId;

    @AfterEach
    void closeDetachedHosts() {
        detachedHosts.forEach(ApplicationHost::close);
    }

    @Test
    void executesOnceThroughFrontEndThatMissedTheAnnouncement() throws Exception {
        Path firstJar = startCluster(NORMALIZING);
        FrontEndCatalogs outdated = createDetachedFrontEnd(firstJar);
        replaceJar(0, PLAIN.buildJar(directory));

        postPayment(0, requestId, aliasId);
        awaitOutcome(forwardPayment(outdated, client::forwardCall));

        assertExecutedOnce(0);
    }

    @Test
    void executesOnceIfBothFrontEndsLookUpBeforeEitherExecutes() throws Exception {
        Path firstJar = startCluster(NORMALIZING);
        Path secondJar = PLAIN.buildJar(directory);
        replaceJar(0, secondJar);
        FrontEndCatalogs informed = createDetachedFrontEnd(firstJar);
        CompletableFuture<Void> writeSent = new CompletableFuture<>();
        CompletableFuture<Void> writeReleased = new CompletableFuture<>();
        AtomicInteger callCount = new AtomicInteger();
        // The first call is the lookup of the other jar's encoding.
        CompletableFuture<byte[]> delayedAttempt = forwardPayment(informed, (call, id) -> {
            if (callCount.getAndIncrement() == 0) {
                return client.forwardCall(call, id);
            }
            writeSent.complete(null);
            return writeReleased.thenCompose(_ -> client.forwardCall(call, id));
        });
        awaitOutcome(CompletableFuture.anyOf(writeSent, delayedAttempt));

        postPayment(0, requestId, aliasId);
        writeReleased.complete(null);
        awaitOutcome(delayedAttempt);

        replaceJar(1, secondJar);
        replaceJar(2, secondJar);
        assertExecutedOnce(0);
    }

    @Test
    void refusesAttemptOfReplacedJarThatArrivesAfterTheReplacement() throws Exception {
        FrontEndCatalogs outdated = createDetachedFrontEnd(startCluster(NORMALIZING));
        Path secondJar = PLAIN.buildJar(directory);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            replaceJar(nodeId, secondJar);
        }
        assertEquals(formatResult(1), retryPayment(0, requestId, aliasId));

        ErrorCode errorCode = awaitOutcome(forwardPayment(outdated, client::forwardCall));

        assertExecutedOnce(0);
        assertEquals(ErrorCode.UNAVAILABLE, errorCode);
    }

    @Test
    void executesOnceUnderTwoReplacementsThatStartedWithoutKnowingEachOther() throws Exception {
        startCluster(REFUSING);
        Path plainJar = PLAIN.buildJar(directory);
        Path normalizingJar = NORMALIZING.buildJar(directory);
        FrontEndCatalogs plain = createDetachedFrontEnd(plainJar);
        FrontEndCatalogs normalizing = createDetachedFrontEnd(normalizingJar);
        replaceJar(0, plainJar);
        replaceJar(1, normalizingJar);

        awaitOutcome(forwardPayment(plain, client::forwardCall));
        awaitOutcome(forwardPayment(normalizing, client::forwardCall));

        replaceJar(1, plainJar);
        replaceJar(2, plainJar);
        assertExecutedOnce(0);
    }

    @Test
    void servesRequestsWithEqualHomesThroughEveryNodeDuringTheReplacement() throws Exception {
        startCluster(NORMALIZING);
        replaceJar(0, PLAIN.buildJar(directory));

        int count = 0;
        for (int leaderNodeId = 0; leaderNodeId < 3; leaderNodeId++) {
            long senderId = findSenderId(leaderNodeId);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                assertEquals(formatResult(++count), retryPayment(nodeId, RequestId.generate(), senderId));
            }
        }
    }

    /** A leader that has missed the announcement would execute the request in its own home, without a lookup. */
    @Test
    void executesInAnotherHomeOnlyOnceEveryNodeKnowsTheJar() throws Exception {
        startCluster(AT_NORMALIZED_ID);
        cluster.stopNode(2);
        cluster.stopNode(0);
        copyJar(0, PLAIN.buildJar(directory));
        cluster.startNode(0);
        long senderId = findSenderId(0);
        // Both jars select the same home for senderId.
        assertEquals(formatResult(1), retryPayment(0, RequestId.generate(), senderId));

        String response = postPayment(0, requestId, aliasId);
        assertTrue(response.contains("\"error\""), response);

        cluster.startAllNodes();
        assertEquals(formatResult(2), retryPayment(0, requestId, aliasId));
    }

    /** As if a node had gone back to the first jar, and had left it again before the deployment opened it. */
    @Test
    void closesReplacedJarAgainAfterLateAnnouncement() throws Exception {
        startCluster(NORMALIZING);
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.adminToken(), TestCluster.TIMEOUT);
        byte[] firstHistory = http.sendGet(cluster.file.getNode(0), "/v1/admin/application/versions")
                .requireOk()
                .body();
        Path secondJar = PLAIN.buildJar(directory);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            replaceJar(nodeId, secondJar);
        }
        assertEquals(formatResult(1), retryPayment(0, requestId, aliasId));

        http.sendPost(
                        cluster.file.getNode(0),
                        "/v1/admin/application/announce",
                        Map.of(),
                        "application/octet-stream",
                        firstHistory)
                .requireOk();

        assertEquals(formatResult(1), postPayment(0, requestId, aliasId));
        assertEquals(formatResult(2), retryPayment(0, RequestId.generate(), aliasId));
    }

    private Path startCluster(CounterJar jar) throws IOException {
        Path jarFile = jar.buildJar(directory);
        cluster = new TestCluster(directory.resolve("cluster"), 3, 1, Transport.LOOPBACK, Map.of(), jarFile);
        cluster.startAllNodes();
        assertFalse(isLedBy(COUNTER_ID, 2));
        client = cluster.connectClient();
        aliasId = LongStream.range(FIRST_ALIAS_ID, FIRST_ALIAS_ID + ID_COUNT)
                .filter(id -> isLedBy(id, 0) && isLedBy(id - FIRST_ALIAS_ID, 1))
                .findFirst()
                .orElseThrow();
        return jarFile;
    }

    private long findSenderId(int leaderNodeId) throws IOException {
        cluster.waitForStatus(_ -> LongStream.range(0, ID_COUNT).anyMatch(id -> isLedBy(id, leaderNodeId)));
        return LongStream.range(0, ID_COUNT)
                .filter(id -> isLedBy(id, leaderNodeId))
                .findFirst()
                .orElseThrow();
    }

    private boolean isLedBy(long counterId, int nodeId) {
        return Integer.valueOf(nodeId)
                .equals(assertDoesNotThrow(() -> cluster.admin.locatePartition("counter:" + counterId))
                        .leaderNodeId());
    }

    /** Returns the front end of a node that starts with jarFile now, and then gets no announcement or deployment. */
    private FrontEndCatalogs createDetachedFrontEnd(Path jarFile) throws IOException {
        ApplicationHost host = new ApplicationHost(
                ApplicationCode.loadFile(jarFile),
                directory.resolve("front-end-" + detachedHosts.size()),
                cluster.file,
                cluster.getNodeDirectory(2).readConfig(),
                false);
        detachedHosts.add(host);
        return host.getFrontEndCatalogs();
    }

    private void replaceJar(int nodeId, Path jarFile) throws IOException {
        cluster.stopNode(nodeId);
        copyJar(nodeId, jarFile);
        cluster.startAllNodes();
    }

    private void copyJar(int nodeId, Path jarFile) throws IOException {
        Path nodeJar = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
        Files.copy(jarFile, nodeJar, StandardCopyOption.REPLACE_EXISTING);
    }

    private CompletableFuture<byte[]> forwardPayment(FrontEndCatalogs catalogs, FunctionRoutes.FunctionCaller caller) {
        JsonCall json = new JsonCall("pay", List.of(), formatPayment(aliasId).getBytes(StandardCharsets.UTF_8));
        return new ForwardedWrite(json, requestId, catalogs, caller, new ResponseDeadline(System.nanoTime()))
                .fetchResult();
    }

    /** Returns the error code of attempt, or null if it has a result. */
    private static ErrorCode awaitOutcome(CompletableFuture<?> attempt) {
        try {
            attempt.join();
            return null;
        } catch (CompletionException e) {
            return ((HotshardException) e.getCause()).getErrorCode();
        }
    }

    private void assertExecutedOnce(int nodeId) throws IOException {
        String response = retryPayment(nodeId, requestId, aliasId);
        assertEquals(formatResult(2), retryPayment(nodeId, RequestId.generate(), 1), "the next request");
        assertEquals(formatResult(1), response);
    }

    /** Repeats the request until it has a result. */
    private String retryPayment(int nodeId, RequestId id, long senderId) throws IOException {
        AtomicReference<String> response = new AtomicReference<>();
        cluster.waitForStatus(_ -> {
            response.set(postPayment(nodeId, id, senderId));
            return response.get().contains("\"OK\"");
        });
        return response.get();
    }

    private String postPayment(int nodeId, RequestId id, long senderId) {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        return assertDoesNotThrow(() -> http.sendPost(
                        cluster.file.getNode(nodeId),
                        "/v1/functions/pay",
                        Map.of("Idempotency-Key", id.toString()),
                        formatPayment(senderId)))
                .getText();
    }

    private static String formatPayment(long senderId) {
        return "{\"senderId\":" + senderId + "}";
    }

    private static String formatResult(long count) {
        return "{\"status\":\"OK\",\"count\":" + count + "}";
    }
}
