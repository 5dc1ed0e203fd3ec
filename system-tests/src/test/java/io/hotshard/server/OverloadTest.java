package io.hotshard.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.SingleDelivery;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node under more input than it accepts, on real sockets. */
final class OverloadTest {
    private static final int CONNECTION_COUNT = 2_000;
    private static final int CALLS_PER_CONNECTION = 10;
    private static final long MAX_QUEUED_BYTES = 1 << 20;
    /** The queue counts at least this much for a frame. */
    private static final int MIN_FRAME_BYTES = 160;

    private static final long HOT_FAN_ID = 1;

    /** Its one function writes rowCount rows. */
    public static final class BulkApplication implements Application {
        public record Item(@PartitionId long listId, @Key long itemId) {}

        public record FillRequest(long listId, int rowCount) {}

        private static final PartitionKind LIST = PartitionKind.define("list");
        private static final Table<Item> ITEMS = Table.define(1, "items", LIST, Item.class);

        @Override
        public List<Table<?>> getTables() {
            return List.of(ITEMS);
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of(TransactionFunction.define("fillList", FillRequest.class, Empty.class)
                    .homeIn(LIST, FillRequest::listId)
                    .writes((context, request) -> {
                        for (int itemId = 0; itemId < request.rowCount(); itemId++) {
                            context.put(ITEMS, new Item(request.listId(), itemId));
                        }
                        return Result.ok();
                    }));
        }
    }

    @TempDir
    Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void answersEveryCallOfThousandsOfUnbatchedConnectionsOnce() throws IOException {
        TestCluster cluster = startNode(Map.of("maxQueuedBytes", MAX_QUEUED_BYTES), null);
        List<FrameSocket> senders = new ArrayList<>();
        while (senders.size() < CONNECTION_COUNT) {
            senders.add(addResource(FrameSocket.connectClient(cluster.file, cluster.file.token())));
        }
        FrameSocket otherSender = addResource(FrameSocket.connectClient(cluster.file, cluster.file.token()));
        cluster.admin.stallExecutor(0, 0, TestCluster.TIMEOUT);
        for (int callId = 0; callId < CALLS_PER_CONNECTION; callId++) {
            for (FrameSocket sender : senders) {
                sender.sendFrame(createDepositFrame(callId, HOT_FAN_ID));
            }
        }
        waitUntilReceived(cluster, CONNECTION_COUNT * CALLS_PER_CONNECTION);
        int queuedCallCount = cluster.admin.getQueuedCallCount(0, 0);
        assertTrue(queuedCallCount > 0 && queuedCallCount < MAX_QUEUED_BYTES / MIN_FRAME_BYTES);
        otherSender.sendFrame(createDepositFrame(0, HOT_FAN_ID + 1));
        waitUntilReceived(cluster, CONNECTION_COUNT * CALLS_PER_CONNECTION + 1);
        cluster.admin.stallExecutor(0, 0, Duration.ofMillis(1));

        assertEquals(1, countResults(otherSender, 1), "results of another partition");
        int resultCount = 0;
        for (FrameSocket sender : senders) {
            resultCount += countResults(sender, CALLS_PER_CONNECTION);
        }
        assertTrue(resultCount > 0 && resultCount <= queuedCallCount, "resultCount=" + resultCount);
        assertEquals(resultCount, readHotBalance(cluster));
    }

    @Test
    void servesThousandsOfHttpConnectionsUpToTheLimit() throws IOException {
        int maxConnectionCount = CONNECTION_COUNT + 10;
        TestCluster cluster = startNode(Map.of("maxClientConnections", (long) maxConnectionCount), null);
        String deposit = "{\"fanId\": " + HOT_FAN_ID + ", \"amountCents\": 1}";
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < CONNECTION_COUNT) {
            sockets.add(sendPost(cluster, "depositFunds", deposit, "keep-alive"));
        }
        for (Socket socket : sockets) {
            assertEquals("HTTP/1.1 200", new String(socket.getInputStream().readNBytes(12), UTF_8));
        }
        assertEquals(CONNECTION_COUNT, readHotBalance(cluster));

