package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Under the release, nodes 0 and 1 ran a configured jar with the function creditAdded, and node 2 one without it. */
final class PartlyReplacedJarTest {
    @Test
    void runsNewerJarOnAllNodes(@TempDir Path directory) throws Exception {
        ReleasedCluster.unpackArchive("b781a51f/partly-replaced-jar", directory);
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startNode(2);
            cluster.startAllNodes();

            NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
            for (ClusterFile.Node node : cluster.file.nodes()) {
                String response = http.sendPost(
                                node,
                                "/v1/functions/creditAdded",
                                Map.of("Idempotency-Key", RequestId.generate().toString()),
                                "{\"accountId\":1,\"amountCents\":1}")
                        .getText();
                assertTrue(response.contains("\"OK\""), response);
                assertEquals(0, cluster.admin.getNodeStatus(node.id()).applicationVersion());
            }
        }
    }
}
