package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadinessTest {
    @Test
    void reportsNodeWithoutApplicationAsUnready(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.close();
            cluster.deleteData(0);
            cluster.startNode(0);
            cluster.admin.waitForSurvey(
                    survey -> survey.reportsByNodeId().containsKey(0)
                            && survey.reportsByNodeId().get(0).closedShards().isEmpty(),
                    TestCluster.TIMEOUT);

            NodeHttpClient.Response response = new NodeHttpClient(
                            cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                    .sendGet(cluster.file.getNode(0), "/health/ready");

            assertEquals(503, response.statusCode());
            assertEquals("{\"status\":\"NO_APPLICATION\"}", response.getText().strip());
        }
    }
}
