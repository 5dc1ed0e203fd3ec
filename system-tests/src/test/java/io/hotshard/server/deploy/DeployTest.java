package io.hotshard.server.deploy;

import static io.hotshard.server.application.CounterJar.BASE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeployTest {
    private static final String COUNTER_3 = "{\"id\": 3}";
    private static final CounterJar LABELLED = BASE.appendField("String", "label", "\"\"")
            .insertCode("arguments", ", @Nullable String note")
            .addFunction(
                    "setLabel",
                    "context.put(COUNTERS, new Counter(id, readCounter(context, id).count(), Color.RED, \"hot\"));");

    @TempDir
    private Path directory;

    @AutoClose
    private CounterCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new CounterCluster(directory.resolve("cluster"), BASE.buildJar(directory));
    }

    @Test
    void deploysAndRollsBackUnderLoad() throws IOException, InterruptedException {
        try (CounterLoad load = new CounterLoad(cluster, List.of(0, 1, 2))) {
            load.awaitProgress();
            assertEquals(1, deployJar(LABELLED));
            assertEquals(
                    "OK",
                    cluster.callOverHttp(0, "setLabel", COUNTER_3)
                            .path("status")
                            .asText());
            load.awaitProgress();

            assertEquals(2, deployJar(BASE));
            assertEquals(
                    "UNKNOWN_FUNCTION",
                    cluster.callOverHttp(1, "setLabel", COUNTER_3).path("error").asText());
            assertFalse(cluster.readCounter(2, 3).has("label"));
            load.awaitProgress();

            ConfigurationException refusal =
                    assertThrows(ConfigurationException.class, () -> deployJar(BASE.appendField("long", "limit", "0")));
            assertTrue(refusal.getMessage().contains("field label would be read as limit"), refusal.getMessage());

            assertEquals(3, deployJar(LABELLED.insertCode("rejections", ", TOO_HIGH")));
            assertEquals("hot", cluster.readCounter(2, 3).path("label").asText());
            load.awaitProgress();
            load.stopAndAudit();
        }
    }

    @Test
    void distributesJarToStoppedAndEmptiedNodesAndKeepsItAcrossRestart() throws IOException {
        cluster.processes.killNode(2);
        deployJar(LABELLED);
        assertEquals(
                "OK",
                cluster.callOverHttp(0, "setLabel", COUNTER_3).path("status").asText());
        cluster.processes.startNode(2);
        cluster.waitUntilHealthy();
        assertEquals("hot", cluster.readCounter(2, 3).path("label").asText());

        cluster.processes.killNode(1);
        Files.move(Path.of(cluster.file.getNode(1).dataDirectory()), directory.resolve("lost-data"));
        cluster.processes.startNode(1);
        cluster.waitUntilHealthy();
        assertEquals("hot", cluster.readCounter(1, 3).path("label").asText());

        cluster.processes.restartAllNodes();
        cluster.waitUntilHealthy();
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            assertEquals("hot", cluster.readCounter(nodeId, 3).path("label").asText());
        }
    }

    private long deployJar(CounterJar jar) throws IOException {
        return new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jar.buildJar(directory)), false);
    }
}
