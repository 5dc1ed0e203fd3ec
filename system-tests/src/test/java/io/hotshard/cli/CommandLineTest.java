package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.hotshard.api.RequestId;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.PrivateFilesTest;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CommandLineTest {
    private record Execution(int exitCode, String output, String errorOutput) {}

    @TempDir
    Path directory;

    @Test
    void localClusterKeepsResultsOverKillAndRestart() throws IOException {
        int basePort = LoopbackPorts.findFreeBasePort(3);
        String output = runToSuccess("local start --directory DIR --set warmUpMs=0 --base-port " + basePort);
        assertTrue(output.contains("Console: http://127.0.0.1:" + (basePort + 1) + "/console"), output);
        try (LocalCluster cluster = LocalCluster.openCluster(directory)) {
            String deposit = "call depositFunds {\"fanId\":7,\"amountCents\":5} --cluster FILE --request-id "
                    + RequestId.generate();
            JsonNode result = runForJson(deposit);
            assertEquals(5, result.get("balanceCents").asInt());
            assertTrue(runForJson("status --json --cluster FILE").get("healthy").asBoolean());

            Path wrongTokenFile = directory.resolve("wrong-token.json");
            List<ClusterFile.Node> nodes =
                    ClusterFile.readFile(directory.resolve("cluster.json")).nodes();
            new ClusterFile("wrong", null, null, nodes).writeFile(wrongTokenFile);
            assertFailure("call getWallet {} --cluster " + wrongTokenFile, "UNAUTHENTICATED");

            int leaderNodeId = runForJson("locate fan:7 --json --cluster FILE")
                    .required("leaderNodeId")
                    .intValue();
            cluster.killNode(leaderNodeId);
            assertEquals(result, runForJson(deposit));
            assertFalse(
                    runForJson("status --json --cluster FILE").get("healthy").asBoolean());
            runToSuccess("local start-node --directory DIR --node " + leaderNodeId);
            cluster.getAdminClient().waitUntilHealthy(TestCluster.TIMEOUT);

            runToSuccess("local stop --directory DIR");
            assertEquals(List.of(), PrivateFilesTest.findExposedPaths(directory));
            assertFailure("status --cluster FILE", "");
            assertFailure("local start --directory DIR --nodes 4", "was created with --nodes 3, not 4");
            runToSuccess("local start --directory DIR");
            assertEquals(result, runForJson(deposit));
        }
    }

    @Test
    void localStartNamesBusyPortAndCreatesNothing() throws IOException {
        int basePort = LoopbackPorts.findFreeBasePort(3);
        try (ServerSocket socket = new ServerSocket(basePort + 3, 1, InetAddress.getLoopbackAddress())) {
            assertFailure(
                    "local start --directory DIR --base-port " + basePort,
                    "port " + socket.getLocalPort() + " is in use");
        }
        assertFalse(Files.exists(directory.resolve("cluster.json")));
    }

    @Test
    void callReportsUnknownOutcomeIfRefusalFollowsUnansweredAttempt() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        byte[] refusal = "{\"error\":\"OVERLOADED\",\"outcome\":\"NOT_APPLIED\"}".getBytes(StandardCharsets.UTF_8);
        AtomicBoolean dropsNextRequest = new AtomicBoolean();
        server.createContext("/v1/functions", exchange -> {
            try (exchange) {
                if (!dropsNextRequest.getAndSet(false)) {
                    exchange.sendResponseHeaders(429, refusal.length);
                    exchange.getResponseBody().write(refusal);
                }
            }
        });
        server.start();
        try {
            int port = server.getAddress().getPort();
            ClusterFile file = new ClusterFile(
                    "token",
                    null,
                    null,
                    List.of(new ClusterFile.Node(1, "localhost:1", "http://localhost:" + port, null, null)));
            file.writeFile(directory.resolve("cluster.json"));
            assertEquals(
                    new String(refusal, StandardCharsets.UTF_8) + "\n",
                    runCommand("call write {} --cluster FILE").errorOutput());

            // The JDK would repeat the dropped request by itself, and return only the refusal.
            dropsNextRequest.set(true);
            assertFailure("call write {} --cluster FILE", "no node answered");

            file.withNode(new ClusterFile.Node(0, "localhost:1", "http://127.0.0.1:" + port, null, null))
                    .writeFile(directory.resolve("cluster.json"));
            dropsNextRequest.set(true);
            assertFailure("call write {} --cluster FILE", "\"outcome\":\"UNKNOWN\"}\nThe call may have taken effect");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void callKeepsOutcomeAfterRefusedConnection() throws IOException {
        String error = "{\"error\":\"OVERLOADED\",\"outcome\":\"NOT_APPLIED\"}";
        assertEquals(error + "\n", callWithFirstNodeStopped(429, error));
    }

    @Test
    void callSendsNothingToPausedNode() throws IOException {
        String error = "{\"error\":\"OVERLOADED\",\"outcome\":\"NOT_APPLIED\"}";
        try (ServerSocket pausedNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertEquals(error + "\n", callSecondNode(pausedNode.getLocalPort(), 429, error));
        }
    }

    @Test
    void callAdvisesNoRetryOfExpiredRequest() throws IOException {
        String errorOutput = callWithFirstNodeStopped(410, "{\"error\":\"REQUEST_EXPIRED\",\"outcome\":\"UNKNOWN\"}");
        assertFalse(errorOutput.contains("--request-id"), errorOutput);
        assertTrue(errorOutput.contains("read the affected rows"), errorOutput);
    }

    @Test
    void callAdvisesNoUnchangedRetryAfterPermanentError() throws IOException {
        String template = "{\"error\":\"%s\",\"outcome\":\"UNKNOWN\"}";
        for (String code : List.of("PERMISSION_DENIED", "UNKNOWN_FUNCTION")) {
            String errorOutput = callWithFirstNodeStopped(400, template.formatted(code));
            assertTrue(errorOutput.contains("correct the cause, and retry with --request-id"), errorOutput);
        }
        String errorOutput = callWithFirstNodeStopped(409, template.formatted("REQUEST_ID_CONFLICT"));
        assertTrue(errorOutput.contains("belongs to another function or other arguments"), errorOutput);
    }

    private String callWithFirstNodeStopped(int statusCode, String responseBody) throws IOException {
        // A bound socket that does not listen refuses connections.
        try (Socket stoppedNode = new Socket()) {
            stoppedNode.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            return callSecondNode(stoppedNode.getLocalPort(), statusCode, responseBody);
        }
    }

    /** Returns the error output of a call that the second node answers with statusCode and responseBody. */
    private String callSecondNode(int firstNodePort, int statusCode, String responseBody) throws IOException {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        HttpServer server =
                HttpServer.create(anyPort, 0, "/", HttpHandlers.of(statusCode, new Headers(), responseBody));
        server.start();
        try {
            List<ClusterFile.Node> nodes = List.of(
                    new ClusterFile.Node(0, "localhost:1", "http://127.0.0.1:" + firstNodePort, null, null),
                    new ClusterFile.Node(
                            1,
                            "localhost:1",
                            "http://127.0.0.1:" + server.getAddress().getPort(),
                            null,
                            null));
            new ClusterFile("token", null, null, nodes).writeFile(directory.resolve("cluster.json"));
            return runCommand("call write {} --cluster FILE").errorOutput();
        } finally {
            server.stop(0);
        }
    }

    @Test
    void serverExitCodePreventsRestartAtUnknownFormat() throws IOException {
        TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of());
        cluster.startAllNodes().close();
        Path nodeDirectory = cluster.getNodeDirectory(0).path();
        LocalFileSystem files = new LocalFileSystem(nodeDirectory.resolve("data"));
        String ownerName = files.listFiles().stream()
                .filter(name -> name.startsWith("owner-"))
                .findFirst()
                .orElseThrow();
        files.renameFile(ownerName, ownerName.replaceFirst("v[0-9]+", "v99"));

        Execution execution = runCommand("server --config " + nodeDirectory);

        assertTrue(execution.errorOutput().contains("format version=99"), execution.errorOutput());
        List<String> unitLines = Files.readAllLines(Path.of("../distribution/src/assembly/hotshard.service"));
        assertTrue(unitLines.contains("RestartPreventExitStatus=" + execution.exitCode()), execution.toString());
    }

    @Test
    void severalNodesGetFewerThanThreeReplicasOnlyOnRequest() throws IOException {
        assertFailure("init --directory DIR --hosts a,b", "--replicas");
        assertFailure("init --directory DIR --hosts a --reserved-hosts b,c,d", "--replicas");
        assertFailure(
                "local start --directory DIR --nodes 2 --base-port " + LoopbackPorts.findFreeBasePort(2), "--replicas");
        runToSuccess("init --directory DIR --hosts a,b --replicas 2");
        assertEquals(
                2,
                NodeDirectory.locateInCluster(directory, 0)
                        .readConfig()
                        .cluster()
                        .replicaCount());
    }

    @Test
    void refusesArgumentThatTheJvmCouldNotDecode() {
        assertFailure("call createEvent {\"name\":\"Z\uFFFDrich\"} --cluster FILE", "argument 3 is not valid UTF-8");
    }

    @Test
    void initRefusesBadLayout() {
        assertFailure("init --directory DIR --hosts a,b --replicas 3", "replicaCount=3");
        assertFailure("init --directory DIR --hosts a,a:7401,b", "shares a port");
        assertFailure("init --directory DIR --hosts a:port", "HOST[:PORT][/ZONE]");
        assertFailure("init --directory DIR --hosts a --set speed=1", "settings.speed is unknown");
        assertFailure("server --config DIR", "node.json does not exist");
    }

    @Test
    void recoverNeedsConfirmationAndResumesShard() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            assertFailure("recover --cluster FILE --shard 0 --accept-data-loss", "needs no recovery");
            cluster.close();
            cluster.startNode(0);
            cluster.startNode(1);
            cluster.waitForStatus(status -> status.shards().stream()
                    .allMatch(shard -> shard.neededNodeIds().equals(List.of(2))));
            assertTrue(runToSuccess("status --cluster FILE").contains("shard 0: unavailable until it has node 2 back"));

            assertFailure("recover --cluster FILE --shard 0", "ACKNOWLEDGED TRANSACTIONS CAN BE LOST");
            assertFalse(
                    cluster.admin.getNodeStatus(0).shards().getFirst().replica().verified());
            for (int shardId = 0; shardId < 3; shardId++) {
                runToSuccess("recover --cluster FILE --accept-data-loss --shard " + shardId);
            }
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void recoverOverwritesNoReplicaThatIsNotOpenYet() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.stopNode(0);
            cluster.fundWallets();
            cluster.close();
            cluster.deleteData(1);
            cluster.startNode(0);
            cluster.startNode(1);
            cluster.waitForStatus(status -> status.listAllShards().stream()
                    .allMatch(shard -> shard.neededNodeIds().equals(List.of(2))));
            assertFailure("recover --cluster FILE", "nodes [2] MAY HAVE THE ONLY COPY");

            // No replica can be opened while a file has the name of its directory.
            Path replica = cluster.getNodeDirectory(2).path().resolve("data/shard-0");
            Path movedReplica = Files.move(replica, directory.resolve("moved"));
            Files.createFile(replica);
            cluster.startNode(2);
            cluster.waitForStatus(status -> status.listAllShards().stream()
                    .allMatch(shard -> shard.neededNodeIds().equals(shard.shardId() == 0 ? List.of(2) : List.of())));
            assertFailure("recover --cluster FILE --accept-data-loss", "shardId=0 on node 2 is not open");

            cluster.stopNode(2);
            Files.delete(replica);
            Files.move(movedReplica, replica);
            cluster.startNode(2);
            cluster.waitForStatus(status -> status.listAllShards().stream()
                    .allMatch(shard -> shard.neededNodeIds().isEmpty()));
            runToSuccess("recover --cluster FILE --accept-data-loss");
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void oneRecoverResumesAllShardsAfterPowerLossWithOneMachineGone() throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 4, 3, Transport.LOOPBACK, Map.of(), null).startAllNodes()) {
            cluster.fundWallets();
            assertFailure("recover --cluster FILE --accept-data-loss", "no shard needs a recovery");
            assertFailure(
                    "status --cluster " + directory.resolve("client.json"),
                    "is running, but this command needs adminToken");
            cluster.close();
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }
            cluster.waitForStatus(status -> status.listAllShards().stream()
                    .allMatch(shard -> shard.leaderNodeId() != null
                            || shard.neededNodeIds().equals(List.of(3))));
            assertFailure("recover --cluster FILE", "Nothing was changed");
            runToSuccess("recover --cluster FILE --accept-data-loss");
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void recoverKeepsTheOnlyIntactReplica() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            cluster.close();
            cluster.deleteData(0);
            cluster.deleteData(1);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }
            cluster.waitForStatus(status -> status.shards().stream()
                    .allMatch(shard -> shard.neededNodeIds().isEmpty()));
            for (int shardId = 0; shardId < 3; shardId++) {
                runToSuccess("recover --cluster FILE --accept-data-loss --shard " + shardId);
            }
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void recoverSettlesShardThatWasRestoredFromOlderCopies() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.backUpShard(1);
            cluster.startAllNodes().fundWallets();
            cluster.close();
            cluster.restoreShard(1);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }

            assertFalse(cluster.waitForStatus(status -> status.healthy()
                            || status.historyConflicts().stream()
                                    .anyMatch(conflict -> conflict.shardId() == 1
                                            && !conflict.dependentShardIds().isEmpty()))
                    .healthy());
            assertTrue(runToSuccess("status --cluster FILE")
                    .contains("shard 1: missing history that is required by shard "));
            assertFailure("recover --cluster FILE --shard 1", "ACKNOWLEDGED TRANSACTIONS ARE LOST");
            runToSuccess("recover --cluster FILE --shard 1 --accept-data-loss");
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            cluster.fundWallets();
        }
    }

    @Test
    void recoverNamesAndReloadsPartitionWhoseArrivalWasLost() throws IOException {
        Map<String, Long> settings = Map.of("controlPollIntervalMs", 200L);
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, settings).startAllNodes()) {
            cluster.fundWallets();
            int shardId = cluster.admin.locatePartition("fan:1").shardId();
            runToSuccess("isolate --cluster FILE fan:1");
            cluster.close();
            cluster.backUpShard(shardId);
            cluster.startAllNodes();
            runToSuccess("isolate --cluster FILE --undo fan:1");
            cluster.close();
            cluster.restoreShard(shardId);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }
            cluster.waitForStatus(status -> status.hasHistoryConflict(shardId));

            String output = runToSuccess("recover --cluster FILE --accept-data-loss");

            assertTrue(output.contains("They are as shard 3 handed them over"), output);
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void isolatesAListOfPartitionsOnOneSharedShard() throws IOException {
        Map<String, Long> settings = Map.of("controlPollIntervalMs", 200L);
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, settings).startAllNodes()) {
            cluster.fundWallets();
            String list = " --file "
                    + Files.writeString(directory.resolve("tour.txt"), "fan:1=3000\nfan:2=2000\nevent:1=1000\n");
            assertFailure("isolate --cluster FILE fan:1=3000 fan:2", "'fan:2' is not PARTITION=RATE");
            assertFailure("isolate --cluster FILE evnet:1=5", "partition kind");
            assertFailure("isolate --cluster FILE --dry-run fan:1", "need PARTITION=RATE");
            assertFailure("isolate --cluster FILE --node-capacity 4000" + list, "cannot carry the sale");
            runToSuccess("isolate --cluster FILE --dry-run" + list);
            assertEquals(List.of(), cluster.admin.getClusterStatus().isolations());

            String output = runToSuccess("isolate --cluster FILE" + list);

            assertEquals(
                    3,
                    output.lines()
                            .filter(line -> line.contains("isolated on shard 3"))
                            .count(),
                    output);
            assertTrue(runToSuccess("status --cluster FILE").contains("expects 2,000 calls/s, peak node load 54%"));
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            runToSuccess("isolate --cluster FILE --undo" + list);
            assertEquals(List.of(), cluster.admin.getClusterStatus().isolations());
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesToPrepareAStopThatLeavesNoMajority(int replicaCount) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 2, replicaCount, Transport.LOOPBACK, Map.of(), null)) {
            cluster.startAllNodes().fundWallets();
            assertFailure("prepare-stop --cluster FILE --node 0 --timeout 5", "has replicaCount=" + replicaCount);
        }
    }

    @Test
    void addsNodeWithCertificateAndRemovesAnother() throws IOException {
        Map<String, Long> settings = Map.of("controlPollIntervalMs", 200L, "balanceDelayMs", 0L);
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.TLS, settings).startAllNodes()) {
            cluster.fundWallets();
            assertFailure("remove-node --cluster FILE --node 0", "add a node first");
            assertFailure("remove-node --cluster FILE --node 9", "not a node of the cluster");
            assertFailure("add-node --cluster FILE", "--host is required");
            assertFailure(
                    "add-node --cluster FILE --host " + cluster.file.getNode(1).address(), "belongs to nodeId=1");
            URI httpUrl = URI.create(cluster.file.getNode(2).httpUrl());
            assertFailure(
                    "add-node --cluster FILE --host " + httpUrl.getAuthority(), "is the HTTP address of nodeId=2");
            NodeAddress first = NodeAddress.parseAddress(cluster.file.getNode(0).address());
            assertFailure(
                    "add-node --cluster FILE --host " + first.host() + ":" + (first.port() - 1),
                    "is the address of nodeId=0");
            assertFailure("isolate --cluster FILE evnet:1", "partition kind");

            runToSuccess("add-node --cluster FILE --host localhost:" + LoopbackPorts.findFreeBasePort(1));
            cluster.startNode(3);
            runToSuccess("remove-node --cluster FILE --node 0 --timeout 60");
            cluster.stopNode(0);
            cluster.waitForStatus(
                    current -> current.healthy() && current.operations().isEmpty());
            Path renewedDirectory = directory.resolve("renewed");
            runToSuccess("renew-certificates --cluster FILE --directory " + renewedDirectory);
            cluster.installCertificates(3, renewedDirectory);
            cluster.stopNode(3);
            cluster.deleteData(3);
            cluster.startNode(3);

            ClusterStatus status = cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            assertEquals(
                    List.of(1, 2, 3),
                    status.nodes().stream()
                            .map(ClusterStatus.NodeSummary::nodeId)
                            .toList());
            assertEquals(
                    List.of(1, 2, 3),
                    ClusterFile.readFile(directory.resolve("client.json")).nodes().stream()
                            .map(ClusterFile.Node::id)
                            .toList());
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    private JsonNode runForJson(String command) throws IOException {
        return new ObjectMapper().readTree(runToSuccess(command));
    }

    private String runToSuccess(String command) {
        Execution execution = runCommand(command);
        assertEquals(0, execution.exitCode(), execution.errorOutput());
        return execution.output();
    }

    private void assertFailure(String command, String expectedText) {
        Execution execution = runCommand(command);
        assertEquals(1, execution.exitCode(), execution.toString());
        assertTrue(execution.errorOutput().contains(expectedText), execution.errorOutput());
    }

    /** Splits command at spaces. DIR and FILE stand for the cluster's directory and its cluster file. */
    private Execution runCommand(String command) {
        Map<String, String> paths = Map.of(
                "DIR",
                directory.toString(),
                "FILE",
                directory.resolve("cluster.json").toString());
        String[] arguments = Pattern.compile(" ")
                .splitAsStream(command)
                .map(word -> paths.getOrDefault(word, word))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        StringWriter errorOutput = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments);
        return new Execution(exitCode, output.toString(), errorOutput.toString());
    }
}
