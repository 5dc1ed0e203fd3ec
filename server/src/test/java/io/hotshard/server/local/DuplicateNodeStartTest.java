package io.hotshard.server.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Two concurrent {@code local start} commands both find a node stopped, and both start a process for it. */
final class DuplicateNodeStartTest {
    private static final int NODE_ID = 0;

    @Test
    @ExpectedToFail(value = "the second start overwrites node.pid", withExceptions = AssertionFailedError.class)
    void findsRunningNodeAfterDuplicateProcessExits(@TempDir Path directory) throws IOException {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withNodeCount(1)
                .withBasePort(LoopbackPorts.findFreeBasePort(1))
                .withSetting(Setting.WARM_UP_MS, 0)
                .withSetting(Setting.EVENT_LOOP_COUNT, 1);
        try (LocalCluster cluster = LocalCluster.startCluster(directory, options)) {
            ProcessHandle runningProcess = cluster.findProcess(NODE_ID).orElseThrow();
            List<ProcessHandle> earlierChildren =
                    ProcessHandle.current().children().toList();
            try {
                new NodeProcess(NodeDirectory.locateInCluster(directory.toRealPath(), NODE_ID)).startProcess(null, 2);
                // The duplicate process exits because runningProcess holds the lock of the data directory.
                ProcessHandle.current()
                        .children()
                        .filter(child -> !earlierChildren.contains(child))
                        .forEach(DuplicateNodeStartTest::waitForExit);

                assertEquals(
                        Optional.of(runningProcess),
                        cluster.findProcess(NODE_ID),
                        "the process that 'local stop' would signal for nodeId=" + NODE_ID);
            } finally {
                runningProcess.destroyForcibly();
                waitForExit(runningProcess);
            }
        }
    }

    private static void waitForExit(ProcessHandle process) {
        process.onExit().orTimeout(2, TimeUnit.MINUTES).join();
    }
}
