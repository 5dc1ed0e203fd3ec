package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 replaces its application.jar and serves no part of it, like a node that crashes after its announcement. */
final class ReplacedJarUploadTest {
    private static final CounterJar FIRST_JAR = CounterJar.BASE
            .insertCode("functions", """
            , TransactionFunction.define("touch", Touch.class, Touch.class)
                    .homeIn(KIND, Touch::id)
                    .writes((context, touch) -> Result.ok(touch))""")
            .replaceCode("public record Selection", "public record Touch(long id) {} public record Selection");

    /** The peers to which the registry of node 0 sends requests. */
    private final List<ClusterFile.Node> peerNodes = new ArrayList<>();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private VersionRegistry versions;

    private ApplicationCode replacement;
    private VersionHistory peerHistory;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), FIRST_JAR.buildJar(directory));
        cluster.startAllNodes();
        cluster.stopNode(0);
        peerNodes.addAll(List.of(cluster.file.getNode(1), cluster.file.getNode(2)));
        ApplicationPeers peers = new ApplicationPeers(cluster.file, () -> peerNodes, TestCluster.TIMEOUT);
        peerHistory = peers.fetchVersionHistory();
        ApplicationFiles files = ApplicationFiles.openDirectory(directory.resolve("application"));
        files.writeHistory(peerHistory);
        for (String digest : peerHistory.requireConfigured().listPartDigests()) {
            files.writePart(peers.fetchPart(digest));
        }
        // The same schema in another jar.
        replacement =
                ApplicationCode.loadFile(FIRST_JAR.insertCode("functions", "\n").buildJar(directory));
        versions = new VersionRegistry(
                replacement,
                files,
                peers,
                new ShardVersionProbe((_, _) -> new CompletableFuture<>()),
                1000,
                true,
                false);
    }

    @Test
    void servesWritesAfterCrashOfAnnouncingNode() throws Exception {
        activateReplacement(peerHistory);
        versions.announceReplacement();

        assertPeersServeWrites();
    }

    @Test
    void uploadsJarOfNodeThatStartedWithoutPeers() throws Exception {
        activateReplacement(VersionHistory.EMPTY);
        // The peers have read the history of node 0, but not its jar.
        activateReplacement(peerHistory.mergeEntries(versions.getHistory().entries()));
        versions.completeAnnouncement();

        assertPeersServeWrites();
    }

    @Test
    void publishesNoJarUntilAPeerHasStoredIt() throws Exception {
        peerNodes.set(0, cluster.file.getNode(0));
        peerNodes.removeLast();

        assertThrows(IOException.class, () -> activateReplacement(peerHistory));
        assertEquals(List.of(), versions.getHistory().entries());
        assertFalse(versions.isAnnouncementDue());

        peerNodes.add(cluster.file.getNode(1));
        activateReplacement(peerHistory);
        versions.announceReplacement();
        assertPeersServeWrites();
    }

    private void activateReplacement(VersionHistory history) throws Exception {
        versions.admitConfiguredApplication(Deployment.INITIAL, history);
        versions.activateDeployment(Deployment.INITIAL, _ -> replacement.application);
    }

    private void assertPeersServeWrites() throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        for (int nodeId = 1; nodeId < 3; nodeId++) {
            Map<String, String> headers =
                    Map.of("Idempotency-Key", RequestId.generate().toString());
            long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
            NodeHttpClient.Response response;
            do {
                // A shard that node 0 led can still be electing its leader.
                response = http.sendPost(cluster.file.getNode(nodeId), "/v1/functions/touch", headers, "{\"id\":1}");
                assertFalse(response.getText().contains("cannot load an earlier version"), response.getText());
            } while (!response.isOk() && System.nanoTime() - deadlineNs < 0);
            assertEquals("{\"status\":\"OK\",\"id\":1}", response.getText());
        }
    }
}
