package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeIssuer;
import io.hotshard.server.config.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the cluster files that are interrupted, or concurrent. */
final class RepeatedAddNodeTest {
    @TempDir
    private Path directory;

    @Test
    void completesAdditionThatWasInterruptedBeforeItsLastWrite() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())) {
            cluster.startAllNodes();
            Path clusterFile = directory.resolve("cluster.json");
            byte[] earlierContent = Files.readAllBytes(clusterFile);
            NodeAddress address = LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(1), 1)
                    .getFirst();
            new ClusterResizer(clusterFile).addNode(address, false);
            Files.write(clusterFile, earlierContent);

            assertEquals(1, new ClusterResizer(clusterFile).addNode(address, false));

            cluster.startNode(1);
            assertEquals(2, ClusterFile.readFile(clusterFile).nodes().size());
            assertEquals(
                    2,
                    ClusterFile.readFile(directory.resolve("client.json"))
                            .nodes()
                            .size());
        }
    }

    @Test
    void keepsAllConcurrentChanges() throws Exception {
        int changeCount = 16;
        new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).close();
        Path clusterFile = directory.resolve("cluster.json");
        List<Callable<Integer>> changes = IntStream.rangeClosed(1, changeCount)
                .<Callable<Integer>>mapToObj(nodeId -> () -> {
                    var node = new ClusterFile.Node(nodeId, "127.0.0.1:" + nodeId, "http://127.0.0.1:1", null, null);
                    NodeIssuer.updateClusterFiles(clusterFile, file -> file.withNode(node));
                    return nodeId;
                })
                .toList();

        try (ExecutorService executor = Executors.newFixedThreadPool(changeCount)) {
            for (Future<Integer> result : executor.invokeAll(changes)) {
                result.get();
            }
        }

        assertEquals(1 + changeCount, ClusterFile.readFile(clusterFile).nodes().size());
    }
}
