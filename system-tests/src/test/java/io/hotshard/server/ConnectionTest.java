package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.recovery.RecoveryStep;
import io.hotshard.cluster.recovery.RecoveryStep.Action;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What one running node does with wrong credentials and bad input, with frames handled inline and handed off. */
@ParameterizedClass(name = "eventLoopCount={0}")
@ValueSource(longs = {1, 3})
final class ConnectionTest {
    private static final byte[] EXPORT_FRAME = new ExportFrame(
                    1,
                    Tables.WALLETS.getId(),
                    Long.MIN_VALUE,
                    Long.MIN_VALUE,
                    Long.MIN_VALUE,
                    Long.MAX_VALUE,
                    HistoryPosition.NONE)
            .encodeFrame(0);
    private static TestCluster cluster;

    @Parameter
    long eventLoopCount;

    @BeforeParameterizedClassInvocation
    static void startCluster(long eventLoopCount, @TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("eventLoopCount", eventLoopCount))
                .startAllNodes();
        cluster.fundWallets();
    }

    @AfterParameterizedClassInvocation
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void refusesUnknownTokenAndNodeSecretAsClientToken() throws IOException {
        String nodeSecret =
                cluster.getNodeDirectory(0).readConfig().credentials().getNodeSecret();
        for (String token : List.of("", "wrong", nodeSecret)) {
            try (FrameSocket socket = new FrameSocket(cluster.file)) {
                socket.sendFrame(FrameSocket.createClientHello(token));
                socket.assertClosedWithError(ErrorCode.UNAUTHENTICATED, "token");
            }
        }
    }

    @Test
    void refusesClientTokensAsNodeSecret() throws IOException {
        for (String token : List.of(cluster.file.token(), cluster.file.adminToken())) {
            try (FrameSocket socket = new FrameSocket(cluster.file)) {
                socket.sendFrame(FrameSocket.createPeerHello(1, token));
                socket.assertClosedWithError(ErrorCode.UNAUTHENTICATED, "node secret");
            }
        }
    }

    @Test
    void namesBothVersionsToClientOfProtocolVersion1() throws IOException {
        ByteWriter hello = new ByteWriter();
        Frames.writeHeader(hello, FrameType.HELLO, Frames.NO_SHARD);
        hello.writeInt(1);
        hello.writeInt(Frames.NO_NODE);
        hello.writeString(cluster.file.token());
        try (FrameSocket socket = new FrameSocket(cluster.file)) {
            socket.sendFrame(hello.toByteArray());
            socket.assertClosedWithError(
                    ErrorCode.INVALID_ARGUMENT, "version=1 is not the supported version=" + Frames.PROTOCOL_VERSION);
        }
    }

    @Test
    void refusesPeerFramesFromClient() throws IOException {
        for (FrameType type : List.of(FrameType.REPLICATION, FrameType.LOANS)) {
            try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.adminToken())) {
                socket.sendFrame(FrameSocket.createEmptyFrame(type, 0));
                socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "type=" + type);
            }
        }
    }

    @Test
    void refusesCallsBeforeHello() throws IOException {
        try (FrameSocket socket = new FrameSocket(cluster.file)) {
            socket.sendFrame(createReadFrame(0));
            socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "HELLO");
        }
    }

    @Test
    void refusesOversizedFramesByTheirLength() throws IOException {
        try (FrameSocket socket = new FrameSocket(cluster.file)) {
            socket.sendBytes(1025, new byte[0]);
            socket.assertClosedWithError(ErrorCode.TOO_LARGE, "1024");
        }
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
            socket.sendBytes(Frames.MAX_CLIENT_FRAME_BYTES + 1, new byte[0]);
            socket.assertClosedWithError(ErrorCode.TOO_LARGE, String.valueOf(Frames.MAX_CLIENT_FRAME_BYTES));
        }
    }

    @Test
    void namesTheCauseOfTruncatedCall() throws IOException {
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
            socket.sendFrame(Arrays.copyOf(createReadFrame(0), 20));
            socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "malformed frame: expected");
        }
    }

    @Test
    void refusesExportWithApplicationToken() throws IOException {
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
            socket.sendFrame(EXPORT_FRAME);
            assertEquals(ErrorCode.PERMISSION_DENIED, socket.receiveCallError().code());
        }
    }

    @Test
    void answersCallToAbsentShardWithDirectoryVersion() throws IOException {
        // The deployment is the last change of a new cluster's directory.
        long expectedVersion = cluster.admin
                .waitForState(
                        state -> state.getSettings().stream().anyMatch(SettingRecord::applied), TestCluster.TIMEOUT)
                .getVersion();
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
            for (int shardId : new int[] {1, -1, Integer.MAX_VALUE}) {
                socket.sendFrame(createReadFrame(shardId));
                CallError error = socket.receiveCallError();
                assertEquals(ErrorCode.UNAVAILABLE, error.code());
                assertEquals(expectedVersion, error.directoryVersion());
            }
        }
    }

    @Test
    void refusesAdministrationWithApplicationToken() {
        AdminClient impostor = new AdminClient(new ClusterFile(cluster.file.token(), null, null, cluster.file.nodes()));
        for (IOException error : List.of(
                assertThrows(IOException.class, () -> impostor.getNodeStatus(0)),
                assertThrows(
                        IOException.class,
                        () -> impostor.runRecoveryStep(new RecoveryStep(0, 0, Action.FORCE_VERIFICATION, List.of()))),
                assertThrows(IOException.class, () -> impostor.partitionNode(0, Duration.ofSeconds(1))),
                assertThrows(
                        IOException.class, () -> impostor.slowDisk(0, Duration.ofSeconds(1), Duration.ofSeconds(1))),
                assertThrows(IOException.class, () -> impostor.stallExecutor(0, 0, Duration.ofSeconds(1))))) {
            assertTrue(error.getMessage().contains("PERMISSION_DENIED"), error.getMessage());
        }
    }

    @Test
    void servesHealthAndMetricsWithoutToken() throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, "", TestCluster.TIMEOUT);
        assertTrue(http.sendGet(cluster.file.getNode(0), "/health").isOk());
        String metrics = http.sendGet(cluster.file.getNode(0), "/metrics").getText();
        String expectedLine = "hotshard_replies_total{function=\"depositFunds\",shard=\"0\",status=\"OK\"} 12.0";
        assertTrue(metrics.contains(expectedLine), metrics);
        assertTrue(
                metrics.contains("hotshard_reply_latency_seconds_count{function=\"depositFunds\",shard=\"0\"} 12"),
                metrics);
        assertTrue(metrics.contains("{function=\"cancelEvent\",shard=\"0\",status=\"FUNCTION_FAILED\"} 0.0"), metrics);
    }

    @Test
    void survivesFuzzedFramesUnchanged() throws IOException {
        ShardStatus before = cluster.admin.getNodeStatus(0).shards().getFirst();
        byte[] hello = FrameSocket.createClientHello(cluster.file.adminToken());
        List<byte[]> validFrames = List.of(hello, createReadFrame(0), createReadFrame(0), EXPORT_FRAME);
        SplittableRandom random = new SplittableRandom(eventLoopCount);
        for (int attempt = 0; attempt < 1_500; attempt++) {
            try (FrameSocket socket = new FrameSocket(cluster.file)) {
                if (random.nextInt(8) > 0) {
                    socket.sendFrame(hello);
                }
                byte[] frame = mutateFrame(validFrames.get(random.nextInt(validFrames.size())), random);
                socket.sendBytes(random.nextInt(16) == 0 ? random.nextInt() : frame.length, frame);
                socket.finishConversation();
            }
        }
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        ShardStatus after = cluster.admin.getNodeStatus(0).shards().getFirst();
        assertEquals(before.replica().term(), after.replica().term(), "term, which a reopened replica raises");
        assertEquals(before.rowCount(), after.rowCount());
    }

    @Test
    void stopsReadingFromClientThatReadsNoReplies() throws Exception {
        ByteWriter requests = new ByteWriter();
        byte[] request = FrameSocket.createEmptyFrame(FrameType.DIRECTORY_REQUEST, Frames.NO_SHARD);
        int requestsPerWrite = 4_096;
        for (int index = 0; index < requestsPerWrite; index++) {
            requests.writeInt(request.length);
            requests.writeBytes(request);
        }
        InetSocketAddress address =
                Addresses.parseAddress(cluster.file.getNode(0).address());
        try (SocketChannel channel =
                        SocketChannel.open(new InetSocketAddress(address.getHostString(), address.getPort()));
                Selector selector = Selector.open()) {
            ByteWriter hello = new ByteWriter();
            byte[] helloFrame = FrameSocket.createClientHello(cluster.file.token());
            hello.writeInt(helloFrame.length);
            hello.writeBytes(helloFrame);
            channel.write(ByteBuffer.wrap(hello.toByteArray()));
            channel.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
            // A node that kept reading would pass its limit of unsent bytes and close, which fails the write.
            ByteBuffer buffer = ByteBuffer.wrap(requests.toByteArray());
            while (selector.select(_ -> {}, 500) > 0) {
                channel.write(buffer.hasRemaining() ? buffer : buffer.rewind());
            }
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    private static byte[] createReadFrame(int shardId) {
        ByteWriter arguments = new ByteWriter();
        Functions.GET_WALLET.getArgumentCodec().encode(new WalletRequest(1), arguments);
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, shardId, Priority.NORMAL, 2_000);
        CallFrame.writeCall(writer, 1, Functions.GET_WALLET.getId(), 0, 0, 0, arguments.toByteArray());
        return writer.toByteArray();
    }

    private static byte[] mutateFrame(byte[] original, SplittableRandom random) {
        byte[] frame =
                Arrays.copyOf(original, random.nextBoolean() ? original.length : random.nextInt(2 * original.length));
        for (int count = frame.length == 0 ? 0 : random.nextInt(4); count > 0; count--) {
            frame[random.nextInt(frame.length)] = (byte) (random.nextBoolean() ? random.nextInt(10) : random.nextInt());
        }
        return frame;
    }
}