        while (sockets.size() < maxConnectionCount) {
            sockets.add(sendPost(cluster, "depositFunds", deposit, "keep-alive"));
            assertEquals(
                    "HTTP/1.1 200",
                    new String(sockets.getLast().getInputStream().readNBytes(12), UTF_8));
        }
        Socket excess = sendPost(cluster, "depositFunds", deposit, "keep-alive");
        excess.setSoTimeout(5_000);
        String refusal = new String(excess.getInputStream().readAllBytes(), UTF_8);
        assertTrue(refusal.matches("(?s)HTTP/1.1 429.*maxClientConnections.*NOT_APPLIED.*"), refusal);
        assertEquals(maxConnectionCount, readHotBalance(cluster));
    }

    @Test
    void refusesOversizedWriteSetThroughHttp() throws IOException {
        Path jarFile = directory.resolve("bulk.jar");
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
            jar.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
            jar.write(BulkApplication.class.getName().getBytes(UTF_8));
        }
        TestCluster cluster = startNode(Map.of(), jarFile);
        long initialRowCount = countRows(cluster);

        String refusal = fillList(cluster, Limits.MAX_WRITE_SET_ROWS + 1);
        assertTrue(
                refusal.matches("(?s)HTTP/1.1 413.*TOO_LARGE.*" + Limits.MAX_WRITE_SET_ROWS + ".*NOT_APPLIED.*"),
                refusal);
        assertTrue(countRows(cluster) < initialRowCount + 10, "only system rows may have been added");
        assertTrue(fillList(cluster, 1_000).startsWith("HTTP/1.1 200"));
        assertTrue(countRows(cluster) >= initialRowCount + 1_000);
    }

    private TestCluster startNode(Map<String, Long> settings, Path jarFile) throws IOException {
        return addResource(new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, settings, jarFile))
                .startAllNodes();
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    private static long countRows(TestCluster cluster) throws IOException {
        return cluster.admin.getNodeStatus(0).findShard(0).orElseThrow().rowCount();
    }

    private static void waitUntilReceived(TestCluster cluster, int callCount) throws IOException {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (true) {
            var engine =
                    cluster.admin.getNodeStatus(0).findShard(0).orElseThrow().engine();
            if (engine.queuedCallCount() + engine.refusedCallCount() == callCount) {
                return;
            }
            assertTrue(System.nanoTime() - deadlineNs < 0, engine::toString);
        }
    }

    /** Reads one reply to each call. Those without a result must be retryable. */
    private static int countResults(FrameSocket sender, int callCount) throws IOException {
        BitSet answeredCallIds = new BitSet();
        int resultCount = 0;
        for (int replyCount = 0; replyCount < callCount; ) {
            for (ReplyFrame replies = sender.receiveReplies(); replies.hasNextReply(); replyCount++) {
                replies.readNextReply();
                answeredCallIds.set(replies.getCallId());
                assertTrue(
                        replies.getError() == null || replies.getError().code().isRetryable());
                resultCount += replies.getError() == null ? 1 : 0;
            }
        }
        assertEquals(callCount, answeredCallIds.cardinality());
        return resultCount;
    }

    private static long readHotBalance(TestCluster cluster) {
        try (HotshardClient client = cluster.connectClient()) {
            return client.call(Functions.GET_WALLET, new WalletRequest(HOT_FAN_ID))
                    .getValue()
                    .balanceCents();
        }
    }

    private static byte[] createDepositFrame(int callId, long fanId) {
        ByteWriter arguments = new ByteWriter();
        Functions.DEPOSIT_FUNDS.getArgumentCodec().encode(new DepositRequest(fanId, 1), arguments);
        RequestId requestId = RequestId.generate();
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, Integer.MAX_VALUE);
        CallFrame.writeCall(
                writer,
                callId,
                Functions.DEPOSIT_FUNDS.getId(),
                Tables.FAN.hashPartition(fanId),
                requestId.highBits(),
                requestId.lowBits(),
                arguments.toByteArray());
        return writer.toByteArray();
    }

    private String fillList(TestCluster cluster, int rowCount) throws IOException {
        Socket socket = sendPost(cluster, "fillList", "{\"listId\": 1, \"rowCount\": " + rowCount + "}", "close");
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private Socket sendPost(TestCluster cluster, String function, String body, String connection) throws IOException {
        Socket socket = connectHttp(cluster);
        String request = "POST /v1/functions/" + function + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "
                + cluster.file.token()
                + "\r\nIdempotency-Key: " + RequestId.generate() + "\r\nConnection: " + connection
                + "\r\n" + SingleDelivery.HEADER + ": true\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    private Socket connectHttp(TestCluster cluster) throws IOException {
        URI url = URI.create(cluster.file.getNode(0).httpUrl());
        Socket socket = addResource(new Socket(url.getHost(), url.getPort()));
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        return socket;
    }
}
