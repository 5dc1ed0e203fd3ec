package io.hotshard.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.UnreadRepliesTest.LargeResultApplication.Selection;
import io.hotshard.server.config.Transport;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.AssertionFailedError;

/** Binary connections each send one frame of calls with large results, and do not read the replies. */
final class UnreadRepliesTest {
    private static final int MAX_CONNECTION_COUNT = 64;
    private static final int READS_PER_CONNECTION = 100;
    private static final int RESULT_BYTES = 512 * 1024;
    /** Exceeds what the kernel buffers for one connection. */
    private static final long SOCKET_BUFFER_BYTES = 10L << 20;
    /** About twice the limit of unsent HTTP responses with the default heap. */
    private static final long MAX_UNSENT_BYTES = 256L << 20;
    /** A connection's reads execute while its write is not committed, and so before it has a backlog. */
    private static final Duration DISK_DELAY = Duration.ofMillis(200);

    /** The node runs in this process, so it shares READ_COUNT with the test. */
    public static final class LargeResultApplication implements Application {
        public record Selection(long id) {}

        public record Content(byte[] bytes) {}

        private static final PartitionKind CONTENT = PartitionKind.define("content");
        static final AtomicInteger READ_COUNT = new AtomicInteger();
        static final TransactionFunction<Selection, Empty> STORE_RESULT = TransactionFunction.define(
                        "storeResult", Selection.class, Empty.class)
                .homeIn(CONTENT, Selection::id)
                .writes((_, _) -> Result.ok());
        static final TransactionFunction<Selection, Content> READ_CONTENT = TransactionFunction.define(
                        "readContent", Selection.class, Content.class)
                .homeIn(CONTENT, Selection::id)
                .reads((_, _) -> {
                    READ_COUNT.incrementAndGet();
                    return Result.ok(new Content(new byte[RESULT_BYTES]));
                });

        @Override
        public List<Table<?>> getTables() {
            return List.of();
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of(STORE_RESULT, READ_CONTENT);
        }
    }

    private static final Selection SELECTION = new Selection(1);

    @TempDir
    private Path directory;

    private final List<FrameSocket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (FrameSocket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void limitsUnsentRepliesOfAllConnections() throws IOException {
        try (TestCluster cluster = new TestCluster(
                                directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), writeJar())
                        .startAllNodes();
                HotshardClient client = cluster.connectClient()) {
            long executedBytes = 0;
            while (executedBytes <= MAX_UNSENT_BYTES && sockets.size() < MAX_CONNECTION_COUNT) {
                cluster.admin.slowDisk(0, DISK_DELAY, TestCluster.TIMEOUT);
                executedBytes += computeUnsentBytes(executeCalls(cluster));
                cluster.admin.slowDisk(0, Duration.ZERO, Duration.ZERO);
                // Once a later write has committed, the connection has all its replies.
                client.call(LargeResultApplication.STORE_RESULT, SELECTION).getValue();
            }

            assertEquals(
                    RESULT_BYTES,
                    client.call(LargeResultApplication.READ_CONTENT, SELECTION)
                            .getValue()
                            .bytes()
                            .length);

            // A node that refuses calls or closes connections delivers fewer results.
            long unsentBytes = 0;
            for (FrameSocket socket : sockets) {
                unsentBytes += computeUnsentBytes(countReadResults(socket));
            }

            assertTrue(
                    unsentBytes <= MAX_UNSENT_BYTES,
                    "the node held unsentBytes=" + unsentBytes + " for connectionCount=" + sockets.size());
        }
    }

    private static long computeUnsentBytes(int resultCount) {
        return Math.max(0, (long) resultCount * RESULT_BYTES - SOCKET_BUFFER_BYTES);
    }

    /** Sends the calls of a new connection, and returns how many of its reads were executed and not refused. */
    private int executeCalls(TestCluster cluster) throws IOException {
        try {
            sockets.add(FrameSocket.connectClient(cluster.file, cluster.file.token()));
        } catch (AssertionFailedError e) {
            throw new IllegalStateException("the setup failed", e);
        }
        LargeResultApplication.READ_COUNT.set(0);
        long expectedCount = countRefusedCalls(cluster) + READS_PER_CONNECTION;
        sockets.getLast().sendFrame(createCallFrame());
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (countRefusedCalls(cluster) + LargeResultApplication.READ_COUNT.get() < expectedCount) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException("some calls were neither executed nor refused");
            }
        }
        return LargeResultApplication.READ_COUNT.get();
    }

    private static long countRefusedCalls(TestCluster cluster) throws IOException {
        return cluster.admin
                .getNodeStatus(0)
                .findShard(0)
                .orElseThrow()
                .engine()
                .refusedCallCount();
    }

    private Path writeJar() throws IOException {
        Path jarFile = directory.resolve("content.jar");
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
            jar.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
            jar.write(LargeResultApplication.class.getName().getBytes(UTF_8));
        }
        return jarFile;
    }

    /** Call 0 is the write. */
    private static byte[] createCallFrame() {
        ByteWriter arguments = new ByteWriter();
        LargeResultApplication.READ_CONTENT.getArgumentCodec().encode(SELECTION, arguments);
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, 0, Priority.NORMAL, Integer.MAX_VALUE);
        RequestId requestId = RequestId.generate();
        for (int callId = 0; callId <= READS_PER_CONNECTION; callId++) {
            TransactionFunction<Selection, ?> function =
                    callId == 0 ? LargeResultApplication.STORE_RESULT : LargeResultApplication.READ_CONTENT;
            CallFrame.writeCall(
                    frame,
                    callId,
                    function.getId(),
                    function.hashHomePartition(SELECTION),
                    callId == 0 ? requestId.highBits() : 0,
                    callId == 0 ? requestId.lowBits() : 0,
                    arguments.toByteArray());
        }
        return frame.toByteArray();
    }

    /** Reads until every call has a reply, or until the node has closed the connection. */
    private static int countReadResults(FrameSocket socket) throws IOException {
        int resultCount = 0;
        try {
            for (int replyCount = 0; replyCount <= READS_PER_CONNECTION; ) {
                byte[] frame = socket.receiveFrame();
                if (Frames.getType(frame) != FrameType.REPLIES) {
                    continue;
                }
                for (ReplyFrame replies = new ReplyFrame(frame); replies.hasNextReply(); replyCount++) {
                    replies.readNextReply();
                    resultCount += replies.getCallId() > 0 && replies.getError() == null ? 1 : 0;
                }
            }
        } catch (EOFException | SocketException _) {
            // The node has discarded the other replies.
        }
        return resultCount;
    }
}
