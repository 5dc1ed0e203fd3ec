package io.hotshard.client;

import static io.hotshard.client.EchoApplication.ECHO;
import static io.hotshard.client.EchoApplication.ENTRIES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Result;
import io.hotshard.client.EchoApplication.Entry;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.protocol.ExportFrame;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HotshardClientTest {
    private static final Message MESSAGE = new Message(7, "text");

    @AutoClose
    private final MockNode node = new MockNode(null);

    private final ClusterFile cluster = node.createClusterFile(MockNode.TOKEN, MockNode.ADMIN_TOKEN, null);

    @AutoClose
    private final HotshardClient client = HotshardClient.connect(cluster);

    @Test
    void returnsEachThreadItsOwnResults() {
        List<CompletableFuture<Result<Message>>> results = IntStream.range(0, 50_000)
                .parallel()
                .mapToObj(index -> client.callAsync(ECHO, new Message(index, "")))
                .toList();
        for (int index = 0; index < results.size(); index++) {
            assertEquals(index, results.get(index).join().getValue().accountId());
        }
    }

    @Test
    void batchesCallsMadeOnEventLoop() {
        List<CompletableFuture<Result<Message>>> results = CompletableFuture.supplyAsync(
                        () -> IntStream.range(0, 1_000)
                                .mapToObj(index -> client.callAsync(ECHO, MESSAGE))
                                .toList(),
                        client.getEventLoop())
                .join();
        results.forEach(result -> assertEquals(MESSAGE, result.join().getValue()));
        assertTrue(node.callFrameCount.get() < 100, "callFrameCount=" + node.callFrameCount);
    }

    @Test
    void watchesReadUntilClientCloses() throws InterruptedException {
        BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        long startNs = System.nanoTime();
        CompletableFuture<Watch> startedWatch = new CompletableFuture<>();
        CompletableFuture<Long> pollNsInListener = new CompletableFuture<>();
        Watch watch =
                client.watchFunction(EchoApplication.READ, MESSAGE, Duration.ofMillis(100), new WatchListener<>() {
                    @Override
                    public void handleResult(Result<Message> result) {
                        pollNsInListener.complete(startedWatch.join().getLastPollStartNs());
                        events.add(result.getValue());
                    }

                    @Override
                    public void handleError(CallException error) {
                        events.add(error.getErrorCode());
                    }
                });
        startedWatch.complete(watch);
        assertEquals(MESSAGE, events.take());
        long firstPollNs = pollNsInListener.join();
        assertTrue(firstPollNs - startNs >= 0 && System.nanoTime() - firstPollNs >= 0, "firstPollNs=" + firstPollNs);
        while (watch.getLastPollStartNs() <= firstPollNs) {
            Thread.sleep(10);
        }
        client.close();
        assertEquals(List.of(ErrorCode.UNAVAILABLE), List.copyOf(events));
    }

    @Test
    void refusesToWatchWriteOrAtShortInterval() {
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> client.watchFunction(ECHO, MESSAGE, Duration.ofSeconds(1), result -> {}));
        assertFails(
                ErrorCode.INVALID_ARGUMENT,
                () -> client.watchFunction(EchoApplication.READ, MESSAGE, Duration.ofMillis(99), result -> {}));
    }

    @Test
    void retriesOnNewConnection() {
        node.closeOnNextCall.set(true);
        assertEquals(MESSAGE, client.call(ECHO, MESSAGE).getValue());
        assertFalse(node.closeOnNextCall.get());
    }

    @Test
    void completesOtherCallsWhenCallbackThrows() {
        CallCallback<Result<Message>> throwingCallback = new CallCallback<>() {
            @Override
            public void handleResult(Result<Message> result) {
                throw new IllegalStateException("expected by the test");
            }

            @Override
            public void handleError(CallException error) {}
        };
        client.submitCall(ECHO, MESSAGE, null, throwingCallback);
        assertEquals(MESSAGE, client.call(ECHO, MESSAGE).getValue());
        assertEquals(1, client.connectToAllNodes());
    }

    @Test
    void waitsForReplyThatArrivesSlowly() {
        Message message = new Message(7, "x".repeat(200));
        node.byteIntervalMs.set(20);
        assertEquals(
                message,
                client.call(ECHO, message, null, Duration.ofSeconds(20)).getValue());
        assertEquals(1, node.echoedCallCount.get());
    }

    @Test
    void refusesToBlockEventLoop() {
        Throwable failure = client.getEventLoop()
                .submit(() -> client.call(ECHO, MESSAGE))
                .awaitUninterruptibly()
                .cause();
        assertInstanceOf(IllegalStateException.class, failure);
    }

    @Test
    void leavesSharedEventLoopRunningOnClose() {
        HotshardClient secondClient = HotshardClient.create(cluster, ClientOptions.DEFAULT, client.getEventLoop());
        assertEquals(MESSAGE, secondClient.call(ECHO, MESSAGE).getValue());
        secondClient.close();
        assertFails(ErrorCode.UNAVAILABLE, () -> secondClient.call(ECHO, MESSAGE));
        assertEquals(MESSAGE, client.call(ECHO, MESSAGE).getValue());
    }

    @Test
    void failsCallsAfterClose() {
        client.close();
        client.getEventLoop().terminationFuture().awaitUninterruptibly();
        assertFails(ErrorCode.UNAVAILABLE, () -> client.call(ECHO, MESSAGE));
    }

    @Test
    void exportsEveryRowAtConsumerRate() {
        List<Entry> rows = new ArrayList<>();
        client.exportTable(ENTRIES, row -> {
            assertTrue(node.exportedPageCount.get() <= rows.size() + 2, "pages read ahead of the consumer");
            rows.add(row);
        });
        assertEquals(2 * MockNode.ROWS_PER_SHARD, rows.size());
        assertEquals(rows.size(), Set.copyOf(rows).size());
        assertTrue(rows.contains(new Entry(MockNode.getAccountId(1), MockNode.ROWS_PER_SHARD - 1, "text")));
    }

    @Test
    void exportsEachPartitionOnceInBatchesWithBoundedReadAhead() {
        AtomicInteger rowCount = new AtomicInteger();
        long firstHash = EchoApplication.ACCOUNT.hashPartition(MockNode.getAccountId(0));
        // The node has rows only for the first and the last of these, which are equal and have the lowest hash.
        LongStream partitionIds = LongStream.rangeClosed(0, 200_000)
                .map(index -> index % 200_000 == 0 ? MockNode.getAccountId(0) : -index)
                .filter(partitionId -> EchoApplication.ACCOUNT.hashPartition(partitionId) >= firstHash);
        client.exportPartitions(ENTRIES, partitionIds, row -> {
            if (rowCount.incrementAndGet() == 1) {
                assertTrue(node.exportRequestCount.get() <= 256, "requestCount=" + node.exportRequestCount);
            }
        });
        assertEquals(MockNode.ROWS_PER_SHARD, rowCount.get());
        int maxRequestCount = 200_000 / ExportFrame.MAX_SELECTED_HASHES + 2 + MockNode.ROWS_PER_SHARD;
        assertTrue(node.exportRequestCount.get() <= maxRequestCount, "requestCount=" + node.exportRequestCount);
    }

    @Test
    void refusesExportWithoutAdminToken() {
        try (HotshardClient limited = HotshardClient.connect(node.createClusterFile(MockNode.TOKEN, null, null))) {
            assertFails(ErrorCode.PERMISSION_DENIED, () -> limited.exportTable(ENTRIES, row -> {}));
        }
    }

    @Test
    void refusesWrongToken() {
        assertFails(
                ErrorCode.UNAUTHENTICATED, () -> HotshardClient.connect(node.createClusterFile("wrong", null, null)));
    }

    @Test
    void verifiesCertificateAuthorityAndHostName() throws Exception {
        X509Bundle authority = createAuthority();
        try (MockNode validNode = startTlsNode(authority, "127.0.0.1");
                MockNode misnamedNode = startTlsNode(authority, "127.0.0.2");
                HotshardClient tlsClient = HotshardClient.connect(createTlsCluster(validNode, authority))) {
            assertEquals(MESSAGE, tlsClient.call(ECHO, MESSAGE).getValue());
            assertConnectFails("subject alternative names", createTlsCluster(misnamedNode, authority));
            assertConnectFails("caCertificate did not issue", createTlsCluster(validNode, createAuthority()));
            assertConnectFails(
                    "if it uses TLS, set caCertificate", validNode.createClusterFile(MockNode.TOKEN, null, null));
        }
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private static MockNode startTlsNode(X509Bundle authority, String certifiedAddress) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress(certifiedAddress)
                .buildIssuedBy(authority);
        return new MockNode(
                SslContextBuilder.forServer(identity.toKeyManagerFactory()).build());
    }

    private static ClusterFile createTlsCluster(MockNode tlsNode, X509Bundle authority) {
        return tlsNode.createClusterFile(MockNode.TOKEN, null, authority.getCertificatePEM());
    }

    /** The error names the reason only if a handshake ended before the timeout, so the timeout grows until one does. */
    private static void assertConnectFails(String expectedReason, ClusterFile tlsCluster) {
        String message = "";
        for (long timeoutMs = 500; timeoutMs <= 16_000 && !message.contains(expectedReason); timeoutMs *= 2) {
            ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMs));
            message = assertFails(ErrorCode.UNAVAILABLE, () -> HotshardClient.connect(tlsCluster, options));
        }
        assertTrue(message.contains(expectedReason), message);
    }

    private static String assertFails(ErrorCode expectedCode, Executable action) {
        HotshardException error = assertThrows(HotshardException.class, action);
        assertEquals(expectedCode, error.getErrorCode());
        return error.getMessage();
    }
}
