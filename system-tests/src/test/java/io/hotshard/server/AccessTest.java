package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.Access;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the table of docs/operations.md, "Security": the credential that each frame and each route needs. */
final class AccessTest {
    private static final Set<FrameType> CLIENT_FRAME_TYPES = EnumSet.of(
            FrameType.CALLS, FrameType.RELAY, FrameType.DIRECTORY_REQUEST, FrameType.EXPORT, FrameType.CHANGES);
    private static final String PUBLIC_ROUTES =
            "(GET|HEAD) (/metrics|/health(/live|/ready)?|/console(/[a-z-]+\\.(css|js|svg))?)";
    private static final String APPLICATION_ROUTES =
            "POST /v1/functions/?|(GET|HEAD) /v1/(openapi\\.json|nodes|watch/|console/snapshot)";

    private static TestCluster cluster;
    private static List<String> tokens;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
        tokens = List.of(cluster.file.token(), cluster.file.adminToken());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void deniesTheDirectoryToEveryToken() throws IOException {
        StateDelta delta = new StateDelta(1, 1, List.of(), List.of(), List.of());
        for (String token : tokens) {
            for (byte[] frame : List.of(
                    createCall(DirectoryShard.SHARD_ID, DirectoryShard.READ_SNAPSHOT, new Empty()),
                    createCall(
                            DirectoryShard.SHARD_ID,
                            DirectoryShard.STORE_CHANGE,
                            new DirectoryShard.Change(-1, delta, 0, 0)),
                    createExport(DirectoryShard.SHARD_ID, 1))) {
                assertEquals(ErrorCode.PERMISSION_DENIED, sendFrame(token, frame));
            }
            assertEquals(
                    ErrorCode.UNKNOWN_FUNCTION,
                    sendFrame(token, createCall(0, DirectoryShard.READ_SNAPSHOT, new Empty())));
        }
    }

