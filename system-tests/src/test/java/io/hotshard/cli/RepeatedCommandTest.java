package io.hotshard.cli;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator repeats a command that has finished. */
final class RepeatedCommandTest {
    @TempDir
    private Path directory;

    @Test
    void repeatsRemovalOfLocalNode() throws IOException {
        LocalClusterOptions options = new LocalClusterOptions(
                        4, 1, null, LoopbackPorts.findFreeBasePort(4), null, null, Map.of(), null)
                .withSetting(Setting.WARM_UP_MS, 0)
                .withSetting(Setting.EVENT_LOOP_COUNT, 1);
        try (LocalCluster cluster = LocalCluster.startCluster(directory.resolve("cluster"), options)) {
            cluster.removeNode(3, Duration.ofMinutes(3));

            CommandRunner.runCommand(0, "remove-node", "--node=3", "--cluster=" + cluster.getClusterFilePath());
            CommandRunner.runCommand(1, "remove-node", "--node=4", "--cluster=" + cluster.getClusterFilePath());
        }
    }
}
