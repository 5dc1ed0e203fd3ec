package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 2 has an empty volume, and sees a shared marker. */
final class FirstStartGateTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private Path sharedMarker;
    private Path ownMarker;
    private FirstStartGate gate;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of());
        sharedMarker = Files.createFile(directory.resolve("first-start"));
        Path dataPath = Files.createDirectory(directory.resolve("volume"));
        ownMarker = dataPath.resolve("first-start");
        gate = new FirstStartGate(dataPath, cluster.getNodeDirectory(2).readConfig(), null);
    }

    @Test
    void joinsEmptyOnceItReachesPeersOfStartedCluster() throws Exception {
        cluster.startAllNodes();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.stopNode(nodeId);
        }
        FutureTask<Path> wait = new FutureTask<>(() -> gate.waitForMarkerRemoval(sharedMarker, false));
        Thread.ofPlatform().daemon().start(wait);
        while (!Files.exists(ownMarker) && !wait.isDone()) {
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }

        cluster.startNode(0);
        cluster.startNode(1);

        assertFalse(Files.exists(wait.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)));
    }

    @Test
    void joinsEmptyAfterRestartDuringWait() throws IOException {
        cluster.startAllNodes().stopNode(2);
        Files.createFile(ownMarker);

        assertFalse(Files.exists(gate.waitForMarkerRemoval(sharedMarker, true)));
    }

    @Test
    void remainsInitialMemberIfOnlyOnePeerOfNewClusterHasStarted() throws IOException {
        cluster.startNode(0);
        Files.createFile(ownMarker);
        Files.delete(sharedMarker);

        assertTrue(Files.exists(gate.waitForMarkerRemoval(sharedMarker, true)));
    }
}
