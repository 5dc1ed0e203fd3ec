package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.ControlMessage;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.TokenList;
import io.hotshard.server.access.TokenManager;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TransferFundsRequest;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A revoked token has no effect through a node that has an outdated token list, nor through a request that is held. */
final class OutdatedTokenListTest {
    private static final int UNKNOWN_NODE_ID = 7;

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private TokenManager tokens;
    private String secret;

    @Test
    @ExpectedToFail(
            value = "A node that reaches no current node cannot know of the revocation",
            withExceptions = AssertionFailedError.class)
    void refusesRevokedTokenOnLocalRoutesOfRestoredNodeThatIsCutOff() throws IOException {
        startOutdatedNodeAlone();

        assertFalse(createRevokedClient()
                .sendGet(cluster.file.getNode(0), AdminPaths.CLUSTER_STATE)
                .isOk());
    }

    @Test
    void closesConnectionThatPresentedRevokedTokenOnlyOnPublicRoute() throws IOException {
        startCluster(1, 1);
        URI url = URI.create(cluster.file.getNode(0).httpUrl());
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
            BufferedReader responses =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            byte[] request = ("HEAD /health/live HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + secret
                            + "\r\n\r\n")
                    .getBytes(StandardCharsets.UTF_8);
            for (boolean isRevoked : List.of(false, true)) {
                if (isRevoked) {
                    tokens.revokeToken("leaked");
                }
                socket.getOutputStream().write(request);
                List<String> head =
                        responses.lines().takeWhile(line -> !line.isEmpty()).toList();
                assertEquals(isRevoked, head.contains("connection: close"), head.toString());
            }
        }
    }

    @Test
    void cancelsRequestsThatRestoredNodeHasAccepted() throws IOException {
        startOutdatedNodeAlone();

        try (Socket call = sendPost("/v1/functions/depositFunds", "{\"fanId\": 1, \"amountCents\": 5}");
                Socket command = sendPost(AdminPaths.COMMANDS + "Isolate", "{\"partition\": \"event:7\"}");
                FrameSocket relayed = FrameSocket.connectClient(cluster.file, secret)) {
            int shardId = findShard(cluster.admin.getClusterState(), 2).shardId();
            relayed.sendFrame(new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, shardId, 1, 0, createDeposit(shardId, 2, 5))
                    .encodeFrame());
            cluster.startAllNodes();
            call.getInputStream().readAllBytes();
            command.getInputStream().readAllBytes();
        }

        // These follow the held requests through the same queues.
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.adminToken(), TestCluster.TIMEOUT);
        http.sendPost(cluster.file.getNode(0), "/v1/functions/getWallet", Map.of(), "{\"fanId\": 1}")
                .requireOk();
        tokens.createToken("later", Scope.READ, List.of(), List.of());
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        assertEquals(List.of(), cluster.admin.getClusterState().listIsolations());
    }

    @Test
    void refusesClientOfNodeWithOutdatedList() throws IOException {
        startCluster(1, 1);
        long outdatedVersion = readListVersion();
        try (FrameSocket forwarder = connectForwarder(outdatedVersion)) {
            assertEquals(FrameType.DIRECTORY, Frames.getType(forwarder.receiveFrame()));
            tokens.revokeToken("leaked");
            assertThrows(EOFException.class, forwarder::receiveFrame);
        }
        try (FrameSocket outdated = connectForwarder(outdatedVersion);
                FrameSocket current = connectForwarder(readListVersion())) {
            outdated.assertClosedWithError(ErrorCode.UNAVAILABLE, "tokenListVersion=" + outdatedVersion);
            assertEquals(FrameType.DIRECTORY, Frames.getType(current.receiveFrame()));
        }
    }

    @Test
    void dropsRequestsOfPeerUntilItAnnouncesCurrentList() throws IOException {
        startCluster(1, 1);
        tokens.revokeToken("leaked");
        try (FrameSocket peer = new FrameSocket(cluster.file)) {
            peer.sendFrame(FrameSocket.createPeerHello(
                    UNKNOWN_NODE_ID, readCredentials().getNodeSecret()));
            assertEquals(FrameType.HELLO, Frames.getType(peer.receiveFrame()));
            assertEquals(FrameType.TOKEN_LIST, Frames.getType(peer.receiveFrame()));
            sendPeerRequests(peer, 1, "outdated");

            ByteWriter announcement = new ByteWriter();
            Frames.writeHeader(announcement, FrameType.TOKEN_LIST, Frames.NO_SHARD);
            announcement.writeLong(readListVersion());
            peer.sendFrame(announcement.toByteArray());
            sendPeerRequests(peer, 20, "current");
            ClusterState state =
                    cluster.admin.waitForState(latest -> latest.findSetting("current") != null, TestCluster.TIMEOUT);

            assertNull(state.findSetting("outdated"));
            assertEquals(TestCluster.DEPOSIT_CENTS + 20, cluster.readBalances().get(1));
        }
    }

    @Test
    void refusesCallThatWaitedForAnotherShardDuringRevocation() throws IOException {
        startCluster(3, 1);
        ClusterState state = cluster.admin.getClusterState();
        List<Integer> directoryNodeIds = state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds();
        int ownerNodeId = directoryNodeIds.equals(List.of(2)) ? 1 : 2;
        int payerId = findFanOnNode(state, 0);
        int payeeId = findFanOnNode(state, ownerNodeId);
        cluster.stopNode(ownerNodeId);
        int shardId = findShard(state, payerId).shardId();
        byte[] transfer = createCall(shardId, Functions.TRANSFER_FUNDS, new TransferFundsRequest(payerId, payeeId, 1));
        try (FrameSocket revoked = FrameSocket.connectClient(cluster.file, secret)) {
            revoked.sendFrame(transfer);
            assertEquals(List.of(ownerNodeId), tokens.revokeToken("leaked"));
        }
        cluster.startAllNodes();

        // Its loans follow that of the held call.
        cluster.fundWallets();
        assertEquals(
                List.of(2 * TestCluster.DEPOSIT_CENTS),
                cluster.readBalances().stream().distinct().toList());
    }

    @Test
    void namesNodeThatCannotStoreRevocation() throws IOException {
        startCluster(1, 1);
        Path stateFile = getStateFile(0);
        // The node cannot rename a file onto a directory. It can write its state once more before that exists.
        while (!Files.isDirectory(stateFile)) {
            Files.deleteIfExists(stateFile);
            var _ = stateFile.resolve("entry").toFile().mkdirs();
        }

        assertEquals(List.of(0), tokens.revokeToken("leaked"));
    }

    private void startCluster(int nodeCount, int replicaCount) throws IOException {
        cluster = new TestCluster(
                        directory,
                        nodeCount,
                        replicaCount,
                        Transport.LOOPBACK,
                        Map.of("controlPollIntervalMs", 200L),
                        null)
                .startAllNodes();
        cluster.fundWallets();
        tokens = new TokenManager(cluster.file);
        secret = tokens.createToken("leaked", Scope.ADMIN, List.of(), List.of()).secret();
    }

    private long readListVersion() throws IOException {
        return cluster.admin
                .getClusterState()
                .findSetting(TokenList.SETTING_NAME)
                .version();
    }

    /** Revokes the token, and then starts only node 0, with its earlier state. */
    private void startOutdatedNodeAlone() throws IOException {
        startCluster(3, 3);
        byte[] outdatedState = Files.readAllBytes(getStateFile(0));
        assertEquals(List.of(), tokens.revokeToken("leaked"));
        cluster.close();
        Files.write(getStateFile(0), outdatedState);
        cluster.startNode(0);
    }

    private NodeHttpClient createRevokedClient() {
        return new NodeHttpClient(cluster.file, secret, TestCluster.TIMEOUT);
    }

    private Path getStateFile(int nodeId) {
        return cluster.getNodeDirectory(nodeId).path().resolve("data/agent/cluster-state");
    }

    private Credentials readCredentials() throws IOException {
        return cluster.getNodeDirectory(0).readConfig().credentials();
    }

    private FrameSocket connectForwarder(long tokenListVersion) throws IOException {
        Credentials credentials = readCredentials();
        FrameSocket socket = new FrameSocket(cluster.file);
        socket.sendFrame(Hello.createForClient(
                        new NodeIdentity(null, 0), credentials.deriveForwardingToken(credentials.getNodeSecret()))
                .withTokenListVersion(tokenListVersion)
                .encodeFrame());
        return socket;
    }

    private Socket sendPost(String path, String json) throws IOException {
        URI url = URI.create(cluster.file.getNode(0).httpUrl());
        Socket socket = new Socket(url.getHost(), url.getPort());
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        String request = "POST " + path + " HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer "
                + secret + "\r\nIdempotency-Key: " + RequestId.generate() + "\r\nContent-Length: " + json.length()
                + "\r\n\r\n" + json;
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    /** Relays a deposit in a session of its own, and forwards a command. */
    private static void sendPeerRequests(FrameSocket peer, long amountCents, String settingName) throws IOException {
        peer.sendFrame(new RelayFrame(RelayFrame.Kind.CALLS, 0, amountCents, 0, createDeposit(0, 1, amountCents))
                .encodeFrame());
        Command command = new Command.PutSetting(settingName, new byte[1], Command.PutSetting.ANY_VERSION);
        peer.sendFrame(new ControlMessage.CommandRequest(amountCents, command.encodeBytes()).encodeFrame());
    }

    private static int findFanOnNode(ClusterState state, int nodeId) {
        return IntStream.range(0, TestCluster.FAN_COUNT)
                .filter(fanId -> findShard(state, fanId).getDataNodeIds().contains(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private static ShardRecord findShard(ClusterState state, long fanId) {
        return state.getOwner(Functions.DEPOSIT_FUNDS.hashHomePartition(new DepositRequest(fanId, 1)));
    }

    private static byte[] createDeposit(int shardId, long fanId, long amountCents) {
        return createCall(shardId, Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, amountCents));
    }

    private static <A extends Record> byte[] createCall(int shardId, TransactionFunction<A, ?> function, A arguments) {
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, shardId, Priority.NORMAL, (int) TestCluster.TIMEOUT.toMillis());
        EncodedCall.encodeCall(function, arguments).writeAttempt(frame, 1, RequestId.generate());
        return frame.toByteArray();
    }
}
