package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.cli.CommandRunner;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.protocol.RangeMap;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** All nodes have stopped. Node 0 starts first, and crashes before any peer has its jar. Shard 1 has no replica on node 0. */
final class UnuploadedJarTest {
    private static final int NODE_COUNT = 4;
    private static final int SHARD_ID = 1;
    private static final CounterJar FIRST_JAR = CounterJar.BASE.addFunction("touch", "");

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private Path firstJarFile;

    @BeforeEach
    void startCluster() throws IOException {
        firstJarFile = FIRST_JAR.buildJar(directory);
        cluster = new TestCluster(
                directory.resolve("cluster"), NODE_COUNT, 3, Transport.LOOPBACK, Map.of(), firstJarFile);
        cluster.startAllNodes();
    }

    @Test
    @ExpectedToFail(
            value = "node 0 is a witness of the shard, and can have the only record of a lost commit",
            withExceptions = AssertionFailedError.class)
    void servesWritesWithoutOperatorIfCrashedNodeHadSameJar() throws Exception {
        restartCluster(firstJarFile);

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    @Test
    void servesWritesWithoutOperatorOnceCrashedNodeReturns() throws Exception {
        restartCluster(firstJarFile);
        cluster.startNode(0);

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    @Test
    void servesWritesIfCrashedNodeHadSameJar() throws Exception {
        restartCluster(firstJarFile);
        declareCrashedNodeDestroyed();

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    @Test
    void servesWritesIfCrashedNodeHadNewJar() throws Exception {
        restartCluster(FIRST_JAR.insertCode("functions", "\n").buildJar(directory));
        declareCrashedNodeDestroyed();

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    @Test
    void servesWritesIfDirectoryHasStagedJarThatNoNodeHas() throws Exception {
        Path newJarFile = FIRST_JAR.insertCode("functions", "\n").buildJar(directory);
        StagedJars.stageJarWithoutUpload(cluster, newJarFile);

        restartCluster(firstJarFile);
        declareCrashedNodeDestroyed();

        assertEquals("{\"status\":\"OK\"}", sendWrite());
    }

    private void restartCluster(Path jarFile) throws IOException {
        cluster.close();
        Files.copy(
                jarFile,
                cluster.getNodeDirectory(0).path().resolve("application.jar"),
                StandardCopyOption.REPLACE_EXISTING);
        cluster.startNode(0);
        cluster.startNode(1);
        cluster.stopNode(0);
        if (!jarFile.equals(firstJarFile)) {
            Files.deleteIfExists(cluster.getNodeDirectory(1)
                    .path()
                    .resolve("data/application", Blob.computeDigest(Files.readAllBytes(jarFile))));
        }
        for (int nodeId = 2; nodeId < NODE_COUNT; nodeId++) {
            cluster.startNode(nodeId);
        }
    }

    /** Node 0 is a witness of the shard, which would otherwise wait for it. */
    private void declareCrashedNodeDestroyed() {
        CommandRunner.runCommand(
                0, "recover", "--destroyed-nodes=0", "--cluster=" + directory.resolve("cluster/cluster.json"));
    }

    /** Retries while the shard elects its leader. */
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
        } while (!response.isOk() && System.nanoTime() - deadlineNs < 0);
        return response.getText();
    }
}
