package io.hotshard.server.deploy;

import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RollingRestartTest {
    @Test
    void failsNoRequestWhenEachNodeGetsSigtermInTurn(@TempDir Path directory) throws IOException, InterruptedException {
        try (CounterCluster cluster =
                        new CounterCluster(directory.resolve("cluster"), CounterJar.BASE.buildJar(directory));
                CounterLoad load = new CounterLoad(cluster, List.of())) {
            for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
                load.awaitProgress();
                cluster.processes.stopNode(nodeId);
                load.awaitProgress();
                cluster.processes.startNode(nodeId);
                cluster.waitUntilHealthy();
            }
            load.stopAndAudit();
        }
    }
}