    @Test
    void relaysNothingToTheDirectory() throws IOException {
        byte[] call = createCall(DirectoryShard.SHARD_ID, DirectoryShard.READ_SNAPSHOT, new Empty());
        byte[] frame = new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, DirectoryShard.SHARD_ID, 0, 0, call).encodeFrame();
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
            socket.sendFrame(frame);
            assertEquals(
                    RelayFrame.Kind.DECLINE,
                    RelayFrame.decodeFrame(socket.receiveFrame()).kind());
            assertEquals(ErrorCode.UNAVAILABLE, socket.receiveCallError().code());
        }
    }

    @Test
    void givesNoBackupAccessToTheDirectory() throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.adminToken(), TestCluster.TIMEOUT);
        String path = AdminPaths.BACKUP + DirectoryShard.SHARD_ID;
        NodeHttpClient.Response response = http.sendPost(cluster.file.getNode(0), path, Map.of(), "");
        assertEquals(400, response.statusCode());
        assertTrue(response.getText().contains("data shard"), response.getText());
    }

    @Test
    void servesCallsToBothTokensAndExportsToTheAdminToken() throws IOException {
        for (String token : tokens) {
            assertNull(sendFrame(token, createCall(0, Functions.GET_WALLET, new WalletRequest(1))));
        }
        byte[] export = createExport(0, Tables.WALLETS.getId());
        assertEquals(ErrorCode.PERMISSION_DENIED, sendFrame(cluster.file.token(), export));
        assertNull(sendFrame(cluster.file.adminToken(), export));
    }

    /** The tokens alternate, so each uses the relay while the other's session is open. */
    @Test
    void relaysExportsAndBulkCallsWithTheRightsOfEachToken() throws IOException {
        byte[] export = createExport(0, Tables.WALLETS.getId());
        for (int round = 0; round < 2; round++) {
            assertNull(sendThroughRelay(cluster.file.adminToken(), export));
            assertEquals(ErrorCode.PERMISSION_DENIED, sendThroughRelay(cluster.file.token(), export));
            assertEquals(
                    ErrorCode.INVALID_ARGUMENT, sendThroughRelay(cluster.file.adminToken(), createMalformedBulkCall()));
            assertEquals(
                    ErrorCode.PERMISSION_DENIED, sendThroughRelay(cluster.file.token(), createMalformedBulkCall()));
        }
    }

    @Test
    void refusesEveryOtherFrameTypeOfAClient() throws IOException {
        for (FrameType type : EnumSet.complementOf(EnumSet.copyOf(CLIENT_FRAME_TYPES))) {
            for (String token : tokens) {
                try (FrameSocket socket = FrameSocket.connectClient(cluster.file, token)) {
                    socket.sendFrame(FrameSocket.createEmptyFrame(type, DirectoryShard.SHARD_ID));
                    socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "type=" + type);
                }
            }
        }
    }

    @Test
    void refusesEveryRelayFrameOfAClientExceptItsCalls() throws IOException {
        byte[] call = createCall(0, Functions.GET_WALLET, new WalletRequest(1));
        for (RelayFrame.Kind kind : EnumSet.complementOf(EnumSet.of(RelayFrame.Kind.CLIENT_CALLS))) {
            try (FrameSocket socket = FrameSocket.connectClient(cluster.file, cluster.file.token())) {
                socket.sendFrame(new RelayFrame(kind, 0, 0, 0, call).encodeFrame());
                socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "kind=" + kind);
            }
        }
    }

    @Test
    void refusesEveryFrameBeforeAuthentication() throws IOException {
        for (FrameType type : EnumSet.complementOf(EnumSet.of(FrameType.HELLO))) {
            try (FrameSocket socket = new FrameSocket(cluster.file)) {
                socket.sendFrame(FrameSocket.createEmptyFrame(type, Frames.NO_SHARD));
                socket.assertClosedWithError(ErrorCode.INVALID_ARGUMENT, "type=" + type);
            }
        }
    }

    /** A new route needs the admin token unless this test and the manual list it. */
    @Test
    void requiresTheListedTokenOnEveryRoute() throws IOException {
        String nodeSecret =
                cluster.getNodeDirectory(0).readConfig().credentials().nodeSecret();
        for (Map.Entry<String, Access> entry :
                cluster.getServer(0).getHttpRouter().getAccessByRoute().entrySet()) {
            String route = entry.getKey();
            Access expected = route.matches(PUBLIC_ROUTES)
                    ? Access.PUBLIC
                    : route.matches(APPLICATION_ROUTES) ? Access.APPLICATION : Access.ADMIN;
            assertEquals(expected, entry.getValue(), route);
            if (!route.startsWith("HEAD")) {
                assertEquals(expected != Access.PUBLIC, sendRequest(nodeSecret, route) == 401, route);
                int statusCode = sendRequest(cluster.file.token(), route);
                assertEquals(expected == Access.ADMIN, statusCode == 403, route);
                assertNotEquals(401, statusCode, route);
            }
        }
    }

    private static int sendRequest(String token, String route) throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, token, TestCluster.TIMEOUT);
        String path = route.substring(route.indexOf('/'));
        return (route.startsWith("GET")
                        ? http.sendGet(cluster.file.getNode(0), path)
                        : http.sendPost(cluster.file.getNode(0), path, Map.of(), "{}"))
                .statusCode();
    }

    /** Returns the code of the reply's error, or null for a result. */
    private static ErrorCode sendFrame(String token, byte[] frame) throws IOException {
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, token)) {
            socket.sendFrame(frame);
            ReplyFrame replies = socket.receiveReplies();
            while (!replies.hasNextReply()) {
                replies = socket.receiveReplies();
            }
            replies.readNextReply();
            return replies.getError() == null ? null : replies.getError().code();
        }
    }

    private static ErrorCode sendThroughRelay(String token, byte[] frame) throws IOException {
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, token)) {
            socket.sendFrame(new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, 0, 0, 0, frame).encodeFrame());
            byte[] answer = socket.receiveFrame();
            while (Frames.getType(answer) == FrameType.RELAY || !new ReplyFrame(answer).hasNextReply()) {
                answer = socket.receiveFrame();
            }
            ReplyFrame replies = new ReplyFrame(answer);
            replies.readNextReply();
            return replies.getError() == null ? null : replies.getError().code();
        }
    }

    /** The shard checks the token before it decodes the arguments. */
    private static byte[] createMalformedBulkCall() {
        RequestId requestId = RequestId.generate();
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, 0, Priority.NORMAL, (int) TestCluster.TIMEOUT.toMillis());
        CallFrame.writeCall(
                frame,
                1,
                Functions.LOAD_PAST_FANS.getId(),
                0,
                requestId.highBits(),
                requestId.lowBits(),
                new byte[] {-1},
                CallFlags.FOLLOWS_HOME_RECORD);
        return frame.toByteArray();
    }

    private static byte[] createExport(int shardId, int tableId) {
        return new ExportFrame(
                        1,
                        tableId,
                        Long.MIN_VALUE,
                        Long.MIN_VALUE,
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        HistoryPosition.NONE)
                .encodeFrame(shardId);
    }

    private static <A extends Record> byte[] createCall(int shardId, TransactionFunction<A, ?> function, A arguments) {
        ByteWriter encodedArguments = new ByteWriter();
        function.getArgumentCodec().encode(arguments, encodedArguments);
        RequestId requestId = RequestId.generate();
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, shardId, Priority.NORMAL, (int) TestCluster.TIMEOUT.toMillis());
        CallFrame.writeCall(
                frame,
                1,
                function.getId(),
                function.hashHomePartition(arguments),
                requestId.highBits(),
                requestId.lowBits(),
                encodedArguments.toByteArray());
        return frame.toByteArray();
    }
}
