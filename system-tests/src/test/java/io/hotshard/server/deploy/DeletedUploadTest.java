package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.deployment.Blob;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 loses an uploaded jar in a restart before the deployment names it, as its cleanup causes after a clock step. */
final class DeletedUploadTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private int deletionCount;

    @Test
    void fetchesDeletedUploadFromPeer() throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"),
                3,
                Transport.LOOPBACK,
                Map.of("controlPollIntervalMs", 200L),
                CounterJar.BASE.buildJar(directory));
        cluster.startAllNodes();
        byte[] jar = Files.readAllBytes(CounterJar.BASE.addFunction("added", "").buildJar(directory));
        Path partFile =
                cluster.getNodeDirectory(0).path().resolve("data/application").resolve(Blob.computeDigest(jar));

        new Deployer(cluster.file, step -> {
                    if (step.startsWith("Staging")) {
                        restartWithoutFile(partFile);
                    }
                })
                .deployJar(jar, false);

        assertEquals(1, deletionCount, "deletionCount");
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (!Files.exists(partFile) && System.nanoTime() - deadlineNs < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        assertArrayEquals(jar, Files.readAllBytes(partFile));
    }

    private void restartWithoutFile(Path partFile) {
        try {
            cluster.stopNode(0);
            Files.delete(partFile);
            deletionCount++;
            cluster.startAllNodes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
