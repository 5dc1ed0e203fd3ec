package io.hotshard.server.deploy;

import static io.hotshard.server.application.CounterJar.BASE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Everything but the data shards returns to copies from before two deploys. */
final class LostDeployTest {
    private static final CounterJar LOST = BASE.appendField("String", "label", "\"\"")
            .addFunction("setLabel", "context.put(COUNTERS, new Counter(id, 0, Color.RED, \"hot\"));");
    private static final CounterJar CONFLICTING = BASE.appendField("long", "limit", "0");

    @TempDir
    private Path directory;

    @AutoClose
    private CounterCluster cluster;

    @Test
    void refusesOtherJarsAndBackupsUntilLostSchemaIsDeployed() throws IOException {
        cluster = new CounterCluster(directory.resolve("cluster"), BASE.buildJar(directory));
        Deployer.fetchDeployment(cluster.processes.getAdminClient());
        restartNodes(LostDeployTest::copyDirectory);
        cluster.waitUntilHealthy();
        deployJar(LOST);
        assertEquals(2, deployJar(LOST));
        assertEquals(
                "OK",
                cluster.callOverHttp(0, "setLabel", "{\"id\": 3}")
                        .path("status")
                        .asText());

        restartNodes(LostDeployTest::restoreAllButDataShards);

        cluster.processes
                .getAdminClient()
                .waitForStatus(
                        status -> status.shards().stream()
                                .anyMatch(
                                        shard -> String.valueOf(shard.problem()).contains("lost a deploy")),
                        CounterCluster.TIMEOUT);
        assertRefusal(IOException.class, "the directory has lost", () -> deployJar(CONFLICTING));
        assertRefusal(IOException.class, "the directory has lost", () -> ApplicationArchive.fetchFiles(cluster.file));
        assertEquals(3, deployJar(LOST));
        cluster.waitUntilHealthy();
        assertEquals("hot", cluster.readCounter(1, 3).path("label").asText());
        assertRefusal(ConfigurationException.class, "label would be read as limit", () -> deployJar(CONFLICTING));
    }

    @FunctionalInterface
    private interface FileChange {
        void changeFiles(Path dataDirectory, Path copyDirectory) throws IOException;
    }

    private void restartNodes(FileChange change) throws IOException {
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            cluster.processes.killNode(nodeId);
        }
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            change.changeFiles(
                    Path.of(cluster.file.getNode(nodeId).dataDirectory()), directory.resolve("copy-" + nodeId));
        }
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            cluster.processes.startNode(nodeId);
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private static void restoreAllButDataShards(Path dataDirectory, Path copyDirectory) throws IOException {
        for (int shardId = 0; shardId < CounterCluster.NODE_COUNT; shardId++) {
            String name = "shard-" + shardId;
            IoUtil.delete(copyDirectory.resolve(name).toFile(), false);
            Files.move(dataDirectory.resolve(name), copyDirectory.resolve(name));
        }
        IoUtil.delete(dataDirectory.toFile(), false);
        Files.move(copyDirectory, dataDirectory);
    }

    private static void assertRefusal(Class<? extends Exception> type, String expectedText, Executable command) {
        String message = assertThrows(type, command).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    private long deployJar(CounterJar jar) throws IOException {
        return new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jar.buildJar(directory)), false);
    }
}
