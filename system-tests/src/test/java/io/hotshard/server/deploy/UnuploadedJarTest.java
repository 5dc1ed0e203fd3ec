package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.protocol.RangeMap;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * All nodes have stopped. A mock of node 0 starts first, reports its history to node 1, and crashes before it has served a part. Shard 1
 * has no replica on node 0.
 */
final class UnuploadedJarTest {
    private static final int NODE_COUNT = 4;
    private static final int SHARD_ID = 1;
    private static final String LOAD_ERROR = "cannot load an earlier version";
    private static final CounterJar FIRST_JAR = CounterJar.BASE.addFunction("touch", "");

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private Path firstJarFile;

    @BeforeEach
    void createStoppedCluster() throws IOException {
        firstJarFile = FIRST_JAR.buildJar(directory);
        cluster = new TestCluster(
                directory.resolve("cluster"), NODE_COUNT, 3, Transport.LOOPBACK, Map.of(), firstJarFile);
        cluster.startAllNodes();
        cluster.close();
    }

    @Test
    void servesWritesIfCrashedNodeHadSameJar() throws Exception {
        restartCluster(firstJarFile);

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    @Test
    @ExpectedToFail(
            value = "a node that finds no peer at its start reports its new jar before any peer has stored it",
            withExceptions = AssertionFailedError.class)
    void servesWritesIfCrashedNodeHadNewJar() throws Exception {
        restartCluster(FIRST_JAR.insertCode("functions", "\n").buildJar(directory));

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    private void restartCluster(Path jarFile) throws Exception {
        VersionHistory history = loadHistoryWithoutPeers(jarFile);
        HttpServer mockNode = startMockNode(history);
        try {
            cluster.startNode(1);
            waitUntilVersionIsKnown(history.requireConfigured());
        } finally {
            mockNode.stop(0);
        }
        for (int nodeId = 2; nodeId < NODE_COUNT; nodeId++) {
            cluster.startNode(nodeId);
        }
    }

    /** Returns the history that node 0 stores when it starts with jarFile. */
    private VersionHistory loadHistoryWithoutPeers(Path jarFile) throws IOException {
        NodeConfig config = cluster.getNodeDirectory(0).readConfig();
        Path applicationDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        new ApplicationHost(
                        ApplicationCode.loadFile(jarFile),
                        applicationDirectory,
                        config.createClusterFile(null),
                        config,
                        false)
                .close();
        return new ApplicationFiles(applicationDirectory).readHistory();
    }

    private HttpServer startMockNode(VersionHistory history) throws IOException {
        int port = URI.create(cluster.file.getNode(0).httpUrl()).getPort();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        Map.of(
                        ApplicationRoutes.VERSIONS_PATH,
                        history.encodeJson(),
                        ApplicationRoutes.DEPLOYMENT_PATH,
                        Deployment.INITIAL.encodeJson())
                .forEach((path, body) -> server.createContext(path, exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, body.length);
                        exchange.getResponseBody().write(body);
                    }
                }));
        server.start();
        return server;
    }

    private void waitUntilVersionIsKnown(Version version) throws IOException, InterruptedException {
        ApplicationPeers peers =
                new ApplicationPeers(cluster.file, () -> List.of(cluster.file.getNode(1)), TestCluster.TIMEOUT);
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (!peers.fetchAllHistories().getFirst().containsVersion(version)) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException("the history of node 1 lacks " + version);
            }
            Thread.sleep(100);
        }
    }

    /** Retries while the shard elects its leader. LOAD_ERROR lasts until node 0 returns. */
    private String sendWrite() throws IOException {
        long partitionId = LongStream.iterate(0, id -> id + 1)
                .filter(id -> RangeMap.divideEqually(NODE_COUNT)
                                .findShardId(PartitionKind.define("counter").hashPartition(id))
                        == SHARD_ID)
                .findFirst()
                .orElseThrow();
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        Map<String, String> headers =
                Map.of("Idempotency-Key", RequestId.generate().toString());
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        NodeHttpClient.Response response;
        do {
            response = http.sendPost(
                    cluster.file.getNode(1), "/v1/functions/touch", headers, "{\"id\":" + partitionId + "}");
        } while (!response.isOk() && !response.getText().contains(LOAD_ERROR) && System.nanoTime() - deadlineNs < 0);
        return response.getText();
    }
}
