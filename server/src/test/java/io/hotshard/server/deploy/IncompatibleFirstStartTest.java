package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Two nodes make their first start at once, so each loads its application before the other serves HTTP. */
final class IncompatibleFirstStartTest {
    @TempDir
    private Path directory;

    @Test
    @ExpectedToFail(
            value = "a first start activates its jar without comparing it with any peer's",
            withExceptions = AssertionFailedError.class)
    void activatesAtMostOneOfTwoIncompatibleJars() throws IOException {
        Path firstJar = CounterJar.BASE.appendField("long", "price", "0").buildJar(directory);
        Path secondJar = CounterJar.BASE.appendField("String", "owner", "\"\"").buildJar(directory);
        try (TestCluster cluster =
                        new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), firstJar);
                ApplicationHost firstHost = startHost(cluster, 0, firstJar);
                ApplicationHost secondHost = startHost(cluster, 1, secondJar)) {
            assertFalse(
                    canExecuteCalls(firstHost) && canExecuteCalls(secondHost),
                    "two nodes can execute calls with different types for one field of a row");
        }
    }

    private static ApplicationHost startHost(TestCluster cluster, int nodeId, Path jarFile) throws IOException {
        NodeConfig config = cluster.getNodeDirectory(nodeId).readConfig();
        return new ApplicationHost(
                ApplicationCode.loadFile(jarFile),
                cluster.getNodeDirectory(nodeId).path().resolve("data/application"),
                config.createClusterFile(null),
                config,
                true);
    }

    /** An unchecked application has a negative version. */
    private static boolean canExecuteCalls(ApplicationHost host) {
        return host.getEngineCatalog().getVersion() >= 0;
    }
}
